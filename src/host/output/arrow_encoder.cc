// An Arrow IPC stream that can't be cut unnoticed.
//
// Readers take the end of their input after any whole message for the end of the stream. Every
// message begins with the same four bytes, so each piece ends with those of the next message, and
// a reader that gets no further piece fails in the middle of one.

#include <arrow/buffer.h>
#include <arrow/io/interfaces.h>
#include <arrow/ipc/writer.h>
#include <arrow/record_batch.h>

#include <string_view>
#include <utility>
#include <vector>

#include "host/arrow_status.h"
#include "host/output/formats.h"

namespace lacuna::host {
namespace {

constexpr std::string_view kMessageStart = "\xff\xff\xff\xff";

// Gathers what Arrow's writer writes, without copying its large buffers.
class PartsStream final : public arrow::io::OutputStream {
 public:
  arrow::Status Write(const void* data, int64_t size) override {
    parts_.back().copied.append(static_cast<const char*>(data), size);
    position_ += size;
    return arrow::Status::OK();
  }
  arrow::Status Write(const std::shared_ptr<arrow::Buffer>& buffer) override {
    if (buffer->size() < kSharedBytesMin) return Write(buffer->data(), buffer->size());
    parts_.back().shared = buffer;
    parts_.emplace_back();
    position_ += buffer->size();
    return arrow::Status::OK();
  }
  arrow::Result<int64_t> Tell() const override { return position_; }
  arrow::Status Close() override { return arrow::Status::OK(); }
  bool closed() const override { return false; }

  // Adds bytes that the writer does not count.
  void Append(std::string_view bytes) { parts_.back().copied += bytes; }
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
  static constexpr int64_t kSharedBytesMin = 128 << 10;

  struct Part {
    std::string copied;
    std::shared_ptr<arrow::Buffer> shared;  // which follows
  };
  std::vector<Part> parts_{1};
  int64_t position_ = 0;
};

class ArrowEncoder final : public Encoder {
 public:
  explicit ArrowEncoder(Output output) : output_(std::move(output)) {}

  Status Open(const Answer& answer) {
    LACUNA_ASSIGN(writer_,
                  FromArrow(arrow::ipc::MakeStreamWriter(&stream_, SchemaWithVersions(answer))));
    return {};
  }

  Status Write(const arrow::RecordBatch& batch) override {
    LACUNA_TRY(FromArrow(writer_->WriteRecordBatch(batch)));
    stream_.Append(kMessageStart);
    return Send();
  }

  Status Finish(const Json& /*stats*/) override {
    LACUNA_TRY(FromArrow(writer_->Close()));
    return Send();
  }

 private:
  Status Send() {
    std::vector<std::string_view> parts = stream_.parts();
    LACUNA_CHECK(parts.front().starts_with(kMessageStart));
    parts.front().remove_prefix(bytes_sent_early_);
    Status status = output_(parts);
    bytes_sent_early_ = kMessageStart.size();
    stream_.Clear();
    return status;
  }

  Output output_;
  size_t bytes_sent_early_ = 0;
  PartsStream stream_;
  std::shared_ptr<arrow::ipc::RecordBatchWriter> writer_;
};

}  // namespace

Result<std::unique_ptr<Encoder>> OpenArrow(const Answer& answer, const EncoderOptions& /*options*/,
                                           Output output) {
  auto encoder = std::make_unique<ArrowEncoder>(std::move(output));
  LACUNA_TRY(encoder->Open(answer));
  return encoder;
}

}  // namespace lacuna::host
