#include "publish/moved/sorted_moves.h"

#include <algorithm>
#include <numeric>
#include <unordered_map>

#include "base/bytes.h"

namespace lacuna::publish {
namespace {

using Move = format::Moves::Move;

// By file.
std::vector<std::optional<size_t>> MergesOf(const ListedRows& listed, const MergeInputs& merges) {
  std::vector<std::optional<size_t>> by_file(listed.files.size());
  for (size_t merge = 0; merge < merges.size(); ++merge) {
    for (const size_t file : merges[merge]) by_file[file] = merge;
  }
  return by_file;
}

// Finds a row by its place through some slices.
class SliceFinder {
 public:
  explicit SliceFinder(std::span<const Slice> slices) : slices_(slices) {
    for (uint64_t end = 0; const Slice& slice : slices) ends_.push_back(end += slice.rows.count);
  }

  // The slice, and the row's place in that one's file.
  std::pair<size_t, uint64_t> Find(uint64_t place) const {
    const size_t slice = std::ranges::upper_bound(ends_, place) - ends_.begin();
    return {slice, slices_[slice].rows.end() - (ends_[slice] - place)};
  }

 private:
  std::span<const Slice> slices_;
  std::vector<uint64_t> ends_;
};

// Rows that have replaced a whole file are sorted with its neighbours, as it would have been.
bool SortsHomeless(const format::Root& root, const ListedRows& listed,
                   std::span<const size_t> inputs, const Slice& slice) {
  const uint64_t anchor = slice.move->anchor;
  const uint64_t first = listed.starts[inputs.front()];
  const uint64_t end = listed.starts[inputs.back() + 1];
  const auto is_input = [&](size_t file) { return std::ranges::binary_search(inputs, file); };
  if (anchor < first || anchor > end) return false;
  if (anchor == first || anchor == end) return is_input(slice.file);
  return (is_input(listed.FileAt(anchor - 1)) && is_input(listed.FileAt(anchor))) ||
         FolderValuesOf(root, listed.files[slice.file]) ==
             FolderValuesOf(root, listed.files[inputs.front()]);
}

// Such rows go with the input before them, if the output is ever cut.
std::string_view HomeIn(const ListedRows& listed, std::span<const size_t> inputs,
                        const Move& move) {
  if (listed.HostOf(move)) return listed.moves.homes()[move.home];
  const auto after = std::ranges::partition_point(
      inputs.subspan(1), [&](size_t file) { return listed.starts[file] < move.anchor; });
  return listed.files[*std::prev(after)].name;
}

}  // namespace

bool SortedRows::has_moves() const {
  return std::ranges::any_of(slices, [](const Slice& slice) { return slice.move != nullptr; });
}

std::vector<SortedRows> RowsOfSorts(const format::Root& root, const ListedRows& listed,
                                    const MergeInputs& merges) {
  const auto merge_of = MergesOf(listed, merges);
  std::map<uint64_t, size_t> by_anchor;  // The rows between two files go together.
  for (const Slice& slice : listed.slices) {
    if (slice.move == nullptr || listed.HostOf(*slice.move)) continue;
    for (size_t merge = 0; merge < merges.size() && !by_anchor.contains(slice.move->anchor);
         ++merge) {
      if (SortsHomeless(root, listed, merges[merge], slice)) by_anchor[slice.move->anchor] = merge;
    }
  }
  const auto standing_in = [&](const Slice& slice) -> std::optional<size_t> {
    if (slice.move == nullptr) return merge_of[slice.file];
    if (const std::optional<size_t> host = listed.HostOf(*slice.move)) return merge_of[*host];
    const auto merge = by_anchor.find(slice.move->anchor);
    return merge == by_anchor.end() ? std::nullopt : std::optional(merge->second);
  };
  std::vector<SortedRows> rows(merges.size());
  std::vector<std::pair<size_t, Slice>> lent;
  for (const Slice& slice : listed.slices) {
    const std::optional<size_t> standing = standing_in(slice);
    const std::optional<size_t> storing = merge_of[slice.file];
    if (standing) rows[*standing].slices.push_back(slice);
    if (storing && storing != standing) lent.emplace_back(*storing, slice);
  }
  for (SortedRows& own : rows) own.standing = own.slices.size();
  for (const auto& [merge, slice] : lent) rows[merge].slices.push_back(slice);
  return rows;
}

Digest ShapeOf(const SortedRows& rows, std::span<const size_t> inputs) {
  if (!rows.has_moves()) return {};
  ByteWriter out;
  out.Varint(rows.standing);
  for (const Slice& slice : rows.slices) {
    const auto input = std::ranges::lower_bound(inputs, slice.file);
    const bool is_stored = input != inputs.end() && *input == slice.file;
    out.Varint(is_stored ? input - inputs.begin() + 1 : 0);
    out.Varint(is_stored ? slice.rows.first : 0);
    out.Varint(slice.rows.count);
    out.U8(slice.move == nullptr ? 0 : 1);
  }
  return Sha256(out.view());
}

Result<Landings> SortWithMoves(Weaver& weaver, const format::Root& root, const ListedRows& listed,
                               std::span<const size_t> inputs, const SortedRows& rows,
                               const SortOrder& order, const Workspace& workspace,
                               const std::function<Status(std::span<const uint64_t>)>& sink) {
  LACUNA_ASSIGN(const Woven woven, weaver.Weave(inputs.front(), rows.slices));
  const format::Footer& footer = *woven.file.sealed.footer;
  std::vector<uint64_t> group_starts = {0};
  for (uint32_t group = 0; group < footer.row_group_count(); ++group)
    group_starts.push_back(group_starts.back() + footer.rows(group));
  std::unordered_map<size_t, uint64_t> input_starts;
  for (uint64_t start = 0; const size_t file : inputs)
    input_starts[file] = std::exchange(start, start + listed.files[file].live_rows());

  const SliceFinder finder(rows.slices);
  Landings landings{.shape = ShapeOf(rows, inputs)};
  uint64_t given = 0;
  std::vector<uint64_t> stored;
  const auto take = [&](std::span<const format::RowRef> sorted) {
    stored.clear();
    for (const format::RowRef ref : sorted) {
      const uint64_t place = group_starts[format::GroupOf(ref)] + format::RowOf(ref);
      const auto [slice, row] = finder.Find(place);
      if (rows.slices[slice].move != nullptr)
        landings.rows.push_back({place, given + stored.size()});
      const auto input = input_starts.find(rows.slices[slice].file);
      if (input != input_starts.end()) stored.push_back(input->second + row);
    }
    given += stored.size();
    return sink(stored);
  };
  const format::Clause clause{format::Clause::Kind::kOrder, order.keys,
                              format::ColumnsOfFile(root.columns, woven.like, &footer)};
  LACUNA_TRY(workspace.evaluator->Order(woven.file.sealed, clause, workspace.jobs, take));
  return landings;
}

format::Moves::Builder MovesAfterSorts(const ListedRows& listed, const MergeInputs& merges,
                                       std::span<const SortedRows> rows,
                                       std::span<const Landings> landings) {
  const auto merge_of = MergesOf(listed, merges);
  std::vector<uint64_t> starts(listed.files.size() + 1);  // An output's is its first input's.
  for (size_t file = 0; file < listed.files.size(); ++file) {
    const std::optional<size_t> merge = merge_of[file];
    starts[(merge ? merges[*merge].front() : file) + 1] += listed.files[file].live_rows();
  }
  std::partial_sum(starts.begin(), starts.end(), starts.begin());

  struct Standing {
    uint64_t index = 0;  // the old one
    uint64_t anchor = 0;
    std::string_view home;
  };
  std::vector<std::pair<uint64_t, uint64_t>> sorted;  // the old and new index of moved rows
  std::vector<std::vector<Standing>> guests(merges.size());
  std::unordered_map<uint64_t, size_t> sorted_by;  // the merge, by a slice's first index
  for (size_t merge = 0; merge < merges.size(); ++merge) {
    const std::span<const Slice> slices = rows[merge].slices;
    for (const Slice& slice : slices.first(rows[merge].standing))
      sorted_by[listed.starts[slice.file] + slice.rows.first] = merge;
    const SliceFinder finder(slices);
    uint64_t anchor = 0;
    uint64_t end = 0;  // Only moved rows lie from the anchor up to here.
    for (const auto& [place, offset] : landings[merge].rows) {
      const auto [slice, row] = finder.Find(place);
      const auto& [file, own_rows, move] = slices[slice];
      const uint64_t index = listed.starts[file] + row;
      const uint64_t landed = starts[merges[merge].front()] + offset;
      if (landed != end) anchor = end = landed;
      if (merge_of[file] == merge) sorted.emplace_back(index, end++);
      if (slice < rows[merge].standing)
        guests[merge].push_back({index, anchor, HomeIn(listed, merges[merge], *move)});
    }
  }
  std::ranges::sort(sorted);

  format::Moves::Builder after;
  const auto add = [&](format::Marks::Run old, uint64_t anchor, std::string_view home) {
    const size_t file = listed.FileAt(old.first);
    if (!merge_of[file])
      return after.Add({starts[file] + old.first - listed.starts[file], old.count}, anchor, home);
    const auto first = std::ranges::lower_bound(sorted, std::pair(old.first, uint64_t{0}));
    for (const auto& [before, index] : std::span(first, old.count))
      after.Add({index, 1}, anchor, home);
  };
  const auto new_anchor = [&](const Move& move) -> uint64_t {
    if (const std::optional<size_t> host = listed.HostOf(move))
      return starts[*host] + move.anchor - listed.starts[*host];
    return move.anchor == 0 ? 0 : starts[listed.FileAt(move.anchor - 1) + 1];
  };
  for (const Slice& slice : listed.slices) {
    const uint64_t index = listed.starts[slice.file] + slice.rows.first;
    if (const auto merge = sorted_by.find(index); merge != sorted_by.end()) {
      for (const Standing& guest : std::exchange(guests[merge->second], {}))
        add({guest.index, 1}, guest.anchor, guest.home);
    } else if (slice.move != nullptr) {
      add({index, slice.rows.count}, new_anchor(*slice.move),
          listed.moves.homes()[slice.move->home]);
    }
  }
  return after;
}

}  // namespace lacuna::publish
