#include "publish/change/sift.h"

#include <algorithm>
#include <numeric>

#include "publish/change/facts.h"
#include "publish/change/lenders.h"
#include "publish/change/moved_rows.h"
#include "publish/change/verdicts.h"
#include "publish/record/earlier_exports.h"
#include "publish/record/exported_files.h"
#include "publish/record/untold.h"
#include "rules/judge.h"
#include "rules/record/contents.h"

namespace lacuna::publish {
namespace {

using rules::Fate;
using rules::Verdict;

// Folders' values are compared in the types that the change gives them.
format::Root WithPartitionTypes(format::Root root, const Change& change) {
  for (format::Column& column : root.columns) {
    const auto chosen = change.partition_types.find(format::FoldCase(column.name));
    if (chosen != change.partition_types.end()) column.type = chosen->second;
  }
  return root;
}

std::vector<Verdict> VerdictsOn(const Change& change, const rules::Command& command) {
  std::vector<Verdict> verdicts = rules::Judge(command);
  for (Verdict& verdict : verdicts) {
    if (change.is_of_one_file && verdict > Verdict::kNameInUse) verdict = Verdict::kTake;
  }
  return verdicts;
}

Arrivals ListArrivals(const Facts& facts, std::span<const Verdict> verdicts) {
  std::vector<size_t> as_given(verdicts.size());
  std::iota(as_given.begin(), as_given.end(), 0);
  std::ranges::sort(as_given, {}, [&](size_t i) { return facts.files[i].file; });
  Arrivals arrivals;
  size_t run = 0;
  // In a job's folder, files belong together only in one term or one subfolder.
  const bool is_jobs = rules::HasStandingFiles(facts.command);
  std::optional<size_t> last_term;
  Path last_folder;
  for (const size_t i : as_given) {
    const rules::File& file = facts.command.files[i];
    const FileFacts& more = facts.files[i];
    const std::string& name = more.file->entry.name;
    if (file.name == rules::Name::kSame) arrivals.present.insert(name);
    if (verdicts[i] != Verdict::kTake) {
      if (file.name != rules::Name::kSame && file.own > Fate::kRewritten) continue;
      arrivals.standing.push_back(more.file);
      ++run;
      continue;
    }
    const Path folder = Path(name).parent_path();
    if (is_jobs && folder != last_folder && (!file.term || file.term != last_term)) ++run;
    last_term = file.term;
    last_folder = folder;
    arrivals.files.push_back(more.file);
    Arrivals::Link& link = arrivals.links[name] = {more.file, file.term, {}, run};
    if (more.namesake) link.namesakes = {more.namesake->first, more.namesake->second.entry.name};
    if (file.fate == Fate::kLeaves) link.namesakes.push_back(more.twin.leaver);
  }
  return arrivals;
}

Arrivals AllOf(std::span<const StagedFile> files) {
  Arrivals all;
  for (const StagedFile& file : files) {
    all.files.push_back(&file);
    all.links[file.entry.name] = {&file};
  }
  return all;
}

// The files whose rows pass into the change's.
Result<std::vector<rules::Published>> InputsOf(const format::Root& root, const Change& change,
                                               std::span<const Removal> removals,
                                               rules::Contents& contents) {
  if (!change.based_on) return std::vector<rules::Published>();
  if (change.replace_all && root.tree.summary.files == 0) return contents.Inherit(*change.based_on);
  std::vector<rules::Published> inputs;
  for (const Removal& removal : removals) {
    if (removal.id && IsRewritten(change, removal)) inputs.push_back({removal.name, *removal.id});
  }
  return inputs;
}

Status Record(const Change& change, uint64_t version, const Facts& facts,
              std::span<const Verdict> verdicts, std::span<const rules::Published> inputs,
              rules::Contents& contents) {
  const bool syncs = change.operation == kSyncOperation;
  // A job's folder may bring its next file beside a correction.
  const bool only_namesakes = rules::HasStandingFiles(facts.command) &&
                              std::ranges::any_of(facts.command.files, [](const auto& file) {
                                return file.term.has_value();
                              });
  const bool has_own_outputs = std::ranges::any_of(
      change.files, [](const StagedFile& file) { return file.intent.rewrites; });
  std::vector<rules::Published> outputs;
  std::set<rules::Published> returning;
  std::vector<const StagedFile*> adopting;
  for (size_t i = 0; i < verdicts.size(); ++i) {
    if (verdicts[i] != Verdict::kTake) continue;
    const rules::File& file = facts.command.files[i];
    const auto& [given, place] = std::tie(facts.files[i].file, facts.files[i].place);
    const rules::Published published{given->entry.name, given->published_id()};
    const bool is_output = !inputs.empty() && (file.term || !only_namesakes) &&
                           (file.intent.rewrites || !has_own_outputs);
    const bool rewrites = is_output && file.intent.rewrites;
    if (is_output) outputs.push_back(published);
    LACUNA_ASSIGN(const bool returns, rewrites ? contents.IsLeaving(published, place) : false);
    if (returns) returning.insert(published);
    const bool has_twin = file.equal || file.fate < Fate::kLeaves;
    const bool is_asked = syncs || (has_twin && (file.intent.doubles || file.intent.upserts));
    LACUNA_TRY(contents.Add(
        published, place,
        is_asked ? rules::Contents::Intent::kDuplicate : rules::Contents::Intent::kOnce));
    if (!syncs)
      contents.NoteComing(published, given->source,
                          {version, IdentityOf(*given), !file.intent.upserts});
    if (!change.corrected.empty())
      LACUNA_TRY(contents.NoteUpsert(published, change.corrected.at(given - change.files.data())));
    LACUNA_TRY(contents.ReleaseName(published.name));
    if (!rewrites) adopting.push_back(given);
    // A sync keeps no other file's rows, so whatever replaced these bytes no longer has them.
    if (has_twin && !rewrites && !syncs) continue;
    LACUNA_TRY(contents.Reclaim(published, place, rewrites));
  }
  contents.Replace(inputs, outputs, returning);
  return AdoptAncestors(contents, adopting);
}

}  // namespace

bool IsRewritten(const Change& change, const Removal& removal) {
  const auto is_stated = [](const StagedFile& file) {
    return file.intent.rewrites && file.intent.is_stated();
  };
  return change.based_on && !change.files.empty() && !removal.apart_from_rewrite &&
         (removal.is_replaced || std::ranges::none_of(change.files, is_stated));
}

Result<Arrivals> SiftFiles(Table& table, const format::Root& root, const Change& change,
                           std::span<const Removal> removals) {
  if (change.files.empty() && removals.empty()) return Arrivals();
  if (change.is_fed) return AllOf(change.files);
  const format::Root typed = WithPartitionTypes(root, change);
  rules::PlaceComparer places(typed.columns, change.columns.rename);
  std::set<std::string> leaving;
  for (const Removal& removal : removals) leaving.insert(removal.name);
  std::map<std::string, bool> asked = change.terms;
  if (removals.empty()) std::erase_if(asked, [](const auto& term) { return !term.second; });
  const Terms terms(asked, places);

  LACUNA_ASSIGN(rules::Contents contents,
                rules::Contents::Open(typed, table, leaving, change.columns.rename));
  LACUNA_ASSIGN(const auto inputs, InputsOf(root, change, removals, contents));
  // It may read the whole index, which is too much for a question about each file.
  if (!change.is_of_one_file) LACUNA_TRY(LinkEarlierExports(table, root, contents));
  LACUNA_ASSIGN(const Facts facts,
                GatherFacts(table, root, change, leaving, terms, places, contents));
  const std::vector<Verdict> verdicts = VerdictsOn(change, facts.command);
  Arrivals arrivals = ListArrivals(facts, verdicts);
  TellVerdicts(change, terms, facts, verdicts, arrivals);
  if (change.is_of_one_file) return arrivals;

  for (const Removal& removal : removals) {
    if (!removal.id || !removal.emptied) continue;
    contents.MarkEmptied({removal.name, *removal.id});
    if (change.upserts()) contents.KeepName({removal.name, *removal.id});
  }
  if (change.leaves_moved_rows) LACUNA_TRY(ReleaseCorrections(change, terms, contents));
  LACUNA_TRY(Record(change, root.number, facts, verdicts, inputs, contents));
  LACUNA_TRY(RecordLoans(table, change, terms, inputs, arrivals.files, contents));
  LACUNA_TRY(NoteUntold(arrivals.files, contents));
  arrivals.index_notes = contents.Notes();
  return arrivals;
}

}  // namespace lacuna::publish
