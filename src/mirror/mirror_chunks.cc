// The calls of Mirror that tell which chunks it holds, and read one by its hash.
#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/spare_buffers.h"
#include "base/text.h"
#include "mirror/carry.h"
#include "mirror/mirror.h"
#include "mirror/parts.h"

namespace lacuna::mirror {
namespace {

// Returns the chunks that it counted as lacking.
Result<std::vector<uint32_t>> ExamineFile(Parts& parts, const format::FileChunks& needed,
                                          Coverage& coverage) {
  LACUNA_ASSIGN(const SparseFilePtr file,
                parts.files.Obtain(needed.table, needed.footer, needed.chunks));
  // A move is recorded under that lock, and a query that holds its chunks must not wait for the
  // disk.
  std::shared_lock<std::shared_mutex> no_moves;
  std::vector<uint32_t> unheld = file->Unheld(needed.chunks);
  if (!unheld.empty()) {
    no_moves = parts.recorder.HoldOffMoves();
    unheld = file->Unheld(needed.chunks);
  }
  LACUNA_ASSIGN(const std::vector<Donor> sources,
                FindDonors(parts.presence, parts.files, *file, unheld));
  std::vector<uint32_t> lacking;
  for (const uint32_t index : needed.chunks) {
    const uint64_t length = needed.footer->chunk_range(index).length;
    if (length == 0) continue;
    if (!std::ranges::binary_search(unheld, index)) {
      coverage.held.Add(length);
    } else if (std::ranges::binary_search(sources, index, {}, &Donor::wanted)) {
      coverage.elsewhere.Add(length);
    } else {
      coverage.lacking.Add(length);
      lacking.push_back(index);
    }
  }
  return lacking;
}

// The chunks that `choose` lists, and all those of a file that can't be loaded.
std::vector<format::FileChunks> Select(
    Parts& parts, std::span<const format::FileChunks> needed,
    std::vector<uint32_t> (SparseFile::*choose)(std::span<const uint32_t>) const) {
  std::vector<format::FileChunks> chosen;
  for (const auto& [table, footer, chunks] : needed) {
    const SparseFilePtr file =
        OrNothing(parts, [&] { return parts.files.Obtain(table, footer, chunks); });
    chosen.push_back({table, footer, file ? (*file.*choose)(chunks) : chunks});
    if (chosen.back().chunks.empty()) chosen.pop_back();
    parts.recorder.TrimCache();
  }
  return chosen;
}

Result<std::optional<std::string>> ReadPlace(Parts& parts, const Place& place,
                                             const Digest& sha256) {
  LACUNA_ASSIGN(const SparseFilePtr file, ConfirmPlace(parts.files, place, sha256));
  if (!file) return std::nullopt;
  const Claim claim(file, {place.index});
  const uint64_t length = file->footer()->chunk_range(place.index).length;
  std::string bytes = TakeBuffer(length);
  bytes.resize(length);
  if (!parts.recorder.ReadChecked(file, place.index, bytes).ok()) return std::nullopt;
  return bytes;
}

}  // namespace

Coverage Mirror::Examine(std::span<const format::FileChunks> needed) {
  Coverage coverage;
  for (const format::FileChunks& file : needed) {
    if (!parts_->recorder.Healing([&] { return ExamineFile(*parts_, file, coverage); }).ok()) {
      for (const uint32_t index : file.chunks) {
        coverage.lacking.Add(file.footer->chunk_range(index).length);
      }
    }
    parts_->recorder.TrimCache();
  }
  return coverage;
}

std::vector<format::FileChunks> Mirror::Holes(std::span<const format::FileChunks> needed) {
  return Select(*parts_, needed, &SparseFile::Holes);
}

std::vector<format::FileChunks> Mirror::Lacking(std::span<const format::FileChunks> needed) {
  std::vector<format::FileChunks> holes = Holes(needed);
  for (format::FileChunks& file : holes) {
    Coverage unused;
    auto lacking = parts_->recorder.Healing([&] { return ExamineFile(*parts_, file, unused); });
    if (lacking.ok()) file.chunks = *std::move(lacking);
    parts_->recorder.TrimCache();
  }
  std::erase_if(holes, [](const format::FileChunks& file) { return file.chunks.empty(); });
  return holes;
}

std::vector<format::FileChunks> Mirror::Unheld(std::span<const format::FileChunks> needed) {
  return Select(*parts_, needed, &SparseFile::Unheld);
}

Result<std::string> Mirror::ReadByHash(const std::string& table, const Digest& sha256,
                                       const Digest& id, uint32_t index) {
  std::optional<std::string> bytes;
  if (id != Digest()) {
    LACUNA_ASSIGN(bytes, ReadPlace(*parts_, {{table, id}, index}, sha256));
  }
  if (!bytes) {
    LACUNA_ASSIGN(const auto places, parts_->presence.FindPlaces({&sha256, 1}));
    for (const Place& place : places.front()) {
      if (bytes || place.file.table != table) continue;
      LACUNA_ASSIGN(bytes, ReadPlace(*parts_, place, sha256));
    }
  }
  parts_->recorder.TrimCache();
  if (bytes) return std::move(*bytes);
  return Fail(Code::kNotFound, Reason::kChunkAbsent, "this host has no chunk {} of {}",
              sha256.Hex(), Printable(table));
}

std::vector<bool> Mirror::HasByHash(const std::string& table, std::span<const Digest> hashes) {
  const auto places = OrNothing(*parts_, [&] { return parts_->presence.FindPlaces(hashes); });
  std::vector<bool> held(hashes.size());
  for (size_t i = 0; i < places.size(); ++i) {
    held[i] = std::ranges::any_of(places[i],
                                  [&](const Place& place) { return place.file.table == table; });
  }
  return held;
}

bool Mirror::HasWritten(const std::string& table, const Digest& id, uint32_t index) {
  const SparseFilePtr file = parts_->files.Peek({table, id});
  return file && file->footer()->ColumnOf(index) && file->Readable(index);
}

void Mirror::ListHeld(uint64_t first, uint64_t last, size_t count_max,
                      const HeldPrefixesTaker& take) {
  const Status listed = parts_->presence.ListHeld(first, last, count_max, take);
  if (!listed.ok()) spdlog::warn("{}", listed.error().message);
}

FileUses Mirror::Uses(const std::string& table, const Digest& id) {
  const SparseFilePtr file = OrNothing(*parts_, [&] { return parts_->files.Find({table, id}); });
  parts_->recorder.TrimCache();
  if (!file) return {};
  file->SettleUses();
  // In this order, since the excerpt only grows.
  FileUses uses{.chunks = file->Uses(parts_->clock.now())};
  uses.footer = file->footer();
  return uses;
}

}  // namespace lacuna::mirror
