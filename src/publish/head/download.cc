#include "publish/head/download.h"

#include <algorithm>
#include <set>
#include <utility>
#include <vector>

#include "base/clock.h"
#include "base/temporary.h"
#include "format/file_check.h"

namespace lacuna::publish {
namespace {

constexpr uint64_t kGapPieceBytesMax = uint64_t{8} << 20;
constexpr int kRoundsMax = 4;
constexpr auto kPauseForChecks = std::chrono::milliseconds(500);

bool IsDamaged(const Status& status) {
  return !status.ok() && status.error().code == Code::kCorrupt;
}

// The bytes before the footer that are in no chunk: the magic, page indexes and bloom filters.
std::vector<net::FileRange> GapsOf(const format::Footer& footer) {
  std::vector<format::ByteRange> taken = {{footer.footer_offset(), 0}};
  for (uint32_t i = 0; i < footer.chunk_count(); ++i) {
    if (footer.chunk_range(i).length > 0) taken.push_back(footer.chunk_range(i));
  }
  std::ranges::sort(taken, {}, &format::ByteRange::offset);
  std::vector<net::FileRange> gaps;
  uint64_t at = 0;
  for (const format::ByteRange& range : taken) {
    for (; at < range.offset; at += gaps.back().length) {
      gaps.push_back({footer.id(), at, std::min(range.offset - at, kGapPieceBytesMax)});
    }
    at = range.end();
  }
  return gaps;
}

// A gap has no hash of its own. Refusing its first copy brings another, and has that origin check
// its file.
Status WriteWhatCopiesAgreeOn(Table& table, const std::vector<net::FileRange>& gaps, File& out) {
  std::set<std::pair<size_t, Digest>> seen;
  return table.tier().ReadChunks(
      table.name(), gaps, [&](size_t i, const std::string& bytes) -> Status {
        if (!seen.emplace(i, Sha256(bytes)).second) return out.Write(gaps[i].offset, bytes);
        return Fail(Code::kCorrupt, Reason::kHashMismatch, "no other copy has these bytes so far");
      });
}

}  // namespace

Status Download(Table& table, const format::FooterPtr& footer, File& out) {
  LACUNA_TRY(table.ReadChunks({&footer, 1}, [&](size_t, const format::VerifiedChunk& chunk) {
    return out.Write(chunk.chunk().offset, chunk.bytes());
  }));
  const std::vector<net::FileRange> gaps = GapsOf(*footer);
  LACUNA_TRY(table.tier().ReadChunks(table.name(), gaps, [&](size_t i, const std::string& bytes) {
    return out.Write(gaps[i].offset, bytes);
  }));
  LACUNA_TRY(out.Write(footer->footer_offset(), footer->bytes()));
  LACUNA_ASSIGN(const format::ByteSource written, format::ByteSource::Of(out));
  Status checked = format::CheckFile(written, footer->id()).status();
  // Several copies may be bad. Each that was refused is set aside once its origin has checked it.
  for (int round = 0; round < kRoundsMax && IsDamaged(checked); ++round) {
    SleepFor(round * kPauseForChecks, {});
    checked = WriteWhatCopiesAgreeOn(table, gaps, out);
    if (checked.ok()) checked = format::CheckFile(written, footer->id()).status();
  }
  return checked;
}

Status CheckEveryByte(Table& table, const format::FooterPtr& footer, const Path& temp_dir) {
  const auto ignore = [](size_t, const format::VerifiedChunk&) { return Status(); };
  LACUNA_TRY(table.ReadChunks({&footer, 1}, ignore));
  const std::vector<net::FileRange> gaps = GapsOf(*footer);
  std::vector<std::string> pieces(gaps.size());
  LACUNA_TRY(table.tier().ReadChunks(table.name(), gaps, [&](size_t i, std::string bytes) {
    pieces[i] = std::move(bytes);
    return Status();
  }));
  Sha256Stream hash;
  for (const std::string& piece : pieces) hash.Update(piece);
  if (hash.Finish() == footer->gaps_sha256()) return {};
  LACUNA_ASSIGN(const auto out, OpenTemporary(temp_dir));
  return Download(table, footer, *out);
}

}  // namespace lacuna::publish
