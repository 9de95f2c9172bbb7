#include "origin/catalog/recovery.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <tuple>

#include "format/token.h"
#include "origin/catalog/messages.h"

namespace lacuna::origin {
namespace {

constexpr Duration kLedgerTimeout = std::chrono::seconds(2);
constexpr uint64_t kRecordsPerStep = CatalogStore::kSwapEntriesMax - 1;

// The next record after `parent` that most ledgers have. Two differ only if a catalog was lost
// between a commit and its confirmation, and then the confirmed one is the later.
const Record* Elect(const std::vector<std::vector<Record>>& runs, size_t index,
                    const Digest& parent) {
  std::vector<const Record*> candidates;
  for (const std::vector<Record>& run : runs) {
    if (index < run.size() && run[index].parent == parent) candidates.push_back(&run[index]);
  }
  if (candidates.empty()) return nullptr;
  return std::ranges::max(candidates, {}, [&](const Record* record) {
    return std::tuple(std::ranges::count(candidates, record->root, &Record::root), record->time_ms);
  });
}

class Recovery {
 public:
  Recovery(CatalogStore& store, Session session, const Ledger& ledger, Peers& peers)
      : store_(store), session_(session), ledger_(ledger), peers_(peers) {}

  Result<uint64_t> Run() {
    LACUNA_ASSIGN(catalog_, ReadSummary(store_, session_));
    roster_ = catalog_.roster;
    LACUNA_TRY(HearLedgers());
    if (!peers_.lone()) LACUNA_TRY(RestoreRoster());
    std::set<std::string> tables;
    for (const auto& [address, heard] : heard_) {
      for (const auto& [table, state] : heard.summary.tables) tables.insert(table);
    }
    for (const std::string& table : tables) {
      LACUNA_TRY(format::CheckTableName(table));
      LACUNA_TRY(RestoreVersions(table));
      LACUNA_TRY(RestoreRetention(table));
    }
    return restored_;
  }

 private:
  std::set<std::string> Voters() const {
    return roster_.seats.empty() ? peers_.seeds() : roster_.With(Standing::kActive);
  }

  void Hear(const std::string& address, LedgerReply reply) {
    roster_.Merge(reply.summary.roster);
    heard_[address] = std::move(reply);
  }

  // The voters whose ledgers could be hiding a confirmed commit. Empty if they are too few to.
  std::vector<std::string> Doubts() const {
    const std::set<std::string> voters = Voters();
    std::vector<std::string> doubts;
    std::set<std::string> instances;
    bool all_answered = true;
    for (const std::string& voter : voters) {
      const auto found = heard_.find(voter);
      if (found == heard_.end()) {
        all_answered = false;
        doubts.push_back(voter + " does not answer");
      } else if (!found->second.whole || !instances.insert(found->second.instance).second) {
        doubts.push_back(voter + " has no commit records yet");
      }
    }
    // With every answer in, waiting would bring nothing more. This is how a new tier starts.
    if (all_answered || doubts.size() < WitnessesNeeded(voters.size())) return {};
    return doubts;
  }

  Status HearLedgers() {
    Hear(peers_.self(), {peers_.instance(), ledger_.whole(), ledger_.Summarize()});
    // A ledger may name members that this origin has not heard of.
    for (std::set<std::string> asked;;) {
      std::set<std::string> unasked = roster_.With(Standing::kRetiring);
      unasked.merge(Voters());
      std::erase_if(unasked, [&](const std::string& address) { return asked.contains(address); });
      if (unasked.empty()) break;
      asked.insert(unasked.begin(), unasked.end());
      const auto questions = peers_.ToOthers(unasked, kLedgerPath);
      peers_.Ask(questions, {kLedgerTimeout, [&](size_t i, const Result<std::string>& answer) {
                               auto reply = ParseReply<LedgerReply>(answer);
                               if (reply) Hear(questions[i].address, *std::move(reply));
                               return Doubts().empty();
                             }});
    }
    const std::vector<std::string> doubts = Doubts();
    if (doubts.empty()) return {};
    return Fail(Code::kUnavailable, "too_few_ledgers",
                "too few origins can confirm that it is up to date ({}); start them, or if one is "
                "gone for good run `lacuna cluster forget ADDRESS`",
                fmt::format("{}", fmt::join(doubts, ", ")));
  }

