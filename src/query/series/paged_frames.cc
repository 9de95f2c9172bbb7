#include "query/series/paged_frames.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "duckdb/execution/execution_context.hpp"
#include "query/types/expressions.h"

namespace lacuna::query {
namespace {

struct SliderData : duck::FunctionData {
  explicit SliderData(PagedSliderMaker maker) : make(std::move(maker)) {}
  duck::unique_ptr<FunctionData> Copy() const override { return duck::make_uniq<SliderData>(make); }
  bool Equals(const FunctionData& other) const override { return this == &other; }

  PagedSliderMaker make;
};

// The engine gives each thread one state for each run of rows.
using State = std::unique_ptr<PagedSlider>;

void Initialize(const duck::AggregateFunction& /*function*/, duck::data_ptr_t state) {
  new (state) State();
}

void Destroy(duck::Vector& states, duck::AggregateInputData& /*input*/, duck::idx_t count) {
  ForEachValue<State*>({&states, 1}, count, [](size_t /*row*/, State* state) { state->~State(); });
}

void Compute(duck::AggregateInputData& input, const duck::WindowPartitionInput& rows,
             duck::const_data_ptr_t /*shared*/, duck::data_ptr_t state,
             const duck::SubFrames& parts, duck::Vector& results, duck::idx_t row) {
  State& slider = *reinterpret_cast<State*>(state);
  if (!slider) slider = input.bind_data->Cast<SliderData>().make(rows);
  slider->Compute(parts, results, row);
}

}  // namespace

PagedRows::PagedRows(const duck::WindowPartitionInput& rows)
    : all_(*rows.inputs), columns_(rows.column_ids), passes_(rows.filter_mask) {
  pages_[0] = std::make_unique<Page>();
}

const PagedRows::Page& PagedRows::TurnTo(size_t row) {
  auto* const place = std::find_if(pages_.begin(), pages_.end() - 1, [&](const auto& page) {
    return !page || page->count == 0 || row - page->first < page->count;
  });
  std::rotate(pages_.begin(), place, place + 1);
  if (!pages_[0]) pages_[0] = std::make_unique<Page>();
  Page& page = *pages_[0];
  if (row - page.first < page.count) return page;
  if (page.count == 0) {
    all_.InitializeScan(page.scan, columns_);
    all_.InitializeScanChunk(page.scan, page.values);
  }
  if (!all_.Seek(row, page.scan, page.values))
    throw duck::InternalException("a frame reaches past the rows of its window");
  page.first = page.scan.current_row_index;
  page.count = page.values.size();
  for (size_t i = 0; i < std::min(page.arguments.size(), columns_.size()); ++i) {
    const duck::ValidityMask& valid = duck::FlatVector::Validity(page.values.data[i]);
    page.arguments[i] = {page.values.data[i].GetData(),
                         valid.AllValid() ? nullptr : page.nulls[i].data()};
    for (size_t at = 0; !valid.AllValid() && at < page.count; ++at)
      page.nulls[i][at] = !valid.RowIsValid(at);
  }
  return page;
}

duck::hash_t PagedRows::PartitionOf(size_t row) {
  const Page& page = PageOf(row);
  return duck::FlatVector::GetData<duck::hash_t>(page.values.data.back())[row - page.first];
}

// Two partitions with one hash would only round otherwise, since the engine finds the frames.
int64_t PagedRows::StartOfPartition(size_t row) {
  const auto place = static_cast<int64_t>(row);
  if (place >= in_partition_.begin && place < in_partition_.end) return in_partition_.begin;
  const duck::hash_t own = PartitionOf(row);
  const auto is_other = [&](int64_t earlier) { return PartitionOf(earlier) != own; };
  const bool goes_on =
      in_partition_.end > 0 && place >= in_partition_.end && !is_other(in_partition_.end - 1);
  if (!goes_on) {
    int64_t step = 1;
    while (step <= place && !is_other(place - step)) step *= 2;
    const auto near = std::views::iota(std::max<int64_t>(place - step, 0), place + 1);
    in_partition_.begin = *std::ranges::partition_point(near, is_other);
  }
  in_partition_.end = place + 1;
  return in_partition_.begin;
}

void UsePagedSliders(duck::ClientContext& context, duck::BoundWindowExpression& call,
                     PagedSliderMaker make) {
  duck::vector<ExpressionPtr> keys;
  keys.reserve(call.partitions.size());
  for (const ExpressionPtr& key : call.partitions) keys.push_back(key->Copy());
  // Keys that are drawn at random can't be drawn again, and such a call never repeats anyway.
  const bool has_keys = !keys.empty() && std::ranges::none_of(keys, &duck::Expression::IsVolatile);
  call.children.push_back(has_keys ? Call(context, "hash", std::move(keys))
                                   : Constant(duck::Value::HASH(0)));
  duck::AggregateFunction& function = *call.aggregate;
  function.arguments.push_back(duck::LogicalType::HASH);
  function.state_size = duck::AggregateFunction::StateSize<State>;
  function.initialize = Initialize;
  function.destructor = Destroy;
  function.window = Compute;
  function.window_init = nullptr;
  function.update = nullptr;
  function.simple_update = nullptr;
  function.combine = nullptr;
  function.finalize = nullptr;
  call.bind_info = duck::make_uniq<SliderData>(std::move(make));
}

}  // namespace lacuna::query
