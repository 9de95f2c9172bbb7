#include "host/worker/known_answer.h"

#include <arrow/buffer.h>
#include <arrow/io/memory.h>
#include <arrow/ipc/reader.h>
#include <arrow/ipc/writer.h>
#include <arrow/record_batch.h>
#include <arrow/util/byte_size.h>

#include <algorithm>
#include <utility>

#include "query/reuse/key.h"

namespace lacuna::host {
namespace {

using query::KeyPart;

// Hashing more would be a real part of the query's time.
constexpr size_t kInputBytesMax = size_t{1} << 20;
// An answer is kept if it is small, or else if its chunks are this many times its size.
constexpr uint64_t kSmallAnswerBytes = uint64_t{64} << 10;
constexpr uint64_t kGainMin = 20;
constexpr uint64_t kAnswerBytesMax = uint64_t{8} << 20;

// The versions are not in it, so a newer answer takes the place of an older one.
std::optional<Digest> KeyOf(const Job& job, const JobInputs& inputs) {
  size_t bytes = inputs.params_json.size() + inputs.params_stream.size();
  for (const std::string& table : inputs.tables) bytes += table.size();
  if (bytes > kInputBytesMax || job.dialect.describes) return std::nullopt;
  query::KeyWriter key;
  key.Add(KeyPart::kSql, job.sql);
  for (const query::Definition& definition : job.definitions) {
    key.Add(KeyPart::kSql, definition.text);
    key.Add(KeyPart::kSql, definition.problem);
  }
  key.Add(KeyPart::kParameters, job.changed.since);
  key.Add(KeyPart::kParameters, job.changed.removed ? 1 : 0);
  key.Add(KeyPart::kParameters, job.keeps ? 1 : 0);
  key.Add(KeyPart::kParameters, job.kept_tables);
  key.Add(KeyPart::kTimeZone, job.time_zone);
  key.Add(KeyPart::kDialect, job.dialect.postgres ? 1 : 0);
  key.Add(KeyPart::kDialect, static_cast<uint64_t>(job.dialect.integer_division));
  key.Add(KeyPart::kParameters, inputs.params_json);
  key.Add(KeyPart::kParameters, inputs.params_stream);
  for (size_t i = 0; i < inputs.tables.size(); ++i) {
    key.Add(KeyPart::kClientTable, job.table_names[i]);
    key.Add(KeyPart::kClientTable, inputs.tables[i]);
  }
  return key.Finish();
}

arrow::Result<std::shared_ptr<arrow::Buffer>> Encode(const std::shared_ptr<arrow::Schema>& schema,
                                                     const arrow::RecordBatchVector& batches) {
  ARROW_ASSIGN_OR_RAISE(const auto out, arrow::io::BufferOutputStream::Create());
  auto options = arrow::ipc::IpcWriteOptions::Defaults();
  options.use_threads = false;
  ARROW_ASSIGN_OR_RAISE(const auto writer, arrow::ipc::MakeStreamWriter(out, schema, options));
  for (const auto& batch : batches) ARROW_RETURN_NOT_OK(writer->WriteRecordBatch(*batch));
  ARROW_RETURN_NOT_OK(writer->Close());
  return out->Finish();
}

arrow::Result<std::shared_ptr<arrow::RecordBatchReader>> Decode(std::string rows) {
  auto options = arrow::ipc::IpcReadOptions::Defaults();
  options.use_threads = false;
  return arrow::ipc::RecordBatchStreamReader::Open(
      std::make_shared<arrow::io::BufferReader>(arrow::Buffer::FromString(std::move(rows))),
      options);
}

}  // namespace

KnownAnswer::KnownAnswer(const Job& job, const JobInputs& inputs, RemoteStore& store,
                         query::Source& source)
    : store_(store), source_(source), trailing_(source), key_(KeyOf(job, inputs)) {}

Result<std::optional<KnownAnswer::Entry>> KnownAnswer::FindCurrent() {
  if (!key_) return std::nullopt;
  const std::optional<std::string> value = std::move(store_.Find({&*key_, 1})[0]);
  if (!value) return std::nullopt;
  ByteReader in(*value);
  Entry entry{{in.U64(), in.U64(), true},
              ReadDigests(in),
              std::string(in.String()),
              std::string(in.rest())};
  LACUNA_ASSIGN(const bool current, HasSameVersions(entry.trail, source_));
  if (!current) return std::nullopt;
  return entry;
}

Result<std::shared_ptr<arrow::RecordBatchReader>> KnownAnswer::Recall() {
  LACUNA_ASSIGN(std::optional<Entry> entry, FindCurrent());
  if (!entry) return nullptr;
  const auto rows = Decode(std::move(entry->rows));
  if (!rows.ok()) return nullptr;
  const auto has_fallen = [](const auto& note) { return !note.has_value(); };
  if (!entry->relied_on.empty() &&
      std::ranges::any_of(store_.FindClaims(entry->relied_on), has_fallen)) {
    return nullptr;
  }
  LACUNA_ASSIGN(const bool held, FollowTrail(entry->trail, store_.daemon()));
  if (!held || (!entry->relied_on.empty() && !store_.RelyOn(entry->relied_on, {}))) return nullptr;
  store_.Count(entry->reused);
  key_.reset();
  return *rows;
}

Result<bool> KnownAnswer::Foresee() {
  LACUNA_ASSIGN(const std::optional<Entry> entry, FindCurrent());
  if (entry) store_.Count(entry->reused);
  return entry.has_value();
}

void KnownAnswer::Add(const std::shared_ptr<arrow::RecordBatch>& batch) {
  if (!key_) return;
  batches_.push_back(batch);
  bytes_ += arrow::util::TotalBufferSize(*batch);
  if (bytes_ <= kAnswerBytesMax) return;
  key_.reset();
  batches_.clear();
}

void KnownAnswer::Keep(const std::shared_ptr<arrow::Schema>& schema) {
  if (!key_ || !store_.repeatable()) return;
  query::Reused needed = trailing_.needed();
  needed.row_groups += store_.covered().row_groups;
  needed.bytes += store_.covered().bytes;
  if (bytes_ > kSmallAnswerBytes && bytes_ * kGainMin > needed.bytes) return;
  const std::optional<std::string> trail = trailing_.Trail();
  if (!trail) return;
  const auto rows = Encode(schema, batches_);
  if (!rows.ok()) return;
  ByteWriter out;
  out.U64(needed.row_groups);
  out.U64(needed.bytes);
  WriteDigests(store_.relied_on(), out);
  out.String(*trail);
  out.Raw(std::string_view(**rows));
  store_.Keep(*key_, out.view());
}

}  // namespace lacuna::host
