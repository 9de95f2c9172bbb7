#include "publish/change/folders_above.h"

#include <algorithm>
#include <map>
#include <set>

#include "base/bytes.h"
#include "base/text.h"
#include "format/columns/partition.h"
#include "format/tree/notes.h"
#include "format/tree/page_search.h"

namespace lacuna::publish {
namespace {

constexpr const char* kAboveKey = "above";

// By folded column: its one folder so far, or nothing once the user has allowed others.
using Folders = std::map<std::string, std::string>;

Result<Folders> Decode(std::string_view note) {
  Folders folders;
  ByteReader in(note);
  while (!in.rest().empty()) {
    const std::string column(in.String());
    folders[column] = in.String();
  }
  if (!in.ok()) return format::BadTree("the note on the folders above its files is malformed");
  return folders;
}

std::string Encode(const Folders& folders) {
  ByteWriter out;
  for (const auto& [column, folder] : folders) {
    out.String(column);
    out.String(folder);
  }
  return out.Take();
}

Error SecondValue(const Path& folder, const std::string& first, const Path& base) {
  return Fail(Code::kInvalid, Reason::kBadPartition,
              "it lies below {} and other files below {}, but no column would tell them apart. To "
              "have one, publish them all with `--base {}`, and with --replace-all if the table "
              "has some. Otherwise add `--base {}` once",
              Printable(folder.filename().native()), Printable(first),
              folder.parent_path().string(), base.string());
}

}  // namespace

bool KnowsColumn(const format::Root& root, const std::string& name) {
  const auto has_it = [&](const format::Column& column) {
    return column.IsStoredAs(name, format::kVersionNumberMax);
  };
  return std::ranges::any_of(root.columns, has_it) ||
         std::ranges::any_of(root.dropped_columns, std::bind_front(format::SameColumnName, name));
}

Status CheckFoldersAbove(Table& table, const format::Tree& tree, const format::Root& draft,
                         Arrivals& arrivals, Problems& problems) {
  if (arrivals.files.empty()) return {};
  const std::string key = kAboveKey;
  LACUNA_ASSIGN(const auto notes, format::FindNotes(tree, table, {&key, 1}));
  LACUNA_ASSIGN(Folders folders, Decode(notes.front()));
  folders.try_emplace("");  // An empty note would pass for none.
  for (const StagedFile* file : arrivals.files) {
    Path base = file->source;
    for ([[maybe_unused]] const Path& part : Path(file->entry.name)) base = base.parent_path();
    std::set<std::string> seen;
    for (Path folder = base; folder.has_filename(); folder = folder.parent_path()) {
      const std::string text = folder.filename();
      const auto value = format::ParsePartitionFolder(text);
      if (!value || KnowsColumn(draft, value->column)) continue;
      const std::string column = format::FoldCase(value->column);
      if (!seen.insert(column).second) continue;
      std::string& first = folders.try_emplace(column, text).first->second;
      if (first.empty() || first == text) continue;
      if (file->lacks_base) problems.Check(file->source.native(), SecondValue(folder, first, base));
      first.clear();
    }
  }
  if (std::string note = Encode(folders); note != notes.front())
    arrivals.index_notes[key] = std::move(note);
  return {};
}

}  // namespace lacuna::publish
