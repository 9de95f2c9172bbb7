#include "publish/clocks.h"

#include <algorithm>
#include <map>

#include "publish/columns/bounds_index.h"
#include "publish/columns/widening.h"

namespace lacuna::publish {

using format::FileEntry;
using format::Int128;

std::optional<Clocks::Span> Clocks::Span::Of(const format::Bounds& bounds) {
  const Int128* min = bounds.min ? std::get_if<Int128>(&*bounds.min) : nullptr;
  const Int128* max = bounds.max ? std::get_if<Int128>(&*bounds.max) : nullptr;
  return min != nullptr && max != nullptr ? std::optional(Span{*min, *max}) : std::nullopt;
}

Clocks::Span Clocks::Span::With(const Span& other) const {
  return {std::min(min, other.min), std::max(max, other.max)};
}

Clocks::File Clocks::File::Of(const Extent& extent) {
  File file{.rows = extent.rows, .is_shared = extent.is_shared};
  std::ranges::transform(extent.columns, std::back_inserter(file.spans), Span::Of);
  return file;
}

Clocks::Clocks(Table& table, const format::Root& head) : table_(table), basis_(head) {
  basis_.columns.clear();
  const BoundsIndex bounds(head.tree.summary);
  for (const format::Column& column : head.columns) {
    const std::optional<Span> all = Span::Of(bounds.Of(column));
    if (!all || column.type.ends_with("[]")) continue;
    if (column.type.starts_with("TIMESTAMP")) {
      basis_.columns = {column};
      whole_ = {*all};
      certain_ = true;
      return;
    }
    if (column.type == "DATE" || column.type.starts_with("TIME") || RangeOf(column.type)) {
      basis_.columns.push_back(column);
      whole_.push_back(*all);
    }
  }
}

Result<Clocks> Clocks::Of(Table& table, const format::Root& head,
                          std::span<const Published> leaving, std::span<const FileEntry> entries) {
  Clocks clocks(table, head);
  LACUNA_ASSIGN(const std::vector<Extent> extents, OwnExtentsOf(table, clocks.basis_, leaving));
  std::ranges::transform(extents, std::back_inserter(clocks.leaving_), File::Of);
  const BoundsIndex whole(head.tree.summary);
  for (const FileEntry& entry : entries) {
    const auto follows = [&](const format::Column& column) {
      return (column.partition || column.type == "DATE" || column.type.starts_with("TIMESTAMP")) &&
             IsBelow(whole.Of(column).max, entry.BoundsOf(column).min);
    };
    clocks.entries_.push_back(File::Of(ExtentOf(entry, clocks.basis_)));
    clocks.entries_.back().follows_table = std::ranges::any_of(head.columns, follows);
  }
  return clocks;
}

int Clocks::Fit(size_t entry, size_t old) const {
  int fit = 0;
  for (size_t i = 0; i < whole_.size(); ++i) {
    const std::optional<Span>& ours = entries_[entry].spans[i];
    const std::optional<Span>& theirs = leaving_[old].spans[i];
    if (!ours || !theirs) continue;
    const Span& all = whole_[i];
    const bool overlaps = ours->Overlaps(*theirs);
    const bool latest = ours->max >= all.max;
    if ((latest && !overlaps) || (IsShared(old) && ours->max > all.max)) return 0;
    // The first timestamp may be an expiry, which is the table's latest in every day.
    if (latest && entries_[entry].follows_table) return 0;
    // A column that is no clock has much the same range in every file.
    const bool narrow = certain_ || 2 * (ours->max - ours->min) <= all.max - all.min;
    if (!overlaps || !narrow) continue;
    const bool within =
        ours->min == theirs->min || (ours->min > theirs->min && ours->min < theirs->max);
    // A new day may have a late row of an old one, but then that one ended long before it.
    if (latest && !(certain_ && theirs->max >= all.max && ours->min < theirs->max) &&
        !(certain_ && within && ours->max <= theirs->max)) {
      continue;
    }
    fit = std::max(fit, within ? 2 : 1);
  }
  return fit;
}

bool Clocks::FollowsAll(size_t entry) const {
  for (size_t i = 0; i < whole_.size(); ++i) {
    const std::optional<Span>& ours = entries_[entry].spans[i];
    const auto precedes = [&](const File& old) {
      const std::optional<Span>& theirs = old.spans[i];
      return ours && theirs && theirs->max < ours->min;
    };
    if (ours && ours->max > whole_[i].max && std::ranges::all_of(leaving_, precedes)) return true;
  }
  return false;
}

std::optional<Clocks::Span> Clocks::TimeOf(const File& file) const {
  return certain_ ? file.spans.front() : std::nullopt;
}

bool Clocks::AreApart(size_t entry, size_t old) const {
  const std::optional<Span> ours = TimeOf(entries_[entry]);
  const std::optional<Span> theirs = TimeOf(leaving_[old]);
  return ours && theirs && !ours->Overlaps(*theirs);
}

bool Clocks::EndsBefore(size_t entry, size_t old) const {
  return TimeOf(entries_[entry]).value_or(Span()).max < TimeOf(leaving_[old]).value_or(Span()).min;
}

bool Clocks::StartsBefore(size_t entry, size_t other_entry) const {
  return TimeOf(entries_[entry]).value_or(Span()).min <
         TimeOf(entries_[other_entry]).value_or(Span()).min;
}

Result<bool> Clocks::IsNewDay(size_t entry) {
  const std::optional<Span> fresh = TimeOf(entries_[entry]);
  std::optional<Span> old;
  for (const File& file : leaving_) {
    const std::optional<Span> each = TimeOf(file);
    if (fresh && each && fresh->Overlaps(*each)) old = each->With(old.value_or(*each));
  }
  if (!fresh || !old || fresh->max - old->max <= old->max - fresh->min) return false;
  // One that starts no later may also be the whole of a file that was cut short.
  const bool starts_later = fresh->min > old->min;
  size_t later = 0;
  size_t passed = 0;
  LACUNA_ASSIGN(const std::span<const FileEntry> files, Files());
  for (const FileEntry& file : files) {
    const std::optional<Span> other = Span::Of(file.BoundsOf(basis_.columns.front()));
    if (!other || other->max <= old->max || other->min <= (starts_later ? old->min : old->max))
      continue;
    ++later;
    passed += other->max < fresh->max ? 1 : 0;
  }
  return passed > (starts_later ? 0 : later / 2);
}

std::vector<size_t> Clocks::Nearest(size_t entry) const {
  const std::optional<Span> fresh = TimeOf(entries_[entry]);
  std::map<Int128, size_t> before;
  std::map<Int128, size_t> after;
  for (size_t old = 0; old < leaving_.size(); ++old) {
    const std::optional<Span> span = TimeOf(leaving_[old]);
    if (fresh && span && span->max < fresh->min) before[span->max] = old;
    if (fresh && span && span->min > fresh->max) after[span->min] = old;
  }
  std::vector<size_t> nearest;
  if (!after.empty()) nearest.push_back(after.begin()->second);
  if (!before.empty()) nearest.push_back(before.rbegin()->second);
  return nearest;
}

Result<bool> Clocks::FillsGap(size_t entry, size_t old, const FileEntry& holder) {
  const std::optional<Span> fresh = TimeOf(entries_[entry]);
  const std::optional<Span> gone = TimeOf(leaving_[old]);
  if (!fresh || !gone || IsShared(old)) return false;
  const Span gap = fresh->With(*gone);
  if (gap.max >= whole_.front().max) return false;
  const format::Column& clock = basis_.columns.front();
  const auto is_in_gap = [&](const format::Bounds& bounds) {
    const std::optional<Span> span = Span::Of(bounds);
    return span && span->Overlaps(gap);
  };
  const auto is_in_the_way = [&](const FileEntry& file) {
    return file.name != holder.name && is_in_gap(file.BoundsOf(clock));
  };
  LACUNA_ASSIGN(const std::span<const FileEntry> files, Files());
  if (std::ranges::any_of(files, is_in_the_way)) return false;
  if (holder.rows == leaving_[old].rows) return true;
  LACUNA_ASSIGN(const auto footers, table_.Footers({&holder, 1}));
  const auto groups = format::RowGroupBounds(holder, *footers.front(), clock);
  uint64_t rows = 0;
  for (uint32_t i = 0; i < groups.size(); ++i)
    rows += is_in_gap(groups[i]) ? footers.front()->rows(i) : 0;
  return rows <= leaving_[old].rows;
}

Result<std::span<const FileEntry>> Clocks::Files() {
  if (!files_) {
    LACUNA_ASSIGN(files_, format::ListFiles(basis_.tree, table_));
  }
  return std::span<const FileEntry>(*files_);
}

}  // namespace lacuna::publish
