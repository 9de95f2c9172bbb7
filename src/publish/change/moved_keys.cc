#include "publish/change/moved_keys.h"

#include <algorithm>

#include "base/bytes.h"
#include "format/live.h"
#include "format/tree/notes.h"
#include "publish/change/row_parts.h"
#include "publish/deletion/key_list.h"

namespace lacuna::publish {
namespace {

using format::FileEntry;
using format::Marks;

std::string KeysNote(const std::string& name, const Digest& id) {
  return "m" + std::string(Sha256(std::string(id.view()) + name).view());
}

std::string IdleNote(const std::string& name, const Digest& id) { return KeysNote(name, id) + "i"; }

// Those of the rows that the file has, numbered as in its marks.
Marks StoredIn(const ListedRows& listed, size_t file, const Marks& rows) {
  const FileEntry& entry = listed.files[file];
  return rows.Slice({listed.starts[file], entry.live_rows()}).BeforeErasing(entry.marks);
}

// The first note on a part of the merged files that the change takes out whole.
Result<std::string> KeysOfParts(Table& table, const format::Tree& tree, const Change& change) {
  for (const Removal& removal : change.removals) {
    if (!IsMergedName(removal.name)) continue;
    LACUNA_ASSIGN(const auto found, format::FindFiles(tree, table, {&removal.name, 1}));
    const FileEntry merged = found.front().value_or(format::NamedFile()).entry;
    const auto footers = table.Footers({&merged, 1});
    if (!footers.ok() && footers.error().reason == Reason::kNotHere) continue;
    LACUNA_TRY(footers);
    std::vector<rules::Published> parts;
    for (const Part& part : PartsOf(*footers->front())) parts.push_back({part.name, part.id});
    LACUNA_ASSIGN(const auto notes, KeysOfFiles(table, tree, parts));
    const auto note = std::ranges::find_if_not(notes, &std::string::empty);
    if (note != notes.end()) return *note;
  }
  return std::string();
}

}  // namespace

Status NoteKeys(Table& table, const format::Tree& before, const format::Root& draft,
                const Change& change, const Arrivals& arrivals, format::TreeEdit& edit) {
  ByteWriter note;
  if (change.upserts()) {
    note.Varint(draft.number);
    note.Raw(change.keys.upsert_by);
  } else if (before.moves || LiveOf(draft)) {
    LACUNA_ASSIGN(const auto notes, KeysOfLeavers(table, before, change));
    if (!notes.empty()) {
      note.Raw(notes.begin()->second);
    } else if (before.moves && !arrivals.files.empty()) {
      LACUNA_ASSIGN(const std::string of_parts, KeysOfParts(table, before, change));
      note.Raw(of_parts);
    }
  }
  if (note.size() == 0) return {};
  for (const StagedFile* file : arrivals.files)
    edit.notes[KeysNote(file->entry.name, file->published_id())] = note.view();
  return {};
}

Result<std::vector<std::string>> KeysOfFiles(Table& table, const format::Tree& tree,
                                             std::span<const rules::Published> files) {
  std::vector<std::string> keys;
  keys.reserve(files.size());
  for (const rules::Published& file : files) keys.push_back(KeysNote(file.name, file.id));
  return format::FindNotes(tree, table, keys);
}

Result<std::map<std::string, std::string>> KeysOfLeavers(Table& table, const format::Tree& tree,
                                                         const Change& change) {
  std::vector<rules::Published> files;
  files.reserve(change.removals.size());
  for (const Removal& removal : change.removals)
    files.push_back({removal.name, removal.id.value_or(Digest())});
  LACUNA_ASSIGN(auto notes, KeysOfFiles(table, tree, files));
  std::map<std::string, std::string> found;
  for (size_t i = 0; i < notes.size(); ++i) {
    if (!notes[i].empty()) found[change.removals[i].name] = std::move(notes[i]);
  }
  return found;
}

std::vector<format::Column> ColumnsIn(std::string_view note, const format::Root& root) {
  ByteReader in(note);
  const uint64_t version = in.Varint();
  std::vector<format::Column> columns;
  for (const std::string& name : SplitKeyNames(std::string(in.rest()))) {
    const auto found = std::ranges::find_if(
        root.columns, [&](const auto& column) { return column.IsStoredAs(name, version); });
    if (found == root.columns.end()) return {};
    columns.push_back(*found);
  }
  return columns;
}

void NoteIdleRows(const Change& upsert, const Arrivals& arrivals, uint64_t rows_replaced,
                  format::TreeEdit& edit) {
  for (const StagedFile* file : arrivals.files) {
    if (rows_replaced == 0) return;
    const std::set<rules::Published>& corrected = upsert.corrected.at(file - upsert.files.data());
    const auto home = std::ranges::find_if_not(corrected, IsMergedName, &rules::Published::name);
    if (home == corrected.end()) return;
    ByteWriter note;
    note.Varint(rows_replaced);
    note.Raw(home->name);
    edit.notes[IdleNote(file->entry.name, file->published_id())] = note.Take();
    rows_replaced -= std::min(rows_replaced, file->entry.stored_rows);
  }
}

Result<format::Moves> WithIdleMoves(Table& table, const format::Tree& tree, format::Moves moves,
                                    const Change& change, const Workspace& workspace) {
  std::optional<format::Moves::Builder> all;
  std::vector<std::string> keys;
  keys.reserve(change.removals.size());
  for (const Removal& removal : change.removals)
    keys.push_back(IdleNote(removal.name, removal.id.value_or(Digest())));
  LACUNA_ASSIGN(const auto notes, format::FindNotes(tree, table, keys));
  for (auto next = notes.begin(); const Removal& removal : change.removals) {
    ByteReader note(*next++);
    if (note.rest().empty()) continue;
    LACUNA_ASSIGN(const auto found, format::FindFiles(tree, table, {&removal.name, 1}));
    const format::NamedFile named = found.front().value_or(format::NamedFile());
    LACUNA_ASSIGN(const auto located, LocateFiles(tree, table, {&named.entry.name, 1}));
    Marks own = Marks::OfRuns({{0, named.entry.stored_rows}});
    if (named.absorbed) {
      const Part part{removal.name, named.id};
      LACUNA_ASSIGN(const RowParts parts, RowParts::Read(table, named.entry, workspace.temp_dir));
      LACUNA_ASSIGN(own, parts.RowsOf({&part, 1}));
    }
    if (own.runs().size() != 1) continue;
    const auto [first, count] = own.runs().front();
    const Marks idle = Marks::OfRuns({{first, std::min(count, note.Varint())}})
                           .AfterErasing(named.entry.marks)
                           .Shifted(located.front().rows_before);
    if (idle.empty()) continue;
    Marks::Run rows = idle.runs().front();
    if (const std::span<const uint32_t> taking = moves.Taking(rows); !taking.empty())
      rows.count = std::max(moves.all()[taking.front()].rows.first, rows.first) - rows.first;
    if (rows.count == 0) continue;
    if (!all) {
      all.emplace();
      for (const auto& move : moves.all())
        all->Add(move.rows, move.anchor, moves.homes()[move.home]);
    }
    // Each stays behind the rows that stand before it.
    for (const auto& [some, number, move] : moves.StretchesAt(rows)) {
      if (move == nullptr) all->Add(some, some.first, note.rest());
    }
  }
  return all ? std::move(*all).Finish(tree.summary.rows).value_or(moves) : moves;
}

bool KeysCannotTell(const Error& error) {
  return error.code == Code::kInvalid || error.reason == Reason::kNotHere;
}

Marks Common(const Marks& a, const Marks& b) { return a.Without(a.Without(b)); }

Marks MovedRows(const format::Moves& moves) {
  std::vector<Marks::Run> runs;
  for (const format::Moves::Move& move : moves.all()) runs.push_back(move.rows);
  return Marks::OfRuns(std::move(runs));
}

Result<Marks> RowsOfFiles(Table& table, const format::Tree& tree, const ListedRows& listed,
                          std::span<const std::string> names, const Workspace& workspace) {
  std::vector<Marks::Run> runs;
  std::map<size_t, std::vector<Part>> parts;
  for (const std::string& name : names) {
    LACUNA_ASSIGN(const auto found, format::FindFiles(tree, table, {&name, 1}));
    const std::optional<format::NamedFile>& named = found.front();
    if (!named) continue;
    const size_t file = listed.places.at(named->entry.name);
    if (named->absorbed) parts[file].push_back({name, named->id});
    if (!named->absorbed) runs.push_back({listed.starts[file], named->entry.live_rows()});
  }
  for (const auto& [file, own] : parts) {
    LACUNA_ASSIGN(const Marks rows, LiveRowsOf(table, listed.files[file], own, workspace.temp_dir));
    const Marks indexes = rows.Shifted(listed.starts[file]);
    std::ranges::copy(indexes.runs(), std::back_inserter(runs));
  }
  return Marks::OfRuns(std::move(runs));
}

std::vector<size_t> FilesWith(const ListedRows& listed, const Marks& rows) {
  std::vector<size_t> files;
  for (const Marks::Run& run : rows.runs()) {
    for (uint64_t index = run.first; index < run.end(); index = listed.starts[files.back() + 1]) {
      const size_t file = listed.FileAt(index);
      if (files.empty() || files.back() != file) files.push_back(file);
    }
  }
  return files;
}

Result<std::vector<KeyedRows>> GroupByKeys(Table& table, const format::Tree& tree,
                                           const ListedRows& listed, const Marks& rows,
                                           const format::Root& draft, const Workspace& workspace) {
  std::map<std::string, std::pair<std::vector<format::Column>, std::vector<Marks::Run>>> by_keys;
  for (const size_t file : FilesWith(listed, rows)) {
    const FileEntry& entry = listed.files[file];
    const Marks stored = StoredIn(listed, file, rows);
    std::map<std::string, std::vector<Marks::Run>> by_name;
    if (IsMergedName(entry.name)) {
      LACUNA_ASSIGN(const RowParts parts, RowParts::Read(table, entry, workspace.temp_dir));
      for (const Marks::Run& run : stored.runs()) {
        for (uint64_t row = run.first; row < run.end(); ++row)
          by_name[parts.NameOf(row)].push_back({row, 1});
      }
    } else {
      by_name[entry.name].assign(stored.runs().begin(), stored.runs().end());
    }
    for (auto& [name, runs] : by_name) {
      LACUNA_ASSIGN(const auto found, format::FindFiles(tree, table, {&name, 1}));
      const std::string key = KeysNote(name, found.front().value_or(format::NamedFile()).id);
      LACUNA_ASSIGN(const auto notes, format::FindNotes(tree, table, {&key, 1}));
      std::vector<format::Column> columns;
      if (!notes.front().empty()) columns = ColumnsIn(notes.front(), draft);
      std::string names;
      for (const format::Column& column : columns) names += column.name + '\0';
      by_keys[names].first = std::move(columns);
      const Marks own =
          Marks::OfRuns(std::move(runs)).AfterErasing(entry.marks).Shifted(listed.starts[file]);
      std::ranges::copy(own.runs(), std::back_inserter(by_keys[names].second));
    }
  }
  std::vector<KeyedRows> groups;
  groups.reserve(by_keys.size());
  for (auto& [names, group] : by_keys)
    groups.push_back({std::move(group.first), Marks::OfRuns(std::move(group.second))});
  return groups;
}

RowKeys::RowKeys(Table& table, const ListedRows& listed, const std::vector<format::Column>& columns,
                 const Workspace& workspace)
    : table_(table),
      listed_(listed),
      columns_(columns),
      workspace_(workspace),
      keys_(workspace.evaluator->NewKeySet(columns)) {}

Result<std::vector<std::optional<uint32_t>>> RowKeys::Add(const Marks& rows) {
  std::vector<std::optional<uint32_t>> numbers;
  for (const size_t file : FilesWith(listed_, rows)) {
    const FileEntry& entry = listed_.files[file];
    const Marks stored = StoredIn(listed_, file, rows);
    LACUNA_ASSIGN(PartialCopy copy, PartialCopy::Open(table_, entry, workspace_.temp_dir));
    const format::RowMarks by_group = stored.ByRowGroup(copy.footer());
    std::vector<uint32_t> groups;
    for (uint32_t group = 0; group < by_group.size(); ++group) {
      if (!by_group[group].empty()) groups.push_back(group);
    }
    const auto columns = format::ColumnsOfFile(columns_, entry, &copy.footer());
    LACUNA_TRY(copy.Fetch(columns, groups));
    LACUNA_ASSIGN(const auto own, keys_->AddRows(entry.name, copy.sealed(), columns, by_group));
    numbers.insert(numbers.end(), own.begin(), own.end());
  }
  return numbers;
}

Result<std::vector<format::KeySet::Hit>> RowKeys::FindIn(const FileEntry& file) const {
  LACUNA_ASSIGN(PartialCopy copy, PartialCopy::Open(table_, file, workspace_.temp_dir));
  LACUNA_ASSIGN(const Chosen chosen,
                RowsWithKeys(keys_, columns_).find(file, copy, workspace_.jobs));
  const Marks live = chosen.rows.AfterErasing(file.marks);
  std::vector<format::KeySet::Hit> hits;
  for (const Marks::Run& run : live.runs()) {
    for (uint64_t row = run.first; row < run.end(); ++row)
      hits.push_back({row, chosen.keys[hits.size()]});
  }
  return hits;
}

Result<std::vector<int64_t>> RowKeys::CountAmong(const ListedRows& listed,
                                                 const Marks& rows) const {
  std::vector<int64_t> counts(keys_->size());
  for (const size_t file : FilesWith(listed, rows)) {
    LACUNA_ASSIGN(const auto hits, FindIn(listed.files[file]));
    for (const auto& [row, key] : hits)
      counts[key] += rows.Contains(listed.starts[file] + row) ? 1 : 0;
  }
  return counts;
}

}  // namespace lacuna::publish
