#include "query/scan/bloom_search.h"

#include <algorithm>
#include <map>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "format/bloom.h"
#include "query/types/bloom_keys.h"
#include "query/types/file_types.h"

namespace lacuna::query {
namespace {

// With more, half of all row groups would pass by chance.
constexpr size_t kKeysMax = 128;
constexpr uint64_t kBatchBytesMax = uint64_t{64} << 20;
// A smaller fill keeps its room until the query ends, rather than have it wait for a sync.
constexpr uint64_t kKeptBytesMax = uint64_t{1} << 20;

using FileRun = std::span<RowGroup* const>;

const format::FileColumn& StoredColumn(const RowTest& test, const ScanFile& file) {
  return file.footer->columns()[*file.columns[test.slots.front()]];
}

const format::FilterFile& FiltersOf(const ScanFile& file) { return *file.node.file()->filters; }

// A query can do without filters that the origins have lost.
bool AreLost(const Status& status) {
  return !status.ok() && (status.error().reason == Reason::kNotHere ||
                          status.error().reason == Reason::kCopiesDamaged);
}

// Searches some files with one fill.
class Search {
 public:
  Search(QueryState& query, const ScanShape& shape, const RowTest& test)
      : query_(query), table_(shape.table->root->table), test_(test) {}

  bool Run(std::span<const FileRun> files, Pieces pieces, bool frees_room) {
    if (!ListPieces(files)) return true;
    if (pieces == Pieces::kIfHeld && query_.Take(query_.source().MissingBytes(needs_)) > 0)
      return true;
    if (query_.mode == Mode::kExplain) {
      query_.Check(query_.source().Explain(needs_));
      if (query_.Take(query_.source().MissingBytes(needs_)) > 0) return false;
    }
    auto started = query_.TryStartFill(needs_);
    if (IsOverBudget(started.status())) return true;
    const std::shared_ptr<SharedFill> fill = query_.Take(std::move(started));
    for (const FileRun run : files) {
      const Status read = RuleOut(run, *fill->fill);
      if (AreLost(read)) {
        query_.AbandonFill(fill);
        return true;
      }
      query_.Check(read);
    }
    if (frees_room) query_.FinishFill(fill);
    return true;
  }

 private:
  // Returns false if the origins have lost some of the filters, which a query can do without.
  bool ListPieces(std::span<const FileRun> files) {
    std::vector<format::FileEntry> entries;
    std::set<std::string> names;
    for (const FileRun run : files) {
      const ScanFile& file = *run.front()->file;
      const format::FilterFile& filters = FiltersOf(file);
      names.insert(format::FilterColumnName(StoredColumn(test_, file).name));
      if (!places_.try_emplace(filters.id, entries.size()).second) continue;
      entries.push_back({.id = filters.id,
                         .size = filters.size,
                         .footer_size = filters.footer_size,
                         .row_groups = filters.pieces});
    }
    const std::vector columns(names.begin(), names.end());
    auto loaded = query_.source().Footers({table_, entries, columns});
    if (AreLost(loaded.status())) return false;
    LoadedFooters footers = query_.Take(std::move(loaded));
    for (format::FooterPtr& footer : footers.footers) needs_.push_back({table_, std::move(footer)});
    for (const FileRun run : files) {
      const ScanFile& file = *run.front()->file;
      std::vector<uint32_t>& chunks = needs_[places_.at(FiltersOf(file).id)].chunks;
      for (const auto& [chunk, keys] : KeysByChunk(file)) chunks.push_back(chunk);
      std::ranges::sort(chunks);
      chunks.erase(std::ranges::unique(chunks).begin(), chunks.end());
    }
    return true;
  }

  std::map<uint32_t, std::vector<uint64_t>> KeysByChunk(const ScanFile& file) const {
    const format::Footer& footer = *needs_[places_.at(FiltersOf(file).id)].footer;
    const auto column = footer.FindColumn(format::FilterColumnName(StoredColumn(test_, file).name));
    if (!column || footer.row_group_count() != FiltersOf(file).pieces) {
      query_.Check(Fail(Code::kCorrupt, Reason::kBadTree,
                        "the filters of {} in {} are not as its version says; publish it again",
                        file.node.file()->name, table_));
    }
    std::map<uint32_t, std::vector<uint64_t>> keys;
    for (const uint64_t key : *test_.keys) {
      const uint32_t piece = format::BloomPieceOf(key, footer.row_group_count());
      keys[footer.chunk_index(piece, footer.columns()[*column].first_leaf)].push_back(key);
    }
    return keys;
  }

  Status RuleOut(FileRun run, fill::Fill& fill) const {
    const ScanFile& file = *run.front()->file;
    const size_t place = places_.at(FiltersOf(file).id);
    std::vector<RowGroup*> without(run.begin(), run.end());
    std::string bytes;
    for (const auto& [chunk, keys] : KeysByChunk(file)) {
      bytes.resize(needs_[place].footer->chunk_range(chunk).length);
      LACUNA_TRY(fill.Read(place, chunk, bytes));
      const format::BloomPiece piece(bytes, file.footer->id(), file.footer->row_group_count());
      std::erase_if(without, [&](const RowGroup* one) {
        return std::ranges::any_of(keys,
                                   [&](uint64_t key) { return piece.MayHave(one->index, key); });
      });
    }
    for (RowGroup* row_group : without) row_group->ruled_out = true;
    return {};
  }

  QueryState& query_;
  const std::string& table_;
  const RowTest& test_;
  std::vector<format::FileChunks> needs_;
  std::map<Digest, size_t> places_;  // in `needs_`. A table may have a file under several names.
};

}  // namespace

bool HasBloomsFor(const ScanShape& shape, const RowTest& test, const ScanFile& file) {
  const Slot& slot = shape.slots[test.slots.front()];
  if (!test.keys || test.keys->empty() || test.keys->size() > kKeysMax || slot.file_names ||
      !file.node.file()->filters || !file.columns[test.slots.front()]) {
    return false;
  }
  const format::FileColumn& stored = StoredColumn(test, file);
  return std::ranges::count(FiltersOf(file).columns, stored.name) > 0 &&
         (stored.type == slot.column->type || ShareBloomKeys(ParseType(stored.type), slot.type));
}

uint64_t BloomBytesFor(const RowTest& test, const ScanFile& file) {
  const format::FilterFile& filters = FiltersOf(file);
  const uint64_t piece = filters.size / filters.pieces / filters.columns.size();
  return filters.footer_size + (piece * std::min<uint64_t>(test.keys->size(), filters.pieces));
}

bool SearchBlooms(QueryState& query, const ScanShape& shape, const RowTest& test,
                  std::span<RowGroup* const> row_groups, Pieces pieces) {
  const uint64_t series_bytes = query.series_fill_bytes();
  bool complete = true;
  std::vector<FileRun> batch;
  uint64_t bytes = 0;
  while (!row_groups.empty()) {
    const ScanFile* file = row_groups.front()->file.get();
    const auto end = std::ranges::find_if(
        row_groups, [&](const RowGroup* one) { return one->file.get() != file; });
    batch.emplace_back(row_groups.begin(), end);
    row_groups = {end, row_groups.end()};
    bytes += BloomBytesFor(test, *file);
    const bool last = row_groups.empty();
    if (!last && bytes < (series_bytes > 0 ? series_bytes : kBatchBytesMax)) continue;
    const bool frees_room = !last || series_bytes > 0 || bytes > kKeptBytesMax;
    complete &= Search(query, shape, test).Run(batch, pieces, frees_room);
    batch.clear();
    bytes = 0;
  }
  return complete;
}

}  // namespace lacuna::query
