// A session is one connection to one member under one leader. etcd's own identifiers can't serve:
// a restore keeps the cluster id, and can repeat a term and overtake a revision. But it has to
// restart the members, and that breaks every connection.
//
// Each transaction also copies its writes into one key. The probe reads that key, so following a
// commit takes no second call, however many tables there are. A revision at which the key was not
// written was somebody else's doing.

#include <algorithm>
#include <atomic>
#include <functional>
#include <optional>
#include <sstream>

#include "base/clock.h"
#include "base/mutex.h"
#include "net/transport/race.h"
#include "net/wire.h"
#include "origin/catalog/etcd_link.h"
#include "origin/catalog/etcd_survey.h"

namespace lacuna::origin {
namespace {

using etcd::Call;
using etcd::EtcdLink;
using etcd::Reply;
using LinkPtr = std::shared_ptr<EtcdLink>;

// How long a call may be silent before other members are tried as well. Short, so that a paused
// member and the election after it fit in a host's five seconds.
constexpr Duration kProbeSilence = std::chrono::seconds(1);
constexpr Duration kCallSilence = std::chrono::seconds(2);
constexpr Duration kSilenceMax = std::chrono::seconds(4);
constexpr Duration kTimeout = std::chrono::seconds(5);
constexpr size_t kPageEntriesMax = 2'000;  // Fewer, if they pass the gateway's 4 MiB.
constexpr std::string_view kProbeKey = "lacuna/1/probe";  // Never written.
constexpr std::string_view kChangeKey = "lacuna/1/change";
constexpr size_t kChangeBytesMax = 256 << 10;

// A line for each key and each value, none of which has a line break. Empty if they are too large
// to be worth a copy.
std::string EncodeChange(const std::vector<Entry>& writes) {
  std::string change;
  for (const Entry& entry : writes) change += std::format("{}\n{}\n", entry.key, entry.value);
  return change.size() > kChangeBytesMax ? "" : change;
}

bool DecodeChange(const std::string& change, std::vector<Entry>& writes) {
  std::istringstream lines(change);
  for (Entry entry; std::getline(lines, entry.key); writes.push_back(entry)) {
    if (!std::getline(lines, entry.value)) return false;
  }
  return !change.empty();
}

Error Refused(Reply::Refusal refusal) {
  if (refusal == Reply::Refusal::kFull) return CatalogFull();
  if (refusal == Reply::Refusal::kCompacted) {
    return Fail(Code::kUnavailable, Reason::kEtcdError, "etcd compacted its history during a read");
  }
  return Fail(Code::kInvalid, Reason::kCatalogEntryTooLarge,
              "a table's entry is too large for etcd; release some of its kept or tagged versions");
}

struct Answer {
  LinkPtr link;
  Reply reply;
  Duration latency{};
};

// A call, and while it is silent a probe over a new link each second. The first answer wins. The
// call is never given up for a probe that has not answered: if all of etcd is slow, a new link
// would only add a handshake and a check of the ledgers.
net::Task<Result<Answer>> AskOrProbe(LinkPtr first_link, Call call, Duration silence,
                                     std::function<LinkPtr()> next_link) {
  const Deadline deadline = After(kTimeout);
  net::Race race(co_await boost::asio::this_coro::executor);
  std::optional<Answer> winner;
  Status first_failure;
  const auto ask = [&](LinkPtr link, Call asked, std::stop_token stop) -> net::Task<> {
    const Deadline began = Clock::now();
    const net::CallOptions options{.deadline = deadline, .stop = std::move(stop)};
    Result<Reply> reply = co_await link->Ask(std::move(asked), options);
    if (reply && !winner) {
      winner = {link, *std::move(reply), Clock::now() - began};
      race.Settle();
    } else if (!reply && first_failure.ok()) {
      first_failure = WithContext("etcd at " + link->member().ToString(), reply.error());
    }
  };
  const auto next_due = [&] {
    const bool worth_a_probe = race.running() > 0 && Clock::now() < deadline;
    return first_link || worth_a_probe ? Deadline() : Deadline::max();
  };
  const auto start_next = [&] {
    if (first_link) {
      race.Start(std::bind_front(ask, std::exchange(first_link, nullptr), std::move(call)));
      return silence;
    }
    race.Start(std::bind_front(ask, next_link(), etcd::KeyCall(kProbeKey, 0)));
    return kProbeSilence;
  };
  const net::Race::Hedging hedging{next_due, start_next};
  co_await race.Hedge(hedging);
  if (winner) co_return *std::move(winner);
  co_return first_failure.error();
}

class EtcdStore final : public CatalogStore {
 public:
  EtcdStore(std::shared_ptr<net::TlsContext> tls, std::vector<net::Address> members, size_t member)
      : tls_(std::move(tls)),
        members_(std::move(members)),
        survey_(tls_, members_),
        next_member_(member) {}

