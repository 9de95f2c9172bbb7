#include "format/root.h"

#include <algorithm>

#include "base/bytes.h"
#include "format/codec.h"
#include "format/magic.h"

namespace lacuna::format {
namespace {

constexpr Magic kMagic{"LCRT", 1, "root"};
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
  LACUNA_TRY(kMagic.Read(in));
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
  root.tree.summary = ReadSummary(in);
  root.tree.next_position = in.Varint();

  if (!in.done() || root.Encode() != bytes || !CheckTableName(root.table).ok() ||
      root.number == 0 || root.number > kVersionNumberMax || !HasDistinctIds(root.columns)) {
    return kMagic.Malformed();
  }
  return root;
}

Result<Root> Root::Parse(std::string_view bytes, const Token& token) {
  LACUNA_TRY(kMagic.CheckHash(bytes, token.root));
  LACUNA_ASSIGN(Root root, Parse(bytes));
  if (root.table != token.table || root.number != token.number) {
    return Fail(Code::kCorrupt, "wrong_root", "token {} has the hash of version {}@{}",
                token.ToString(), root.table, root.number);
  }
  return root;
}

std::string Root::Encode() const {
  ByteWriter out;
  kMagic.Write(out);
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
  WriteSummary(tree.summary, out);
  out.Varint(tree.next_position);
  return out.Take();
}

Token Root::token() const { return {table, number, Sha256(Encode())}; }

}  // namespace lacuna::format
