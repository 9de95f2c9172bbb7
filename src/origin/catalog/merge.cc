#include "origin/catalog/merge.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <functional>

#include "format/token.h"
#include "net/revision.h"
#include "origin/catalog/fates.h"
#include "origin/catalog/messages.h"
#include "origin/catalog/receipts.h"

namespace lacuna::origin {
namespace {

constexpr Duration kRecordsTimeout = std::chrono::seconds(5);

// Gives the records `first` to `last` of the history being merged, as far as it has them.
using Source = std::function<Result<std::vector<Record>>(uint64_t first, uint64_t last)>;

Result<std::vector<Record>> Page(const Source& source, uint64_t first, uint64_t last) {
  LACUNA_ASSIGN(std::vector<Record> records, source(first, last));
  if (records.size() == last - first + 1) return records;
  return Fail(Code::kNotFound, Reason::kNoRecords, "it lacks some of versions {} to {}", first,
              last);
}

Error Broken() {
  return Fail(Code::kCorrupt, Reason::kNoRecords, "its records do not lead to that version");
}

// What the verdicts in `theirs` say of the ledger's history.
enum class Ruling : uint8_t { kNone, kRejected, kGoesOnFromRejected };

Result<Ruling> RulingOn(const History& history, const TableState& theirs) {
  if (!theirs.rejected) return Ruling::kRejected;
  const Tip tip = history.state().tip();
  Ruling ruling = Ruling::kNone;
  for (const Branch& branch : *theirs.rejected) {
    LACUNA_ASSIGN(const bool on_it, history.Contains(branch.first));
    if (!on_it) continue;
    if (tip.number < branch.last.number || tip == branch.last) return Ruling::kRejected;
    ruling = Ruling::kGoesOnFromRejected;
  }
  return ruling;
}

// 0.2.0 stored its own longer history with the catalog's later drop, which then looks like a table
// that was made anew. But that would be younger than the drop. Drops that set `dropped_through`
// came too late for it.
Result<bool> HasJoinedADrop(const History& history, const TableState& theirs) {
  const TableState& ours = history.state();
  if (!theirs.dropped() || ours.head <= theirs.head || ours.verdicts != theirs.verdicts ||
      !ours.retention.Dropped(theirs.head) || ours.retention.dropped_through > 0) {
    return false;
  }
  LACUNA_ASSIGN(const Record next, history.At(theirs.head + 1));
  const uint64_t shared = std::min(ours.retention.revision, theirs.retention.revision);
  return next.time_ms < net::RevisionTimeMs(shared);
}

class Merger {
 public:
  using Sources = std::function<std::vector<Source>(const std::string& table, const Tip& tip)>;

  Merger(Ledger& ledger, Peers& peers, std::string from, Sources sources)
      : ledger_(ledger), peers_(peers), from_(std::move(from)), sources_(std::move(sources)) {}

  Status Run(const Summary& theirs) {
    update_.summary = {.roster = theirs.roster,
                       .settled_ms = theirs.settled_ms,
                       .accepted_ms = theirs.accepted_ms};
    std::vector<std::string> lacking;
    for (const auto& [table, state] : theirs.tables) {
      const Status merged = MergeTable(table, state);
      if (from_ != kCatalogsName || (!merged && merged.error().reason != Reason::kNoRecords)) {
        LACUNA_TRY(merged);
        continue;
      }
      update_.lacks[table] = nullptr;
      if (merged) continue;
      const Error& error = merged.error();
      NoteLack(theirs, table,
               {Fail(Code::kUnavailable, Reason::kCatalogUnavailable, "{}", error.message),
                !unanswered_.contains(table)});
      lacking.push_back(table);
    }
    HoldBackPartners(theirs, std::move(lacking));
    StopPartners(theirs);
    for (const auto& [name, tag] : theirs.tags) LACUNA_TRY(MergeTag(name, tag));
    const bool roster_changes = !ledger_.roster().Covers(theirs.roster);
    ledger_.Apply(std::move(update_));
    if (roster_changes) peers_.SetRoster(ledger_.roster());
    return {};
  }

