#include "net/tier/chain.h"

#include <algorithm>
#include <list>
#include <map>
#include <set>
#include <tuple>

#include "net/tier/spread.h"
#include "net/transport/race.h"
#include "net/transport/socket.h"

namespace lacuna::net {
namespace {

using namespace std::chrono_literals;
using Kind = Outcome::Kind;

// A smaller file goes straight to each origin, since passing it on would cost more than it saves.
constexpr uint64_t kPassedOnBytesMin = 16 << 10;
// With less than this, a link's rate is mostly its latency, and it is not judged.
constexpr uint64_t kJudgedBytesMin = 512 << 10;
// An origin reports what it has written, and may keep this much back until more comes.
constexpr uint64_t kUnwrittenBytesMax = 2 << 20;
constexpr Duration kTick = 50ms;
constexpr Duration kPeriod = 250ms;
constexpr Duration kWorthATrial = 500ms;  // Of the time that a link still needs.
constexpr Duration kTrialMin = 200ms;
constexpr Duration kTrialMax = 600ms;
constexpr uint64_t kWinningFactor = 3;

// One call of SendAlongChain().
class Chain {
 public:
  Chain(Origins& origins, Paces& paces, const Roster& roster, const Parcel& parcel,
        const Limit& limit, const Executor& executor)
      : origins_(origins),
        paces_(paces),
        roster_(roster),
        parcel_(parcel),
        copies_(parcel.front_leaves.empty() ? roster.placement.copies() : 1),
        deadline_(limit.deadline),
        race_(executor, limit.deadline, limit.stop) {}

  Task<Status> Run() {
    co_await race_.Run([this] { return Plan(); },
                       [this](Race::End end) {
                         if (end == Race::End::kStopped) verdict_ = Cancelled();
                         if (end == Race::End::kLate) verdict_ = TimedOut();
                       });
    if (!verdict_) co_return TooFew(roster_, copies_, failures_);
    if (verdict_->ok()) NameTheReplaced();
    co_return *verdict_;
  }

 private:
  // How far a link and its source had got at some moment.
  struct Mark {
    Deadline time;
    uint64_t received_bytes = 0;
    uint64_t offered_bytes = 0;
  };

  struct ChainLink {
    enum class State : uint8_t { kRunning, kDurable, kOver };

    size_t member = 0;
    const ChainLink* source = nullptr;  // Null: this node.
    std::unique_ptr<FileLink> transfer;
    State state = State::kRunning;
    Mark mark;  // At the start of the period, or of the trial.
    std::shared_ptr<void> counted;
  };

  // A trial of a seat's origin.
  struct Trial {
    ChainLink* challenger = nullptr;
    std::shared_ptr<void> claim;
  };

  // One of the copies, and the origin that is to hold it.
  struct Seat {
    size_t member = 0;
    ChainLink* link = nullptr;  // Running or durable. Null while it waits for a source.
    Trial trial;
  };

  // Where an origin gets the file from. Each copy that fails moves it one step on.
  enum class Supply : uint8_t { kAsItArrives, kFromAHolder, kDirect };

