#include "fill/peer/origin_reads.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace lacuna::fill::peer {
namespace {

// A batch is sized to take this long. Two at a time keep the link busy between them.
constexpr double kBatchSeconds = 0.25;
constexpr size_t kReadsMax = 2;
// Until then, handshakes and slow starts hide how fast a read is.
constexpr double kJudgedAfterSeconds = 0.06;
constexpr uint64_t kFirstBatchBytes = uint64_t{256} << 10U;
constexpr uint64_t kBatchGrowthMax = 8;

// Before its first read, a host waits for a tenth of the time that a 10 Gbit/s origin would spend
// on the hosts ahead of it, and a little for each one's handshake.
constexpr double kWaitSecondsPerByte = 0.1 * 8 / 10e9;
constexpr double kWaitSecondsPerHost = 0.001;
// While no neighbour has a piece to offer, the origins are slower than that, and one more reader
// would only put off the first copies.
constexpr double kWaitsForFirstOffer = 32;
// A host that falls behind its neighbours makes up for it from the origins.
constexpr double kLagPerHalving = 1.0 / 12;
// A host whose neighbours are worth less than this needs the origins as much as any other.
constexpr double kSpareWorth = 0.25;

}  // namespace

OriginReads::OriginReads(const World& world, Wants& wants, const Exchange& exchange,
                         std::minstd_rand& random)
    : world_(world),
      wants_(wants),
      exchange_(exchange),
      random_(random),
      owed_(wants.size()),
      batch_bytes_(kFirstBatchBytes),
      ended_at_(world.now()) {}

std::optional<OriginReads::Batch> OriginReads::Next(const Company& company) {
  if (!IsTurn(company)) return std::nullopt;
  const bool whole = !company.proven && (company.rank == 0 || !company.hopeful);
  PieceSet pieces = Choose(whole);
  if (pieces.empty()) return std::nullopt;
  Read& read = reads_.emplace_back(
      Read{.id = ++reads_begun_, .started_at = world_.now(), .owed = pieces, .whole = whole});
  for (const uint32_t piece : pieces) {
    owed_[piece] = true;
    wants_.Expect(piece);
    read.owed_bytes += wants_.cost(piece);
  }
  const bool spare =
      company.proven && company.rank >= kFrontRanks && NeighboursWorth() > kSpareWorth;
  return Batch{read.id, std::move(pieces), read.stop.get_token(), spare};
}

bool OriginReads::IsTurn(const Company& company) const {
  const bool measured = last_bytes_ > 0;
  // Without its neighbours' help, a host must not depend on which origins it happened to choose.
  const std::optional<Deadline> offered_at = exchange_.first_offer_at();
  const double offered_for = offered_at ? Seconds(world_.now() - *offered_at) : 0;
  const bool unhelped = offered_for > kReadsMax * kBatchSeconds && NeighboursWorth() < kSpareWorth;
  if (reads_.size() >= (measured ? (unhelped ? 2 : 1) * kReadsMax : 1)) return false;
  if (company.rank < kFrontRanks || !company.hopeful) return true;
  const double rested = Seconds(world_.now() - ended_at_);
  const double ahead = (company.rank - kFrontRanks) * std::exp2(-exchange_.lag() / kLagPerHalving);
  if (!measured) {
    const double wait = ahead * (kWaitSecondsPerHost +
                                 (static_cast<double>(wants_.total_cost()) * kWaitSecondsPerByte));
    if (offered_at) return offered_for >= wait;
    return rested >= (company.proven ? kWaitsForFirstOffer : 1) * wait;
  }
  // While neighbours are as fast as the origins, about as many hosts read at once as are in front.
  // If they bring nothing, nobody rests.
  const double rest = ahead / kFrontRanks * last_seconds_ * NeighboursWorth();
  return reads_.empty() ? rested >= rest : rest < last_seconds_ / kReadsMax;
}

double OriginReads::NeighboursWorth() const {
  if (last_bytes_ == 0) return 1;
  return std::min(1.0, exchange_.bytes_per_second() * last_seconds_ / last_bytes_);
}