 private:
  // A compare-and-set starts from the ledger, so on a tie that must take the catalog's very text.
  bool Replaces(uint64_t theirs, uint64_t ours) const {
    return theirs > ours || (theirs == ours && from_ == kCatalogsName);
  }

  Status MergeTag(const std::string& name, const Tag& tag) {
    for (const auto& [table, tip] : tag.versions) LACUNA_TRY(format::CheckTableName(table));
    const Tag ours = ledger_.TagOf(name);
    if (tag == ours || !Replaces(tag.revision, ours.revision)) return {};
    if (!ours.versions.empty() && ours.versions != tag.versions &&
        !name.starts_with(kReceiptsFrom)) {
      spdlog::error("tag {} was given out again while this origin was left out: it was {}", name,
                    net::ToJson(ours));
    }
    update_.summary.tags[name] = tag;
    return {};
  }

  Status MergeTable(const std::string& table, const TableState& theirs) {
    const History history = ledger_.Of(table);
    TableState ours = history.state();
    if (theirs == ours || theirs.verdicts < ours.verdicts) return {};
    if (from_ == kCatalogsName && theirs.restored < ours.restored && theirs.rivals.empty() &&
        theirs.verdicts == ours.verdicts) {
      return {};
    }
    LACUNA_TRY(format::CheckTableName(table));
    bool one_history = true;
    if (theirs.verdicts > ours.verdicts) {
      LACUNA_ASSIGN(const Ruling ruling, RulingOn(history, theirs));
      if (ruling == Ruling::kRejected) return Overrule(history, theirs);
      one_history = ruling == Ruling::kNone;
      ours.rivals.clear();
      ours.verdicts = theirs.verdicts;
      ours.rejected = theirs.rejected;
    }
    LACUNA_ASSIGN(const bool has_joined,
                  from_ == kCatalogsName ? HasJoinedADrop(history, theirs) : false);
    one_history = one_history && !DisputeADrop(ours, theirs) && !has_joined;
    // An operator may yet choose that the history end here.
    const bool stays =
        theirs.head > ours.head && (ours.HasRival(ours.tip()) || theirs.HasRival(ours.tip()));
    if (stays) {
      one_history = false;
    } else if (one_history && theirs.head > ours.head) {
      LACUNA_ASSIGN(one_history, Extend(table, theirs.tip(), /*overrules=*/false));
    } else if (one_history) {
      LACUNA_ASSIGN(one_history, history.Contains(theirs.tip()));
    }
    if (!one_history && ours.rivals.empty()) disputed_.push_back(table);
    TableState merged = Combine(ours, theirs, one_history);
    if (merged != history.state()) update_.summary.tables[table] = std::move(merged);
    return {};
  }

  Status Overrule(const History& history, const TableState& theirs) {
    LACUNA_ASSIGN(const bool contained, history.Contains(theirs.tip()));
    LACUNA_TRY(contained ? Rewind(history.table(), theirs.tip())
                         : Extend(history.table(), theirs.tip(), /*overrules=*/true).status());
    update_.summary.tables[history.table()] = theirs;
    return {};
  }

  TableState Combine(const TableState& ours, const TableState& theirs, bool one_history) const {
    TableState merged = ours;
    merged.rivals.insert(theirs.rivals.begin(), theirs.rivals.end());
    if (!one_history) {
      merged.rivals.emplace(peers_.self(), ours.tip());
      merged.rivals.emplace(from_, theirs.tip());
      return merged;
    }
    if (theirs.restored > ours.restored) merged.lost_times = theirs.lost_times;
    merged.restored = std::max(ours.restored, theirs.restored);
    if (Replaces(theirs.head, ours.head)) {
      merged.head = theirs.head;
      merged.root = theirs.root;
      merged.partners = theirs.partners;
    }
    if (Replaces(theirs.retention.revision, ours.retention.revision)) {
      merged.misdated_times = theirs.misdated_times;
    }
    merged.retention = from_ == kCatalogsName ? JoinFates(theirs, ours) : JoinFates(ours, theirs);
    if (from_ == kCatalogsName) {
      merged.epoch = theirs.epoch;
      merged.rejected = theirs.rejected;
    }
    return merged;
  }

