// Gathers what Arrow's writer writes, without copying its large buffers.
#pragma once

#include <arrow/buffer.h>
#include <arrow/io/interfaces.h>

#include <memory>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

namespace lacuna::host {

class PartsStream final : public arrow::io::OutputStream {
 public:
  arrow::Status Write(const void* data, int64_t size) override {
    Append({static_cast<const char*>(data), static_cast<size_t>(size)});
    position_ += size;
    return arrow::Status::OK();
  }
  arrow::Status Write(const std::shared_ptr<arrow::Buffer>& buffer) override {
    Append(buffer);
    position_ += buffer->size();
    return arrow::Status::OK();
  }
  arrow::Result<int64_t> Tell() const override { return position_; }
  arrow::Status Close() override { return arrow::Status::OK(); }
  bool closed() const override { return false; }

  // These add bytes that the writer does not count.
  void Append(std::string_view bytes) { parts_.back().copied += bytes; }
  void Append(const std::shared_ptr<arrow::Buffer>& buffer) {
    if (buffer->size() < kSharedBytesMin) return Append(std::string_view(*buffer));
    parts_.back().shared = buffer;
    parts_.emplace_back();
  }
  void Append(PartsStream&& other) {
    for (Part& part : std::move(other).parts_) parts_.push_back(std::move(part));
  }

  // They last until the next change.
  std::vector<std::string_view> parts() const {
    std::vector<std::string_view> views;
    for (const auto& [copied, shared] : parts_) {
      views.emplace_back(copied);
      if (shared) views.emplace_back(*shared);
    }
    return views;
  }
  void Clear() { parts_.assign(1, {}); }

 private:
  static constexpr int64_t kSharedBytesMin = 64 << 10;

  struct Part {
    std::string copied;
    std::shared_ptr<arrow::Buffer> shared;  // which follows
  };
  std::vector<Part> parts_{1};
  int64_t position_ = 0;
};

}  // namespace lacuna::host
