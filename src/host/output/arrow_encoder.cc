// An Arrow IPC stream that can't be cut unnoticed.
//
// Readers take the end of their input after any whole message for the end of the stream. Every
// message begins with the same four bytes, so each piece ends with those of the next message, and
// a reader that gets no further piece fails in the middle of one.

#include <arrow/ipc/writer.h>
#include <arrow/record_batch.h>

#include <string_view>
#include <utility>

#include "host/arrow_status.h"
#include "host/output/formats.h"
#include "host/output/string_stream.h"

namespace lacuna::host {
namespace {

constexpr std::string_view kMessageStart = "\xff\xff\xff\xff";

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
    messages_ += kMessageStart;
    return Send();
  }

  Status Finish(const Json& /*stats*/) override {
    LACUNA_TRY(FromArrow(writer_->Close()));
    return Send();
  }

 private:
  Status Send() {
    LACUNA_CHECK(messages_.starts_with(kMessageStart));
    Status status = output_(std::string_view(messages_).substr(bytes_sent_early_));
    bytes_sent_early_ = kMessageStart.size();
    messages_.clear();
    return status;
  }

  Output output_;
  std::string messages_;
  size_t bytes_sent_early_ = 0;
  StringStream stream_{messages_};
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
