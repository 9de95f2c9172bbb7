#include "query/order/streamed_asof.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <utility>

#include "base/result.h"
#include "duckdb/parallel/meta_pipeline.hpp"
#include "query/order/asof_blocks.h"
#include "query/order/ordinals.h"
#include "query/types/bound_values.h"
#include "query/types/expressions.h"

namespace lacuna::query {
namespace {

using duck::DataChunk;
using Part = AsofBlocks::Part;
template <typename T>
using ByRow = std::array<T, STANDARD_VECTOR_SIZE>;

// How many of the ascending `times` are at most `time`. It looks near `hint` first.
uint32_t CountUpTo(std::span<const int64_t> times, int64_t time, size_t hint) {
  size_t begin = 0;
  size_t end = times.size();
  if (hint > 0 && hint <= end && times[hint - 1] <= time) {
    size_t step = 8;
    for (begin = hint; begin + step < end && times[begin + step] <= time; step *= 2) begin += step;
    end = std::min(end, begin + step);
  }
  for (size_t left = end - begin; left > 0; left /= 2)
    begin += times[begin + (left / 2)] <= time ? (left + 1) / 2 : 0;
  return static_cast<uint32_t>(begin);
}

// Finds the matches of one thread's left rows.
class Matcher {
 public:
  Matcher(duck::ClientContext& context, const AsofShape& shape, const BlockShape& right_shape,
          AsofBlocks& right)
      : shape_(shape),
        right_(right),
        reader_(right.NewReader()),
        builder_(context, right_shape),
        executor_(context, shape.left_values),
        grouper_(right_shape.groups.size()) {
    duck::vector<duck::LogicalType> types;
    for (const ExpressionPtr& value : shape.left_values) types.push_back(value->return_type);
    values_.Initialize(context, types);
  }

  // Writes the right side's columns of each row that has a match.
  void Match(DataChunk& rows, std::span<duck::Vector> out) {
    Read(rows);
    const auto& parts = right_.parts();
    int64_t latest = INT64_MIN;
    for (const uint32_t row : open_) latest = std::max(latest, moments_[row]);
    const auto is_later = [&](const auto& part) { return part->first_so_far > latest; };
    bool has_changed = true;
    for (auto next = std::ranges::partition_point(parts, is_later); next != parts.end(); ++next) {
      Part& part = **next;
      if (std::exchange(has_changed, false)) CloseRows(part.last);
      std::erase_if(open_keys_, [&](uint32_t key) { return keys_[key].worst > part.last; });
      if (open_keys_.empty()) return;
      const auto may_gain = [&](uint32_t local) {
        const Key& key = keys_[local];
        return key.latest >= part.first && part.MayHave(key.number, key.values);
      };
      if (std::ranges::none_of(open_keys_, may_gain)) continue;
      const auto loaded = right_.Load(part, *reader_, builder_);
      Search(part, *loaded);
      for (size_t i = 0; i < out.size(); ++i) Copy(loaded->block.values[i], out[i]);
      has_changed = true;
    }
  }

  bool HasMatch(size_t row) const { return best_[row].second != 0; }

 private:
  struct Key {
    uint32_t number = 0;
    uint32_t hint = 0;
    // Of its open rows: the highest moment, and the lowest that any has been matched with.
    int64_t latest = 0;
    int64_t worst = 0;
    uint64_t listed_at = 0;
    std::vector<Rank> values;
  };

  void Read(DataChunk& rows) {
    const size_t count = rows.size();
    values_.Reset();
    executor_.Execute(rows, values_);
    const auto formats = values_.ToUnifiedFormat();
    const size_t time = values_.ColumnCount() - 1;
    grouper_.Number(values_.data, {row_keys_.data(), count});
    if (grouper_.keys().size() > keys_.size()) {
      for (const uint32_t number : right_.Number(std::span(grouper_.keys()).subspan(keys_.size())))
        keys_.push_back({number});
    }
    ToOrdinals(formats[time], values_.data[time].GetType(), count, shape_.looks_ahead,
               moments_.data());
    open_.clear();
    for (uint32_t row = 0; row < count; ++row) {
      best_[row] = {INT64_MIN, 0};
      if (!shape_.strict || !__builtin_sub_overflow(moments_[row], 1, &moments_[row]))
        open_.push_back(row);
    }
    for (const duck::UnifiedVectorFormat& format : std::span(formats.get(), time + 1)) {
      if (format.validity.AllValid()) continue;
      std::erase_if(open_, [&](uint32_t row) {
        return !format.validity.RowIsValid(format.sel->get_index(row));
      });
    }
    for (const uint32_t row : open_) {
      std::vector<Rank>& known = keys_[row_keys_[row]].values;
      for (size_t i = known.size(); i < time; ++i)
        known.push_back(Ranking().Of(
            BoundAt(values_.data[i].GetType(), formats[i], formats[i].sel->get_index(row))));
    }
  }

