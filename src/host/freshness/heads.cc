#include "host/freshness/heads.h"

#include <algorithm>
#include <utility>

#include "base/text.h"

namespace lacuna::host {
namespace {

// For questions whose answer only improves a refusal.
constexpr Duration kBestEffortTimeout = std::chrono::seconds(1);
// Past this many versions, running the query again is cheaper than following parents.
constexpr uint64_t kParentsFollowedMax = 64;

// Whether an origin gave this error as its answer, as opposed to giving none.
bool IsAnswer(const Error& error) {
  // A server that can't prove that it is an origin has said nothing.
  if (error.reason == "wrong_role" || error.reason == "bad_certificate") return false;
  return error.code == Code::kNotFound || error.code == Code::kDenied ||
         error.code == Code::kCancelled;
}

Error Unconfirmed(std::string_view what, const Error& cause) {
  return Fail(Code::kStale, "latest_unconfirmed",
              "no origin confirmed {} within {} ({}); try again, or name a version", what,
              FormatDuration(kConfirmTimeout), cause.message);
}

Error OffTheFloor(std::string_view reason, const format::Token& floor, std::string_view finding) {
  return Fail(Code::kStale, reason,
              "this host has answered from {}, but {}; if the origins were meant to go back, run "
              "`lacuna accept-history {}`",
              floor.ToString(), finding, floor.table);
}

Status CheckAgainstFloor(const net::HeadReply& reply, const mirror::Head& floor) {
  const format::Token& head = reply.head.token;
  if (head == floor.token) return {};
  if (reply.head.uuid != floor.uuid) {
    return OffTheFloor("table_replaced", floor.token,
                       "the origins now have another table of that name");
  }
  if (head.number < floor.token.number) {
    return OffTheFloor("head_behind", floor.token,
                       std::format("the origins' latest is only version {}", head.number));
  }
  if (head.number == floor.token.number || !reply.descends) {
    return OffTheFloor("history_diverged", floor.token,
                       std::format("the origins' version {} does not come from it", head.number));
  }
  return {};
}

Error Expired(const format::Token& token) {
  return Fail(Code::kStale, kVersionExpired,
              "{} has expired, and this host does not hold all that the query needs; choose a "
              "version from `lacuna log {}`",
              token.ToString(), token.table);
}

Status CheckServed(const format::Token& token, const net::Version& version) {
  if (version.token != token) {
    return Fail(Code::kNotFound, net::reason::kNoSuchVersion,
                "the origins have no {}; their version {} is {}", token.ToString(), token.number,
                version.token.ToString());
  }
  if (version.expired) return Expired(token);
  return {};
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

Result<Pinned> Heads::PinLatest(const std::string& table, const net::Limit& limit) {
  if (!format::CheckTableName(table).ok()) return NoSuchTable(table, limit.stop);
  // The floor is read before the question is sent, so a true head can't be below it.
  LACUNA_ASSIGN(const std::optional<mirror::Head> floor, mirror_.floor().Get(table));
  LACUNA_ASSIGN(const net::Version head, AskHead(table, floor, limit));
  const Clock::time_point confirmed_at = Clock::now();

  Pinned pinned{.token = head.token, .latest = true};
  if (floor) pinned.floor = floor->token;
  LACUNA_ASSIGN(pinned.root, LoadRoot(head.token, limit.stop));

  const std::scoped_lock lock(heard_mutex_);
  Heard& heard = heard_[table];
  if (!heard.latest || heard.latest->number <= head.token.number) {
    heard.latest = head.token;
    heard.confirmed_at = confirmed_at;
  }
  return pinned;
}

std::shared_ptr<const format::Root> Heads::FloorRoot(const std::string& table) const {
  const auto floor = FloorOf(table);
  return floor.ok() && *floor ? mirror_.GetRoot(table, (*floor)->root) : nullptr;
}

Result<net::Version> Heads::AskHead(const std::string& table,
                                    const std::optional<mirror::Head>& floor,
                                    const net::Limit& limit) {
  const auto reply = tier_.Latest(table, floor ? std::optional(floor->token) : std::nullopt, limit);
  if (!reply.ok()) {
    if (!IsAnswer(reply.error())) {
      return Unconfirmed(std::format("the latest version of {}", table), reply.error());
    }
    if (reply.error().code != Code::kNotFound) return reply.error();
    if (!floor) return NoSuchTable(table, limit.stop);
    return OffTheFloor("head_behind", floor->token, "the origins no longer have that table");
  }
  if (reply->head.token.table != table) {
    return Fail(Code::kStale, "latest_unconfirmed",
                "asked for the latest version of {}, an origin named {}; check its log", table,
                reply->head.token.ToString());
  }
  if (floor) {
    LACUNA_TRY(CheckAgainstFloor(*reply, *floor));
  }
  return reply->head;
}

Result<Pinned> Heads::PinNamed(const format::VersionName& name, const net::Limit& limit) {
  std::optional<format::Token> token = name.token();
  if (!token) token = mirror_.Recall(name.table, name.number);
  const bool number_is_new = !token;
  if (number_is_new) {
    LACUNA_ASSIGN(token, AskNumber(name, limit));
  } else if (mirror_.GetRoot(name.table, token->root) == nullptr) {
    // Origins also store the roots of commits that never happened.
    LACUNA_TRY(CheckStillServed(*token, limit.stop));
  }
  LACUNA_ASSIGN(auto root, LoadRoot(*token, limit.stop));
  if (number_is_new) {
    // After a new history was accepted, a root can be held without its number.
    LACUNA_TRY(mirror_.PutRoot(*root));
  }

  const std::scoped_lock lock(heard_mutex_);
  std::optional<format::Token>& named = heard_[name.table].named;
  if (!named || named->number < token->number) named = token;
  return Pinned{.token = *token, .root = std::move(root)};
}

Result<format::Token> Heads::AskNumber(const format::VersionName& name, const net::Limit& limit) {
  const Result<net::Version> version = tier_.Resolve(name.table, name.number, limit);
  if (version.ok()) {
    if (version->expired) return Expired(version->token);
    return version->token;
  }
  const Error& error = version.error();
  if (error.reason == net::reason::kNoSuchTable) return NoSuchTable(name.table, limit.stop);
  if (IsAnswer(error)) return error;
  return Fail(Code::kMissing, kOriginsUnreachable,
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
    return Fail(Code::kNotFound, net::reason::kNoSuchVersion,
                "{} has the hash of version {}; copy the token again", token.ToString(),
                root->number);
  }
  return root;
}

Result<std::vector<std::string>> Heads::ListTables(const net::Limit& limit) {
  const Result<net::TableList> list = tier_.Tables(limit);
  if (!list.ok()) {
    return IsAnswer(list.error()) ? list.error() : Unconfirmed("the list of tables", list.error());
  }
  std::vector<std::string> names;
  for (const net::Version& head : list->heads) names.push_back(head.token.table);
  return names;
}

Error Heads::NoSuchTable(const std::string& table, const std::stop_token& stop) {
  const auto names = ListTables({After(kBestEffortTimeout), stop});
  const std::string hint = names.ok() ? DidYouMean(table, *names) : "";
  return Fail(Code::kNotFound, net::reason::kNoSuchTable, "there is no table '{}'{}", table,
              hint.empty() ? "; SHOW TABLES lists them" : hint);
}

Status Heads::CheckStillServed(const format::Token& token, const std::stop_token& stop) {
  const Result<net::Version> version =
      tier_.Resolve(token.table, token.number, {After(kBestEffortTimeout), stop});
  if (!version.ok()) return IsAnswer(version.error()) ? version.status() : Status();
  return CheckServed(token, *version);
}

Error Heads::Diagnose(const format::Token& token, Error error, const std::stop_token& stop) {
  const bool all_answered = error.reason == net::reason::kNotHere;
  if (!all_answered && error.reason != kOriginsUnreachable && error.reason != kHoldersDown) {
    return error;
  }
  // Reporting a loss is worth waiting out an election. A host that is offline should not wait.
  const Deadline deadline = After(all_answered ? kConfirmTimeout : kBestEffortTimeout);
  const Result<net::Version> version = tier_.Resolve(token.table, token.number, {deadline, stop});
  if (version.ok()) {
    if (const Status served = CheckServed(token, *version); !served.ok()) return served.error();
    if (!all_answered && tier_.AnyOriginDown()) error.reason = kHoldersDown;
    return error;
  }
  if (IsAnswer(version.error())) return version.error();
  if (!all_answered) return error;
  return Fail(Code::kMissing, kOriginsUnreachable,
              "the origins lack part of {}, and none could say whether it has expired ({}); try "
              "again when the catalog is back",
              token.ToString(), version.error().message);
}

Result<uint64_t> Heads::Release(std::vector<Pinned> heads, const std::stop_token& stop) {
  std::vector<mirror::Head> floors;
  floors.reserve(heads.size());
  for (const Pinned& head : heads) floors.push_back({head.token, head.root->uuid, WallMicros()});

  // An origin vouched for each head against the floor as it was. Other queries may have moved
  // that since, and the head must descend from where it is now.
  std::unique_lock lock(release_mutex_);
  for (size_t i = 0; i < heads.size();) {
    Pinned& head = heads[i];
    LACUNA_ASSIGN(const std::optional<format::Token> floor, FloorOf(head.token.table));
    if (floor == head.floor || floor == head.token) {
      ++i;
      continue;
    }
    lock.unlock();
    if (!floor || !Descends(head, *floor, stop)) {
      return Fail(Code::kStale, kOvertaken,
                  "newer versions of {} kept overtaking this query; name a version, which can't be "
                  "overtaken",
                  head.token.table);
    }
    head.floor = floor;
    lock.lock();
    i = 0;
  }
  return mirror_.floor().Release(floors);
}

Result<std::optional<format::Token>> Heads::FloorOf(const std::string& table) const {
  LACUNA_ASSIGN(const std::optional<mirror::Head> floor, mirror_.floor().Get(table));
  return floor ? std::optional(floor->token) : std::nullopt;
}

bool Heads::Descends(const Pinned& head, const format::Token& ancestor,
                     const std::stop_token& stop) {
  if (head.token.number <= ancestor.number) return false;
  if (head.token.number - ancestor.number > kParentsFollowedMax) return false;
  std::shared_ptr<const format::Root> root = head.root;
  while (root->parent && root->number - 1 > ancestor.number) {
    auto parent = LoadRoot({root->table, root->number - 1, *root->parent}, stop);
    if (!parent.ok()) return false;
    root = std::move(*parent);
  }
  return root->parent == ancestor.root;
}

Result<std::optional<format::Token>> Heads::AcceptHistory(const std::string& table,
                                                          const std::stop_token& stop) {
  LACUNA_TRY(format::CheckTableName(table));
  const Result<net::Version> head = AskHead(table, std::nullopt, {After(kConfirmTimeout), stop});

  const std::scoped_lock lock(release_mutex_, heard_mutex_);
  if (!head.ok()) {
    const auto floor = FloorOf(table);
    const bool table_is_gone = head.error().code == Code::kNotFound && floor.ok() && *floor;
    if (!table_is_gone) return head.error();
  }
  // Numbers go first: a crash after that leaves the old floor, and the command can be repeated.
  LACUNA_TRY(mirror_.ForgetNumbers(table));
  LACUNA_TRY(mirror_.floor().AcceptLoss());
  LACUNA_TRY(mirror_.floor().Forget(table));
  heard_.erase(table);
  if (!head.ok()) return std::nullopt;
  const mirror::Head floor{head->token, head->uuid, WallMicros()};
  LACUNA_TRY(mirror_.floor().Release({&floor, 1}));
  return head->token;
}

std::optional<Heads::Confirmed> Heads::LastConfirmed(const std::string& table) const {
  {
    const std::scoped_lock lock(heard_mutex_);
    const auto heard = heard_.find(table);
    if (heard != heard_.end() && heard->second.latest) {
      return Confirmed{*heard->second.latest, Clock::now() - heard->second.confirmed_at};
    }
  }
  const auto floor = mirror_.floor().Get(table);
  if (!floor.ok() || !*floor) return std::nullopt;
  const int64_t age_us = std::max<int64_t>(0, WallMicros() - (*floor)->released_unix_us);
  return Confirmed{(*floor)->token, std::chrono::microseconds(age_us)};
}

std::optional<format::Token> Heads::NewestKnown(const std::string& table) const {
  std::optional<format::Token> newest;
  if (const auto confirmed = LastConfirmed(table)) newest = confirmed->token;
  const std::scoped_lock lock(heard_mutex_);
  const auto heard = heard_.find(table);
  if (heard == heard_.end() || !heard->second.named) return newest;
  return newest && newest->number >= heard->second.named->number ? newest : heard->second.named;
}

Result<format::Root> Heads::Newest(const std::string& table) {
  const std::optional<format::Token> token = NewestKnown(table);
  if (!token) {
    return Fail(Code::kNotFound, net::reason::kNoSuchVersion,
                "this host knows no version of {}; query it first", table);
  }
  return filler_.Root(*token, stopping_.get_token());
}

Result<std::vector<format::PagePtr>> Heads::Pages(const std::string& table,
                                                  std::span<const Digest> ids) {
  return filler_.Pages(table, ids, stopping_.get_token());
}

Result<std::vector<format::FooterPtr>> Heads::Footers(const std::string& table,
                                                      std::span<const format::FileEntry> files) {
  return filler_.Footers(table, files, stopping_.get_token());
}

}  // namespace lacuna::host
