#include "fill/peer/download.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "format/tree/page.h"

namespace lacuna::fill::peer {
namespace {

// If a crowd's chunks come to less than this at each origin, a good origin has sent them before the
// hosts could have met. They try that first.
constexpr uint64_t kSmallCrowdBytes = uint64_t{320} << 20U;
// An introduction and its handshakes are not waited for past this.
constexpr Duration kMeetingMax = std::chrono::milliseconds(500);
// Once the origins have failed, how long neighbours may deliver nothing.
constexpr Duration kLastResortWait = std::chrono::seconds(1);
// Each further link adds offers and lost packets. So the neighbours that a host brings from its
// last step count towards these. For chunks, only those count that want the very same ones.
constexpr size_t kContacts = 8;
constexpr size_t kChunkContactsMin = 2;
// A host that falls behind asks for a few more contacts, ever more seldom.
constexpr double kLagForMoreContacts = 1.0 / 6;
constexpr Duration kAnnounceAgainAfter = std::chrono::milliseconds(250);
constexpr size_t kFurtherContacts = 4;
constexpr size_t kNeighboursEnough = 24;
constexpr uint64_t kUnknownPieceBytes = uint64_t{16} << 10U;
// A request and a slice's framing are worth this much, however small the piece.
constexpr uint64_t kPieceCostMin = 256;

std::vector<uint64_t> CostsOf(const Errand& errand) {
  std::vector<uint64_t> costs(errand.listing()->size());
  for (uint32_t piece = 0; piece < costs.size(); ++piece) {
    // Footers compress to about half.
    const uint64_t bytes = errand.length(piece) / (errand.listing()->chunks() ? 1 : 2);
    costs[piece] = errand.length(piece) == 0 ? kUnknownPieceBytes : std::max(bytes, kPieceCostMin);
  }
  return costs;
}

}  // namespace

Download::Download(World& world, Uploader& uploader, uint32_t stream,
                   std::shared_ptr<Errand> errand, std::optional<Trail> trail, uint32_t seed)
    : world_(world),
      uploader_(uploader),
      errand_(std::move(errand)),
      started_at_(world.now()),
      random_(seed),
      wants_(CostsOf(*errand_), random_),
      exchange_(world, stream, errand_->listing(), wants_, random_),
      reads_(world, wants_, exchange_, random_),
      state_(trail ? State::kUnannounced : State::kPrivate),
      trail_(std::move(trail).value_or(Trail())),
      small_(errand_->listing()->chunks() && !errand_->ahead() &&
             std::max(trail_.rank, kFrontRanks) * bytes() < kSmallCrowdBytes) {
  if (small_) trail_.rank = 0;
}

void Download::Tick(bool yields) {
  if (errand_->abandoned())
    End(Fail(Code::kCancelled, Reason::kCancelled, "the fill was cancelled"));
  if (ended()) return;
  yields_ = yields;
  if (yields_) reads_.Drop();
  // A read that a query now waits for may be queued with the spare ones.
  if (ahead_ && !errand_->ahead()) reads_.Drop(OriginReads::Which::kWaiting);
  ahead_ = errand_->ahead();
  if (ShouldAnnounce()) Announce();
  exchange_.Tick();
  reads_.Tick(company());
  WatchFailure();
  Ask();
}

void Download::End(const Status& status) {
  if (std::exchange(state_, State::kEnded) == State::kEnded) return;
  reads_.Drop();
  for (const LinkPtr& link : exchange_.RemoveAll()) trail_.neighbours.emplace_back(link);
  errand_->End(status);
}

Result<uint64_t> Download::ParcelBytesMax(const Link& link, uint32_t piece) const {
  if (!exchange_.Has(link)) return 0;
  if (!exchange_.Awaits(link, piece)) {
    return Fail(Code::kCorrupt, Reason::kBadMessage, "it sent, unasked, piece {}", piece);
  }
  const uint64_t length = errand_->length(piece);
  if (errand_->listing()->chunks()) return length;
  // Compression may add a little to metadata.
  const uint64_t plain = length == 0 ? format::kPageBytesMax : length;
  return plain + (plain / 128) + 128;
}

void Download::OnParcel(const LinkPtr& link, uint32_t piece, std::string bytes) {
  if (!exchange_.Awaits(*link, piece)) return;
  if (!exchange_.Arrived(*link, piece)) {
    Ask();
    return;
  }
  errand_->Store(piece, std::move(bytes),
                 [this, self = shared_from_this(), link, piece](const Status& status) {
                   if (status.ok()) {
                     helped_at_ = world_.now();
                     Stored(piece);
                   } else {
                     link->Shun(status.error());
                     exchange_.Remove(*link);
                   }
                   exchange_.Checked(piece);
                   if (!yields_) exchange_.Ask();
                 });
}

void Download::OnInterest(const LinkPtr& link, const Listing& wanted) {
  if (ended() || !errand_->listing()->Overlaps(wanted)) return;
  if (wanted.id() == errand_->listing()->id()) ++twins_;
  accompanied_ = true;
  if (small_ && state_ == State::kUnannounced) {
    trail_.neighbours.push_back(link);
  } else {
    exchange_.Add(link);
  }
}

OriginReads::Company Download::company() const {
  const bool meeting =
      (state_ == State::kAnnouncing || dialling_ > 0) && world_.now() - announced_at_ < kMeetingMax;
  const bool proven = exchange_.neighbours() > 0 && (accompanied_ || helped_at_);
  return {
      .rank = trail_.rank, .hopeful = proven || meeting || exchange_.expectant(), .proven = proven};
}

bool Download::ShouldAnnounce() const {
  const Deadline now = world_.now();
  if (state_ == State::kUnannounced) {
    // Even the first few of a crowd would clog the origins by each reading a whole list.
    const bool crowd = trail_.rank >= (wants_.size() > 1 ? 1 : kFrontRanks);
    return crowd || (accompanied_ && !small_) || failure_ || reads_.slow();
  }
  // An uplink is shared by connection, so the last hosts to come, with the fewest links, fall
  // behind.
  return state_ == State::kIntroduced && exchange_.lag() > kLagForMoreContacts &&
         exchange_.neighbours() < kNeighboursEnough &&
         now - announced_at_ > std::max(kAnnounceAgainAfter, announced_at_ - started_at_);
}

void Download::Announce() {
  state_ = State::kAnnouncing;
  announced_at_ = world_.now();
  for (const auto& neighbour : std::exchange(trail_.neighbours, {})) {
    if (const LinkPtr link = neighbour.lock()) exchange_.Add(link);
  }
  const Listing& listing = *errand_->listing();
  world_.Announce(listing.table(), listing.SampleKeys(),
                  [this, self = shared_from_this()](const Result<net::Introduction>& reply) {
                    if (ended()) return;
                    // An origin of another release introduces nobody.
                    OnIntroduction(reply.ok() ? *reply : net::Introduction());
                  });
}

void Download::OnIntroduction(const net::Introduction& introduction) {
  state_ = State::kIntroduced;
  size_t count = kFurtherContacts;
  if (!std::exchange(ranked_, true)) {
    trail_.rank = introduction.rank;
    // As many twins again have yet to begin.
    count = kContacts - (errand_->listing()->chunks()
                             ? std::min(2 * twins_, kContacts - kChunkContactsMin)
                             : std::min(exchange_.neighbours(), kContacts));
  }
  for (const net::Contact& contact : introduction.contacts | std::views::take(count)) {
    ++dialling_;
    world_.Connect(contact, [this, self = shared_from_this()](const LinkPtr& link) {
      --dialling_;
      if (link && !ended()) exchange_.Add(link);
    });
  }
  Ask();
}

void Download::Ask() {
  if (ended() || yields_) return;
  exchange_.Ask();
  const OriginReads::Company others = company();
  while (!failure_) {
    std::optional<OriginReads::Batch> batch = reads_.Next(others);
    if (!batch) return;
    const auto self = shared_from_this();
    errand_->ReadFromOrigins(
        {.pieces = std::move(batch->pieces),
         .stop = std::move(batch->stop),
         .crowded = others.proven,
         .spare = errand_->ahead() || batch->spare,
         .on_stored =
             [this, self, id = batch->id](uint32_t piece) {
               reads_.Delivered(id, piece);
               Stored(piece);
             },
         .on_end = [this, self, id = batch->id](const Status& s) { OnReadEnded(id, s); }});
  }
}

void Download::OnReadEnded(uint64_t id, const Status& status) {
  if (!reads_.Ended(id)) return;
  if (!status.ok()) failure_ = {status.error(), world_.now()};
  WatchFailure();
  Ask();
}

void Download::Stored(uint32_t piece) {
  if (!wants_.Store(piece)) return;
  uploader_.Arrived(*errand_->listing(), piece);
  if (wants_.missing() == 0) End({});
}

void Download::WatchFailure() {
  if (!failure_ || ended()) return;
  const Deadline hoped_since = std::max(failure_->at, helped_at_.value_or(failure_->at));
  const bool hopeless = state_ != State::kUnannounced && !company().hopeful;
  if (failure_->error.code != Code::kDenied && !hopeless &&
      world_.now() - hoped_since < kLastResortWait) {
    return;
  }
  // The origins may have recovered while the neighbours did what they could.
  if (hoped_since > failure_->at) {
    failure_.reset();
  } else {
    End(failure_->error);
  }
}

}  // namespace lacuna::fill::peer
