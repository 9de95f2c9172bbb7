#include "format/marks.h"

#include <algorithm>
#include <utility>

#include "base/bytes.h"
#include "format/footer.h"

namespace lacuna::format {
namespace {

// No file has so many rows, and sums of such numbers can't overflow.
constexpr uint64_t kRowsMax = uint64_t{1} << 60;

}  // namespace

Marks Marks::OfRuns(std::vector<Run> runs) {
  if (!std::ranges::is_sorted(runs, {}, &Run::first)) std::ranges::sort(runs, {}, &Run::first);
  std::vector<Run> joined;
  for (const Run& run : runs) {
    if (run.count == 0) continue;
    if (joined.empty() || run.first > joined.back().end()) {
      joined.push_back(run);
    } else {
      joined.back().count = std::max(joined.back().end(), run.end()) - joined.back().first;
    }
  }
  Marks marks;
  for (const Run& run : joined) marks.count_ += run.count;
  joined.shrink_to_fit();
  if (!joined.empty()) marks.runs_ = std::make_shared<const std::vector<Run>>(std::move(joined));
  return marks;
}

Marks Marks::OfRows(std::span<const uint64_t> rows) {
  std::vector<Run> runs;
  runs.reserve(rows.size());
  for (const uint64_t row : rows) runs.push_back({row, 1});
  return OfRuns(std::move(runs));
}

Marks Marks::OfRowGroups(const RowMarks& marks, const Footer& footer) {
  std::vector<Run> runs;
  uint64_t first = 0;
  for (uint32_t group = 0; group < marks.size(); first += footer.rows(group++)) {
    for (uint64_t row = 0; row < marks[group].size(); ++row) {
      if (!marks[group][row]) continue;
      if (runs.empty() || runs.back().end() != first + row) runs.push_back({first + row, 0});
      ++runs.back().count;
    }
  }
  return OfRuns(std::move(runs));
}

std::optional<Marks> Marks::Decode(std::string_view bytes) {
  if (bytes.size() > kMarksBytesMax) return std::nullopt;
  ByteReader in(bytes);
  std::vector<Run> runs;
  for (uint64_t end = 0; !in.rest().empty(); end = runs.back().end()) {
    const uint64_t head = in.Varint();
    const uint64_t count = head % 2 == 0 ? 1 : in.Varint();
    if (!in.ok() || std::max({end, head / 2, count}) > kRowsMax) return std::nullopt;
    runs.push_back({end + (head / 2), count});
  }
  Marks marks = OfRuns(std::move(runs));
  if (marks.Encode() != bytes) return std::nullopt;
  return marks;
}

std::string Marks::Encode() const {
  ByteWriter out;
  uint64_t end = 0;
  for (const Run& run : runs()) {
    out.Varint((2 * (run.first - end)) + (run.count > 1 ? 1 : 0));
    if (run.count > 1) out.Varint(run.count);
    end = run.end();
  }
  return out.Take();
}

std::span<const Marks::Run> Marks::Overlapping(Run rows) const {
  const std::span<const Run> all = runs();
  const auto first = std::ranges::upper_bound(all, rows.first, {}, &Run::end);
  return {first, std::ranges::lower_bound(first, all.end(), rows.end(), {}, &Run::first)};
}

uint64_t Marks::CountIn(Run rows) const {
  uint64_t count = 0;
  for (const Run& run : Overlapping(rows))
    count += std::min(run.end(), rows.end()) - std::max(run.first, rows.first);
  return count;
}

Marks Marks::Slice(Run rows) const {
  std::vector<Run> within;
  for (const Run& run : Overlapping(rows)) {
    const uint64_t first = std::max(run.first, rows.first);
    within.push_back({first - rows.first, std::min(run.end(), rows.end()) - first});
  }
  return OfRuns(std::move(within));
}

Marks Marks::Shifted(uint64_t rows) const {
  std::vector<Run> shifted;
  for (const Run& run : runs()) shifted.push_back({run.first + rows, run.count});
  return OfRuns(std::move(shifted));
}

Marks Marks::With(const Marks& other) const {
  std::vector<Run> both;
  std::ranges::merge(runs(), other.runs(), std::back_inserter(both), {}, &Run::first, &Run::first);
  return OfRuns(std::move(both));
}

Marks Marks::Without(const Marks& other) const {
  std::vector<Run> left;
  for (const Run& run : runs()) {
    uint64_t next = run.first;
    for (const Run& gap : other.Overlapping(run)) {
      if (gap.first > next) left.push_back({next, gap.first - next});
      next = gap.end();
    }
    if (next < run.end()) left.push_back({next, run.end() - next});
  }
  return OfRuns(std::move(left));
}

Marks Marks::AfterErasing(const Marks& erased) const {
  const Marks left = Without(erased);
  std::span<const Run> gaps = erased.runs();
  std::vector<Run> moved;
  uint64_t erased_before = 0;
  for (const Run& run : left.runs()) {
    for (; !gaps.empty() && gaps.front().first < run.first; gaps = gaps.subspan(1))
      erased_before += gaps.front().count;
    moved.push_back({run.first - erased_before, run.count});
  }
  return OfRuns(std::move(moved));
}

Marks Marks::BeforeErasing(const Marks& erased) const {
  if (erased.empty()) return *this;
  std::span<const Run> gaps = erased.runs();
  std::vector<Run> moved;
  uint64_t erased_before = 0;
  for (const Run& run : runs()) {
    uint64_t first = run.first + erased_before;
    for (; !gaps.empty() && gaps.front().first < run.end() + erased_before;
         gaps = gaps.subspan(1)) {
      const Run& gap = gaps.front();
      if (gap.first > first) moved.push_back({first, gap.first - first});
      first = std::max(first, gap.first) + gap.count;
      erased_before += gap.count;
    }
    moved.push_back({first, run.end() + erased_before - first});
  }
  return OfRuns(std::move(moved));
}

RowMarks Marks::ByRowGroup(const Footer& footer) const {
  RowMarks marks(footer.row_group_count());
  uint64_t first = 0;
  for (uint32_t group = 0; group < marks.size(); first += footer.rows(group++)) {
    const Marks within = Slice({first, footer.rows(group)});
    if (!within.empty()) marks[group].resize(footer.rows(group));
    for (const Run& run : within.runs())
      std::fill_n(marks[group].begin() + static_cast<ptrdiff_t>(run.first), run.count, true);
  }
  return marks;
}

bool Marks::operator==(const Marks& other) const {
  return runs_ == other.runs_ || std::ranges::equal(runs(), other.runs());
}

}  // namespace lacuna::format