  void NoteLack(const Summary& theirs, const std::string& table, Lack lack) {
    lack.state = theirs.StateOf(table);
    lack.head.reset();
    const Tip tip = lack.state.tip();
    for (const Source& source : tip.number > 0 ? sources_(table, tip) : std::vector<Source>()) {
      const auto head = Page(source, tip.number, tip.number);
      if (!head || head->front().root != tip.root) continue;
      lack.head = head->front();
      break;
    }
    update_.lacks[table] = std::make_shared<const Lack>(std::move(lack));
  }

  // A ledger takes a commit whole, or not at all.
  void HoldBackPartners(const Summary& theirs, std::vector<std::string> lacking) {
    while (!lacking.empty()) {
      const std::string table = std::move(lacking.back());
      lacking.pop_back();
      for (const auto& [partner, number] : theirs.StateOf(table).partners) {
        if (number <= ledger_.Of(partner).state().head || update_.newest.erase(partner) == 0)
          continue;
        update_.summary.tables.erase(partner);
        NoteLack(theirs, partner, *update_.lacks.at(table));
        lacking.push_back(partner);
      }
    }
  }

  // A commit that only one side has may fall with a disputed table, so its other tables stop too.
  void StopPartners(const Summary& theirs) {
    std::set<std::string> stopped(disputed_.begin(), disputed_.end());
    while (!disputed_.empty()) {
      const std::string table = std::move(disputed_.back());
      disputed_.pop_back();
      const History history = ledger_.Of(table);
      for (const TableState* side : {&history.state(), &theirs.StateOf(table)}) {
        for (const auto& [partner, number] : side->partners) {
          const TableState ours = ledger_.Of(partner).state();
          const auto found = theirs.tables.find(partner);
          if (found == theirs.tables.end() || found->second.verdicts != ours.verdicts) continue;
          const auto [shorter, longer] = std::minmax(ours.head, found->second.head);
          if (number <= shorter || number > longer || !stopped.insert(partner).second) continue;
          update_.newest.erase(partner);
          update_.summary.tables[partner] = Combine(ours, found->second, /*one_history=*/false);
          disputed_.push_back(partner);
        }
      }
    }
  }

  // Whether the history that ends at `tip` continues the ledger's.
  Result<bool> Extend(const std::string& table, const Tip& tip, bool overrules) {
    std::string cause = "none answers";
    for (const Source& source : sources_(table, tip)) {
      const Status cut = overrules ? RewindToFork(table, tip, source) : Status();
      Result<bool> continues = cut ? Walk(table, tip, source) : cut.error();
      if (continues && (*continues || !overrules)) return continues;
      if (continues) continue;
      // This origin's own disk is no reason to try elsewhere.
      const Error& error = continues.error();
      if (error.code == Code::kIo || error.code == Code::kNoSpace) return error;
      if (error.reason != Reason::kNoRecords) unanswered_.insert(table);
      cause = error.message;
    }
    return Fail(Code::kUnavailable, Reason::kNoRecords,
                "{} has version {} of table {}, and no origin supplies the records before it ({}); "
                "start those that are down. If none has them, restore a backup. If that lacks some "
                "too, replace the catalog with an empty one, and restore again",
                from_, tip.number, table, cause);
  }

