#include "fill/peer/download.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>
#include <set>
#include <utility>
#include <vector>

#include "fill/origin_supplier.h"
#include "net/wire.h"

namespace lacuna::fill::peer {
namespace {

// A host is starved once, for this long, new pieces have been offered at under an eighth of its
// speed so far. The wait doubles each time, and is longer where the rendezvous is slow to answer.
constexpr Duration kPatienceMin = std::chrono::milliseconds(500);
constexpr Duration kPatienceMax = std::chrono::seconds(8);
constexpr int kPatiencePerRoundTrip = 4;
constexpr double kStarvedSpeedPart = 1.0 / 8;

// A starved host that is well connected already adds only a few links.
constexpr size_t kNeighboursEnough = 16;
constexpr size_t kContactsPastEnough = 4;

// The next lease is asked for with this part of the last one still to come, so that the link stays
// busy. With much more overlap the two reads make each other look slow, and are hedged.
constexpr size_t kLeaseOverlapParts = 64;

// After this, leased metadata is taken from a neighbour too: the origin may be busy with the chunks
// of hosts that have overtaken this one.
constexpr Duration kMetadataLeaseWait = std::chrono::seconds(1);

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
                                    net::Announcement announcement, const std::stop_token& stop) {
  std::vector<uint64_t> keys;
  for (const Digest& hash : listing.hashes()) keys.push_back(hash.Prefix());
  announcement.swarm = net::SwarmKey(keys);
  const auto post = [&]() -> Result<net::Introduction> {
    LACUNA_ASSIGN(
        const std::string reply,
        tier.Post(Sha256(listing.table()), net::PathOf(net::Call::kRendezvous, listing.table()),
                  net::EncodeAnnouncement(announcement), {.stop = stop}));
    return net::DecodeIntroduction(reply);
  };
  // A host that met nobody while it fetched the footers is probably the first to want this list.
  if (keys.size() > kKeysSentAtOnce && !announcement.linked.empty()) {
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
                   uint32_t first)
    : around_(around),
      order_(std::move(order)),
      first_(first),
      listing_(
          around.uploader.Expect(order_->table(), order_->kind(), Collect(pieces(), &Piece::hash))),
      exchange_(stream, listing_, Collect(pieces(), &Piece::length), around.self.site,
                [this](const LinkPtr& link, uint32_t piece, std::string bytes) {
                  Check(link, piece, std::move(bytes));
                }),
      patience_(kPatienceMin) {}

void Download::Start(std::function<void()> on_end) {
  on_end_ = std::move(on_end);
  Announce(false);
}

void Download::Tick(Deadline now) {
  if (order_->stop().stop_requested()) {
    End();
    return;
  }
  exchange_.Tick(now);
  WatchSupply(now);
}

void Download::End() {
  if (!ended_.request_stop()) return;
  if (leased_ > 0) leases_dropped_.request_stop();
  spdlog::debug("download of {} pieces of kind {} ended after {:.3f} s and {} announcements: {}",
                pieces().size(), static_cast<int>(order_->kind()),
                Seconds(Clock::now() - started_at_), round_, exchange_.Describe());
  exchange_.RemoveAll();
  std::exchange(on_end_, nullptr)();
}

uint64_t Download::bytes() const {
  uint64_t bytes = 0;
  for (const Piece& piece : pieces()) bytes += piece.length;
  return bytes;
}

std::span<const Piece> Download::pieces() const { return RunOf(*order_, first_); }

void Download::Announce(bool starved) {
  net::Announcement announcement = around_.self;
  announcement.linked = around_.links.hosts();
  announcement.metadata = order_->kind() != PieceKind::kChunk;
  announcement.round = round_;
  announcement.unsourced = exchange_.Unsourced();
  announcement.starved = starved;
  more_to_lease_ = false;
  if (announcement.unsourced.empty()) return;
  announcing_ = true;
  around_.loop.CallOrigin(
      [&tier = around_.tier, listing = listing_, announcement, stop = ended_.get_token()] {
        return Introduce(tier, *listing, announcement, stop);
      },
      [self = shared_from_this(), starved,
       sent_at = Clock::now()](Result<net::Introduction> reply) {
        self->announcing_ = false;
        if (self->ended_.stop_requested()) return;
        self->patience_ = std::clamp(kPatiencePerRoundTrip * (Clock::now() - sent_at),
                                     self->patience_, kPatienceMax);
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
  ++round_;
  more_to_lease_ = introduction.more;
  Fetch(introduction.lease);
  AskForMore();
}

void Download::OnNoRendezvous(const Error& error, bool starved) {
  if (error.code == Code::kInvalid || error.code == Code::kNotFound) {
    Fetch(exchange_.Unsourced());  // The origins answer, but hold no rendezvous for us.
  } else if (starved || exchange_.alone()) {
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
      --self->leased_;
      self->Stored(place - self->first_);
      self->AskForMore();
    });
  };
  around_.loop.CallOrigin(
      [&tier = around_.tier, order = order_, places, limit, on_arrival] {
        return FetchFromOrigins(tier, *order, places, limit, on_arrival);
      },
      [self, awaited](const Status& status) {
        if (status.ok()) return;
        // Neighbours may yet have these pieces. If they don't, this is why the order fails.
        self->origin_error_ = status.error();
        self->leased_ -= awaited->size();
        for (const uint32_t place : *awaited) self->exchange_.Settle(place - self->first_, false);
      });
}

void Download::AskForMore() {
  if (more_to_lease_ && !announcing_ && !origin_error_ &&
      kLeaseOverlapParts * leased_ <= last_lease_ && !ended_.stop_requested()) {
    Announce(starved_);
  }
}

void Download::Check(const LinkPtr& link, uint32_t piece, std::string bytes) {
  around_.loop.Store(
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

void Download::WatchSupply(Deadline now) {
  if (leased_ > 0 && order_->kind() != PieceKind::kChunk && now - leased_at_ > kMetadataLeaseWait) {
    exchange_.ReleaseClaims();
  }
  if (announcing_ || leased_ > 0 || !exchange_.hungry()) {
    hunger_.reset();
    return;
  }
  // With nobody to wait for, the first appeal need not wait.
  if (exchange_.alone() && dialling_ == 0 && (!starved_ || origin_error_)) {
    Starve();
    return;
  }
  if (hunger_ && now - hunger_->since < std::max(patience_, 2 * exchange_.piece_time())) return;
  const size_t unsourced = exchange_.Unsourced().size();
  const std::optional<Hunger> last = std::exchange(hunger_, Hunger{now, unsourced});
  if (!last || last->unsourced == 0 || unsourced == 0) return;

  const auto sourced = static_cast<double>(pieces().size() - unsourced);
  const double gained = static_cast<double>(last->unsourced) - static_cast<double>(unsourced);
  const double speed = sourced / Seconds(now - started_at_);
  if (gained <= kStarvedSpeedPart * speed * Seconds(now - last->since)) {
    patience_ = std::min(2 * patience_, kPatienceMax);
    Starve();
  }
}

void Download::Starve() {
  if (exchange_.Unsourced().empty()) return;
  hunger_.reset();
  if (origin_error_) {
    order_->Fail(*origin_error_);
    End();
    return;
  }
  starved_ = true;
  Announce(true);
}

}  // namespace lacuna::fill::peer
