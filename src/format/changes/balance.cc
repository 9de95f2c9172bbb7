#include "format/changes/balance.h"

#include <algorithm>
#include <tuple>
#include <unordered_map>
#include <utility>

#include "base/bytes.h"

namespace lacuna::format {
namespace {

// A run takes two varints at most, and the marks around some runs have one run more.
constexpr size_t kRunsPerEntryMax = (kMarksBytesMax / 20) - 1;

Marks AllRowsOf(const FileEntry& file) { return Marks::OfRuns({{0, file.stored_rows}}); }

std::vector<KeyedRun> WholeFiles(const std::vector<FileRows>& side) {
  std::vector<KeyedRun> runs;
  runs.reserve(side.size());
  for (const FileRows& some : side)
    runs.push_back({ValuesKey(some.file), runs.size(), {0, some.file.stored_rows}});
  return runs;
}

std::vector<Marks> RowsByRun(const std::vector<KeyedRun>& runs, const std::vector<FileRows>& side) {
  std::vector<Marks> rows;
  rows.reserve(runs.size());
  for (const KeyedRun& run : runs) rows.push_back(side[run.file].rows.Slice(run.stored));
  return rows;
}

void KeepOnly(const std::vector<KeyedRun>& runs, const std::vector<Marks>& rows,
              std::vector<FileRows>& side) {
  std::vector<std::vector<Marks::Run>> left(side.size());
  for (size_t i = 0; i < runs.size(); ++i) {
    for (const Marks::Run& run : rows[i].runs())
      left[runs[i].file].push_back({runs[i].stored.first + run.first, run.count});
  }
  for (size_t i = 0; i < side.size(); ++i) side[i].rows = Marks::OfRuns(std::move(left[i]));
  std::erase_if(side, [](const FileRows& some) { return some.rows.empty(); });
}

}  // namespace

FileRows LiveRowsOf(uint64_t position, FileEntry file) {
  Marks rows = AllRowsOf(file).Without(file.marks);
  return {position, std::move(file), std::move(rows)};
}

uint64_t CountRows(const std::vector<FileRows>& side) {
  uint64_t rows = 0;
  for (const FileRows& some : side) rows += some.rows.count();
  return rows;
}

void Cancel(const std::vector<KeyedRun>& went, const std::vector<KeyedRun>& came,
            Balance& balance) {
  std::vector<Marks> gone = RowsByRun(went, balance.went);
  std::vector<Marks> come = RowsByRun(came, balance.came);
  // In reverse, so that the earliest of equal runs cancel, and appended rows keep their order.
  std::unordered_map<Digest, std::vector<size_t>> by_key;
  for (size_t i = came.size(); i-- > 0;) by_key[came[i].key].push_back(i);
  for (size_t i = 0; i < went.size(); ++i) {
    std::vector<size_t>& equal = by_key[went[i].key];
    for (auto other = equal.rbegin(); other != equal.rend() && !gone[i].empty(); ++other) {
      const Marks before = std::exchange(gone[i], gone[i].Without(come[*other]));
      come[*other] = come[*other].Without(before);
    }
    while (!equal.empty() && come[equal.back()].empty()) equal.pop_back();
  }
  KeepOnly(went, gone, balance.went);
  KeepOnly(came, come, balance.came);
}

Digest ValuesKey(const FileEntry& file) {
  ByteWriter key;
  key.Hash(file.id);
  key.Varint(file.written_at);
  for (const PartitionValue& folder : file.partition) {
    key.String(folder.column);
    key.String(folder.text ? '=' + *folder.text : "");
  }
  return Sha256(key.view());
}

void CancelSameFiles(Balance& balance) {
  Cancel(WholeFiles(balance.went), WholeFiles(balance.came), balance);
}

std::vector<FileEntry> ToEntries(std::vector<FileRows> side) {
  std::ranges::stable_sort(
      side, {}, [](const FileRows& some) { return std::tie(some.position, some.file.name); });
  std::vector<FileEntry> entries;
  for (const FileRows& some : side) {
    for (auto runs = some.rows.runs(); !runs.empty();) {
      const auto shown = runs.first(std::min(runs.size(), kRunsPerEntryMax));
      entries.emplace_back(some.file).marks =
          AllRowsOf(some.file).Without(Marks::OfRuns({shown.begin(), shown.end()}));
      runs = runs.subspan(shown.size());
    }
  }
  return entries;
}

}  // namespace lacuna::format
