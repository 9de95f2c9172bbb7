#include "origin/catalog/verdict.h"

#include <algorithm>
#include <map>
#include <optional>
#include <set>
#include <utility>

#include "origin/catalog/fates.h"
#include "origin/catalog/messages.h"

namespace lacuna::origin {
namespace {

// By the first holder of the history that ends at `tip` that has the record.
Result<std::optional<Digest>> RootAt(std::span<const Holder> holders, const Tip& tip,
                                     uint64_t number) {
  for (const Holder& holder : holders) {
    if (holder.state.tip() != tip || number == 0 || number > tip.number) continue;
    const Result<std::vector<Record>> records = holder.read(number);
    if (!records && records.error().code != Code::kNotFound) return records.error();
    if (records && !records->empty()) return records->front().root;
  }
  return std::nullopt;
}

// The last version that both histories have.
Result<uint64_t> Fork(std::span<const Holder> holders, const Tip& one, const Tip& other) {
  uint64_t low = 0;
  for (uint64_t high = std::min(one.number, other.number); low < high;) {
    const uint64_t middle = high - ((high - low) / 2);
    LACUNA_ASSIGN(const std::optional<Digest> ours, RootAt(holders, one, middle));
    LACUNA_ASSIGN(const std::optional<Digest> theirs, RootAt(holders, other, middle));
    if (ours && ours == theirs) {
      low = middle;
    } else {
      high = middle - 1;
    }
  }
  return low;
}

Result<bool> Leads(std::span<const Holder> holders, const Tip& from, const Tip& to) {
  if (from.number == 0) return true;
  LACUNA_ASSIGN(const std::optional<Digest> root, RootAt(holders, to, from.number));
  return from == to || root == from.root;
}

// All that was heard of, and is not in the history that ends at `chosen`.
Result<std::set<Branch>> Rejected(const TableState& ours, std::span<const Holder> holders,
                                  const Tip& chosen) {
  std::set<Branch> rejected;
  for (const Branch& earlier : ours.rejected.value_or(std::set<Branch>())) {
    LACUNA_ASSIGN(const bool taken_up, Leads(holders, earlier.first, chosen));
    if (!taken_up) rejected.insert(earlier);
  }
  std::set<Tip> tips;
  for (const auto& [holder, tip] : ours.rivals) tips.insert(tip);
  for (const Holder& holder : holders) tips.insert(holder.state.tip());
  for (const Tip& tip : tips) {
    LACUNA_ASSIGN(const bool within, Leads(holders, tip, chosen));
    if (within) continue;
    LACUNA_ASSIGN(const uint64_t fork, Fork(holders, chosen, tip));
    LACUNA_ASSIGN(const std::optional<Digest> root, RootAt(holders, tip, fork + 1));
    rejected.insert({root ? Tip{fork + 1, *root} : tip, tip});
  }
  return rejected;
}

Result<TableState> StateWith(const TableState& ours, std::span<const Holder> holders,
                             const format::Token& keep) {
  const Tip tip{keep.number, keep.root};
  std::vector<TableState> with;
  for (const Holder& holder : holders) {
    LACUNA_ASSIGN(const std::optional<Digest> root,
                  RootAt({&holder, 1}, holder.state.tip(), tip.number));
    if (root == tip.root || holder.state.tip() == tip) with.push_back(holder.state);
  }
  const auto longest = [&] {
    return std::ranges::max(with, {}, [](const TableState& state) {
      return std::pair(state.head, state.retention.revision);
    });
  };
  bool is_a_rival = false;
  bool one_line = !with.empty();
  for (const auto& [holder, rival] : ours.rivals) {
    is_a_rival = is_a_rival || rival == tip;
    if (!one_line) continue;
    LACUNA_ASSIGN(one_line, Leads(holders, rival, longest().tip()));
  }
  if (one_line) std::erase_if(with, [&](const TableState& state) { return state.tip() != tip; });
  if (is_a_rival && !with.empty()) return longest();
  return Fail(Code::kInvalid, Reason::kNoSuchHistory,
              "{} does not end a history that a member has; `lacuna cluster status` lists them",
              NameOfEnd(keep));
}

// Whether the last commit that the two share is the same one to both. Its parts have one time.
Result<bool> GoTogether(const std::string& table, const Holder& holder, const std::string& partner,
                        const Holder& other) {
  const auto ours = other.state.partners.find(table);
  const auto theirs = holder.state.partners.find(partner);
  const bool has_ours = ours != other.state.partners.end();
  if (has_ours != (theirs != holder.state.partners.end())) return false;
  if (!has_ours) return true;
  if (ours->second > holder.state.head || theirs->second > other.state.head) return false;
  LACUNA_ASSIGN(const std::vector<Record> part, holder.read(ours->second));
  LACUNA_ASSIGN(const std::vector<Record> other_part, other.read(theirs->second));
  return part.empty() || other_part.empty() || part.front().time_ms == other_part.front().time_ms;
}

std::set<std::string> PartnersOf(std::span<const Holder> holders) {
  std::set<std::string> partners;
  for (const Holder& holder : holders) {
    for (const auto& [partner, number] : holder.state.partners) partners.insert(partner);
  }
  return partners;
}

// A history, and those that choosing it forces on the other tables that are stopped.
class Side {
 public:
  using Flaw = std::function<Result<bool>(const format::Token& head, const TableState& state,
                                          std::span<const Holder> holders)>;

