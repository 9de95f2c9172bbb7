#include "fill/filler.h"

#include <utility>

#include "fill/chunk_fill.h"
#include "fill/footer_plan.h"
#include "fill/metadata_fetch.h"
#include "fill/peer/mesh.h"
#include "fill/transfers.h"
#include "mirror/mirror.h"
#include "net/tier.h"

namespace lacuna::fill {
namespace {

struct Shared {
  mirror::Mirror& mirror;
  net::Tier& tier;
  FillTally tally;
  Transfers transfers;
  std::unique_ptr<peer::Mesh> mesh;  // Last, so that its work ends first.
};

class MirrorFiller final : public Filler {
 public:
  MirrorFiller(std::shared_ptr<Shared> shared, Urgency urgency)
      : shared_(std::move(shared)), urgency_(urgency) {
    if (urgency == Urgency::kQuery)
      ahead_ = std::make_unique<MirrorFiller>(shared_, Urgency::kAhead);
  }

  Result<format::Root> Root(const format::Token& token, std::stop_token stop) override {
    LACUNA_ASSIGN(auto roots,
                  Fetch<format::Root>(token.table, PieceKind::kRoot, {{.hash = token.root}}, stop));
    if (roots[0].number != token.number) {
      return Fail(Code::kNotFound, Reason::kNoSuchVersion,
                  "{} names the root of version {}; copy the token again", token.ToString(),
                  roots[0].number);
    }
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
                                                 std::span<const std::string> columns,
                                                 std::stop_token stop) override {
    FooterPlan plan(shared_->mirror, table, files, columns);
    LACUNA_ASSIGN(const auto fetched,
                  Fetch<format::FooterPtr>(table, PieceKind::kFooter, plan.Pieces(), stop));
    return std::move(plan).Finish(fetched);
  }

  Result<std::unique_ptr<Fill>> Start(std::vector<format::FileChunks> needs, std::stop_token stop,
                                      mirror::Tenant tenant) override {
    return StartFill(shared_->mirror, shared_->transfers, shared_->tally, std::move(needs),
                     std::move(stop), tenant);
  }

  Filler& Ahead() override { return ahead_ ? *ahead_ : *this; }

  FillCounters counters() const override {
    const Shared& shared = *shared_;
    const peer::Traffic peers = shared.mesh->traffic();
    return {.chunk_bytes_from_origins = shared.transfers.chunk_bytes_from_origins(),
            .chunk_bytes_from_peers = peers.chunk_bytes_received,
            .chunk_bytes_carried = shared.mirror.usage().carried.bytes,
            .metadata_bytes_fetched =
                shared.tier.stats().metadata_bytes + peers.metadata_bytes_received,
            .bytes_served_to_peers = peers.bytes_served,
            .bad_transfers = shared.transfers.bad_pieces(),
            .chunks_refetched = shared.tally.chunks_refetched,
            .fills_active = shared.tally.active,
            .peers_connected = peers.links,
            .last_from_peer = shared.transfers.last_from_peer()};
  }

 private:
  template <typename T>
  Result<std::vector<T>> Fetch(const std::string& table, PieceKind kind, std::vector<Piece> pieces,
                               const std::stop_token& stop) {
    LACUNA_ASSIGN(auto fetched,
                  FetchMetadata(shared_->mirror, shared_->transfers, table, kind, std::move(pieces),
                                stop, urgency_, &shared_->tier.previewed()));
    std::vector<T> typed;
    typed.reserve(fetched.size());
    for (VerifiedPiece& piece : fetched) typed.push_back(std::get<T>(std::move(piece)));
    return typed;
  }

  const std::shared_ptr<Shared> shared_;
  const Urgency urgency_;
  std::unique_ptr<Filler> ahead_;
};

}  // namespace

Result<std::unique_ptr<Filler>> Filler::Create(mirror::Mirror& mirror, net::Tier& tier,
                                               const FillerOptions& options) {
  auto shared = std::make_shared<Shared>(mirror, tier);
  LACUNA_ASSIGN(shared->mesh, peer::Mesh::Start(mirror, tier, options.tls, options.peers));
  shared->transfers.SetSupplier(*shared->mesh);
  return std::make_unique<MirrorFiller>(std::move(shared), Urgency::kQuery);
}

}  // namespace lacuna::fill
