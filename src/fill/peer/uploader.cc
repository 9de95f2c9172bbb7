#include "fill/peer/uploader.h"

#include <algorithm>
#include <ranges>
#include <vector>

namespace lacuna::fill::peer {
namespace {

constexpr size_t kStreamsPerLinkMax = 32;
// Lists outlive their streams, so that a late arrival need not send its own. Past these, the ones
// that no stream uses are forgotten and new ones are refused.
constexpr size_t kListingsMax = 256;
constexpr size_t kListedPiecesMax = 262'144;
constexpr uint64_t kTypicalBytesUnknown = uint64_t{32} << 10U;

// An offer in a packet of its own costs 150 bytes. A new stream's downloader is idle and hears at
// once. An older one has enough to ask for, so its offers wait for company.
constexpr Duration kOfferDelayMax = std::chrono::milliseconds(400);
constexpr int kStreamAgePerOfferDelay = 16;

// Not all who were turned away still need anything.
constexpr size_t kInvitationsAtOnce = 2;

Error Violation(std::string_view what) {
  return Fail(Code::kCorrupt, "bad_message", "it {}", what);
}

}  // namespace

Uploader::Uploader(Loop& loop, Shelf& shelf, const PeerOptions& options,
                   InterestHandler on_interest)
    : loop_(loop),
      shelf_(shelf),
      serve_(options.serve),
      on_interest_(std::move(on_interest)),
      gate_(options) {}

auto Uploader::StreamsOf(const Link& link) {
  return std::ranges::subrange(streams_.lower_bound({&link, 0}),
                               streams_.upper_bound({&link, UINT32_MAX})) |
         std::views::values;
}

ListingPtr Uploader::Expect(std::string table, PieceKind kind, std::vector<Digest> hashes) {
  auto listing = std::make_shared<Listing>(std::move(table), kind, std::move(hashes));
  if (ListingPtr known = FindListing(listing->id())) {
    for (uint32_t piece = 0; piece < known->hashes().size(); ++piece) known->SetHas(piece, false);
    return known;
  }
  Remember(listing);
  return listing;
}

void Uploader::Arrived(const Listing& listing, uint32_t piece) {
  for (const ListingPtr& other : listings_) {
    if (other->complete() || other->kind() != listing.kind() || other->table() != listing.table())
      continue;
    if (const auto place = other->Find(listing.hashes()[piece])) MarkHad(*other, *place);
  }
}

Status Uploader::On(const LinkPtr& link, const Want& want) {
  if (Find(*link, want.stream) != nullptr) return Violation("opened a stream twice");
  if (!serve_ || !link->identity().MayRead(want.table) ||
      std::ranges::distance(StreamsOf(*link)) >= std::ptrdiff_t{kStreamsPerLinkMax}) {
    link->Send(Closed{want.stream});
    return {};
  }
  Stream& stream = streams_[{link.get(), want.stream}];
  stream = {.link = link, .want = want, .opened_at = Clock::now()};
  ListingPtr listing = FindListing(want.list);
  if (!listing) {
    link->Send(AskList{want.stream});
    return {};
  }
  // The grant that was checked is for the table that the message names.
  if (listing->table() != want.table) return Violation("named another table's list");
  Attach(stream, std::move(listing));
  return {};
}

Status Uploader::On(const LinkPtr& link, const List& list) {
  Stream* stream = Find(*link, list.stream);
  if (stream == nullptr || stream->listing) return {};
  auto listing = std::make_shared<Listing>(stream->want.table, stream->want.kind, list.hashes);
  if (listing->id() != stream->want.list) return Violation("sent a list other than it named");
  if (ListingPtr known = FindListing(listing->id())) {
    Attach(*stream, std::move(known));
    return {};
  }
  if (!Remember(listing)) {
    listings_.pop_back();
    link->Send(Closed{list.stream});
    Drop(*link, list.stream);
    return {};
  }
  Attach(*stream, listing);
  loop_.Serve(
      0,
      [this, listing] { return shelf_.Has(listing->table(), listing->kind(), listing->hashes()); },
      [this, listing](const std::vector<bool>& has) {
        for (uint32_t piece = 0; piece < has.size(); ++piece) {
          if (has[piece]) MarkHad(*listing, piece);
        }
      });
  return {};
}

Status Uploader::On(const LinkPtr& link, const Request& request) {
  Stream* stream = Find(*link, request.stream);
  if (stream == nullptr) return {};  // It crossed our Closed.
  if (!stream->listing || request.piece >= stream->listing->hashes().size()) {
    return Violation("asked for a piece that is not on its list");
  }
  if (CloseIfSpent(*stream)) return {};
  if (gate_.Admits(*link, stream->listing->kind() != PieceKind::kChunk, Clock::now())) {
    Upload(*stream, request.piece);
  } else {
    TurnAway(*stream, request.piece);
  }
  return {};
}

Status Uploader::On(const LinkPtr& link, const Done& done) {
  Drop(*link, done.stream);
  return {};
}

void Uploader::OnWriting(Link& link) {
  for (Stream& stream : StreamsOf(link)) Offer(stream);
}

void Uploader::OnSent(Link& link, uint32_t stream, uint32_t piece) {
  gate_.End(link, stream, piece);
  InviteTurnedAway(Clock::now());
}

void Uploader::OnClosed(Link& link) {
  while (Serves(link)) Drop(link, StreamsOf(link).front().want.stream);
}

bool Uploader::Tick(Deadline now) {
  for (Stream& stream : streams_ | std::views::values) {
    if (stream.offer_at <= now) Offer(stream);
  }
  InviteTurnedAway(now);
  return !streams_.empty();
}

bool Uploader::Serves(const Link& link) const {
  const auto first = streams_.lower_bound({&link, 0});
  return first != streams_.end() && first->first.first == &link;
}

Uploader::Stream* Uploader::Find(const Link& link, uint32_t stream) {
  const auto found = streams_.find({&link, stream});
  return found == streams_.end() ? nullptr : &found->second;
}

ListingPtr Uploader::FindListing(const Digest& id) {
  const auto found = std::ranges::find(listings_, id, &Listing::id);
  if (found == listings_.end()) return nullptr;
  listings_.splice(listings_.end(), listings_, found);
  return *found;
}

bool Uploader::Remember(const ListingPtr& listing) {
  listing->typical_bytes = kTypicalBytesUnknown;
  listings_.push_back(listing);
  size_t pieces = 0;
  for (const ListingPtr& kept : listings_) pieces += kept->hashes().size();
  const auto fits = [&] { return listings_.size() <= kListingsMax && pieces <= kListedPiecesMax; };
  for (auto kept = listings_.begin(); kept != listings_.end() && !fits();) {
    if (kept->use_count() > 1) {
      ++kept;
    } else {
      pieces -= (*kept)->hashes().size();
      kept = listings_.erase(kept);
    }
  }
  return fits();
}

void Uploader::Attach(Stream& stream, ListingPtr listing) {
  stream.listing = std::move(listing);
  for (uint32_t piece = 0; piece < stream.listing->hashes().size(); ++piece) {
    if (stream.listing->Has(piece)) stream.unoffered.push_back(piece);
  }
  Offer(stream);
  on_interest_(stream.link, *stream.listing);
}

void Uploader::MarkHad(Listing& listing, uint32_t piece) {
  listing.SetHas(piece, true);
  const Deadline now = Clock::now();
  for (Stream& stream : streams_ | std::views::values) {
    if (stream.listing.get() != &listing) continue;
    if (stream.unoffered.empty()) {
      stream.offer_at =
          now + std::min(kOfferDelayMax, (now - stream.opened_at) / kStreamAgePerOfferDelay);
    }
    stream.unoffered.push_back(piece);
    if (listing.kind() != PieceKind::kChunk) Offer(stream);
  }
}

void Uploader::Offer(Stream& stream) {
  if (stream.unoffered.empty()) return;
  net::PieceSet pieces = std::exchange(stream.unoffered, {});
  std::ranges::sort(pieces);
  pieces.erase(std::ranges::unique(pieces).begin(), pieces.end());
  stream.link->Send(peer::Offer{stream.want.stream, std::move(pieces)});
}

void Uploader::Upload(Stream& stream, uint32_t piece) {
  const Request request{stream.want.stream, piece};
  gate_.Begin({.link = stream.link.get(),
               .stream = request.stream,
               .piece = piece,
               .metadata = stream.listing->kind() != PieceKind::kChunk,
               .bytes = stream.listing->typical_bytes,
               .started_at = Clock::now()});
  loop_.Serve(
      stream.listing->typical_bytes,
      [this, listing = stream.listing, piece] {
        return gate_.LoadIfRoom([&] {
          return shelf_.Load(listing->table(), listing->kind(), listing->hashes()[piece]);
        });
      },
      [this, link = stream.link, listing = stream.listing,
       request](const std::optional<SharedBytes>& loaded) {
        Stream* current = Find(*link, request.stream);
        if (current != nullptr && current->listing == listing) {
          Send(*current, request.piece, loaded);
        }
      });
}

void Uploader::Send(Stream& stream, uint32_t piece, const std::optional<SharedBytes>& loaded) {
  if (CloseIfSpent(stream)) return;
  Link& link = *stream.link;
  if (const SharedBytes bytes = loaded.value_or(nullptr)) {
    stream.listing->typical_bytes = bytes->size();
    bytes_served_ += bytes->size();
    gate_.Loaded(link, stream.want.stream, piece, bytes->size(), Clock::now());
    link.SendPiece(stream.want.stream, piece, bytes);
    return;
  }
  gate_.End(link, stream.want.stream, piece);
  if (loaded) {
    stream.listing->SetHas(piece, false);
    link.Send(Decline{.stream = stream.want.stream, .piece = piece, .busy = false});
  } else {
    TurnAway(stream, piece);
  }
}

bool Uploader::CloseIfSpent(Stream& stream) {
  if (stream.listing->kind() != PieceKind::kChunk || !gate_.spent()) return false;
  stream.link->Send(Closed{stream.want.stream});
  const LinkPtr link = stream.link;
  Drop(*link, stream.want.stream);
  return true;
}

void Uploader::TurnAway(Stream& stream, uint32_t piece) {
  stream.link->Send(Decline{.stream = stream.want.stream, .piece = piece, .busy = true});
  if (!std::exchange(stream.turned_away, true)) {
    turned_away_.emplace_back(stream.link.get(), stream.want.stream);
  }
}

void Uploader::InviteTurnedAway(Deadline now) {
  size_t invited = 0;
  for (auto key = turned_away_.begin();
       key != turned_away_.end() && invited < kInvitationsAtOnce;) {
    Stream& stream = streams_.at(*key);
    if (!gate_.Admits(*stream.link, stream.listing->kind() != PieceKind::kChunk, now)) {
      ++key;
      continue;
    }
    stream.turned_away = false;
    stream.link->Send(Ready{stream.want.stream});
    key = turned_away_.erase(key);
    ++invited;
  }
}

void Uploader::Drop(Link& link, uint32_t stream) {
  link.DropPieces(stream);
  gate_.EndStream(link, stream);
  std::erase(turned_away_, Key{&link, stream});
  streams_.erase({&link, stream});
}

}  // namespace lacuna::fill::peer
