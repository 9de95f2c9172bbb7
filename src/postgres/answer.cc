#include "postgres/answer.h"

#include <arrow/buffer.h>
#include <arrow/ipc/reader.h>
#include <arrow/record_batch.h>

#include <system_error>
#include <utility>

#include "host/arrow_status.h"
#include "postgres/wire.h"

namespace lacuna::postgres {
namespace {

constexpr size_t kBatchesAheadMax = 2;

}  // namespace

class Answer::Batches final : public arrow::ipc::Listener {
 public:
  Batches(Answer& answer, std::stop_token stop) : answer_(answer), stop_(std::move(stop)) {}

  arrow::Status OnSchemaDecoded(std::shared_ptr<arrow::Schema> schema) override {
    const MutexLock lock(answer_.mutex_);
    answer_.schema_ = std::move(schema);
    answer_.changed_.notify_all();
    return arrow::Status::OK();
  }

  arrow::Status OnRecordBatchDecoded(std::shared_ptr<arrow::RecordBatch> batch) override {
    MutexLock lock(answer_.mutex_);
    const auto has_room = [this]() LACUNA_REQUIRES(answer_.mutex_) {
      return answer_.batches_.size() < kBatchesAheadMax;
    };
    if (!answer_.changed_.wait(lock, stop_, has_room)) return arrow::Status::Cancelled("");
    answer_.batches_.push_back(std::move(batch));
    answer_.changed_.notify_all();
    return arrow::Status::OK();
  }

 private:
  Answer& answer_;
  std::stop_token stop_;
};

Result<std::unique_ptr<Answer>> Answer::Start(const CallHost& call_host, host::Json request,
                                              const Patience& patience) {
  std::unique_ptr<Answer> answer(new Answer());
  Answer& self = *answer;
  request["format"] = "arrow";
  try {
    self.receiver_ = std::jthread(
        [&self, &call_host, request = std::move(request)](const std::stop_token& stop) mutable {
          self.Receive(call_host, std::move(request), stop);
        });
  } catch (const std::system_error& error) {
    return SqlError("53000", "no thread is left for the query ({}); try again", error.what());
  }
  MutexLock lock(self.mutex_);
  LACUNA_TRY(self.Wait(lock, patience, [&self]() LACUNA_REQUIRES(self.mutex_) {
    return self.schema_ || self.end_;
  }));
  if (!self.schema_) return self.end_.value_or(Status()).error();
  return answer;
}

std::unique_ptr<Answer> Answer::Of(std::shared_ptr<arrow::RecordBatch> rows) {
  std::unique_ptr<Answer> answer(new Answer());
  const MutexLock lock(answer->mutex_);
  answer->schema_ = rows->schema();
  answer->batches_.push_back(std::move(rows));
  answer->end_.emplace();
  return answer;
}

Answer::~Answer() = default;

std::optional<std::string> Answer::TakeVersions() {
  if (std::exchange(versions_taken_, true)) return std::nullopt;
  std::string tokens;
  for (const host::Json& token : versions_)
    tokens += (tokens.empty() ? "" : " ") + token.get<std::string>();
  return tokens;
}

void Answer::Receive(const CallHost& call_host, host::Json request, const std::stop_token& stop) {
  // A frame may start anywhere in a batch.
  auto options = arrow::ipc::IpcReadOptions::Defaults();
  options.ensure_alignment = arrow::ipc::Alignment::kDataTypeSpecificAlignment;
  arrow::ipc::StreamDecoder decoder(std::make_shared<Batches>(*this, stop), options);
  Status end = call_host({.call = "query",
                          .body = std::move(request),
                          .on_head =
                              [this](const host::Json& head) {
                                versions_ = head.at("versions");
                                names_ = head.value("names", versions_);
                                definitions_ = head.value("definitions", "");
                              },
                          .on_data =
                              [&decoder](std::string_view piece) {
                                return host::FromArrow(
                                    decoder.Consume(arrow::Buffer::FromString(std::string(piece))));
                              },
                          .stop = stop})
                   .status();
  const MutexLock lock(mutex_);
  if (end.ok() && !schema_) end = Malformed("answer from the host");
  end_ = std::move(end);
  changed_.notify_all();
}

Status Answer::Wait(MutexLock& lock, const Patience& patience, const std::function<bool()>& ready) {
  LACUNA_TRY(patience());
  while (!changed_.wait_for(lock, kPatienceInterval, ready)) LACUNA_TRY(patience());
  return {};
}

Result<std::shared_ptr<arrow::RecordBatch>> Answer::Next(int64_t rows_max,
                                                         const Patience& patience) {
  if (abandoned_) return SqlError("55000", "this cursor failed earlier; declare it again");
  MutexLock lock(mutex_);
  LACUNA_TRY(
      Wait(lock, patience, [this]() LACUNA_REQUIRES(mutex_) { return !batches_.empty() || end_; }));
  if (batches_.empty()) {
    LACUNA_TRY(end_.value_or(Status()));
    return nullptr;
  }
  std::shared_ptr<arrow::RecordBatch> batch = batches_.front();
  if (batch->num_rows() > rows_max) {
    batches_.front() = batch->Slice(rows_max);
    return batch->Slice(0, rows_max);
  }
  batches_.pop_front();
  changed_.notify_all();
  return batch;
}

}  // namespace lacuna::postgres