  Status RestoreRoster() {
    if (roster_.seats.empty()) {
      for (const std::string& address : peers_.seeds()) roster_.seats[address] = {};
    }
    for (;;) {
      Roster merged = catalog_.roster;
      merged.Merge(roster_);
      if (merged == catalog_.roster) return {};
      LACUNA_TRY(SwapRoster(store_, session_, catalog_.roster, merged));
      LACUNA_ASSIGN(catalog_, ReadSummary(store_, session_));
    }
  }

  // What each ledger that is ahead of `head` has next.
  Result<std::vector<std::vector<Record>>> RunsAfter(const std::string& table, uint64_t head) {
    std::set<std::string> ahead;
    for (const auto& [address, heard] : heard_) {
      if (heard.summary.StateOf(table).head > head) ahead.insert(address);
    }
    std::vector<std::vector<Record>> runs;
    if (ahead.contains(peers_.self())) {
      runs.push_back(ledger_.Records(table, head + 1, kRecordsPerStep));
    }
    const std::string request = net::ToJson(RecordsRequest{table, head + 1, kRecordsPerStep});
    for (const auto& answer :
         peers_.Ask(peers_.ToOthers(ahead, kRecordsPath, request), {kLedgerTimeout})) {
      LACUNA_ASSIGN(RecordsReply reply, ParseReply<RecordsReply>(answer));
      runs.push_back(std::move(reply.records));
    }
    return runs;
  }

  Status RestoreVersions(const std::string& table) {
    for (;;) {
      const TableState from = catalog_.StateOf(table);
      LACUNA_ASSIGN(const auto runs, RunsAfter(table, from.head));
      TableState to = from;
      std::vector<Record> added;
      while (const Record* const next = Elect(runs, added.size(), to.root)) {
        added.push_back(*next);
        to.head = next->number;
        to.root = next->root;
      }
      if (added.empty()) return {};
      LACUNA_ASSIGN(const bool swapped, SwapTable(store_, session_, table, from, to, added));
      if (swapped) {
        restored_ += added.size();
        spdlog::warn("the catalog had lost versions {} to {} of table {}; restored them",
                     from.head + 1, to.head, table);
      }
      LACUNA_ASSIGN(catalog_, ReadSummary(store_, session_));
    }
  }

  // Retention speaks of numbers, so it means nothing if it comes from another history.
  Result<bool> SharesHistory(const std::string& table, const TableState& theirs) {
    if (theirs.head == 0 || theirs.head > catalog_.StateOf(table).head) return false;
    LACUNA_ASSIGN(const auto ours, ReadRecords(store_, session_, table, theirs.head, theirs.head));
    return ours.front().root == theirs.root;
  }

  Status RestoreRetention(const std::string& table) {
    for (;;) {
      const TableState from = catalog_.StateOf(table);
      TableState to = from;
      for (const auto& [address, heard] : heard_) {
        const TableState theirs = heard.summary.StateOf(table);
        if (theirs.retention.revision <= to.retention.revision) continue;
        LACUNA_ASSIGN(const bool shared, SharesHistory(table, theirs));
        if (shared) to.retention = theirs.retention;
      }
      if (to == from) return {};
      LACUNA_TRY(SwapTable(store_, session_, table, from, to));
      LACUNA_ASSIGN(catalog_, ReadSummary(store_, session_));
    }
  }

  CatalogStore& store_;
  const Session session_;
  const Ledger& ledger_;
  Peers& peers_;

  Summary catalog_;
  Roster roster_;  // The latest that anyone knows of each seat.
  std::map<std::string, LedgerReply> heard_;
  uint64_t restored_ = 0;
};

}  // namespace

Result<uint64_t> RollForward(CatalogStore& store, Session session, const Ledger& ledger,
                             Peers& peers) {
  return Recovery(store, session, ledger, peers).Run();
}

}  // namespace lacuna::origin
