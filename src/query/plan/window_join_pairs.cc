#include "query/plan/window_join_pairs.h"

#include <algorithm>

#include "duckdb/function/create_sort_key.hpp"

namespace lacuna::query {
namespace {

duck::OrderModifiers AnyOrder() {
  return {duck::OrderType::ASCENDING, duck::OrderByNullType::NULLS_LAST};
}

void Gather(const AsofIndex& index, size_t column, std::span<const AsofIndex::Entry* const> entries,
            duck::Vector& out) {
  if (!out.GetType().IsNested()) return index.Gather(column, entries, out);
  duck::Vector keys(duck::LogicalType::BLOB, entries.size());
  index.Gather(column, entries, keys);
  for (size_t row = 0; row < entries.size(); ++row) {
    if (entries[row] == nullptr) {
      duck::FlatVector::SetNull(out, row, true);
    } else {
      duck::CreateSortKeyHelpers::DecodeSortKey(
          duck::FlatVector::GetData<duck::string_t>(keys)[row], out, row, AnyOrder());
    }
  }
}

}  // namespace

duck::Vector AsIndexed(duck::Vector& column, size_t rows) {
  if (!column.GetType().IsNested()) return duck::Vector(column);
  duck::Vector keys(duck::LogicalType::BLOB, rows);
  duck::CreateSortKeyHelpers::CreateSortKey(column, rows, AnyOrder(), keys);
  return keys;
}

WindowPairs::WindowPairs(duck::ClientContext& context, const WindowJoinSpec& spec,
                         const AsofIndex& index)
    : spec_(spec), index_(index), condition_(context), entries_(STANDARD_VECTOR_SIZE) {
  if (!spec.pair_types.empty()) pairs.Initialize(context, spec.pair_types);
  if (spec.condition) condition_.AddExpression(*spec.condition);
}

void WindowPairs::Start(duck::DataChunk* left, std::span<const WindowPiece> pieces) {
  left_ = left;
  pieces_ = pieces;
  done_ = 0;
}

bool WindowPairs::Next() {
  while (!pieces_.empty()) {
    Fill();
    if (spec_.condition && entries_[0] != nullptr) Filter();
    if (pairs.size() > 0) return true;
  }
  return false;
}

void WindowPairs::Fill() {
  rows.Initialize(STANDARD_VECTOR_SIZE);
  duck::sel_t* const owners = rows.data();
  const AsofIndex::Entry** const entries = entries_.data();
  size_t count = 0;
  while (!pieces_.empty() && count < STANDARD_VECTOR_SIZE) {
    const WindowPiece piece = pieces_[0];
    const size_t size = std::max<size_t>(piece.entries.size(), 1);
    const size_t taken = std::min(size - done_, STANDARD_VECTOR_SIZE - count);
    const AsofIndex::Entry* const first = piece.entries.data() + done_;
    for (size_t i = 0; i < taken; ++i) {
      owners[count + i] = piece.row;
      entries[count + i] = first + i;
    }
    count += taken;
    done_ += taken;
    if (done_ < size) break;
    pieces_ = pieces_.subspan(1);
    done_ = 0;
  }
  pairs.Reset();
  const size_t lefts = spec_.left_columns.size();
  for (size_t i = 0; i < lefts && left_ != nullptr; ++i)
    pairs.data[i].Slice(left_->data[spec_.left_columns[i]], rows, count);
  for (size_t i = 0; i < spec_.right_columns.size(); ++i)
    Gather(index_, i, {entries, count}, pairs.data[lefts + i]);
  pairs.SetCardinality(count);
}

void WindowPairs::Filter() {
  duck::SelectionVector kept(pairs.size());
  const size_t count = condition_.SelectExpression(pairs, kept);
  if (count == pairs.size()) return;
  rows.Initialize(rows.Slice(kept, count));
  pairs.Slice(kept, count);
}

}  // namespace lacuna::query