  // Reads on to the tip even if the first record does not fit, since only a run that is sound
  // proves a conflict.
  Result<bool> Walk(const std::string& table, const Tip& tip, const Source& source) {
    const History history = ledger_.Of(table);
    Tip at = history.state().tip();
    int64_t since_ms = 0;
    if (at.number > 0) {
      LACUNA_ASSIGN(const Record head, history.At(at.number));
      since_ms = head.since_ms();
    }
    bool continues = true;
    std::vector<Record> unstaged;
    // What a full disk can't take waits in memory, since only an origin that has caught up can free
    // any of it.
    bool has_room = true;
    const auto stage = [&]() -> Status {
      if (!has_room || !continues || unstaged.size() <= kRecordsInCatalog) return {};
      Status staged = Stage(table, unstaged);
      if (staged) unstaged = {unstaged.back()};
      has_room = staged || staged.error().code != Code::kNoSpace;
      return has_room ? staged : Status();
    };
    while (at.number < tip.number) {
      LACUNA_TRY(stage());
      const uint64_t last = std::min(tip.number, at.number + Ledger::kPageRecords);
      LACUNA_ASSIGN(std::vector<Record> page, Page(source, at.number + 1, last));
      for (Record& record : page) {
        if (at.number == history.state().head) {
          continues = record.parent == at.root;
        } else if (record.parent != at.root) {
          return Broken();
        }
        if (record.number != at.number + 1) return Broken();
        record.ComesAfter(since_ms);
        since_ms = record.since_ms();
        at = {record.number, record.root};
        if (continues) unstaged.push_back(std::move(record));
      }
    }
    if (at != tip) return Broken();
    if (unstaged.empty()) return continues;
    LACUNA_TRY(stage());
    update_.newest[table] = std::move(unstaged);
    return true;
  }

  Status Stage(const std::string& table, const std::vector<Record>& records) {
    LACUNA_TRY(ledger_.Flush());
    return ledger_.Stage(table, records);
  }

  Status RewindToFork(const std::string& table, const Tip& tip, const Source& source) {
    const History history = ledger_.Of(table);
    for (uint64_t last = std::min(tip.number, history.state().head); last > 0;) {
      const uint64_t first = last - std::min(last, kRecordsInCatalog) + 1;
      LACUNA_ASSIGN(const auto theirs, Page(source, first, last));
      LACUNA_ASSIGN(const auto ours, history.Range(first, last));
      for (; last >= first; --last) {
        const Digest& root = ours[last - first].root;
        if (theirs[last - first].root == root) return Rewind(table, {last, root});
      }
    }
    return Rewind(table, {});
  }

  // The table stays stopped until the update is applied.
  Status Rewind(const std::string& table, const Tip& fork) {
    const History history = ledger_.Of(table);
    const TableState& ours = history.state();
    if (fork.number == ours.head) return {};
    spdlog::warn("an operator chose another history of table {}; setting versions {} to {} aside",
                 table, fork.number + 1, ours.head);
    return ledger_.SetAside(table, {.head = fork.number,
                                    .root = fork.root,
                                    .rivals = {{peers_.self(), ours.tip()}},
                                    .verdicts = ours.verdicts});
  }