  // Leaves open the rows that a moment of at most `last` could match better.
  void CloseRows(int64_t last) {
    std::erase_if(open_, [&](uint32_t row) { return best_[row].first > last; });
    open_keys_.clear();
    ++listings_;
    for (const uint32_t row : open_) {
      Key& key = keys_[row_keys_[row]];
      if (std::exchange(key.listed_at, listings_) != listings_) {
        open_keys_.push_back(row_keys_[row]);
        key.latest = INT64_MIN;
        key.worst = INT64_MAX;
      }
      key.latest = std::max(key.latest, moments_[row]);
      key.worst = std::min(key.worst, best_[row].first);
    }
  }

  void Search(const Part& part, const AsofBlocks::Loaded& loaded) {
    found_.clear();
    const int64_t* all_times = loaded.block.keys.first().As<int64_t>();
    const bool ahead = shape_.looks_ahead;
    const uint32_t precedence = ahead ? ~part.number : part.number + 1;
    for (const uint32_t row : open_) {
      Key& key = keys_[row_keys_[row]];
      const auto [begin, end] = loaded.RunOf(key.number);
      if (begin == end || moments_[row] < part.first) continue;
      const std::span times(all_times + begin, all_times + end);
      // Looking ahead, the match is the first row that is not before the time.
      if (ahead && moments_[row] == INT64_MAX) {
        key.hint = 0;
      } else {
        key.hint = CountUpTo(times, ahead ? ~moments_[row] - 1 : moments_[row], key.hint);
      }
      if (key.hint == (ahead ? times.size() : 0)) continue;
      const uint32_t match = ahead ? key.hint : key.hint - 1;
      const std::pair merit(ahead ? ~times[match] : times[match], precedence);
      if (merit < best_[row]) continue;
      best_[row] = merit;
      found_.emplace_back(row, begin + match);
    }
  }

  void Copy(const Column& column, duck::Vector& out) const {
    const FlatValues values = column.From();
    duck::ValidityMask& valid = duck::FlatVector::Validity(out);
    if (values.nulls != nullptr || !valid.AllValid()) {
      for (const auto& [row, match] : found_) valid.Set(row, !values.IsNull(match));
    }
    const auto copy = [&]<typename T>(T) {
      T* to = reinterpret_cast<T*>(out.GetData());
      for (const auto& [row, match] : found_)
        std::memcpy(to + row, values.As<T>() + match, sizeof(T));
    };
    switch (duck::GetTypeIdSize(out.GetType().InternalType())) {
      case 1:
        return copy(uint8_t{});
      case 2:
        return copy(uint16_t{});
      case 4:
        return copy(uint32_t{});
      case 8:
        return copy(uint64_t{});
      default:
        copy(std::array<uint64_t, 2>{});
    }
    if (!column.is_text()) return;
    auto* texts = duck::FlatVector::GetData<duck::string_t>(out);
    for (const auto& [row, match] : found_)
      texts[row] = duck::StringVector::AddStringOrBlob(out, texts[row]);
  }

