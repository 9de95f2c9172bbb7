#include "query/scan/asof_sieves.h"

#include <optional>
#include <tuple>
#include <utility>

#include "query/prune/key_set.h"

namespace lacuna::query {

void TimedKeys::Read(duck::DataChunk& values, bool reversed, const KeyReader::Lookup& lookup) {
  const auto numbers = reader_.Read(values, 0, values.ColumnCount() - 1, lookup);
  keys.assign(numbers.begin(), numbers.end());
  duck::UnifiedVectorFormat time;
  values.data.back().ToUnifiedFormat(values.size(), time);
  times.resize(values.size());
  KeySet::Widen(time, values.data.back().GetType().InternalType(), values.size(), times.data());
  if (reversed) {
    for (int64_t& one : times) one = ~one;
  }
  if (time.validity.AllValid()) return;
  for (size_t row = 0; row < values.size(); ++row) {
    if (!time.validity.RowIsValid(time.sel->get_index(row))) keys[row] = kNoKey;
  }
}

void FirstsSieve::Sift(duck::DataChunk& values) {
  State& state = threads_.Mine();
  // Then the caller has had too many keys as well, and wants only the latest row.
  const bool is_full = state.keys_kept > keys_max_;
  state.rows.Read(values, reversed_, [&](std::string_view key, size_t) {
    return is_full ? 0 : state.numbers.Add(key);
  });
  const auto& [keys, times] = std::tie(state.rows.keys, state.rows.times);
  state.firsts.resize(state.numbers.keys().size());
  duck::SelectionVector kept(values.size());
  size_t count = 0;
  std::optional<size_t> latest;
  for (size_t row = 0; row < values.size(); ++row) {
    if (keys[row] == kNoKey) continue;
    if (!latest || times[row] > times[*latest]) latest = row;
    std::optional<int64_t>& first = state.firsts[keys[row]];
    if (is_full || (first && times[row] >= *first)) continue;
    if (!std::exchange(first, times[row])) ++state.keys_kept;
    kept.set_index(count++, row);
  }
  if (count == values.size()) return;
  if (latest) kept.set_index(count++, *latest);
  values.Slice(kept, count);
}

void StartsSieve::AddLimits(duck::DataChunk& values) {
  TimedKeys rows;
  rows.Read(values, reversed_, [&](std::string_view key, size_t) { return numbers_.Add(key); });
  limits_.resize(numbers_.keys().size());
  for (size_t row = 0; row < values.size(); ++row) limits_.at(rows.keys[row]) = rows.times[row];
}

void StartsSieve::Sift(duck::DataChunk& values) {
  State& state = threads_.Mine();
  state.rows.Read(values, reversed_,
                  [&](std::string_view key, size_t) { return numbers_.Find(key); });
  const auto& [keys, times] = std::tie(state.rows.keys, state.rows.times);
  state.latest.resize(limits_.size());
  duck::SelectionVector kept(values.size());
  size_t count = 0;
  for (uint32_t row = 0; row < values.size(); ++row) {
    const uint32_t key = keys[row];
    if (key == kNoKey || times[row] > limits_[key] || (strict_ && times[row] == limits_[key]))
      continue;
    uint32_t& latest = state.latest[key];
    if (latest == 0) kept.set_index(count++, row);
    if (latest == 0 || times[row] > times[latest - 1]) latest = row + 1;
  }
  for (size_t i = 0; i < count; ++i)
    kept.set_index(i, std::exchange(state.latest[keys[kept.get_index(i)]], 0) - 1);
  values.Slice(kept, count);
}

}  // namespace lacuna::query
