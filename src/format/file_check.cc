#include "format/file_check.h"

#include <algorithm>

#include "format/parquet/layout.h"
#include "format/parquet/range_hasher.h"

namespace lacuna::format {
namespace {

Error Damaged(const Footer& footer, std::string_view cause) {
  return Fail(Code::kCorrupt, "hash_mismatch", "file {} is damaged: {}", footer.id().Hex(), cause);
}

Error WrongSize(const Footer& footer, uint64_t size) {
  return Damaged(footer, std::format("it has {} bytes and not {}", size, footer.file_size()));
}

std::vector<ByteRange> ChunkRanges(const Footer& footer) {
  std::vector<ByteRange> ranges(footer.chunk_count());
  for (uint32_t index = 0; index < ranges.size(); ++index)
    ranges[index] = footer.chunk_range(index);
  return ranges;
}

}  // namespace

Result<FooterPtr> ReadFooter(const ByteSource& file, const Digest& id) {
  Result<std::string> tail = ReadTail(file);
  if (!tail.ok()) return AsDamage(tail.error());
  LACUNA_ASSIGN(FooterPtr footer, Footer::Parse(*std::move(tail), id));
  if (footer->file_size() != file.size) return WrongSize(*footer, file.size);
  return footer;
}

Result<FooterPtr> CheckFile(const ByteSource& file, const Digest& id) {
  LACUNA_ASSIGN(FooterPtr footer, ReadFooter(file, id));
  FileChecker checker(footer);
  LACUNA_TRY(file.Stream(footer->footer_offset(),
                         [&](std::string_view piece) { return checker.Update(piece); }));
  LACUNA_TRY(checker.Update(footer->bytes()));
  LACUNA_TRY(checker.Finish());
  return footer;
}

struct FileChecker::State {
  FooterPtr footer;
  RangeHasher hasher;
  uint64_t position = 0;
  bool footer_differs = false;
};

FileChecker::FileChecker(FooterPtr footer) {
  RangeHasher hasher(ChunkRanges(*footer));
  state_ = std::make_unique<State>(State{std::move(footer), std::move(hasher)});
}

FileChecker::FileChecker(FileChecker&&) noexcept = default;
FileChecker& FileChecker::operator=(FileChecker&&) noexcept = default;
FileChecker::~FileChecker() = default;

Status FileChecker::Update(std::string_view piece) {
  const Footer& footer = *state_->footer;
  const uint64_t start = state_->position;
  state_->position += piece.size();
  if (state_->position > footer.file_size()) return WrongSize(footer, state_->position);

  const uint64_t data_left = footer.footer_offset() - std::min(start, footer.footer_offset());
  const std::string_view data = piece.substr(0, data_left);
  state_->hasher.Update(data);
  piece.remove_prefix(data.size());
  if (!piece.empty() && footer.bytes().compare(start + data.size() - footer.footer_offset(),
                                               piece.size(), piece) != 0) {
    state_->footer_differs = true;
  }
  return {};
}

Status FileChecker::Finish() {
  const Footer& footer = *state_->footer;
  if (state_->position != footer.file_size()) return WrongSize(footer, state_->position);
  if (state_->footer_differs) return Damaged(footer, "its footer does not match its hash");
  const RangeHasher::Hashes hashes = std::move(state_->hasher).Finish();
  for (uint32_t index = 0; index < footer.chunk_count(); ++index) {
    if (hashes.chunks.at(index) != footer.chunk(index)) return ChunkMismatch(footer, index);
  }
  if (hashes.gaps_sha256 != footer.gaps_sha256()) {
    return Damaged(footer, "the bytes between its chunks do not match their hash");
  }
  return {};
}

}  // namespace lacuna::format
