#include "origin/catalog/peers.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <functional>

#include "base/bytes.h"
#include "net/http/client.h"
#include "net/rules.h"
#include "net/seeds_wire.h"
#include "net/transport/race.h"
#include "net/watch_wire.h"
#include "origin/catalog/caller_wire.h"
#include "origin/catalog/messages.h"
#include "origin/catalog/rule.h"
#include "origin/catalog/seating.h"

namespace lacuna::origin {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Backlog, owes, counted, offers, doubts, neglects,
                                                outdated, idle)

namespace {

constexpr Duration kPingTimeout = std::chrono::seconds(2);
// One that has only restarted may be back before the next ping, and should get its own copies.
constexpr Duration kRestartMax = std::chrono::seconds(30);
constexpr Duration kWellnessInterval = std::chrono::milliseconds(100);
constexpr Duration kRestartedReplyMax = std::chrono::milliseconds(500);
constexpr Duration kSilenceOfAnyWork = std::chrono::seconds(20);
constexpr Duration kSilencePerBlob = std::chrono::milliseconds(10);  // A hard disk's seek.
constexpr Duration kAwaitedInterval = std::chrono::seconds(1);
constexpr int kDenialsOfLoss = 5;  // In a row. A request or its reply may be on its way.
constexpr uint64_t kErrorBytesMax = 64 << 10;
constexpr int64_t kClockToleranceMs = 2'000;
constexpr Duration kClockReplyMax = std::chrono::seconds(1);  // A later one tells too little.
// A member is in doubt, and so in every round of pings, until it has answered this many promptly.
constexpr size_t kPromptPingsOfSound = 4;
constexpr Duration kPromptDelayMax = std::chrono::milliseconds(100);
constexpr Duration kCallWaitOfDoubt = std::chrono::milliseconds(300);
constexpr Duration kShortageOfTrouble = std::chrono::seconds(2);  // Each commit can cause less.
constexpr Duration kAdriftMin = std::chrono::seconds(2);  // A start or an election takes less.

int64_t MonotonicMs() {
  return std::chrono::floor<std::chrono::milliseconds>(Clock::now().time_since_epoch()).count();
}

// Stops when any of three tokens does.
class AnyStop {
 public:
  AnyStop(const std::stop_token& a, const std::stop_token& b, const std::stop_token& c = {})
      : a_(a, Stop{source_}), b_(b, Stop{source_}), c_(c, Stop{source_}) {}

  std::stop_token token() const { return source_.get_token(); }

 private:
  struct Stop {
    std::stop_source source;
    void operator()() const { source.request_stop(); }
  };

