#include "origin/catalog/catalog.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <future>

#include "origin/catalog/messages.h"
#include "origin/catalog/recovery.h"

namespace lacuna::origin {
namespace {

// Keeps the ledger current on an origin that nobody asks.
constexpr Duration kPollInterval = std::chrono::seconds(1);
// Questions sit out a failure this young, which may be an election or one dead member.
constexpr Duration kPatience = std::chrono::seconds(3);
constexpr Duration kRetryPause = std::chrono::milliseconds(100);
constexpr Duration kWatchInterval = std::chrono::milliseconds(250);
constexpr Duration kWitnessTimeout = std::chrono::seconds(10);
constexpr int kRosterAttempts = 20;

Error Unavailable(std::string_view cause) {
  return Fail(Code::kUnavailable, net::reason::kCatalogUnavailable,
              "can't vouch for the catalog: {}", cause);
}

}  // namespace

Catalog::Catalog(std::unique_ptr<CatalogStore> store, Ledger& ledger, Peers& peers)
    : store_(std::move(store)),
      ledger_(ledger),
      peers_(peers),
      health_(Unavailable("this origin is starting")),
      reader_([this](const std::stop_token& stop) { Serve(stop); }),
      watchdog_([this](const std::stop_token& stop) { Watch(stop); }) {}

Catalog::~Catalog() = default;

void Catalog::Enqueue(Callback done, Deadline gives_up) {
  {
    const std::scoped_lock lock(mutex_);
    waiters_.push_back({std::move(done), reads_, gives_up});
  }
  asked_.notify_one();
}

Status Catalog::Await(Deadline gives_up) {
  const auto outcome = std::make_shared<std::promise<Status>>();
  std::future<Status> future = outcome->get_future();
  Enqueue([outcome](const Status& status) { outcome->set_value(status); }, gives_up);
  return future.get();
}

void Catalog::WhenFresh(Callback done) { Enqueue(std::move(done), After(kPatience)); }

Status Catalog::Refresh() { return Await(After(kPatience)); }

Status Catalog::Recover() {
  recovery_wanted_ = true;
  return Await(Deadline::max());
}

void Catalog::Serve(const std::stop_token& stop) {
  std::optional<Deadline> patience_ends;
  while (!stop.stop_requested()) {
    const Deadline began = Clock::now();
    const uint64_t read = ++reads_;
    const Status status = ReadOnce();
    {
      const std::scoped_lock lock(mutex_);
      failure_ = status ? "" : status.error().message;
    }
    if (!status) {
      patience_ends = patience_ends.value_or(began + kPatience);
      if (Clock::now() >= *patience_ends) {
        Answer(Unavailable(status.error().message), [](const Waiter&) { return true; });
      }
      SleepFor(kRetryPause, stop);
      continue;
    }
    patience_ends.reset();
    // Whoever asked during the read waits for the next: this one may miss a commit before them.
    Answer({}, [&](const Waiter& waiter) { return waiter.reads_before < read; });
    std::unique_lock lock(mutex_);
    asked_.wait_for(lock, stop, kPollInterval, [&] { return !waiters_.empty(); });
  }
}

void Catalog::Watch(const std::stop_token& stop) {
  const auto overdue = [](const Waiter& waiter) { return waiter.gives_up <= Clock::now(); };
  while (SleepFor(kWatchInterval, stop)) {
    std::unique_lock lock(mutex_);
    if (std::ranges::none_of(waiters_, overdue)) continue;
    const Error cause = Unavailable(failure_.empty() ? "it does not answer" : failure_);
    lock.unlock();
    Answer(cause, overdue);
  }
}

void Catalog::Answer(const Status& status, const std::function<bool(const Waiter&)>& which) {
  std::vector<Waiter> answered;
  {
    const std::scoped_lock lock(mutex_);
    if (status && !health_) spdlog::info("the catalog is up to date");
    if (!status && health_) spdlog::warn("{}", status.error().message);
    health_ = status;
    for (Waiter& waiter : std::exchange(waiters_, {})) {
      (which(waiter) ? answered : waiters_).push_back(std::move(waiter));
    }
  }
  for (const Waiter& waiter : answered) waiter.done(status);
}

Status Catalog::health() const {
  const std::scoped_lock lock(mutex_);
  return health_;
}

Status Catalog::ReadOnce() {
  if (recovery_wanted_.exchange(false)) followed_ = {};
  LACUNA_ASSIGN(const CatalogStore::Position position, store_->Probe());
  if (position == followed_) return {};
  bool current = false;
  if (position.session == followed_.session) {
    LACUNA_ASSIGN(current, Follow(position.session, /*overwrite=*/false));
  }
  if (!current) {
    followed_ = {};
    LACUNA_TRY(Reconcile(position.session));
  }
  followed_ = position;
  trusted_ = position.session;
  return {};
}

Status Catalog::Reconcile(Session session) {
  LACUNA_ASSIGN(const uint64_t restored, RollForward(*store_, session, ledger_, peers_));
  versions_restored_ += restored;
  LACUNA_TRY(Follow(session, /*overwrite=*/true));
  ledger_.MarkWhole();
  if (peers_.lone() || ledger_.roster().seats.contains(peers_.self())) return {};
  return Join(session);
}

Status Catalog::Join(Session session) {
  // A member counts as a witness, so its ledger must be whole on disk first.
  LACUNA_TRY(ledger_.Flush());
  while (!ledger_.roster().seats.contains(peers_.self())) {
    const Roster from = ledger_.roster();
    Roster to = from;
    to.seats[peers_.self()] = {};
    LACUNA_TRY(SwapRoster(*store_, session, from, to));
    LACUNA_TRY(Follow(session, /*overwrite=*/true));
  }
  spdlog::info("joined the tier as {}", peers_.self());
  return {};
}

// Copies the catalog into the ledger. Where it does not continue what the ledger has, returns
// false or, after a roll-forward, overwrites the ledger.
Result<bool> Catalog::Follow(Session session, bool overwrite) {
  LACUNA_ASSIGN(Summary catalog, ReadSummary(*store_, session));
  const Summary ours = ledger_.Summarize();
  for (const auto& [table, state] : ours.tables) catalog.tables.try_emplace(table);
  for (const auto& [table, state] : catalog.tables) {
    LACUNA_ASSIGN(const bool followed, FollowTable(session, table, state));
    if (followed) continue;
    if (!overwrite) return false;
    spdlog::error(
        "table {} has another history in the catalog (head {}) than in this origin's commit "
        "records (head {}); the catalog's stands",
        table, state.head, ours.StateOf(table).head);
    LACUNA_ASSIGN(auto records, ReadRecords(*store_, session, table, 1, state.head));
    ledger_.Update(table, state, std::move(records));
  }
  Roster merged = catalog.roster;
  merged.Merge(ours.roster);
  if (merged != catalog.roster && !overwrite) return false;
  ledger_.Update(catalog.roster);
  peers_.SetRoster(catalog.roster);
  return true;
}

Result<bool> Catalog::FollowTable(Session session, const std::string& table,
                                  const TableState& state) {
  const TableState ours = ledger_.StateOf(table);
  if (state == ours) return true;
  if (state.head < ours.head || state.retention.revision < ours.retention.revision) return false;
  LACUNA_ASSIGN(auto newest, ReadRecords(*store_, session, table, ours.head + 1, state.head));
  if ((newest.empty() ? state.root : newest.front().parent) != ours.root) return false;
  ledger_.Update(table, state, std::move(newest));
  return true;
}

Result<Catalog::Snapshot> Catalog::Read(const std::string& table) {
  LACUNA_TRY(Refresh());
  const Session session = trusted_;
  return Snapshot{session, ledger_.StateOf(table)};
}

Result<bool> Catalog::Swap(const std::string& table, const Snapshot& from, const TableState& to,
                           const std::vector<Record>& added) {
  return SwapTable(*store_, from.session, table, from.state, to, added);
}

Status Catalog::Reached(const Mark& mark) {
  LACUNA_TRY(Refresh());
  const bool reached = ledger_.Read(mark.table, [&](const History& history) {
    return history.Contains(mark.number, mark.root) &&
           history.state.retention.revision >= mark.retention_revision;
  });
  if (reached) return {};
  return Unavailable(std::format("it lost a change to table {} as it was made", mark.table));
}

Status Catalog::Witness(const Mark& mark) {
  LACUNA_TRY(Reached(mark));
  return ledger_.Flush();
}

Status Catalog::Confirm(const std::string& table, const TableState& state) {
  const Mark mark{table, state.head, state.root, state.retention.revision};
  Status own = Witness(mark);
  if (peers_.lone()) return own;

  const std::set<std::string> voters = ledger_.roster().With(Standing::kActive);
  const size_t needed = WitnessesNeeded(voters.size());
  std::set<std::string> witnesses;
  std::string cause = own ? "" : own.error().message;
  if (own && voters.contains(peers_.self())) witnesses.insert(peers_.instance());
  peers_.Ask(peers_.ToOthers(voters, kWitnessPath, net::ToJson(mark)),
             {kWitnessTimeout, [&](size_t /*question*/, const Result<std::string>& answer) {
                if (const auto reply = ParseReply<WitnessReply>(answer)) {
                  witnesses.insert(reply->instance);
                } else {
                  cause = reply.error().message;
                }
                return witnesses.size() >= needed;
              }});
  if (witnesses.size() < needed) {
    return Fail(Code::kUnavailable, "too_few_ledgers",
                "only {} of the {} origins needed stored the commit record ({})", witnesses.size(),
                needed, cause);
  }
  // A catalog that was restored before the witnesses had the record was rolled forward without it.
  return Reached(mark);
}

Status Catalog::SetStanding(const std::string& address, Standing standing) {
  for (int attempt = 0; attempt < kRosterAttempts; ++attempt) {
    const auto position = store_->Probe();
    if (!position) return Unavailable(position.error().message);
    LACUNA_ASSIGN(const Summary catalog, ReadSummary(*store_, position->session));
    Roster to = catalog.roster;
    to.Merge(ledger_.roster());
    const auto seat = to.seats.find(address);
    if (seat == to.seats.end()) {
      return Fail(Code::kNotFound, "no_such_origin",
                  "{} was never in the tier; `lacuna cluster status` lists the addresses", address);
    }
    seat->second = {standing, seat->second.revision + 1};
    if (to.With(Standing::kActive).empty()) {
      return Fail(Code::kInvalid, "last_origin", "{} is the last active origin; add another first",
                  address);
    }
    LACUNA_ASSIGN(const bool swapped, SwapRoster(*store_, position->session, catalog.roster, to));
    if (swapped) return {};
  }
  return Unavailable("the list of origins keeps changing; try again");
}

}  // namespace lacuna::origin
