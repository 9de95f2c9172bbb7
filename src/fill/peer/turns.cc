#include "fill/peer/turns.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace lacuna::fill::peer {

Turns::Turns(const World& world, const Wants& wants, net::Lanes& lanes, Exchange& exchange,
             site::Search* search, Place place, std::minstd_rand& random)
    : world_(world),
      tuning_(world.tuning()),
      wants_(wants),
      lanes_(lanes),
      exchange_(exchange),
      search_(search),
      place_(place),
      random_(random),
      started_at_(world.now()),
      served_at_(world.now()) {}

std::optional<Turns::Batch> Turns::Next(const Company& company) {
  if (lanes_.blocked()) return std::nullopt;
  if (Divides(company)) return NextShare(company);
  if (!IsTurn(company)) return std::nullopt;
  const bool alone = IsAlone(company);
  const bool whole = alone && IsWhole();
  PieceSet pieces = whole ? Whole() : Choose(company);
  if (pieces.empty()) return std::nullopt;
  // Neighbours supply much of what such a host gets, or may be about to.
  const bool spare = company.proven && company.rank >= tuning_.front_ranks &&
                     NeighboursWorth() > tuning_.spare_worth;
  return Batch{std::move(pieces), {whole, spare, alone}};
}

// Whether a host that is alone asks for its list in order, shared out among the origins.
bool Turns::IsWhole() const {
  if (place_.far()) return wants_.total_cost() <= tuning_.far_whole_bytes_max;
  if (wants_.total_cost() <= tuning_.long_list_bytes || lanes_.last().bytes == 0) return true;
  // A long read can only be cut, so it waits until the link has shown itself to be slow.
  return Seconds(world_.now() - started_at_) > tuning_.judged_after_seconds / 2 &&
         lanes_.near_width() == tuning_.reads_max;
}

PieceSet Turns::Whole() const {
  const bool head = wants_.total_cost() > tuning_.long_list_bytes && lanes_.last().bytes == 0;
  return FirstOf(Unread(wants_.NoPieces()), head ? tuning_.long_list_head_bytes : UINT64_MAX);
}

bool Turns::IsAlone(const Company& company) {
  return !company.proven && (company.rank == 0 || !company.hopeful);
}

// A host whose only company is from elsewhere takes turns with that.
bool Turns::Divides(const Company& company) const {
  return search_ != nullptr && search_->possible() && (company.local || !company.proven);
}

Duration Turns::TrialTime() const {
  return std::max(tuning_.refused_round_trips * place_.distance, tuning_.refused_min);
}

bool Turns::IsRefused() const { return world_.now() - served_at_ > TrialTime(); }

bool Turns::IsUnhelped() const {
  if (IsRefused()) return true;
  const std::optional<Deadline> offered_at = exchange_.first_offer_at();
  return offered_at &&
         Seconds(world_.now() - *offered_at) > tuning_.reads_max * lanes_.batch_seconds() &&
         NeighboursWorth() < tuning_.spare_worth;
}

size_t Turns::Width(const Company& company) const {
  const size_t width = place_.far() ? lanes_.width() : lanes_.near_width();
  return std::max(tuning_.width_min, (width + company.alike) / (1 + company.alike));
}

uint64_t Turns::ShareBytes(size_t open_pieces, const Company& company) const {
  const auto mean_bytes = static_cast<double>(wants_.mean_cost());
  // What one round leaves over may need a new connection, with a slow start of its own.
  auto lanes = static_cast<double>(lanes_.width());
  const bool one_round = static_cast<double>(wants_.total_cost()) <=
                         tuning_.lanes_filled * lanes * tuning_.own_share_bytes_max;
  if (one_round) lanes *= tuning_.lanes_filled;
  double bytes = std::ceil(wants_.missing() / lanes) * mean_bytes;
  if (!one_round) bytes = std::min(bytes, tuning_.share_bytes_max);
  if (company.alike > 0) {
    lanes = static_cast<double>(
        std::min(tuning_.site_batches_max, Width(company) * (1 + company.alike)));
    bytes = std::min(tuning_.share_of_open * static_cast<double>(open_pieces) * mean_bytes / lanes,
                     tuning_.share_bytes_max);
  }
  // A short list is spread over all of the lanes.
  const double least =
      std::min(tuning_.share_bytes_min, static_cast<double>(wants_.total_cost()) / lanes);
  return static_cast<uint64_t>(std::max(bytes, least));
}

