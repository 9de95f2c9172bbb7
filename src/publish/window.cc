#include "publish/window.h"

#include <algorithm>
#include <vector>

#include "publish/columns/bounds_index.h"
#include "publish/columns/partition.h"
#include "publish/rows/parts.h"

namespace lacuna::publish {
namespace {

// There are several if the first was itself merged.
std::set<std::string> FirstPartsOf(const format::Footer& merged) {
  std::set<std::string> names;
  std::optional<uint32_t> start;
  for (const Part& part : PartsOf(merged)) {
    if (HasNoRows(merged, part)) continue;
    if (part.first_row_group > start.value_or(part.first_row_group)) break;
    start = part.first_row_group;
    names.insert(part.name);
  }
  return names;
}

using Numbers = std::vector<format::Bounds>;  // of a file's folders, the outer ones first

// The first of `ours` that `theirs` does not share, or their count.
size_t FirstDifference(const Numbers& ours, const Numbers& theirs) {
  size_t i = 0;
  while (i < ours.size() && !IsBelow(ours[i].min, theirs[i].min) &&
         !IsBelow(theirs[i].min, ours[i].min)) {
    ++i;
  }
  return i;
}

const format::Int128* IntegerOf(const std::optional<format::Value>& end) {
  return end ? std::get_if<format::Int128>(&*end) : nullptr;
}

bool HaveGap(const format::Bounds& low, const format::Bounds& high) {
  const format::Int128* from = IntegerOf(low.min);
  const format::Int128* to = IntegerOf(high.min);
  return from != nullptr && to != nullptr && *from < *to - 1;
}

}  // namespace

Window::Window(Table& table, const format::Root& head) : table_(table), basis_(head) {
  const std::optional<size_t> clock = ClockOf(head);
  const BoundsIndex whole(head.tree.summary);
  std::erase_if(basis_.columns, [&](const format::Column& column) {
    const format::Bounds all = whole.Of(column);
    return clock || !column.partition || !IsBelow(all.min, all.max);
  });
  has_clock_ = clock.has_value();
  has_numbers_ = !basis_.columns.empty();
  if (!has_numbers_ && !head.columns.empty()) basis_.columns = {head.columns[clock.value_or(0)]};
}

Result<Window> Window::Of(Table& table, const format::Root& head,
                          std::span<const Published> leaving) {
  Window window(table, head);
  if (!head.tree.files) return window;
  std::vector<std::string> names(leaving.size());
  std::ranges::transform(leaving, names.begin(), &Published::name);
  const std::set<std::string> gone(names.begin(), names.end());
  LACUNA_ASSIGN(const auto found, format::FindFiles(head.tree, table, names));
  format::FileEntry first;
  const auto visit = [&](const format::Page::File& file) {
    first = file.entry;
    return first.rows == 0;
  };
  LACUNA_TRY(format::PageSearch(table).VisitFilesAfter(*head.tree.files, "", visit));
  std::set<std::string> of_first;
  for (size_t i = 0; i < names.size(); ++i) {
    const std::optional<format::NamedFile>& named = found[i];
    if (named && named->entry.name == first.name) of_first.insert(names[i]);
  }
  LACUNA_ASSIGN(const std::vector<Published> distinct, WithoutOverlap(table, head, leaving));
  LACUNA_ASSIGN(const std::vector<Extent> extents, OwnExtentsOf(table, window.basis_, distinct));
  uint64_t rows = 0;
  for (const Extent& extent : extents) rows += extent.is_shared ? 0 : extent.rows;
  window.some_stay_ = rows < head.tree.summary.rows;
  if (of_first.empty() || gone.contains(first.name)) {
    window.first_ = std::move(of_first);
  } else {
    LACUNA_ASSIGN(const auto footers, table.Footers({&first, 1}));
    window.first_ = FirstPartsOf(*footers.front());
  }
  return window;
}

bool Window::StartsWith(std::span<const Published> files) const {
  return some_stay_ && std::ranges::any_of(files, [&](const Published& file) {
           return first_.contains(file.name);
         });
}

Result<bool> Window::AreOldest(std::span<const Published> files, const std::string& folder,
                               std::span<const StagedFile* const> fresh) const {
  if (some_stay_ && has_numbers_ && !StartsWith(files))
    return HaveNoForerunner(files, folder, fresh);
  LACUNA_ASSIGN(const std::optional<Times> times, TimesOf(files));
  if (!times) return StartsWith(files);
  return !times->are_latest && (StartsWith(files) || times->are_earliest);
}

Result<bool> Window::AreLeftBehind(std::span<const Published> files,
                                   std::span<const StagedFile* const> fresh) const {
  if (!some_stay_ || !has_numbers_) return false;
  LACUNA_ASSIGN(const std::vector<Extent> extents, ExtentsOf(table_, basis_, files));
  format::Bounds own = format::Bounds::NoRows();
  for (const Extent& extent : extents) own = format::Union(own, extent.columns.front());
  const format::Bounds all = BoundsIndex(basis_.tree.summary).Of(basis_.columns.front());
  return !IsBelow(all.min, own.min) && IsBelow(own.max, all.max) &&
         std::ranges::all_of(fresh, [&](const StagedFile* file) {
           return IsBelow(own.max, ExtentOf(*file, basis_).columns.front().min);
         });
}

Result<std::optional<Window::Times>> Window::TimesOf(std::span<const Published> files) const {
  if (!some_stay_ || !has_clock_) return std::nullopt;
  LACUNA_ASSIGN(const std::vector<Extent> extents, OwnExtentsOf(table_, basis_, files));
  format::Bounds own = format::Bounds::NoRows();
  for (const Extent& extent : extents) own = format::Union(own, extent.columns.front());
  const format::Bounds all = BoundsIndex(basis_.tree.summary).Of(basis_.columns.front());
  const bool is_shared = std::ranges::any_of(extents, &Extent::is_shared);
  if (is_shared || !IsBelow(all.min, all.max) || IntegerOf(own.min) == nullptr ||
      IntegerOf(own.max) == nullptr) {
    return std::nullopt;
  }
  const bool are_latest = !IsBelow(own.max, all.max);
  // A partition by anything but time has much of the table's whole span.
  const bool is_narrow =
      *IntegerOf(own.max) - *IntegerOf(own.min) <= *IntegerOf(all.max) - *IntegerOf(own.max);
  const bool start_later = IsBelow(all.min, own.min);
  return std::optional(Times{!are_latest && !start_later && is_narrow, are_latest, start_later});
}

// A file with lower numbers is older only if it also comes first in the table. An outer number may
// be a store's, unless with a later commit the next one began again or became one that no other
// such folder has. The last may have wrapped in a gap: new files show whether it has, and without
// them nothing orders the table's first commit.
Result<bool> Window::HaveNoForerunner(std::span<const Published> files, const std::string& folder,
                                      std::span<const StagedFile* const> fresh) const {
  std::vector<std::string> names(files.size());
  std::ranges::transform(files, names.begin(), &Published::name);
  LACUNA_ASSIGN(const auto found, format::FindFiles(basis_.tree, table_, names));
  std::set<std::string> holders;
  for (const auto& named : found) holders.insert(named.value_or(format::NamedFile()).entry.name);
  LACUNA_ASSIGN(const auto all, format::ListFiles(basis_.tree, table_));
  const auto first = std::ranges::find_if(
      all, [&](const format::FileEntry& file) { return holders.contains(file.name); });
  if (first == all.end()) return false;
  Numbers ours = ExtentOf(*first, basis_).columns;
  // The numbers below the folder tell nothing of its age.
  if (const auto named = PartitionOf(folder + "file"); named.ok()) {
    const auto is_named = [&](const format::Column& column) {
      return std::ranges::any_of(*named, [&](const format::PartitionValue& value) {
        return column.IsStoredAs(value.column, basis_.number);
      });
    };
    const auto last = std::find_if(basis_.columns.rbegin(), basis_.columns.rend(), is_named);
    if (last != basis_.columns.rend()) ours.resize(basis_.columns.rend() - last);
  }
  if (std::ranges::none_of(ours, &format::Bounds::may_have_value)) return false;
  const size_t last = ours.size() - 1;
  const auto is_earlier = [&](const auto& file) { return file.written_at < first->written_at; };
  const bool came_first = std::none_of(all.begin(), first, is_earlier);
  std::vector<format::Bounds> coming;  // the last numbers of new files in the same outer folders
  for (const StagedFile* file : fresh) {
    const Numbers own = ExtentOf(*file, basis_).columns;
    if (FirstDifference(ours, own) >= last) coming.push_back(own[last]);
  }
  std::vector<bool> has_twin(last);  // whether a file differs there, and has the next number
  for (const format::FileEntry& file : all) {
    const Numbers theirs = ExtentOf(file, basis_).columns;
    const size_t i = FirstDifference(ours, theirs);
    if (i < last && ours[i + 1].min == theirs[i + 1].min) has_twin[i] = true;
  }
  return std::none_of(all.begin(), first, [&](const format::FileEntry& file) {
    const Numbers theirs = ExtentOf(file, basis_).columns;
    const size_t i = FirstDifference(ours, theirs);
    if (i > last || !IsBelow(theirs[i].min, ours[i].min)) return false;
    if (i < last) {
      const bool began_again = IsBelow(ours[i + 1].min, theirs[i + 1].min);
      return is_earlier(file) && (began_again || !has_twin[i]);
    }
    if (!HaveGap(theirs[i], ours[i])) return true;
    const auto is_between = [&](const format::Bounds& next) {
      return IsBelow(theirs[i].min, next.min) && IsBelow(next.min, ours[i].min);
    };
    return coming.empty() ? !came_first : std::ranges::none_of(coming, is_between);
  });
}

}  // namespace lacuna::publish