  const Address& AddressOf(size_t member) const { return roster_.addresses[member]; }
  bool IsFit(size_t member) const {
    return origins_.IsWell(AddressOf(member)) && !paces_.IsSlow(AddressOf(member)) &&
           !causes_.contains(member) && !left_.contains(member);
  }
  bool IsFree(size_t member) const {
    const auto has_it = [member](const Seat& seat) {
      return seat.member == member ||
             (seat.trial.challenger != nullptr && seat.trial.challenger->member == member);
    };
    return !causes_.contains(member) && std::ranges::none_of(seats_, has_it);
  }
  // The best member with no seat, were it not for `instead_of`.
  std::optional<size_t> Next(std::optional<size_t> instead_of = {}) const {
    const auto is_untried = [&](size_t m) {
      return m != instead_of && IsFit(m) && !outrun_.contains(m);
    };
    std::vector<size_t> order = WritingOrder(origins_, roster_, parcel_.file, is_untried);
    std::ranges::stable_partition(order, [this](size_t member) { return IsFit(member); });
    const auto next = std::ranges::find_if(order, [this](size_t m) { return IsFree(m); });
    return next == order.end() ? std::nullopt : std::optional(*next);
  }
  std::optional<size_t> FitStandIn(size_t instead_of) const {
    const std::optional<size_t> next = Next(instead_of);
    return next && IsFit(*next) ? next : std::nullopt;
  }
  const std::string& SiteOf(size_t member) const {
    return roster_.placement.members()[member].labels.site;
  }
  bool IsFar(size_t member) const { return !roster_.far.empty() && roster_.far[member]; }
  bool HasSpare() const { return roster_.placement.active() > copies_ + failures_.size(); }
  bool IsWatched() const { return parcel_.size >= kJudgedBytesMin && HasSpare(); }
  uint64_t Left(const ChainLink& link) const {
    return parcel_.size - link.transfer->received_bytes();
  }
  static uint64_t Gain(const ChainLink& link) {
    return std::max(link.transfer->received_bytes(), link.mark.received_bytes) -
           link.mark.received_bytes;
  }
  static double Rate(const ChainLink& link) {
    return static_cast<double>(Gain(link)) / Seconds(Clock::now() - link.mark.time);
  }
  static bool Is(const ChainLink* link, ChainLink::State state) {
    return link != nullptr && link->state == state;
  }

  // The link from which `member` is best supplied, or null. The file then crosses to each site
  // once, and from this node's site, so that no third site's trouble holds it up.
  const ChainLink* SourceFor(size_t member) const {
    const auto merit = [&](const ChainLink* link) {
      return std::tuple(SiteOf(link->member) == SiteOf(member), !IsFar(link->member),
                        link->state == ChainLink::State::kDurable);
    };
    const ChainLink* best = nullptr;
    for (const Seat& seat : seats_) {
      if (seat.link == nullptr || !origins_.IsWell(AddressOf(seat.member))) continue;
      if (best == nullptr || merit(seat.link) >= merit(best)) best = seat.link;
    }
    return best;
  }

  Deadline Plan() {
    paces_.CountSent(Clock::now(), origins_.counters().uploaded_bytes);
    for (Seat& seat : seats_) Review(seat);
    for (Seat& seat : seats_) Tidy(seat);
    std::erase_if(seats_, [this](const Seat& seat) {
      return causes_.contains(seat.member) || (seat.link == nullptr && !IsFit(seat.member));
    });
    FillSeats();
    for (Seat& seat : seats_) {
      if (seat.link == nullptr) seat.link = Supplied(seat.member);
    }
    const auto runs = [](const Seat& seat) { return Is(seat.link, ChainLink::State::kRunning); };
    if (std::ranges::any_of(seats_, runs)) return After(IsWatched() ? kTick : kPeriod);
    if (seats_.size() == copies_) verdict_ = Status();
    race_.Settle();
    return Deadline::max();
  }

  // The chain begins at this node's site. A front has only the first of the file's seats.
  void FillSeats() {
    const auto kept = std::ssize(seats_);
    while (seats_.size() < roster_.placement.copies()) {
      const std::optional<size_t> next = Next();
      if (!next) break;
      seats_.push_back({.member = *next});
    }
    std::stable_partition(seats_.begin() + kept, seats_.end(), [this](const Seat& seat) {
      return IsFit(seat.member) && !IsFar(seat.member);
    });
    seats_.resize(std::min(seats_.size(), copies_));
  }

  // Null if the origin has to wait until another holds the file.
  ChainLink* Supplied(size_t member) {
    const Supply supply = parcel_.size < kPassedOnBytesMin ? Supply::kDirect : supplies_[member];
    if (supply == Supply::kDirect) return Start(member, nullptr);
    const ChainLink* source = SourceFor(member);
    const bool waits = supply == Supply::kFromAHolder && Is(source, ChainLink::State::kRunning);
    return waits ? nullptr : Start(member, source);
  }

