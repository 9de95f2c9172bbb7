#include "query/series/gathered.h"

#include <algorithm>
#include <limits>
#include <span>
#include <vector>

#include "query/prune/key_set.h"
#include "query/series/functions.h"

namespace lacuna::query {
namespace {

using duck::AggregateInputData;
using duck::idx_t;
using duck::Vector;

constexpr uint32_t kFirstBlockRows = 4;
constexpr uint32_t kBlockRowsMax = 1024;

struct Row {
  std::pair<int64_t, int64_t> keys;
  double value;
};

// Its rows follow it in memory.
struct Block {
  Row* rows() { return reinterpret_cast<Row*>(this + 1); }

  Block* earlier = nullptr;
  uint32_t size = 0;
  uint16_t capacity = 0;
  uint8_t nulls = 0;  // 2 if the first key of all its rows is null, plus 1 if the second is
  bool is_sorted = true;
};

struct Group {
  Block* latest = nullptr;
  int64_t until = std::numeric_limits<int64_t>::min();
};

void Initialize(const duck::AggregateFunction& /*function*/, duck::data_ptr_t state) {
  new (state) Group();
}

void Append(Group& group, const Row& row, uint8_t nulls, duck::ArenaAllocator& arena) {
  Block* block = group.latest;
  if (block == nullptr || block->size == block->capacity || block->nulls != nulls) [[unlikely]] {
    const auto capacity = static_cast<uint16_t>(
        std::clamp(block != nullptr ? 2 * block->size : 0, kFirstBlockRows, kBlockRowsMax));
    void* memory = arena.AllocateAligned(sizeof(Block) + (capacity * sizeof(Row)));
    block = group.latest = new (memory) Block{block, 0, capacity, nulls};
  }
  Row* const place = block->rows() + block->size++;
  if (block->size > 1 && row.keys < place[-1].keys) block->is_sorted = false;
  new (place) Row(row);
  __builtin_prefetch(place + kFirstBlockRows);
}

// The last two arguments are the keys.
[[gnu::flatten]] void Update(Vector* arguments, AggregateInputData& input, idx_t columns,
                             Vector& states, idx_t count) {
  duck::UnifiedVectorFormat places;
  states.ToUnifiedFormat(count, places);
  Group* const* groups = duck::UnifiedVectorFormat::GetData<Group*>(places);
  Vector first(arguments[columns - 2]);
  Vector second(arguments[columns - 1]);
  first.Flatten(count);
  second.Flatten(count);
  const duck::ValidityMask& has_first = duck::FlatVector::Validity(first);
  const duck::ValidityMask& has_second = duck::FlatVector::Validity(second);
  const auto* firsts = reinterpret_cast<const int64_t*>(first.GetData());
  const auto* seconds = reinterpret_cast<const int64_t*>(second.GetData());
  const auto add = [&](size_t row, const Observation& seen) {
    Group& group = *groups[places.sel->get_index(row)];
    const bool one = has_first.RowIsValid(row);
    const bool two = has_second.RowIsValid(row);
    group.until = std::max(group.until, seen.until);
    Append(group, {{one ? firsts[row] : 0, two ? seconds[row] : 0}, seen.value},
           (one ? 0 : 2) + (two ? 0 : 1), input.allocator);
  };
  input.bind_data->Cast<Weighting>().inputs().ReadAll({arguments, columns}, count, add);
}

// An aggregate with groups gives up the sources, and keeps their memory.
void Combine(Vector& sources, Vector& targets, AggregateInputData& /*input*/, idx_t count) {
  auto* groups = duck::FlatVector::GetData<Group*>(targets);
  ForEachValue<Group*>({&sources, 1}, count, [&](size_t row, Group* source) {
    Block** first = &source->latest;
    while (*first != nullptr) first = &(*first)->earlier;
    *first = groups[row]->latest;
    *groups[row] = {std::exchange(source->latest, nullptr),
                    std::max(groups[row]->until, source->until)};
  });
}

struct Run {
  auto KeyOf(const Row& row) const {
    return std::tuple(nulls / 2, row.keys.first, nulls % 2, row.keys.second);
  }
  auto Head() const { return KeyOf(rows[0]); }

  std::span<const Row> rows;
  uint8_t nulls;
};

// Calls `visit` with spans of rows, in order. `runs` is only room to work in.
void InOrder(const Group& group, std::vector<Run>& runs, const auto& visit) {
  for (Block* block = group.latest; block != nullptr; block = block->earlier) {
    const std::span rows(block->rows(), block->size);
    if (!block->is_sorted) std::ranges::sort(rows, {}, &Row::keys);
    runs.push_back({rows, block->nulls});
  }
  std::ranges::make_heap(runs, std::greater(), &Run::Head);
  while (!runs.empty()) {
    std::ranges::pop_heap(runs, std::greater(), &Run::Head);
    Run& run = runs.back();
    const auto goes_first = [&, next = runs[0].Head()](const Row& row) {
      return run.KeyOf(row) <= next;
    };
    if (runs.size() == 1 || goes_first(run.rows.back())) {
      visit(run.rows);
      runs.pop_back();
      continue;
    }
    const size_t count = std::ranges::partition_point(run.rows, goes_first) - run.rows.begin();
    visit(run.rows.first(count));
    run.rows = run.rows.subspan(count);
    std::ranges::push_heap(runs, std::greater(), &Run::Head);
  }
}

[[gnu::flatten]] void Finalize(Vector& states, AggregateInputData& input, Vector& out, idx_t count,
                               idx_t offset) {
  auto* results = duck::FlatVector::GetData<double>(out);
  std::vector<Run> runs;
  const auto finish = [&]<typename Fold>(const Fold fold) {
    ForEachValue<Group*>({&states, 1}, count, [&](size_t place, const Group* group) {
      typename Fold::State whole;
      InOrder(*group, runs, [&](std::span<const Row> rows) {
        auto state = whole;
        for (const Row& row : rows) fold.Add(state, {row.value, row.keys.first, group->until});
        whole = state;
      });
      if (!fold.Finish(whole, results[offset + place]))
        duck::FlatVector::SetNull(out, offset + place, true);
    });
  };
  std::visit(finish, input.bind_data->Cast<Weighting>().fold);
}

bool IsPlainKey(const duck::BoundOrderByNode& key) {
  const duck::LogicalType& type = key.expression->return_type;
  return key.type == duck::OrderType::ASCENDING &&
         key.null_order == duck::OrderByNullType::NULLS_LAST &&
         type.InternalType() == duck::PhysicalType::INT64 && KeySet::Takes(type);
}

}  // namespace

void GatherInsteadOfSorting(duck::BoundAggregateExpression& call) {
  if (!call.order_bys) return;
  const auto& keys = call.order_bys->orders;
  if (keys.empty() || keys.size() > 2 || !std::ranges::all_of(keys, IsPlainKey) ||
      (call.bind_info->Cast<Weighting>().by_time() &&
       !keys[0].expression->Equals(*call.children[1]))) {
    return;
  }
  for (const duck::BoundOrderByNode* key : {&keys.front(), &keys.back()}) {
    call.children.push_back(key->expression->Copy());
    call.function.arguments.push_back(key->expression->return_type);
  }
  call.order_bys.reset();
  call.function.state_size = duck::AggregateFunction::StateSize<Group>;
  call.function.initialize = Initialize;
  call.function.update = Update;
  call.function.simple_update = nullptr;
  call.function.combine = Combine;
  call.function.finalize = Finalize;
}

}  // namespace lacuna::query