  Side(const Ledger& ledger, const HoldersOf& holders_of, Flaw has_flaw)
      : ledger_(ledger), holders_of_(holders_of), has_flaw_(std::move(has_flaw)) {}

  // The head of one of them that has the flaw.
  Result<std::optional<format::Token>> FindFlaw(const std::string& table, const Tip& tip) {
    const std::vector<Holder> holders = holders_of_(table);
    const Holder* const holder = LatestAt(holders, tip);
    if (holder == nullptr || !seen_.emplace(table, tip).second) return std::nullopt;
    format::Token head{table, tip.number, tip.root};
    LACUNA_ASSIGN(const bool has_flaw, has_flaw_(head, holder->state, holders));
    if (has_flaw) return head;
    for (const std::string& partner : PartnersOf(holders)) {
      LACUNA_ASSIGN(const std::set<Tip> open, TipsThatGoWith(table, *holder, partner));
      if (open.size() != 1) continue;
      LACUNA_ASSIGN(auto flawed, FindFlaw(partner, *open.begin()));
      if (flawed) return flawed;
    }
    return std::nullopt;
  }

 private:
  static const Holder* LatestAt(std::span<const Holder> holders, const Tip& tip) {
    const Holder* latest = nullptr;
    for (const Holder& holder : holders) {
      if (holder.state.tip() != tip) continue;
      if (latest == nullptr || holder.state.retention.revision > latest->state.retention.revision) {
        latest = &holder;
      }
    }
    return latest;
  }

  Result<std::set<Tip>> TipsThatGoWith(const std::string& table, const Holder& holder,
                                       const std::string& partner) const {
    const History history = ledger_.Of(partner);
    const std::vector<Holder> holders = holders_of_(partner);
    std::set<Tip> tips;
    for (const auto& [origin, tip] : history.state().rivals) {
      const Holder* const other = LatestAt(holders, tip);
      if (other == nullptr) continue;
      LACUNA_ASSIGN(const bool together, GoTogether(table, holder, partner, *other));
      if (together) tips.insert(tip);
    }
    return tips;
  }

