#include "query/plan/asof_index.h"

#include <algorithm>
#include <cstring>
#include <utility>

#include "duckdb/storage/buffer_manager.hpp"
#include "query/scan/side_tasks.h"
#include "query/series/widths.h"

namespace lacuna::query {
namespace {

constexpr size_t kSortTasksMax = 64;
constexpr size_t kNearEntries = 10;
constexpr size_t kDealTasksMax = 16;
// So that the tasks' counts stay small beside the rows.
constexpr size_t kRowsPerPlace = 8;
constexpr size_t kRowsPerSortTask = 65'536;

template <typename T>
const T& OrderOf(const AsofRows::Block& block, uint32_t row) {
  return reinterpret_cast<const T*>(block.columns.back().values)[row];
}

// In the order of the right side's rows.
bool IsEarlier(AsofIndex::Ties ties, const AsofRows::Block& one, uint32_t one_row,
               const AsofRows::Block& other, uint32_t other_row) {
  return ties.by_blob
             ? OrderOf<duck::string_t>(one, one_row) < OrderOf<duck::string_t>(other, other_row)
             : OrderOf<int64_t>(one, one_row) < OrderOf<int64_t>(other, other_row);
}

// Where a table is sorted by key, the block in which a key starts is dealt out by the time of the
// key before. So a key's entries are a few runs, which are far quicker to merge than to sort.
void SortRuns(std::span<AsofIndex::Entry> entries, const auto& before) {
  constexpr size_t kRunEntriesMin = 16;
  constexpr size_t kMergedEntriesMax = size_t{1}
                                       << 20;  // A merge takes memory that is not counted.
  std::vector<std::span<AsofIndex::Entry>::iterator> starts = {entries.begin()};
  while (starts.back() != entries.end()) {
    if (starts.size() > 1 && (entries.size() > kMergedEntriesMax ||
                              starts.size() > 2 + (entries.size() / kRunEntriesMin)))
      return std::sort(entries.begin(), entries.end(), before);
    starts.push_back(std::is_sorted_until(starts.back(), entries.end(), before));
  }
  const size_t runs = starts.size() - 1;
  for (size_t width = 1; width < runs; width *= 2) {
    for (size_t run = 0; run + width < runs; run += 2 * width)
      std::inplace_merge(starts[run], starts[run + width],
                         starts[std::min(run + (2 * width), runs)], before);
  }
}

}  // namespace

template <typename T>
std::span<T> AsofRows::Allocate(size_t count) {
  return {reinterpret_cast<T*>(arena_.Allocate(duck::AlignValue((count * sizeof(T)) + 1))), count};
}

AsofRows::Column AsofRows::Copy(duck::Vector& values, size_t count) {
  duck::UnifiedVectorFormat source;
  values.ToUnifiedFormat(count, source);
  Column column;
  WithWidthOf(values.GetType(), [&]<typename T>(T) {
    const std::span<T> copy = Allocate<T>(count);
    const duck::sel_t* const rows = source.sel->data();
    const duck::const_data_ptr_t bytes = source.data;
    if (rows == nullptr) std::memcpy(copy.data(), bytes, count * sizeof(T));
    for (size_t row = 0; rows != nullptr && row < count; ++row)
      std::memcpy(&copy[row], bytes + (rows[row] * sizeof(T)), sizeof(T));
    column.values = reinterpret_cast<duck::data_ptr_t>(copy.data());
  });
  if (!source.validity.AllValid()) {
    column.nulls = Allocate<bool>(count).data();
    for (size_t row = 0; row < count; ++row) {
      column.nulls[row] = !source.validity.RowIsValid(source.sel->get_index(row));
    }
  }
  if (values.GetType().InternalType() != duck::PhysicalType::VARCHAR) return column;
  auto* texts = reinterpret_cast<duck::string_t*>(column.values);
  for (size_t row = 0; row < count; ++row) {
    if ((column.nulls != nullptr && column.nulls[row]) || texts[row].IsInlined()) continue;
    const std::span<char> bytes = Allocate<char>(texts[row].GetSize());
    std::copy_n(texts[row].GetData(), bytes.size(), bytes.data());
    texts[row].SetPointer(bytes.data());
  }
  return column;
}

void AsofRows::Append(std::span<const uint32_t> row_keys, std::span<const int64_t> times,
                      duck::DataChunk& payload) {
  const size_t count = times.size();
  if (count == 0) return;
  const Block block = {Allocate<uint32_t>(count), Allocate<int64_t>(count),
                       Allocate<Column>(payload.ColumnCount())};
  std::ranges::copy(row_keys, block.keys.begin());
  std::ranges::copy(times, block.times.begin());
  for (size_t i = 0; i < payload.ColumnCount(); ++i)
    block.columns[i] = Copy(payload.data[i], count);
  blocks.push_back(block);
}

AsofIndex::AsofIndex(duck::ClientContext& context, std::vector<std::unique_ptr<AsofRows>> shares,
                     Ties ties)
    : shares_(std::move(shares)), ties_(ties), keys_(duck::BufferAllocator::Get(context)) {
  Renumber(*context.db);
  Deal(context);
  Sort(*context.db);
}

// Each share has numbered the keys in its own way.
void AsofIndex::Renumber(duck::DatabaseInstance& database) {
  std::vector<std::vector<uint32_t>> numbers(shares_.size());
  for (size_t i = 0; i < shares_.size(); ++i) {
    for (const std::string_view key : shares_[i]->keys.keys()) numbers[i].push_back(keys_.Add(key));
    blocks_.insert(blocks_.end(), shares_[i]->blocks.begin(), shares_[i]->blocks.end());
  }
  RunSideTasks(database, shares_.size(), [&](size_t i) {
    for (const AsofRows::Block& block : shares_[i]->blocks) {
      for (uint32_t& key : block.keys) key = key == kNoKey ? key : numbers[i][key];
    }
  });
}

bool AsofIndex::ComesBefore(const Entry& one, const Entry& other) const {
  if (one.time != other.time) return one.time < other.time;
  const AsofRows::Block& first = blocks_[one.block];
  const AsofRows::Block& second = blocks_[other.block];
  return ties_.reversed ? IsEarlier(ties_, second, other.row, first, one.row)
                        : IsEarlier(ties_, first, one.row, second, other.row);
}

// If each key's rows were in order of time before the threads shared them out, they now are again.
// Each task takes a run of blocks, and has its own place among the entries of each key.
void AsofIndex::Deal(duck::ClientContext& context) {
  std::ranges::sort(blocks_, [this](const AsofRows::Block& one, const AsofRows::Block& other) {
    if (IsEarlier(ties_, other, 0, one, 0)) return false;
    return IsEarlier(ties_, one, 0, other, 0) || one.times[0] < other.times[0];
  });
  size_t rows = 0;
  for (const AsofRows::Block& block : blocks_) rows += block.keys.size();
  const size_t keys = keys_.keys().size();
  const size_t tasks =
      std::clamp<size_t>(rows / std::max(kRowsPerSortTask, kRowsPerPlace * keys), 1, kDealTasksMax);
  std::vector<std::vector<size_t>> places(tasks, std::vector<size_t>(keys));
  const auto for_each_row = [&](const auto& visit) {
    RunSideTasks(*context.db, tasks, [&](size_t task) {
      size_t* const own = places[task].data();
      for (size_t i = task * blocks_.size() / tasks; i < (task + 1) * blocks_.size() / tasks; ++i) {
        const AsofRows::Block block = blocks_[i];
        for (uint32_t row = 0; row < block.keys.size(); ++row) {
          if (block.keys[row] == kNoKey) continue;
          visit(own[block.keys[row]]++, Entry{block.times[row], static_cast<uint32_t>(i), row});
        }
      }
    });
  };
  for_each_row([](size_t, Entry) {});
  starts_ = {0};
  for (size_t key = 0; key < keys; ++key) {
    size_t next = starts_.back();
    for (auto& own : places) next += std::exchange(own[key], next);
    starts_.push_back(next);
  }
  memory_ = duck::BufferAllocator::Get(context).Allocate((starts_.back() + 1) * sizeof(Entry));
  entries_ = reinterpret_cast<Entry*>(memory_.get());
  for_each_row([entries = entries_](size_t place, Entry entry) { entries[place] = entry; });
}

void AsofIndex::Sort(duck::DatabaseInstance& database) {
  const size_t tasks = std::clamp<size_t>(starts_.back() / kRowsPerSortTask, 1, kSortTasksMax);
  RunSideTasks(database, tasks, [&](size_t task) {
    for (size_t key = task; key + 1 < starts_.size(); key += tasks) {
      const std::span<Entry> entries = EntriesOf(key);
      const auto before = [this](const Entry& a, const Entry& b) { return ComesBefore(a, b); };
      if (ties_.reversed) std::ranges::reverse(entries);
      SortRuns(entries, before);
    }
  });
}

std::span<AsofIndex::Entry> AsofIndex::EntriesOf(size_t key) const {
  return {entries_ + starts_[key], entries_ + starts_[key + 1]};
}

void AsofIndex::Prefetch(uint32_t key, size_t hint) const {
  constexpr size_t kEntriesPerLine = 64 / sizeof(Entry);
  for (const size_t ahead : {size_t{0}, kEntriesPerLine, 2 * kEntriesPerLine})
    __builtin_prefetch(entries_ + std::min(starts_[key] + hint + ahead, starts_.back()));
}

const AsofIndex::Entry* AsofIndex::Latest(uint32_t key, int64_t time, size_t& hint) const {
  const std::span<const Entry> entries = EntriesOf(key);
  size_t low = 0;
  size_t high = entries.size();
  if (hint < high && entries[hint].time <= time) {
    // The match is mostly among the next few, which are counted without a branch.
    if (hint + kNearEntries < high && entries[hint + kNearEntries].time > time) {
      size_t passed = 0;
      for (size_t i = 1; i < kNearEntries; ++i) passed += entries[hint + i].time <= time ? 1 : 0;
      hint += passed;
      return &entries[hint];
    }
    size_t step = 1;
    for (low = hint; low + step < high && entries[low + step].time <= time; step *= 2) low += step;
    high = std::min(high, low + step);
  }
  const Entry* after =
      std::ranges::upper_bound(entries.data() + low, entries.data() + high, time, {}, &Entry::time);
  if (after == entries.data()) return nullptr;
  hint = after - 1 - entries.data();
  return after - 1;
}

void AsofIndex::Gather(size_t column, std::span<const Entry* const> entries,
                       duck::Vector& out) const {
  WithWidthOf(out.GetType(), [&]<typename T>(T) {
    const duck::data_ptr_t values = out.GetData();
    for (size_t i = 0; i < entries.size(); ++i) {
      const Entry* entry = entries[i];
      const AsofRows::Column* stored =
          entry != nullptr ? &blocks_[entry->block].columns[column] : nullptr;
      if (stored == nullptr || (stored->nulls != nullptr && stored->nulls[entry->row])) {
        duck::FlatVector::SetNull(out, i, true);
      } else {
        std::memcpy(values + (i * sizeof(T)), stored->values + (entry->row * sizeof(T)), sizeof(T));
      }
    }
  });
}

}  // namespace lacuna::query
