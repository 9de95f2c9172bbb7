#include "fill/peer/division.h"

#include <algorithm>
#include <utility>

namespace lacuna::fill::peer {
namespace {

Duration Times(Duration time, double factor) {
  return std::chrono::duration_cast<Duration>(time * factor);
}

}  // namespace

Place Place::Of(const World& world, bool labelled) {
  const Duration round_trip = world.RoundTrip();
  const Tuning& tuning = world.tuning();
  const bool far = round_trip >= (labelled ? tuning.far_labelled_min : tuning.far_min);
  return {far ? round_trip : Duration(), labelled};
}

bool Place::Shares(const Link& link, const Tuning& tuning) const {
  return far() && link.same_site() && (labelled || tuning.nearness * link.round_trip() < distance);
}

Division::Division(const World& world, Place place, uint32_t pieces)
    : world_(world),
      tuning_(world.tuning()),
      place_(place),
      pieces_(pieces),
      started_at_(world.now()),
      full_at_(world.now()),
      arrived_at_(world.now()) {}

SiteClaim Division::Claimed(SiteClaim claim) {
  const Deadline now = world_.now();
  std::erase_if(claim.pieces, [&](uint32_t number) {
    Piece& piece = pieces_[number];
    if (piece.arrived_at && now - *piece.arrived_at < Patience() / 2) return true;
    if (const Batch* known = piece.batch) {
      if (now - known->claimed_at <= SettlingTime()) return known->claim.lot <= claim.lot;
      // Hosts differ in their patience, so a piece may be claimed again before it is open here.
      if (now - known->moved_at < Patience() / 2) return true;
    }
    if (piece.claims == tuning_.claims_per_piece_max) return true;
    ++piece.claims;
    piece.arrived_at.reset();
    return false;
  });
  if (claim.pieces.empty()) return claim;
  Batch& batch = under_way_.emplace_back(now, now, claim, claim.pieces.size());
  for (const uint32_t number : claim.pieces) {
    if (Batch* earlier = std::exchange(pieces_[number].batch, &batch)) --earlier->owed;
  }
  if (under_way_.size() >= tuning_.site_batches_to_join) full_at_ = now;
  return claim;
}

Duration Division::SettlingTime() const {
  return Times(place_.distance, tuning_.settling_round_trips);
}

PieceSet Division::Won(const SiteClaim& claim) const {
  PieceSet won = claim.pieces;
  std::erase_if(won, [&](uint32_t number) {
    const Piece& piece = pieces_[number];
    return piece.batch != nullptr ? piece.batch->claim.lot != claim.lot : !IsOpen(number);
  });
  return won;
}

void Division::Arrived(uint32_t number) {
  Piece& piece = pieces_[number];
  if (piece.arrived_at) return;
  piece.arrived_at = arrived_at_ = world_.now();
  ++arrivals_;
  if (Batch* batch = std::exchange(piece.batch, nullptr)) {
    --batch->owed;
    batch->moved_at = arrived_at_;
  }
}

void Division::Tick() {
  const Deadline now = world_.now();
  const Duration patience = Patience();
  under_way_.remove_if([&](const Batch& batch) {
    if (batch.owed > 0 && now - batch.moved_at < patience &&
        now - batch.claimed_at < tuning_.claim_patiences_max * patience) {
      return false;
    }
    for (const uint32_t number : batch.claim.pieces) {
      if (pieces_[number].batch == &batch) pieces_[number].batch = nullptr;
    }
    if (batch.owed > 0) full_at_ = now;  // Hosts take it over in the order of their ranks.
    return true;
  });
  if (under_way_.size() >= tuning_.site_batches_to_join) full_at_ = now;
}

bool Division::IsFading(uint32_t number) const {
  const Piece& piece = pieces_[number];
  return piece.batch != nullptr && piece.claims < tuning_.claims_per_piece_max &&
         world_.now() - piece.batch->moved_at > Patience() * 2 / 3;
}

bool Division::IsOpen(uint32_t number) const {
  const Piece& piece = pieces_[number];
  return piece.batch == nullptr &&
         (!piece.arrived_at || world_.now() - *piece.arrived_at >= Patience());
}

bool Division::IsTurnToJoin(uint32_t rank, bool since_start) const {
  return world_.now() - (since_start ? started_at_ : full_at_) >= Stagger(rank);
}

bool Division::Stalled(uint32_t rank) const {
  return world_.now() - arrived_at_ >= (2 * LeastPatience()) + Stagger(rank);
}

std::vector<SiteClaim> Division::UnderWay() const {
  std::vector<SiteClaim> claims;
  for (const Batch& batch : under_way_) {
    SiteClaim& claim = claims.emplace_back(batch.claim);
    if (world_.now() - batch.claimed_at > SettlingTime()) claim.lot = 0;
  }
  return claims;
}

Duration Division::LeastPatience() const {
  return std::max(Times(place_.distance, tuning_.claim_round_trips), tuning_.claim_patience_min);
}

// The batches share the uplink, so each gets a piece about once in as many arrivals as there are.
Duration Division::Patience() const {
  const double turns = static_cast<double>(under_way_.size()) / static_cast<double>(arrivals_ + 1);
  return std::clamp(Times(world_.now() - started_at_, tuning_.claim_late_factor * turns),
                    LeastPatience(), tuning_.claim_patiences_max * LeastPatience());
}

Duration Division::Stagger(uint32_t rank) const {
  return Times(place_.distance, tuning_.round_trips_per_rank * rank);
}

}  // namespace lacuna::fill::peer