  const Ledger& ledger_;
  const HoldersOf& holders_of_;
  const Flaw has_flaw_;
  std::set<std::pair<std::string, Tip>> seen_;
};

// By halves, since versions share most of their blobs.
Status FindBroken(const std::string& table, std::span<const Tip> versions,
                  const AreWhole& are_whole, std::set<uint64_t>& broken) {
  std::vector<Digest> roots;
  roots.reserve(versions.size());
  for (const Tip& version : versions) roots.push_back(version.root);
  LACUNA_ASSIGN(const bool all_are_whole, are_whole(table, roots));
  if (versions.empty() || all_are_whole) return {};
  if (versions.size() == 1) {
    broken.insert(versions.front().number);
    return {};
  }
  LACUNA_TRY(FindBroken(table, versions.first(versions.size() / 2), are_whole, broken));
  return FindBroken(table, versions.subspan(versions.size() / 2), are_whole, broken);
}

}  // namespace

Status ExpireWhatWasFreed(const History& ours, std::span<const Holder> holders,
                          const AreWhole& are_whole, TableState& chosen) {
  Retention& retention = chosen.retention;
  std::set<uint64_t> let_go;
  for (const Holder& holder : holders) {
    LACUNA_ASSIGN(const uint64_t fork, Fork(holders, chosen.tip(), holder.state.tip()));
    for (uint64_t number = 1; number <= fork && number < chosen.head; ++number) {
      if (holder.state.retention.Expired(number) && !retention.Expired(number))
        let_go.insert(number);
    }
  }
  std::vector<Tip> in_doubt;
  for (const uint64_t number : let_go) {
    LACUNA_ASSIGN(const std::optional<Digest> root, RootAt(holders, chosen.tip(), number));
    if (root && !retention.kept.contains(number) && ours.TagsOf({number, *root}).empty()) {
      in_doubt.push_back({number, *root});
    }
  }
  std::set<uint64_t> broken;
  LACUNA_TRY(FindBroken(ours.table(), in_doubt, are_whole, broken));
  retention.Expire(broken);
  return {};
}

Holder HolderOf(const History& history) {
  return {history.state(), [history](uint64_t number) { return history.Range(number, number); }};
}

Status CheckNoFilesAreLost(const Ledger& ledger, const History& ours, const HoldersOf& holders_of,
                           const Tip& chosen, const AreWhole& are_whole) {
  const auto lacks_files = [&](const format::Token& head, const TableState& /*state*/,
                               std::span<const Holder> /*holders*/) -> Result<bool> {
    if (head.number == 0) return false;
    LACUNA_ASSIGN(const bool is_whole, are_whole(head.table, {head.root}));
    return !is_whole;
  };
  // Files that nobody has freed may yet return with an origin that was forgotten.
  const auto has_lost_files = [&](const format::Token& head, const TableState& state,
                                  std::span<const Holder> holders) -> Result<bool> {
    const bool some_freed = std::ranges::any_of(holders, [&](const Holder& holder) {
      return holder.state.tip() != state.tip() && holder.state.retention.expired_below > 0;
    });
    if (!some_freed || state.retention.Freed(head.number)) return false;
    return lacks_files(head, state, holders);
  };
  const std::string& table = ours.table();
  LACUNA_ASSIGN(const auto lost, Side(ledger, holders_of, has_lost_files).FindFlaw(table, chosen));
  if (!lost) return {};
  for (const auto& [origin, tip] : ours.state().rivals) {
    // To give up the whole table is no way to save it.
    if (tip == chosen || (tip.number == 0 && lost->table == table)) continue;
    if (!CheckChosenAlike(ledger, ours, holders_of(table), tip)) continue;
    LACUNA_ASSIGN(const auto flawed, Side(ledger, holders_of, lacks_files).FindFlaw(table, tip));
    if (flawed) continue;
    return Fail(Code::kConflict, Reason::kBlobsMissing,
                "no member has some of the files of {}{}, as after an expiry in the other history, "
                "so nothing was changed; save any rows of it that you need, and choose {}",
                lost->ToString(), lost->table == table ? "" : ", which goes with that history",
                NameOfEnd({table, tip.number, tip.root}));
  }
  return {};
}

Status CheckChosenAlike(const Ledger& ledger, const History& ours, std::span<const Holder> holders,
                        const Tip& chosen) {
  const std::set<std::string> partners = PartnersOf(holders);
  std::map<Tip, std::string> at_odds_with;
  for (const Holder& holder : holders) {
    const Tip tip = holder.state.tip();
    const auto ends_there = [&](const auto& rival) { return rival.second == tip; };
    if (tip != chosen && std::ranges::none_of(ours.state().rivals, ends_there)) continue;
    std::string& odd = at_odds_with[tip];
    for (const std::string& partner : partners) {
      const History other = ledger.Of(partner);
      const TableState& state = other.state();
      if (state.verdicts == 0 || !state.rivals.empty()) continue;
      if (state.head > 0 && state.retention.Freed(state.head)) continue;
      LACUNA_ASSIGN(const bool together,
                    GoTogether(ours.table(), holder, partner, HolderOf(other)));
      if (!together) odd = partner;
    }
  }
  const std::string odd = at_odds_with[chosen];
  for (const auto& [tip, other] : at_odds_with) {
    if (odd.empty() || !other.empty()) continue;
    return Fail(Code::kConflict, Reason::kOtherHistory,
                "with the history that table {} has, that would leave half of a commit; save any "
                "rows that you need, and choose {}",
                odd, NameOfEnd({ours.table(), tip.number, tip.root}));
  }
  return {};
}

Result<TableState> ChooseHistory(const History& ours, std::span<const Holder> holders,
                                 const format::Token& keep) {
  LACUNA_ASSIGN(TableState chosen, StateWith(ours.state(), holders, keep));
  LACUNA_ASSIGN(chosen.rejected, Rejected(ours.state(), holders, chosen.tip()));
  for (const Holder& holder : holders) {
    LACUNA_ASSIGN(const uint64_t shared, Fork(holders, chosen.tip(), holder.state.tip()));
    AddSeen(holder.state.retention, shared, chosen.retention);
  }

  const TableState& latest = std::ranges::max_element(holders, {}, [](const Holder& holder) {
                               return holder.state.retention.revision;
                             })->state;
  if (latest.retention.revision == chosen.retention.revision) return chosen;
  LACUNA_ASSIGN(const uint64_t fork, Fork(holders, chosen.tip(), latest.tip()));
  // Up to the fork the latest word on what stays holds, whichever history it was said of.
  Retention& retention = chosen.retention;
  for (uint64_t number = 1; number <= fork; ++number) {
    if (latest.retention.Expired(number) || retention.Freed(number)) continue;
    const bool kept = latest.retention.kept.contains(number);
    if (kept) retention.kept.insert(number);
    if (!retention.Expired(number)) continue;
    LACUNA_ASSIGN(const std::optional<Digest> root, RootAt(holders, chosen.tip(), number));
    if (kept || (root && !ours.TagsOf({number, *root}).empty())) retention.spared.insert(number);
  }
  return chosen;
}

}  // namespace lacuna::origin
