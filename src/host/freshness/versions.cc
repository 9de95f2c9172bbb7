#include "host/freshness/versions.h"

#include <algorithm>
#include <utility>

#include "base/parallel.h"
#include "base/text.h"
#include "format/instant.h"
#include "format/new_table.h"

namespace lacuna::host {
namespace {

constexpr size_t kVersionsAskedAtOnceMax = 64;

// Which failure is the query's. "Missing" says that the versions are acceptable, so it yields to
// any other.
Status DecidingFailure(const std::vector<Status>& outcomes) {
  const auto rank = [](const Status& outcome) {
    if (outcome.ok()) return 0;
    return outcome.error().code == Code::kMissing ? 1 : 2;
  };
  return *std::ranges::max_element(outcomes, {}, rank);
}

Status CheckCanBeTag(const std::string& name) {
  if (format::CheckTagName(name).ok()) return {};
  if (format::LooksLikeInstant(name)) return format::ParseInstant(name).status();
  return Fail(Code::kInvalid, Reason::kBadVersion,
              "'{}' is not a version: give TABLE@NUMBER, a token, a tag, a time or a pin's name",
              Printable(name));
}

Holds::NumbersByTable NumbersOf(std::span<const Pinned> heads) {
  Holds::NumbersByTable numbers;
  for (const Pinned& head : heads) numbers[head.token.table] = head.token.number;
  return numbers;
}

}  // namespace

size_t Hindsight::TableCount() const {
  size_t count = latest.size();
  for (const auto& [name, used] : pins) count += used.tables.size();
  return count;
}

void Hindsight::TakeOlderChoices() {
  for (auto& [name, used] : pins) used.tried += used.may_fall_back ? 1 : 0;
}

Versions::Versions(Heads& heads, const NamedVersions& named, Hindsight& hindsight,
                   std::stop_token stop)
    : heads_(heads),
      named_(named),
      stop_(std::move(stop)),
      pins_(heads, stop_),
      hindsight_(hindsight),
      tables_foreseen_(hindsight.TableCount()),
      waited_(std::exchange(hindsight.silence, {})) {
  if (hindsight.read_last > 0) return;  // It has the same choices, which still lack as much.
  for (auto& [name, used] : hindsight.pins) used.may_fall_back = false;
}

Result<std::vector<std::string>> Versions::ListTables() {
  const std::optional<format::VersionName>& at = named_.for_others;
  const std::string tag = at ? at->tag : "";
  const auto listed = [](const std::set<std::string>& tables) {
    return std::vector(tables.begin(), tables.end());
  };
  const MutexLock lock(mutex_);
  LACUNA_TRY(AwaitLocked(Standing::kVouched));
  if (const Hindsight::UsedPin* used = FindPinLocked(tag)) return listed(used->pin.Tables());
  std::set<std::string> remembered;
  if (!tag.empty()) {
    LACUNA_TRY(CheckCanBeTag(tag));
    remembered = pins_.Recall(tag).Tables();
  }
  const auto ask = [&](const net::Limit& limit) {
    return heads_.inquiries().ListTables(limit, at);
  };
  const Clock::time_point start = Clock::now();
  auto names = remembered.empty() ? ask({start + kConfirmTimeout - waited_, stop_})
                                  : heads_.brief_asks().Ask(stop_, ask);
  waited_ += Clock::now() - start;
  if (names.ok() || remembered.empty() || names.error().code == Code::kNotFound) return names;
  return listed(remembered);
}

Result<std::vector<Pinned>> Versions::Pin(std::span<const std::string> names) {
  const MutexLock lock(mutex_);
  LACUNA_CHECK(!answering_);
  std::vector<Wanted> named;
  bool ask_latest = false;
  for (const std::string& key : names) {
    if (pinned_.contains(key)) continue;
    if (key.find('@') != std::string::npos) {
      LACUNA_ASSIGN(format::VersionName name, format::VersionName::Parse(key));
      named.push_back({key, std::move(name)});
    } else if (std::optional<format::VersionName> name = named_.For(key)) {
      named.push_back({key, *std::move(name)});
    } else {
      hindsight_.latest.insert(key);
      ask_latest = ask_latest || !moment_.contains(key);
    }
  }

  LACUNA_TRY(AwaitLocked(ask_latest || !named.empty() ? Standing::kVouched : Standing::kAssumed));
  LACUNA_TRY(ChooseFromPinsLocked(named));
  const Clock::time_point start = Clock::now();
  const net::Limit limit{start + kConfirmTimeout - waited_, stop_};
  if (std::exchange(may_guess_, false) && ask_latest && named.empty()) {
    LACUNA_TRY(GuessLatestLocked(limit));
  } else {
    const Status status = PinAllLocked(named, ask_latest, limit);
    waited_ += Clock::now() - start;
    LACUNA_TRY(status);
  }
  LACUNA_TRY(CheckFallbacksLocked());
  std::vector<Pinned> versions;
  versions.reserve(names.size());
  for (const std::string& key : names) {
    if (moment_.contains(key)) pinned_.emplace(key, moment_.at(key));
    versions.push_back(pinned_.at(key));
  }
  return versions;
}

Status Versions::PinAllLocked(std::span<const Wanted> named, bool ask_latest,
                              const net::Limit& limit) {
  std::vector<Pinned> found(named.size());
  std::vector<Status> outcomes(named.size() + (ask_latest ? 1 : 0));
  // The caller holds the lock on behalf of all that run this.
  const auto pin = [&](size_t i) LACUNA_UNCHECKED -> Status {
    if (i == named.size()) return PinLatestLocked(limit);
    LACUNA_ASSIGN(found[i], heads_.resolver().Pin(named[i].name, limit, named[i].remembered));
    return {};
  };
  const auto task = [&](size_t i) { return outcomes[i] = pin(i); };
  if (!ParallelFor(outcomes.size(), kVersionsAskedAtOnceMax, task).ok()) {
    for (size_t i = 0; i < named.size(); ++i) {
      if (!outcomes[i].ok()) NoteLackingLocked(named[i].name.table);
    }
    return DecidingFailure(outcomes);
  }
  for (size_t i = 0; i < named.size(); ++i) pinned_.emplace(named[i].key, std::move(found[i]));
  return {};
}

Result<std::vector<Pinned>> Versions::AskLatestLocked(const net::Limit& limit, Duration hold,
                                                      std::span<const format::Token> ancestors) {
  const std::vector<std::string> tables(hindsight_.latest.begin(), hindsight_.latest.end());
  if (hold == Duration::zero()) return heads_.PinLatest(tables, limit, &hindsight_.names_in_sql);
  // Until the reply comes, any version above a floor may be newer than this query's.
  Holds::NumbersByTable floors;
  for (const std::string& table : tables) {
    LACUNA_ASSIGN(const std::optional<format::Token> floor, heads_.releases().FloorOf(table));
    floors[table] = floor ? floor->number : 0;
  }
  hold_.Set(std::move(floors), hold);
  Result<std::vector<Pinned>> heads =
      heads_.PinLatest(tables, limit, &hindsight_.names_in_sql, ancestors);
  hold_.Set(heads.ok() ? NumbersOf(*heads) : Holds::NumbersByTable(), hold);
  return heads;
}

// A table that is met late is asked for together with the earlier ones. If those are still the
// latest, all are from this second moment.
Status Versions::PinLatestLocked(const net::Limit& limit) {
  Result<std::vector<Pinned>> heads = AskLatestLocked(limit, hindsight_.hold);
  if (!heads.ok()) {
    latest_expired_ = heads.error().reason == Reason::kVersionExpired;
    return heads.error();
  }
  for (Pinned& head : *heads) {
    const std::string table = head.token.table;
    if (pinned_.contains(table) && pinned_.at(table).token != head.token) {
      return Fail(Code::kStale, Reason::kOvertaken,
                  "{} changed while the query was planned; run it again", table);
    }
    moment_[table] = std::move(head);
  }
  return {};
}

void Versions::AllowGuess() {
  const MutexLock lock(mutex_);
  may_guess_ = pinned_.empty() && hindsight_.hold == Duration::zero();
}

Status Versions::GuessLatestLocked(const net::Limit& limit) {
  std::vector<std::string> tables(hindsight_.latest.begin(), hindsight_.latest.end());
  if (!hindsight_.check || hindsight_.check->tables() != tables) {
    hindsight_.check =
        std::make_unique<HeadCheck>(heads_, std::move(tables), hindsight_.names_in_sql, limit);
  }
  return guess_ended_ = AdoptLocked(hindsight_.check->Guess(futile_));
}

Result<Standing> Versions::Await(Standing least) {
  const MutexLock lock(mutex_);
  return AwaitLocked(least);
}

Result<Standing> Versions::AwaitLocked(Standing least) {
  // An announcement may show that the guess is wrong, long before anyone can vouch.
  for (const Standing next : {std::min(least, Standing::kAnnounced), least}) {
    if (guess_) guess_ended_ = AdoptLocked(hindsight_.check->Await(next));
  }
  LACUNA_TRY(guess_ended_);
  return guess_ ? guess_->standing : Standing::kVouched;
}

// What was pinned on a guess is replaced by what is now known of the same versions, or is dropped.
Status Versions::AdoptLocked(Result<HeadCheck::Outlook> outlook) {
  guess_wrong_ = outlook.ok() && guess_ && !guess_->SameVersions(*outlook);
  guess_.reset();
  waited_ = std::max(waited_, hindsight_.check->took());
  if (guess_wrong_ || !outlook.ok()) {
    pinned_.clear();
    moment_.clear();
    if (!outlook.ok()) {
      latest_expired_ = outlook.error().reason == Reason::kVersionExpired;
      return outlook.error();
    }
    return Fail(Code::kStale, Reason::kOvertaken,
                "the query was planned for another version; run it again");
  }
  for (const Pinned& head : outlook->heads) {
    moment_[head.token.table] = head;
    if (pinned_.contains(head.token.table)) pinned_[head.token.table] = head;
  }
  if (outlook->standing != Standing::kVouched) guess_ = *std::move(outlook);
  return {};
}

Hindsight::UsedPin* Versions::FindPinLocked(const std::string& name) {
  if (name.empty()) return nullptr;
  if (!hindsight_.pins.contains(name)) {
    if (pins_.Recall(name).fetches.empty()) return nullptr;
    const Clock::time_point start = Clock::now();
    const PinAndTag& found = hindsight_.pins[name].pin = pins_.Find(name);
    if (!found.tag_known) waited_ += Clock::now() - start;
  }
  return &hindsight_.pins.at(name);
}

Status Versions::CheckNameLocked(Wanted& wanted) {
  const format::VersionName& name = wanted.name;
  if (name.tag.empty()) return {};
  if (const Hindsight::UsedPin* used = FindPinLocked(name.tag)) {
    LACUNA_TRY(pins_.CheckNamesOneOwner(name.tag));
    LACUNA_TRY(pins_.CheckSpellingsAgree(name.tag, name.table));
    const std::string own = format::FoldCase(named_.user.PinName(name.tag));
    const bool has_login = name.tag.find('/') != std::string::npos;
    if (!has_login && own != name.tag && !pins_.Recall(own).fetches.empty()) {
      return Fail(Code::kInvalid, Reason::kNameConflict,
                  "you and the host's owner each have a pin named '{}'; give '{}' for yours, or a "
                  "token from `lacuna status` for the owner's",
                  Printable(name.tag), Printable(own));
    }
    if (used->pin.Tables().contains(name.table)) return {};
    return Fail(
        Code::kNotFound, Reason::kNoSuchVersion,
        "the pin '{}' has no version of '{}'; add one with `lacuna fetch --pin`, or name one",
        Printable(name.tag), name.table);
  }
  const TokensByTable tagged = pins_.Recall(name.tag).tagged;
  if (tagged.contains(name.table)) wanted.remembered = tagged.at(name.table);
  return CheckCanBeTag(name.tag);
}

// Replaces each name of a pin by a token. All the tables that are wanted of one pin are chosen
// together, so one that is met late may change the choice for the earlier ones.
Status Versions::ChooseFromPinsLocked(std::span<Wanted> named) {
  std::map<std::string, TokensByTable> chosen;
  for (Wanted& wanted : named) {
    LACUNA_TRY(CheckNameLocked(wanted));
    if (!hindsight_.pins.contains(wanted.name.tag)) continue;
    hindsight_.pins.at(wanted.name.tag).tables.insert(wanted.name.table);
    chosen.try_emplace(wanted.name.tag);
  }
  for (auto& [name, choice] : chosen) {
    const Hindsight::UsedPin& used = hindsight_.pins.at(name);
    const size_t tried = used.tried;
    LACUNA_ASSIGN(const std::vector<TokensByTable> choices,
                  used.pin.Choices(used.tables, tried + 2));
    choice = choices[std::min(tried, choices.size() - 1)];
    if (choices.size() > tried + 1) pins_with_more_.insert(name);
    for (const auto& [table, token] : choices[std::min(tried + 1, choices.size() - 1)]) {
      if (token != choice.at(table)) fallbacks_.push_back(token);
    }
    for (const auto& [table, token] : choice) {
      if (token != choices.front().at(table)) fallen_to_.push_back(token);
    }
    for (const auto& [table, token] : from_pins_[name]) {
      if (choice.at(table) == token) continue;
      return Fail(Code::kStale, Reason::kOvertaken,
                  "the query was planned for another of the pin's versions of {}; run it again",
                  table);
    }
  }
  for (Wanted& wanted : named) {
    if (!chosen.contains(wanted.name.tag)) continue;
    const format::Token& token = chosen.at(wanted.name.tag).at(wanted.name.table);
    from_pins_[wanted.name.tag].emplace(token.table, token);
    wanted.name = {token.table, token.number, token.root};
  }
  return {};
}

// The run before may have failed before it had pinned the versions that the SQL names.
Status Versions::CheckFallbacksLocked() const {
  for (const auto& [key, pinned] : pinned_) {
    const size_t at = key.find('@');
    if (at == std::string::npos || hindsight_.pins.contains(key.substr(at + 1))) continue;
    if (std::ranges::count(fallen_to_, pinned.token) == 0) continue;
    return Fail(Code::kMissing, Reason::kChunkAbsent,
                "the pin's later version of {} can't be read, and the query already names {}; see "
                "`lacuna status`, and fetch into the pin again",
                pinned.token.table, pinned.token.ToString());
  }
  return {};
}

Status Versions::CheckMayFetch(const std::string& table) {
  const MutexLock lock(mutex_);
  for (const auto& [key, pinned] : pinned_) {
    if (pinned.token.table != table || moment_.contains(key)) continue;
    if (checked_for_expiry_.insert(key).second) {
      LACUNA_TRY(heads_.inquiries().CheckStillServed(pinned.token, stop_));
    }
  }
  return {};
}

bool Versions::HasOlderChoices() const {
  const MutexLock lock(mutex_);
  return !pins_with_more_.empty();
}

void Versions::NoteLacking(const std::string& table) {
  const MutexLock lock(mutex_);
  NoteLackingLocked(table);
}

void Versions::NoteLackingLocked(const std::string& table) {
  for (const std::string& name : pins_with_more_) {
    if (from_pins_[name].contains(table)) hindsight_.pins.at(name).may_fall_back = true;
  }
}

void Versions::NoteOnlyMarks(const std::string& key) {
  const MutexLock lock(mutex_);
  checked_for_expiry_.insert(key);
}

void Versions::NoteBetween(format::Token token) {
  const MutexLock lock(mutex_);
  between_.push_back(std::move(token));
}

Error Versions::Diagnose(Error error) {
  const MutexLock lock(mutex_);
  for (const auto& [table, pinned] : pinned_) {
    Error cause = heads_.inquiries().Diagnose(pinned.token, error, stop_);
    if (cause.reason == Reason::kVersionExpired) {
      latest_expired_ = latest_expired_ || pinned.latest;
      return cause;
    }
    if (cause.code == Code::kMissing) error = std::move(cause);
  }
  // Versions expire oldest first, but for those that are kept.
  std::ranges::sort(between_, {}, &format::Token::number);
  for (const format::Token& token : between_) {
    error = heads_.inquiries().Diagnose(token, error, stop_);
  }
  // Every origin has answered, and no version has expired.
  return error.reason == Reason::kNotHere ? WithContext("the data is lost", std::move(error))
                                          : error;
}

void Versions::AwaitOlderAnswers() {
  MutexLock lock(mutex_);
  if (std::exchange(had_turn_, true)) return;
  const std::vector<Pinned> heads = ToReleaseLocked();
  const Duration hold = std::max(hindsight_.hold, kHoldToFirstByte);
  lock.unlock();
  std::vector<format::Token> bound;
  for (const Pinned& head : heads) {
    bound.push_back(head.token);
    bound.insert(bound.end(), head.partners.begin(), head.partners.end());
  }
  hold_.Set(NumbersOf(heads), hold);
  hold_.AwaitOthers(bound, stop_);
}

Result<Json> Versions::Release() {
  const MutexLock lock(mutex_);
  LACUNA_TRY(AwaitLocked(Standing::kVouched));
  const std::vector<Pinned> latest = ToReleaseLocked();
  Json releases = Json::object();
  LACUNA_TRY(CheckUnusedNamesLocked());
  if (!latest.empty()) {
    LACUNA_ASSIGN(const uint64_t sequence, ReleaseLocked(latest));
    for (const Pinned& pinned : latest) releases[pinned.token.table] = sequence;
  }
  return releases;
}

Result<uint64_t> Versions::ReleaseLocked(const std::vector<Pinned>& heads) {
  Result<uint64_t> sequence = heads_.releases().Release(heads, stop_);
  versions_behind_ = 0;
  if (sequence.ok()) return sequence;
  for (const Pinned& head : heads) {
    versions_behind_ = std::max(versions_behind_, heads_.releases().Lead(head.token));
  }
  return sequence;
}

Result<std::vector<Pinned>> Versions::FindNewer() {
  const MutexLock lock(mutex_);
  std::vector<Pinned> changed;
  if (versions_behind_ == 0) return changed;
  std::vector<format::Token> read;
  for (const Pinned& pinned : LatestLocked()) read.push_back(pinned.token);
  auto heads = AskLatestLocked({After(kConfirmTimeout), stop_}, kBriefHold, read);
  if (!heads.ok()) {
    if (heads.error().reason == Reason::kLatestUnconfirmed) return heads.error();
    return changed;
  }
  for (const Pinned& head : *heads) {
    const std::string& table = head.token.table;
    if (!pinned_.contains(table) || pinned_.at(table).token == head.token) continue;
    // The query may have compared the two versions, as rows_since does, with no scan of either.
    const bool has_another = std::ranges::any_of(pinned_, [&](const auto& entry) {
      return entry.second.token.table == table && entry.first != table;
    });
    if (has_another || !format::SameTable(*pinned_.at(table).root, *head.root)) {
      return std::vector<Pinned>();
    }
    changed.push_back(head);
  }
  newer_ = *std::move(heads);
  return changed;
}

std::vector<std::string> Versions::MoveOn() {
  const MutexLock lock(mutex_);
  std::vector<std::string> tables;
  for (const Pinned& head : std::exchange(newer_, {})) {
    moment_[head.token.table] = head;
    if (pinned_.contains(head.token.table)) pinned_[tables.emplace_back(head.token.table)] = head;
  }
  had_turn_ = false;
  return tables;
}

// A version that is read at the start is a named one, so it moves no floor.
std::vector<Pinned> Versions::ToReleaseLocked() const {
  return named_.others_at_start ? std::vector<Pinned>() : LatestLocked();
}

std::vector<Pinned> Versions::LatestLocked() const {
  std::vector<Pinned> latest;
  for (const auto& [table, pinned] : pinned_) {
    if (pinned.latest) latest.push_back(pinned);
  }
  return latest;
}

bool Versions::ReadsLatest() const {
  const MutexLock lock(mutex_);
  return !LatestLocked().empty();
}

std::vector<format::Token> Versions::Latest() const {
  const MutexLock lock(mutex_);
  std::vector<format::Token> tokens;
  for (const Pinned& pinned : LatestLocked()) tokens.push_back(pinned.token);
  return tokens;
}

Status Versions::BeginAnswer() {
  const MutexLock lock(mutex_);
  if (const std::vector<Pinned> latest = ToReleaseLocked(); !latest.empty()) {
    LACUNA_TRY(ReleaseLocked(latest));
  }
  hold_.Set({}, {});
  answering_ = true;
  return {};
}

Status Versions::CheckUnusedNames() {
  const MutexLock lock(mutex_);
  return CheckUnusedNamesLocked();
}

// A version may be named for a table that the query does not read. But with a mistyped table, as
// in "tick@3", the user would be given the latest without noticing. Tokens are never typed.
Status Versions::CheckUnusedNamesLocked() {
  if (LatestLocked().empty()) return {};
  for (const auto& [table, name] : named_.by_table) {
    if (pinned_.contains(table) || name.root) continue;
    Wanted wanted{table, name};
    LACUNA_TRY(CheckNameLocked(wanted));
    if (hindsight_.pins.contains(name.tag)) continue;
    const Result<Pinned> unused =
        heads_.resolver().Pin(name, {After(kConfirmTimeout), stop_}, wanted.remembered);
    if (unused.ok() || unused.error().code != Code::kNotFound) continue;
    if (unused.error().reason == Reason::kNoSuchTable || !name.tag.empty()) {
      return unused.error();
    }
  }
  return {};
}

Versions::Findings Versions::findings() const {
  const MutexLock lock(mutex_);
  // A pin also has the versions that its SQL named, as where rows_since starts. Falling back on one
  // of those would compare it with itself.
  const bool falls_on_named =
      std::ranges::any_of(pinned_, [&](const auto& entry) LACUNA_REQUIRES(mutex_) {
        return std::ranges::count(fallbacks_, entry.second.token) > 0;
      });
  const bool may_fall_back = std::ranges::any_of(
      hindsight_.pins, [](const auto& used) { return used.second.may_fall_back; });
  return {.versions_behind = versions_behind_,
          .answering = answering_,
          .guess_wrong = guess_wrong_,
          .latest_expired = latest_expired_,
          .met_more_tables = tables_foreseen_ > 0 && hindsight_.TableCount() > tables_foreseen_,
          .pin_has_more = may_fall_back && !falls_on_named};
}

Json Versions::Tokens() const {
  const MutexLock lock(mutex_);
  Json tokens = Json::object();
  for (const auto& [key, pinned] : pinned_) {
    const format::Token& token = pinned.token;
    const auto rivals = [&](const auto& other) {
      return other.second.token.table == token.table && other.second.token != token;
    };
    const auto plain = pinned_.find(token.table);
    const bool is_plain = plain != pinned_.end() && plain->second.token == token;
    const bool by_table = is_plain || std::ranges::none_of(pinned_, rivals);
    tokens[by_table ? token.table : std::format("{}@{}", token.table, token.number)] =
        token.ToString();
  }
  return tokens;
}

std::vector<std::vector<Pinned>> Versions::Groups() const {
  const MutexLock lock(mutex_);
  std::map<std::string, std::vector<Pinned>> by_suffix;
  for (const auto& [key, pinned] : pinned_) {
    const std::string suffix = key.substr(pinned.token.table.size());
    // Equal numbers of two tables have nothing to do with each other.
    const bool is_number = suffix.find_first_not_of("0123456789", 1) == std::string::npos;
    by_suffix[!suffix.empty() && is_number ? key : suffix].push_back(pinned);
  }
  std::vector<std::vector<Pinned>> groups;
  groups.reserve(by_suffix.size());
  for (auto& [suffix, group] : by_suffix) groups.push_back(std::move(group));
  return groups;
}

TokensByTable Versions::NamedBy(const std::string& name) const {
  const MutexLock lock(mutex_);
  TokensByTable tokens;
  for (const auto& [key, pinned] : pinned_) {
    const std::string& table = pinned.token.table;
    if (format::FoldCase(key) == (name.empty() ? table : std::format("{}@{}", table, name))) {
      tokens.emplace(table, pinned.token);
    }
  }
  return tokens;
}

Duration Versions::time_waited() const {
  const MutexLock lock(mutex_);
  return waited_;
}

std::map<std::string, Heard::Confirmed> Versions::LastConfirmed() const {
  const MutexLock lock(mutex_);
  std::map<std::string, Heard::Confirmed> confirmed;
  for (const std::string& table : hindsight_.latest) {
    if (const auto last = heads_.heard().Fallback(table)) confirmed.emplace(table, *last);
  }
  return confirmed;
}

}  // namespace lacuna::host
