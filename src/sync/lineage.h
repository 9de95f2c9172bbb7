// Which of a table's columns are which of its source's, across renames and drops.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "format/root.h"
#include "publish/schema_change.h"
#include "sync/snapshot.h"

namespace lacuna::sync {

// The property in which a table keeps its source's identity and column ids.
inline constexpr const char* kLineageProperty = "sync.columns";

struct Lineage {
  std::vector<publish::DeclaredColumn> columns;
  std::vector<mend::Field> stored;  // those that are taken from the files
  std::string property;
  // The files that the table has can't give these columns rightly, so all must be copied again.
  bool starts_afresh = false;
};

// `head` is null for a new table. A column that the user has dropped from the table is left out.
Lineage TraceColumns(const SourceSnapshot& source, const format::Root* head);

}  // namespace lacuna::sync
