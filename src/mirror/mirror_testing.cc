#include "mirror/mirror_testing.h"

#include <algorithm>

#include "format/excerpt.h"

namespace lacuna::mirror {
namespace {

Status ReadAndCompare(Admission& admission, const std::string& table, const format::TestFile& file,
                      uint32_t index) {
  const std::string expected = file.ChunkBytes(index);
  std::string bytes(expected.size(), '\0');
  LACUNA_TRY(admission.Read(table, *file.footer, index, bytes));
  LACUNA_CHECK(bytes == expected);
  return {};
}

}  // namespace

format::FileChunks Wish::ToChunks(const std::string& table) const {
  format::FileChunks needed = file->AllChunks(table);
  if (!chunks.empty()) needed.chunks = chunks;
  if (by_column) needed.footer = format::CutExcerptOfChunks(needed.footer, needed.chunks);
  return needed;
}

Result<ChunkCount> Supply(Admission& admission, std::span<const Wish> wishes) {
  ChunkCount fetched;
  for (const format::FileChunks& wanted : admission.Wanted()) {
    const auto wish = std::ranges::find(wishes, wanted.footer->id(),
                                        [](const Wish& of) { return of.file->footer->id(); });
    for (const uint32_t index : wanted.chunks) {
      const format::VerifiedChunk chunk = wish->file->Verified(index);
      LACUNA_TRY(admission.Write(wish->by_column ? chunk.As(wanted.footer, index).value() : chunk));
      fetched.Add(wanted.footer->chunk_range(index).length);
    }
  }
  return fetched;
}

Result<ChunkCount> RunQuery(Mirror& mirror, const std::string& table,
                            std::span<const Wish> wishes) {
  std::vector<format::FileChunks> needed;
  for (const Wish& wish : wishes) needed.push_back(wish.ToChunks(table));
  LACUNA_ASSIGN(const auto admission, mirror.Begin(needed));
  LACUNA_ASSIGN(ChunkCount fetched, Supply(*admission, wishes));
  LACUNA_TRY(admission->Commit());
  for (size_t i = 0; i < wishes.size(); ++i) {
    for (const uint32_t index : needed[i].chunks) {
      if (ReadAndCompare(*admission, table, *wishes[i].file, index).ok()) continue;
      LACUNA_ASSIGN(const ChunkCount again, Supply(*admission, wishes));
      fetched += again;
      LACUNA_TRY(admission->Commit());
      LACUNA_TRY(ReadAndCompare(*admission, table, *wishes[i].file, index));
    }
  }
  return fetched;
}

Result<format::Root> TestVersions::Newest(const std::string& table) {
  if (table != table_.name) {
    return Fail(Code::kNotFound, Reason::kNoSuchTable, "no table {}", table);
  }
  format::Root newest = table_.roots.back();
  if (after_newest) after_newest();
  return newest;
}

Result<std::vector<format::PagePtr>> TestVersions::Pages(const std::string& /*table*/,
                                                         std::span<const Digest> ids) {
  return table_.pages.Load(ids);
}

Result<std::vector<format::FooterPtr>> TestVersions::Footers(
    const std::string& /*table*/, std::span<const format::FileEntry> files,
    std::span<const std::string> columns) {
  footers_given += files.size();
  std::vector<format::FooterPtr> footers;
  for (const format::FileEntry& file : files) {
    footers.push_back(format::CutExcerpt(table_.files.at(file.id).footer, columns));
  }
  return footers;
}

uint64_t AllocatedBytes(FileSystem& file_system, const Path& folder) {
  const Result<FileInfo> info = file_system.Stat(folder);
  if (!info.ok()) return 0;
  uint64_t bytes = info->allocated_bytes;
  if (!info->is_directory) return bytes;
  for (const std::string& name : file_system.List(folder).value()) {
    bytes += AllocatedBytes(file_system, folder / name);
  }
  return bytes;
}

}  // namespace lacuna::mirror