  Result<Position> Probe() override {
    const MutexLock lock(mutex_);
    LACUNA_ASSIGN(newest_change_, CallLocked(etcd::KeyCall(kChangeKey, probed_), kProbeSilence));
    if (newest_change_.refusal != Reply::Refusal::kNone) return Refused(newest_change_.refusal);
    probed_ = revision_;
    return Position{StoreSession{session_}, revision_};
  }

  Result<Scanned> Scan(StoreSession session, std::string_view from, std::string_view to) override {
    Scanned scanned;
    std::string next(from);
    for (size_t limit = kPageEntriesMax;;) {
      LACUNA_ASSIGN(Reply page, Read(session, etcd::RangeCall(next, to, limit, scanned.revision)));
      if (page.refusal == Reply::Refusal::kTooLarge && limit > 1) {
        limit = (limit + 3) / 4;
        continue;
      }
      if (page.refusal != Reply::Refusal::kNone) return Refused(page.refusal);
      if (scanned.revision == 0) scanned.revision = page.revision;
      std::ranges::move(page.entries, std::back_inserter(scanned.entries));
      if (!page.more || page.entries.empty()) return scanned;
      next = scanned.entries.back().key + '\0';
    }
  }

  Result<std::optional<std::vector<Entry>>> Changes(StoreSession session, int64_t after,
                                                    int64_t through) override {
    if (through - after > kChangesMax) return std::nullopt;
    Reply changes = TakeNewestChange();
    if (through != after + 1 || changes.written_at != std::vector{through}) {
      LACUNA_ASSIGN(changes, Read(session, etcd::KeyHistoryCall(kChangeKey, after, through)));
    }
    std::vector<Entry> writes;
    for (size_t i = 0; i < changes.entries.size(); ++i) {
      if (changes.written_at[i] != ++after || !DecodeChange(changes.entries[i].value, writes)) {
        return std::nullopt;
      }
    }
    if (after != through) return std::nullopt;
    return writes;
  }

  Result<bool> Swap(StoreSession session, const Transaction& transaction) override {
    Transaction copied = transaction;
    copied.writes.push_back({std::string(kChangeKey), EncodeChange(transaction.writes)});
    const Call call = etcd::TransactionCall(copied);
    const MutexLock lock(mutex_);
    if (!OpenLocked(session)) return false;
    const LinkPtr link = link_;
    LACUNA_ASSIGN(const Reply reply, CallLocked(call, kCallSilence));
    if (link_ != link) return Ended();
    if (reply.refusal != Reply::Refusal::kNone) return Refused(reply.refusal);
    return reply.succeeded;
  }

  Result<std::string> Process(StoreSession session) override {
    const MutexLock lock(mutex_);
    if (OpenLocked(session) && !link_->process()) {
      LACUNA_TRY(CallLocked(etcd::ProcessCall(), kCallSilence));
    }
    if (!OpenLocked(session)) return Ended();
    if (const Status sound = etcd::CheckVersion(link_->version()); !sound) {
      const LinkPtr refused = std::exchange(link_, nullptr);
      return WithContext("etcd at " + refused->member().ToString(), sound.error());
    }
    return link_->process().value_or("");
  }

  uint64_t cluster() const override { return cluster_; }

  void MoveOn() override {
    const MutexLock lock(mutex_);
    link_.reset();
  }

  Condition Survey(const std::stop_token& stop) override { return survey_.Take(stop); }

