// The part of Versions that finds what the names of tags and pins stand for.

#include <algorithm>
#include <utility>

#include "base/text.h"
#include "format/instant.h"
#include "host/freshness/versions.h"

namespace lacuna::host {
namespace {

Status CheckCanBeTag(const std::string& name) {
  if (format::CheckTagName(name).ok()) return {};
  if (format::LooksLikeInstant(name)) return format::ParseInstant(name).status();
  return Fail(Code::kInvalid, Reason::kBadVersion,
              "'{}' is not a version: give TABLE@NUMBER, a token, a tag, a time or a pin's name",
              Printable(name));
}

}  // namespace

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
  auto names = remembered.empty() ? ask(LimitLocked()) : heads_.brief_asks().Ask(stop_, ask);
  waited_ += Clock::now() - start;
  if (names.ok() || remembered.empty() || names.error().code == Code::kNotFound) return names;
  return listed(remembered);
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
    LACUNA_ASSIGN(choice, used.pin.Choose(used.tables));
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

// An earlier fetch may have had the columns that the name's version lacks.
std::string Versions::OlderInPinsLocked() const {
  std::string text;
  for (const auto& [name, read] : from_pins_) {
    TokensByTable older;
    for (const mirror::PinRecord& fetch : hindsight_.pins.at(name).pin.fetches) {
      for (const mirror::PinnedVersion& version : fetch.versions) {
        const auto& [table, number, root] = version.token;
        if (read.contains(table) && number < read.at(table).number && number > older[table].number)
          older[table] = version.token;
      }
    }
    for (const auto& [table, token] : older) {
      text +=
          std::format("\nThe pin '{}' stands for {}@{}. For its version before that, give --at {}",
                      Printable(name), table, read.at(table).number, token.ToString());
    }
  }
  return text;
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

}  // namespace lacuna::host
