// An Arrow IPC stream that can't be cut unnoticed.
//
// Readers take the end of their input after any whole message for the end of the stream. Every
// message begins with the same four bytes, so each piece ends with those of the next message, and
// a reader that gets no further piece fails in the middle of one.

#include <arrow/ipc/writer.h>
#include <arrow/record_batch.h>
#include <arrow/type.h>
#include <arrow/util/byte_size.h>
#include <arrow/util/key_value_metadata.h>

#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "host/arrow_status.h"
#include "host/output/chutes.h"
#include "host/output/formats.h"
#include "host/output/parcel.h"
#include "host/output/parts_stream.h"
#include "host/query_observer.h"

namespace lacuna::host {
namespace {

constexpr std::string_view kMessageStart = "\xff\xff\xff\xff";
// Less than this goes through the daemon sooner than chutes and their threads can be started.
constexpr uint64_t kChuteBytesMin = uint64_t{4} << 20;

class ArrowEncoder final : public Encoder {
 public:
  ArrowEncoder(const Answer& answer, ChuteSupply* supply, Output output)
      : answer_(answer), supply_(supply), output_(std::move(output)) {}

  Status Write(const arrow::RecordBatch& batch) override {
    // A column of Arrow's null type has no bytes.
    const uint64_t bytes = 1 + arrow::util::TotalBufferSize(batch);
    const uint64_t first_row = std::exchange(rows_, rows_ + batch.num_rows());
    const bool was_small = std::exchange(bytes_, bytes_ + bytes) < kChuteBytesMin;
    if (was_small && bytes_ >= kChuteBytesMin && supply_ != nullptr) LACUNA_TRY(OpenChutes(batch));
    if (!chutes_) return WriteInStream(batch, nullptr);
    if (chutes_->IsFull()) supply_->NoteWait();
    const std::vector<Chutes::Rows> returned = chutes_->Add({first_row, batch.Slice(0), bytes});
    supply_->NoteSent(chutes_->bytes_sent());
    return WriteReturned(returned);
  }

  Status Finish(const Json& /*stats*/) override {
    LACUNA_TRY(EmptyChutes());
    LACUNA_TRY(OpenStream());
    LACUNA_TRY(FromArrow(writer_->Close()));
    return Send();
  }

  // The query's own error is the one to report.
  void Abandon() override { static_cast<void>(EmptyChutes()); }

 private:
  using Notes = std::shared_ptr<const arrow::KeyValueMetadata>;

  Status OpenChutes(const arrow::RecordBatch& batch) {
    LACUNA_ASSIGN(std::vector<net::Socket> sockets, supply_->Open());
    if (sockets.empty()) return {};
    Json widths = Json::array();
    for (const auto& field : batch.schema()->fields()) widths.push_back(BareWidth(*field->type()));
    LACUNA_TRY(WriteInStream(*batch.Slice(0, 0),
                             arrow::key_value_metadata({"lacuna.widths"}, {Dump(widths)})));
    chutes_.emplace(std::move(sockets), supply_->parcel_bytes());
    return {};
  }

  Status EmptyChutes() {
    if (!chutes_) return {};
    supply_->NoteWait();
    const std::vector<Chutes::Rows> returned = chutes_->Finish();
    supply_->NoteSent(chutes_->bytes_sent());
    return WriteReturned(returned);
  }

  Status WriteReturned(const std::vector<Chutes::Rows>& returned) {
    for (const Chutes::Rows& rows : returned) {
      const std::string place = std::to_string(rows.first_row);
      LACUNA_TRY(
          WriteInStream(*rows.batch, arrow::key_value_metadata({"lacuna.first_row"}, {place})));
    }
    return {};
  }

  Status OpenStream() {
    if (writer_) return {};
    LACUNA_ASSIGN(writer_,
                  FromArrow(arrow::ipc::MakeStreamWriter(&stream_, SchemaWithVersions(answer_))));
    for (const auto& batch : std::exchange(first_batches_, {}))
      LACUNA_TRY(WriteInStream(*batch, nullptr));
    return {};
  }

  Status WriteInStream(const arrow::RecordBatch& batch, const Notes& notes) {
    // The daemon would not pass so little on, and until it does the versions may change.
    if (!writer_ && !notes) {
      int64_t bytes = 0;
      LACUNA_TRY(FromArrow(arrow::ipc::GetRecordBatchSize(batch, &bytes)));
      first_bytes_ += bytes;
      if (first_bytes_ <= kUnsentBytesMax) {
        first_batches_.push_back(batch.Slice(0));
        return {};
      }
    }
    LACUNA_TRY(OpenStream());
    LACUNA_TRY(FromArrow(writer_->WriteRecordBatch(batch, notes)));
    stream_.Append(kMessageStart);
    return Send();
  }

  Status Send() {
    std::vector<std::string_view> parts = stream_.parts();
    LACUNA_CHECK(parts.front().starts_with(kMessageStart));
    parts.front().remove_prefix(bytes_sent_early_);
    Status status = output_(parts);
    bytes_sent_early_ = kMessageStart.size();
    stream_.Clear();
    return status;
  }

  const Answer& answer_;
  ChuteSupply* const supply_;
  Output output_;
  size_t bytes_sent_early_ = 0;
  arrow::RecordBatchVector first_batches_;
  uint64_t first_bytes_ = 0;
  PartsStream stream_;
  std::shared_ptr<arrow::ipc::RecordBatchWriter> writer_;
  uint64_t rows_ = 0;
  uint64_t bytes_ = 0;
  std::optional<Chutes> chutes_;
};

}  // namespace

Result<std::unique_ptr<Encoder>> OpenArrow(const Answer& answer, const EncoderOptions& options,
                                           Output output) {
  return std::make_unique<ArrowEncoder>(answer, options.chutes, std::move(output));
}

}  // namespace lacuna::host