  Ledger& ledger_;
  Peers& peers_;
  const std::string from_;
  const Sources sources_;
  Ledger::Update update_;
  std::vector<std::string> disputed_;  // The tables that this merge stops.
  std::set<std::string> unanswered_;   // Those for which a source did not say that it lacks them.
};

Source SourceAt(Peers& peers, const std::string& address, const std::string& table,
                const Tip& tip) {
  return [=, &peers](uint64_t first, uint64_t last) {
    return FetchRecords(peers, address, table, tip, first, last);
  };
}

std::vector<Record> Among(const Contents& contents, const std::string& table, uint64_t first,
                          uint64_t last) {
  std::vector<Record> records;
  const auto found = contents.records.find(table);
  if (found == contents.records.end()) return records;
  for (const auto& [number, record] : found->second) {
    if (number >= first && number <= last) records.push_back(record);
  }
  return records;
}

Summary WithoutWithheld(const Contents& catalog, const Ledger& ledger) {
  Summary summary = catalog.summary;
  const auto is_new = [&](const std::string& table) { return ledger.Of(table).state().head == 0; };
  std::erase_if(summary.tables, [&](const auto& table) {
    return catalog.withheld.contains(table.first) && is_new(table.first);
  });
  std::erase_if(summary.tags, [&](const auto& tag) {
    return std::ranges::any_of(tag.second.versions, [&](const auto& version) {
      const std::string& table = version.first;
      // Some entries alone need not show that a table is withheld.
      const bool unseen = !catalog.whole && !tag.second.removed && !summary.tables.contains(table);
      return (catalog.withheld.contains(table) || unseen) && is_new(table);
    });
  });
  return summary;
}

}  // namespace

Status MergeCatalog(Ledger& ledger, Peers& peers, CatalogStore& store, StoreSession session,
                    const Contents& catalog) {
  if (!ledger.roster().Covers(catalog.summary.roster)) {
    // The origins that have the records may be known only from it.
    ledger.Apply({{.roster = catalog.summary.roster}});
    peers.SetRoster(ledger.roster());
  }
  const auto sources = [&](const std::string& table, const Tip& tip) {
    std::vector<Source> all = {
        [&, table](uint64_t first, uint64_t last) { return Among(catalog, table, first, last); },
        [&, table](uint64_t first, uint64_t last) {
          return ReadRecords(store, session, table, first, last);
        }};
    if (ledger.Of(table).state().head == 0) {  // It may be one that is restored.
      all.emplace_back([&, table](uint64_t first, uint64_t last) -> Result<std::vector<Record>> {
        LACUNA_ASSIGN(std::vector<Record> records, ledger.AsStaged(table, first, last));
        first += records.size();
        if (first > last) return records;
        // The backup may end before the catalog does.
        LACUNA_ASSIGN(const auto later, ReadRecords(store, session, table, first, last));
        records.insert(records.end(), later.begin(), later.end());
        return records;
      });
    }
    for (const net::Member& member : peers.membership().members) {
      if (member.address == peers.self()) continue;
      const Source down = [address = member.address](uint64_t /*first*/, uint64_t /*last*/) {
        return Fail(Code::kUnavailable, Reason::kNoAnswer, "origin {} does not answer", address);
      };
      all.push_back(peers.IsUp(member.address) ? SourceAt(peers, member.address, table, tip)
                                               : down);
    }
    return all;
  };
  Summary summary = WithoutWithheld(catalog, ledger);
  // A table that had an epoch and no version is not put back, so the ledger must let go of that.
  for (const History& history : catalog.whole ? ledger.All() : std::vector<History>()) {
    if (!catalog.withheld.contains(history.table())) summary.tables.try_emplace(history.table());
  }
  return Merger(ledger, peers, std::string(kCatalogsName), sources).Run(summary);
}

Status MergeLedger(Ledger& ledger, Peers& peers, const std::string& address,
                   const Summary& summary) {
  const auto sources = [&](const std::string& table, const Tip& tip) {
    return std::vector{SourceAt(peers, address, table, tip)};
  };
  return Merger(ledger, peers, address, sources).Run(summary);
}

Status MergeFormerCatalog(Ledger& ledger, Peers& peers, SqliteStore& store) {
  LACUNA_ASSIGN(const Contents catalog, ReadContents(store, SqliteStore::kSession));
  const auto sources = [&](const std::string& table, const Tip& /*tip*/) {
    return std::vector<Source>{[&, table](uint64_t first, uint64_t last) {
      return ReadRecords(store, SqliteStore::kSession, table, first, last);
    }};
  };
  return Merger(ledger, peers, "catalog.db of " + peers.self(), sources)
      .Run(WithoutWithheld(catalog, ledger));
}

Result<std::vector<Record>> FetchRecords(Peers& peers, const std::string& address,
                                         const std::string& table, const Tip& through,
                                         uint64_t first, uint64_t last) {
  const std::string request = net::ToJson(RecordsRequest{table, first, last - first + 1, through});
  const auto answers =
      peers.Ask({{address, std::string(kRecordsPath), request}}, {kRecordsTimeout});
  LACUNA_ASSIGN(RecordsReply reply, ParseReply<RecordsReply>(answers.front()));
  return std::move(reply.records);
}

}  // namespace lacuna::origin
