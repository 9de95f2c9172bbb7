#include "fill/peer/exchange.h"

#include <algorithm>
#include <utility>

#include "format/tree/page.h"

namespace lacuna::fill::peer {
namespace {

// The window is the largest of these, within the last. Enough requests keep both the host's link
// and its neighbours' busy; more only lengthen the queues in which messages wait.
constexpr uint64_t kWindowChunks = 32;
constexpr uint64_t kWindowMetadataPieces = 6;
constexpr uint64_t kWindowBytesMin = uint64_t{512} << 10U;
constexpr double kWindowSeconds = 0.1;
constexpr uint64_t kWindowBytesMax = uint64_t{16} << 20U;
// A host that loses ground to its neighbours widens its window, and one that gains narrows it, so
// that all wait equally long.
constexpr double kWindowPerLag = 0.5;
constexpr double kLagFactorMax = 2;
// One neighbour gets at most this part of the window, if there are that many.
constexpr size_t kWindowParts = 8;
// Small pieces are asked for this many bytes at a time, to share packets and wake-ups.
constexpr uint64_t kBatchBytes = uint64_t{28} << 10U;
constexpr size_t kRequestsPerNeighbourMax = 128;
constexpr uint64_t kUnknownPieceBytes = uint64_t{16} << 10U;
// A neighbour at another site counts as having this many requests already.
constexpr double kRemoteLoad = 4;

// A request is late after this many times the usual wait. A second copy costs nothing while the
// window is idle, so then it comes sooner.
constexpr double kLateFactor = 8;
constexpr double kLateFactorIdle = 2.5;
constexpr double kLateSecondsMin = 0.1;
constexpr double kPieceSecondsMin = 0.001;
constexpr double kFirstPieceSeconds = 0.3;
constexpr Duration kBusyMax = std::chrono::seconds(3);
constexpr Duration kSilenceMax = std::chrono::seconds(15);

// On a slow link every packet would wake the loop, and that is most of a host's processor time.
// While the window is full, events can wait for as long as this many bytes take to arrive.
constexpr double kSlackBytes = 24 << 10U;
constexpr double kSlackPerPieceTime = 32;
constexpr double kSlackSecondsMin = 0.001;
constexpr double kSlackSecondsMax = 0.02;

constexpr Duration kRatePeriod = std::chrono::milliseconds(100);
constexpr double kSmoothing = 0.25;

Duration DurationOf(double seconds) {
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds));
}

Error Violation(std::string_view what, uint32_t piece) {
  return Fail(Code::kCorrupt, "bad_message", "it {} piece {}", what, piece);
}

// Compression may add a little to metadata.
uint64_t WireBytesMax(PieceKind kind, uint64_t length) {
  if (kind == PieceKind::kChunk) return length;
  const uint64_t plain = length == 0 ? format::kPageBytesMax : length;
  return plain + (plain / 128) + 128;
}

}  // namespace

Exchange::Exchange(uint32_t stream, ListingPtr listing, std::vector<uint64_t> lengths,
                   std::string site, PieceHandler on_piece)
    : stream_(stream),
      listing_(std::move(listing)),
      lengths_(std::move(lengths)),
      site_(std::move(site)),
      on_piece_(std::move(on_piece)),
      random_(std::random_device()()),
      picker_(static_cast<uint32_t>(lengths_.size()), random_()),
      states_(lengths_.size(), State::kMissing),
      missing_(static_cast<uint32_t>(lengths_.size())) {
  for (uint32_t piece = 0; piece < missing_; ++piece) mean_cost_ += Cost(piece);
  mean_cost_ /= missing_;
  listing_->typical_bytes = mean_cost_;
}

void Exchange::Add(const LinkPtr& link) {
  const bool known = std::ranges::any_of(
      neighbours_, [&](const Neighbour& other) { return other.link->host() == link->host(); });
  if (known || link->closed() || !link->identity().MayRead(listing_->table())) return;
  neighbours_.push_back({.link = link, .offered = picker_.NoPieces()});
  link->Send(Want{stream_, listing_->table(), listing_->kind(), listing_->id()});
}

void Exchange::Remove(const Link& link) {
  Neighbour* neighbour = Find(link);
  if (neighbour == nullptr) return;
  for (Asked& asked : neighbour->asked) Release(asked);
  neighbours_.remove_if([&](const Neighbour& other) { return &other == neighbour; });
  Ask();
}

