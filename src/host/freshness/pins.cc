#include "host/freshness/pins.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>
#include <set>
#include <utility>

#include "base/text.h"

namespace lacuna::host {
namespace {

constexpr uint64_t kVersionsComparedMax = 256;

PinAndTag Gather(std::span<const mirror::PinInfo> pins, const std::string& name) {
  PinAndTag found{name};
  bool disagree = false;
  for (const mirror::PinInfo& pin : pins) {
    const bool is_named = format::FoldCase(pin.name) == name;
    for (const mirror::PinRecord& record : pin.records) {
      if (is_named && record.tag.empty()) found.AddFetch(record);
      if (record.tag != name) continue;
      for (const mirror::PinnedVersion& version : record.versions) {
        const auto known = found.tagged.try_emplace(version.token.table, version.token).first;
        disagree = disagree || known->second != version.token;
      }
    }
  }
  // Release 0.2.0 kept what a tag had meant in a history that was discarded.
  if (disagree) found.tagged.clear();
  return found;
}

std::string_view LoginOf(std::string_view pin) {
  const size_t slash = pin.find('/');
  return slash == std::string_view::npos ? "" : pin.substr(0, slash);
}

Result<mirror::PinRecord> RecordOfTag(const std::string& tag,
                                      const Result<net::HeadsReply>& reply) {
  mirror::PinRecord record{.tag = tag};
  if (!reply.ok() && reply.error().reason == Reason::kNoSuchTag) return record;
  LACUNA_TRY(reply);
  for (const net::HeadsReply::Found& found : reply->tables) {
    if (found.version) record.versions.push_back({found.version->token});
  }
  return record;
}

bool Reads(std::span<const std::vector<Pinned>> groups, const format::Token& version) {
  return std::ranges::count(std::views::join(groups), version, &Pinned::token) > 0;
}

}  // namespace

PinAndTag Pins::Recall(const std::string& name) const {
  return Gather(heads_.mirror().Pins(), name);
}

PinAndTag Pins::Find(const std::string& name) const {
  const Result<mirror::PinRecord> tag = AskTag(name);
  return tag.ok() ? Remember(*tag) : Recall(name);
}

Result<PinAndTag> Pins::Confirm(const std::string& name) const {
  const Result<mirror::PinRecord> tag = RecordOfTag(
      name, heads_.tier().Heads({.all = true, .tag = name}, {After(kConfirmTimeout), stop_}));
  if (tag.ok()) return Remember(*tag);
  return Fail(Code::kStale, Reason::kLatestUnconfirmed,
              "no origin said whether '{}' is a tag ({}); try again, or name a version", name,
              tag.error().message);
}

PinAndTag Pins::Remember(const mirror::PinRecord& tag) const {
  const std::string& name = tag.tag;
  const std::vector<mirror::PinInfo> pins = heads_.mirror().Pins();
  PinAndTag found = Gather(pins, name);
  if (!tag.versions.empty() || !found.tagged.empty()) heads_.resolver().NoteTags({&tag, 1});
  found.tagged.clear();
  found.tag_known = true;
  const std::vector<mirror::PinRecord> learnt = AskLackingPartners(found);
  found.fetches.insert(found.fetches.end(), learnt.begin(), learnt.end());
  found.AddTag(tag);
  for (const mirror::PinInfo& pin : pins) {
    if (format::FoldCase(pin.name) != name) continue;
    AddIfNew(pin, learnt);
  }
  return found;
}

// Release 0.1.2 kept none, nor even which of a pin's tables were fetched together.
std::vector<mirror::PinRecord> Pins::AskLackingPartners(const PinAndTag& pin) const {
  std::set<Digest> known;
  for (const mirror::PinRecord& record : pin.fetches) {
    for (const mirror::PinnedVersion& version : record.versions) {
      if (version.partners) known.insert(version.token.root);
    }
  }
  std::vector<mirror::PinRecord> learnt;
  for (const mirror::PinRecord& record : pin.fetches) {
    for (const mirror::PinnedVersion& lacking : record.versions) {
      if (record.versions.size() < 2 || !known.insert(lacking.token.root).second) continue;
      const Result<net::Version> version = heads_.inquiries().AskBriefly(lacking.token, stop_);
      if (!version.ok() && version.error().code == Code::kUnavailable) return learnt;
      if (!version.ok() || version->token != lacking.token) continue;
      if (auto partners = AskPartners(*version); partners.ok()) {
        learnt.push_back({.versions = {{lacking.token, *std::move(partners)}}});
      }
    }
  }
  return learnt;
}

std::vector<mirror::PinRecord> Pins::RecordsOf(std::span<const std::vector<Pinned>> groups) const {
  std::vector<mirror::PinRecord> records;
  std::set<std::string> tags;
  for (const std::vector<Pinned>& group : groups) {
    mirror::PinRecord& record = records.emplace_back();
    for (const Pinned& pinned : group) {
      auto& partners = record.versions.emplace_back(pinned.token).partners;
      const Result<net::Version> version = heads_.inquiries().AskBriefly(pinned.token, stop_);
      const bool known = version.ok() && version->token == pinned.token;
      if (known) tags.insert(version->tags.begin(), version->tags.end());
      if (pinned.latest) {
        partners.emplace();
        for (const format::Token& one : pinned.partners) partners->emplace(one.table, one.number);
      } else if (known) {
        if (auto asked = AskPartners(*version); asked.ok()) partners = *std::move(asked);
      }
    }
  }
  if (tags.empty()) return records;
  const Result<std::vector<mirror::PinRecord>> all = AskTags();
  if (!all.ok()) return records;
  for (const mirror::PinRecord& tag : *all) {
    if (tags.contains(tag.tag)) records.push_back(tag);
  }
  return records;
}

std::optional<bool> Pins::IsInHistory(const format::Token& version) const {
  const Result<net::Version> theirs =
      heads_.inquiries().AskBriefly(version, stop_, BriefAsks::Stake::kVersion);
  if (theirs.ok()) return theirs->token == version;
  return theirs.error().reason == Reason::kNoSuchVersion ? std::optional(false) : std::nullopt;
}

Status Pins::CheckOneHistory(const PinAndTag& pin,
                             std::span<const std::vector<Pinned>> groups) const {
  TokensByTable highest;
  for (const mirror::PinRecord& record : pin.fetches) {
    for (const mirror::PinnedVersion& version : record.versions) {
      format::Token& known = highest[version.token.table];
      if (version.token.number > known.number) known = version.token;
    }
  }
  for (const Pinned& fetched : std::views::join(groups)) {
    const format::Token& ahead = highest[fetched.token.table];
    if (ahead.number <= fetched.token.number) continue;
    if (fetched.latest || (IsInHistory(ahead) == false && IsInHistory(fetched.token) == true &&
                           !Reads(groups, ahead))) {
      return Fail(Code::kInvalid, Reason::kNameConflict,
                  "the pin '{0}' has {1}, from before the origins went back, and would go on "
                  "reading that in place of {2}; run `lacuna unpin {0}` first, or choose another "
                  "name",
                  Printable(pin.name), ahead.ToString(), fetched.token.ToString());
    }
  }
  return {};
}

bool Pins::LearnTags() const {
  const std::vector<mirror::PinInfo> pins = heads_.mirror().Pins();
  if (pins.empty()) return true;
  Result<std::vector<mirror::PinRecord>> tags = AskTags();
  if (!tags.ok()) return false;
  std::set<std::string> listed;
  for (const mirror::PinRecord& tag : *tags) listed.insert(tag.tag);
  // Only those that were known before the question, since a fetch may have recorded a newer one.
  for (const mirror::PinInfo& pin : pins) {
    for (const mirror::PinRecord& record : pin.records) {
      if (!record.tag.empty() && listed.insert(record.tag).second) tags->emplace_back(record.tag);
    }
  }
  heads_.resolver().NoteTags(*tags);
  return true;
}

Status Pins::CheckOneOwner(const std::string& pin) const {
  for (const mirror::PinInfo& other : heads_.mirror().Pins()) {
    if (LoginOf(other.name) == LoginOf(pin)) continue;
    if (format::FoldCase(other.name) != format::FoldCase(pin)) continue;
    return Fail(Code::kInvalid, Reason::kNameConflict,
                "'{}' and '{}' would be pins of two users, and --at ignores case; pin under "
                "another name, or give a token from `lacuna status`",
                Printable(pin), Printable(other.name));
  }
  return {};
}

Status Pins::CheckSpellingsAgree(const std::string& name, const std::string& table) const {
  std::map<std::string, format::Token> pins = Of(table);
  std::erase_if(pins, [&](const auto& pin) { return format::FoldCase(pin.first) != name; });
  for (const auto& [pin, token] : pins) {
    const auto& [first, its_token] = *pins.begin();
    if (token == its_token) continue;
    return Fail(Code::kInvalid, Reason::kNameConflict,
                "the pin '{}' has {} and '{}' has {}, and --at ignores case; give one of those "
                "tokens, or unpin one",
                Printable(first), its_token.ToString(), Printable(pin), token.ToString());
  }
  return {};
}

Status Pins::CheckNamesOneOwner(const std::string& name) const {
  if (LoginOf(name).empty()) return {};
  for (const mirror::PinInfo& pin : heads_.mirror().Pins()) {
    if (format::FoldCase(pin.name) == name) return CheckOneOwner(pin.name);
  }
  return {};
}

void Pins::AddIfNew(const mirror::PinInfo& pin, std::vector<mirror::PinRecord> records) const {
  std::erase_if(records, [&](const auto& one) { return std::ranges::count(pin.records, one) > 0; });
  if (records.empty()) return;
  // On a full disk the pin can still be read, and this is tried again.
  if (const Status noted = heads_.mirror().AddToPin(pin.name, records); !noted.ok()) {
    spdlog::warn("can't add to the pin '{}': {}", pin.name, noted.error().message);
  }
}

Result<std::vector<mirror::PinRecord>> Pins::AskTags() const {
  const auto ask = [&](const net::Limit& limit) { return heads_.tier().Tags(limit); };
  LACUNA_ASSIGN(const net::TagList all,
                heads_.brief_asks().Ask(stop_, ask, BriefAsks::Stake::kVersion));
  std::vector<mirror::PinRecord> records;
  for (const net::Tag& tag : all.tags) {
    mirror::PinRecord& record = records.emplace_back(tag.name);
    for (const format::Token& token : tag.versions) record.versions.push_back({token});
  }
  return records;
}

Result<mirror::PinRecord> Pins::AskTag(const std::string& tag) const {
  if (!format::CheckTagName(tag).ok()) return mirror::PinRecord{.tag = tag};
  const auto ask = [&](const net::Limit& limit) {
    return heads_.tier().Heads({.all = true, .tag = tag}, limit);
  };
  return RecordOfTag(tag, heads_.brief_asks().Ask(stop_, ask, BriefAsks::Stake::kVersion));
}

// The catalog has the partners only of a table's head.
Result<std::map<std::string, uint64_t>> Pins::AskPartners(const net::Version& version) const {
  LACUNA_ASSIGN(const net::HeadsReply head, AskHeads({.tables = {{version.token.table}}}));
  if (!head.tables.front().version || version.dropped) {
    return Fail(Code::kNotFound, Reason::kTableDropped, "its table has been dropped");
  }
  std::map<std::string, uint64_t> partners;
  for (const net::Version& partner : head.tables.front().partners) {
    uint64_t& number = partners[partner.token.table] = partner.token.number;
    if (partner.time_ms <= version.time_ms) continue;
    LACUNA_ASSIGN(number, AskLastShared(version, partner.token.table));
  }
  return partners;
}

// The number of the table's last version that was committed with `version` or one before it. The
// parts of a commit have one time. Past what one page of history shows, it errs on the high side.
Result<uint64_t> Pins::AskLastShared(const net::Version& version, const std::string& table) const {
  const auto then = AskHeads({.tables = {{table}}, .time_ms = version.time_ms});
  if (!then.ok() && then.error().reason == Reason::kBeforeTableBegan) return 0;
  LACUNA_TRY(then);
  const std::optional<net::Version>& last = then->tables.front().version;
  if (then->tables.front().dropped)
    return Fail(Code::kNotFound, Reason::kTableDropped, "{} has been dropped", table);
  if (!last) return 0;
  LACUNA_ASSIGN(const std::vector<net::Version> ours, AskHistory(version.token));
  LACUNA_ASSIGN(const std::vector<net::Version> theirs, AskHistory(last->token));
  for (const net::Version& other : theirs) {
    const bool unseen = ours.back().token.number > 1 && other.time_ms < ours.back().time_ms;
    if (unseen || std::ranges::count(ours, other.time_ms, &net::Version::time_ms) > 0) {
      return other.token.number;
    }
  }
  return theirs.back().token.number - 1;
}

Result<std::vector<net::Version>> Pins::AskHistory(const format::Token& newest) const {
  return heads_.brief_asks().Ask(stop_, [&](const net::Limit& limit) {
    return heads_.tier().History(newest.table, {newest.number, kVersionsComparedMax}, limit);
  });
}

Result<net::HeadsReply> Pins::AskHeads(const net::HeadsRequest& request) const {
  return heads_.brief_asks().Ask(
      stop_, [&](const net::Limit& limit) { return heads_.tier().Heads(request, limit); });
}

std::map<std::string, format::Token> Pins::Of(const std::string& table) const {
  std::map<std::string, format::Token> pins;
  for (const mirror::PinInfo& pin : heads_.mirror().Pins()) {
    const PinAndTag named = Gather({&pin, 1}, format::FoldCase(pin.name));
    for (const mirror::PinRecord& fetch : named.fetches) {
      for (const mirror::PinnedVersion& version : fetch.versions) {
        if (version.token.table != table) continue;
        format::Token& newest = pins[pin.name];
        if (version.token.number > newest.number) newest = version.token;
      }
    }
  }
  return pins;
}

}  // namespace lacuna::host
