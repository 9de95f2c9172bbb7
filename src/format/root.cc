#include "format/root.h"

#include <algorithm>

#include "base/bytes.h"
#include "format/codec.h"
#include "format/magic.h"
#include "format/rules_since.h"

namespace lacuna::format {
namespace {

constexpr Magic kMagic{"LCRT", 5, "root"};
constexpr uint8_t kFormatWithMarks = 3;
constexpr uint8_t kFormatWithMoves = 4;
constexpr uint8_t kFormatOfUpgraded = 5;
constexpr size_t kColumnBytesMin = 5;

Column ReadColumn(ByteReader& in) {
  Column column;
  column.id = ReadVarint32(in);
  column.name = in.String();
  column.type = in.String();
  column.added_at = in.Varint();
  column.partition = in.U8() != 0;
  return column;
}

void WriteMap(const std::map<std::string, std::string>& map, ByteWriter& out) {
  out.Varint(map.size());
  for (const auto& [key, value] : map) {
    out.String(key);
    out.String(value);
  }
}

std::map<std::string, std::string> ReadMap(ByteReader& in) {
  std::map<std::string, std::string> map;
  for (size_t left = in.Count(2); left > 0; --left) {
    const std::string_view key = in.String();
    map.emplace(key, in.String());
  }
  return map;
}

// What format 2 appends to format 1.
std::string EncodeAdditions(const Root& root) {
  ByteWriter out;
  for (const Column& column : root.columns) {
    out.U8(column.type_chosen ? 1 : 0);
    out.Varint(column.stored_names.size());
    for (const StoredColumnName& stored : column.stored_names) {
      out.String(stored.name);
      out.Varint(stored.since);
      out.Varint(stored.until);
    }
  }
  out.Varint(root.dropped_columns.size());
  for (const std::string& name : root.dropped_columns) out.String(name);
  WriteMap(root.properties, out);
  WriteMap(root.remarks, out);
  return out.Take();
}

void ReadAdditions(ByteReader& in, Root& root) {
  for (Column& column : root.columns) {
    column.type_chosen = in.U8() != 0;
    column.stored_names.resize(in.Count(3));
    for (StoredColumnName& stored : column.stored_names) {
      stored = {std::string(in.String()), in.Varint(), in.Varint()};
    }
  }
  root.dropped_columns.resize(in.Count());
  for (std::string& name : root.dropped_columns) name = in.String();
  root.properties = ReadMap(in);
  root.remarks = ReadMap(in);
}

bool HasDistinctIds(const std::vector<Column>& columns) {
  std::vector<uint32_t> ids(columns.size());
  std::ranges::transform(columns, ids.begin(), &Column::id);
  std::ranges::sort(ids);
  return std::ranges::adjacent_find(ids) == ids.end();
}

}  // namespace

Result<Root> Root::Parse(std::string_view bytes) {
  if (bytes.size() > kRootBytesMax) return kMagic.Malformed();
  ByteReader in(bytes);
  LACUNA_ASSIGN(const uint8_t version, kMagic.Read(in));
  Root root;
  root.table = in.String();
  root.uuid = in.String();
  root.number = in.Varint();
  root.parent = ReadOptionalHash(in);
  root.time_unix_us = static_cast<int64_t>(in.U64());
  root.operation = in.String();
  root.commit_id = in.String();
  root.publisher = in.String();
  root.files_added = in.Varint();
  root.files_removed = in.Varint();
  root.columns.resize(in.Count(kColumnBytesMin));
  for (Column& column : root.columns) column = ReadColumn(in);
  root.next_column_id = ReadVarint32(in);
  root.tree.files = ReadOptionalHash(in);
  root.tree.names = ReadOptionalHash(in);
  root.tree.summary = ReadSummary(in, version >= kFormatWithMarks);
  root.tree.next_position = in.Varint();
  if (version > 1) ReadAdditions(in, root);
  if (version == kFormatWithMoves) root.tree.moves = in.Hash();
  if (version >= kFormatOfUpgraded) root.tree.moves = ReadOptionalHash(in);

  // A later column would take over such an id's bounds, and later files would read as null.
  const auto is_possible = [&](const Column& column) {
    return column.id < root.next_column_id && column.added_at <= root.number;
  };
  if (!in.done() || root.Encode() != bytes || !CheckTableName(root.table).ok() ||
      root.number == 0 || root.number > kVersionNumberMax || !HasDistinctIds(root.columns) ||
      !std::ranges::all_of(root.columns, is_possible)) {
    return kMagic.Malformed();
  }
  return root;
}

Result<Root> Root::Parse(std::string_view bytes, const Token& token) {
  LACUNA_TRY(kMagic.CheckHash(bytes, token.root));
  LACUNA_ASSIGN(Root root, Parse(bytes));
  if (root.table != token.table || root.number != token.number) {
    return Fail(Code::kCorrupt, Reason::kWrongRoot, "token {} has the hash of version {}@{}",
                token.ToString(), root.table, root.number);
  }
  return root;
}

std::string Root::Encode() const {
  // The lowest format that can say it all, so that a release refuses only what it would misread.
  const std::string additions = EncodeAdditions(*this);
  const bool plain = additions.find_first_not_of('\0') == std::string::npos;
  uint8_t version = plain ? 1 : 2;
  if (tree.summary.marked_rows > 0) version = kFormatWithMarks;
  if (tree.moves) version = kFormatWithMoves;
  if (RulesSince(*this)) version = kFormatOfUpgraded;
  ByteWriter out;
  kMagic.Write(out, version);
  out.String(table);
  out.String(uuid);
  out.Varint(number);
  WriteOptionalHash(parent, out);
  out.U64(static_cast<uint64_t>(time_unix_us));
  out.String(operation);
  out.String(commit_id);
  out.String(publisher);
  out.Varint(files_added);
  out.Varint(files_removed);
  out.Varint(columns.size());
  for (const Column& column : columns) {
    out.Varint(column.id);
    out.String(column.name);
    out.String(column.type);
    out.Varint(column.added_at);
    out.U8(column.partition ? 1 : 0);
  }
  out.Varint(next_column_id);
  WriteOptionalHash(tree.files, out);
  WriteOptionalHash(tree.names, out);
  WriteSummary(tree.summary, version >= kFormatWithMarks, out);
  out.Varint(tree.next_position);
  if (version > 1) out.Raw(additions);
  if (version >= kFormatOfUpgraded) {
    WriteOptionalHash(tree.moves, out);
  } else if (tree.moves) {
    out.Hash(*tree.moves);
  }
  return out.Take();
}

Token Root::token() const { return {table, number, Sha256(Encode())}; }

}  // namespace lacuna::format