  ChainLink* Start(size_t member, const ChainLink* source) {
    std::optional<FileLink::Upstream> from;
    if (source != nullptr) {
      from = {roster_.placement.members()[source->member].address,
              Is(source, ChainLink::State::kRunning) ? source->transfer->name() : ""};
    }
    ChainLink& link = links_.emplace_back();
    link.member = member;
    link.source = source;
    link.transfer = std::make_unique<FileLink>(origins_, parcel_, AddressOf(member), from);
    link.counted = paces_.Open(AddressOf(member), source == nullptr);
    SetMark(link);
    race_.Start(std::bind_front(&Chain::Drive, this, std::ref(link)));
    return &link;
  }

  Task<> Drive(ChainLink& link, std::stop_token stop) {
    const Limit limit{deadline_, std::move(stop)};
    Outcome outcome = co_await link.transfer->Run(limit, HasSpare(), IsWatched());
    if (race_.over() || link.state != ChainLink::State::kRunning) co_return;
    link.counted.reset();
    if (outcome.kind == Kind::kDone) {
      link.state = ChainLink::State::kDurable;
    } else {
      End(link);
      Blame(link, std::move(outcome));
    }
  }

  // Those that still need bytes from it end too.
  void End(ChainLink& link) {
    link.state = ChainLink::State::kOver;
    link.counted.reset();
    link.transfer->CallOff();
    for (ChainLink& next : links_) {
      if (next.source == &link && Is(&next, ChainLink::State::kRunning) && Left(next) > 0)
        End(next);
    }
  }

  void Blame(const ChainLink& link, Outcome outcome) {
    Supply& supply = supplies_[link.member];
    const bool passed_on = link.source != nullptr;
    if (outcome.left && left_.insert(link.member).second) return;
    if (passed_on && outcome.error.reason == Reason::kSourceFailed) {
      supply = supply == Supply::kAsItArrives ? Supply::kFromAHolder : Supply::kDirect;
    } else if (outcome.kind != Kind::kFinal) {
      causes_[link.member] = outcome.error.message;
      failures_.push_back(std::move(outcome.error));
    } else if (outcome.answered && outcome.error.code == Code::kCorrupt &&
               roster_.placement.active() > 1 && !std::exchange(was_damaged_, true)) {
      // Either the file or the way to this origin is bad, and a second try tells which.
      if (!FitStandIn(link.member)) return;
      failures_.push_back(WithContext(AddressOf(link.member).ToString(), outcome.error));
      causes_[link.member] = failures_.back().message;
    } else {
      verdict_ = std::move(outcome.error);
      race_.Settle();
    }
  }

  // Forgets the links that are over. A trial needs both of its links.
  void Tidy(Seat& seat) {
    if (Is(seat.link, ChainLink::State::kOver)) seat.link = nullptr;
    if (!Is(seat.link, ChainLink::State::kRunning) ||
        Is(seat.trial.challenger, ChainLink::State::kOver)) {
      EndTrial(seat);
    }
  }

  void SetMark(ChainLink& link) const {
    link.mark = {Clock::now(), link.transfer->received_bytes(),
                 link.source != nullptr ? link.source->transfer->received_bytes() : parcel_.size};
  }

