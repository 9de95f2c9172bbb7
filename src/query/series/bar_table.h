// The groups and states of the operator of bars.h.
#pragma once

#include <array>
#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "duckdb/execution/expression_executor.hpp"
#include "duckdb/planner/expression/bound_aggregate_expression.hpp"
#include "query/counted.h"
#include "query/scan/key_numbers.h"

namespace lacuna::query {

struct BarSpec {
  struct Call {
    duck::unique_ptr<duck::BoundAggregateExpression> aggregate;  // It has no destructor.
    size_t first_value = 0;  // Its filter follows its arguments.
    size_t offset = 0;       // of its state, from a Bar
  };

  // Over an input row: the keys, the bucket, and then what each call needs.
  duck::vector<ExpressionPtr> values;
  std::vector<size_t> places;  // of the keys and the bucket among the columns of the result
  std::vector<Call> calls;
  size_t bar_bytes = 0;
};

// Its states follow it in memory.
struct Bar {
  // Each key has two of these, since its bucket may be null.
  struct Series {
    std::string_view name;  // equal for equal keys, in any table
    size_t hash;
    size_t number;  // in its own table
    bool has_bucket;
    struct Cell {
      duck::string_t bytes;  // or any smaller value
      bool is_null;
    }* cells;
  };

  duck::data_ptr_t StateOf(const BarSpec::Call& call) {
    return reinterpret_cast<duck::data_ptr_t>(this) + call.offset;
  }

  const Series* series;
  int64_t bucket;
};

// Equal bars of different tables are in the same part.
inline constexpr size_t kBarParts = 64;

// One thread's bars.
class BarTable {
 public:
  BarTable(duck::ClientContext& context, const BarSpec& spec);

  void Add(duck::DataChunk& rows);
  size_t keys() const { return names_.keys().size(); }
  std::span<Bar* const> Part(size_t part) const { return parts_[part]; }

 private:
  using Place = std::pair<uint64_t, int64_t>;  // the number of a series, and a bucket
  struct Latest {
    int64_t bucket = 0;
    Bar* bar = nullptr;
    int64_t greatest = 0;  // of all buckets so far
  };

  std::span<const uint32_t> NumberKeys();
  uint32_t NumberOf(std::string_view name, size_t row);
  Bar* BarAt(Place place);
  Bar* NewBar(Place place);

  const BarSpec& spec_;
  duck::ExpressionExecutor executor_;
  duck::DataChunk values_;
  duck::ArenaAllocator arena_;
  const duck::data_ptr_t blank_;                          // a bar with no rows
  std::array<std::span<duck::data_t>, kBarParts> rooms_;  // for each part's next bars
  KeyReader reader_;
  KeyNumbers names_;
  std::string name_;
  std::vector<uint32_t> numbers_;  // of each row's key
  CountedVector<const Bar::Series*> series_;
  CountedVector<Latest> latest_;  // by series
  CountedVector<Bar*> unlisted_;  // They join `bars_` only if some key's bucket goes back.
  boost::unordered_flat_map<Place, Bar*, boost::hash<Place>, std::equal_to<>,
                            CountedAllocator<std::pair<const Place, Bar*>>>
      bars_;
  std::vector<CountedVector<Bar*>> parts_;
};

// One part of all tables, in which equal bars have been merged into the first. For one thread.
class MergedBars {
 public:
  MergedBars(duck::ClientContext& context, const BarSpec& spec,
             std::span<const std::unique_ptr<BarTable>> tables, size_t part);

  // Returns false at the end.
  bool Next(duck::DataChunk& out);

 private:
  const BarSpec& spec_;
  duck::ArenaAllocator arena_;
  CountedVector<Bar*> bars_;
  size_t given_ = 0;
};

}  // namespace lacuna::query
