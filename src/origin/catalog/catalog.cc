#include "origin/catalog/catalog.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <future>

#include "origin/catalog/merge.h"
#include "origin/catalog/messages.h"
#include "origin/catalog/recovery.h"
#include "origin/catalog/seating.h"

namespace lacuna::origin {
namespace {

// Keeps the ledger current on an origin that nobody asks.
constexpr Duration kPollInterval = std::chrono::seconds(1);
// Questions sit out a failure this young, which may be an election or one dead member.
constexpr Duration kPatience = std::chrono::seconds(3);
constexpr Duration kStall = std::chrono::seconds(1);
constexpr Duration kRetryPause = std::chrono::milliseconds(100);
constexpr Duration kWatchInterval = std::chrono::milliseconds(250);
constexpr Duration kWitnessTimeout = std::chrono::seconds(10);
constexpr Duration kCheckTimeout = std::chrono::minutes(1);
constexpr int kRosterAttempts = 20;
constexpr int kConfirmAttempts = 4;
// A check that waits for origins reads the whole catalog and every ledger each time.
constexpr Duration kWaitingPause = std::chrono::milliseconds(400);
constexpr Duration kSurveyInterval = std::chrono::seconds(1);
constexpr size_t kProcessesMax = 32;
// A search for a table's records holds up the other tables, so a long one is followed by a long
// rest.
constexpr Duration kSearchPause = std::chrono::milliseconds(250);
constexpr int kSearchRestRatio = 10;
constexpr int kImportAttempts = 8;
// More than the changes of the roster that the origin may have, and the catalog have lost.
constexpr uint64_t kRevisionsInDoubt = 100;

Error Unavailable(std::string_view cause) {
  return Fail(Code::kUnavailable, Reason::kCatalogUnavailable, "can't vouch for the catalog: {}",
              cause);
}

// Returns false if an earlier copy of the request has done it.
Result<bool> Reseat(const StandingRequest& request, const Peers& peers, bool confirmed,
                    Roster& roster) {
  const auto& [address, standing, seen] = request;
  const bool forgets = standing == Standing::kForgotten;
  const bool first = roster.seats.empty();
  for (const std::string& seed : peers.seeds()) {
    if (first || (seed == address && forgets)) roster.seats.try_emplace(seed);
  }
  const auto found = roster.seats.find(address);
  if (found == roster.seats.end()) {
    return Fail(Code::kNotFound, Reason::kNoSuchOrigin,
                "{} was never in the tier; `lacuna cluster status` lists the addresses", address);
  }
  Seat& seat = found->second;
  if (seen && seat.revision > *seen) {
    if (seat.standing == standing) return false;
    return Fail(Code::kConflict, Reason::kTableChanged,
                "the standing of {} has changed since this command began, so it changed nothing; "
                "run it again",
                address);
  }
  const bool is_outside = !Members(roster, {}).contains(peers.self());
  if (standing == Standing::kActive) LACUNA_TRY(CheckMayBeActive(roster, address, seat.labels));
  seat.standing = standing;
  seat.revision += confirmed ? 1 : kRevisionsInDoubt;
  // Every origin has moved, perhaps back, and there is no member left to let them join.
  if (forgets && is_outside && roster.With(Standing::kActive).empty()) {
    for (const std::string& seed : peers.seeds()) {
      Seat& taken = roster.seats[seed];
      if (seed == address || taken.standing != Standing::kForgotten) continue;
      taken.standing = Standing::kActive;
      taken.revision += kRevisionsInDoubt;
    }
  }
  if (!roster.With(Standing::kActive).empty()) return true;
  return Fail(Code::kInvalid, Reason::kLastOrigin,
              "{} is the last active origin; add another first", address);
}

}  // namespace

Catalog::Catalog(std::unique_ptr<CatalogStore> store, Ledger& ledger, Peers& peers)
    : store_(std::move(store)),
      ledger_(ledger),
      peers_(peers),
      health_(Unavailable("this origin is starting")),
      reader_([this](const std::stop_token& stop) { Serve(stop); }),
      watchdog_([this](const std::stop_token& stop) { Watch(stop); }),
      surveyor_([this](const std::stop_token& stop) { Survey(stop); }),
      stand_in_([this](const std::stop_token& stop) { StandIn(stop); }) {}

Catalog::~Catalog() = default;

void Catalog::Enqueue(Waiter waiter) {
  {
    const MutexLock lock(mutex_);
    waiter.reads_before = reads_;
    waiters_.push_back(std::move(waiter));
  }
  asked_.notify_one();
}

Status Catalog::Await(Deadline gives_up) {
  const auto outcome = std::make_shared<std::promise<Status>>();
  std::future<Status> future = outcome->get_future();
  Enqueue({.done = [outcome](const Status& status) { outcome->set_value(status); },
           .gives_up = gives_up});
  return future.get();
}

void Catalog::WhenFresh(Callback done) {
  Enqueue({.done = std::move(done), .gives_up = After(kPatience), .asked = Clock::now()});
}

Status Catalog::Refresh() { return Await(After(kPatience)); }

// A check takes time in proportion to the catalog. With the patience of Refresh(), a command that
// causes one could fail at every try. Whether it succeeded is for the next question to find.
void Catalog::AwaitCheck() { std::ignore = Await(After(kCheckTimeout)); }

Status Catalog::Recover() {
  recovery_wanted_ = true;
  LACUNA_TRY(Await(Deadline::max()));
  // Or the next command may reach one that still waits, under the old roster.
  const Mark mark{.roster = ledger_.roster()};
  std::set<std::string> others = Members(mark.roster, {});
  std::erase_if(others, [this](const std::string& address) { return !peers_.IsUp(address); });
  peers_.Ask(peers_.ToOthers(others, kWitnessPath, net::ToJson(mark)), {kWitnessTimeout});
  return {};
}

void Catalog::Serve(const std::stop_token& stop) {
  std::optional<Deadline> patience_ends;
  while (!stop.stop_requested()) {
    const Deadline began = Clock::now();
    const uint64_t read = ++reads_;
    // Whoever asks during the read waits for the next: this one may miss a commit before them.
    const auto asked_before = [&](const Waiter& waiter) { return waiter.reads_before < read; };
    const Status status = ReadOnce();
    {
      const MutexLock lock(mutex_);
      failure_ = status ? "" : status.error().message;
    }
    if (!status) {
      patience_ends = patience_ends.value_or(began + kPatience);
      if (Clock::now() >= *patience_ends) {
        Answer(Unavailable(status.error().message), asked_before);
      }
      SleepFor(awaited().empty() ? kRetryPause : kWaitingPause, stop);
      continue;
    }
    patience_ends.reset();
    Answer({}, asked_before);
    MutexLock lock(mutex_);
    asked_.wait_for(lock, stop, kPollInterval,
                    [&]() LACUNA_REQUIRES(mutex_) { return !waiters_.empty(); });
  }
}

void Catalog::Watch(const std::stop_token& stop) {
  const auto overdue = [](const Waiter& waiter) { return waiter.gives_up <= Clock::now(); };
  while (SleepFor(kWatchInterval, stop)) {
    MutexLock lock(mutex_);
    if (std::ranges::none_of(waiters_, overdue)) continue;
    const Error cause = Unavailable(failure_.empty() ? "it does not answer" : failure_);
    lock.unlock();
    Answer(cause, overdue);
  }
}

// A leader with a lossy link is heard just often enough not to be replaced, and can keep etcd from
// answering for longer than a host waits.
void Catalog::StandIn(const std::stop_token& stop) {
  while (!peers_.lone() && SleepFor(kWatchInterval, stop)) {
    const Deadline began = Clock::now();
    const auto is_stalled = [&](const Waiter& waiter) { return waiter.asked <= began - kStall; };
    MutexLock lock(mutex_);
    if (merging_ || !awaited_.empty() || std::ranges::none_of(waiters_, is_stalled)) continue;
    const std::vector<std::string> processes = vouched_.processes;
    const Deadline surveyed = survey_began_;
    const auto before_survey = [&](const Waiter& waiter) { return waiter.asked < surveyed; };
    const bool is_current = SurveyFoundNoNews() && std::ranges::any_of(waiters_, before_survey);
    lock.unlock();
    const auto agree = [&](const auto& are_enough) {
      const Testimony own{peers_.instance(), ledger_.whole(), VouchedRoster()};
      return LedgersAgree(ledger_, peers_, own, cluster_, are_enough) && !merging_;
    };
    // An origin that is silent may have answered with a commit that no other has, unless etcd never
    // had one.
    if (is_current && agree(MostHaveVouched)) {
      Release({}, before_survey);
    } else if (peers_.AllAreUp() && store_->MostStillRun(processes, stop) &&
               agree(AllHaveVouched)) {
      Release({}, [&](const Waiter& waiter) { return waiter.asked < began; });
    }
  }
}

bool Catalog::SurveyFoundNoNews() const {
  return surveyed_.revision && *surveyed_.revision <= read_through_ &&
         std::ranges::all_of(surveyed_.processes,
                             [&](const std::string& process) LACUNA_REQUIRES(mutex_) {
                               return std::ranges::count(vouched_.processes, process) > 0;
                             });
}

void Catalog::Answer(const Status& status, const std::function<bool(const Waiter&)>& which) {
  {
    const MutexLock lock(mutex_);
    if (status && !health_) spdlog::info("the catalog is up to date");
    if (!status && health_) spdlog::warn("{}", status.error().message);
    health_ = status;
  }
  Release(status, which);
}

void Catalog::Release(const Status& status, const std::function<bool(const Waiter&)>& which) {
  std::vector<Waiter> answered;
  {
    const MutexLock lock(mutex_);
    for (Waiter& waiter : std::exchange(waiters_, {})) {
      (which(waiter) ? answered : waiters_).push_back(std::move(waiter));
    }
  }
  for (const Waiter& waiter : answered) waiter.done(status);
}

Status Catalog::health() const {
  const MutexLock lock(mutex_);
  return health_;
}

std::vector<std::string> Catalog::awaited() const {
  const MutexLock lock(mutex_);
  return awaited_;
}

std::vector<net::CatalogMemberStatus> Catalog::members() const {
  const MutexLock lock(mutex_);
  return surveyed_.members;
}

void Catalog::Survey(const std::stop_token& stop) {
  // A steady pace could fall into step with a member's stalls.
  for (bool noted = true; !peers_.lone();
       SleepFor(noted ? Jitter(kSurveyInterval) : kRetryPause, stop)) {
    const Deadline began = Clock::now();
    const CatalogStore::Condition condition = store_->Survey(stop);
    if (stop.stop_requested()) return;
    full_ = condition.full;
    {
      const MutexLock lock(mutex_);
      surveyed_ = condition;
      survey_began_ = began;
    }
    noted = full_ || NoteProcesses(condition.processes).ok();
    // A new session has to be checked against the ledgers. Slow is better than stopped.
    if (noted && health() && peers_.MostAreUp()) store_->LeaveSlowMembers(stop);
  }
}

// They were running before a read that this origin trusts, so they serve the same catalog.
Status Catalog::NoteProcesses(const std::vector<std::string>& processes) {
  const auto with_them = [&] {
    const MutexLock lock(mutex_);
    std::pair change(vouched_, vouched_);
    std::vector<std::string>& all = change.second.processes;
    for (const std::string& process : processes) {
      if (std::ranges::count(all, process) == 0) all.push_back(process);
    }
    all.erase(all.begin(), all.end() - std::min(all.size(), kProcessesMax));
    return change;
  };
  if (const auto [from, to] = with_them(); from == to) return {};
  LACUNA_ASSIGN(const StoreSession session, Begin());
  const auto [from, to] = with_them();
  return from == to ? Status() : Swap(session, Change().Set(from, to)).status();
}

Status Catalog::ReadOnce() {
  const MutexLock changing(changing_);
  if (recovery_wanted_.exchange(false)) followed_ = {};
  MutexLock reading(reading_);
  LACUNA_ASSIGN(const CatalogStore::Position position, store_->Probe());
  if (position.session == followed_.session) {
    LACUNA_ASSIGN(const bool agrees, Follow(position));
    if (agrees) return {};
  }
  reading.unlock();
  followed_ = {};
  return Check(position.session);
}

// Copies the catalog's changes into the ledger, and says whether the catalog has all of that.
Result<bool> Catalog::Follow(const CatalogStore::Position& position) {
  LACUNA_CHECK(position.session != StoreSession::kNone && position.session == trusted_);
  const Deadline began = Clock::now();
  const bool search = began >= next_search_ && !ledger_.current();
  if (position.revision <= followed_.revision && !search) return true;
  const StoreSession session = position.session;
  std::optional<std::vector<Entry>> writes;
  if (!search) {
    LACUNA_ASSIGN(writes, store_->Changes(session, followed_.revision, position.revision));
  }
  LACUNA_ASSIGN(Contents catalog,
                writes ? Decode(*writes) : ReadContents(*store_, session, ledger_.known()));
  if (catalog.released && !catalog.whole) {
    LACUNA_ASSIGN(catalog, ReadContents(*store_, session, ledger_.known()));
  }
  merging_ = true;
  const Status merged = MergeCatalog(ledger_, peers_, *store_, session, catalog);
  merging_ = false;
  LACUNA_TRY(merged);
  if (search) next_search_ = After(kSearchPause + (kSearchRestRatio * (Clock::now() - began)));
  const auto has_ours = [&](const auto& table) {
    return Covers(table.second, ledger_.Of(table.first).state());
  };
  const bool agrees = catalog.whole ? catalog.summary.Covers(ledger_.Summarize())
                                    : std::ranges::all_of(catalog.summary.tables, has_ours);
  catalog.revision = std::max(catalog.revision, position.revision);
  if (agrees) NoteRead(catalog);
  return agrees;
}

void Catalog::NoteRead(const Contents& catalog) {
  followed_.revision = catalog.revision;
  if (ledger_.current()) ledger_.MarkWhole();
  const MutexLock lock(mutex_);
  read_through_ = catalog.revision;
  vouched_roster_.Merge(catalog.summary.roster);
  if (catalog.vouched) vouched_ = *catalog.vouched;
}

// A ledger that lacks a table's records may lack commits that this origin once stored.
Roster Catalog::VouchedRoster() const {
  MutexLock lock(mutex_);
  Roster roster = vouched_roster_;
  lock.unlock();
  if (!ledger_.current()) roster = {};
  return roster;
}

Recovery Catalog::NewRecovery(StoreSession session) {
  return {{*store_, ledger_, peers_, reading_}, session, VouchedRoster()};
}

Status Catalog::Check(StoreSession session) {
  const uint64_t cluster = store_->cluster();
  const auto note_catalog = [&](bool vouched) {
    return peers_.lone() ? true : ledger_.NoteCatalog(cluster, vouched);
  };
  LACUNA_ASSIGN(const bool has_stayed, note_catalog(/*vouched=*/false));
  cluster_ = cluster;
  Recovery recovery = NewRecovery(session);
  const Status checked = recovery.Run(!has_stayed);
  versions_restored_ += recovery.versions_restored();
  {
    const MutexLock lock(mutex_);
    awaited_ = recovery.awaited();
  }
  // Another member may have run without a break.
  if (!recovery.awaited().empty()) store_->MoveOn();
  LACUNA_TRY(checked);
  LACUNA_TRY(note_catalog(/*vouched=*/true));
  if (!peers_.lone() && !ledger_.roster().seats.contains(peers_.self())) {
    LACUNA_TRY(Join(session));
  }
  if (ledger_.roster().With(Standing::kForgotten).contains(peers_.self())) {
    spdlog::warn("the tier has forgotten {0}; `lacuna cluster retire --undo {0}` takes it in again",
                 peers_.self());
  }
  peers_.SetRoster(ledger_.roster());  // Testify() may have set it too, out of order.
  NoteRead(recovery.catalog());
  followed_.session = session;
  trusted_ = session;
  return {};
}

// Tries once. Majorities of two rosters in a row always meet, so the roster changes one seat at a
// time, and only once a majority has it as it is.
Status Catalog::Join(StoreSession session) {
  // A member counts as a witness, so it must first have on disk all that the others have. If that
  // leaves a table's records out, its ledger proves no more than an empty one.
  for (const History& history : ledger_.All()) {
    if (history.lack() != nullptr && !history.lack()->on_no_member) return history.current();
  }
  if (ledger_.current()) ledger_.MarkWhole();
  LACUNA_TRY(ledger_.Flush());
  const Roster from = ledger_.roster();
  if (const Status known = GatherWitnesses({.roster = from}, {}); !known) {
    return Fail(Code::kUnavailable, known.error().reason,
                "this origin can't join yet: {}; start them, or `lacuna cluster forget` those that "
                "are gone for good",
                known.error().message);
  }
  LACUNA_ASSIGN(const Roster to, WithNewSeat(from, peers_.self(), peers_.labels()));
  LACUNA_ASSIGN(const bool joined, Swap(session, Change().Set(from, to)));
  if (!joined) {
    return Fail(Code::kUnavailable, Reason::kCatalogBusy, "the list of origins is changing");
  }
  ledger_.Apply({{.roster = to}});
  peers_.SetRoster(to);
  spdlog::info("joined the tier as {}", peers_.self());
  return {};
}

Result<format::Token> Catalog::Resolve(const format::Token& keep, const AreWhole& are_whole) {
  LACUNA_ASSIGN(const StoreSession session, Begin());
  if (full_) return CatalogFull();  // The ledger would be left ahead of the catalog.
  MutexLock changing(changing_);
  followed_ = {};
  LACUNA_ASSIGN(format::Token head, NewRecovery(session).Resolve(keep, are_whole));
  changing.unlock();
  AwaitCheck();
  LACUNA_TRY(Confirm({head.table, head.number, head.root}));
  return head;
}

Status Catalog::Stage(const std::string& table, const std::vector<Record>& records) {
  const MutexLock changing(changing_);
  return ledger_.Of(table).state().head > 0 ? Status() : ledger_.Stage(table, records);
}

Status Catalog::Import(const Summary& summary) {
  for (int attempt = 0; attempt < kImportAttempts; ++attempt) {
    LACUNA_ASSIGN(const StoreSession session, Begin());
    MutexLock changing(changing_);
    followed_ = {};
    LACUNA_ASSIGN(const bool imported, NewRecovery(session).Import(summary));
    changing.unlock();
    AwaitCheck();
    if (imported) return {};
  }
  return Fail(Code::kOverloaded, Reason::kCatalogBusy, "the catalog keeps changing; try again");
}

Result<StoreSession> Catalog::Begin() {
  LACUNA_TRY(Refresh());
  return trusted_.load();
}

Result<Catalog::Snapshot> Catalog::Read(const std::string& table) {
  LACUNA_ASSIGN(const StoreSession session, Begin());
  return Snapshot{session, ledger_.Of(table).state()};
}

Result<bool> Catalog::Swap(StoreSession session, const Change& change) {
  Result<bool> swapped = store_->Swap(session, change.transaction());
  if (!swapped && swapped.error().reason == Reason::kCatalogFull) full_ = true;
  return swapped;
}

Result<bool> Catalog::Holds(StoreSession session, const Change& change) {
  const Entry& entry = change.transaction().writes.front();
  LACUNA_ASSIGN(const auto scanned, store_->Scan(session, entry.key, entry.key + '\0'));
  return !scanned.entries.empty() && scanned.entries.front().value == entry.value;
}

LedgerReply Catalog::Testify(const LedgerRequest& request) {
  // A reply from the catalog that was lost may still be on its way into the ledger.
  std::unique_lock reading(reading_, std::defer_lock);
  if (request.restoring) reading.lock();
  // Lost changes may add up to a roster whose majorities don't meet those of the one before.
  if (request.restoring && !ledger_.roster().Covers(*request.restoring)) {
    ledger_.Apply({{.roster = *request.restoring}});
    peers_.SetRoster(ledger_.roster());
    recovery_wanted_ = true;
  }
  // Read first: the summary then has all that made them so.
  LedgerReply reply{.instance = peers_.instance(),
                    .whole = ledger_.whole(),
                    .vouched = VouchedRoster(),
                    .catalog = cluster_.load()};
  if (request.fingerprint == ledger_.fingerprint()) {
    reply.summary = {.roster = ledger_.roster(),
                     .settled_ms = ledger_.settled_ms(),
                     .accepted_ms = ledger_.accepted_ms()};
  } else {
    reply.summary = ledger_.Summarize();
  }
  reply.time_ms = WallMicros() / 1000;
  return reply;
}

Status Catalog::Reached(const Mark& mark) {
  LACUNA_TRY(Refresh());
  const History history = ledger_.Of(mark.table);
  LACUNA_TRY(history.current());
  LACUNA_ASSIGN(const bool contained, history.Contains({mark.number, mark.root}));
  if (contained && history.state().rivals.empty() &&
      history.state().retention.revision >= mark.retention_revision &&
      ledger_.roster().Covers(mark.roster) && ledger_.settled_ms() >= mark.settled_ms &&
      ledger_.accepted_ms() >= mark.accepted_ms &&
      ledger_.TagOf(mark.tag).revision >= mark.tag_revision) {
    return {};
  }
  return Unavailable("it lost a change as that was made");
}

Status Catalog::Witness(const Mark& mark) {
  LACUNA_TRY(Reached(mark));
  return ledger_.Flush();
}

Status Catalog::GatherWitnesses(const Mark& mark, const Status& own) {
  const std::set<std::string> voters = ledger_.roster().With(Standing::kActive);
  const size_t needed =
      mark.table.empty() ? Majority(voters.size()) : WitnessesNeeded(voters.size());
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
  if (witnesses.size() >= needed) return {};
  return Fail(Code::kUnavailable, Reason::kTooFewLedgers,
              "only {} of the {} origins needed stored the {} ({})", witnesses.size(), needed,
              mark.table.empty() ? "catalog's latest change" : "commit record", cause);
}

Status Catalog::Confirm(const Mark& mark) {
  if (peers_.lone()) return Witness(mark);
  for (int attempt = 0; attempt < kConfirmAttempts; ++attempt) {
    const StoreSession session = trusted_;
    LACUNA_TRY(GatherWitnesses(mark, Witness(mark)));
    // If the catalog was lost meanwhile, it may have been vouched for without what they stored.
    LACUNA_TRY(Reached(mark));
    if (session == trusted_) return {};
  }
  return Unavailable("the link to it keeps changing");
}

Status Catalog::SetStanding(const StandingRequest& request) {
  for (int attempt = 0; attempt < kRosterAttempts; ++attempt) {
    // As in Join(). But without a majority, the operator's word that an origin is gone must do.
    Status known = health();
    if (known) known = Refresh();
    const Roster confirmed = ledger_.roster();
    if (known) known = Confirm({.roster = confirmed});
    if (!known && request.standing != Standing::kForgotten)
      return Unavailable(known.error().message);

    const MutexLock changing(changing_);  // Or a check could end the session meanwhile.
    const auto position = store_->Probe();
    if (!position) return Unavailable(position.error().message);
    LACUNA_ASSIGN(const Contents catalog, ReadContents(*store_, position->session));
    Roster to = catalog.summary.roster;
    to.Merge(ledger_.roster());
    if (known && to != confirmed) continue;
    LACUNA_ASSIGN(const bool changes, Reseat(request, peers_, known.ok(), to));
    if (!changes) return {};
    LACUNA_ASSIGN(const bool swapped,
                  Swap(position->session, Change().Set(catalog.summary.roster, to)));
    if (swapped) return {};
  }
  return Unavailable("the list of origins keeps changing; try again");
}

}  // namespace lacuna::origin
