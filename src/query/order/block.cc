#include "query/order/block.h"

#include <algorithm>
#include <numeric>
#include <utility>

namespace lacuna::query {
namespace {

constexpr uint64_t kTextBytes = 24;
constexpr uint64_t kNestedBytes = 128;

// Rows that are a little late, or all backwards, don't count.
bool IsShuffled(const KeyColumns& keys, size_t begin, size_t end) {
  constexpr size_t kSteps = 32;
  const size_t step = (end - begin - 1) / kSteps;
  size_t rises = 0;
  size_t falls = 0;
  for (size_t i = 0; i < kSteps && step > 0; ++i) {
    const auto order = keys.Compare(begin + (i * step), keys, begin + ((i + 1) * step));
    rises += order < 0 ? 1 : 0;
    falls += order > 0 ? 1 : 0;
  }
  return std::min(rises, falls) >= kSteps / 8;
}

}  // namespace

uint64_t GuessBytes(const duck::LogicalType& type) {
  if (duck::TypeIsConstantSize(type.InternalType()))
    return duck::GetTypeIdSize(type.InternalType());
  return IsFlat(type) ? kTextBytes : kNestedBytes;
}

uint64_t BlockShape::RowBytes() const {
  uint64_t bytes = 0;
  for (const auto& key : order)
    bytes += std::max(GuessBytes(key.expression->return_type), sizeof(int64_t));
  for (const ExpressionPtr& value : values) bytes += GuessBytes(value->return_type);
  return bytes;
}

Block::Block(duck::Allocator& allocator, const BlockShape& shape) : keys(allocator, shape.order) {
  for (const ExpressionPtr& value : shape.values)
    values.emplace_back(allocator, value->return_type);
}

uint64_t Block::bytes() const {
  uint64_t total = keys.bytes();
  for (const Column& column : values) total += column.bytes();
  return total;
}

void Block::ShedText() {
  keys.ShedText();
  for (Column& column : values) column.ShedText();
}

void Block::Reserve(size_t rows) {
  keys.Reserve(rows);
  for (Column& column : values) column.Reserve(rows);
}

void Block::AppendFrom(const Block& other, size_t begin, size_t end) {
  keys.AppendFrom(other.keys, begin, end);
  for (size_t i = 0; i < values.size(); ++i) values[i].AppendFrom(other.values[i], begin, end);
}

void Block::Arrange(std::span<const uint32_t> rows) {
  keys.Arrange(rows);
  for (Column& column : values) column.Arrange(rows);
}

RowList AllRows(duck::Allocator& allocator, size_t count) {
  RowList all(allocator, count);
  std::iota(all.rows().begin(), all.rows().end(), 0);
  return all;
}

RowList Inverse(duck::Allocator& allocator, std::span<const uint32_t> order) {
  RowList places(allocator, order.size());
  for (uint32_t place = 0; const uint32_t row : order) places.rows()[row] = place++;
  return places;
}

BlockBuilder::BlockBuilder(duck::ClientContext& context, const BlockShape& shape)
    : allocator_(duck::BufferAllocator::Get(context)),
      shape_(shape),
      executor_(context),
      grouper_(shape.groups.size()),
      block_(allocator_, shape) {
  for (const ExpressionPtr& group : shape.groups) executor_.AddExpression(*group);
  for (const auto& key : shape.order) executor_.AddExpression(*key.expression);
  for (const ExpressionPtr& value : shape.values) executor_.AddExpression(*value);
  duck::vector<duck::LogicalType> types;
  for (const duck::Expression* one : executor_.expressions) types.push_back(one->return_type);
  computed_.Initialize(allocator_, types);
}

void BlockBuilder::Add(duck::DataChunk& rows) {
  const size_t count = rows.size();
  computed_.Reset();
  executor_.Execute(rows, computed_);
  // The first rows show what share a filter leaves.
  if (size() == 0) block_.Reserve(expected_rows_ * count / STANDARD_VECTOR_SIZE);
  std::span<duck::Vector> vectors(computed_.data);
  if (!shape_.groups.empty()) {
    groups_.resize(size() + count);
    grouper_.Number(vectors, std::span(groups_).last(count));
  }
  vectors = vectors.subspan(shape_.groups.size());
  block_.keys.Append(vectors, count);
  vectors = vectors.subspan(shape_.order.size());
  for (size_t i = 0; i < vectors.size(); ++i) block_.values[i].Append(vectors[i], count);
}

Block BlockBuilder::Take() {
  grouper_.Clear();
  groups_.clear();
  return std::exchange(block_, Block(allocator_, shape_));
}

GroupedBlock BlockBuilder::TakeGrouped() {
  GroupedBlock made = {.groups = grouper_.keys()};
  if (std::ranges::is_sorted(groups_)) {
    for (uint32_t group = 0; group < made.groups.size(); ++group)
      made.starts.push_back(
          static_cast<uint32_t>(std::ranges::lower_bound(groups_, group) - groups_.begin()));
    made.starts.push_back(static_cast<uint32_t>(size()));
  } else {
    made.arrivals = RowList(allocator_, size());
    made.starts = ListByGroup(groups_, made.groups.size(), made.arrivals.rows());
    block_.Arrange(made.arrivals.rows());
  }
  RowList sorted;
  for (size_t group = 0; group < made.groups.size(); ++group) {
    const uint32_t begin = made.starts[group];
    const uint32_t end = made.starts[group + 1];
    if (block_.keys.EndOfRun(begin, end) == end) continue;
    if (IsShuffled(block_.keys, begin, end))
      made.shuffled_rows = std::max<size_t>(made.shuffled_rows, end - begin);
    if (sorted.rows().empty()) sorted = AllRows(allocator_, size());
    block_.keys.Sort(sorted.rows().subspan(begin, end - begin));
  }
  if (!sorted.rows().empty()) {
    block_.Arrange(sorted.rows());
    if (!made.arrivals.rows().empty()) {
      for (uint32_t& row : sorted.rows()) row = made.arrivals.rows()[row];
    }
    made.arrivals = std::move(sorted);
  }
  made.block = Take();
  return made;
}

}  // namespace lacuna::query
