#include "fill/filler.h"

#include <utility>

#include "fill/chunk_fill.h"
#include "fill/metadata_fetch.h"
#include "fill/origin_supplier.h"
#include "fill/peer/mesh.h"
#include "fill/transfers.h"
#include "mirror/mirror.h"

namespace lacuna::fill {
namespace {

class MirrorFiller final : public Filler {
 public:
  MirrorFiller(mirror::Mirror& mirror, net::Tier& tier) : mirror_(mirror), tier_(tier) {}

  Status Open(const FillerOptions& options) {
    if (options.tls && options.peers.enabled) {
      LACUNA_ASSIGN(auto mesh, peer::Mesh::Start(mirror_, tier_, options.tls, options.peers));
      mesh_ = mesh.get();
      supplier_ = std::move(mesh);
    } else {
      supplier_ = std::make_unique<OriginSupplier>(tier_);
    }
    transfers_.SetSupplier(*supplier_);
    return {};
  }

  Result<format::Root> Root(const format::Token& token, std::stop_token stop) override {
    LACUNA_ASSIGN(auto roots,
                  Fetch<format::Root>(token.table, PieceKind::kRoot, {{.hash = token.root}}, stop));
    if (roots[0].number != token.number) {
      return Fail(Code::kNotFound, "no_such_version",
                  "{} names the root of version {}; copy the token again", token.ToString(),
                  roots[0].number);
    }
    if (mesh_ != nullptr) mesh_->NoteRoot(roots[0]);
    return std::move(roots[0]);
  }

  Result<std::vector<format::PagePtr>> Pages(const std::string& table, std::span<const Digest> ids,
                                             std::stop_token stop) override {
    std::vector<Piece> pieces;
    for (const Digest& id : ids) pieces.push_back({.hash = id});
    return Fetch<format::PagePtr>(table, PieceKind::kPage, std::move(pieces), stop);
  }

  Result<std::vector<format::FooterPtr>> Footers(const std::string& table,
                                                 std::span<const format::FileEntry> files,
                                                 std::stop_token stop) override {
    std::vector<Piece> pieces;
    for (const auto& file : files) pieces.push_back({.hash = file.id, .length = file.footer_size});
    return Fetch<format::FooterPtr>(table, PieceKind::kFooter, std::move(pieces), stop);
  }

  Result<std::unique_ptr<Fill>> Start(std::vector<format::FileChunks> needs,
                                      std::stop_token stop) override {
    return StartFill(mirror_, transfers_, tally_, std::move(needs), std::move(stop));
  }

  FillCounters counters() const override {
    const peer::Traffic peers = mesh_ != nullptr ? mesh_->traffic() : peer::Traffic();
    return {.chunk_bytes_from_origins = transfers_.chunk_bytes_from_origins(),
            .chunk_bytes_from_peers = peers.chunk_bytes_received,
            .chunk_bytes_carried = mirror_.usage().carried.bytes,
            .metadata_bytes_fetched = tier_.stats().metadata_bytes + peers.metadata_bytes_received,
            .bytes_served_to_peers = peers.bytes_served,
            .bad_transfers = transfers_.bad_pieces(),
            .chunks_refetched = tally_.chunks_refetched,
            .fills_active = tally_.active,
            .peers_connected = peers.links};
  }

 private:
  template <typename T>
  Result<std::vector<T>> Fetch(const std::string& table, PieceKind kind, std::vector<Piece> pieces,
                               const std::stop_token& stop) {
    LACUNA_ASSIGN(auto fetched,
                  FetchMetadata(mirror_, transfers_, table, kind, std::move(pieces), stop));
    std::vector<T> typed;
    typed.reserve(fetched.size());
    for (VerifiedPiece& piece : fetched) typed.push_back(std::get<T>(std::move(piece)));
    return typed;
  }

  mirror::Mirror& mirror_;
  net::Tier& tier_;
  FillTally tally_;
  Transfers transfers_;
  peer::Mesh* mesh_ = nullptr;          // The supplier, if peers are on.
  std::unique_ptr<Supplier> supplier_;  // Last, so that its work ends first.
};

}  // namespace

Result<std::unique_ptr<Filler>> Filler::Create(mirror::Mirror& mirror, net::Tier& tier,
                                               const FillerOptions& options) {
  auto filler = std::make_unique<MirrorFiller>(mirror, tier);
  LACUNA_TRY(filler->Open(options));
  return filler;
}

}  // namespace lacuna::fill
