#include "publish/corrections.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <set>

#include "publish/columns/bounds_index.h"
#include "publish/columns/widening.h"
#include "publish/extent.h"

namespace lacuna::publish {
namespace {

using format::FileEntry;
using format::Int128;

struct Span {
  Int128 min = 0;
  Int128 max = 0;
};

bool Overlap(const Span& a, const Span& b) { return a.min <= b.max && b.min <= a.max; }
Span Hull(const Span& a, const Span& b) { return {std::min(a.min, b.min), std::max(a.max, b.max)}; }

std::optional<Span> SpanOf(const format::Bounds& bounds) {
  const Int128* min = bounds.min ? std::get_if<Int128>(&*bounds.min) : nullptr;
  const Int128* max = bounds.max ? std::get_if<Int128>(&*bounds.max) : nullptr;
  return min != nullptr && max != nullptr ? std::optional(Span{*min, *max}) : std::nullopt;
}

// Tells from bounds whether a file is of the same time as another, and not a new day.
class Clocks {
 public:
  // The first timestamp tells the time. Without one, any date, time or integer may.
  explicit Clocks(const format::Root& head) : basis_(head) {
    basis_.columns.clear();
    const BoundsIndex bounds(head.tree.summary);
    for (const format::Column& column : head.columns) {
      const std::optional<Span> all = SpanOf(bounds.Of(column));
      if (!all || column.type.ends_with("[]")) continue;
      if (column.type.starts_with("TIMESTAMP")) {
        basis_.columns = {column};
        table_ = {*all};
        certain_ = true;
        return;
      }
      if (column.type == "DATE" || column.type.starts_with("TIME") || RangeOf(column.type)) {
        basis_.columns.push_back(column);
        table_.push_back(*all);
      }
    }
  }

  // The head, with only the columns that are compared.
  const format::Root& basis() const { return basis_; }

  // Whether the one column is a timestamp.
  bool certain() const { return certain_; }

  // A file's spans in those columns.
  using Spans = std::vector<std::optional<Span>>;
  static Spans SpansOf(const Extent& extent) {
    Spans spans(extent.columns.size());
    std::ranges::transform(extent.columns, spans.begin(), SpanOf);
    return spans;
  }

  // 0 if `fresh` is not of the time of `old`, 2 if it starts within that, and otherwise 1.
  int Fit(const Spans& fresh, const Spans& old) const {
    int fit = 0;
    for (size_t i = 0; i < table_.size(); ++i) {
      const std::optional<Span>& ours = fresh[i];
      const std::optional<Span>& theirs = old[i];
      if (!ours || !theirs) continue;
      const bool overlaps = Overlap(*ours, *theirs);
      const bool latest = ours->max >= table_[i].max;
      if (latest && !overlaps) return 0;
      // A column that is no clock has much the same range in every file.
      const bool narrow = certain_ || 2 * (ours->max - ours->min) <= table_[i].max - table_[i].min;
      if (!overlaps || !narrow) continue;
      const bool within =
          ours->min == theirs->min || (ours->min > theirs->min && ours->min < theirs->max);
      // A new day may have a late row of an old one, but then that one ended long before it.
      if (latest && !(certain_ && theirs->max >= table_[i].max && ours->min < theirs->max) &&
          !(certain_ && within && ours->max <= theirs->max)) {
        continue;
      }
      fit = std::max(fit, within ? 2 : 1);
    }
    return fit;
  }

  // Whether `fresh` is the table's latest, and later than all of `old`.
  bool Follows(const Spans& fresh, std::span<const Spans> old) const {
    for (size_t i = 0; i < table_.size(); ++i) {
      const std::optional<Span>& ours = fresh[i];
      const auto precedes = [&](const Spans& spans) {
        const std::optional<Span>& theirs = spans[i];
        return ours && theirs && theirs->max < ours->min;
      };
      if (ours && ours->max > table_[i].max && std::ranges::all_of(old, precedes)) return true;
    }
    return false;
  }

 private:
  format::Root basis_;
  std::vector<Span> table_;
  bool certain_ = false;
};

// The times of the files that leave and of those that come.
struct Times {
  Clocks clocks;
  std::vector<Clocks::Spans> leaving;
  std::vector<uint64_t> leaving_rows;
  std::vector<Clocks::Spans> entries;

