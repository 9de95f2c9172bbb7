#include "host/freshness/pin_choice.h"

#include <algorithm>
#include <optional>
#include <utility>

#include "base/text.h"

namespace lacuna::host {
namespace {

// All that the records say of one version.
struct Candidate {
  format::Token token;
  std::set<size_t> records;
  // Those of them that are a tag, or a fetch that knew the partners and so chose to do without.
  std::set<size_t> deliberate;
  std::optional<std::map<std::string, uint64_t>> partners;
  bool is_tagged = false;  // The tag of the pin's name chose it, and not the fetch's user.
  bool is_chosen = false;  // As in any of the records.

  // Whether `other` is known to have its table's part of every commit that this has a part of.
  bool GoesWith(const Candidate& other) const {
    if (partners) {
      const auto least = partners->find(other.token.table);
      if (least == partners->end() || other.token.number >= least->second) return true;
      if (is_tagged != other.is_tagged && !is_chosen && !other.is_chosen) return false;
    }
    return std::ranges::any_of(partners ? deliberate : records,
                               [&](size_t one) { return other.records.contains(one); });
  }
};

// For each table, its versions, the newest first.
using Candidates = std::vector<std::vector<Candidate>>;

std::vector<Candidate> CandidatesOf(const std::vector<mirror::PinRecord>& records,
                                    const std::string& table) {
  std::vector<Candidate> found;
  std::map<Digest, size_t> places;
  for (size_t record = 0; record < records.size(); ++record) {
    for (const mirror::PinnedVersion& version : records[record].versions) {
      if (version.token.table != table) continue;
      const auto [place, is_new] = places.try_emplace(version.token.root, found.size());
      if (is_new) found.push_back({version.token});
      Candidate& candidate = found[place->second];
      candidate.records.insert(record);
      candidate.is_chosen = candidate.is_chosen || version.is_chosen;
      if (version.partners || !records[record].tag.empty()) candidate.deliberate.insert(record);
      if (!candidate.partners) candidate.partners = version.partners;
    }
  }
  std::ranges::stable_sort(found, std::greater(), [](auto& one) { return one.token.number; });
  return found;
}

// Starts from the record's versions, and the newest of the tables that it lacks. A version whose
// partner is missing can only give way to an older one.
std::optional<TokensByTable> NewestFrom(const Candidates& tables, std::optional<size_t> record) {
  std::vector<size_t> chosen;
  for (const std::vector<Candidate>& versions : tables) {
    const auto own = std::ranges::find_if(
        versions, [&](const Candidate& one) { return record && one.records.contains(*record); });
    chosen.push_back(own == versions.end() ? 0 : own - versions.begin());
  }
  const auto fits = [&](size_t table) {
    for (size_t other = 0; other < tables.size(); ++other) {
      if (!tables[table][chosen[table]].GoesWith(tables[other][chosen[other]])) return false;
    }
    return true;
  };
  for (size_t table = 0; table < tables.size();) {
    if (fits(table)) {
      ++table;
      continue;
    }
    if (++chosen[table] == tables[table].size()) return std::nullopt;
    table = 0;
  }
  TokensByTable choice;
  for (size_t table = 0; table < tables.size(); ++table) {
    const format::Token& token = tables[table][chosen[table]].token;
    choice.emplace(token.table, token);
  }
  return choice;
}

bool IsNewer(const TokensByTable& a, const TokensByTable& b) {
  const auto number = [](const auto& entry) { return entry.second.number; };
  return std::ranges::lexicographical_compare(b, a, {}, number, number);
}

}  // namespace

void PinAndTag::AddFetch(mirror::PinRecord fetch) {
  for (const mirror::PinnedVersion& version : fetch.versions) {
    if (version.is_dropped) dropped.push_back(version.token);
  }
  std::erase_if(fetch.versions, [](const auto& one) { return one.is_aside || one.is_dropped; });
  fetches.push_back(std::move(fetch));
}

void PinAndTag::AddTag(const mirror::PinRecord& tag) {
  for (const mirror::PinnedVersion& version : tag.versions) {
    tagged.insert_or_assign(version.token.table, version.token);
  }
}

std::set<std::string> PinAndTag::Tables() const {
  std::set<std::string> tables;
  for (const auto& [table, token] : tagged) tables.insert(table);
  for (const mirror::PinRecord& record : fetches) {
    for (const mirror::PinnedVersion& version : record.versions) tables.insert(version.token.table);
  }
  return tables;
}

Status PinAndTag::CheckAgree(const std::string& table) const {
  const auto tag = tagged.find(table);
  if (tag == tagged.end()) return {};
  for (const Candidate& pinned : CandidatesOf(fetches, table)) {
    if (pinned.token == tag->second) continue;
    return Fail(Code::kInvalid, Reason::kNameConflict,
                "'{0}' is a tag of {1}, but this host's pin of that name has {2}; name the one "
                "that you mean by its token. To end the clash, fetch at the pin's token into a pin "
                "with another name, and run `lacuna unpin {0}`",
                name, tag->second.ToString(), pinned.token.ToString());
  }
  return {};
}

Result<TokensByTable> PinAndTag::Choose(const std::set<std::string>& tables) const {
  std::vector<mirror::PinRecord> all = fetches;
  mirror::PinRecord& tag = all.emplace_back(name);
  for (const auto& [table, token] : tagged) tag.versions.push_back({token});
  Candidates candidates;
  std::string listed;
  for (const std::string& table : tables) {
    LACUNA_TRY(CheckAgree(table));
    candidates.push_back(CandidatesOf(all, table));
    LACUNA_CHECK(!candidates.back().empty());
    for (Candidate& candidate : candidates.back()) candidate.is_tagged = tagged.contains(table);
    listed += std::format("{}{}@{}", listed.empty() ? "" : " and ", table,
                          candidates.back().front().token.number);
  }

  std::optional<TokensByTable> newest = NewestFrom(candidates, std::nullopt);
  for (size_t record = 0; record < all.size(); ++record) {
    std::optional<TokensByTable> choice = NewestFrom(candidates, record);
    if (choice && (!newest || IsNewer(*choice, *newest))) newest = std::move(choice);
  }
  if (newest) return *std::move(newest);
  if (std::ranges::any_of(tables,
                          [&](const std::string& table) { return tagged.contains(table); })) {
    return Fail(Code::kStale, Reason::kPinTorn,
                "'{}' is a tag of only some of {}, which together may show half of a commit across "
                "tables; fetch into a pin with another name, or name the other tables' versions",
                Printable(name), listed);
  }
  return Fail(Code::kStale, Reason::kPinTorn,
              "the pin '{}' has {} from separate fetches, and together they may show half of a "
              "commit across tables; fetch this query itself into the pin, or name the versions",
              Printable(name), listed);
}

}  // namespace lacuna::host
