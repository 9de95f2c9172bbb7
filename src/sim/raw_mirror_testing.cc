#include "sim/raw_mirror_testing.h"

#include <algorithm>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/sqlite.h"
#include "format/outline.h"
#include "mirror/store/presence_schema.h"
#include "sim/contents.h"

namespace lacuna::sim {
namespace {

struct Row {
  std::string table;
  Digest id;
  std::string map;
  std::string excerpt;
  uint64_t footer_size = 0;
  std::string window;
};

// The bytes of the file's own sparse file, or those of its window.
Result<std::string> ReadBytes(FileSystem& disk, const Path& folder, const Row& row,
                              uint64_t file_size, Path& path) {
  path = folder / "mirror" / (row.table + "." + row.id.Hex());
  if (row.window.empty()) return disk.ReadFile(path);
  ByteReader in(row.window);
  path.replace_filename(std::format("{}.{:016x}.segment", row.table, in.U64()));
  const uint64_t offset = in.Varint();
  const std::string_view checked = std::string_view(row.window).substr(0, row.window.size() - 8);
  LACUNA_CHECK(offset % kBlockBytes == 0 && in.U64() == FastHash(checked, row.id.Prefix()));
  LACUNA_ASSIGN(const auto segment, disk.Open(path, OpenMode::kRead));
  return segment->ReadString(offset, file_size);
}

Status CheckFile(FileSystem& disk, const Path& folder, const Row& row,
                 const format::TestFile& source, RawMirror& raw) {
  const format::Footer& footer = *source.footer;
  Path path;
  const Result<std::string> bytes = ReadBytes(disk, folder, row, footer.file_size(), path);
  const bool marked = row.footer_size != footer.size();
  const std::string end = marked ? std::string(row.id.view()) + "LMK1" : footer.bytes();
  const std::string expected = source.bytes.substr(0, source.bytes.size() - end.size()) + end;
  std::set<uint64_t> blocks;
  const auto check = [&](format::ByteRange range, const Digest& hash) -> Status {
    if (!bytes.ok()) {
      return Fail(Code::kCorrupt, Reason::Named("file_gone"), "{} has bytes held, and is gone",
                  path.string());
    }
    if (bytes->size() < range.end() ||
        bytes->compare(range.offset, range.length, expected, range.offset, range.length) != 0) {
      return Fail(Code::kCorrupt, Reason::Named("bit_without_bytes"),
                  "{} is held at byte {}, with wrong bytes", path.string(), range.offset);
    }
    for (uint64_t block = range.offset / kBlockBytes; block * kBlockBytes < range.end(); ++block) {
      blocks.insert(block);
    }
    raw.held.insert(hash);
    return {};
  };
  if (!marked || row.map.find_first_not_of('\0') < (footer.chunk_count() + 7) / 8) {
    LACUNA_TRY(check({footer.file_size() - end.size(), end.size()}, row.id));
  }
  raw.held.insert(row.id);
  LACUNA_ASSIGN(const format::FooterPtr excerpt, format::ParseExcerpt(row.excerpt, row.id));
  for (const format::FileColumn& column : (marked ? *excerpt : footer).columns()) {
    raw.held.insert(format::ProofName(row.id, {&column.name, 1}));
  }
  for (uint32_t index = 0; index < footer.chunk_count(); ++index) {
    if ((static_cast<uint8_t>(row.map.at(index / 8)) & (1U << (index % 8))) == 0) continue;
    LACUNA_TRY(check(footer.chunk_range(index), footer.chunk(index).sha256));
    if (!excerpt->ColumnOf(index) || excerpt->chunk(index) != footer.chunk(index)) {
      return Fail(Code::kCorrupt, Reason::Named("bit_without_excerpt"),
                  "chunk {} of {} is held, and is not in its excerpt", index, path.string());
    }
  }
  raw.needed_bytes += blocks.size() * kBlockBytes;
  return {};
}

}  // namespace

Result<std::unique_ptr<Database>> OpenRawPresence(FileSystem& disk, const Path& folder) {
  const auto open = [&](int format) {
    return Database::Open(disk, folder / "presence.db", format, mirror::kPresenceSchema);
  };
  auto database = open(mirror::kPresenceFormatVersion);
  if (database.ok() || database.error().code != Code::kInvalid) return database;
  return open(mirror::kPresenceFormatWithSegments);
}

Result<RawMirror> ReadRawMirror(FileSystem& disk, const Path& folder,
                                std::span<const format::TestFile> files) {
  RawMirror raw;
  if (!disk.Stat(folder / "presence.db").ok()) return raw;
  LACUNA_ASSIGN(const auto database, OpenRawPresence(disk, folder));
  std::vector<Row> rows;
  LACUNA_TRY(database->Query(
      "SELECT table_name, id, own.map, fixed.map, footer_size, fixed.heat FROM files "
      "JOIN maps AS own USING (key) LEFT JOIN maps AS fixed ON fixed.key = -files.key",
      [&](const SqlRow& row) {
        rows.push_back({std::string(row.Bytes(0)), row.Hash(1), std::string(row.Bytes(2)),
                        std::string(row.Bytes(3)), row.Uint(4), std::string(row.Bytes(5))});
      }));
  LACUNA_TRY(database->Query("SELECT bytes FROM pages",
                             [&](const SqlRow& row) { raw.held.insert(Sha256(row.Bytes(0))); }));
  size_t map_rows = 0;
  LACUNA_TRY(database->Query("SELECT 1 FROM maps", [&](const SqlRow&) { ++map_rows; }));
  if (map_rows > 2 * rows.size()) {
    return Fail(Code::kCorrupt, Reason::Named("space_leaked"), "an excerpt has outlasted its file");
  }
  for (const Row& row : rows) {
    const auto source = std::ranges::find(
        files, row.id, [](const format::TestFile& file) { return file.footer->id(); });
    if (source == files.end()) {
      return Fail(Code::kCorrupt, Reason::Named("unknown_file"), "a row names no file");
    }
    LACUNA_TRY(CheckFile(disk, folder, row, *source, raw));
  }
  return raw;
}

}  // namespace lacuna::sim
