#include "publish/change/replacements.h"

#include <algorithm>

#include "publish/change/facts.h"

namespace lacuna::publish {
namespace {

using Links = std::vector<const Arrivals::Link*>;
using Successors = std::map<std::string, Links>;  // by the name of a file that leaves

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

// For a lake that has rewritten all its files. The new tree starts without notes, so it takes over
// the earlier ones, while they are few.
Status LinkWholeTable(Table& table, const format::Root& head, const Arrivals& arrivals,
                      std::vector<rules::Published>& leaving, Successors& successors,
                      std::map<std::string, std::string>& notes) {
  constexpr size_t kCarriedMax = 4096;
  LACUNA_ASSIGN(rules::Contents contents, rules::Contents::Open(head, table));
  LACUNA_ASSIGN(const auto published, rules::ListPublished(head.tree, table));
  std::set<std::string> names;
  for (const auto& [name, named] : published) {
    if (arrivals.links.contains(name)) continue;
    leaving.push_back({name, named.id});
    names.insert(name);
  }
  Links comers;
  for (const auto& [name, link] : arrivals.links) {
    if (!link.file->intent.appends) comers.push_back(&link);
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

// What a job's folder brings for one file may be that file closed, whose name then starts again.
bool Corrects(const Change& change, const Arrivals& arrivals, const StagedFile& file,
              const rules::Published& old) {
  if (change.operation == kSyncOperation || change.rulings.copies == kTakeThem ||
      file.published_id() == old.id)
    return false;
  return !file.from_folder || (arrivals.present.empty() && !change.terms.contains(old.name));
}

}  // namespace

Status NoteReplacements(Table& table, const format::Root& head, const Change& change,
                        const Arrivals& arrivals, std::span<const rules::Published> leaving,
                        std::span<const format::FileEntry> entries, std::span<const Placed> places,
                        std::map<std::string, std::string>& notes) {
  if (change.upserts() || entries.empty()) return {};
  Successors successors;
  std::vector<rules::Published> all;
  if (change.replace_all && change.declared_columns) {
    const Status linked = LinkWholeTable(table, head, arrivals, all, successors, notes);
    // It may be the way on from a version that has lost pages.
    if (!linked.ok()) return linked.error().reason == Reason::kNotHere ? Status() : linked;
    leaving = all;
  }
  if (leaving.empty()) return {};
  for (const auto& [entry, leaver] : places) {
    const Arrivals::Link& link = arrivals.links.at(entries[entry].name);
    if (leaver) successors[leaving[*leaver].name].push_back(&link);
  }
  rules::PlaceComparer comparer(head.columns, change.columns.rename);
  LinkScopes(change, Terms(change.terms, comparer), arrivals, successors);
  if (change.declared_columns) LinkForebears(change, arrivals, successors);
  if (change.deletes()) {
    // Only times prove that a file which goes last has later rows.
    const bool has_times = std::ranges::any_of(head.columns, [](const format::Column& column) {
      return column.type == "DATE" || column.type.starts_with("TIMESTAMP");
    });
    std::set<std::string> cut;
    for (const rules::Published& old : leaving) cut.insert(old.name);
    Links comers;
    for (const auto& [entry, leaver] : places) {
      const Arrivals::Link& link = arrivals.links.at(entries[entry].name);
      if (cut.contains(entries[entry].name)) continue;  // It corrects the file of its name.
      if (leaver || !link.file->before.empty() || (!has_times && !link.file->intent.appends))
        comers.push_back(&link);
    }
    LinkAll(cut, comers, successors);
  }
  for (const Removal& removal : change.removals) {
    if (IsRewritten(change, removal)) successors.erase(removal.name);
  }
  LACUNA_ASSIGN(rules::Contents contents, rules::Contents::Open(head, table));
  for (const rules::Published& old : leaving) {
    if (arrivals.links.contains(old.name) || !successors.contains(old.name)) continue;
    LACUNA_ASSIGN(const auto earlier, contents.ReplacementOf(old.name));
    // A file that stays may lose rows to one correction after another.
    const bool goes_on = change.deletes() && earlier && earlier->old == old;
    rules::Replacement replacement = goes_on ? *earlier : rules::Replacement{old};
    for (const Arrivals::Link* link : Nearest(old, successors.at(old.name))) {
      replacement.successors.insert(link->file->entry.name);
      // A folder that is written again has all its names to itself.
      replacement.is_correction |= !link->term && Corrects(change, arrivals, *link->file, old);
    }
    auto [key, value] = replacement.AsNote();
    notes[key] = std::move(value);
  }
  return {};
}

}  // namespace lacuna::publish
