// The writers' metadata, in the files that an export writes again.
#pragma once

#include <map>
#include <set>
#include <span>
#include <string>

#include "base/mutex.h"
#include "mend/metadata.h"
#include "publish/export.h"

namespace lacuna::publish {

// Readers take one file's types for all, so each column gets one time zone. Thread-safe.
class ExportMetadata {
 public:
  explicit ExportMetadata(const Workspace& workspace) : workspace_(workspace) {}

  // For every file of the export, before the first call of Carry.
  void Survey(const format::Footer& footer, std::span<const format::ExportColumn> columns);
  // Into `output`, which was written from `input`, or else has no rows. It syncs that
  // file. The workspace gets one note of each thing that can't be kept.
  Status Carry(const format::Footer* input, std::span<const format::ExportColumn> columns,
               File& output);

 private:
  mend::Zones CommonZones();
  void NoteLocked(const std::string& note) LACUNA_REQUIRES(mutex_);

  const Workspace& workspace_;
  Mutex mutex_;
  std::map<mend::Zones::key_type, std::set<std::string>> zones_ LACUNA_GUARDED_BY(mutex_);
  std::set<std::string> noted_ LACUNA_GUARDED_BY(mutex_);
};

}  // namespace lacuna::publish
