#include "mend/without_columns.h"

#include <algorithm>
#include <memory>
#include <utility>

#include "base/bytes.h"
#include "format/parquet/seal_record.h"
#include "mend/metadata.h"
#include "mend/patchwork.h"
#include "mend/reencode.h"

namespace lacuna::mend {
namespace {

constexpr std::string_view kOwnKeyPrefix = "lacuna.";

// A list that is empty says nothing of any column.
template <typename T>
void KeepOnly(std::span<const uint32_t> kept, std::vector<T>& by_column) {
  if (by_column.empty()) return;
  std::vector<T> rest;
  for (const uint32_t place : kept) rest.push_back(std::move(by_column.at(place)));
  by_column = std::move(rest);
}

format::FileFacts FactsOf(std::span<const uint32_t> kept, format::FileFacts facts) {
  KeepOnly(kept, facts.columns);
  KeepOnly(kept, facts.value_sets);
  for (auto& row_group : facts.bounds) KeepOnly(kept, row_group);
  for (auto& row_group : facts.digests) KeepOnly(kept, row_group);
  const std::vector<size_t> whole = std::exchange(facts.whole_columns, {});
  for (size_t i = 0; i < kept.size(); ++i) {
    if (std::ranges::binary_search(whole, kept[i])) facts.whole_columns.push_back(i);
  }
  return facts;
}

// The writer's entries of `old`, brought up to date with the columns that `rest` has.
Result<Entries> EntriesFor(const format::Footer& old, const format::Footer& rest) {
  std::vector<ColumnOrigin> columns;
  for (const format::FileColumn& column : rest.columns())
    columns.push_back({column.name, column.name, /*is_copied=*/true});
  LACUNA_ASSIGN(const Zones zones, ZonesIn(old.bytes(), columns));
  LACUNA_ASSIGN(Carried carried, CarryMetadata(old.bytes(), rest.bytes(), columns, zones));
  return std::move(carried.entries);
}

std::string EncodeNames(const std::set<std::string>& names) {
  if (names.empty()) return "";
  ByteWriter out;
  out.Varint(names.size());
  for (const std::string& name : names) out.String(name);
  return Base64Encode(out.view());
}

}  // namespace

std::set<std::string> LeftOutOf(const format::Footer& footer) {
  const std::string bytes = Base64Decode(FindKeyValue(footer, kLeftOutKey)).value_or("");
  std::set<std::string> names;
  ByteReader in(bytes);
  for (size_t left = in.Count(); left > 0; --left) names.emplace(in.String());
  return names;
}

std::string LeftOutEntry(std::span<const format::FooterPtr> inputs) {
  std::set<std::string> names;
  for (const format::FooterPtr& input : inputs) names.merge(LeftOutOf(*input));
  return EncodeNames(names);
}

Status LeaveOutColumns(const std::set<uint32_t>& places, const std::optional<Digest>& source,
                       format::SealedFile& file, format::FileFacts& facts) {
  const format::Footer& old = *file.footer;
  std::vector<uint32_t> kept;
  for (uint32_t place = 0; place < old.columns().size(); ++place) {
    if (!places.contains(place)) kept.push_back(place);
  }
  LACUNA_CHECK(!kept.empty());
  const std::vector<uint32_t> leaves = LeavesOf(old, kept);
  std::vector<Piece> pieces;
  for (uint32_t group = 0; group < old.row_group_count(); ++group) {
    for (const uint32_t leaf : leaves) {
      const format::Chunk chunk = old.chunk(old.chunk_index(group, leaf));
      pieces.push_back({{chunk.offset, chunk.length}, chunk.sha256, chunk.xxh3});
    }
  }
  format::FileFacts kept_facts = FactsOf(kept, facts);
  const auto rest = std::make_shared<Patchwork>(file.bytes, kept, nullptr, std::move(pieces));

  // The entries depend on the new schema, which a first footer without them gives.
  rest->WriteFooter(old, {});
  LACUNA_ASSIGN(const format::FooterPtr bare, rest->Seal(kept_facts));
  LACUNA_ASSIGN(const Entries entries, EntriesFor(old, *bare));
  std::vector<std::string> key_values;
  for (const format::Footer::KeyValue& pair : old.key_values()) {
    if (pair.key.starts_with(kOwnKeyPrefix) && pair.key != kSourceKey && pair.key != kLeftOutKey)
      key_values.emplace_back(pair.thrift);
  }
  for (const auto& [key, value] : entries) key_values.push_back(format::EncodeKeyValue(key, value));
  std::set<std::string> left_out = LeftOutOf(old);
  for (const uint32_t place : places) left_out.insert(old.columns()[place].name);
  key_values.push_back(format::EncodeKeyValue(kLeftOutKey, EncodeNames(left_out)));
  if (source) key_values.push_back(SourceEntry(*source, *bare));
  rest->WriteFooter(old, key_values);
  LACUNA_ASSIGN(format::FooterPtr footer, rest->Seal(kept_facts));
  file = {{rest->size(), std::bind_front(&Patchwork::Read, rest)}, std::move(footer)};
  facts = std::move(kept_facts);
  return {};
}

}  // namespace lacuna::mend