std::vector<LinkPtr> Exchange::RemoveAll() {
  std::vector<LinkPtr> links;
  for (const Neighbour& neighbour : std::exchange(neighbours_, {})) {
    neighbour.link->Send(Done{stream_});
    links.push_back(neighbour.link);
  }
  return links;
}

Status Exchange::On(const LinkPtr& link, const AskList& /*ask*/) {
  Neighbour* neighbour = Find(*link);
  if (neighbour == nullptr) return {};
  neighbour->asked_for_list = true;
  link->Send(List{stream_, listing_->hashes()});
  return {};
}

Status Exchange::On(const LinkPtr& link, const Offer& offer) {
  Neighbour* neighbour = Find(*link);
  if (neighbour == nullptr) return {};
  for (const uint32_t piece : offer.pieces) {
    if (piece >= states_.size()) return Violation("offered the unlisted", piece);
    picker_.Mark(neighbour->offered, piece, true);
  }
  neighbour->offered_count += offer.pieces.size();
  if (!neighbour->first_lead) neighbour->first_lead = Lead(*neighbour);
  Ask();
  return {};
}

Status Exchange::On(const LinkPtr& link, const Data& data) {
  Neighbour* neighbour = Find(*link);
  if (neighbour == nullptr) return {};
  LACUNA_ASSIGN(const auto asked, FindAsked(*neighbour, data.piece));
  const uint64_t bytes_max = WireBytesMax(listing_->kind(), lengths_[data.piece]);
  const uint64_t so_far = asked->bytes.size() + data.bytes.size();
  if (so_far > bytes_max || data.bytes_after > bytes_max - so_far) {
    return Violation("sent too many bytes for", data.piece);
  }
  if (asked->bytes.empty() && lengths_[data.piece] != 0) {
    asked->bytes.reserve(so_far + data.bytes_after);
  }
  asked->bytes.append(data.bytes);
  asked->bytes_after = data.bytes_after;
  recent_bytes_ += data.bytes.size();
  if (data.bytes_after == 0) {
    Asked whole = std::move(*asked);
    neighbour->asked.erase(asked);
    Receive(*neighbour, std::move(whole));
  }
  return {};
}

Status Exchange::On(const LinkPtr& link, const Decline& decline) {
  Neighbour* neighbour = Find(*link);
  if (neighbour == nullptr) return {};
  LACUNA_ASSIGN(const auto asked, FindAsked(*neighbour, decline.piece));
  Release(*asked);
  neighbour->asked.erase(asked);
  if (decline.busy) {
    neighbour->busy_since = Clock::now();
    ++turned_away_;
  } else {
    picker_.Mark(neighbour->offered, decline.piece, false);
  }
  Ask();
  return {};
}

Status Exchange::On(const LinkPtr& link, const Ready& /*ready*/) {
  if (Neighbour* neighbour = Find(*link)) neighbour->busy_since.reset();
  Ask();
  return {};
}

Status Exchange::On(const LinkPtr& link, const Closed& /*closed*/) {
  Remove(*link);
  return {};
}

void Exchange::Tick(Deadline now) {
  if (now - recent_since_ >= kRatePeriod) {
    const double rate = static_cast<double>(recent_bytes_) / Seconds(now - recent_since_);
    bytes_per_second_ += kSmoothing * (rate - bytes_per_second_);
    lag_pieces_ = Lag();
    recent_bytes_ = 0;
    recent_since_ = now;
  }
  for (Neighbour& neighbour : neighbours_) {
    for (Asked& asked : neighbour.asked) {
      if (!asked.late && IsLate(asked, now)) Release(asked);
      if (now - std::max(asked.at, neighbour.link->heard_at()) > kSilenceMax) {
        neighbour.link->Close();
      }
    }
  }
  Ask();
}

bool Exchange::Claim(uint32_t piece) {
  if (piece >= states_.size() || !picker_.IsWanted(piece)) return false;
  picker_.SetWanted(piece, false);
  states_[piece] = State::kClaimed;
  return true;
}

void Exchange::ReleaseClaims() {
  for (uint32_t piece = 0; piece < states_.size(); ++piece) {
    if (states_[piece] == State::kClaimed) Settle(piece, false);
  }
}

