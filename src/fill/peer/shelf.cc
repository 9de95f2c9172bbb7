#include "fill/peer/shelf.h"

#include "base/spare_buffers.h"
#include "fill/metadata_fetch.h"
#include "net/wire.h"

namespace lacuna::fill::peer {
namespace {

std::string Compressed(const VerifiedPiece& piece) {
  if (const auto* page = std::get_if<format::PagePtr>(&piece)) {
    return net::Compress((*page)->bytes());
  }
  if (const auto* footer = std::get_if<format::FooterPtr>(&piece)) {
    return net::Compress((*footer)->bytes());
  }
  return net::Compress(std::get<format::Root>(piece).Encode());
}

}  // namespace

void Shelf::NoteChunk(const std::string& table, const Piece& chunk) {
  const MutexLock lock(mutex_);
  places_.Put({chunk.hash, table}, {chunk.footer->id(), chunk.index}, 1);
}

void Shelf::NoteCompressed(const std::string& table, const Digest& hash, SharedBytes compressed) {
  const uint64_t bytes = compressed->size();
  const MutexLock lock(mutex_);
  compressed_.Put({hash, table}, std::move(compressed), bytes);
}

std::optional<Shelf::Place> Shelf::FindPlace(const std::string& table, const Digest& hash) {
  const MutexLock lock(mutex_);
  const Place* place = places_.Find({hash, table});
  return place ? std::optional(*place) : std::nullopt;
}

SharedBytes Shelf::FindCompressed(const std::string& table, const Digest& hash) {
  const MutexLock lock(mutex_);
  const SharedBytes* kept = compressed_.Find({hash, table});
  return kept ? *kept : nullptr;
}

std::vector<bool> Shelf::Has(const Listing& listing) {
  const std::string& table = listing.table();
  const std::vector<Digest>& hashes = listing.hashes();
  const bool chunks = listing.chunks();
  std::vector<bool> has =
      chunks ? mirror_.HasByHash(table, hashes) : std::vector<bool>(hashes.size());
  for (size_t at = 0; at < hashes.size(); ++at) {
    if (has[at]) continue;
    if (chunks) {
      const std::optional<Place> place = FindPlace(table, hashes[at]);
      has[at] = place && mirror_.HasWritten(table, place->file, place->index);
    } else if (listing.kind() == PieceKind::kFooter) {
      // A proof of some columns can be passed on only as it came.
      has[at] = FindCompressed(table, hashes[at]) || mirror_.HasFooter(table, hashes[at]);
    } else {
      has[at] = FindMetadata(mirror_, table, listing.kind(), hashes[at]).has_value();
    }
  }
  return has;
}

std::optional<Parcel> Shelf::Load(const Listing& listing, uint32_t piece) {
  if (*loaded_bytes_ >= memory_bytes_max_) return std::nullopt;
  const SharedBytes bytes = Read(listing.table(), listing.kind(), listing.hashes()[piece]);
  if (!bytes) return Parcel();
  *loaded_bytes_ += bytes->size();
  const auto release = [bytes, loaded = loaded_bytes_](const std::string* /*same*/) {
    *loaded -= bytes->size();
  };
  return Parcel{bytes->size(), SharedBytes(bytes.get(), release)};
}

SharedBytes Shelf::Read(const std::string& table, PieceKind kind, const Digest& hash) {
  if (kind == PieceKind::kChunk) {
    const Place place = FindPlace(table, hash).value_or(Place{});
    auto bytes = mirror_.ReadByHash(table, hash, place.file, place.index);
    return bytes.ok() ? ShareBuffer(*std::move(bytes)) : nullptr;
  }
  if (SharedBytes kept = FindCompressed(table, hash)) return kept;
  const auto piece = FindMetadata(mirror_, table, kind, hash);
  if (!piece) return nullptr;
  auto compressed = std::make_shared<const std::string>(Compressed(*piece));
  NoteCompressed(table, hash, compressed);
  return compressed;
}

}  // namespace lacuna::fill::peer
