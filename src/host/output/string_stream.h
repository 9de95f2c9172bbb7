#pragma once

#include <arrow/io/interfaces.h>
#include <arrow/result.h>

#include <cstdint>
#include <string>

namespace lacuna::host {

// Lets Arrow's writers append to a string, which its owner may empty between their calls.
class StringStream final : public arrow::io::OutputStream {
 public:
  explicit StringStream(std::string& bytes) : bytes_(&bytes) {}

  using arrow::io::OutputStream::Write;
  arrow::Status Write(const void* data, int64_t size) override {
    bytes_->append(static_cast<const char*>(data), size);
    position_ += size;
    return arrow::Status::OK();
  }
  arrow::Result<int64_t> Tell() const override { return position_; }
  arrow::Status Close() override { return arrow::Status::OK(); }
  bool closed() const override { return false; }

 private:
  std::string* bytes_;
  int64_t position_ = 0;
};

}  // namespace lacuna::host