void Exchange::Unclaim(const net::PieceSet& pieces) {
  for (const uint32_t piece : pieces) {
    if (states_[piece] != State::kClaimed) continue;
    states_[piece] = State::kMissing;
    picker_.SetWanted(piece, true);
  }
}

void Exchange::Settle(uint32_t piece, bool stored) {
  if (states_[piece] == State::kStored) return;
  if (states_[piece] == State::kChecking) open_bytes_ -= Cost(piece);
  states_[piece] = stored ? State::kStored : State::kMissing;
  picker_.SetWanted(piece, !stored);
  if (stored) --missing_;
  Ask();
}

bool Exchange::Has(const Link& link) const {
  return std::ranges::any_of(neighbours_,
                             [&](const Neighbour& n) { return n.link.get() == &link; });
}

bool Exchange::list_known() const {
  return !std::ranges::all_of(neighbours_, &Neighbour::asked_for_list);
}

bool Exchange::hungry() const { return open_bytes_ < WindowBytes() / 2; }

Duration Exchange::piece_time() const { return DurationOf(piece_seconds_.value_or(0)); }

Duration Exchange::slack() const {
  if (listing_->kind() != PieceKind::kChunk || hungry() || bytes_per_second_ == 0) return {};
  const double seconds = std::min({kSlackBytes / bytes_per_second_, kSlackSecondsMax,
                                   piece_seconds_.value_or(0) / kSlackPerPieceTime});
  return seconds < kSlackSecondsMin ? Duration() : DurationOf(seconds);
}

// A neighbour that is late, or has long been busy, may stay so for good and is no source.
net::PieceSet Exchange::Unsourced() const {
  std::vector<const PieceBits*> offers;
  for (const Neighbour& neighbour : neighbours_) {
    const bool stuck = neighbour.busy_since && Clock::now() - *neighbour.busy_since > kBusyMax;
    if (!stuck && std::ranges::none_of(neighbour.asked, &Asked::late)) {
      offers.push_back(&neighbour.offered);
    }
  }
  return picker_.Unoffered(offers);
}

std::string Exchange::Describe() const {
  return std::format(
      "{} missing, {} neighbours, {} second copies, {} turned away, {:.3f} s a piece", missing_,
      neighbours_.size(), second_copies_, turned_away_, piece_seconds_.value_or(0));
}

Exchange::Neighbour* Exchange::Find(const Link& link) {
  const auto found =
      std::ranges::find_if(neighbours_, [&](const Neighbour& n) { return n.link.get() == &link; });
  return found == neighbours_.end() ? nullptr : &*found;
}

Result<std::vector<Exchange::Asked>::iterator> Exchange::FindAsked(Neighbour& neighbour,
                                                                   uint32_t piece) {
  const auto asked = std::ranges::find(neighbour.asked, piece, &Asked::piece);
  if (asked == neighbour.asked.end()) return Violation("answered, unasked, about", piece);
  return asked;
}

// Footers compress to about half.
uint64_t Exchange::Cost(uint32_t piece) const {
  if (lengths_[piece] == 0) return kUnknownPieceBytes;
  return listing_->kind() == PieceKind::kChunk ? lengths_[piece] : (lengths_[piece] + 1) / 2;
}

uint64_t Exchange::WindowBytes() const {
  const uint64_t pieces =
      listing_->kind() == PieceKind::kChunk ? kWindowChunks : kWindowMetadataPieces;
  const auto by_rate = static_cast<uint64_t>(bytes_per_second_ * kWindowSeconds);
  const auto usual = static_cast<double>(std::max({pieces * mean_cost_, kWindowBytesMin, by_rate}));
  const double bytes = usual + (kWindowPerLag * lag_pieces_ * static_cast<double>(mean_cost_));
  return std::min(kWindowBytesMax, static_cast<uint64_t>(std::clamp(bytes, usual / kLagFactorMax,
                                                                    usual * kLagFactorMax)));
}

// How many more pieces the median neighbour has gained since we met. One that came earlier has more
// pieces, but is no faster for that, and one that has them all gains nothing.
double Exchange::Lag() const {
  if (listing_->kind() != PieceKind::kChunk) return 0;
  std::vector<double> lags;
  for (const Neighbour& neighbour : neighbours_) {
    if (!neighbour.first_lead || *neighbour.first_lead >= missing_) continue;
    lags.push_back(Lead(neighbour) - *neighbour.first_lead);
  }
  if (lags.empty()) return 0;
  const auto median = lags.begin() + static_cast<ptrdiff_t>(lags.size() / 2);
  std::ranges::nth_element(lags, median);
  return *median;
}