  void LeaveSlowMembers(const std::stop_token& stop) override {
    const std::optional<size_t> relief = survey_.Relief();
    if (!relief) return;
    survey_.RelieveLeader(*relief, stop);
    const MutexLock lock(mutex_);
    if (!link_ || !survey_.IsSlow(link_->member())) return;
    link_.reset();
    next_member_ = *relief;
  }

  bool MostStillRun(const std::vector<std::string>& processes,
                    const std::stop_token& stop) override {
    return etcd::MostStillRun(tls_, members_, processes, stop);
  }

 private:
  static Error Ended() {
    return Fail(Code::kUnavailable, Reason::kSessionEnded,
                "the link to etcd or its leader changed");
  }

  bool OpenLocked(StoreSession session) const LACUNA_REQUIRES(mutex_) {
    return link_ && session == StoreSession{session_};
  }

  Result<Reply> Read(StoreSession session, Call call) {
    const MutexLock lock(mutex_);
    if (!OpenLocked(session)) return Ended();
    LACUNA_ASSIGN(Reply reply, CallLocked(std::move(call), kCallSilence));
    if (!OpenLocked(session)) return Ended();
    return reply;
  }

  Reply TakeNewestChange() {
    const MutexLock lock(mutex_);
    return std::exchange(newest_change_, {});
  }

  LinkPtr NextLinkLocked() LACUNA_REQUIRES(mutex_) {
    return std::make_shared<EtcdLink>(tls_, members_[next_member_++ % members_.size()]);
  }

  // If the link has changed afterwards, the reply is a probe's.
  Result<Reply> CallLocked(Call call, Duration silence) LACUNA_REQUIRES(mutex_) {
    silence = std::clamp(2 * last_latency_, silence, kSilenceMax);
    Result<Answer> answer =
        net::RunHere(AskOrProbe(link_ ? link_ : NextLinkLocked(), std::move(call), silence,
                                [this]() LACUNA_REQUIRES(mutex_) { return NextLinkLocked(); }));
    last_latency_ = answer ? answer->latency : Duration();
    if (!answer) {
      link_.reset();
      return answer.error();
    }
    const Reply& reply = answer->reply;
    if (reply.reign.empty()) return std::move(answer->reply);  // No probe is answered so.
    if (answer->link != link_ || reply.reign != reign_ || reply.revision < revision_) ++session_;
    link_ = answer->link;
    next_member_ = std::ranges::find(members_, link_->member()) - members_.begin() + 1;
    reign_ = reply.reign;
    cluster_ = reply.cluster;
    revision_ = reply.revision;
    return std::move(answer->reply);
  }

  const std::shared_ptr<net::TlsContext> tls_;
  const std::vector<net::Address> members_;
  etcd::Survey survey_;
  std::atomic<uint64_t> cluster_ = 0;

  Mutex mutex_;
  size_t next_member_ LACUNA_GUARDED_BY(mutex_);
  LinkPtr link_ LACUNA_GUARDED_BY(mutex_);
  uint64_t session_ LACUNA_GUARDED_BY(mutex_) = 0;
  std::string reign_ LACUNA_GUARDED_BY(mutex_);
  int64_t revision_ LACUNA_GUARDED_BY(mutex_) = 0;
  int64_t probed_ LACUNA_GUARDED_BY(mutex_) = 0;   // The revision at the last probe.
  Reply newest_change_ LACUNA_GUARDED_BY(mutex_);  // What that probe brought.
  Duration last_latency_ LACUNA_GUARDED_BY(mutex_){};
};

}  // namespace

Error CatalogFull() {
  return Fail(Code::kNoSpace, Reason::kCatalogFull,
              "etcd is full and has raised its NOSPACE alarm, so no table can be changed; compact "
              "and defragment it, then run `etcdctl alarm disarm` (docs/catalog.md, \"A full "
              "etcd\")");
}

std::unique_ptr<CatalogStore> MakeEtcdStore(std::shared_ptr<net::TlsContext> tls,
                                            std::vector<net::Address> members,
                                            size_t first_member) {
  return std::make_unique<EtcdStore>(std::move(tls), std::move(members), first_member);
}

}  // namespace lacuna::origin
