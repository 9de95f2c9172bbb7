#include "query/scan/wave.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <utility>

#include "format/excerpt.h"
#include "query/scan/sift.h"

namespace lacuna::query {
namespace {

// A scan's size is first checked after this much of its footers, and then at each doubling.
constexpr uint64_t kFirstFooterBytes = uint64_t{32} << 20;
// How far over a limit an estimate must be for the rest of the footers not to be worth fetching.
constexpr double kEstimateMargin = 4;

// Less is not worth a second fill, with its requests and syncs. It counts what is held too, so that
// a query which was answered without these chunks never comes to need them.
constexpr uint64_t kDeferredBytesMin = 1'000'000;
// A second fill writes and syncs each file again, which costs more than fetching this much at once.
constexpr uint64_t kDeferredChunkBytesMin = 2048;

auto StoredIn(std::span<RowGroup> row_groups) {
  return row_groups | std::views::transform([](RowGroup& one) { return one.stored(); }) |
         std::views::join;
}

uint64_t BytesOf(std::span<const format::FileChunks> needs) {
  uint64_t bytes = 0;
  for (const format::FileChunks& file : needs) {
    for (const uint32_t chunk : file.chunks) bytes += file.footer->chunk_range(chunk).length;
  }
  return bytes;
}

ScanSize Scaled(ScanSize size, double factor) {
  size.bytes_needed = static_cast<uint64_t>(static_cast<double>(size.bytes_needed) * factor);
  size.bytes_missing = static_cast<uint64_t>(static_cast<double>(size.bytes_missing) * factor);
  return size;
}

class SizeCheck {
 public:
  SizeCheck(duck::ClientContext& context, const ScanShape& shape)
      : context_(context),
        query_(QueryState::Of(context)),
        shape_(shape),
        size_{.table = shape.table->root->table} {}

  void Add(std::span<RowGroup> row_groups, uint64_t certain_rows_left) {
    auto needs = ListNeeds(shape_, row_groups);
    // What is held is read without a trial.
    const bool held = needs.empty() || query_.Take(query_.source().MissingBytes(needs)) == 0;
    if (!held) needs = ListLeastNeeds(context_, shape_, row_groups);
    if (needs.empty()) return;
    size_.bytes_needed += BytesOf(needs);
    if (!held) size_.bytes_missing += query_.Take(query_.source().MissingBytes(needs));
    for (const RowGroup& row_group : StoredIn(row_groups))
      rows_ += row_group.file ? row_group.rows : 0;

    const double growth = 1 + (static_cast<double>(certain_rows_left) / static_cast<double>(rows_));
    const double safe_growth = std::max(1.0, growth / kEstimateMargin);
    if (query_.CheckSize(Scaled(size_, safe_growth)).ok()) return;
    // Refuse with the best estimate of the whole, which is no smaller.
    query_.Check(query_.CheckSize(Scaled(size_, growth)));
  }

  // Whether a scan of `growth` times the size so far would pass by a margin, with none of the rest
  // held. Each of its fills is checked in any case.
  bool IsFarFromLimits(double growth) const {
    ScanSize most = Scaled(size_, growth * kEstimateMargin);
    most.bytes_missing = most.bytes_needed - size_.bytes_needed + size_.bytes_missing;
    return size_.bytes_needed > 0 && query_.source().CheckSize(most).ok();
  }

  // The same for all that these and earlier such row groups could need, if none of it is held.
  bool IsFarAtMost(std::span<RowGroup> row_groups, double growth) {
    bytes_at_most_ += BytesOf(ListNeeds(shape_, row_groups));
    const ScanSize most{size_.table, bytes_at_most_, bytes_at_most_};
    return bytes_at_most_ > 0 &&
           query_.source().CheckSize(Scaled(most, growth * kEstimateMargin)).ok();
  }

