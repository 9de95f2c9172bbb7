#include "query/inspect/counting_order.h"

#include <algorithm>
#include <atomic>
#include <unordered_map>

#include "base/parallel.h"
#include "duckdb/common/owning_string_map.hpp"
#include "duckdb/function/create_sort_key.hpp"

namespace lacuna::query {
namespace {

using format::RowRef;

// About what a bucket of one row group takes, beside its key.
constexpr uint64_t kBucketBytes = 160;
constexpr size_t kBucketsInGroupMax = 65536;

// The rows of one row group that agree on the counted keys.
struct Bucket {
  std::string key;  // sorts as the keys do
  uint64_t rows = 0;
  int64_t first = 0;  // of the key that must rise
  int64_t last = 0;
  uint64_t start = 0;  // its first row's place in the output
};

struct Group {
  std::vector<Bucket> buckets;
  std::vector<uint16_t> bucket_of;  // by row
};

// ORDER BY treats the others specially before it makes their sort keys.
bool SortsByItsKey(const duck::LogicalType& type) {
  using duck::LogicalTypeId;
  if (type.id() == LogicalTypeId::VARCHAR) return duck::StringType::GetCollation(type).empty();
  return type.IsNumeric() || type.id() == LogicalTypeId::BOOLEAN ||
         type.id() == LogicalTypeId::DATE ||
         (type.InternalType() == duck::PhysicalType::INT64 && type.id() != LogicalTypeId::TIME_TZ);
}

class Counter {
 public:
  // Counts by the first `counted` keys. If there is one more, it must rise.
  Counter(const BoundClause& keys, const InputParquet& file, size_t counted,
          uint64_t memory_bytes_max)
      : keys_(keys),
        file_(file),
        counted_(counted),
        memory_bytes_max_(memory_bytes_max),
        groups_(file.metadata().row_groups.size()),
        bytes_(static_cast<uint64_t>(file.metadata().num_rows) * sizeof(uint16_t)) {}

  // Whether the rows can be ordered this way.
  bool Count(size_t threads_max) {
    const Status counted = ParallelFor(groups_.size(), threads_max, [&](size_t group) {
      // The engine's own sort will meet the same error, and report it.
      return CatchUnreadable([&]() -> Status { return CountGroup(group) ? Status() : Error(); });
    });
    return counted.ok() && PlaceBuckets();
  }

  Status Deal(size_t threads_max,
              const std::function<Status(std::span<const RowRef>)>& sink) const {
    const auto rows = static_cast<uint64_t>(file_.metadata().num_rows);
    std::vector<RowRef> window(std::min(rows, memory_bytes_max_ / 4 / sizeof(RowRef)));
    for (uint64_t first = 0; first < rows; first += window.size()) {
      LACUNA_TRY(ParallelFor(groups_.size(), threads_max, [&](size_t index) {
        const Group& group = groups_[index];
        std::vector<uint64_t> next(group.buckets.size());
        std::ranges::transform(group.buckets, next.begin(), &Bucket::start);
        for (size_t row = 0; row < group.bucket_of.size(); ++row) {
          const uint64_t place = next[group.bucket_of[row]]++;
          if (place >= first && place - first < window.size())
            window[place - first] = format::RefTo(index, row);
        }
        return Status();
      }));
      LACUNA_TRY(sink(std::span(window).first(std::min(window.size(), rows - first))));
    }
    return {};
  }

