// Which of a table's columns are which of its source's, and whether the files that it has would
// give the same values if they were copied today.
#pragma once

#include <span>
#include <vector>

#include "base/result.h"
#include "format/tree/tree.h"
#include "publish/head/table.h"
#include "publish/input/schema_change.h"
#include "publish/input/staged_file.h"
#include "sync/record.h"
#include "sync/snapshot.h"

namespace lacuna::sync {

struct Lineage {
  std::vector<publish::DeclaredColumn> columns;
  std::vector<mend::Field> copied;  // those that are taken from the files
  std::vector<Record::Column> recorded;
  // If not, each must be read again, and stays only if it comes out the same and GivesTheSame.
  bool files_serve = false;
};

// `before` is the record in `head`, or null if the table has none of this source. A column that the
// user has dropped from the table stays out, whatever the source calls it later.
Lineage TraceColumns(std::span<const SourceColumn> columns, const format::Root& head,
                     const Record* before);

// Whether the table's file, which was made of the same bytes as `copy`, gives each of the columns
// what the copy would.
bool GivesTheSame(const format::NamedFile& held, const publish::StagedFile& copy,
                  const format::Root& head, std::span<const publish::DeclaredColumn> columns);

// For a record in the first format, whose writer brought a dropped column back when the source
// renamed it. Returns the names of those that it did, as far as versions that are left can tell.
Result<std::vector<std::string>> FindReturnedColumns(publish::Table& table,
                                                     const format::Root& head,
                                                     const Record& record);

}  // namespace lacuna::sync
