#include "publish/export/live_files.h"

#include <algorithm>
#include <set>

#include "base/bytes.h"
#include "base/parallel.h"
#include "format/parquet/layout.h"
#include "publish/head/download.h"
#include "publish/merge/merge_files.h"

namespace lacuna::publish {

Status WriteSealed(const format::SealedFile& sealed, File& out) {
  uint64_t offset = 0;
  LACUNA_TRY(sealed.bytes.Stream(sealed.footer->footer_offset(), [&](std::string_view piece) {
    return out.Write(std::exchange(offset, offset + piece.size()), piece);
  }));
  return out.Write(offset, sealed.footer->bytes());
}

Path LiveFiles::PathOf(size_t file) const { return folder_ / std::format(".{}.erased", file); }

// Moved rows go with the file that they stand in, or else with the one before.
void LiveFiles::ShareOutSlices(const format::Root& root, bool keeps_folders) {
  std::map<size_t, size_t> exported;  // by place in the version
  std::map<FolderValues, std::set<size_t>> by_folders;
  std::vector<const std::set<size_t>*> neighbours;
  for (const format::FileEntry& file : files_) {
    const size_t place = listed_.places.at(file.name);
    exported[place] = neighbours.size();
    auto& same = by_folders[keeps_folders ? FolderValuesOf(root, file) : FolderValues()];
    same.insert(place);
    neighbours.push_back(&same);
  }
  std::map<const std::set<size_t>*, size_t> reached;
  std::vector<std::vector<Slice>> shares(files_.size());
  for (const Slice& slice : listed_.slices) {
    if (!exported.contains(slice.file)) continue;
    const std::set<size_t>& same = *neighbours[exported.at(slice.file)];
    size_t host = slice.file;
    if (const auto* move = slice.move)
      host =
          listed_.HostOf(*move).value_or(listed_.FileAt(std::max<uint64_t>(move->anchor, 1) - 1));
    const auto after = same.upper_bound(host);
    size_t& taker = reached[&same];
    taker = std::max(taker, after == same.begin() ? *after : *std::prev(after));
    shares[exported.at(taker)].push_back(slice);
  }
  for (const auto& [place, file] : exported) {
    uint64_t next = 0;
    const auto goes_on = [&](const Slice& slice) {
      return slice.file == place && std::exchange(next, slice.rows.end()) == slice.rows.first;
    };
    if (!std::ranges::all_of(shares[file], goes_on) || next != files_[file].live_rows())
      rewoven_[file].slices = std::move(shares[file]);
  }
}

Status LiveFiles::Prepare(const format::Root& root, bool keeps_folders, const Rewriter& rewrite) {
  if (root.tree.moves) {
    LACUNA_ASSIGN(listed_, ListedRows::Load(root.tree, table_));
    ShareOutSlices(root, keeps_folders);
    constexpr size_t kFamilyDigits = 24;
    ByteWriter sharing;
    sharing.Hash(*root.tree.moves);
    sharing.Hash(root.tree.files.value_or(Digest()));
    sharing.U8(keeps_folders ? 1 : 0);
    for (const format::FileEntry& file : files_) sharing.String(file.name);
    family_ = Sha256(sharing.view()).Hex().substr(0, kFamilyDigits);
  }
  uint64_t largest = 1;
  for (size_t i = 0; i < files_.size(); ++i) {
    if (!IsAsStored(i)) largest = std::max(largest, files_[i].size);
  }
  RowRemover remover(table_, workspace_);
  Weaver weaver(table_, root, listed_, rewrite, workspace_);
  const auto edit = [&](size_t i) -> Result<EditedFile> {
    if (!rewoven_.contains(i)) return remover.WithoutMarkedRows(files_[i]);
    auto& [slices, like] = rewoven_.at(i);
    LACUNA_ASSIGN(Woven woven, weaver.Weave(listed_.places.at(files_[i].name), slices));
    like = std::move(woven.like);
    return std::move(woven.file);
  };
  const size_t at_once = FilesAtOnce(files_.size(), 2 * largest, workspace_.jobs);
  return ParallelFor(files_.size(), at_once, [&](size_t i) -> Status {
    if (IsAsStored(i)) return {};
    const Result<EditedFile> edited = edit(i);
    if (!edited.ok()) return WithContext(files_[i].name, edited.error());
    LACUNA_ASSIGN(const auto out, PosixFileSystem().Open(PathOf(i), OpenMode::kCreate));
    return WriteSealed(edited->sealed, *out);
  });
}

const format::FileEntry& LiveFiles::EntryOf(size_t file) const {
  return rewoven_.contains(file) ? rewoven_.at(file).like : files_[file];
}

std::vector<format::FileEntry> LiveFiles::SourcesOf(size_t file) const {
  if (!rewoven_.contains(file)) return {};
  std::vector<format::FileEntry> sources = {files_[file]};
  std::set<size_t> seen = {listed_.places.at(files_[file].name)};
  for (const Slice& slice : rewoven_.at(file).slices) {
    if (seen.insert(slice.file).second) sources.push_back(listed_.files[slice.file]);
  }
  return sources;
}

Result<format::FooterPtr> LiveFiles::FooterOf(size_t file) const {
  if (IsAsStored(file)) {
    LACUNA_ASSIGN(const auto footers, table_.Footers(files_.subspan(file, 1)));
    return footers.front();
  }
  LACUNA_ASSIGN(const auto erased, PosixFileSystem().Open(PathOf(file), OpenMode::kRead));
  LACUNA_ASSIGN(const format::ByteSource bytes, format::ByteSource::Of(*erased));
  LACUNA_ASSIGN(std::string tail, format::ReadTail(bytes));
  return format::Footer::Parse(std::move(tail));
}

Status LiveFiles::Copy(size_t file, const format::FooterPtr& footer, File& out) const {
  if (IsAsStored(file)) return Download(table_, footer, out);
  LACUNA_ASSIGN(const auto erased, PosixFileSystem().Open(PathOf(file), OpenMode::kRead));
  LACUNA_ASSIGN(const format::ByteSource bytes, format::ByteSource::Of(*erased));
  return WriteSealed({bytes, footer}, out);
}

Status LiveFiles::Release(size_t file) const {
  return IsAsStored(file) ? Status() : PosixFileSystem().Remove(PathOf(file));
}

}  // namespace lacuna::publish
