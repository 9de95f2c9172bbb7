#include "host/freshness/heads.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <ctime>
#include <utility>

#include "base/parallel.h"
#include "base/text.h"
#include "host/freshness/preview_columns.h"
#include "net/preview.h"

namespace lacuna::host {
namespace {

// For questions whose answer only improves a refusal.
constexpr Duration kBestEffortTimeout = std::chrono::seconds(1);
constexpr Duration kSettleTimeout = std::chrono::seconds(15);
// Past this many versions, running the query again is cheaper than following parents.
constexpr uint64_t kParentsFollowedMax = 64;
constexpr size_t kRootsLoadedAtOnceMax = 64;
constexpr size_t kResolvedNamesMax = 10'000;

// Whether an origin gave this error as its answer, as opposed to giving none.
bool IsAnswer(const Error& error) {
  // A server that can't prove that it is an origin has said nothing.
  if (error.reason == Reason::kWrongRole || error.reason == Reason::kBadCertificate) return false;
  return error.code == Code::kNotFound || error.code == Code::kDenied ||
         error.code == Code::kStale || error.code == Code::kCancelled;
}

Error Unconfirmed(std::string_view what, const Error& cause) {
  return Fail(Code::kStale, Reason::kLatestUnconfirmed,
              "no origin confirmed {} within {} ({}); try again, or name a version", what,
              FormatDuration(kConfirmTimeout), cause.message);
}

Error Dropped(std::string_view table) {
  return Fail(Code::kNotFound, Reason::kTableDropped,
              "the table '{}' has been dropped; ask its publisher", table);
}

Error OffTheFloor(Reason::Known reason, const format::Token& floor, std::string_view finding) {
  return Fail(
      Code::kStale, reason,
      "this host has seen {} as the latest, but {}; if the origins were meant to go back, run "
      "`lacuna accept-history {}`",
      floor.ToString(), finding, floor.table);
}

Status CheckAgainstFloor(const net::HeadsReply::Found& found, const format::Token& floor) {
  const format::Token& head = found.version->token;
  if (head == floor) return {};
  if (head.number < floor.number) {
    return OffTheFloor(Reason::kHeadBehind, floor,
                       std::format("the origins' latest is only version {}", head.number));
  }
  if (head.number == floor.number || !found.descends) {
    return OffTheFloor(Reason::kHistoryDiverged, floor,
                       std::format("the origins' version {} does not come from it", head.number));
  }
  return {};
}

// Unlike Clock, it goes on while the machine sleeps.
Duration SinceBoot() {
  timespec now{};
  ::clock_gettime(CLOCK_BOOTTIME, &now);
  return std::chrono::seconds(now.tv_sec) + std::chrono::nanoseconds(now.tv_nsec);
}

net::HeadsRequest RequestAt(const format::VersionName& name) {
  return {.time_ms = name.time_ms, .tag = name.time_ms ? std::nullopt : std::optional(name.tag)};
}

// Settling a time takes an origin six steps in the catalog, where a head check takes one. So the
// limit of a head check ends the wait only if a head check fails too.
Result<net::HeadsReply> AskAt(net::Tier& tier, const net::HeadsRequest& request,
                              const net::Limit& limit) {
  Result<net::HeadsReply> reply = tier.Heads(request, limit);
  const bool only_slow = !reply.ok() && request.time_ms && !IsAnswer(reply.error()) &&
                         tier.GetMembership({After(kBestEffortTimeout), limit.stop}).ok() &&
                         tier.Heads({.tables = request.tables, .all = request.all},
                                    {After(kConfirmTimeout), limit.stop})
                             .ok();
  return only_slow ? tier.Heads(request, {After(kSettleTimeout), limit.stop}) : reply;
}

Error Expired(const net::Version& version) {
  const format::Token& token = version.token;
  if (version.dropped) {
    return Fail(Code::kStale, Reason::kVersionExpired,
                "{} is of a table that was dropped, and this host does not hold all that the query "
                "needs",
                token.ToString());
  }
  return Fail(Code::kStale, Reason::kVersionExpired,
              "{} has expired, and this host does not hold all that the query needs; choose a "
              "version from `lacuna log {}`",
              token.ToString(), token.table);
}

Status CheckServed(const format::Token& token, const net::Version& version) {
  if (version.token != token) {
    return Fail(Code::kNotFound, Reason::kNoSuchVersion,
                "the origins have no {}; their version {} is {}", token.ToString(), token.number,
                version.token.ToString());
  }
  if (version.expired) return Expired(version);
  return {};
}

Status CheckServedIfKnown(const format::Token& token, const Result<net::Version>& version) {
  if (version.ok()) return CheckServed(token, *version);
  // An operator has to read a stopped table's histories in order to choose one.
  if (version.error().reason == Reason::kTableConflict) return {};
  return IsAnswer(version.error()) ? version.status() : Status();
}

}  // namespace

Heads::Heads(mirror::Mirror& mirror, net::Tier& tier, fill::Filler& filler)
    : mirror_(mirror), tier_(tier), filler_(filler) {
  mirror_.SetVersionSource(this);
}

Heads::~Heads() {
  Stop();
  mirror_.SetVersionSource(nullptr);
}

Result<std::vector<Pinned>> Heads::PinLatest(std::span<const std::string> tables,
                                             const net::Limit& limit,
                                             const std::vector<std::string>* preview) {
  // The floors are read before the question is sent, so a true head can't be below them.
  net::HeadsRequest request;
  std::vector<std::string> uuids;
  std::map<std::string, int64_t> heeded;
  const Acceptances before{heeded_ms_, accepted_by_user_};
  for (const std::string& table : tables) {
    if (!format::CheckTableName(table).ok()) return NoSuchTable(table, limit.stop);
    heeded[table] = mirror_.floor().Heeded(table);
    LACUNA_ASSIGN(const std::optional<mirror::Head> floor, mirror_.floor().Get(table));
    request.tables.push_back({table, floor ? std::optional(floor->token) : std::nullopt});
    if (preview != nullptr) {
      request.tables.back().preview_since = NewestNumber(table);
      request.tables.back().preview_columns =
          ColumnsToPreview(*preview, Likeliest(table).value_or(Pinned()).root.get());
    }
    uuids.push_back(floor ? floor->uuid : "");
  }
  for (const std::string& table : tables) {
    if (auto least = mirror_.floor().Least(table)) request.tables.push_back({table, least});
  }
  LACUNA_ASSIGN(const net::HeadsReply reply, AskHeads(request, limit));
  const Duration confirmed_at = SinceBoot();
  LACUNA_ASSIGN(
      const bool outdated,
      HeedOperator(reply, std::span(request.tables).first(tables.size()), heeded, limit.stop));
  if (outdated) return PinLatest(tables, limit, preview);
  for (size_t i = 0; i < request.tables.size(); ++i) {
    const std::optional<format::Token>& floor = request.tables[i].floor;
    const std::optional<net::Version>& head = reply.tables[i].version;
    if (i < tables.size() && floor && head && head->uuid != uuids[i]) {
      return OffTheFloor(Reason::kTableReplaced, *floor,
                         "the origins now have another table of that name");
    }
    LACUNA_TRY(CheckHead(reply.tables[i], floor, limit.stop));
  }

  std::vector<Pinned> heads(tables.size());
  std::vector<Pinned*> rootless;
  for (size_t i = 0; i < tables.size(); ++i) {
    const format::Token& token = reply.tables[i].version->token;
    heads[i] = {token, mirror_.GetRoot(token.table, token.root), true, request.tables[i].floor};
    heads[i].accepted_ms = reply.accepted_ms;
    heads[i].acceptances = {std::max(before.heeded_ms, reply.accepted_ms), before.by_user};
    for (const net::Version& partner : reply.tables[i].partners) {
      heads[i].partners.push_back(partner.token);
    }
    if (heads[i].root) {
      LACUNA_TRY(RememberNumber(heads[i]));
    } else {
      rootless.push_back(&heads[i]);
    }
  }
  LACUNA_TRY(ParallelFor(rootless.size(), kRootsLoadedAtOnceMax, [&](size_t i) -> Status {
    LACUNA_ASSIGN(rootless[i]->root, LoadRoot(rootless[i]->token, limit.stop));
    return {};
  }));

  const MutexLock lock(heard_mutex_);
  for (const Pinned& head : heads) {
    Heard& heard = heard_[head.token.table];
    if (heard.latest && heard.latest->number > head.token.number) continue;
    heard.latest = head.token;
    heard.confirmed_at = confirmed_at;
  }
  return heads;
}

// Where there were two histories, a root can be held without its number.
Status Heads::RememberNumber(const Pinned& head) {
  const format::Token& token = head.token;
  {
    const MutexLock lock(heard_mutex_);
    if (std::exchange(heard_[token.table].numbered, token) == token) return {};
  }
  return mirror_.Recall(token.table, token.number) == token ? Status()
                                                            : mirror_.PutRoot(*head.root);
}

uint64_t Heads::NewestNumber(const std::string& table) const {
  return NewestKnown(table).value_or(format::Token()).number;
}

std::optional<Pinned> Heads::Likeliest(const std::string& table) const {
  const std::optional<format::Token> token = NewestKnown(table);
  auto root = token ? mirror_.GetRoot(table, token->root) : nullptr;
  if (!token || !root) return std::nullopt;
  return Pinned{.token = *token, .root = std::move(root)};
}

Result<std::vector<Pinned>> Heads::Announced(std::span<const std::string> tables,
                                             const net::Limit& limit) {
  net::HeadsRequest request{.unvouched = true};
  for (const std::string& table : tables) {
    LACUNA_ASSIGN(const std::optional<format::Token> floor, FloorOf(table));
    request.tables.push_back({table, floor, NewestNumber(table)});
  }

  LACUNA_ASSIGN(const net::HeadsReply reply, tier_.Heads(request, limit));
  std::vector<Pinned> heads;
  for (size_t i = 0; i < tables.size(); ++i) {
    const std::optional<net::Version>& head = reply.tables[i].version;
    if (!head || !reply.tables[i].descends ||
        head->token.number < request.tables[i].preview_since) {
      return Fail(Code::kStale, Reason::kHeadBehind, "an origin is behind on {}", tables[i]);
    }
    LACUNA_ASSIGN(auto root, PeekAtRoot(head->token, limit));
    heads.push_back({.token = head->token, .root = std::move(root)});
  }
  return heads;
}

// A stored root would say what its number means while the host is offline.
Result<std::shared_ptr<const format::Root>> Heads::PeekAtRoot(const format::Token& token,
                                                              const net::Limit& limit) {
  if (auto held = mirror_.GetRoot(token.table, token.root)) return held;
  std::optional<std::string> bytes = tier_.previewed().Find(token.root);
  if (!bytes) {
    const net::BlobId blob{net::BlobKind::kPage, token.root};
    const auto take = [&bytes](size_t /*index*/, std::string fetched) {
      bytes = std::move(fetched);
      return Status();
    };
    LACUNA_TRY(tier_.GetMetadata(token.table, {&blob, 1}, take, limit));
  }
  LACUNA_ASSIGN(format::Root root, format::Root::Parse(bytes.value_or(""), token));
  return std::make_shared<const format::Root>(std::move(root));
}

Result<net::HeadsReply> Heads::AskHeads(const net::HeadsRequest& request, const net::Limit& limit) {
  const Clock::time_point start = Clock::now();
  Result<net::HeadsReply> reply = tier_.Heads(request, limit);
  if (reply.ok()) {
    brief_asks_.NoteAnswer();
    // One slow check says little about the next.
    const Duration took = Clock::now() - start;
    usual_check_time_ = std::min(took, usual_check_time_.load() + (took / 8));
  }
  if (reply.ok() || IsAnswer(reply.error())) return reply;
  const std::string& first = request.tables.front().table;
  const bool several = std::ranges::any_of(
      request.tables, [&](const auto& wanted) { return wanted.table != first; });
  return Unconfirmed(several ? std::format("the latest versions of {} and other tables", first)
                             : std::format("the latest version of {}", first),
                     reply.error());
}

// Each call to accept the origins' history counts once for each table, so that a loss which comes
// after it is refused again. `heeded` is from before the floors were read. The reply is about
// `floors`, and then the bounds that partners set. Returns whether they are out of date.
Result<bool> Heads::HeedOperator(const net::HeadsReply& reply,
                                 std::span<const net::HeadsRequest::Wanted> floors,
                                 const std::map<std::string, int64_t>& heeded,
                                 const std::stop_token& stop) {
  std::vector<std::string> due;
  bool outdated = false;
  std::vector<const net::HeadsRequest::Wanted*> vouched;
  for (const net::HeadsRequest::Wanted& floor : floors) {
    const std::string& table = floor.table;
    if (heeded.at(table) >= reply.accepted_ms) continue;
    const auto bounds = std::span(reply.tables).subspan(floors.size());
    const auto bound = std::ranges::find(bounds, table, &net::HeadsReply::Found::table);
    const bool lost_since = bound != bounds.end() && !bound->descends &&
                            mirror_.floor().LeastSince(table) >= reply.accepted_ms;
    if (lost_since) continue;
    const auto is = [&](const auto& test) {
      return std::ranges::any_of(reply.tables, [&](const net::HeadsReply::Found& found) {
        return found.table == table && test(found);
      });
    };
    const bool off = is([](const auto& found) { return !found.descends; });
    outdated = outdated || off;
    // Another query may have seen to it, and a name that nothing has gets no entry.
    if (mirror_.floor().Heeded(table) >= reply.accepted_ms) continue;
    if (!off) {
      if (is([](const auto& found) { return found.version.has_value(); }))
        vouched.push_back(&floor);
      continue;
    }
    due.push_back(table);
    const auto head = MoveFloorToHead(table, Asker::kOperator, stop);
    if (!head.ok() && head.error().reason != Reason::kNoSuchTable) return head.error();
    spdlog::warn("accepted the origins' history of {}, as their operator asked", table);
  }
  if (due.empty() && vouched.empty()) return outdated;
  const MutexLock releasing(release_mutex_);
  heeded_ms_ = std::max(heeded_ms_.load(), reply.accepted_ms);
  for (const net::HeadsRequest::Wanted* asked : vouched) {
    // A query from before the call may have raised it meanwhile.
    LACUNA_ASSIGN(const std::optional<format::Token> floor, FloorOf(asked->table));
    if (floor == asked->floor) due.push_back(asked->table);
    outdated = outdated || floor != asked->floor;
  }
  if (!due.empty()) LACUNA_TRY(mirror_.floor().NoteHeeded(due, reply.accepted_ms));
  return outdated;
}

// Its release would also bind the tables that were committed with it.
bool Heads::PredatesAcceptanceLocked(const Pinned& head) const {
  const auto accepted_since = [&](const format::Token& token) LACUNA_REQUIRES(release_mutex_) {
    const auto found = accepted_at_.find(token.table);
    return found != accepted_at_.end() && found->second > head.acceptances.by_user;
  };
  return heeded_ms_ > head.acceptances.heeded_ms || accepted_since(head.token) ||
         std::ranges::any_of(head.partners, accepted_since);
}

Status Heads::CheckHead(const net::HeadsReply::Found& found,
                        const std::optional<format::Token>& floor, const std::stop_token& stop) {
  if (found.dropped) return Dropped(found.table);
  if (!floor) return found.version ? Status() : NoSuchTable(found.table, stop);
  if (!found.version) {
    return OffTheFloor(Reason::kHeadBehind, *floor, "the origins no longer have that table");
  }
  Status status = CheckAgainstFloor(found, *floor);
  // What this host has read may be of a history that was discarded.
  if (!status.ok()) LACUNA_TRY(ForgetNumbers(found.table));
  return status;
}

Result<format::Token> Heads::AskTagOrTime(const format::VersionName& name,
                                          std::optional<format::Token> known,
                                          const net::Limit& limit) {
  const std::string text = name.ToString();
  const std::optional<format::Token> of_pins = known;
  MutexLock lock(heard_mutex_);
  if (resolved_.contains(text)) known = resolved_.at(text);
  lock.unlock();
  net::HeadsRequest request = RequestAt(name);
  request.tables.push_back({name.table});
  // It may have been removed or have expired, or be of a history that was discarded.
  const auto ask = [&](const net::Limit& within) { return tier_.Heads(request, within); };
  const Result<net::HeadsReply> reply =
      known ? brief_asks_.Ask(limit.stop, ask, BriefAsks::Stake::kVersion)
            : AskAt(tier_, request, limit);
  // That a table was dropped says nothing of the tag, which still names the others.
  if (reply.ok() ? !reply->tables.front().dropped : reply.error().reason == Reason::kNoSuchTag) {
    const bool names_one = reply.ok() && reply->tables.front().version;
    const auto now = names_one ? std::optional(reply->tables.front().version->token) : std::nullopt;
    if (of_pins && now != of_pins) NoteTags(std::array{mirror::PinRecord{.tag = name.tag}});
    const MutexLock forgetting(heard_mutex_);
    if (now != known) resolved_.erase(text);
  }
  if (!reply.ok()) {
    // A host that is shut out still answers from what it holds.
    if (known && reply.error().code == Code::kDenied) return *known;
    if (IsAnswer(reply.error())) return reply.error();
    if (known) return *known;
    return Fail(Code::kMissing, Reason::kOriginsUnreachable,
                "no origin said which version {} is ({}); try again when one can be reached", text,
                reply.error().message);
  }
  if (reply->tables.front().dropped) return Dropped(name.table);
  const std::optional<net::Version>& version = reply->tables.front().version;
  if (!version) {
    if (name.time_ms) return NoSuchTable(name.table, limit.stop);
    return Fail(Code::kNotFound, Reason::kNoSuchVersion,
                "the tag '{}' names no version of '{}'; name one for that table too", name.tag,
                name.table);
  }
  if (version->expired) return Expired(*version);
  lock.lock();
  if (resolved_.size() == kResolvedNamesMax) resolved_.clear();
  return resolved_[text] = version->token;
}

Result<Pinned> Heads::PinNamed(const format::VersionName& name, const net::Limit& limit,
                               const std::optional<format::Token>& remembered) {
  if (!format::CheckTableName(name.table).ok()) return NoSuchTable(name.table, limit.stop);
  std::optional<format::Token> token = name.token();
  std::optional<format::Token> recalled;
  bool disputed = false;
  if (token) {
    // Origins also store the roots of commits that never happened.
    if (mirror_.GetRoot(name.table, token->root) == nullptr) {
      const Result<net::Version> version =
          AskBriefly(*token, limit.stop, BriefAsks::Stake::kVersion);
      LACUNA_TRY(CheckServedIfKnown(*token, version));
      disputed = !version.ok() && version.error().reason == Reason::kTableConflict;
    }
  } else if (name.number == 0) {
    LACUNA_ASSIGN(token, AskTagOrTime(name, remembered, limit));
  } else {
    recalled = mirror_.Recall(name.table, name.number);
    LACUNA_ASSIGN(token, recalled ? CheckNumber(*recalled, limit) : AskNumber(name, limit));
  }
  LACUNA_ASSIGN(auto root, LoadRoot(*token, limit.stop));
  if (disputed) {
    // Either history may be discarded while this host is offline.
    LACUNA_TRY(ForgetNumbers(name.table));
    return Pinned{.token = *token, .root = std::move(root)};
  }
  if (!name.root && name.number > 0 && token != recalled) {
    // Where there were two histories, a root can be held without its number.
    LACUNA_TRY(mirror_.PutRoot(*root));
  }

  const MutexLock lock(heard_mutex_);
  std::optional<format::Token>& named = heard_[name.table].named;
  if (!named || named->number < token->number) named = token;
  return Pinned{.token = *token, .root = std::move(root)};
}

// A number comes to mean another version when one of two histories is discarded.
Result<format::Token> Heads::CheckNumber(const format::Token& known, const net::Limit& limit) {
  const Result<net::Version> version = AskBriefly(known, limit.stop, BriefAsks::Stake::kVersion);
  const bool in_doubt = version.ok() ? version->token != known
                                     : version.error().reason == Reason::kTableConflict ||
                                           version.error().reason == Reason::kNoSuchVersion;
  if (!in_doubt) return known;
  LACUNA_TRY(ForgetNumbers(known.table));
  return AskNumber({known.table, known.number}, limit);
}

Status Heads::ForgetNumbers(const std::string& table) {
  LACUNA_TRY(mirror_.ForgetNumbers(table));
  const MutexLock lock(heard_mutex_);
  std::erase_if(resolved_, [&](const auto& entry) { return entry.second.table == table; });
  heard_[table].named.reset();
  heard_[table].numbered.reset();
  return {};
}

void Heads::NoteTags(std::span<const mirror::PinRecord> tags) {
  if (const Status noted = mirror_.NoteTags(tags); !noted.ok()) {
    spdlog::warn("can't save what the pins' tags mean: {}", noted.error().message);
  }
}

Status Heads::ForgetTags(const std::string& table) {
  std::vector<mirror::PinRecord> tags;
  const auto of_table = [&](const auto& version) { return version.token.table == table; };
  for (const mirror::PinInfo& pin : mirror_.Pins()) {
    for (const mirror::PinRecord& record : pin.records) {
      if (!record.tag.empty() && std::ranges::any_of(record.versions, of_table)) {
        tags.emplace_back(record.tag);
      }
    }
  }
  LACUNA_TRY(mirror_.NoteTags(tags));
  ++histories_accepted_;
  return {};
}

Result<net::Version> Heads::AskBriefly(const format::Token& token, const std::stop_token& stop,
                                       BriefAsks::Stake stake) {
  const auto ask = [&](const net::Limit& limit) {
    return tier_.Resolve(token.table, token.number, limit);
  };
  return brief_asks_.Ask(stop, ask, stake);
}

Result<format::Token> Heads::AskNumber(const format::VersionName& name, const net::Limit& limit) {
  const Result<net::Version> version = tier_.Resolve(name.table, name.number, limit);
  if (version.ok()) {
    if (version->expired) return Expired(*version);
    return version->token;
  }
  const Error& error = version.error();
  if (error.reason == Reason::kNoSuchTable) return NoSuchTable(name.table, limit.stop);
  if (IsAnswer(error)) return error;
  return Fail(Code::kMissing, Reason::kOriginsUnreachable,
              "this host has never read {}, and no origin said which version that is ({}); try "
              "again when one can be reached",
              name.ToString(), error.message);
}

Result<std::shared_ptr<const format::Root>> Heads::LoadRoot(const format::Token& token,
                                                            const std::stop_token& stop) {
  std::shared_ptr<const format::Root> root = mirror_.GetRoot(token.table, token.root);
  if (root == nullptr) {
    Result<format::Root> fetched = filler_.Root(token, stop);
    if (!fetched.ok()) return Diagnose(token, fetched.error(), stop);
    root = std::make_shared<const format::Root>(std::move(*fetched));
  }
  if (root->number != token.number) {
    return Fail(Code::kNotFound, Reason::kNoSuchVersion,
                "{} has the hash of version {}; copy the token again", token.ToString(),
                root->number);
  }
  return root;
}

Result<std::vector<std::string>> Heads::ListTables(const net::Limit& limit,
                                                   const std::optional<format::VersionName>& at) {
  const auto failure = [](const Error& error) {
    return IsAnswer(error) ? error : Unconfirmed("the list of tables", error);
  };
  std::vector<std::string> names;
  if (at) {
    net::HeadsRequest request = RequestAt(*at);
    request.all = true;
    const Result<net::HeadsReply> reply = AskAt(tier_, request, limit);
    if (!reply.ok()) return failure(reply.error());
    for (const net::HeadsReply::Found& found : reply->tables) names.push_back(found.table);
  } else {
    const Result<net::TableList> list = tier_.Tables(limit);
    if (!list.ok()) return failure(list.error());
    for (const net::Version& head : list->heads) names.push_back(head.token.table);
  }
  return names;
}

Error Heads::NoSuchTable(const std::string& table, const std::stop_token& stop) {
  const auto names = ListTables({After(kBestEffortTimeout), stop});
  const std::string hint = names.ok() ? DidYouMean(table, *names) : "";
  return Fail(Code::kNotFound, Reason::kNoSuchTable, "there is no table '{}'{}", table,
              hint.empty() ? "; SHOW TABLES lists them" : hint);
}

Status Heads::CheckStillServed(const format::Token& token, const std::stop_token& stop) {
  return CheckServedIfKnown(token, AskBriefly(token, stop));
}

Status Heads::CheckOnline(const std::stop_token& stop) {
  const Result<net::Membership> reply = tier_.GetMembership({.stop = stop});
  if (reply.ok() || reply.error().code == Code::kOverloaded) return {};
  if (IsAnswer(reply.error())) return reply.error();
  return Fail(
      Code::kMissing, Reason::kOriginsUnreachable,
      "this host does not hold all that the query needs, and no origin can be reached ({}); "
      "try again when one can",
      reply.error().message);
}

bool Heads::SeemsOnline(const std::stop_token& stop) {
  const auto ask = [&](const net::Limit& limit) { return tier_.GetMembership(limit); };
  const Result<net::Membership> reply = brief_asks_.Ask(stop, ask, BriefAsks::Stake::kVersion);
  return reply.ok() || reply.error().code == Code::kOverloaded;
}

Error Heads::Diagnose(const format::Token& token, Error error, const std::stop_token& stop) {
  const bool all_answered = error.reason == Reason::kNotHere;
  if (!all_answered && error.reason != Reason::kOriginsUnreachable &&
      error.reason != Reason::kHoldersDown) {
    return error;
  }
  // Reporting a loss is worth waiting out an election. A host that is offline should not wait.
  const Deadline deadline = After(all_answered ? kConfirmTimeout : kBestEffortTimeout);
  const Result<net::Version> version = tier_.Resolve(token.table, token.number, {deadline, stop});
  if (version.ok()) {
    if (const Status served = CheckServed(token, *version); !served.ok()) return served.error();
    if (!all_answered && tier_.AnyOriginDown()) error.reason = Reason::kHoldersDown;
    return error;
  }
  if (IsAnswer(version.error())) return version.error();
  if (!all_answered) return error;
  return Fail(Code::kMissing, Reason::kOriginsUnreachable,
              "the origins lack part of {}, and none could say whether it has expired ({}); try "
              "again when the catalog is back",
              token.ToString(), version.error().message);
}

Result<uint64_t> Heads::Release(std::vector<Pinned> heads, const std::stop_token& stop) {
  MutexLock lock(release_mutex_);
  LACUNA_TRY(CatchUpLocked(heads, true, lock, stop));
  std::vector<mirror::Head> floors;
  std::vector<format::Token> partners;
  int64_t accepted_ms = 0;
  for (const Pinned& head : heads) {
    accepted_ms = std::max(accepted_ms, head.accepted_ms);
    const bool below_floor = head.floor && head.floor->number > head.token.number;
    if (!below_floor) floors.push_back({head.token, head.root->uuid, WallMicros()});
    partners.insert(partners.end(), head.partners.begin(), head.partners.end());
  }
  LACUNA_ASSIGN(const uint64_t sequence, mirror_.floor().Release(floors, partners, accepted_ms));
  for (const Pinned& head : heads) partners.push_back(head.token);
  for (const format::Token& token : partners) {
    const auto answered = answered_.find(token.table);
    if (answered != answered_.end()) answered->second = std::max(answered->second, token.number);
  }
  return sequence;
}

Status Heads::Announce(Pinned head, const std::stop_token& stop) {
  std::vector<Pinned> heads = {std::move(head)};
  MutexLock lock(release_mutex_);
  LACUNA_TRY(CatchUpLocked(heads, false, lock, stop));
  const Pinned& caught_up = heads.front();
  const std::string& table = caught_up.token.table;
  // An answer may have raised the floor to this very head since its check.
  LACUNA_ASSIGN(const std::optional<format::Token> before, FloorOf(table));
  const std::optional<format::Token> least = mirror_.floor().Least(table);
  answered_.try_emplace(table, std::max(least ? least->number : 0, before ? before->number : 0));
  const mirror::Head floor{caught_up.token, caught_up.root->uuid, WallMicros()};
  return mirror_.floor().Release({&floor, 1}).status();
}

// An origin vouched for each head against the floor as it was. Other calls may have moved that
// since, and the head must be on one line with where it is now.
Status Heads::CatchUpLocked(std::vector<Pinned>& heads, bool answering, MutexLock& lock,
                            const std::stop_token& stop) LACUNA_UNCHECKED {
  for (size_t i = 0; i < heads.size();) {
    Pinned& head = heads[i];
    if (PredatesAcceptanceLocked(head)) {
      return Fail(Code::kStale, Reason::kOvertaken,
                  "the origins' history of {} was accepted while this query ran; run it again",
                  head.token.table);
    }
    LACUNA_ASSIGN(const std::optional<format::Token> floor, FloorOf(head.token.table));
    const bool below = floor && floor->number > head.token.number;
    const bool may_answer = !below || (answering && OnlyAnnouncedPastLocked(head.token));
    if (may_answer && (floor == head.floor || floor == head.token)) {
      ++i;
      continue;
    }
    lock.unlock();
    if (!may_answer || !floor ||
        !(below ? Descends(*floor, head.token, stop) : Descends(head.token, *floor, stop))) {
      return Fail(Code::kStale, Reason::kOvertaken,
                  "newer versions of {} kept overtaking this query; name a version, which can't be "
                  "overtaken",
                  head.token.table);
    }
    head.floor = floor;
    lock.lock();
    i = 0;
  }
  return {};
}

bool Heads::OnlyAnnouncedPastLocked(const format::Token& head) const {
  const auto answered = answered_.find(head.table);
  return answered != answered_.end() && answered->second <= head.number;
}

Result<std::optional<format::Token>> Heads::FloorOf(const std::string& table) const {
  LACUNA_ASSIGN(const std::optional<mirror::Head> floor, mirror_.floor().Get(table));
  return floor ? std::optional(floor->token) : std::nullopt;
}

bool Heads::Descends(format::Token version, const format::Token& ancestor,
                     const std::stop_token& stop) {
  if (version.number <= ancestor.number) return false;
  if (version.number - ancestor.number > kParentsFollowedMax) return false;
  while (version.number > ancestor.number) {
    const auto root = LoadRoot(version, stop);
    if (!root.ok()) return false;
    const std::optional<Digest>& parent = (*root)->parent;
    if (!parent) return false;
    version = {version.table, version.number - 1, *parent};
  }
  return version == ancestor;
}

Result<std::optional<format::Token>> Heads::AcceptHistory(const std::string& table,
                                                          const std::stop_token& stop) {
  LACUNA_TRY(format::CheckTableName(table));
  return MoveFloorToHead(table, Asker::kUser, stop);
}

Result<std::optional<format::Token>> Heads::MoveFloorToHead(const std::string& table, Asker asker,
                                                            const std::stop_token& stop) {
  LACUNA_ASSIGN(const net::HeadsReply reply,
                AskHeads({.tables = {{table}}}, {After(kConfirmTimeout), stop}));
  const std::optional<net::Version>& head = reply.tables.front().version;
  const auto before = FloorOf(table);
  if (!head && !(before.ok() && *before) && !mirror_.floor().Least(table)) {
    return NoSuchTable(table, stop);
  }

  tell_(table);
  const MutexLock releasing(release_mutex_);
  const MutexLock lock(heard_mutex_);
  resolved_.clear();
  heeded_ms_ = std::max(heeded_ms_.load(), reply.accepted_ms);
  if (asker == Asker::kUser) accepted_at_[table] = ++accepted_by_user_;
  // Names go first: a crash after that leaves the old floor, and the command can be repeated.
  LACUNA_TRY(mirror_.ForgetNumbers(table));
  LACUNA_TRY(ForgetTags(table));
  LACUNA_TRY(mirror_.floor().AcceptLoss());
  LACUNA_TRY(mirror_.floor().Forget(table, reply.accepted_ms));
  heard_.erase(table);
  answered_.erase(table);
  if (!head) return std::nullopt;
  const mirror::Head floor{head->token, head->uuid, WallMicros()};
  std::vector<format::Token> partners;
  for (const net::Version& partner : reply.tables.front().partners) {
    partners.push_back(partner.token);
  }
  LACUNA_TRY(mirror_.floor().Release({&floor, 1}, partners, reply.accepted_ms));
  return head->token;
}

std::optional<Heads::Confirmed> Heads::LastConfirmed(const std::string& table) const {
  {
    const MutexLock lock(heard_mutex_);
    const auto heard = heard_.find(table);
    if (heard != heard_.end() && heard->second.latest) {
      return Confirmed{*heard->second.latest, SinceBoot() - heard->second.confirmed_at};
    }
  }
  const auto floor = mirror_.floor().Get(table);
  if (!floor.ok() || !*floor) return std::nullopt;
  const int64_t age_us = std::max<int64_t>(0, WallMicros() - (*floor)->released_unix_us);
  return Confirmed{(*floor)->token, std::chrono::microseconds(age_us)};
}

std::optional<Heads::Confirmed> Heads::Fallback(const std::string& table) const {
  std::optional<Confirmed> confirmed = LastConfirmed(table);
  const std::optional<format::Token> least = mirror_.floor().Least(table);
  if (confirmed && least && least->number > confirmed->token.number) confirmed->token = *least;
  return confirmed;
}

std::optional<format::Token> Heads::NewestKnown(const std::string& table) const {
  std::optional<format::Token> newest;
  if (const auto confirmed = LastConfirmed(table)) newest = confirmed->token;
  const MutexLock lock(heard_mutex_);
  const auto heard = heard_.find(table);
  if (heard == heard_.end() || !heard->second.named) return newest;
  return newest && newest->number >= heard->second.named->number ? newest : heard->second.named;
}

Result<format::Root> Heads::Newest(const std::string& table) {
  const std::optional<format::Token> token = NewestKnown(table);
  if (!token) {
    return Fail(Code::kNotFound, Reason::kNoSuchVersion,
                "this host knows no version of {}; query it first", table);
  }
  return filler_.Root(*token, stopping_.get_token());
}

Result<std::vector<format::PagePtr>> Heads::Pages(const std::string& table,
                                                  std::span<const Digest> ids) {
  return filler_.Pages(table, ids, stopping_.get_token());
}

Result<std::vector<format::FooterPtr>> Heads::Footers(const std::string& table,
                                                      std::span<const format::FileEntry> files,
                                                      std::span<const std::string> columns) {
  return filler_.Footers(table, files, columns, stopping_.get_token());
}

}  // namespace lacuna::host
