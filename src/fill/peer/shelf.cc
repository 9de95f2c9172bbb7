#include "fill/peer/shelf.h"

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

template <typename Value>
void Shelf::Recent<Value>::Put(const std::string& table, const Digest& hash, Value value,
                               uint64_t weight) {
  const std::scoped_lock lock(mutex_);
  const auto [entry, added] = values_.insert_or_assign({hash, table}, std::move(value));
  if (!added) return;
  oldest_first_.emplace_back(entry, weight);
  weight_ += weight;
  while (weight_ > weight_max_) {
    values_.erase(oldest_first_.front().first);
    weight_ -= oldest_first_.front().second;
    oldest_first_.pop_front();
  }
}

template <typename Value>
std::optional<Value> Shelf::Recent<Value>::Get(const std::string& table, const Digest& hash) {
  const std::scoped_lock lock(mutex_);
  const auto found = values_.find({hash, table});
  if (found == values_.end()) return std::nullopt;
  return found->second;
}

void Shelf::NoteChunk(const std::string& table, const Piece& chunk) {
  places_.Put(table, chunk.hash, {chunk.footer->id(), chunk.index}, 1);
}

void Shelf::NoteCompressed(const std::string& table, const Digest& hash, SharedBytes compressed) {
  const uint64_t bytes = compressed->size();
  compressed_.Put(table, hash, std::move(compressed), bytes);
}

std::vector<bool> Shelf::Has(const std::string& table, PieceKind kind,
                             const std::vector<Digest>& hashes) {
  const bool chunks = kind == PieceKind::kChunk;
  std::vector<bool> has =
      chunks ? mirror_.HasByHash(table, hashes) : std::vector<bool>(hashes.size());
  for (size_t at = 0; at < hashes.size(); ++at) {
    if (has[at]) continue;
    has[at] = chunks ? places_.Get(table, hashes[at]).has_value()
                     : FindMetadata(mirror_, table, kind, hashes[at]).has_value();
  }
  return has;
}

SharedBytes Shelf::Load(const std::string& table, PieceKind kind, const Digest& hash) {
  if (kind == PieceKind::kChunk) {
    const Place place = places_.Get(table, hash).value_or(Place{});
    auto bytes = mirror_.ReadByHash(table, hash, place.file, place.index);
    return bytes.ok() ? std::make_shared<const std::string>(*std::move(bytes)) : nullptr;
  }
  if (auto kept = compressed_.Get(table, hash)) return *std::move(kept);
  const auto piece = FindMetadata(mirror_, table, kind, hash);
  if (!piece) return nullptr;
  auto compressed = std::make_shared<const std::string>(Compressed(*piece));
  NoteCompressed(table, hash, compressed);
  return compressed;
}

}  // namespace lacuna::fill::peer
