#include "publish/unfilled_removals.h"

#include <algorithm>
#include <set>

#include "publish/columns/widening.h"
#include "publish/extent.h"
#include "publish/window.h"

namespace lacuna::publish {
namespace {

Error MayReplace(const TakenOut& out, const std::string& removed) {
  return Fail(
      Code::kConflict, Reason::kRowsInDoubt,
      "{} took it out of the table, so a folder's publish leaves it out, and nothing would "
      "take the place of '{}'. If that is meant, take it out of the folder, or name only the "
      "new files. To bring it back instead, name the file itself{}",
      out.was_deleted ? "--delete-where" : "--remove", removed,
      out.was_deleted ? ", with --allow-duplicates" : "");
}

// The files that leave, and whose name and bytes no new file has.
std::vector<Published> ListUnmatched(std::span<const Removal> removals, const Arrivals& arrivals) {
  std::set<std::string_view> names;
  std::set<Digest> ids;
  for (const StagedFile* file : arrivals.files) {
    names.insert(file->entry.name);
    ids.insert(file->published_id());
  }
  std::vector<Published> files;
  for (const Removal& removal : removals) {
    if (removal.id && !names.contains(removal.name) && !ids.contains(*removal.id))
      files.push_back({removal.name, *removal.id});
  }
  return files;
}

// Without a column of times, any integer in which the two overlap may be the time. A new file of
// the partition takes the place only if it overlaps in all of those.
Result<bool> MayBeOfItsTime(Table& table, format::Root basis, const Published& old,
                            const StagedFile& file, std::span<const StagedFile* const> fresh) {
  std::erase_if(basis.columns, [](const format::Column& column) {
    return !column.partition && !RangeOf(column.type);
  });
  LACUNA_ASSIGN(const std::vector<Extent> extents, OwnExtentsOf(table, basis, {&old, 1}));
  const std::vector<format::Bounds>& theirs = extents.front().columns;
  const Extent own = ExtentOf(file, basis);
  std::vector<size_t> shared;
  for (size_t i = 0; i < theirs.size(); ++i) {
    if (MayShareValue(theirs[i], own.columns[i])) shared.push_back(i);
  }
  const auto fills = [&](const StagedFile* other) {
    const Extent extent = ExtentOf(*other, basis);
    return std::ranges::all_of(
        shared, [&](size_t i) { return MayShareValue(theirs[i], extent.columns[i]); });
  };
  return std::ranges::any_of(shared, [&](size_t i) { return !basis.columns[i].partition; }) &&
         std::ranges::none_of(fresh, fills);
}

// Whether the file may have left by the time that `old` came. A correction may have come by way of
// others, or in a later commit.
Result<bool> MayHaveMadeWay(Table& table, const format::Root& head, const TakenOut& out,
                            const Published& old) {
  LACUNA_ASSIGN(const auto found, format::FindFiles(head.tree, table, {&old.name, 1}));
  LACUNA_ASSIGN(Contents contents, Contents::Open(head, table));
  LACUNA_ASSIGN(uint64_t came_at, contents.CameAt(old));
  // A merged file has the date of its newest part.
  if (came_at == 0) came_at = found.front().value_or(format::NamedFile()).entry.written_at;
  if (came_at <= 1) return false;
  if (out.left_at != 0) return out.left_at <= came_at;
  // Earlier releases did not note when a file left.
  const Result<Snapshot> then = table.Open(std::to_string(came_at));
  if (!then.ok()) return then.error().code == Code::kStale ? Result<bool>(true) : then.error();
  LACUNA_ASSIGN(const auto own,
                format::FindFiles(then->root.tree, table, {&out.file->entry.name, 1}));
  return !own.front().has_value();
}

}  // namespace

Status CheckRemovalsAreFilled(Table& table, const format::Root& head, const Change& change,
                              std::span<const Removal> removals, const Arrivals& arrivals,
                              Problems& problems) {
  if (arrivals.taken_out.empty() || change.replace_all || change.operation == kSyncOperation ||
      !change.delete_where.empty()) {
    return {};
  }
  const std::vector<Published> unmatched = ListUnmatched(removals, arrivals);
  if (unmatched.empty()) return {};
  std::vector<const StagedFile*> files(arrivals.taken_out.size());
  std::ranges::transform(arrivals.taken_out, files.begin(), &TakenOut::file);
  LACUNA_ASSIGN(std::vector<Published> gaps, FilesNear(table, head, unmatched, files));
  LACUNA_ASSIGN(const Window window, Window::Of(table, head, unmatched));
  LACUNA_ASSIGN(const bool is_step, window.IsStep(unmatched));
  if (ClockOf(head)) {
    LACUNA_ASSIGN(const auto near_new, FilesNear(table, head, gaps, arrivals.files));
    const std::set<Published> filled(near_new.begin(), near_new.end());
    std::erase_if(gaps, [&](const Published& file) { return filled.contains(file); });
  }
  const bool sure = ClockOf(head) || arrivals.taken_out.size() == change.files.size();
  for (const TakenOut& out : arrivals.taken_out) {
    const StagedFile* file = out.file;
    // Old days that a deletion has dropped share integers with every other day.
    if (file->entry.rows == 0 || (out.was_deleted && !ClockOf(head))) continue;
    // Another file may have taken its name, and so its place.
    LACUNA_ASSIGN(const auto heir, format::FindFiles(head.tree, table, {&file->entry.name, 1}));
    if (heir.front()) continue;
    LACUNA_ASSIGN(std::vector<Published> rivals, FilesNear(table, head, gaps, {&file, 1}));
    // It may have been moved to another partition, and back.
    const auto has_its_bytes = [&](const Published& old) { return old.id == file->published_id(); };
    std::ranges::copy_if(unmatched, std::back_inserter(rivals), has_its_bytes);
    for (const Published& old : rivals) {
      LACUNA_ASSIGN(const bool fits, sure || has_its_bytes(old)
                                         ? true
                                         : MayBeOfItsTime(table, head, old, *file, arrivals.files));
      if (!fits) continue;
      // Beside a new file, the command may only be a window's step.
      LACUNA_ASSIGN(const bool undoes, arrivals.files.empty() || !is_step
                                           ? true
                                           : MayHaveMadeWay(table, head, out, old));
      if (!undoes) continue;
      problems.Check(file->source.native(), MayReplace(out, old.name));
      break;
    }
  }
  return {};
}

}  // namespace lacuna::publish