std::optional<Turns::Batch> Turns::NextShare(const Company& company) {
  const bool settled = Seconds(world_.now() - started_at_) >=
                       tuning_.settling_round_trips * Seconds(place_.distance);
  const size_t width = settled ? Width(company) : tuning_.width_min;
  if (lanes_.size() >= width) return std::nullopt;
  PieceSet pieces = UnreadClaims();
  if (pieces.empty() && search_->due()) {
    share_bytes_ = ShareBytes(search_->open(), company);
    search_->Claim(Appetite(width - lanes_.size()));
    pieces = UnreadClaims();
  }
  if (pieces.empty() && search_->crawl().crawling()) pieces = Outrun();
  if (pieces.empty()) return std::nullopt;
  if (wants_.total_cost() <= tuning_.far_whole_bytes_max) return Batch{std::move(pieces), {}};
  const uint64_t bytes = share_bytes_ > 0 ? share_bytes_ : ShareBytes(pieces.size(), company);
  return Batch{FirstOf(lanes_.FromOneOrigin(std::move(pieces)), bytes), {.whole = false}};
}

PieceSet Turns::Outrun() {
  const bool known = search_->crawl().knows_origins();
  if (!known && lanes_.size() > 0) return {};
  const auto offered = [&, bits = exchange_.OfferedAtAll()] {
    PieceSet pieces = Unread(wants_.NoPieces());
    std::erase_if(pieces, [&](uint32_t piece) { return !wants_.Has(bits, piece); });
    return pieces;
  };
  if (offered().empty() && !search_->crowded()) exchange_.GiveBack();
  return FirstOf(offered(), known ? UINT64_MAX : tuning_.first_batch_bytes);
}

PieceSet Turns::UnreadClaims() {
  PieceSet pieces = search_->claimed();
  std::erase_if(pieces, [&](uint32_t piece) { return !wants_.wanted(piece) || lanes_.due(piece); });
  if (pieces.empty()) return pieces;
  const PieceBits offered = exchange_.Offered();
  std::erase_if(pieces, [&](uint32_t piece) { return wants_.Has(offered, piece); });
  return pieces;
}

site::Search::Appetite Turns::Appetite(size_t lanes) const {
  if (wants_.total_cost() <= tuning_.far_whole_bytes_max) return {wants_.size(), wants_.size()};
  const Deadline now = world_.now();
  const bool reading =
      lanes_.size() > 0 || (lanes_.last().bytes > 0 && now - lanes_.last().ended_at < TrialTime());
  const size_t batch = std::max<uint64_t>(1, share_bytes_ / wants_.mean_cost());
  return {.pieces = batch * lanes,
          .among = batch * (reading ? tuning_.site_batches_max : tuning_.site_batches_to_join),
          // A connection that is past its slow start is worth several round trips.
          .prefer = [this](PieceSet free) { return lanes_.FromOneOrigin(std::move(free)); }};
}

bool Turns::IsTurn(const Company& company) const {
  const bool measured = lanes_.last().bytes > 0;
  // Without its neighbours' help, a host must not depend on which origins it happened to choose.
  const bool unhelped = IsUnhelped();
  size_t lanes_max = unhelped ? 2 * tuning_.reads_max : measured ? tuning_.reads_max : 1;
  if (place_.far() && (lanes_max > 1 || IsAlone(company))) {
    lanes_max = std::max(lanes_max, Width(company));
  }
  if (measured && !place_.far()) lanes_max = std::max(lanes_max, lanes_.near_width());
  if (lanes_.size() >= lanes_max) return false;
  if (company.rank < tuning_.front_ranks || !company.hopeful || (company.local && unhelped))
    return true;
  const double rested = Seconds(world_.now() - lanes_.last().ended_at);
  const double ahead =
      (company.rank - tuning_.front_ranks) * std::exp2(-exchange_.lag() / tuning_.lag_per_halving);
  if (!measured) {
    const double wait =
        ahead * (tuning_.wait_seconds_per_host +
                 (static_cast<double>(wants_.total_cost()) * tuning_.wait_seconds_per_byte));
    if (const auto at = exchange_.first_offer_at()) return Seconds(world_.now() - *at) >= wait;
    return rested >= (company.proven ? tuning_.waits_for_first_offer : 1) * wait;
  }
  // While neighbours are as fast as the origins, about as many hosts read at once as are in front.
  // If they bring nothing, nobody rests.
  const double rest = ahead / tuning_.front_ranks * LastSeconds() * NeighboursWorth();
  return lanes_.size() == 0 ? rested >= rest : rest < LastSeconds() / tuning_.reads_max;
}

