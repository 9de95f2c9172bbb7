#include "publish/change/exports.h"

#include <algorithm>

#include "publish/change/scopes.h"
#include "publish/export/export_stamp.h"
#include "publish/record/extent.h"

namespace lacuna::publish {
namespace {

// 0 if the file has none.
int64_t StampOf(const StagedFile& file) {
  const int64_t time = file.stamp.modified_nanos;
  return file.exported && IsExportStamp(time) ? time : 0;
}

// Without two stamps to compare, only bounds can show that two files have no row in common.
std::optional<std::pair<const StagedFile*, const StagedFile*>> FindTwoThatMayShareRows(
    std::span<const StagedFile* const> files) {
  const auto stamped = std::ranges::find_if(files, [](auto* file) { return StampOf(*file) != 0; });
  format::Root columns;
  for (const StagedFile* file : files) {
    if (StampOf(*file) != 0 && StampOf(*file) != StampOf(**stamped)) return {{*stamped, file}};
    // A folder's values are compared as text, which is exact within one export.
    for (const format::PartitionValue& value : file->entry.partition) {
      if (format::FindColumn(columns.columns, value.column) == nullptr)
        columns.columns.push_back({.name = value.column, .type = "VARCHAR"});
    }
  }
  if (std::ranges::all_of(files, [](auto* file) { return StampOf(*file) != 0; })) return {};
  for (const auto& column : files.front()->schema->columns)
    columns.columns.push_back({.name = column.name, .type = column.type});
  std::vector<Extent> extents;
  std::vector<format::Bounds> earlier(columns.columns.size(), format::Bounds::NoRows());
  for (const StagedFile* file : files) {
    const Extent own = ExtentOf(*file, columns);
    // Files in order of time are each cleared at once.
    const bool is_apart = !std::ranges::equal(own.columns, earlier, MayShareValue);
    for (size_t i = 0; i < extents.size() && !is_apart; ++i) {
      if ((file->exported || files[i]->exported) &&
          (StampOf(*file) == 0 || StampOf(*files[i]) == 0) &&
          std::ranges::equal(own.columns, extents[i].columns, MayShareValue))
        return {{files[i], file}};
    }
    std::ranges::transform(earlier, own.columns, earlier.begin(), format::Union);
    extents.push_back(own);
  }
  return {};
}

}  // namespace

void CheckExports(const format::Root& head, const Change& change, const Arrivals& arrivals,
                  Problems& problems) {
  std::vector<const StagedFile*> files = arrivals.files;
  std::erase_if(files, [](const StagedFile* file) { return file->intent.doubles; });
  if (std::ranges::none_of(files, &StagedFile::exported)) return;
  const auto anyway = [&] { return change.typed.With("--allow-duplicates").Text(); };
  // The table keeps its record beside an export, so a file that came after the export would be lost
  // to its folder's job for good.
  if (change.replace_all && !change.based_on && head.tree.summary.files > 0 &&
      !head.properties.contains(kFromExportProperty)) {
    problems.Check(
        "--replace-all",
        Fail(Code::kConflict, Reason::kExportedFile,
             "the files are an export, so a folder's job will go on leaving out every file that "
             "the table has had, even one whose rows the export lacks. If it is of this table, "
             "give its version to --based-on, or use `lacuna rollback` to go back. To take it "
             "anyway: `{}`",
             anyway()));
    return;
  }
  // A sync makes the table equal to its folder, and an upsert refuses a key that it is given twice.
  if (change.operation == kSyncOperation || change.upserts()) return;
  std::erase_if(files, [](const StagedFile* file) { return file->entry.live_rows() == 0; });
  const auto pair = FindTwoThatMayShareRows(files);
  if (!pair) return;
  problems.Check(pair->second->source.native(),
                 Fail(Code::kConflict, Reason::kExportedFile,
                      "it may have the same rows as {}, since `lacuna export` wrote one or both, "
                      "and their times don't show them to be of one export. Give one export alone, "
                      "and keep its files' times when you copy it, as `cp -p` does. If the files "
                      "all have different rows: `{}`",
                      pair->first->source.string(), anyway()));
}

void NoteWhetherFromExport(const Change& change, const Arrivals& arrivals, format::Root& draft) {
  if (draft.tree.summary.files > 0 || arrivals.files.empty() || change.based_on) return;
  draft.properties.erase(kFromExportProperty);
  if (std::ranges::any_of(arrivals.files, &StagedFile::exported))
    draft.properties[kFromExportProperty] = "true";
}

}  // namespace lacuna::publish
