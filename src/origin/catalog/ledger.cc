#include "origin/catalog/ledger.h"

#include <algorithm>

#include "origin/store/database.h"

namespace lacuna::origin {
namespace {

constexpr std::string_view kWholeKey = "whole";

}  // namespace

Result<std::unique_ptr<Ledger>> Ledger::Open(FileSystem& file_system, const Path& path) {
  auto ledger = Load(file_system, path);
  if (ledger || ledger.error().code != Code::kCorrupt) return ledger;
  LACUNA_TRY(SetAside(file_system, path, ledger.error()));
  return Load(file_system, path);
}

Result<std::unique_ptr<Ledger>> Ledger::Load(FileSystem& file_system, const Path& path) {
  constexpr Session kSession = SqliteStore::kSession;
  LACUNA_ASSIGN(auto opened, SqliteStore::Open(file_system, path));
  std::unique_ptr<Ledger> ledger(new Ledger(std::move(opened)));
  SqliteStore& store = *ledger->store_;
  LACUNA_ASSIGN(const Summary summary, ReadSummary(store, kSession));
  ledger->roster_ = summary.roster;
  for (const auto& [name, state] : summary.tables) {
    LACUNA_ASSIGN(auto records, ReadRecords(store, kSession, name, 1, state.head));
    ledger->Update(name, state, std::move(records));
    ledger->tables_[name].flushed_records = state.head;
    ledger->tables_[name].flushed = true;
  }
  LACUNA_ASSIGN(const auto whole, store.Scan(kSession, kWholeKey, std::string(kWholeKey) + '\0'));
  ledger->whole_ = ledger->whole_flushed_ = !whole.empty();
  return ledger;
}

TableState Ledger::StateOf(const std::string& table) const {
  return Read(table, [](const History& history) { return history.state; });
}

std::vector<Record> Ledger::Records(const std::string& table, uint64_t first,
                                    uint64_t count) const {
  return Read(table, [&](const History& history) {
    const uint64_t begin = std::min<uint64_t>(first - 1, history.records.size());
    const uint64_t end = begin + std::min(count, history.records.size() - begin);
    return std::vector(history.records.begin() + begin, history.records.begin() + end);
  });
}

Summary Ledger::Summarize() const {
  const std::scoped_lock lock(mutex_);
  Summary summary{roster_, {}};
  for (const auto& [name, table] : tables_) summary.tables[name] = table.history.state;
  return summary;
}

Roster Ledger::roster() const {
  const std::scoped_lock lock(mutex_);
  return roster_;
}

void Ledger::Update(const std::string& table, const TableState& state, std::vector<Record> newest) {
  const std::scoped_lock lock(mutex_);
  Table& ours = tables_[table];
  History& history = ours.history;
  const uint64_t unchanged = state.head - newest.size();
  LACUNA_CHECK(unchanged <= history.records.size());
  for (; history.records.size() > unchanged; history.records.pop_back()) {
    history.by_commit_id.erase(history.records.back().commit_id);
  }
  for (Record& record : newest) {
    history.by_commit_id[record.commit_id] = record.number;
    history.records.push_back(std::move(record));
  }
  if (state.root != history.state.root || state.retention != history.state.retention) ++changes_;
  history.state = state;
  ours.flushed_records = std::min(ours.flushed_records, unchanged);
  ours.flushed = false;
}

void Ledger::Update(const Roster& roster) {
  const std::scoped_lock lock(mutex_);
  if (roster == roster_) return;
  roster_ = roster;
  roster_flushed_ = false;
  ++changes_;
}

void Ledger::TakeChanges() {
  const auto take = [&](Entry entry) { unwritten_[entry.key] = std::move(entry.value); };
  // Read first: the changes taken below then include all that made the ledger whole.
  if (whole_ && !std::exchange(whole_flushed_, true)) take({std::string(kWholeKey), "1"});
  const std::scoped_lock lock(mutex_);
  if (!std::exchange(roster_flushed_, true)) take(EntryOf(roster_));
  for (auto& [name, table] : tables_) {
    if (std::exchange(table.flushed, true)) continue;
    take(EntryOf(name, table.history.state));
    for (; table.flushed_records < table.history.records.size(); ++table.flushed_records) {
      take(EntryOf(name, table.history.records[table.flushed_records]));
    }
  }
}

Status Ledger::Flush() {
  const std::scoped_lock lock(flush_mutex_);
  TakeChanges();
  if (unwritten_.empty()) return {};
  std::vector<Entry> entries;
  entries.reserve(unwritten_.size());
  for (const auto& [key, value] : unwritten_) entries.push_back({key, value});
  LACUNA_TRY(store_->Put(entries));
  unwritten_.clear();
  return {};
}

}  // namespace lacuna::origin
