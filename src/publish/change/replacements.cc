#include "publish/change/replacements.h"

#include <algorithm>

#include "format/columns/partition.h"
#include "format/tree/tree_edit.h"
#include "publish/change/facts.h"
#include "publish/change/moved_rows.h"
#include "publish/change/row_chooser.h"
#include "publish/merge/deletion.h"
#include "publish/record/extent.h"
#include "publish/record/stand_ins.h"

namespace lacuna::publish {
namespace {

using Links = std::vector<const Arrivals::Link*>;
using Successors = std::map<std::string, Links>;  // by the name of a file that leaves

void Put(std::pair<std::string, std::string> note, std::map<std::string, std::string>& notes) {
  notes[note.first] = std::move(note.second);
}

rules::Published AsPublished(const Arrivals::Link& link) {
  return {link.file->entry.name, link.file->published_id()};
}

// Any of `comers` may have rows of any of `leavers`. Each gets at least one link, and few get many.
void LinkAll(const std::set<std::string>& leavers, const Links& comers, Successors& successors) {
  constexpr size_t kLinksEachMax = 16;
  const size_t fewer = std::min(leavers.size(), comers.size());
  const size_t stride = fewer > kLinksEachMax ? fewer : 1;
  for (size_t next = 0; const std::string& name : leavers) {
    for (size_t i = next++ % stride; i < comers.size(); i += stride)
      successors[name].push_back(comers[i]);
  }
}

// The files of --replace that no new one names make room together.
void LinkScopes(const Change& change, const Terms& terms, const Arrivals& arrivals,
                Successors& successors) {
  std::map<std::optional<size_t>, Links> comers;
  for (const auto& [name, link] : arrivals.links) {
    if (link.file->intent.replaces && (link.term || arrivals.present.empty()))
      comers[link.term].push_back(&link);
  }
  std::map<std::optional<size_t>, std::set<std::string>> leavers;
  for (const Removal& removal : change.removals) {
    if (!removal.is_replaced || arrivals.links.contains(removal.name)) continue;
    const std::optional<size_t> term = terms.Of(removal.name);
    leavers[comers.contains(term) ? term : std::nullopt].insert(removal.name);
  }
  for (const auto& [term, names] : leavers) LinkAll(names, comers[term], successors);
}

// A lake's commits tell what its bounds may not.
void LinkForebears(const Change& change, const Arrivals& arrivals, Successors& successors) {
  std::map<const std::set<std::string>*, Links> comers;
  for (const auto& [name, forebears] : change.forebears) {
    if (arrivals.links.contains(name)) comers[forebears.get()].push_back(&arrivals.links.at(name));
  }
  for (const auto& [names, links] : comers) LinkAll(*names, links, successors);
}

// --based-on and exported files tell that themselves.
bool MayLoadAgain(const format::Root& head, const Change& change) {
  return !change.based_on && std::ranges::none_of(change.files, &StagedFile::exported) &&
         MayHaveRowsOf(change.files, head);
}

// For a lake that has rewritten all its files, or a table that is loaded again. The new tree starts
// without notes, so it takes over the earlier ones, while they are few.
Status LinkWholeTable(Table& table, const format::Root& head, const Arrivals& arrivals,
                      std::vector<rules::Published>& leaving, Successors& successors,
                      std::map<std::string, std::string>& notes) {
  constexpr size_t kCarriedMax = 4096;
  LACUNA_ASSIGN(rules::Contents contents, rules::Contents::Open(head, table));
  LACUNA_ASSIGN(const auto published, rules::ListPublished(head.tree, table));
  std::set<std::string> names;
  std::set<rules::Published> before;
  for (const auto& [name, named] : published) {
    before.insert({name, named.id});
    if (arrivals.links.contains(name)) continue;
    leaving.push_back({name, named.id});
    names.insert(name);
  }
  Links comers;
  for (const auto& [name, link] : arrivals.links) {
    if (!link.file->intent.appends && !before.contains({name, link.file->published_id()}))
      comers.push_back(&link);
  }
  LinkAll(names, comers, successors);
  LACUNA_ASSIGN(std::vector<rules::Replacement> earlier, contents.ReplacementsBelow(""));
  if (earlier.size() > kCarriedMax) return {};
  for (rules::Replacement& replacement : earlier) {
    replacement.is_correction = false;
    notes.insert(replacement.AsNote());
  }
  return {};
}

// One command may correct several folders, or bring a new one too.
Links Nearest(const rules::Published& old, Links links) {
  const auto is_elsewhere = [&](const Arrivals::Link* link) {
    return Path(link->file->entry.name).parent_path() != Path(old.name).parent_path();
  };
  if (!std::ranges::all_of(links, is_elsewhere)) std::erase_if(links, is_elsewhere);
  return links;
}

// A sync has only its source's files, and --replace-all frees every name.
bool MayStandIn(const Change& change) {
  return change.operation != kSyncOperation && !change.replace_all;
}

// The user says that a file was closed, so its name starts again.
bool Closes(const Change& change) { return change.rulings.copies == kTakeThem; }

// What a job's folder brings for one file may be that file closed, whose name then starts again.
bool Corrects(const Change& change, const Arrivals& arrivals, const StagedFile& file,
              const rules::Published& old) {
  if (!MayStandIn(change) || Closes(change) || file.published_id() == old.id) return false;
  return !file.from_folder || (arrivals.present.empty() && !change.terms.contains(old.name));
}

// Whether the deletion would take rows of the new file. A window's next file may have late rows,
// so beside --append it must take them all.
Result<bool> BringsDeletedRows(Table& table, const RowChoice& choice, const format::FileEntry& file,
                               const rules::Intent& intent, const Workspace& workspace) {
  LACUNA_ASSIGN(const auto alone, format::EditTree({}, choice.columns, {.append = {file}}, table));
  if (file.live_rows() == 0 || !choice.may_match(format::TreeNode(alone.tree))) return false;
  LACUNA_ASSIGN(PartialCopy copy, PartialCopy::Open(table, file, workspace.temp_dir));
  const Result<Chosen> chosen = choice.find(file, copy, workspace.jobs);
  // The condition was written for the old rows and their types.
  if (!chosen.ok() && chosen.error().code == Code::kInvalid) return !intent.appends;
  LACUNA_TRY(chosen);
  return chosen->rows.count() >= (intent.appends ? file.stored_rows : 1);
}

bool IsTime(const format::Column& column) {
  return column.type == "DATE" || column.type.starts_with("TIMESTAMP");
}

// A file that replaces the one of its name has no rows of another whose times it does not share.
Status UnlinkNamesakes(Table& table, format::Root head, const Exchange& exchange,
                       const std::set<rules::Published>& cut, Successors& successors) {
  std::erase_if(head.columns, std::not_fn(IsTime));
  std::map<std::string_view, Extent> namesakes;
  for (const format::FileEntry& entry : exchange.entries) {
    if (std::ranges::count(exchange.leaving, entry.name, &rules::Published::name) > 0)
      namesakes[entry.name] = ExtentOf(entry, head);
  }
  if (namesakes.empty() || head.columns.empty()) return {};
  const std::vector<rules::Published> files(cut.begin(), cut.end());
  LACUNA_ASSIGN(const std::vector<Extent> extents, OwnExtentsOf(table, head, files));
  for (size_t i = 0; i < files.size(); ++i) {
    std::erase_if(successors[files[i].name], [&](const Arrivals::Link* link) {
      const auto own = namesakes.find(link->file->entry.name);
      return own != namesakes.end() && std::ranges::equal(own->second.columns, extents[i].columns,
                                                          std::not_fn(MayShareValue));
    });
  }
  return {};
}

// The files beside a deletion that come in the place of its rows.
Result<Links> FindInPlaceOfDeleted(Table& table, const format::Root& head, const Change& change,
                                   const Exchange& exchange, const Workspace& workspace) {
  // Only times prove that a file which goes last has later rows.
  const bool has_times = std::ranges::any_of(head.columns, IsTime);
  LACUNA_ASSIGN(const RowChoice choice, change.chooser->Choose(head, change));
  Links comers;
  for (const auto& [entry, leaver] : exchange.places) {
    const format::FileEntry& file = exchange.entries[entry];
    const Arrivals::Link& link = exchange.arrivals.links.at(file.name);
    const rules::Intent& intent = link.file->intent;
    bool is_in_place = leaver || !link.file->before.empty() || (!has_times && !intent.appends);
    // In a rehearsal, the origins don't have the file.
    if (!is_in_place && change.remover->is_writing()) {
      LACUNA_ASSIGN(is_in_place, BringsDeletedRows(table, choice, file, intent, workspace));
    }
    if (is_in_place) comers.push_back(&link);
  }
  return comers;
}

// The published files that lose rows in a file that stays.
Result<std::set<rules::Published>> FindCut(Table& table, const Exchange& exchange,
                                           const format::Root& head, const Workspace& workspace) {
  std::set<rules::Published> cut;
  for (const auto& [name, chosen] : exchange.removed.chosen) {
    if (!exchange.removed.thinned.contains(name)) continue;
    LACUNA_ASSIGN(const auto found, format::FindFiles(head.tree, table, {&name, 1}));
    const format::NamedFile holder = found.front().value_or(format::NamedFile());
    cut.insert({name, holder.id});
    if (!IsMergedName(name)) continue;
    LACUNA_ASSIGN(PartialCopy copy, PartialCopy::Open(table, holder.entry, workspace.temp_dir));
    LACUNA_ASSIGN(const std::vector<Part> parts, PartsWith(copy, chosen.rows));
    for (const Part& part : parts) {
      if (!exchange.arrivals.links.contains(part.name)) cut.insert({part.name, part.id});
    }
  }
  return cut;
}

// To the files that it cuts, a deletion with others in the place of its rows is an upsert.
Status LinkDeleted(Table& table, const format::Root& head, const Change& change,
                   const Exchange& exchange, const Workspace& workspace, rules::Contents& contents,
                   Successors& successors) {
  LACUNA_ASSIGN(const Links comers, FindInPlaceOfDeleted(table, head, change, exchange, workspace));
  if (comers.empty()) return {};
  LACUNA_ASSIGN(const std::set<rules::Published> cut, FindCut(table, exchange, head, workspace));
  std::set<std::string> names;
  for (const rules::Published& old : exchange.leaving) {
    if (!exchange.arrivals.links.contains(old.name)) names.insert(old.name);
  }
  for (const rules::Published& old : cut) names.insert(old.name);
  LinkAll(names, comers, successors);
  if (!cut.empty()) LACUNA_TRY(UnlinkNamesakes(table, head, exchange, cut, successors));
  rules::Contents::Upserts upserts;
  rules::PlaceComparer places(head.columns);
  for (const rules::Published& old : cut) {
    const auto values = format::PartitionOf(old.name);
    const rules::Place own = values.ok() ? rules::Place::Of(*values) : rules::Place();
    for (const Arrivals::Link* link : Nearest(old, successors[old.name])) {
      if (!places.Contradicts(own, rules::Place::Of(link->file->entry.partition)))
        upserts[AsPublished(*link)].insert(old);
    }
  }
  for (auto& [file, corrected] : upserts)
    LACUNA_TRY(contents.NoteUpsert(file, std::move(corrected)));
  return {};
}

// What a scope is loaded again beside, by the user's word or as a closed file, is no part of it.
Status ReleaseStandIns(Table& table, const format::Root& head, const Change& change,
                       rules::Contents& contents, std::map<std::string, std::string>& notes) {
  for (const auto& [term, replaces] : change.terms) {
    if (!replaces) continue;
    LACUNA_ASSIGN(const auto replacements, ReplacementsOutside(term, contents));
    for (const rules::Replacement& each : replacements) {
      LACUNA_ASSIGN(StandIns stand_ins, StandIns::Of(each.old, head.tree, table));
      if (!stand_ins.files.empty() && !std::exchange(stand_ins.are_released, true))
        Put(stand_ins.AsNote(each.old), notes);
    }
  }
  return {};
}

void NoteStandIns(const Change& change, const Exchange& exchange, const rules::Published& old,
                  const Links& links, std::map<std::string, std::string>& notes) {
  if (exchange.removed.thinned.contains(old.name)) return;
  StandIns stand_ins{.are_released = Closes(change)};
  for (const Arrivals::Link* link : links) stand_ins.files.insert(AsPublished(*link));
  const auto namesake = exchange.arrivals.links.find(old.name);
  if (namesake != exchange.arrivals.links.end())
    stand_ins.files.insert(AsPublished(namesake->second));
  if (!stand_ins.files.empty() && !stand_ins.files.contains(old)) Put(stand_ins.AsNote(old), notes);
}

}  // namespace

Status NoteReplacements(Table& table, const format::Root& head, const Change& change,
                        const Exchange& exchange, const Workspace& workspace,
                        std::map<std::string, std::string>& notes) {
  auto [removed, arrivals, leaving, entries, places] = exchange;
  if (change.upserts() || entries.empty()) return {};
  Successors successors;
  std::vector<rules::Published> all;
  if (change.replace_all && (change.declared_columns || MayLoadAgain(head, change))) {
    const Status linked = LinkWholeTable(table, head, arrivals, all, successors, notes);
    // It may be the way on from a version that has lost pages.
    if (!linked.ok()) return linked.error().reason == Reason::kNotHere ? Status() : linked;
    leaving = all;
  }
  if (leaving.empty() && change.terms.empty()) return {};
  LACUNA_ASSIGN(rules::Contents contents, rules::Contents::Open(head, table));
  if (EndsRows(change)) LACUNA_TRY(ReleaseStandIns(table, head, change, contents, notes));
  for (const auto& [entry, leaver] : places) {
    const Arrivals::Link& link = arrivals.links.at(entries[entry].name);
    if (leaver) successors[leaving[*leaver].name].push_back(&link);
  }
  rules::PlaceComparer comparer(head.columns, change.columns.rename);
  LinkScopes(change, Terms(change.terms, comparer), arrivals, successors);
  if (change.declared_columns) LinkForebears(change, arrivals, successors);
  if (change.deletes()) {
    LACUNA_TRY(LinkDeleted(table, head, change, exchange, workspace, contents, successors));
    notes.merge(contents.Notes());
  }
  std::set<std::string_view> rewritten;
  for (const Removal& removal : change.removals) {
    if (IsRewritten(change, removal)) rewritten.insert(removal.name);
  }
  std::set<std::string_view> old_names;
  for (const rules::Published& old : leaving) old_names.insert(old.name);
  for (const rules::Published& old : leaving) {
    if (rewritten.contains(old.name)) continue;
    const Links links = Nearest(old, successors[old.name]);
    if (MayStandIn(change)) NoteStandIns(change, exchange, old, links, notes);
    if (arrivals.links.contains(old.name) || links.empty()) continue;
    LACUNA_ASSIGN(const auto earlier, contents.ReplacementOf(old.name));
    // A file that stays may lose rows to one correction after another.
    const bool goes_on = change.deletes() && earlier && earlier->old == old;
    rules::Replacement replacement = goes_on ? *earlier : rules::Replacement{old};
    for (const Arrivals::Link* link : links) {
      replacement.successors.insert(link->file->entry.name);
      // A folder that is written again has all its names to itself.
      const bool is_written_again = link->term || old_names.contains(link->file->entry.name);
      replacement.is_correction |=
          !is_written_again && Corrects(change, arrivals, *link->file, old);
    }
    Put(replacement.AsNote(), notes);
  }
  return {};
}

}  // namespace lacuna::publish