  void Review(Seat& seat) {
    if (!Is(seat.link, ChainLink::State::kRunning)) return;
    ChainLink& link = *seat.link;
    const bool needs_source = link.source != nullptr && Left(link) > 0;
    if (needs_source && !origins_.IsWell(AddressOf(link.source->member))) return End(link);
    if (parcel_.size < kJudgedBytesMin) return;
    const Address& origin = AddressOf(seat.member);
    if (seat.trial.challenger != nullptr) {
      Judge(seat);
    } else if (paces_.IsSlow(origin) && Left(link) >= kJudgedBytesMin && FitStandIn(seat.member)) {
      End(link);  // It may yet be needed, if others fail.
    } else if (Clock::now() >= link.mark.time + kPeriod) {
      const double rate = Rate(link);
      const bool is_low = paces_.IsLow(origin, link.source == nullptr, rate);
      // One that has what its source had a period ago only waits for that source.
      const uint64_t slack = link.mark.offered_bytes == parcel_.size ? 0 : kUnwrittenBytesMax;
      const bool lags = link.transfer->received_bytes() + slack < link.mark.offered_bytes;
      const bool has_far_to_go = static_cast<double>(Left(link)) > rate * Seconds(kWorthATrial);
      SetMark(link);
      if (!is_low || !lags || !has_far_to_go) return;
      const std::optional<size_t> challenger = FitStandIn(seat.member);
      if (!challenger) return;
      seat.trial.claim = paces_.BeginTrial(origin);
      if (seat.trial.claim) seat.trial.challenger = Start(*challenger, link.source);
    }
  }

  void Judge(Seat& seat) {
    ChainLink& link = *seat.link;
    ChainLink& challenger = *seat.trial.challenger;
    const Duration time = Clock::now() - link.mark.time;
    if (challenger.state == ChainLink::State::kOver || time < kTrialMin) return;
    const auto ends_sooner = [&] {
      return static_cast<double>(Left(challenger)) * static_cast<double>(Gain(link)) <
             static_cast<double>(Left(link)) * static_cast<double>(Gain(challenger));
    };
    const bool is_faster =
        Gain(challenger) >= std::max(kJudgedBytesMin, kWinningFactor * Gain(link));
    if (is_faster && ends_sooner()) {
      paces_.Lost(AddressOf(seat.member));
      End(link);
      seat = {challenger.member, &challenger};
    } else if (time >= kTrialMax) {
      paces_.Passed(AddressOf(seat.member), link.source == nullptr);
      EndTrial(seat);
    }
  }

  void EndTrial(Seat& seat) {
    ChainLink* challenger = std::exchange(seat.trial, {}).challenger;
    if (challenger == nullptr || causes_.contains(challenger->member)) return;
    End(*challenger);
    // It may be slow itself, so the next trial has another.
    outrun_.insert(challenger->member);
  }

  void NameTheReplaced() {
    const auto& tell = origins_.options().on_stand_in;
    std::vector<size_t> owners = roster_.placement.Rank(parcel_.file);
    owners.resize(copies_);
    for (const size_t owner : owners) {
      const Address& origin = AddressOf(owner);
      if (!tell || IsFit(owner) || std::ranges::count(seats_, owner, &Seat::member) > 0 ||
          !paces_.IsNews(origin)) {
        continue;
      }
      const auto cause = causes_.find(owner);
      const char* state = origins_.IsDown(origin) ? "it does not answer" : "it is slow or paused";
      tell(cause != causes_.end() ? cause->second
                                  : std::format("{}: {}", origin.ToString(), state));
    }
  }

  Origins& origins_;
  Paces& paces_;
  const Roster& roster_;
  const Parcel& parcel_;
  const size_t copies_;
  const Deadline deadline_;
  Race race_;
  std::list<ChainLink> links_;  // All that were ever started.
  std::vector<Seat> seats_;
  std::set<size_t> left_;    // As in Outcome.
  std::set<size_t> outrun_;  // Challengers that did not win.
  std::map<size_t, Supply> supplies_;
  std::map<size_t, std::string> causes_;  // Of each member that has failed.
  std::vector<Error> failures_;
  bool was_damaged_ = false;
  std::optional<Status> verdict_;
};

}  // namespace

Task<Status> SendAlongChain(Origins& origins, Paces& paces, const Roster& roster,
                            const Parcel& parcel, Limit limit) {
  LACUNA_CO_TRY(CheckSomeActive(roster));
  Chain chain(origins, paces, roster, parcel, limit, co_await boost::asio::this_coro::executor);
  co_return co_await chain.Run();
}

}  // namespace lacuna::net
