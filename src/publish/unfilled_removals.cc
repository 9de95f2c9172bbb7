#include "publish/unfilled_removals.h"

#include <algorithm>
#include <set>

#include "publish/columns/widening.h"
#include "publish/extent.h"
#include "publish/merge/merge_files.h"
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

// The files that leave. A merged one stands for its parts, as each may have had its own forerunner.
Result<std::vector<Published>> ListLeaving(Table& table, const format::Root& head,
                                           std::span<const Removal> removals) {
  std::set<Published> files;
  for (const Removal& removal : removals) {
    if (!removal.id) continue;
    std::vector<std::string> names;
    if (IsMergedName(removal.name)) {
      LACUNA_ASSIGN(const auto found, format::FindFiles(head.tree, table, {&removal.name, 1}));
      if (const auto& named = found.front(); named && !named->absorbed) {
        LACUNA_ASSIGN(const auto footers, table.Footers({&named->entry, 1}));
        for (const Ancestor& part : MergedInto(*footers.front())) {
          if (part.role == Ancestor::Role::kPart) names.push_back(part.name);
        }
      }
    }
    // Those of a file that another table merged are not in the index.
    LACUNA_ASSIGN(const auto parts, format::FindFiles(head.tree, table, names));
    size_t known = 0;
    for (size_t i = 0; i < names.size(); ++i) {
      const std::optional<format::NamedFile>& part = parts[i];
      if (!part || part->entry.name != removal.name) continue;
      files.insert({names[i], part->id});
      ++known;
    }
    if (known == 0 || known < names.size()) files.insert({removal.name, *removal.id});
  }
  return std::vector(files.begin(), files.end());
}

// Those whose name and bytes no new file has.
std::vector<Published> Unmatched(std::vector<Published> files, const Arrivals& arrivals) {
  std::set<std::string_view> names;
  std::set<Digest> ids;
  for (const StagedFile* file : arrivals.files) {
    names.insert(file->entry.name);
    ids.insert(file->published_id());
  }
  std::erase_if(files, [&](const Published& file) {
    return names.contains(file.name) || ids.contains(file.id);
  });
  return files;
}

// Without a column of times, any integer in which the two overlap may be the time. A new file of
// the partition takes the place only if it overlaps in all of those. If `old` came as the file
// left, the two need share none.
Result<bool> MayBeOfItsTime(Table& table, format::Root basis, const Published& old,
                            const StagedFile& file, bool came_for_it,
                            std::span<const StagedFile* const> fresh) {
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
    return !shared.empty() && std::ranges::all_of(shared, [&](size_t i) {
      return MayShareValue(theirs[i], extent.columns[i]);
    });
  };
  const auto is_stored = [&](size_t i) { return !basis.columns[i].partition; };
  return (came_for_it || std::ranges::any_of(shared, is_stored)) &&
         std::ranges::none_of(fresh, fills);
}

// Whether `old` may have come in the file's place. A correction may have come by way of others, or
// in a later commit. One that came first is told only by having come from elsewhere.
Result<bool> MayHaveMadeWay(Table& table, const format::Root& head, Contents& contents,
                            const TakenOut& out, const Published& old) {
  const StagedFile& file = *out.file;
  LACUNA_ASSIGN(uint64_t came_at, contents.CameAt(old));
  LACUNA_ASSIGN(const uint64_t own_at, contents.CameAt({file.entry.name, file.published_id()}));
  if (const std::string& path = file.source.native(); came_at > own_at && own_at != 0) {
    const std::string base =
        path.substr(0, path.size() - std::min(path.size(), file.entry.name.size()));
    LACUNA_ASSIGN(const std::optional<Published> last, contents.LastFrom(base + old.name));
    if (last != old) return true;
  }
  LACUNA_ASSIGN(const auto found, format::FindFiles(head.tree, table, {&old.name, 1}));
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
  LACUNA_ASSIGN(const std::vector<Published> leaving, ListLeaving(table, head, removals));
  const std::vector<Published> unmatched = Unmatched(leaving, arrivals);
  if (unmatched.empty()) return {};
  LACUNA_ASSIGN(Contents contents, Contents::Open(head, table));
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
    if (file->entry.rows == 0) continue;
    // Another file may have taken its name, and so its place.
    const auto namesake = std::ranges::find(unmatched, file->entry.name, &Published::name);
    if (namesake != unmatched.end()) {
      problems.Check(file->source.native(), MayReplace(out, namesake->name));
      continue;
    }
    LACUNA_ASSIGN(const auto heir, format::FindFiles(head.tree, table, {&file->entry.name, 1}));
    if (heir.front()) continue;
    LACUNA_ASSIGN(std::vector<Published> rivals, FilesNear(table, head, gaps, {&file, 1}));
    // It may have been moved to another partition, and back.
    const auto has_its_bytes = [&](const Published& old) { return old.id == file->published_id(); };
    std::ranges::copy_if(unmatched, std::back_inserter(rivals), has_its_bytes);
    for (const Published& old : rivals) {
      LACUNA_ASSIGN(const uint64_t came_at, contents.CameAt(old));
      const bool came_for_it = came_at != 0 && came_at == out.left_at;
      LACUNA_ASSIGN(const bool fits,
                    sure || has_its_bytes(old)
                        ? true
                        : MayBeOfItsTime(table, head, old, *file, came_for_it, arrivals.files));
      if (!fits) continue;
      // Beside a new file, the command may only be a window's step.
      LACUNA_ASSIGN(const bool undoes, arrivals.files.empty() || !is_step
                                           ? true
                                           : MayHaveMadeWay(table, head, contents, out, old));
      if (!undoes) continue;
      problems.Check(file->source.native(), MayReplace(out, old.name));
      break;
    }
  }
  return {};
}

}  // namespace lacuna::publish
