#include "publish/change/admission.h"

#include <algorithm>

#include "publish/change/refit.h"
#include "publish/columns/unscaled_decimals.h"
#include "publish/input/dropped_columns.h"

namespace lacuna::publish {

Result<std::vector<format::FileEntry>> AdmitFiles(Table& table, format::Root& root,
                                                  SchemaChange& schema, const Change& change,
                                                  std::vector<const StagedFile*> files,
                                                  const StayingFiles& staying, Problems& problems) {
  if (change.ends_declared_types) {
    for (format::Column& column : root.columns) column.type_chosen = false;
  }
  schema.Edit(change.columns, change.files, problems);
  const std::vector<format::Column> edited = root.columns;
  const bool takes_export = change.replace_all && change.operation != kSyncOperation &&
                            std::ranges::any_of(files, &StagedFile::exported);
  const std::vector<format::Column> exported =
      takes_export ? root.columns : std::vector<format::Column>();
  if (change.declared_columns) {
    if (!change.columns.rename.empty()) {
      problems.Check("--rename-column",
                     Fail(Code::kInvalid, Reason::kBadRename,
                          "the source's schema names the columns; rename it there"));
    }
    schema.Declare(*change.declared_columns);
  } else if (change.replace_all && !files.empty()) {
    schema.Clear(change.columns);
  } else if (change.refit_columns || (change.operation == kSyncOperation && !files.empty())) {
    LACUNA_ASSIGN(const std::span<format::FileEntry> others, staying());
    LACUNA_TRY(schema.Refit([&] { return RefitColumns(table, root, change, files, others); }));
  }
  // A writer stages a stale batch again, and would give up one that is in conflict.
  const Code unsuited = change.is_fed ? Code::kStale : Code::kConflict;
  std::erase_if(files, [&](const StagedFile* file) {
    return !problems.Check(file->source.native(),
                           CheckDroppedColumns(root.dropped_columns, *file, unsuited)) ||
           !problems.Check(file->source.native(), schema.Admit(*file));
  });
  problems.Check("the table's files", schema.CarryBounds(staying));
  if (!change.declared_columns)
    problems.Check("the table's files",
                   RefuseUnscaledDecimals(table, edited, root.columns, staying));
  Problems folders;
  if (!change.declared_columns)
    schema.FitPartitionColumns(files, change.partition_types, staying, folders);
  // An export may have put a folder's values into its files, and later files still have them there.
  for (format::Column& column : root.columns) {
    const format::Column* before = format::FindColumn(exported, column.name);
    if (before != nullptr && before->partition && before->type == column.type)
      column.partition = true;
  }
  std::vector<format::FileEntry> entries;
  if (problems.Take(folders)) return entries;
  for (const StagedFile* file : files) {
    Result<format::FileEntry> entry = schema.Describe(*file);
    if (problems.Check(file->source.native(), entry.status())) entries.push_back(*std::move(entry));
  }
  return entries;
}

}  // namespace lacuna::publish
