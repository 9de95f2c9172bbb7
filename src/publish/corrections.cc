#include "publish/corrections.h"

#include <algorithm>
#include <map>

#include "publish/columns/bounds_index.h"
#include "publish/columns/widening.h"
#include "publish/extent.h"

namespace lacuna::publish {
namespace {

using format::FileEntry;
using format::Int128;

// Past this, files are matched by name and id alone.
constexpr size_t kComparisonsMax = size_t{1} << 24;

struct Span {
  Int128 min = 0;
  Int128 max = 0;
};

std::optional<Span> SpanOf(const format::Bounds& bounds) {
  const Int128* min = bounds.min ? std::get_if<Int128>(&*bounds.min) : nullptr;
  const Int128* max = bounds.max ? std::get_if<Int128>(&*bounds.max) : nullptr;
  return min != nullptr && max != nullptr ? std::optional(Span{*min, *max}) : std::nullopt;
}

// Tells from bounds whether a file is of the same time as another, and not of the table's latest.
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

  // 0 if `fresh` is not of the time of `old`, 2 if it starts within that, and otherwise 1.
  int Fit(const Extent& fresh, const Extent& old) const {
    int fit = 0;
    for (size_t i = 0; i < table_.size(); ++i) {
      const std::optional<Span> ours = SpanOf(fresh.columns[i]);
      const std::optional<Span> theirs = SpanOf(old.columns[i]);
      if (!ours || !theirs) continue;
      const bool overlaps = ours->min <= theirs->max && theirs->min <= ours->max;
      const bool latest = ours->max >= table_[i].max;
      if (latest && !overlaps) return 0;
      // A column that is no clock has much the same range in every file.
      const bool narrow = certain_ || 2 * (ours->max - ours->min) <= table_[i].max - table_[i].min;
      if (latest || !overlaps || !narrow) continue;
      const bool within =
          ours->min == theirs->min || (ours->min > theirs->min && ours->min < theirs->max);
      fit = std::max(fit, within ? 2 : 1);
    }
    return fit;
  }

 private:
  format::Root basis_;
  std::vector<Span> table_;
  bool certain_ = false;
};

Status MatchByTime(Table& table, const format::Root& head, std::span<const Published> leaving,
                   std::span<const FileEntry> entries, std::span<std::optional<size_t>> corrected) {
  const Clocks clocks(head);
  const auto open = static_cast<size_t>(std::ranges::count(corrected, std::optional<size_t>()));
  const size_t comparisons = open * leaving.size() * clocks.basis().columns.size();
  if (comparisons == 0 || comparisons > kComparisonsMax) return {};
  LACUNA_ASSIGN(const std::vector<Extent> extents, ExtentsOf(table, clocks.basis(), leaving));
  std::vector<std::string> names(leaving.size());
  std::ranges::transform(leaving, names.begin(), &Published::name);
  LACUNA_ASSIGN(const auto found, format::FindFiles(head.tree, table, names));
  for (size_t i = 0; i < entries.size(); ++i) {
    if (corrected[i]) continue;
    const Extent fresh = ExtentOf(entries[i], clocks.basis());
    std::pair<bool, int> best;
    for (size_t old = 0; old < leaving.size(); ++old) {
      const int fit = clocks.Fit(fresh, extents[old]);
      if (fit == 0 || !found[old]) continue;
      const std::pair rank(found[old]->entry.partition == entries[i].partition, fit);
      if (rank <= best) continue;
      best = rank;
      corrected[i] = old;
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
  // Another tool's outputs are in its order, unless each is one input written again.
  const auto is_reused = [&](const std::string& name) { return by_name.contains(name); };
  if (change.based_on && !std::ranges::all_of(names, is_reused)) {
    for (size_t i = 0; i < entries.size(); ++i) corrected[i] = std::min(i, leaving.size() - 1);
    return corrected;
  }
  std::map<std::string, Digest> ids;
  for (const StagedFile& file : change.files) ids[file.entry.name] = file.published_id();
  LACUNA_ASSIGN(const auto found, format::FindFiles(head.tree, table, names));
  for (size_t i = 0; i < entries.size(); ++i) {
    const std::optional<format::NamedFile>& named = found[i];
    if (is_reused(names[i])) {
      corrected[i] = by_name.at(names[i]);
    } else if (named && is_reused(named->entry.name)) {
      corrected[i] = by_name.at(named->entry.name);
    } else if (const auto same = by_id.find(ids.at(names[i])); same != by_id.end()) {
      corrected[i] = same->second;
    }
  }
  LACUNA_TRY(MatchByTime(table, head, leaving, entries, corrected));
  return corrected;
}

}  // namespace lacuna::publish