double Turns::NeighboursWorth() const {
  if (lanes_.last().bytes == 0) return 1;
  return std::min(1.0, exchange_.bytes_per_second() * LastSeconds() / lanes_.last().bytes);
}

PieceSet Turns::Choose(const Company& company) {
  PieceSet pieces = Unread(exchange_.Offered());
  if (pieces.empty()) pieces = Unread(wants_.NoPieces());
  if (place_.far() && (company.proven || IsAlone(company))) {
    const uint64_t bytes = ShareBytes(pieces.size(), company);
    return BatchOf(std::move(pieces), bytes);
  }
  const double growth =
      std::min<double>(tuning_.batch_growth_max, lanes_.batch_seconds() / LastSeconds());
  const uint64_t bytes = lanes_.last().bytes == 0
                             ? tuning_.first_batch_bytes
                             : static_cast<uint64_t>(growth * lanes_.last().bytes);
  // The last batches are short, so that all sources end together.
  const uint64_t bytes_max =
      std::min(std::max(tuning_.near_batch_bytes, wants_.total_cost() / tuning_.near_batch_parts),
               std::max(tuning_.near_batch_bytes / 4, wants_.missing() * wants_.mean_cost() / 16));
  return BatchOf(std::move(pieces), place_.far() ? bytes : std::min(bytes, bytes_max));
}

PieceSet Turns::BatchOf(PieceSet pieces, uint64_t bytes_max) {
  if (pieces.empty()) return pieces;
  // Pieces that lie together are in one file, so they take one request, and complete row groups.
  auto start = pieces.begin() + static_cast<ptrdiff_t>(random_() % pieces.size());
  while (start != pieces.begin() && wants_.joined(*start) && start[-1] == *start - 1) --start;
  std::ranges::rotate(pieces, start);
  pieces = FirstOf(lanes_.FromOneOrigin(std::move(pieces)), bytes_max);
  std::ranges::sort(pieces);
  return pieces;
}

// At least one piece. It takes up to a quarter more bytes to finish a row group.
PieceSet Turns::FirstOf(PieceSet pieces, uint64_t bytes_max) const {
  size_t count = 0;
  for (uint64_t bytes = 0; count < pieces.size(); ++count) {
    bytes += wants_.cost(pieces[count]);
    if (count > 0 && bytes - (wants_.joined(pieces[count]) ? bytes / 5 : 0) > bytes_max) break;
  }
  pieces.resize(count);
  return pieces;
}

PieceSet Turns::Unread(const PieceBits& except) const {
  PieceSet pieces = wants_.WantedExcept(except);
  std::erase_if(pieces, [&](uint32_t piece) { return lanes_.due(piece); });
  return pieces;
}

double Turns::LastSeconds() const {
  return std::max(lanes_.last().seconds, tuning_.wait_seconds_per_host);
}

void Turns::Tick(const Company& company) {
  if (!company.local || !exchange_.Refused()) served_at_ = world_.now();
  if (search_ == nullptr) return;
  const bool crowded = search_->crowded();
  const Duration brief = tuning_.site_patience + (2 * place_.distance) + (search_->Stake() / 4);
  search_->crawl().Tick({.trial = crowded ? 2 * TrialTime() : std::min(brief, 2 * TrialTime()),
                         .crowded = crowded,
                         .refused = IsRefused(),
                         .read = lanes_.last()});
}

}  // namespace lacuna::fill::peer
