#include "sync/target.h"

#include <algorithm>

#include "base/bytes.h"
#include "base/hash.h"
#include "base/parallel.h"

namespace lacuna::sync {
namespace {

using Fields = std::vector<mend::Field>;

// All that the source says of the file apart from its schema. A rename leaves it as it is.
publish::FileStamp StampOf(const SourceFile& file, const SourceSnapshot& source) {
  std::vector<std::string> values;
  for (const format::PartitionValue& value : file.partition) {
    const mend::Field& field =
        std::ranges::find(source.columns, value.column, [](const SourceColumn& column) -> auto& {
          return column.field.name;
        })->field;
    values.push_back(
        (field.is_found_by_id ? std::to_string(field.id.value_or(-1)) : field.stored_names.at(0)) +
        (value.text ? "=" + *value.text : ""));
  }
  std::ranges::sort(values);
  ByteWriter out;
  out.String(source.identity);
  out.String(file.added);
  for (const std::string& value : values) out.String(value);
  return {FastHash(out.view()), file.object.size};
}

uint64_t HashOf(const Target& target, const Lineage& lineage) {
  std::string text = target.record.Encode();
  for (const publish::DeclaredColumn& column : lineage.columns) text += column.type;
  return FastHash(text);
}

}  // namespace

format::ByteSource BytesOf(Store& store, const Object& object) {
  const auto read = [&](uint64_t offset, std::span<char> buffer) -> Status {
    LACUNA_ASSIGN(const std::string bytes, store.ReadRange(object, offset, buffer.size()));
    bytes.copy(buffer.data(), buffer.size());
    return {};
  };
  return {object.size, read};
}

void FieldSurvey::Expect(const std::string& name, const Object& object) {
  const MutexLock lock(mutex_);
  unseen_[name] = object;
}

void FieldSurvey::Look(const std::string& name, const File& file) {
  const Result<format::ByteSource> bytes = format::ByteSource::Of(file);
  const Result<StoredFields> found = bytes.ok() ? ReadStoredFields(*bytes) : bytes.error();
  if (!found.ok()) return;
  const MutexLock lock(mutex_);
  AddStoredFields(*found, stored_);
  unseen_.erase(name);
}

Result<StoredFields> FieldSurvey::Finish(Store& store, std::span<const publish::StagedFile> files) {
  std::vector<Object> objects;
  {
    const MutexLock lock(mutex_);
    for (const publish::StagedFile& file : files) {
      if (unseen_.contains(file.entry.name)) objects.push_back(unseen_.at(file.entry.name));
    }
  }
  LACUNA_TRY(ParallelFor(objects.size(), store.jobs(), [&](size_t i) -> Status {
    LACUNA_ASSIGN(const StoredFields found, ReadStoredFields(BytesOf(store, objects[i])));
    const MutexLock lock(mutex_);
    AddStoredFields(found, stored_);
    return {};
  }));
  const MutexLock lock(mutex_);
  return stored_;
}

Target TargetOf(Store& store, SourceSnapshot source, Lineage lineage) {
  Target target{.description = source.description,
                .record = {.identity = source.identity, .columns = lineage.recorded},
                .survey = std::make_shared<FieldSurvey>(),
                .commits_since = std::move(source.commits_since)};
  const uint64_t columns_hash = HashOf(target, lineage);
  const auto columns = std::make_shared<const Fields>(lineage.copied);
  target.files.reserve(source.files.size());
  for (SourceFile& file : source.files) {
    target.survey->Expect(file.name, file.object);
    const auto fetch = [&store, name = file.name, object = file.object, columns,
                        survey = target.survey]() -> Result<publish::FetchedFile> {
      LACUNA_ASSIGN(publish::FetchedFile fetched, store.Fetch(object));
      survey->Look(name, *fetched.file);
      fetched.edits = {*columns};
      return fetched;
    };
    // An interrupted run's copy serves only under the same name and columns.
    const Path resume_key = std::format("{}#{}#{:x}", file.object.url,
                                        Sha256(file.name).Hex().substr(0, 16), columns_hash);
    const publish::FileStamp stamp = StampOf(file, source);
    target.files.push_back({file.object.url, resume_key, std::move(file.name), stamp, fetch,
                            std::move(file.partition)});
  }
  target.record.position = source.position;
  target.lineage = std::move(lineage);
  return target;
}

}  // namespace lacuna::sync
