#include "query/reuse/partial.h"

#include <algorithm>
#include <span>
#include <vector>

#include "base/bytes.h"
#include "base/result.h"

// A partial is its number of groups, and then batches. A batch is its size, each aggregate's
// states, and each column of its keys, padded so that the next one's states are aligned.

namespace lacuna::query {
namespace {

using duck::FlatVector;
using duck::idx_t;

constexpr size_t kAlignment = 8;

size_t Padding(size_t size) { return (kAlignment - (size % kAlignment)) % kAlignment; }

// The vector is flat, and its nulls are zeros. A text that is too long to lie in its value follows
// the values, and its value has no address.
void WriteColumn(duck::Vector& values, idx_t count, ByteWriter& out) {
  const duck::ValidityMask& valid = FlatVector::Validity(values);
  out.U8(valid.AllValid() ? 0 : 1);
  for (idx_t row = 0; !valid.AllValid() && row < count; ++row)
    out.U8(valid.RowIsValid(row) ? 0 : 1);
  const duck::PhysicalType type = values.GetType().InternalType();
  std::string long_texts;
  if (type == duck::PhysicalType::VARCHAR) {
    for (duck::string_t& text : std::span(FlatVector::GetData<duck::string_t>(values), count)) {
      if (text.IsInlined()) continue;
      long_texts.append(text.GetData(), text.GetSize());
      text.SetPointer(nullptr);
    }
  }
  out.Raw({duck::const_char_ptr_cast(values.GetData()), count * duck::GetTypeIdSize(type)});
  out.Raw(long_texts);
}

// Long texts point into the input.
void ReadColumn(ByteReader& in, idx_t count, duck::Vector& values) {
  const std::string_view nulls = in.Raw(in.U8() != 0 ? count : 0);
  for (idx_t row = 0; row < nulls.size(); ++row) {
    if (nulls[row] != 0) FlatVector::SetNull(values, row, true);
  }
  const duck::PhysicalType type = values.GetType().InternalType();
  std::ranges::copy(in.Raw(count * duck::GetTypeIdSize(type)),
                    duck::char_ptr_cast(values.GetData()));
  if (type != duck::PhysicalType::VARCHAR || !in.ok()) return;
  for (duck::string_t& text : std::span(FlatVector::GetData<duck::string_t>(values), count)) {
    // The engine only reads it.
    if (!text.IsInlined()) text.SetPointer(const_cast<char*>(in.Raw(text.GetSize()).data()));
  }
}

std::vector<GroupCall> CallsOf(const Recipe& recipe) {
  std::vector<GroupCall> calls;
  auto input = recipe.inputs.begin();
  for (const auto& aggregate : recipe.aggregates) {
    GroupCall& call = calls.emplace_back(aggregate.get());
    while (call.arguments.size() < aggregate->children.size())
      call.arguments.push_back((input++)->get());
  }
  for (GroupCall& call : calls) {
    if (call.aggregate->filter) call.filter = (input++)->get();
  }
  return calls;
}

}  // namespace

uint64_t GroupsIn(const std::string& partial) { return ByteReader(partial).U64(); }

Accumulator::Accumulator(duck::ClientContext& context, const Recipe& recipe)
    : context_(context),
      recipe_(recipe),
      table_(context, {recipe.groups.data(), recipe.grouped ? recipe.groups.size() : 0},
             CallsOf(recipe)) {
  if (recipe.grouped) keys_.Initialize(context, TypesOf(recipe.groups));
}

template <typename Visit>
void Accumulator::ForEachBatch(const std::string& partial, const Visit& visit) {
  std::vector<duck::const_data_ptr_t> states;
  ByteReader in(partial);
  for (in.U64(); !in.rest().empty(); states.clear()) {
    const uint64_t count = in.U64();
    LACUNA_CHECK(count <= STANDARD_VECTOR_SIZE);
    for (const auto& tally : table_.tallies())
      states.push_back(
          reinterpret_cast<duck::const_data_ptr_t>(in.Raw(count * tally->width()).data()));
    keys_.Reset();
    keys_.SetCardinality(count);
    for (duck::Vector& column : keys_.data) ReadColumn(in, count, column);
    in.Raw(Padding(partial.size() - in.rest().size()));
    LACUNA_CHECK(in.ok());
    visit(std::span(states));
  }
}

void Accumulator::Merge(const std::string& partial) {
  ForEachBatch(partial, [&](auto states) { table_.Merge(keys_, states); });
}

std::string Accumulator::Finish() {
  // The keys go first, so that the states, which are most of it, are copied only once.
  std::vector<std::string> keys;
  size_t bytes = sizeof(uint64_t);
  for (size_t first = 0; first < groups(); first += STANDARD_VECTOR_SIZE) {
    keys_.Reset();
    table_.CopyKeys(first, keys_);
    ByteWriter out;
    for (duck::Vector& column : keys_.data) WriteColumn(column, keys_.size(), out);
    out.Raw(std::string(Padding(out.size()), '\0'));
    bytes += sizeof(uint64_t) + keys.emplace_back(out.Take()).size();
  }
  for (const auto& tally : table_.tallies()) bytes += groups() * tally->width();
  std::string partial;
  partial.reserve(bytes);
  const auto append = [&](const void* data, size_t size) {
    partial.append(static_cast<const char*>(data), size);
  };
  const uint64_t all = groups();
  append(&all, sizeof all);
  for (uint64_t first = 0; const std::string& batch_keys : keys) {
    const uint64_t count = std::min<uint64_t>(all - first, STANDARD_VECTOR_SIZE);
    append(&count, sizeof count);
    for (const auto& tally : table_.tallies())
      append(tally->Finish() + (first * tally->width()), count * tally->width());
    partial += batch_keys;
    first += count;
  }
  return partial;
}

duck::unique_ptr<duck::ColumnDataCollection> Accumulator::Finalize(const std::string& partial) {
  duck::vector<duck::LogicalType> types = keys_.GetTypes();
  for (const auto& aggregate : recipe_.aggregates) types.push_back(aggregate->return_type);
  auto result = duck::make_uniq<duck::ColumnDataCollection>(context_, types);
  duck::DataChunk batch;
  batch.Initialize(context_, types);
  ForEachBatch(partial, [&](auto states) {
    batch.Reset();
    batch.SetCardinality(keys_.size());
    auto column = batch.data.begin();
    for (duck::Vector& key : keys_.data) (column++)->Reference(key);
    for (size_t i = 0; i < states.size(); ++i)
      table_.tallies()[i]->Finalize(states[i], batch.size(), *column++);
    result->Append(batch);
  });
  return result;
}

}  // namespace lacuna::query
