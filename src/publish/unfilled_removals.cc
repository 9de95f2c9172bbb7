#include "publish/unfilled_removals.h"

#include <algorithm>
#include <set>

#include "publish/columns/widening.h"
#include "publish/extent.h"

namespace lacuna::publish {
namespace {

Error MayReplace(const std::string& removed) {
  return Fail(Code::kConflict, Reason::kRowsInDoubt,
              "--remove took it out of the table, so a folder's publish leaves it out, and nothing "
              "would take the place of '{}'. Name the file itself to bring it back, or name only "
              "the new files, if any, to leave it out",
              removed);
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

// Without a column of times, any integer may be one.
Result<bool> SharesAnInteger(Table& table, format::Root basis, const Published& old,
                             const StagedFile& file) {
  std::erase_if(basis.columns, [](const format::Column& column) {
    return column.partition || !RangeOf(column.type);
  });
  LACUNA_ASSIGN(const std::vector<Extent> theirs, OwnExtentsOf(table, basis, {&old, 1}));
  return !std::ranges::equal(theirs.front().columns, ExtentOf(file, basis).columns,
                             std::not_fn(MayShareValue));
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
  LACUNA_ASSIGN(std::vector<Published> gaps, FilesNear(table, head, unmatched, arrivals.taken_out));
  LACUNA_ASSIGN(const auto near_new, FilesNear(table, head, gaps, arrivals.files));
  const std::set<Published> filled(near_new.begin(), near_new.end());
  std::erase_if(gaps, [&](const Published& file) { return filled.contains(file); });
  const bool sure = ClockOf(head) || arrivals.taken_out.size() == change.files.size();
  for (const StagedFile* file : arrivals.taken_out) {
    if (file->entry.rows == 0) continue;
    // It may have been moved to another partition, and back.
    const auto same = std::ranges::find(unmatched, file->published_id(), &Published::id);
    if (same != unmatched.end()) {
      problems.Check(file->source.native(), MayReplace(same->name));
      continue;
    }
    LACUNA_ASSIGN(const auto near, FilesNear(table, head, gaps, {&file, 1}));
    for (const Published& old : near) {
      LACUNA_ASSIGN(const bool may_replace, sure ? true : SharesAnInteger(table, head, old, *file));
      if (!may_replace) continue;
      problems.Check(file->source.native(), MayReplace(old.name));
      break;
    }
  }
  return {};
}

}  // namespace lacuna::publish