 private:
  duck::ClientContext& context_;
  QueryState& query_;
  const ScanShape& shape_;
  ScanSize size_;
  uint64_t rows_ = 0;
  uint64_t bytes_at_most_ = 0;
};

}  // namespace

std::vector<format::FileChunks> ListNeeds(std::span<const ScanPart> parts) {
  std::vector<format::FileChunks> needs;
  std::map<std::pair<std::string_view, Digest>, size_t> places;
  std::vector<uint32_t> chunks;
  for (const auto& [shape, row_groups] : parts) {
    for (RowGroup& row_group : StoredIn(row_groups)) {
      chunks.clear();
      shape->AppendChunks(row_group, chunks);
      if (chunks.empty()) continue;
      const format::FooterPtr& footer = row_group.file->footer;
      const auto [place, added] =
          places.try_emplace({shape->table->root->table, footer->id()}, needs.size());
      if (added) needs.push_back({shape->table->root->table, footer, {}});
      // Another scan of the file may read other columns.
      format::FooterPtr& known = needs[place->second].footer;
      if (known != footer) known = format::JoinExcerpts(footer, known);
      row_group.fill_file = place->second;
      auto& listed = needs[place->second].chunks;
      listed.insert(listed.end(), chunks.begin(), chunks.end());
    }
  }
  for (format::FileChunks& file : needs) {
    std::ranges::sort(file.chunks);
    file.chunks.erase(std::ranges::unique(file.chunks).begin(), file.chunks.end());
  }
  return needs;
}

std::vector<format::FileChunks> ListNeeds(const ScanShape& shape, std::span<RowGroup> row_groups) {
  const ScanPart part = {&shape, row_groups};
  return ListNeeds({&part, 1});
}

uint64_t ProvenBytes(const ScanShape& shape, const RowGroup& row_group) {
  if (!row_group.file || row_group.proven_filters == 0 || !shape.fetches_proven_filters) return 0;
  const format::Footer& footer = *row_group.file->footer;
  uint64_t bytes = 0;
  for (size_t slot = 0; slot < shape.slots.size(); ++slot) {
    if (shape.Decodes(row_group, slot)) continue;
    shape.ForEachLeaf(*row_group.file, slot, [&](uint32_t leaf) {
      bytes += footer.chunk_range(footer.chunk_index(row_group.index, leaf)).length;
    });
  }
  return bytes < kDeferredChunkBytesMin ? 0 : bytes;
}

std::vector<format::FileChunks> ListNeedsToAwait(QueryState& query,
                                                 std::span<const ScanPart> parts) {
  std::vector<format::FileChunks> all = ListNeeds(parts);
  if ((query.mode != Mode::kRun && query.mode != Mode::kExplain) || all.empty()) return all;
  for (const auto& [shape, row_groups] : parts) {
    for (const RowGroup& row_group : StoredIn(row_groups)) {
      if (query.proven_bytes >= kDeferredBytesMin) break;
      query.proven_bytes += ProvenBytes(*shape, row_group);
    }
  }
  if (query.proven_bytes < kDeferredBytesMin || !query.Take(query.source().Defer(all))) return all;
  for (const ScanPart& part : parts) {
    for (RowGroup& row_group : StoredIn(part.row_groups)) row_group.defers_proven = true;
  }
  return ListNeeds(parts);
}

std::vector<format::FileChunks> ListNeedsToAwait(QueryState& query, const ScanShape& shape,
                                                 std::span<RowGroup> row_groups) {
  const ScanPart part = {&shape, row_groups};
  return ListNeedsToAwait(query, {&part, 1});
}

void ReleaseEarlyFills(QueryState& query, std::span<RowGroup> row_groups) {
  const auto came_early = [](const RowGroup& one) { return !one.early_fills.empty(); };
  if (std::ranges::any_of(row_groups, came_early)) query.FinishFills();
  for (RowGroup& row_group : row_groups) row_group.early_fills.clear();
}

std::optional<std::vector<RowGroup>> ListRowGroups(duck::ClientContext& context,
                                                   const ScanShape& shape) {
  TreeWalk walk(context, shape);
  return ListRowGroups(context, shape, walk);
}

std::optional<std::vector<RowGroup>> ListRowGroups(duck::ClientContext& context,
                                                   const ScanShape& shape, TreeWalk& walk) {
  QueryState& query = QueryState::Of(context);
  const uint64_t footer_bytes_max = query.options().scan_footer_bytes_max;
  uint64_t step_bytes = std::min(kFirstFooterBytes, footer_bytes_max);
  std::optional all = walk.Next({.footer_bytes = step_bytes}).row_groups;
  if (walk.done()) return all;

  SizeCheck check(context, shape);
  // While a scan would pass even with nothing held or ruled out, nobody need find out what is.
  bool is_far = check.IsFarAtMost(*all, walk.GrowthOfFiles());
  if (!is_far) check.Add(*all, walk.CertainRows());
  while (!walk.done()) {
    if (walk.footer_bytes_loaded() > footer_bytes_max) all.reset();
    if (!all && (is_far || check.IsFarFromLimits(walk.GrowthOfFiles()))) break;
    step_bytes = std::min(2 * step_bytes, footer_bytes_max / 4);
    auto batch = walk.Next({.footer_bytes = step_bytes}).row_groups;
    const bool was_far = is_far;
    is_far = was_far && check.IsFarAtMost(batch, walk.GrowthOfFiles());
    if (!was_far) check.Add(batch, walk.CertainRows());
    if (all) std::ranges::move(batch, std::back_inserter(*all));
    if (was_far && !is_far) check.Add(*all, walk.CertainRows());
  }
  return all;
}

}  // namespace lacuna::query
