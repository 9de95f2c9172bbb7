#include "fill/peer/trader.h"

#include <algorithm>
#include <ranges>
#include <utility>

namespace lacuna::fill::peer {
namespace {

// Hosts fetch ahead when they hear of a publish, all at once and with no head check. They start as
// far back as this many times the front ranks.
constexpr uint32_t kAheadFronts = 4;

// If every packet woke the host, that would be most of its processor time. While the window is
// full, events can wait for this part of the time that a piece takes.
constexpr int kPieceTimePerSlack = 32;

}  // namespace

Trader::Trader(World& world, const PeerOptions& options, uint32_t seed)
    : world_(world),
      tuning_(world.tuning()),
      sociable_(options.enabled),
      labelled_(!options.site.empty()),
      random_(seed),
      uploader_(world, options,
                [this](const LinkPtr& link, const Listing& wanted) { OnInterest(link, wanted); }),
      site_(world, labelled_, seed, [this](const site::Answer& answer) { OnAnswer(answer); }) {}

void Trader::Start(std::shared_ptr<Errand> errand) {
  Sweep();
  if (sociable_) site_.Tick();
  const ListingPtr listing = errand->listing();
  std::optional<Trail> trail;
  const auto step = last_steps_.find(listing->table());
  if (sociable_) {
    if (step != last_steps_.end()) trail = step->second.trail;
    if (!trail)
      trail = {.rank = std::max<uint32_t>(
                   world_.Crowd(), errand->ahead() ? kAheadFronts * tuning_.front_ranks : 0)};
  }
  const uint32_t stream = (2 * streams_opened_++) + (listing->chunks() ? 1 : 0);
  const auto download =
      std::make_shared<Download>(world_, uploader_, site_, stream, std::move(errand),
                                 std::move(trail), Place::Of(world_, labelled_), random_());
  if (const auto last = step != last_steps_.end() ? step->second.download.lock() : nullptr) {
    last->SetNext(download);
  }
  downloads_[stream] = download;
  if (sociable_) {
    uint64_t bytes = 0;
    for (const auto& active : downloads_ | std::views::values) bytes += active->bytes();
    uploader_.Expect(listing, download->bytes() / listing->size(), bytes);
  }
  download->Tick(Yields(*download));
}

void Trader::Tick() {
  if (sociable_) site_.Tick();
  for (const auto& download : downloads_ | std::views::values) download->Tick(Yields(*download));
  Sweep();
  uploader_.Tick();
}

void Trader::OnHeld(const Listing& listing) {
  if (!site_.seated() && !site_.joining()) return;
  for (uint32_t piece = 0; piece < listing.size(); ++piece) {
    site_.Stored(site::KeyOf(listing.table(), listing.hashes()[piece].Prefix()));
    uploader_.Arrived(listing, piece);
  }
}

void Trader::Stop() {
  for (const auto& download : downloads_ | std::views::values) {
    download->End(Fail(Code::kCancelled, Reason::kCancelled, "the host is stopping"));
  }
}

Status Trader::OnMessage(const LinkPtr& link, const Message& message) {
  site_.SetSilent(link->host(), false);
  const auto route = [&](const auto& typed) -> Status {
    if constexpr (std::is_same_v<decltype(typed), const SiteNote&>) {
      return site_.On(link, typed);
    } else if constexpr (requires { uploader_.On(link, typed); }) {
      return uploader_.On(link, typed);
    } else if constexpr (requires(Download& download) { download.On(*link, typed); }) {
      // Messages for a download that has ended were on their way before our Done.
      const auto found = downloads_.find(typed.stream);
      return found == downloads_.end() ? Status() : found->second->On(*link, typed);
    } else {
      return {};
    }
  };
  return std::visit(route, message);
}

Result<uint64_t> Trader::ParcelBytesMax(const Link& link, uint32_t stream, uint32_t piece) const {
  const auto found = downloads_.find(stream);
  if (found == downloads_.end()) return 0;
  return found->second->ParcelBytesMax(link, piece);
}

void Trader::OnParcel(const LinkPtr& link, uint32_t stream, uint32_t piece, std::string bytes) {
  const auto found = downloads_.find(stream);
  if (found != downloads_.end()) found->second->OnParcel(link, piece, std::move(bytes));
}

void Trader::OnSent(const Link& link, uint32_t stream, uint32_t piece) {
  uploader_.OnSent(link, stream, piece);
}

void Trader::OnClosed(Link& link) {
  uploader_.OnClosed(link);
  site_.OnClosed(link);
  for (const auto& [stream, download] : downloads_) {
    LACUNA_CHECK(download->On(link, Closed{stream}).ok());
  }
}

bool Trader::Uses(const Link& link) const {
  return uploader_.Serves(link) || site_.Uses(link) ||
         std::ranges::any_of(downloads_ | std::views::values,
                             [&](const auto& download) { return download->exchange().Has(link); });
}

Duration Trader::slack() const {
  Duration least = downloads_.empty() ? Duration() : kTick / 2;
  for (const auto& download : downloads_ | std::views::values) {
    const Exchange& exchange = download->exchange();
    if (exchange.hungry() || !download->errand().listing()->chunks()) return {};
    least = std::min(least, exchange.piece_time() / kPieceTimePerSlack);
  }
  return least;
}

void Trader::OnInterest(const LinkPtr& link, const Listing& wanted) {
  for (const auto& download : downloads_ | std::views::values) download->OnInterest(link, wanted);
}

void Trader::OnAnswer(const site::Answer& answer) {
  const auto found = downloads_.find(site::Search::StreamOf(answer));
  if (found != downloads_.end()) found->second->OnAnswer(answer);
}

void Trader::Sweep() {
  const Deadline now = world_.now();
  std::erase_if(last_steps_,
                [&](const auto& of) { return now - of.second.ended_at > tuning_.trail_life; });
  std::erase_if(downloads_, [&](const auto& entry) {
    const Download& download = *entry.second;
    if (!download.ended()) return false;
    last_steps_[download.errand().listing()->table()] = {download.trail(), now, entry.second};
    return true;
  });
}

bool Trader::Yields(const Download& download) const {
  return download.errand().ahead() &&
         std::ranges::any_of(downloads_ | std::views::values, [](const auto& other) {
           return !other->ended() && !other->errand().ahead();
         });
}

}  // namespace lacuna::fill::peer
