#include "query/series/bar_table.h"

#include <algorithm>
#include <array>
#include <boost/unordered/unordered_flat_set.hpp>
#include <cstring>
#include <optional>

#include "query/prune/key_set.h"
#include "query/scan/watch.h"
#include "query/series/widths.h"
#include "query/types/integer_types.h"
#include "query/types/vector_values.h"

namespace lacuna::query {
namespace {

using Cell = Bar::Series::Cell;

constexpr size_t kBarsAtOnce = 64;
constexpr size_t kLineBytes = 64;
constexpr size_t kPrefetchBars = 8;

struct BarHash {
  size_t operator()(const Bar* bar) const { return bar->series->hash + bar->bucket; }
};

struct SameBar {
  bool operator()(const Bar* one, const Bar* other) const {
    return one->bucket == other->bucket && one->series->has_bucket == other->series->has_bucket &&
           one->series->hash == other->series->hash && one->series->name == other->series->name;
  }
};

duck::Vector StatesOf(const BarSpec::Call& call, std::span<Bar* const> bars) {
  duck::Vector states(duck::LogicalType::POINTER, bars.size());
  std::ranges::transform(bars, duck::FlatVector::GetData<duck::data_ptr_t>(states),
                         [&](Bar* bar) { return bar->StateOf(call); });
  return states;
}

Cell CellAt(duck::Vector& column, size_t row, duck::ArenaAllocator& arena) {
  duck::UnifiedVectorFormat values;
  column.ToUnifiedFormat(row + 1, values);
  const size_t index = values.sel->get_index(row);
  const duck::PhysicalType type = column.GetType().InternalType();
  Cell cell = {"", !values.validity.RowIsValid(index)};
  if (cell.is_null) return cell;
  const size_t width = duck::GetTypeIdSize(type);
  std::memcpy(static_cast<void*>(&cell.bytes), values.data + (index * width), width);
  if (type == duck::PhysicalType::VARCHAR && !cell.bytes.IsInlined()) {
    const size_t size = cell.bytes.GetSize();
    cell.bytes.SetPointer(
        static_cast<char*>(std::memcpy(arena.Allocate(size), cell.bytes.GetData(), size)));
  }
  return cell;
}

}  // namespace

BarTable::BarTable(duck::ClientContext& context, const BarSpec& spec)
    : spec_(spec),
      executor_(context, spec.values),
      arena_(duck::BufferAllocator::Get(context)),
      blank_(arena_.AllocateAligned(spec.bar_bytes)),
      names_(duck::BufferAllocator::Get(context)),
      series_(context),
      latest_(context),
      unlisted_(context),
      bars_(decltype(bars_)::allocator_type(context)),
      parts_(kBarParts, CountedVector<Bar*>(context)) {
  duck::vector<duck::LogicalType> types;
  for (const ExpressionPtr& value : spec.values) types.push_back(value->return_type);
  values_.Initialize(context, types);
  for (const BarSpec::Call& call : spec.calls)
    call.aggregate->function.initialize(call.aggregate->function, blank_ + call.offset);
}

uint32_t BarTable::NumberOf(std::string_view name, size_t row) {
  const uint32_t number = names_.Add(name);
  if (number < series_.size() / 2) return number;
  const size_t keys = spec_.places.size() - 1;
  auto* cells = reinterpret_cast<Cell*>(arena_.AllocateAligned((keys * sizeof(Cell)) + 1));
  for (size_t i = 0; i < keys; ++i) cells[i] = CellAt(values_.data[i], row, arena_);
  const std::string_view kept = names_.keys()[number];
  for (const bool has_bucket : {true, false}) {
    series_.push_back(new (arena_.AllocateAligned(sizeof(Bar::Series))) Bar::Series{
        kept, boost::hash_value(kept), series_.size(), has_bucket, cells});
    latest_.emplace_back();
  }
  return number;
}

// A name starts with a byte that says whether its key has a null, which the reader leaves to us.
std::span<const uint32_t> BarTable::NumberKeys() {
  const size_t keys = spec_.places.size() - 1;
  const auto read = reader_.Read(values_, 0, keys, [&](std::string_view key, size_t row) {
    return NumberOf(name_.assign(1, 0).append(key), row);
  });
  if (std::ranges::count(read, kNoKey) == 0) return read;
  numbers_.assign(read.begin(), read.end());
  const SortKeys encoded(values_, 0, keys);
  for (size_t row = 0; row < numbers_.size(); ++row) {
    if (numbers_[row] == kNoKey)
      numbers_[row] = NumberOf(name_.assign(1, 1).append(encoded[row]), row);
  }
  return numbers_;
}

Bar* BarTable::BarAt(Place place) {
  Latest& latest = latest_[place.first];
  if (latest.bar == nullptr || place.second > latest.greatest) {
    latest.greatest = place.second;
    return unlisted_.emplace_back(NewBar(place));
  }
  for (Bar* bar : unlisted_) bars_.emplace(Place(bar->series->number, bar->bucket), bar);
  unlisted_.clear();
  Bar*& bar = bars_[place];
  return bar != nullptr ? bar : bar = NewBar(place);
}

Bar* BarTable::NewBar(Place place) {
  const size_t bytes = spec_.bar_bytes;
  const Bar::Series* series = series_[place.first];
  const size_t part =
      (spec_.places.size() > 1 ? series->hash : duck::Hash(place.second)) % kBarParts;
  std::span<duck::data_t>& room = rooms_[part];
  if (room.empty()) {
    const size_t count = std::clamp<size_t>(parts_[part].size(), 1, kBarsAtOnce);
    room = {arena_.AllocateAligned(count * bytes), count * bytes};
  }
  Bar* bar = new (std::memcpy(room.data(), blank_, bytes)) Bar{series, place.second};
  room = room.subspan(bytes);
  for (size_t next = 0; next < std::min(bytes, room.size()); next += kLineBytes)
    __builtin_prefetch(&room[next]);
  parts_[part].push_back(bar);
  return bar;
}

void BarTable::Add(duck::DataChunk& rows) {
  const size_t count = rows.size();
  values_.Reset();
  executor_.Execute(rows, values_);
  const std::span<const uint32_t> keys = NumberKeys();
  duck::Vector& bucket_column = values_.data[spec_.places.size() - 1];
  duck::UnifiedVectorFormat times;
  bucket_column.ToUnifiedFormat(count, times);
  std::array<int64_t, STANDARD_VECTOR_SIZE> buckets;  // NOLINT(*-member-init): filled next
  std::array<Bar*, STANDARD_VECTOR_SIZE> bars;        // NOLINT(*-member-init): filled next
  KeySet::Widen(times, bucket_column.GetType().InternalType(), count, buckets.data());
  const bool all_valid = times.validity.AllValid();
  for (size_t row = 0; row < count; ++row) {
    Place place = {uint64_t{2} * keys[row], buckets[row]};
    if (!all_valid && !times.validity.RowIsValid(times.sel->get_index(row)))
      place = {place.first + 1, 0};
    Latest& latest = latest_[place.first];
    if (latest.bucket != place.second || latest.bar == nullptr) {
      latest.bar = BarAt(place);
      latest.bucket = place.second;
    }
    bars[row] = latest.bar;
  }
  for (const BarSpec::Call& call : spec_.calls) {
    const size_t arguments = call.aggregate->children.size();
    duck::DataChunk inputs;
    for (size_t i = 0; i < arguments; ++i)
      inputs.data.emplace_back(values_.data[call.first_value + i]);
    inputs.data.push_back(StatesOf(call, {bars.data(), count}));
    size_t passed = count;
    if (call.aggregate->filter) {
      duck::SelectionVector kept(count);
      passed = 0;
      ForEachValue<bool>({&values_.data[call.first_value + arguments], 1}, count,
                         [&](size_t row, bool passes) {
                           if (passes) kept.set_index(passed++, row);
                         });
      inputs.Slice(kept, passed);
      inputs.data.back().Flatten(passed);
    }
    duck::AggregateInputData input(call.aggregate->bind_info.get(), arena_);
    if (passed > 0)
      call.aggregate->function.update(inputs.data.data(), input, arguments, inputs.data.back(),
                                      passed);
  }
}

MergedBars::MergedBars(duck::ClientContext& context, const BarSpec& spec,
                       std::span<const std::unique_ptr<BarTable>> tables, size_t part)
    : spec_(spec), arena_(duck::BufferAllocator::Get(context)), bars_(context) {
  boost::unordered_flat_set<Bar*, BarHash, SameBar, CountedAllocator<Bar*>> firsts(
      bars_.get_allocator());
  size_t most = 0;
  for (const auto& table : tables) most += table->Part(part).size();
  firsts.reserve(most);
  std::vector<Bar*> sources;
  std::vector<Bar*> targets;
  const auto merge = [&] {
    for (const BarSpec::Call& call : spec.calls) {
      duck::Vector from = StatesOf(call, sources);
      duck::Vector to = StatesOf(call, targets);
      duck::AggregateInputData input(call.aggregate->bind_info.get(), arena_,
                                     duck::AggregateCombineType::ALLOW_DESTRUCTIVE);
      call.aggregate->function.combine(from, to, input, sources.size());
    }
    sources.clear();
    targets.clear();
  };
  for (const auto& table : tables) {
    const std::span<Bar* const> own = table->Part(part);
    for (size_t next = 0; Bar* bar : own) {
      if (++next + kPrefetchBars < own.size()) __builtin_prefetch(own[next + kPrefetchBars]);
      const auto [first, is_new] = firsts.insert(bar);
      if (is_new) {
        bars_.push_back(bar);
        continue;
      }
      sources.push_back(bar);
      targets.push_back(*first);
      if (sources.size() == STANDARD_VECTOR_SIZE) merge();
    }
  }
  if (!sources.empty()) merge();
}

bool MergedBars::Next(duck::DataChunk& out) {
  const size_t count = std::min<size_t>(bars_.size() - given_, STANDARD_VECTOR_SIZE);
  if (count == 0) return false;
  const auto bars = std::span(bars_).subspan(std::exchange(given_, given_ + count), count);
  for (size_t key = 0; key + 1 < spec_.places.size(); ++key) {
    duck::Vector& column = out.data[spec_.places[key]];
    WithWidthOf(column.GetType(), [&]<typename T>(T) {
      for (size_t row = 0; row < count; ++row) {
        const Cell& cell = bars[row]->series->cells[key];
        std::memcpy(column.GetData() + (row * sizeof(T)), &cell.bytes, sizeof(T));
        if (cell.is_null) duck::FlatVector::SetNull(column, row, true);
      }
    });
  }
  duck::Vector& buckets = out.data[spec_.places.back()];
  WithIntegerType(buckets.GetType().InternalType(), [&]<typename T>(T) {
    for (size_t row = 0; row < count; ++row) {
      reinterpret_cast<T*>(buckets.GetData())[row] = static_cast<T>(bars[row]->bucket);
      if (!bars[row]->series->has_bucket) duck::FlatVector::SetNull(buckets, row, true);
    }
  });
  for (size_t column = spec_.places.size(); const BarSpec::Call& call : spec_.calls) {
    duck::Vector states = StatesOf(call, bars);
    duck::AggregateInputData input(call.aggregate->bind_info.get(), arena_);
    call.aggregate->function.finalize(states, input, out.data[column++], count, 0);
  }
  out.SetCardinality(count);
  return true;
}

}  // namespace lacuna::query
