#include "query/scan/braids.h"

#include <algorithm>
#include <iterator>
#include <tuple>
#include <utility>

namespace lacuna::query {
namespace {

using format::Marks;

constexpr uint64_t kHeldRowsMax = 16'384;
// So many rows in a row are worth a unit of their own.
constexpr uint64_t kLongSnippetRows = 4096;

// The snippets are in the source's order.
RowGroup StrandOf(RowGroup source, std::span<const Snippet> snippets) {
  std::vector<Marks::Run> rows;
  std::vector<Marks::Run> numbers;
  source.first_row = UINT64_MAX;
  for (const Snippet& snippet : snippets) {
    rows.push_back(snippet.rows);
    if (numbers.empty() || numbers.back().end() != snippet.number)
      numbers.push_back({snippet.number, 0});
    numbers.back().count += snippet.rows.count;
    source.first_row = std::min(source.first_row, snippet.number);
  }
  const Marks stored = Marks::OfRuns(std::move(rows)).BeforeErasing(source.marks);
  source.marks = Marks::OfRuns({{0, source.rows + source.marks.count()}}).Without(stored);
  source.rows = stored.count();
  source.numbers = std::make_shared<const std::vector<Marks::Run>>(std::move(numbers));
  return source;
}

// A walk with a key gives strands apart, and walks with different conditions cut them differently.
void Rebraid(std::span<const RowGroup> overlapping, std::vector<RowGroup>& units) {
  const std::vector<RowGroup> sources = Unbraided(overlapping);
  std::vector<Snippet> snippets;
  for (size_t source = 0; source < sources.size(); ++source) {
    const RowGroup& strand = sources[source];
    const Marks::Run whole{strand.first_row, strand.rows};
    uint64_t next = 0;
    for (const Marks::Run& run : strand.numbers ? *strand.numbers : std::span(&whole, 1))
      snippets.push_back({source, {std::exchange(next, next + run.count), run.count}, run.first});
  }
  std::ranges::stable_sort(snippets, {}, &Snippet::number);
  std::vector<uint64_t> rows(sources.size());
  for (uint64_t end = 0; Snippet& snippet : snippets) {
    const uint64_t seen = std::min(snippet.rows.count, end - std::min(end, snippet.number));
    snippet.rows = {snippet.rows.first + seen, snippet.rows.count - seen};
    snippet.number += seen;
    end = std::max(end, snippet.number + snippet.rows.count);
    rows[snippet.source] += snippet.rows.count;
  }
  std::erase_if(snippets, [](const Snippet& snippet) { return snippet.rows.count == 0; });
  for (const auto some : CutIntoUnits(snippets, std::ranges::max_element(rows) - rows.begin()))
    units.push_back(MakeUnit(some, sources));
}

}  // namespace

uint64_t EndOf(const RowGroup& unit) {
  uint64_t end = unit.first_row + unit.rows;
  for (const RowGroup& strand : unit.strands) {
    for (const Marks::Run& run : *strand.numbers) end = std::max(end, run.end());
  }
  return end;
}

std::vector<std::span<const Snippet>> CutIntoUnits(std::span<const Snippet> snippets, size_t host) {
  std::vector<std::span<const Snippet>> units;
  const auto held = [&](size_t i) {
    return snippets[i].source == host ? 0 : snippets[i].rows.count;
  };
  for (; !snippets.empty(); snippets = snippets.subspan(units.back().size())) {
    size_t count = 1;
    for (uint64_t rows = held(0); count < snippets.size(); ++count) {
      rows += held(count);
      if (rows > kHeldRowsMax || std::max(held(0), held(count)) >= kLongSnippetRows) break;
    }
    units.push_back(snippets.first(count));
  }
  return units;
}

RowGroup MakeUnit(std::span<const Snippet> snippets, std::span<const RowGroup> sources) {
  std::vector<Snippet> sorted(snippets.begin(), snippets.end());
  std::ranges::sort(sorted, {},
                    [](const Snippet& one) { return std::pair(one.source, one.rows.first); });
  RowGroup braid{.first_row = snippets.front().number, .all_match = true};
  for (auto first = sorted.begin(); first != sorted.end();) {
    const auto end =
        std::ranges::upper_bound(first, sorted.end(), first->source, {}, &Snippet::source);
    braid.strands.push_back(StrandOf(sources[first->source], {first, end}));
    braid.rows += braid.strands.back().rows;
    braid.all_match &= braid.strands.back().all_match;
    first = end;
  }
  if (braid.strands.size() > 1 || braid.strands.front().numbers->size() > 1) return braid;
  braid.strands.front().numbers.reset();
  return std::move(braid.strands.front());
}

void SortAndDeduplicate(std::vector<RowGroup>& row_groups) {
  std::ranges::stable_sort(row_groups, {}, &RowGroup::first_row);
  std::vector<RowGroup> units;
  for (auto first = row_groups.begin(); first != row_groups.end();) {
    auto end = first;
    bool all_equal = true;
    for (uint64_t reach = first->first_row + 1; end != row_groups.end() && end->first_row < reach;
         ++end) {
      // Rows that are only counted are cut alike by every walk.
      if (end->file || !end->strands.empty()) reach = std::max(reach, EndOf(*end));
      all_equal &= end->strands.empty() && end->first_row == first->first_row &&
                   (end->rows == first->rows || !end->file || !first->file);
    }
    if (all_equal || end == std::next(first)) {
      units.push_back(std::move(*first));
    } else {
      Rebraid({first, end}, units);
    }
    first = end;
  }
  row_groups = std::move(units);
}

const RowGroup& LargestStrand(const RowGroup& unit) {
  return *std::ranges::max_element(unit.stored(), {}, &RowGroup::rows);
}

std::vector<RowGroup> LargestStrands(std::span<const RowGroup> units) {
  std::vector<RowGroup> largest(units.size());
  std::ranges::transform(units, largest.begin(), LargestStrand);
  return largest;
}

std::vector<RowGroup> Unbraided(std::span<const RowGroup> row_groups) {
  std::vector<RowGroup> all;
  for (const RowGroup& unit : row_groups) std::ranges::copy(unit.stored(), std::back_inserter(all));
  return all;
}

}  // namespace lacuna::query