  static Result<Times> Of(Table& table, const format::Root& head,
                          std::span<const Published> leaving, std::span<const FileEntry> entries) {
    Times times{Clocks(head)};
    const format::Root& basis = times.clocks.basis();
    LACUNA_ASSIGN(const std::vector<Extent> extents, ExtentsOf(table, basis, leaving));
    std::ranges::transform(extents, std::back_inserter(times.leaving), Clocks::SpansOf);
    std::ranges::transform(extents, std::back_inserter(times.leaving_rows), &Extent::rows);
    for (const FileEntry& entry : entries)
      times.entries.push_back(Clocks::SpansOf(ExtentOf(entry, basis)));
    return times;
  }
};

// Where a file's times lie among those of the table's other files, if a timestamp tells them.
class Neighbours {
 public:
  Neighbours(Table& table, const format::Root& head, const Times& times)
      : table_(table), head_(head), times_(times) {}

  // Whether it only has a late row of the files that leave: it does not start as they do, goes on
  // for longer after them than they lasted, and another file starts in that time.
  Result<bool> IsNewDay(size_t entry) {
    const std::optional<Span> fresh = SpanAt(times_.entries[entry]);
    std::optional<Span> old;
    for (const Clocks::Spans& spans : times_.leaving) {
      const std::optional<Span> each = SpanAt(spans);
      if (fresh && each && Overlap(*fresh, *each)) old = Hull(old.value_or(*each), *each);
    }
    if (!fresh || !old || fresh->min == old->min || fresh->max - old->max <= old->max - old->min)
      return false;
    LACUNA_ASSIGN(const std::span<const FileEntry> files, Files());
    return std::ranges::any_of(files, [&](const FileEntry& file) {
      const std::optional<Span> other = SpanOf(file.BoundsOf(clock()));
      return other && other->min > old->max && other->min <= fresh->max;
    });
  }

  // Of the files that leave: the first that starts after it, and the last that ends before it.
  std::vector<size_t> Nearest(size_t entry) const {
    const std::optional<Span> fresh = SpanAt(times_.entries[entry]);
    std::map<Int128, size_t> before;
    std::map<Int128, size_t> after;
    for (size_t old = 0; old < times_.leaving.size(); ++old) {
      const std::optional<Span> span = SpanAt(times_.leaving[old]);
      if (fresh && span && span->max < fresh->min) before[span->max] = old;
      if (fresh && span && span->min > fresh->max) after[span->min] = old;
    }
    std::vector<size_t> nearest;
    if (!after.empty()) nearest.push_back(after.begin()->second);
    if (!before.empty()) nearest.push_back(before.rbegin()->second);
    return nearest;
  }

  // Whether the table has later rows, and none but those of `old` at or between the two's times.
  // `holder` is the file that has those.
  Result<bool> FillsGap(size_t entry, size_t old, const FileEntry& holder) {
    const std::optional<Span> fresh = SpanAt(times_.entries[entry]);
    const std::optional<Span> gone = SpanAt(times_.leaving[old]);
    const std::optional<Span> all = SpanOf(head_.tree.summary.BoundsOf(clock()));
    if (!fresh || !gone || !all) return false;
    const Span gap = Hull(*fresh, *gone);
    const auto is_in_gap = [&](const format::Bounds& bounds) {
      const std::optional<Span> span = SpanOf(bounds);
      return span && Overlap(*span, gap);
    };
    if (gap.max >= all->max) return false;
    LACUNA_ASSIGN(const std::span<const FileEntry> files, Files());
    if (std::ranges::any_of(files, [&](const FileEntry& file) {
          return file.name != holder.name && is_in_gap(file.BoundsOf(clock()));
        })) {
      return false;
    }
    if (holder.rows == times_.leaving_rows[old]) return true;
    LACUNA_ASSIGN(const auto footers, table_.Footers({&holder, 1}));
    const auto groups = format::RowGroupBounds(holder, *footers.front(), clock());
    uint64_t rows = 0;
    for (uint32_t i = 0; i < groups.size(); ++i)
      rows += is_in_gap(groups[i]) ? footers.front()->rows(i) : 0;
    return rows <= times_.leaving_rows[old];
  }

 private:
  const format::Column& clock() const { return times_.clocks.basis().columns.front(); }
  static std::optional<Span> SpanAt(const Clocks::Spans& spans) { return spans.front(); }

  Result<std::span<const FileEntry>> Files() {
    if (!files_) {
      LACUNA_ASSIGN(files_, format::ListFiles(head_.tree, table_));
    }
    return std::span<const FileEntry>(*files_);
  }