  const AsofShape& shape_;
  AsofBlocks& right_;
  std::unique_ptr<Parts::Reader> reader_;
  BlockBuilder builder_;
  duck::ExpressionExecutor executor_;
  DataChunk values_;
  Grouper grouper_;
  std::vector<Key> keys_;  // by the grouper's numbers
  ByRow<uint32_t> row_keys_{};
  ByRow<int64_t> moments_{};
  ByRow<std::pair<int64_t, uint32_t>> best_;  // a moment, and a part's precedence or 0 for no match
  std::vector<uint32_t> open_;                // the rows that may yet find a better match
  std::vector<uint32_t> open_keys_;
  uint64_t listings_ = 0;
  std::vector<std::pair<uint32_t, uint32_t>> found_;  // rows, and their matches in the last part
};

class PhysicalStreamedAsof : public PassingOperator {
 public:
  PhysicalStreamedAsof(duck::PhysicalPlan& plan, duck::PhysicalOperator& left,
                       duck::PhysicalOperator& right, AsofShape shape)
      : PassingOperator(plan, shape.types, left), shape_(std::move(shape)) {
    children.push_back(right);
    right_.groups = std::move(shape_.right_values);
    right_.order.emplace_back(duck::OrderType::ASCENDING, duck::OrderByNullType::NULLS_LAST,
                              std::move(right_.groups.back()));
    right_.groups.pop_back();
    for (const duck::idx_t column : shape_.right_columns)
      right_.values.push_back(Reference(right.types[column], column));
  }

  std::string GetName() const override { return "STREAMED_ASOF_JOIN"; }
  std::optional<size_t> InputColumn(size_t column) const override {
    if (column >= shape_.left_columns.size()) return std::nullopt;
    return shape_.left_columns[column];
  }
  duck::vector<duck::const_reference<PhysicalOperator>> GetSources() const override {
    return children[0].get().GetSources();
  }
  void BuildPipelines(duck::Pipeline& current, duck::MetaPipeline& group) override {
    op_state.reset();
    group.GetState().AddPipelineOperator(current, *this);
    children[0].get().BuildPipelines(current, group);
  }

  duck::unique_ptr<duck::GlobalOperatorState> GetGlobalOperatorState(
      duck::ClientContext& context) const override {
    return duck::make_uniq<Right>(context, *this);
  }
  duck::unique_ptr<duck::OperatorState> GetOperatorState(duck::ExecutionContext&) const override {
    return duck::make_uniq<Thread>();
  }

  duck::OperatorResultType Execute(duck::ExecutionContext& context, DataChunk& rows, DataChunk& out,
                                   duck::GlobalOperatorState& shared,
                                   duck::OperatorState& state) const override {
    std::unique_ptr<Matcher>& matcher = state.Cast<Thread>().matcher;
    LACUNA_CHECK(shared.Cast<Right>().started.load());
    if (!matcher)
      matcher =
          std::make_unique<Matcher>(context.client, shape_, right_, shared.Cast<Right>().blocks);
    const std::span<duck::Vector> matched = std::span(out.data).subspan(shape_.left_columns.size());
    matcher->Match(rows, matched);
    for (size_t i = 0; const duck::idx_t column : shape_.left_columns)
      out.data[i++].Reference(rows.data[column]);
    duck::SelectionVector kept(rows.size());
    size_t count = 0;
    for (size_t row = 0; row < rows.size(); ++row) {
      if (!matcher->HasMatch(row)) {
        for (duck::Vector& column : matched) duck::FlatVector::SetNull(column, row, true);
        if (!shape_.keeps_unmatched) continue;
      }
      kept.set_index(count++, row);
    }
    out.SetCardinality(rows.size());
    if (count < rows.size()) out.Slice(kept, count);
    return duck::OperatorResultType::NEED_MORE_INPUT;
  }

 private:
  struct Right : duck::GlobalOperatorState {
    Right(duck::ClientContext& context, const PhysicalStreamedAsof& join)
        : blocks(context, join.right_, PartsOf(context, join.children[1]),
                 join.shape_.looks_ahead) {
      started.store(true);
    }
    AsofBlocks blocks;
    // The engine's task queue hands it to the threads. This shows that order to the sanitizer.
    std::atomic<bool> started = false;
  };
  struct Thread : duck::OperatorState {
    std::unique_ptr<Matcher> matcher;
  };

  AsofShape shape_;
  BlockShape right_;
};

}  // namespace

duck::PhysicalOperator& PlanStreamedAsof(duck::PhysicalPlanGenerator& planner,
                                         duck::PhysicalOperator& left,
                                         duck::PhysicalOperator& right, AsofShape shape) {
  return planner.Make<PhysicalStreamedAsof>(left, right, std::move(shape));
}

}  // namespace lacuna::query
