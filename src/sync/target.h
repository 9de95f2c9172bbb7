// What a table should have, to equal one state of its source.
#pragma once

#include <memory>
#include <optional>
#include <span>
#include <string>
#include <unordered_map>
#include <vector>

#include "base/mutex.h"
#include "base/result.h"
#include "publish/input/staged_file.h"
#include "sync/lineage.h"
#include "sync/record.h"
#include "sync/snapshot.h"
#include "sync/store/store.h"

namespace lacuna::sync {

// Both must outlive the result.
format::ByteSource BytesOf(Store& store, const Object& object);

// Learns what a source's files store as they are fetched. Thread-safe.
class FieldSurvey {
 public:
  void Expect(const std::string& name, const Object& object);
  // A file that can't be read is left for publishing to refuse.
  void Look(const std::string& name, const File& file);
  // Also reads the footers of those `files` that an interrupted run had copied.
  Result<StoredFields> Finish(Store& store, std::span<const publish::StagedFile> files);

 private:
  Mutex mutex_;
  std::unordered_map<std::string, Object> unseen_ LACUNA_GUARDED_BY(mutex_);
  StoredFields stored_ LACUNA_GUARDED_BY(mutex_);
};

struct Target {
  std::string description;  // for `lacuna log`
  std::vector<publish::InputFile> files;
  Record record;  // without `columns_at` and `stored`

  // The rest is absent for a folder, whose files say what the columns are.
  std::optional<Lineage> lineage;
  std::shared_ptr<FieldSurvey> survey;
  decltype(SourceSnapshot::commits_since) commits_since;
};

// `store` must outlive the result. Its files are fetched with all their rows: see lost_rows.h.
Target TargetOf(Store& store, SourceSnapshot source, Lineage lineage);

}  // namespace lacuna::sync