  Table& table_;
  const format::Root& head_;
  const Times& times_;
  std::optional<std::vector<FileEntry>> files_;
};

Status MatchByTime(Table& table, const format::Root& head, const Times& times,
                   std::span<const Published> leaving, std::span<const FileEntry> entries,
                   std::span<std::optional<size_t>> corrected) {
  std::vector<std::string> names(leaving.size());
  std::ranges::transform(leaving, names.begin(), &Published::name);
  LACUNA_ASSIGN(const auto found, format::FindFiles(head.tree, table, names));
  Neighbours neighbours(table, head, times);
  for (size_t i = 0; i < entries.size(); ++i) {
    if (corrected[i]) continue;
    LACUNA_ASSIGN(const bool is_new_day, times.clocks.certain() ? neighbours.IsNewDay(i) : false);
    if (is_new_day) continue;
    std::pair<bool, int> best;
    for (size_t old = 0; old < leaving.size(); ++old) {
      const int fit = times.clocks.Fit(times.entries[i], times.leaving[old]);
      if (fit == 0 || !found[old]) continue;
      const std::pair rank(found[old]->entry.partition == entries[i].partition, fit);
      if (rank <= best) continue;
      best = rank;
      corrected[i] = old;
    }
  }
  // A correction of the times themselves overlaps nothing. Only the nearest file can be its own.
  const std::set<std::optional<size_t>> taken(corrected.begin(), corrected.end());
  for (size_t i = 0; i < entries.size() && times.clocks.certain(); ++i) {
    for (const size_t old : corrected[i] ? std::vector<size_t>() : neighbours.Nearest(i)) {
      const std::optional<format::NamedFile>& named = found[old];
      if (!named || taken.contains(old)) continue;
      LACUNA_ASSIGN(const bool fills, neighbours.FillsGap(i, old, named->entry));
      if (fills) corrected[i] = old;
    }
  }
  return {};
}

}  // namespace

Result<std::vector<std::optional<size_t>>> FindCorrected(Table& table, const format::Root& head,
                                                         const Change& change,
                                                         std::span<const Published> leaving,
                                                         std::span<const FileEntry> entries) {
  std::vector<std::optional<size_t>> corrected(entries.size());
  if (leaving.empty()) return corrected;
  std::map<std::string, size_t> by_name;
  std::map<Digest, size_t> by_id;
  for (size_t i = 0; i < leaving.size(); ++i) {
    by_name.emplace(leaving[i].name, i);
    by_id.emplace(leaving[i].id, i);
  }
  std::vector<std::string> names(entries.size());
  std::ranges::transform(entries, names.begin(), &FileEntry::name);
  std::map<std::string, const StagedFile*> staged;
  for (const StagedFile& file : change.files) staged[file.entry.name] = &file;
  LACUNA_ASSIGN(const auto found, format::FindFiles(head.tree, table, names));
  const auto is_reused = [&](size_t i) { return by_name.contains(names[i]); };
  for (size_t i = 0; i < entries.size(); ++i) {
    const std::optional<format::NamedFile>& named = found[i];
    const auto same = by_id.find(staged.at(names[i])->published_id());
    if (is_reused(i)) {
      corrected[i] = by_name.at(names[i]);
    } else if (named && by_name.contains(named->entry.name)) {
      corrected[i] = by_name.at(named->entry.name);
    } else if (same != by_id.end()) {
      corrected[i] = same->second;
    }
  }
  if (std::ranges::all_of(std::views::iota(size_t{0}, entries.size()), is_reused)) return corrected;
  LACUNA_ASSIGN(const Times times, Times::Of(table, head, leaving, entries));
  // Another tool's outputs are in its order, unless each is one input written again.
  const bool all_corrected = std::ranges::count_if(names, [&](const auto& name) {
                               return by_name.contains(name);
                             }) == std::ssize(leaving);
  std::vector<size_t> outputs;
  for (size_t i = 0; i < entries.size() && change.based_on; ++i) {
    const auto fits = [&](const Clocks::Spans& old) {
      return times.clocks.Fit(times.entries[i], old) > 0;
    };
    const bool is_new =
        !corrected[i] && (all_corrected ? std::ranges::none_of(times.leaving, fits)
                                        : times.clocks.Follows(times.entries[i], times.leaving));
    if (!is_new && !staged.at(names[i])->apart_from_rewrite) outputs.push_back(i);
  }
  if (!std::ranges::all_of(outputs, is_reused)) {
    for (size_t n = 0; n < outputs.size(); ++n)
      corrected[outputs[n]] = std::min(n, leaving.size() - 1);
  }
  LACUNA_TRY(MatchByTime(table, head, times, leaving, entries, corrected));
  return corrected;
}

}  // namespace lacuna::publish