double Exchange::Lead(const Neighbour& neighbour) const {
  return static_cast<double>(neighbour.offered_count) -
         static_cast<double>(states_.size() - missing_);
}

bool Exchange::HasRoom(const Neighbour& neighbour) const {
  if (neighbour.busy_since || neighbour.asked.size() == kRequestsPerNeighbourMax) return false;
  uint64_t bytes = 0;
  for (const Asked& asked : neighbour.asked) {
    if (asked.late) return false;
    bytes += Cost(asked.piece);
  }
  return bytes < WindowBytes() / std::min(kWindowParts, neighbours_.size());
}

double Exchange::Load(const Neighbour& neighbour) const {
  const double requests = static_cast<double>(neighbour.asked.size()) +
                          (neighbour.link->site() == site_ ? 0 : kRemoteLoad);
  return (requests + 1) * (neighbour.seconds + kPieceSecondsMin);
}

void Exchange::Ask() {
  while (open_bytes_ + kBatchBytes <= WindowBytes()) {
    Neighbour* best = nullptr;
    std::pair<double, uint64_t> best_load;
    for (Neighbour& neighbour : neighbours_) {
      const std::pair<double, uint64_t> load(Load(neighbour), random_());
      if ((best != nullptr && load >= best_load) || !HasRoom(neighbour)) continue;
      if (picker_.Pick(neighbour.offered)) std::tie(best, best_load) = std::pair(&neighbour, load);
    }
    if (best == nullptr) return;
    AskBatch(*best);
  }
}

void Exchange::AskBatch(Neighbour& neighbour) {
  for (uint64_t bytes = 0;
       bytes < kBatchBytes && neighbour.asked.size() < kRequestsPerNeighbourMax;) {
    const std::optional<uint32_t> piece = picker_.Pick(neighbour.offered);
    if (!piece) return;
    picker_.SetWanted(*piece, false);
    bytes += Cost(*piece);
    open_bytes_ += Cost(*piece);
    neighbour.asked.push_back({.piece = *piece, .at = Clock::now()});
    neighbour.link->Send(Request{stream_, *piece});
  }
}

void Exchange::Receive(Neighbour& neighbour, Asked asked) {
  const double seconds = Seconds(Clock::now() - asked.at);
  neighbour.seconds += (neighbour.seconds == 0 ? 1 : kSmoothing) * (seconds - neighbour.seconds);
  const double usual = piece_seconds_.value_or(seconds);
  piece_seconds_ = usual + (kSmoothing / 4 * (std::min(seconds, kLateFactor * usual) - usual));

  Release(asked);
  if (states_[asked.piece] == State::kMissing) {
    states_[asked.piece] = State::kChecking;
    picker_.SetWanted(asked.piece, false);
    open_bytes_ += Cost(asked.piece);
    on_piece_(neighbour.link, asked.piece, std::move(asked.bytes));
  } else {
    ++second_copies_;
  }
  Ask();
}

void Exchange::Release(Asked& asked) {
  if (std::exchange(asked.late, true)) return;
  open_bytes_ -= Cost(asked.piece);
  if (states_[asked.piece] == State::kMissing) picker_.SetWanted(asked.piece, true);
}

bool Exchange::IsLate(const Asked& asked, Deadline now) const {
  const double size =
      std::max(1.0, static_cast<double>(Cost(asked.piece)) / static_cast<double>(mean_cost_));
  const double usual = size * piece_seconds_.value_or(kFirstPieceSeconds);
  const double patience =
      std::max(kLateSecondsMin, usual * (hungry() ? kLateFactorIdle : kLateFactor));
  const double waited = Seconds(now - asked.at);
  if (waited < patience) return false;
  if (asked.bytes.empty()) return true;
  // A piece that is well on its way would beat a second copy.
  const double to_go =
      waited * static_cast<double>(asked.bytes_after) / static_cast<double>(asked.bytes.size());
  return to_go > patience || waited > 4 * patience;
}

}  // namespace lacuna::fill::peer
