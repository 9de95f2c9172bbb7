#include "fill/peer/download.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>
#include <set>
#include <thread>
#include <utility>
#include <vector>

#include "fill/origin_supplier.h"
#include "net/wire.h"

namespace lacuna::fill::peer {
namespace {

// A host is starved once, for this long, new pieces have been offered at under an eighth of its
// speed so far. The wait doubles each time, and is longer where the rendezvous is slow to answer.
constexpr Duration kPatienceMin = std::chrono::milliseconds(20);
constexpr Duration kPatienceMax = std::chrono::milliseconds(500);
constexpr int kPatiencePerRoundTrip = 4;
// Where this host's lease was slow to come, other hosts' leases are as slow.
constexpr int kLeaseTimePerPatience = 8;
constexpr double kStarvedSpeedPart = 1.0 / 8;
// Past half way, a busy host counts as starved too if a hundredth of the list has no source, and
// under an eighth of that found one in the last eighth of the download's time.
constexpr size_t kLookAheadParts = 100;
constexpr int kAgePerLookAhead = 8;

// A starved host that is well connected already adds only a few links.
constexpr size_t kNeighboursEnough = 16;
constexpr size_t kContactsPastEnough = 4;

// The next lease is asked for with this part of the last one still to come, so that the link stays
// busy. With much more overlap the two reads make each other look slow, and are hedged.
constexpr size_t kLeaseOverlapParts = 64;

// After this, leased pieces may be taken from a neighbour too: the origin may be slow, or busy with
// the chunks of hosts that have overtaken this one.
constexpr Duration kLeaseWait = std::chrono::milliseconds(100);

// Nothing waits for a solo host's announcement, so it leaves the open connection to the read.
constexpr Duration kSoloHeadStart = std::chrono::milliseconds(2);
constexpr std::chrono::seconds kSoloAnnouncementTimeout(5);

// Neighbours that have offered no page after this, or twice the last step's time, may never do so.
constexpr Duration kFollowMin = std::chrono::milliseconds(40);

// A list this short costs less than the request that it may save.
constexpr size_t kKeysSentAtOnce = 128;

std::span<const Piece> RunOf(const Order& order, uint32_t first) {
  const auto rest = std::span(order.pieces()).subspan(first);
  return rest.first(std::min<size_t>(rest.size(), net::kSwarmPiecesMax));
}

template <typename T>
std::vector<T> Collect(std::span<const Piece> pieces, T Piece::* field) {
  std::vector<T> values;
  for (const Piece& piece : pieces) values.push_back(piece.*field);
  return values;
}

// Blocks.
Result<net::Introduction> Introduce(net::Tier& tier, const Listing& listing,
                                    net::Announcement announcement, bool likely_known,
                                    const net::Limit& limit) {
  std::vector<uint64_t> keys;
  for (const Digest& hash : listing.hashes()) keys.push_back(hash.Prefix());
  announcement.swarm = net::SwarmKey(keys);
  const auto post = [&]() -> Result<net::Introduction> {
    LACUNA_ASSIGN(
        const std::string reply,
        tier.Post(Sha256(listing.table()), net::PathOf(net::Call::kRendezvous, listing.table()),
                  net::EncodeAnnouncement(announcement), limit));
    return net::DecodeIntroduction(reply);
  };
  if (keys.size() > kKeysSentAtOnce && likely_known) {
    auto reply = post();
    if (!reply.ok() || !reply->send_keys) return reply;
  }
  announcement.keys = std::move(keys);
  return post();
}

// Blocks.
Status DeliverFromPeer(Order& order, size_t place, std::string bytes, Shelf& shelf) {
  if (order.kind() == PieceKind::kChunk)
    return order.Deliver(place, std::move(bytes), Source::kPeer);
  const Piece& piece = order.pieces()[place];
  LACUNA_ASSIGN(std::string plain,
                net::Decompress(bytes, piece.length == 0 ? format::kPageBytesMax : piece.length));
  LACUNA_TRY(order.Deliver(place, std::move(plain), Source::kPeer));
  shelf.NoteCompressed(order.table(), piece.hash,
                       std::make_shared<const std::string>(std::move(bytes)));
  return {};
}

}  // namespace

Download::Download(const Surroundings& around, uint32_t stream, std::shared_ptr<Order> order,
                   uint32_t first, Trail before)
    : around_(around),
      order_(std::move(order)),
      first_(first),
      listing_(
          around.uploader.Expect(order_->table(), order_->kind(), Collect(pieces(), &Piece::hash))),
      before_(std::move(before)),
      exchange_(stream, listing_, Collect(pieces(), &Piece::length), around.self.site,
                [this](const LinkPtr& link, uint32_t piece, std::string bytes) {
                  Check(link, piece, std::move(bytes));
                }),
      patience_(kPatienceMin) {}

void Download::Start(std::function<void()> on_end) {
  on_end_ = std::move(on_end);
  // Metadata comes from hosts that are a step ahead, and they were no quicker at the last step.
  if (order_->kind() != PieceKind::kChunk) BePatientFor(before_.took);
  if (FollowNeighbours()) return;
  solo_ = before_.alone;
  Announce(false);
  if (solo_) GoSolo();
}

void Download::Tick(Deadline now) {
  if (order_->stop().stop_requested()) {
    End();
    return;
  }
  exchange_.Tick(now);
  WatchFollowing(now);
  if (following_until_) return;
  WatchLease(now);
  WatchSupply(now);
}

void Download::End() {
  if (!ended_.request_stop()) return;
  if (leased_ > 0) leases_dropped_.request_stop();
  spdlog::debug("download of {} pieces of kind {} ended after {:.3f} s and {} announcements: {}",
                pieces().size(), static_cast<int>(order_->kind()),
                Seconds(Clock::now() - started_at_), round_, exchange_.Describe());
  trail_.alone = trail_.alone && exchange_.missing() == 0;
  trail_.took = Clock::now() - started_at_;
  for (const LinkPtr& link : exchange_.RemoveAll()) trail_.neighbours.emplace_back(link);
  ReportSolo();
  std::exchange(on_end_, nullptr)();
}

void Download::OnInterest(const LinkPtr& link, const Listing& wanted) {
  exchange_.Add(link);
  trail_.mixed = trail_.mixed || wanted.id() != listing_->id();
  trail_.alone = false;
  LeaveSolo();
}

uint64_t Download::bytes() const {
  uint64_t bytes = 0;
  for (const Piece& piece : pieces()) bytes += piece.length;
  return bytes;
}

std::span<const Piece> Download::pieces() const { return RunOf(*order_, first_); }

// Hosts that shared a root mostly go on to the same pages. So only those ahead of all their
// neighbours need the rendezvous.
bool Download::FollowNeighbours() {
  if (order_->kind() != PieceKind::kPage || before_.leased) return false;
  for (const auto& neighbour : before_.neighbours) {
    if (const LinkPtr link = neighbour.lock()) exchange_.Add(link);
  }
  if (exchange_.alone()) return false;
  trail_.alone = false;
  following_until_ = started_at_ + std::clamp(2 * before_.took, kFollowMin, kPatienceMax);
  return true;
}

void Download::WatchFollowing(Deadline now) {
  if (!following_until_ || (now < *following_until_ && exchange_.list_known())) return;
  following_until_.reset();
  Announce(false);
}

void Download::GoSolo() {
  solo_ = true;
  Fetch(exchange_.Unsourced());
}

// The read ends as cancelled, and the host then goes on as a lessee. That waits for the
// introduction, which may well lease it everything.
void Download::LeaveSolo() {
  if (!solo_ || announcing_ || trail_.alone || lease_after_solo_.size() == pieces().size()) return;
  solo_ = false;
  std::exchange(leases_dropped_, {}).request_stop();
}

// Without this, the next host would be leased what this one can give it.
void Download::ReportSolo() {
  if (!solo_ || announcing_ || !more_to_lease_ || exchange_.missing() > 0) return;
  if (around_.self.address.port == 0) return;
  around_.loop.CallOrigin(
      [&tier = around_.tier, listing = listing_, announcement = Describe({}, false),
       limit = net::Limit{After(kSoloAnnouncementTimeout), around_.closing}] {
        return Introduce(tier, *listing, announcement, /*likely_known=*/true, limit);
      },
      [](const Result<net::Introduction>& /*unused*/) {});
}

net::Announcement Download::Describe(net::PieceSet unsourced, bool starved) const {
  net::Announcement announcement = around_.self;
  announcement.linked = around_.links.hosts();
  announcement.metadata = order_->kind() != PieceKind::kChunk;
  announcement.round = round_;
  announcement.unsourced = std::move(unsourced);
  announcement.starved = starved;
  return announcement;
}

void Download::Announce(bool starved) {
  const net::Announcement announcement = Describe(exchange_.Unsourced(), starved);
  more_to_lease_ = false;
  if (announcement.unsourced.empty()) return;
  announcing_ = true;
  // Where all wanted the same footers, others have probably named this list too.
  const bool likely_known = round_ > 0 || (!before_.neighbours.empty() && !before_.mixed);
  // A solo read may end first, and later hosts must still find this one.
  const net::Limit limit = solo_ ? net::Limit{After(kSoloAnnouncementTimeout), around_.closing}
                                 : net::Limit{.stop = ended_.get_token()};
  around_.loop.CallOrigin(
      [&tier = around_.tier, listing = listing_, announcement, likely_known, limit, solo = solo_] {
        if (solo) std::this_thread::sleep_for(kSoloHeadStart);
        return Introduce(tier, *listing, announcement, likely_known, limit);
      },
      [self = shared_from_this(), starved,
       sent_at = Clock::now()](Result<net::Introduction> reply) {
        self->announcing_ = false;
        if (self->ended_.stop_requested()) {
          self->more_to_lease_ = reply.ok() && reply->more;
          self->ReportSolo();
          return;
        }
        self->BePatientFor(kPatiencePerRoundTrip * (Clock::now() - sent_at));
        if (reply.ok()) {
          self->OnIntroduction(*reply);
        } else {
          self->OnNoRendezvous(reply.error(), starved);
        }
      });
}

void Download::OnIntroduction(const net::Introduction& introduction) {
  spdlog::debug("announcement {} of {} pieces{}: {} contacts and {} leased, with {}", round_,
                pieces().size(), starved_ ? ", starved" : "", introduction.contacts.size(),
                introduction.lease.size(), exchange_.Describe());
  // Contacts from a request for more only repeat the first ones, at the cost of more links.
  if (round_ == 0 || starved_ || exchange_.alone()) {
    const size_t count =
        exchange_.neighbours() < kNeighboursEnough ? net::kContactsMax : kContactsPastEnough;
    for (const net::Contact& contact : introduction.contacts | std::views::take(count))
      Meet(contact);
  }
  trail_.alone = trail_.alone && introduction.contacts.empty();
  // The first host of a herd has no contacts either, but it had neighbours a step ago.
  const bool stays_alone = trail_.alone && !starved_ && (round_ > 0 || before_.neighbours.empty());
  ++round_;
  more_to_lease_ = introduction.more;
  if (solo_) {
    lease_after_solo_ = introduction.lease;
    LeaveSolo();
  } else if (stays_alone && more_to_lease_) {
    lease_after_solo_ = introduction.lease;
    GoSolo();
  } else {
    Fetch(introduction.lease);
    AskForMore();
  }
}

void Download::OnNoRendezvous(const Error& error, bool starved) {
  if (solo_) {
    solo_ = false;  // The read goes on as if it were a lease.
  } else if (error.code == Code::kInvalid || error.code == Code::kNotFound) {
    Fetch(exchange_.Unsourced());  // The origins answer, but hold no rendezvous for us.
  } else if ((starved && exchange_.hungry()) || exchange_.alone()) {
    order_->Fail(error);
    End();
  }
}

void Download::Meet(const net::Contact& contact) {
  ++dialling_;
  around_.links.Connect(contact, [self = shared_from_this()](const LinkPtr& link) {
    --self->dialling_;
    if (link && !self->ended_.stop_requested()) self->exchange_.Add(link);
  });
}

void Download::Fetch(const net::PieceSet& lease) {
  std::vector<uint32_t> places;
  for (const uint32_t piece : lease) {
    if (exchange_.Claim(piece)) places.push_back(first_ + piece);
  }
  if (places.empty()) return;
  trail_.leased = true;
  leased_ += places.size();
  last_lease_ = places.size();
  leased_at_ = Clock::now();
  const net::Limit limit{.stop = leases_dropped_.get_token(),
                         .crowded = dialling_ > 0 || !exchange_.alone()};
  const auto self = shared_from_this();
  const auto awaited = std::make_shared<std::set<uint32_t>>(places.begin(), places.end());
  const auto on_arrival = [self, awaited](uint32_t place) {
    self->around_.loop.Post([self, awaited, place] {
      awaited->erase(place);
      if (--self->leased_ == 0)
        self->BePatientFor((Clock::now() - self->leased_at_) / kLeaseTimePerPatience);
      self->Stored(place - self->first_);
      self->AskForMore();
    });
  };
  around_.loop.CallOrigin(
      [&tier = around_.tier, order = order_, places, limit, on_arrival] {
        return FetchFromOrigins(tier, *order, places, limit, on_arrival);
      },
      [self, awaited](const Status& status) {
        if (!status.ok()) self->OnFetchFailed(status.error(), *awaited);
      });
}

void Download::OnFetchFailed(const Error& error, const std::set<uint32_t>& undelivered) {
  if (ended_.stop_requested()) return;
  leased_ -= undelivered.size();
  solo_ = false;
  // Neighbours may yet have these pieces. If they don't, this is why the order fails.
  if (error.code != Code::kCancelled) origin_error_ = error;
  net::PieceSet pieces;
  for (const uint32_t place : undelivered) pieces.push_back(place - first_);
  exchange_.Unclaim(pieces);
  if (origin_error_ || leased_ > 0) return;
  Fetch(std::exchange(lease_after_solo_, {}));
  AskForMore();
}

void Download::AskForMore() {
  if (more_to_lease_ && !solo_ && !announcing_ && !origin_error_ &&
      kLeaseOverlapParts * leased_ <= last_lease_ && !ended_.stop_requested()) {
    Announce(starved_);
  }
}

void Download::Check(const LinkPtr& link, uint32_t piece, std::string bytes) {
  const uint64_t size = bytes.size();
  around_.loop.Store(
      size,
      [&shelf = around_.shelf, order = order_, place = first_ + piece,
       bytes = std::move(bytes)]() mutable {
        return DeliverFromPeer(*order, place, std::move(bytes), shelf);
      },
      [self = shared_from_this(), link, piece](const Status& status) {
        if (status.ok()) {
          self->starved_ = false;
          self->Stored(piece);
          return;
        }
        self->around_.links.Avoid(*link, status.error());
        self->exchange_.Remove(*link);
        self->exchange_.Settle(piece, false);
      });
}

void Download::Stored(uint32_t piece) {
  if (order_->kind() == PieceKind::kChunk)
    around_.shelf.NoteChunk(order_->table(), pieces()[piece]);
  around_.uploader.Arrived(*listing_, piece);
  exchange_.Settle(piece, true);
  if (exchange_.missing() == 0) End();
}

// Second copies of chunks would slow the rest, so they wait until nothing else is left.
void Download::WatchLease(Deadline now) {
  if (leased_ == 0 || exchange_.alone() || now - leased_at_ < kLeaseWait) return;
  if (order_->kind() != PieceKind::kChunk || exchange_.missing() <= leased_) {
    exchange_.ReleaseClaims();
  }
}

void Download::WatchSupply(Deadline now) {
  const bool hungry = exchange_.hungry();
  if (announcing_ || leased_ > 0 || !(hungry || LooksAhead())) {
    spell_.reset();
    return;
  }
  // With nobody to wait for, the first appeal need not wait.
  if (exchange_.alone() && dialling_ == 0 && (!starved_ || origin_error_)) {
    Starve();
    return;
  }
  if (spell_ && spell_->hungry != hungry) spell_.reset();
  const Duration ahead = hungry ? Duration() : (now - started_at_) / kAgePerLookAhead;
  if (spell_ && now - spell_->since < std::max({patience_, 2 * exchange_.piece_time(), ahead}))
    return;
  const Spell next{now, exchange_.Unsourced().size(), hungry};
  if (const auto last = std::exchange(spell_, next); last && SupplyFailed(*last, next)) {
    BePatientFor(2 * patience_);
    Starve();
  }
}

// The pieces of a dead or slow lessee are best replaced while there is still other work.
bool Download::LooksAhead() const {
  return order_->kind() == PieceKind::kChunk && !origin_error_ &&
         size_t{2} * exchange_.missing() <= pieces().size();
}

bool Download::SupplyFailed(const Spell& last, const Spell& next) const {
  if (last.unsourced == 0 || next.unsourced == 0) return false;
  const double gained = static_cast<double>(last.unsourced) - static_cast<double>(next.unsourced);
  if (!next.hungry) {
    return next.unsourced * kLookAheadParts >= pieces().size() &&
           gained <= kStarvedSpeedPart * static_cast<double>(last.unsourced);
  }
  const auto sourced = static_cast<double>(pieces().size() - next.unsourced);
  const double speed = sourced / Seconds(next.since - started_at_);
  return gained <= kStarvedSpeedPart * speed * Seconds(next.since - last.since);
}

void Download::BePatientFor(Duration wait) {
  patience_ = std::clamp(wait, patience_, kPatienceMax);
}

void Download::Starve() {
  if (exchange_.Unsourced().empty()) return;
  spell_.reset();
  if (origin_error_) {
    order_->Fail(*origin_error_);
    End();
    return;
  }
  starved_ = true;
  Announce(true);
}

}  // namespace lacuna::fill::peer