PieceSet OriginReads::Choose(bool whole) {
  PieceSet pieces = Unread(whole ? wants_.NoPieces() : exchange_.Offered());
  if (whole) return pieces;
  if (pieces.empty()) pieces = Unread(wants_.NoPieces());
  if (pieces.empty()) return pieces;
  // Pieces that lie together are in one file, so they take one request, and complete row groups.
  std::ranges::rotate(pieces, pieces.begin() + static_cast<ptrdiff_t>(random_() % pieces.size()));
  size_t count = 1;
  for (uint64_t bytes = wants_.cost(pieces[0]); count < pieces.size(); ++count) {
    bytes += wants_.cost(pieces[count]);
    if (bytes > batch_bytes_) break;
  }
  pieces.resize(count);
  std::ranges::sort(pieces);
  return pieces;
}

PieceSet OriginReads::Unread(const PieceBits& except) const {
  PieceSet pieces = wants_.WantedExcept(except);
  std::erase_if(pieces, [&](uint32_t piece) { return owed_[piece]; });
  return pieces;
}

void OriginReads::Delivered(uint64_t id, uint32_t piece) {
  const auto read = std::ranges::find(reads_, id, &Read::id);
  if (read == reads_.end()) return;
  const auto place = std::ranges::lower_bound(read->owed, piece);
  if (place == read->owed.end() || *place != piece) return;
  read->owed.erase(place);
  read->heard_at = world_.now();
  read->owed_bytes -= wants_.cost(piece);
  read->delivered_bytes += wants_.cost(piece);
  owed_[piece] = false;
  if (!read->raced) wants_.GiveUp(piece);
}

bool OriginReads::Ended(uint64_t id) {
  const auto read = std::ranges::find(reads_, id, &Read::id);
  if (read == reads_.end()) return false;
  Finish(read);
  return true;
}

void OriginReads::Tick(const Company& company) {
  for (auto next = reads_.begin(); next != reads_.end();) {
    const auto read = next++;
    // Hosts that read the whole list read it in the same order, and have nothing to trade.
    const bool too_long = read->whole && company.proven && IsLong(*read);
    const auto stored = [&](uint32_t piece) { return wants_.stored(piece); };
    const bool overtaken =
        read->raced && 2 * std::ranges::count_if(read->owed, stored) > std::ssize(read->owed);
    if (too_long || overtaken) {
      read->stop.request_stop();
      Finish(read);
    } else if (exchange_.neighbours() > 0 && exchange_.hungry() && IsLate(*read)) {
      Race(*read);
    }
  }
}

void OriginReads::Drop(Which which) {
  for (auto next = reads_.begin(); next != reads_.end();) {
    const auto read = next++;
    if (which == Which::kWaiting && read->delivered_bytes > 0) continue;
    read->stop.request_stop();
    Finish(read);
  }
}

bool OriginReads::slow() const {
  return std::ranges::any_of(
      reads_, [&](const Read& read) { return IsLong(read) || Age(read) > kBatchSeconds; });
}

// It counts the next piece as about to arrive.
bool OriginReads::IsLong(const Read& read) const {
  const double seconds_left = Age(read) * static_cast<double>(read.owed_bytes) /
                              static_cast<double>(read.delivered_bytes + wants_.mean_cost());
  return read.owed.size() > 1 && Age(read) >= kJudgedAfterSeconds &&
         seconds_left > kReadsMax * kBatchSeconds;
}

// A read that flows and will soon end may well fill the link. Racing it only doubles bytes.
bool OriginReads::IsLate(const Read& read) const {
  return Age(read) > kBatchSeconds &&
         (IsLong(read) || Seconds(world_.now() - read.heard_at) > kBatchSeconds);
}

void OriginReads::Race(Read& read) {
  if (std::exchange(read.raced, true)) return;
  for (const uint32_t piece : read.owed) wants_.GiveUp(piece);
}

void OriginReads::Finish(std::list<Read>::iterator read) {
  Race(*read);
  for (const uint32_t piece : read->owed) owed_[piece] = false;
  if (read->delivered_bytes > 0) {
    ended_at_ = world_.now();
    last_seconds_ = std::max(Seconds(ended_at_ - read->started_at), kWaitSecondsPerHost);
    last_bytes_ = static_cast<double>(read->delivered_bytes);
    batch_bytes_ = std::min(kBatchGrowthMax * read->delivered_bytes,
                            static_cast<uint64_t>(last_bytes_ * kBatchSeconds / last_seconds_));
  }
  reads_.erase(read);
}

}  // namespace lacuna::fill::peer