  std::stop_source source_;
  std::stop_callback<Stop> a_, b_, c_;
};

bool IsEndless(const Peers::Patience& patience) {
  return !patience.timeout && patience.silence == Peers::kLongestSilence;
}

Error NoAnswer(const std::string& address, const Error& cause) {
  return Fail(Code::kUnavailable, Reason::kNoAnswer, "origin {} does not answer{}", address,
              cause.code == Code::kCancelled ? "" : ": " + cause.message);
}

struct Extras {
  bool full = false;
  std::optional<ClockReading> clock;
  int64_t sync_ms = 0;
  Backlog backlog;
  std::optional<Roster> roster;  // Only if the origin that asked may have been forgotten.
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Extras, full, clock, sync_ms, backlog, roster)

struct PingRequest {
  std::set<std::string> alarm;
  std::string from;
  uint64_t arrivals = 0;  // See TierShape. It differs if the asker has missed a readmission.
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(PingRequest, alarm, from, arrivals)

}  // namespace

std::string EncodePingReply(const net::OriginStatus& status, bool full, const ClockReading& clock,
                            Duration sync_time, const Backlog& backlog,
                            std::optional<Roster> roster) {
  nlohmann::json reply = nlohmann::json::parse(net::Encode(status));
  reply.update(
      Extras{full, clock, sync_time / std::chrono::milliseconds(1), backlog, std::move(roster)});
  return net::ToJson(reply);
}

Backlog BacklogIn(std::string_view ping_reply) {
  const auto extras = net::FromJson<Extras>(ping_reply);
  return extras ? extras->backlog : Backlog();
}

Peers::Peers(const Options& options, const Roster& roster)
    : self_(options.advertise),
      instance_(HexEncode(RandomBytes(8))),
      lone_(options.lone()),
      labels_(options.labels),
      seeds_{self_} {
  if (!lone_) {
    seeds_.insert(options.origins.begin(), options.origins.end());
    client_ = std::make_unique<net::HttpClient>(
        net::ClientOptions{.tls = options.tls, .idle_connections_max = 256});
  }
  SetRoster(roster);
}

Peers::~Peers() = default;

Peers::Patience Peers::ForBlobs(size_t count) {
  return {.silence = kSilenceOfAnyWork + (kSilencePerBlob * static_cast<int64_t>(count))};
}

Peers::Patience Peers::ForStatus() {
  return {.timeout = 2 * kPingTimeout, .silence = kPingTimeout};
}

void Peers::SetRoster(const Roster& roster) {
  net::Membership membership = MembershipOf(roster, seeds_);
  auto placement = std::make_shared<const net::Placement>(std::move(membership.members));
  const size_t voters = Quorum(roster).voters().size();
  TierShape shape{.copies = placement->copies(),
                  .domains = static_cast<uint64_t>(placement->domains().level())};
  for (const auto& [address, seat] : roster.seats) shape.arrivals += seat.arrivals();
  const MutexLock lock(mutex_);
  const TierShape before = std::exchange(shape_, shape);
  if (placement_ && (before != shape || placement_->members() != placement->members())) {
    for (auto& [address, liveness] : liveness_) liveness.stocked = false;
  }
  most_ = Majority(voters > 0 ? voters : placement->active());
  revision_ = membership.revision;
  rules_ = lone_ ? net::kLatestRules : std::max(rules_, membership.rules);
  forgotten_ = roster.With(Standing::kForgotten);
  placement_ = std::move(placement);
  wellness_.SetMembers(placement_->members());
  identity_.ids.insert(roster.ids.begin(), roster.ids.end());
  const std::set<std::string> members = MembersLocked();
  identity_.place =
      std::format("{:016x}", FastHash(net::JoinAddresses({members.begin(), members.end()})));
  std::set<std::string> names = members;
  names.insert(forgotten_.begin(), forgotten_.end());
  // Lone origins that are becoming a tier each have an id of their own, and no rules yet.
  if (rules_ >= net::kRulesWithIds && !identity_.ids.empty()) names = identity_.ids;
  caller_ = net::JoinAddresses({names.begin(), names.end()});
}

void Peers::SetEtcd(uint64_t cluster) {
  const MutexLock lock(mutex_);
  identity_.etcd = std::to_string(cluster);
}

TierIdentity Peers::identity() const {
  const MutexLock lock(mutex_);
  return identity_;
}

std::shared_ptr<const net::Placement> Peers::placement() const {
  const MutexLock lock(mutex_);
  return placement_;
}

TierShape Peers::shape() const {
  const MutexLock lock(mutex_);
  return shape_;
}

net::Membership Peers::membership() const {
  const MutexLock lock(mutex_);
  return {placement_->members(), revision_, lone_, rules_};
}

uint64_t Peers::membership_revision() const {
  const MutexLock lock(mutex_);
  return revision_;
}

std::set<std::string> Peers::MembersLocked() const {
  std::set<std::string> members;
  for (const net::Member& member : placement_->members()) members.insert(member.address);
  return members;
}

std::set<std::string> Peers::TroubledLocked() const {
  const Deadline now = Clock::now();
  std::set<std::string> troubled = wellness_.Unwell(now);
  for (const auto& [address, liveness] : liveness_) {
    if (liveness.down_since || liveness.full || liveness.offers || liveness.clock_stepped ||
        liveness.adrift_since || liveness.finds_us_late ||
        now - liveness.short_since.value_or(now) > kShortageOfTrouble) {
      troubled.insert(address);
    }
  }
  return troubled;
}

void Peers::Ping() {
  MutexLock lock(mutex_);
  const std::set<std::string> members = MembersLocked();
  lock.unlock();
  Ping(members, {});
}

void Peers::PingSome() {
  const Deadline now = Clock::now();
  MutexLock lock(mutex_);
  const std::set<std::string> members = MembersLocked();
  const std::set<std::string> troubled = TroubledLocked();
  std::set<std::string> round = lookout_.NextRound(members);
  for (const std::string& address : members) {
    const Liveness& liveness = liveness_[address];
    const bool keeps_a_call_waiting =
        liveness.calls > 0 && now - std::max(liveness.called, liveness.answered) > kCallWaitOfDoubt;
    if (troubled.contains(address) || liveness.short_since ||
        liveness.prompt_pings < kPromptPingsOfSound || keeps_a_call_waiting) {
      round.insert(address);
    }
  }
  lock.unlock();
  Ping(round, {});
}

void Peers::PingRestarting() {
  MutexLock lock(mutex_);
  std::set<std::string> restarting = MembersLocked();
  std::erase_if(restarting, [this](const std::string& address) LACUNA_REQUIRES(mutex_) {
    const Liveness& liveness = liveness_[address];
    return !liveness.refuses || !liveness.down_since ||
           Clock::now() - *liveness.down_since > kRestartMax;
  });
  lock.unlock();
  Ask(ToOthers(restarting, kStatusPath), {kRestartedReplyMax});
}

bool Peers::PingIfAlarmed() {
  MutexLock lock(mutex_);
  const std::set<std::string> members = MembersLocked();
  const auto alarm = lookout_.Review(TroubledLocked(), Clock::now());
  for (auto& [address, liveness] : liveness_) liveness.clock_stepped = false;
  const bool rounds_reach_all = members.size() <= Lookout::kPingsPerRound + 1;
  lock.unlock();
  if (!alarm || rounds_reach_all) return false;
  Ping(members, *alarm);
  return true;
}

bool Peers::NotePinged(std::string_view body) {
  const Result<PingRequest> request = net::FromJson<PingRequest>(body);
  const MutexLock lock(mutex_);
  if (!request) return false;
  lookout_.HearAlarm(request->alarm, Clock::now());
  if (request->from.empty()) return false;
  return forgotten_.contains(request->from) || request->arrivals != shape_.arrivals;
}

Roster Peers::TakeDismissals() {
  const MutexLock lock(mutex_);
  return std::exchange(dismissals_, {});
}

void Peers::Ping(const std::set<std::string>& addresses, const std::set<std::string>& alarm) {
  const std::vector<Question> questions =
      ToOthers(addresses, kStatusPath, net::ToJson(PingRequest{alarm, self_, shape().arrivals}));
  const Deadline asked = Clock::now();
  MutexLock lock(mutex_);
  for (const Question& question : questions) wellness_.NoteAsked(question.address, asked);
  Punctuality::Round round;
  for (const std::string& address : MembersLocked()) {
    // It is in no doubt, so it is taken to be as it was.
    if (address != self_ && !addresses.contains(address))
      round[address] = liveness_[address].last_ping;
  }
  lock.unlock();
  Patience patience = ForStatus();
  patience.enough = [&](size_t index, const Result<std::string>& answer) {
    const std::string& address = questions[index].address;
    const Duration took = Clock::now() - asked;
    const bool refused = !answer && took < kPingTimeout;
    if (!refused) round[address] = took;
    if (answer) {
      NotePingReply(address, *answer, asked);
    } else {
      SetDown(address, asked);
    }
    const MutexLock noting(mutex_);
    Liveness& liveness = liveness_[address];
    liveness.refuses = refused;
    liveness.last_ping = took;
    if (answer) liveness.quickest_ping = std::min(liveness.quickest_ping, took);
    const bool is_prompt = answer && took - liveness.quickest_ping <= kPromptDelayMax;
    liveness.prompt_pings = is_prompt ? liveness.prompt_pings + 1 : 0;
    wellness_.NoteEnded(address, refused ? std::nullopt : std::optional(took));
    return false;
  };
  Ask(questions, patience);
  lock.lock();
  wellness_.NoteRound(round);
}

void Peers::NotePingReply(const std::string& address, std::string_view reply, Deadline asked) {
  const auto status = net::Decode<net::OriginStatus>(reply);
  const auto extras = net::FromJson<Extras>(reply);
  if (!status || !extras || !extras->clock) return;
  NoteClock(address, status->time_ms, asked);
  MutexLock lock(mutex_);
  if (extras->roster) dismissals_.Merge(*extras->roster);
  Liveness& liveness = liveness_[address];
  liveness.full = extras->full;
  liveness.adrift_since = liveness.adrift_since.value_or(asked);
  liveness.adrift_until = asked;
  wellness_.NoteSyncTime(address, std::chrono::milliseconds(extras->sync_ms));
  liveness.reading = extras->clock->Later(-MonotonicMs());
  liveness.finds_us_late = std::ranges::count(status->late, self_) > 0;
  const Backlog& backlog = extras->backlog;
  if (status->catalog_ok && !backlog.neglects) liveness.adrift_since.reset();
  liveness.offers = backlog.offers;
  if (backlog.owes) {
    liveness.short_since = liveness.short_since.value_or(asked);
  } else if (backlog.counted) {
    liveness.short_since.reset();
  }
  if (asked - liveness.short_since.value_or(asked) > kShortageOfTrouble) liveness.stocked = false;
  if (!backlog.counted || !status->catalog_ok || status->membership != revision_) return;
  liveness.has_surplus = status->surplus_copies > 0;
  if (liveness.stocked || backlog.owes) return;
  liveness.stocked = true;
  lock.unlock();
  spdlog::info("origin {} has its share of the copies", address);
}

void Peers::NoteClock(const std::string& address, int64_t time_ms, Deadline asked) {
  if (time_ms == 0 || Clock::now() - asked > kClockReplyMax) return;
  const MutexLock lock(mutex_);
  Liveness& liveness = liveness_[address];
  const int64_t clock_ms = time_ms - MonotonicMs();
  if (std::abs(clock_ms - liveness.clock_ms.value_or(clock_ms)) > kClockToleranceMs) {
    liveness.clock_stepped = true;
  }
  liveness.clock_ms = clock_ms;
}

TierTime Peers::KnownTime() const {
  const int64_t own_ms = WallMicros() / 1000;
  std::vector<int64_t> clocks = {own_ms};
  const MutexLock lock(mutex_);
  for (const net::Member& member : placement_->members()) {
    const auto found = liveness_.find(member.address);
    if (found == liveness_.end() || found->second.down_since) continue;
    if (const auto& clock_ms = found->second.clock_ms) clocks.push_back(*clock_ms + MonotonicMs());
  }
  std::ranges::sort(clocks);
  const auto or_own = [&](int64_t time_ms) {
    return std::abs(time_ms - own_ms) > kClockToleranceMs ? time_ms : own_ms;
  };
  const int64_t early_ms = or_own(clocks[(clocks.size() - 1) / 2]);
  const int64_t late_ms = or_own(clocks[clocks.size() / 2]);
  return {std::clamp(own_ms, early_ms, late_ms), early_ms, late_ms, clocks.size() >= most_};
}

Result<TierTime> Peers::AgreedTime() {
  TierTime time = KnownTime();
  if (!time.of_most || time.early_ms != time.late_ms) {
    Ping();  // An origin may just have come back.
    time = KnownTime();
  }
  if (time.of_most) return time;
  return Fail(Code::kUnavailable, Reason::kTooFewOrigins,
              "too few origins answer to tell the time, so nothing was changed; see `lacuna "
              "cluster status`");
}

std::vector<ClockReading> Peers::Clocks() const {
  std::vector<ClockReading> clocks = {clock_.Read()};
  const MutexLock lock(mutex_);
  for (const net::Member& member : placement_->members()) {
    const auto found = liveness_.find(member.address);
    if (member.address == self_ || found == liveness_.end()) continue;
    if (const auto& reading = found->second.reading)
      clocks.push_back(reading->Later(MonotonicMs()));
  }
  return clocks;
}

std::optional<int64_t> Peers::SurelyAgoMs(int64_t span_ms) const {
  const ClockReading own = clock_.Read();
  std::vector<int64_t> times;
  std::vector<int64_t> proven;  // By records that cover the whole span.
  const auto note = [&](const ClockReading& reading) {
    times.push_back(reading.LowestIn(span_ms));
    if (reading.age_ms >= span_ms) proven.push_back(times.back());
  };
  const MutexLock lock(mutex_);
  for (const net::Member& member : placement_->members()) {
    const auto found = liveness_.find(member.address);
    if (member.address == self_) {
      note(own);
    } else if (found != liveness_.end()) {
      const std::optional<ClockReading>& reading = found->second.reading;
      if (reading) note(reading->Later(MonotonicMs()));
    }
  }
  const size_t most = Majority(placement_->members().size());
  if (times.size() < most) return std::nullopt;
  if (proven.size() < most) return std::ranges::min(times);
  std::ranges::sort(proven, std::greater());
  return proven[most - 1];
}

void Peers::SetUp(const std::string& address) {
  MutexLock lock(mutex_);
  Liveness& liveness = liveness_[address];
  const std::optional<Deadline> down_since = liveness.down_since;
  if (down_since) {
    liveness = {.short_since = liveness.short_since.value_or(*down_since), .calls = liveness.calls};
  }
  liveness.answered = Clock::now();
  lock.unlock();
  if (down_since) spdlog::info("origin {} answers again", address);
}

// A ping that fails says nothing against an answer that has come since it was sent.
void Peers::SetDown(const std::string& address, Deadline asked) {
  MutexLock lock(mutex_);
  Liveness& liveness = liveness_[address];
  if (liveness.down_since || liveness.answered > asked || shutdown_.stop_requested()) return;
  liveness.down_since = Clock::now();
  const std::stop_source calls = liveness.up;
  lock.unlock();
  spdlog::info("origin {} does not answer", address);
  calls.request_stop();
}

bool Peers::IsUp(const std::string& address) const {
  const MutexLock lock(mutex_);
  const auto found = liveness_.find(address);
  return found == liveness_.end() || !found->second.down_since;
}

bool Peers::IsWell(const std::string& address) const {
  if (!IsUp(address)) return false;
  const MutexLock lock(mutex_);
  return !wellness_.Unwell(Clock::now()).contains(address);
}

Unwell Peers::unwell() const {
  const Deadline now = Clock::now();
  const MutexLock lock(mutex_);
  Unwell unwell{.slow = wellness_.Unwell(now)};
  for (const net::Member& member : placement_->members()) {
    const auto found = liveness_.find(member.address);
    if (found == liveness_.end()) continue;
    const std::optional<Deadline>& since = found->second.down_since;
    if (!since || (found->second.refuses && now - *since < kRestartMax)) continue;
    unwell.down.insert(member.address);
    unwell.slow.erase(member.address);
  }
  return unwell;
}

void Peers::NoteSyncTime(Duration time) {
  const MutexLock lock(mutex_);
  wellness_.NoteSyncTime(self_, time);
}

bool Peers::HasSlowDisk() const {
  const MutexLock lock(mutex_);
  return wellness_.HasSlowDisk(self_);
}

std::set<std::string> Peers::DownFor(Duration least) const {
  const MutexLock lock(mutex_);
  std::set<std::string> down;
  for (const auto& [address, liveness] : liveness_) {
    if (liveness.down_since && Clock::now() - *liveness.down_since >= least) down.insert(address);
  }
  return down;
}

void Peers::NoteCatalog(bool has_it) {
  const MutexLock lock(mutex_);
  has_catalog_since_ = has_catalog_since_.value_or(Clock::now());
  if (!has_it) has_catalog_since_.reset();
}

std::set<std::string> Peers::Adrift(Duration least) const {
  const MutexLock lock(mutex_);
  std::set<std::string> adrift;
  for (const auto& [address, liveness] : liveness_) {
    if (!liveness.adrift_since || !has_catalog_since_) continue;
    const Deadline since = std::max(*liveness.adrift_since, *has_catalog_since_);
    if (liveness.adrift_until - since >= std::max(least, kAdriftMin)) adrift.insert(address);
  }
  return adrift;
}

bool Peers::IsAtWork(const std::string& address) const {
  const MutexLock lock(mutex_);
  const auto found = liveness_.find(address);
  return address == self_ || (found != liveness_.end() && found->second.reading &&
                              !found->second.down_since && !found->second.adrift_since);
}

std::set<std::string> Peers::IdleFor(Duration least) const {
  std::set<std::string> idle = DownFor(least);
  idle.merge(Adrift(least));
  return idle;
}

std::vector<std::string> Peers::OthersUpLocked() const {
  std::vector<std::string> up;
  for (const net::Member& member : placement_->members()) {
    const auto found = liveness_.find(member.address);
    if (member.address == self_ || found == liveness_.end() || found->second.down_since) continue;
    up.push_back(member.address);
  }
  return up;
}

bool Peers::MostAreUp() const {
  const MutexLock lock(mutex_);
  return OthersUpLocked().size() + 1 >= most_;
}

bool Peers::AllAreUp() const {
  return std::ranges::all_of(placement()->members(),
                             [this](const net::Member& member) { return IsUp(member.address); });
}

bool Peers::IsStocked(const std::string& address) const {
  const MutexLock lock(mutex_);
  const auto found = liveness_.find(address);
  return found != liveness_.end() && found->second.stocked;
}

bool Peers::MayHideCopies() const {
  const MutexLock lock(mutex_);
  for (const std::string& address : MembersLocked()) {
    const auto found = liveness_.find(address);
    if (found == liveness_.end() || !found->second.down_since) continue;
    if (!found->second.stocked || found->second.has_surplus) return true;
  }
  return false;
}

std::vector<std::string> Peers::Late() const {
  const MutexLock lock(mutex_);
  std::vector<std::string> late = OthersUpLocked();
  std::erase_if(late, [this](const std::string& address) LACUNA_REQUIRES(mutex_) {
    return !wellness_.KeepsAnsweringLate(address);
  });
  return late;
}

bool Peers::IsLateItself() const {
  const MutexLock lock(mutex_);
  const std::vector<std::string> others = OthersUpLocked();
  size_t saying_so = 0;
  for (const std::string& other : others) saying_so += liveness_.at(other).finds_us_late ? 1 : 0;
  return saying_so >= Majority(others.size());
}

Ailments Peers::Ailing(Duration patience) const {
  Ailments ailments{.lost = IdleFor(patience)};
  const MutexLock lock(mutex_);
  for (const auto& [address, liveness] : liveness_) {
    if (liveness.full) ailments.full.insert(address);
    if (liveness.short_since && Clock::now() - *liveness.short_since >= patience) {
      ailments.behind.insert(address);
    }
  }
  return ailments;
}

std::set<std::string> Peers::Offering() const {
  std::set<std::string> offering;
  const MutexLock lock(mutex_);
  for (const std::string& address : OthersUpLocked()) {
    if (liveness_.at(address).offers) offering.insert(address);
  }
  return offering;
}

void Peers::NoteCall(const std::string& address, bool begins) {
  const MutexLock lock(mutex_);
  Liveness& liveness = liveness_[address];
  if (liveness.calls == 0) liveness.called = Clock::now();
  liveness.calls = begins ? liveness.calls + 1 : liveness.calls - 1;
}

std::stop_token Peers::WhileUp(const std::string& address) {
  const MutexLock lock(mutex_);
  return liveness_[address].up.get_token();
}

std::vector<Peers::Question> Peers::ToOthers(const std::set<std::string>& addresses,
                                             std::string_view target,
                                             const std::string& body) const {
  std::vector<Question> questions;
  for (const std::string& address : addresses) {
    if (address != self_) questions.push_back({address, std::string(target), body});
  }
  return questions;
}

net::Task<Result<std::string>> Peers::Call(const Question& question,
                                           std::optional<Duration> timeout, std::stop_token give_up,
                                           Duration silence) {
  return Send(question, {}, timeout, std::move(give_up), silence);
}

net::Task<Result<std::string>> Peers::Send(const Question& question, net::Headers headers,
                                           std::optional<Duration> timeout, std::stop_token give_up,
                                           Duration silence) {
  LACUNA_CO_ASSIGN(const net::Address address, net::Address::Parse(question.address));
  const AnyStop stop(shutdown_.get_token(), give_up,
                     timeout ? std::stop_token() : WhileUp(question.address));
  net::Request request{.method = "POST", .target = question.target, .body = question.body};
  request.headers = std::move(headers);
  request.headers.Add(std::string(kSeatHeader), question.address);
  {
    const MutexLock lock(mutex_);
    request.headers.Add(std::string(kCallerHeader), caller_);
    if (!identity_.etcd.empty())
      request.headers.Add(std::string(kCallersEtcdHeader), identity_.etcd);
  }
  const net::CallOptions options{
      .deadline = After(timeout.value_or(kLongestSilence)),
      .stall_timeout = std::chrono::ceil<std::chrono::milliseconds>(silence),
      .stop = stop.token()};
  NoteCall(question.address, /*begins=*/true);
  auto response = co_await client_->AsyncCall(address, request, options);
  NoteCall(question.address, /*begins=*/false);
  if (!response) co_return NoAnswer(question.address, response.error());
  if (response->status == 200) {  // One whose disk has failed refuses everything, and stays down.
    SetUp(question.address);
    co_return std::move(response->body);
  }
  co_return WithContext("origin " + question.address,
                        net::DecodeError(response->status, response->body));
}

net::Task<> Peers::AwaitLoss(std::string address, std::string name, std::stop_token stop) {
  const Result<net::Address> parsed = net::Address::Parse(address);
  net::Request ping{.target = net::PathOf(net::Call::kMembership)};
  ping.headers.Add(std::string(net::kAwaitedHeader), name);
  const net::CallOptions options{.stop = stop};
  for (int denials = 0; parsed && denials < kDenialsOfLoss;) {
    if (!co_await net::SleepUntil(After(kAwaitedInterval), stop)) break;
    const auto reply = co_await client_->AsyncCall(*parsed, ping, options);
    denials = reply && reply->headers.Find(net::kAwaitedHeader) ? denials + 1 : 0;
  }
}

net::Task<Result<std::string>> Peers::CallWatched(const Question& question,
                                                  const Patience& patience,
                                                  std::stop_token give_up) {
  const std::string name = HexEncode(RandomBytes(16));
  net::Headers headers;
  headers.Add(std::string(net::kRequestNameHeader), name);
  const std::stop_source over;
  const AnyStop stop(over.get_token(), give_up);
  Result<std::string> answer = Error{};
  const auto call = [&]() -> net::Task<> {
    answer = co_await Send(question, headers, patience.timeout, stop.token(), patience.silence);
    over.request_stop();
  };
  const auto watch = [&]() -> net::Task<> {
    while (co_await net::SleepUntil(After(kWellnessInterval), over.get_token())) {
      if (!IsWell(question.address)) over.request_stop();
    }
  };
  const auto watch_connection = [&]() -> net::Task<> {
    co_await AwaitLoss(question.address, name, over.get_token());
    over.request_stop();
  };
  std::vector<net::Task<>> tasks;
  tasks.push_back(call());
  if (patience.while_well && IsWell(question.address)) tasks.push_back(watch());
  if (IsEndless(patience)) tasks.push_back(watch_connection());
  co_await net::All(std::move(tasks));
  co_return answer;
}

std::vector<Result<std::string>> Peers::Ask(const std::vector<Question>& questions,
                                            const Patience& patience) {
  if (questions.empty()) return {};
  std::vector<Result<std::string>> answers(questions.size(), Error{});
  const Status ran = net::RunHere(Gather(questions, patience, answers));
  if (!ran) answers.assign(questions.size(), ran.error());
  return answers;
}

net::Task<> Peers::Gather(const std::vector<Question>& questions, const Patience& patience,
                          std::vector<Result<std::string>>& answers) {
  const auto ask = [&](size_t index, std::stop_token give_up) -> net::Task<bool> {
    const Question& question = questions[index];
    if (patience.while_well || IsEndless(patience)) {
      answers[index] = co_await CallWatched(question, patience, std::move(give_up));
    } else {
      answers[index] =
          co_await Call(question, patience.timeout, std::move(give_up), patience.silence);
    }
    co_return patience.enough&& patience.enough(index, answers[index]);
  };
  std::vector<net::Race::Voter> voters;
  voters.reserve(questions.size());
  for (size_t i = 0; i < questions.size(); ++i) {
    voters.push_back({.expected = IsWell(questions[i].address), .ask = std::bind_front(ask, i)});
  }
  net::Race race(co_await boost::asio::this_coro::executor);
  co_await race.Gather(std::move(voters), patience.linger);
}

Status Peers::Download(const std::string& address, const std::string& target,
                       const net::ResponseSink& sink, const std::stop_token& give_up,
                       std::chrono::seconds silence) {
  LACUNA_ASSIGN(const net::Address parsed, net::Address::Parse(address));
  net::Response refusal;
  const net::ResponseSink collect = net::CollectInto(refusal, kErrorBytesMax);
  const net::ResponseSink* chosen = &sink;
  const net::ResponseSink either{[&](const net::ResponseHead& head) {
                                   if (head.status != 200) chosen = &collect;
                                   return chosen->on_head(head);
                                 },
                                 [&](std::string_view piece) { return chosen->on_body(piece); }};
  const AnyStop stop(shutdown_.get_token(), WhileUp(address), give_up);
  LACUNA_TRY(client_->Call(parsed, {.target = target}, either,
                           {.stall_timeout = silence, .stop = stop.token()}));
  if (chosen == &sink) return {};
  return net::DecodeError(refusal.status, refusal.body);
}

}  // namespace lacuna::origin