 private:
  bool CountGroup(size_t index) {
    if (bytes_ > memory_bytes_max_ / 2) return false;
    Group& group = groups_[index];
    group.bucket_of.reserve(static_cast<size_t>(file_.metadata().row_groups[index].num_rows));
    duck::OwningStringMap<uint16_t> known(duck::Allocator::DefaultAllocator());
    const bool rises = counted_ < keys_.expressions().size();
    ClauseScan scan(keys_, file_, index);
    for (size_t count = 0; (count = scan.Next()) > 0;) {
      duck::Vector sort_keys = SortKeysOf(scan.values());
      duck::Vector& last_key = scan.values().data.back();
      if (rises) last_key.Flatten(count);
      if (rises && !duck::FlatVector::Validity(last_key).CheckAllValid(count)) return false;
      for (size_t row = 0; row < count; ++row) {
        const duck::string_t& key = duck::FlatVector::GetData<duck::string_t>(sort_keys)[row];
        const int64_t time = rises ? duck::FlatVector::GetData<int64_t>(last_key)[row] : 0;
        auto found = known.find(key);
        if (found == known.end()) {
          bytes_ += kBucketBytes + (2 * key.GetSize());
          if (group.buckets.size() == kBucketsInGroupMax || bytes_ > memory_bytes_max_ / 2)
            return false;
          found = known.insert({key, static_cast<uint16_t>(group.buckets.size())}).first;
          group.buckets.push_back({key.GetString(), 0, time, time});
        }
        Bucket& bucket = group.buckets[found->second];
        if (std::exchange(bucket.last, time) > time) return false;
        ++bucket.rows;
        group.bucket_of.push_back(found->second);
      }
    }
    return true;
  }

  duck::Vector SortKeysOf(duck::DataChunk& values) const {
    duck::Vector sort_keys(duck::LogicalType::BLOB);
    if (counted_ == 0) {
      sort_keys.Reference(duck::Value::BLOB(""));
    } else {
      duck::DataChunk counted;
      duck::vector<duck::OrderModifiers> modifiers;
      for (size_t i = 0; i < counted_; ++i) {
        counted.data.emplace_back(values.data[i]);
        modifiers.push_back(duck::OrderModifiers::Parse(keys_.directions()[i].substr(1)));
      }
      counted.SetCardinality(values);
      duck::CreateSortKeyHelpers::CreateSortKey(counted, modifiers, sort_keys);
    }
    sort_keys.Flatten(values.size());
    return sort_keys;
  }

  bool PlaceBuckets() {
    std::unordered_map<std::string_view, std::vector<Bucket*>> by_key;
    for (Group& group : groups_) {
      for (Bucket& bucket : group.buckets) by_key[bucket.key].push_back(&bucket);
    }
    std::vector<std::pair<std::string_view, std::vector<Bucket*>>> sorted(
        std::make_move_iterator(by_key.begin()), std::make_move_iterator(by_key.end()));
    std::ranges::sort(sorted, {}, [](const auto& entry) { return entry.first; });
    uint64_t place = 0;
    for (const auto& [key, buckets] : sorted) {
      int64_t last = INT64_MIN;
      for (Bucket* bucket : buckets) {
        if (std::exchange(last, bucket->last) > bucket->first) return false;
        bucket->start = std::exchange(place, place + bucket->rows);
      }
    }
    return true;
  }

  const BoundClause& keys_;
  const InputParquet& file_;
  const size_t counted_;
  const uint64_t memory_bytes_max_;
  std::vector<Group> groups_;
  std::atomic<uint64_t> bytes_;
};

}  // namespace

Result<bool> OrderByCounting(const BoundClause& keys, const InputParquet& file, size_t threads_max,
                             uint64_t memory_bytes_max,
                             const std::function<Status(std::span<const RowRef>)>& sink) {
  const auto& all = keys.expressions();
  if (!std::ranges::all_of(all, [](const auto& key) { return SortsByItsKey(key->return_type); }))
    return false;
  const bool last_may_rise = all.back()->return_type.InternalType() == duck::PhysicalType::INT64 &&
                             keys.directions().back().starts_with(" ASC");
  for (size_t counted = all.size() - (last_may_rise ? 1 : 0); counted <= all.size(); ++counted) {
    Counter counter(keys, file, counted, memory_bytes_max);
    if (!counter.Count(threads_max)) continue;
    LACUNA_TRY(counter.Deal(threads_max, sink));
    return true;
  }
  return false;
}

}  // namespace lacuna::query
