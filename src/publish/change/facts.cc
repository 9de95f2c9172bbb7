#include "publish/change/facts.h"

#include <algorithm>
#include <filesystem>
#include <numeric>
#include <tuple>
#include <unordered_map>

#include "format/operations.h"
#include "publish/merge/deletion.h"
#include "publish/record/exported_files.h"
#include "publish/record/extent.h"
#include "publish/record/left_out.h"
#include "publish/record/namesakes.h"
#include "publish/record/untold.h"
#include "rules/judge.h"

namespace lacuna::publish {
namespace {

using format::NamedFile;
using rules::Fate;
using rules::Name;

// `root` has an empty value as null in a column that is no text.
rules::Place PlaceAsStored(const StagedFile& file, const format::Root& root) {
  std::vector<format::PartitionValue> values = file.entry.partition;
  for (format::PartitionValue& value : values) {
    const auto is_no_text = [&](const format::Column& column) {
      return column.IsStoredAs(value.column, root.number) && column.type != "VARCHAR" &&
             column.type != "BLOB";
    };
    if (value.text == "" && std::ranges::any_of(root.columns, is_no_text)) value.text.reset();
  }
  return rules::Place::Of(values);
}

bool IsOneFile(const StagedFile& a, const StagedFile& b) {
  std::error_code ignored;
  return a.source == b.source || std::filesystem::equivalent(a.source, b.source, ignored);
}

class Gatherer {
 public:
  Gatherer(Table& table, const format::Root& root, const std::set<std::string>& leaving,
           const Terms& terms, rules::PlaceComparer& places, rules::Contents& contents)
      : table_(table),
        root_(root),
        leaving_(leaving),
        terms_(terms),
        places_(places),
        contents_(contents) {}

  Result<Facts> Run(const Change& change) {
    std::vector<std::string> names;
    names.reserve(change.files.size());
    for (const StagedFile& file : change.files) names.push_back(file.entry.name);
    LACUNA_ASSIGN(auto found, format::FindFiles(root_.tree, table_, names));
    std::vector<std::pair<rules::File, FileFacts>> all;
    std::vector<Digest> ids;
    for (size_t i = 0; i < names.size(); ++i) {
      all.push_back(ByName(change.files[i], std::move(found[i])));
      filled_.insert(all.back().first.term);
      listed_.insert({names[i], change.files[i].published_id()});
      if (!change.files[i].from_folder) given_.insert({names[i], change.files[i].published_id()});
      if (all.back().first.name != Name::kSame) ids.push_back(change.files[i].published_id());
    }
    LACUNA_TRY(contents_.Load(ids));
    LACUNA_ASSIGN(whole_, CountFamilies(contents_, change.files));
    facts_.command = {terms_.all(), change.deletes(), change.replace_all};
    for (const size_t i : ByPreference(change.files, all)) {
      auto& [file, more] = all[i];
      // A sync has compared each file with the table.
      if (file.name != Name::kSame && change.operation != kSyncOperation) {
        LACUNA_TRY(AddBytes(file, more));
        LACUNA_TRY(TellFromGoneTwin(file, more, change));
        if (!file.intent.upserts) LACUNA_TRY(AddNamesakes(file, more));
      }
      AddEqual(file, more);
      facts_.command.files.push_back(file);
      facts_.files.push_back(std::move(more));
    }
    if (change.operation != kSyncOperation && !change.is_of_one_file && !facts_.command.deletes)
      LACUNA_TRY(AddUntoldHolders(change.remover));
    if (change.operation != kSyncOperation) LACUNA_TRY(AddRollbacks(change.rulings));
    ApplyRulingOnCopies(change.rulings);
    return std::move(facts_);
  }

 private:
  // Of equal files, the first is the one to take: that which has a name of the table's, then that
  // with most values from its folders, and then one that is not reached through a link.
  static std::vector<size_t> ByPreference(std::span<const StagedFile> files,
                                          std::span<const std::pair<rules::File, FileFacts>> all) {
    std::unordered_map<Digest, size_t> counts;
    for (const StagedFile& file : files) ++counts[file.published_id()];
    std::vector<std::tuple<bool, bool, bool, int64_t, bool>> ranks;
    for (const auto& [file, more] : all) {
      std::error_code ignored;
      const Path& source = more.file->source;
      const bool linked = counts[more.file->published_id()] > 1 &&
                          std::filesystem::canonical(source, ignored) != source;
      ranks.emplace_back(file.name != Name::kSame, !more.file->parts.empty(),
                         file.name != Name::kLeaving, -std::ssize(more.file->entry.partition),
                         linked);
    }
    std::vector<size_t> order(files.size());
    std::iota(order.begin(), order.end(), 0);
    std::ranges::stable_sort(order, {}, [&](size_t i) { return ranks[i]; });
    return order;
  }

  bool Leaves(const std::string& name, const NamedFile& named) const {
    return leaving_.contains(name) || leaving_.contains(named.entry.name);
  }

  std::optional<size_t> TermOf(const std::string& name, const NamedFile& named) const {
    const std::optional<size_t> own = terms_.Of(name);
    return own ? own : terms_.Of(named.entry.name);
  }

  std::pair<rules::File, FileFacts> ByName(const StagedFile& given,
                                           std::optional<NamedFile> named) {
    const std::string& name = given.entry.name;
    rules::File file{.intent = given.intent,
                     .named = !given.from_folder,
                     .exported = given.exported,
                     .empty = given.entry.live_rows() == 0,
                     .term = terms_.Of(name)};
    FileFacts more{&given, rules::Place::Of(given.entry.partition, given.source)};
    if (!named) return {file, std::move(more)};
    more.has_other_values =
        places_.Contradicts(PlaceAsStored(given, root_), rules::Place::Of(named->entry.partition));
    // An earlier release knows an export of a re-encoded file by its own id.
    const bool is_same = named->id == given.published_id() || named->id == given.entry.id;
    file.name = is_same && !more.has_other_values ? Name::kSame : Name::kOther;
    if (Leaves(name, *named)) {
      file.name = Name::kLeaving;
      file.term = TermOf(name, *named);
    }
    named->entry.bounds = {};  // They are most of an entry, and of no use here.
    more.namesake.emplace(name, *std::move(named));
    return {file, std::move(more)};
  }

  Status AddBytes(rules::File& file, FileFacts& more) {
    const StagedFile& given = *more.file;
    const Digest& id = given.published_id();
    rules::Twin& twin = more.twin;
    LACUNA_ASSIGN(twin, contents_.Find({given.entry.name, id}, more.place));
    LACUNA_ASSIGN(file.own, contents_.OwnFate({given.entry.name, id}, more.place));
    if (twin.fate != Fate::kNew && file.own == Fate::kNew && !file.empty) {
      LACUNA_ASSIGN(const std::optional<rules::Published> last, contents_.LastFrom(given.source));
      LACUNA_ASSIGN(file.own, last && last->id == id ? contents_.OwnFate(*last, more.place)
                                                     : Result<Fate>(Fate::kNew));
    }
    if (twin.fate < Fate::kLeaves && file.own == Fate::kNew && !given.parts.empty() &&
        LieInOtherPartitions(twin.name, given.parts.front().name))
      twin = {Fate::kUnsure, twin.name};
    // Two hours with no rows have the same bytes, and double nothing.
    if (file.empty) twin = {file.own, given.entry.name, "", given.entry.name};
    // What it was rewritten into may be coming back beside it.
    const auto is_given = [&](const rules::Published& heir) { return given_.contains(heir); };
    if (!given.intent.rewrites && std::ranges::any_of(twin.lost_heirs, is_given))
      twin.fate = std::min(twin.fate, Fate::kScattered);
    if (!twin.successor.empty()) LACUNA_TRY(CheckHeirs(given, twin));
    if (twin.fate == Fate::kNew && !given.parts.empty() && !file.empty) {
      LACUNA_ASSIGN(twin, FindAncestors(table_, root_.tree, contents_, leaving_, given));
      if (twin.fate <= Fate::kRewritten && file.name == Name::kOther) file.name = Name::kSame;
      if (twin.fate == Fate::kUnsure && file.name == Name::kLeaving) twin = {};
    }
    // Alone, a file of a wide rewrite does not tell all the inputs whose rows it has.
    if (twin.fate == Fate::kNew && file.name != Name::kLeaving) {
      for (const Ancestor& input : given.parts) {
        if (input.share.count > 0 && !input.share.lists_all && !whole_.contains(input.family))
          twin = {Fate::kUnsure, input.name};
      }
    }
    if (twin.fate == Fate::kScattered && file.own == Fate::kRewritten) file.own = twin.fate;
    // Its rows are in the scope if all that they were rewritten into is.
    const std::optional<size_t> heirs_term = terms_.Of(twin.leaving_heir);
    if (twin.fate == Fate::kRemoved && twin.lost_heirs.empty() && heirs_term &&
        terms_.all()[*heirs_term].replaces && !filled_.contains(heirs_term)) {
      twin.fate = Fate::kLeaves;
      twin.leaver = twin.leaving_heir;
    }
    file.fate = twin.fate;
    if (twin.fate == Fate::kLeaves) file.leaves_by = terms_.Of(twin.leaver);
    // Bytes that have had a name outside the scope were closed before, and removed on purpose.
    const auto is_in_scope = [&](const std::string& name) { return terms_.Of(name).has_value(); };
    if (twin.fate == Fate::kRemoved && std::ranges::all_of(contents_.NamesOf(id), is_in_scope))
      file.leaves_by = terms_.Of(twin.name);
    return {};
  }

  // No row has been taken out since. It can only turn a file's acceptance into a refusal.
  Result<int64_t> TimeOfLastRemoval() {
    constexpr uint64_t kVersionsMax = 1000;
    if (last_removal_ms_ != 0) return last_removal_ms_;
    LACUNA_ASSIGN(const auto newest_first,
                  table_.tier().History(table_.name(), {.limit = kVersionsMax}));
    for (const net::Version& version : newest_first) {
      last_removal_ms_ = version.time_ms;
      if (format::HasAny(format::EffectsOf(version.operation), format::kTakesRowsOut)) break;
    }
    return last_removal_ms_;
  }

  // Whether the file is one that the table took from elsewhere, and no other with its bytes. Empty
  // if the record can't tell.
  Result<std::optional<bool>> HasMoved(const StagedFile& given) {
    const Digest& id = given.published_id();
    std::optional<bool> moved = false;
    for (const std::string& name : contents_.NamesOf(id)) {
      const size_t last = name.rfind('/') + 1;
      const auto folder = places_.SpellingOf(name.substr(0, last), given.entry.name);
      if (folder && *folder + name.substr(last) == given.entry.name) return std::optional(true);
      LACUNA_ASSIGN(const rules::Coming coming, contents_.ComingOf({name, id}));
      if (coming.identity == IdentityOf(given)) return std::optional(true);
      if (listed_.contains({name, id})) continue;
      // That file may have been written again or copied before it went.
      LACUNA_ASSIGN(const int64_t removed_ms,
                    given.intent.doubles ? TimeOfLastRemoval() : int64_t{0});
      if (!coming.identity || given.stamp.modified_nanos / 1'000'000 < removed_ms) moved.reset();
    }
    return moved;
  }

  // For a new name with gone bytes. The gone file's fate is its own if it is that file, an export
  // of it, or a known copy. It is new data if it is another and the user allows equal files.
  Status TellFromGoneTwin(rules::File& file, FileFacts& more, const Change& change) {
    if ((file.fate != Fate::kDeleted && file.fate != Fate::kRemoved) || file.own != Fate::kNew)
      return {};
    const StagedFile& given = *more.file;
    LACUNA_ASSIGN(const std::optional<bool> moved,
                  given.parts.empty() && !given.exported ? HasMoved(given) : std::optional(true));
    if (file.intent.doubles && !moved.value_or(change.rulings.copies != kTakeThem) &&
        change.rulings.copies != kSkipThem) {
      more.twin = {};
      file.fate = Fate::kNew;
      file.leaves_by.reset();
      return {};
    }
    if (rules::IsCopyOfScope(facts_.command, file)) return {};
    // A deletion chose rows by their values, which any equal file has too.
    bool is_it = moved.value_or(!file.intent.doubles) || change.rulings.copies == kSkipThem ||
                 (file.fate == Fate::kDeleted && !file.intent.doubles);
    if (!is_it && !change.is_of_one_file) {
      LACUNA_ASSIGN(is_it, left_out_.Has({given.entry.name, given.published_id()}));
    }
    // The user has ruled on it, and is not asked again.
    if (is_it && moved != true && file.intent.doubles) file.fate = Fate::kRemoved;
    if (is_it) file.own = file.fate;
    return {};
  }

  // --based-on says what replaced these bytes, but not that the same rows did, nor that they
  // stayed. Bounds can only turn the note that a named file is left out into a refusal.
  Status CheckHeirs(const StagedFile& given, rules::Twin& twin) {
    const rules::Published known{twin.name, given.published_id()};
    // If both come from exports, their table may have gone back to this file.
    LACUNA_ASSIGN(const bool came_cut, given.exported ? contents_.CameCut(known) : false);
    LACUNA_ASSIGN(const bool in_part, contents_.HasOnlyPartOf(known));
    if ((came_cut || in_part) && (twin.fate == Fate::kRewritten || !given.intent.rewrites))
      twin.fate = Fate::kUnsure;
    if (twin.fate != Fate::kRewritten || given.from_folder) return {};
    LACUNA_ASSIGN(const rules::Heirs heirs, contents_.HeirsOf(known));
    LACUNA_ASSIGN(const std::vector<Extent> extents, ExtentsOf(table_, root_, heirs.files));
    if (!heirs.all || !MayHoldAll(extents, ExtentOf(given, root_))) twin.fate = Fate::kScattered;
    return {};
  }

  // A correction must not go in beside the old rows because its folder is spelt otherwise, or a
  // rewrite has freed its name.
  Status AddNamesakes(rules::File& file, FileFacts& more) {
    if (file.name != Name::kFree || (file.fate != Fate::kNew && leaving_.empty())) return {};
    const StagedFile& given = *more.file;
    LACUNA_ASSIGN(auto others, namesakes_.Of(given));
    for (auto& [name, named] : others) {
      if (Leaves(name, named)) {
        if (!file.term) file.term = TermOf(name, named);
        file.name = Name::kLeaving;
      } else if (file.empty && named.id == given.published_id()) {
        file.name = Name::kSame;
      } else if (file.fate == Fate::kNew && !file.intent.doubles) {
        file.name = Name::kOther;
      } else {
        continue;
      }
      more.namesake.emplace(name, std::move(named));
      if (file.name != Name::kLeaving) break;
    }
    if (file.name != Name::kFree || file.fate != Fate::kNew) return {};
    LACUNA_ASSIGN(const std::optional<rules::Published> former,
                  contents_.FormerFile(given.entry.name));
    const bool was_anothers = former && former->id != given.published_id();
    LACUNA_ASSIGN(rules::Heirs heirs, was_anothers ? contents_.HeirsOf(*former) : rules::Heirs());
    if (was_anothers && heirs.files.empty()) {
      LACUNA_ASSIGN(heirs.files, contents_.HeirsOfEmptied(*former));
    }
    // For a name in the scope, moved_rows.h has asked.
    if (!file.term && heirs.files.empty()) {
      LACUNA_ASSIGN(heirs.files, contents_.HeirsOfCorrected(given.entry.name));
    }
    if (heirs.files.empty()) return {};
    file.name = Name::kReserved;
    more.twin.successor = heirs.files.front().name;
    return {};
  }

  // The user's word stands for the record that would have settled such a file.
  void ApplyRulingOnCopies(const Rulings& rulings) {
    for (rules::File& file : facts_.command.files) {
      if (rulings.copies.empty() || !rules::IsCopyOfScope(facts_.command, file)) continue;
      if (rulings.copies == kSkipThem) {
        file.fate = file.own = Fate::kRemoved;
      } else if (file.fate == Fate::kLeaves) {
        file.own = Fate::kLeaves;
      }
    }
  }

  // The file itself, and then those that an export made it from.
  static Provenance SourcesOf(const rules::File& file, const FileFacts& more) {
    const StagedFile& given = *more.file;
    Provenance sources = file.name == Name::kSame ? Provenance() : AncestorsOf(given);
    sources.insert(sources.begin(),
                   {given.entry.name, given.published_id(), Ancestor::Role::kWhole, more.place});
    return sources;
  }

  // The rollback that took a correction out has brought back what that had replaced.
  Status AddRestoredOriginal(rules::File& file, FileFacts& more) {
    if (facts_.command.deletes) return {};
    LACUNA_ASSIGN(const std::string name, contents_.RestoredOriginalOf(more.file->entry.name));
    if (!name.empty()) more.twin = {file.fate = Fate::kUnsure, name};
    return {};
  }

  Status AddRollbacks(const Rulings& rulings) {
    for (size_t i = 0; i < facts_.files.size(); ++i) {
      rules::File& file = facts_.command.files[i];
      FileFacts& more = facts_.files[i];
      if (file.fate != Fate::kNew || file.name == Name::kSame || file.empty) continue;
      for (const Ancestor& source : SourcesOf(file, more)) {
        LACUNA_ASSIGN(const bool was_undone, contents_.WasUndone(source.id, source.place));
        if (!was_undone) continue;
        if (rulings.rolled_back == kTakeThem) {
          LACUNA_TRY(AddRestoredOriginal(file, more));
          break;
        }
        file.fate = more.twin.fate = Fate::kUndone;
        if (file.named && rulings.rolled_back.empty()) LACUNA_TRY(AddRestoredOriginal(file, more));
        if (rulings.rolled_back != kSkipThem) break;
        // Its other rows must not be skipped with those.
        if (source.role != Ancestor::Role::kWhole) {
          more.twin = {file.fate = Fate::kUnsure, source.name};
        } else {
          file.own = Fate::kRemoved;
        }
        break;
      }
    }
    return {};
  }

  Status AddUntoldHolders(const RowRemover* rows) {
    std::vector<const StagedFile*> news;
    for (size_t i = 0; i < facts_.files.size(); ++i) {
      const rules::File& file = facts_.command.files[i];
      if (file.fate == Fate::kNew && file.name == Name::kFree && !file.intent.rewrites &&
          !file.intent.doubles)
        news.push_back(facts_.files[i].file);
    }
    const RowFinder has_row =
        rows == nullptr ? RowFinder() : std::bind_front(&RowRemover::HasRow, rows);
    LACUNA_ASSIGN(const auto holders, FindUntoldHolders(table_, root_, contents_, news, has_row));
    for (size_t i = 0; i < facts_.files.size(); ++i) {
      const auto holder = holders.find(facts_.files[i].file);
      if (holder == holders.end()) continue;
      facts_.command.files[i].fate = Fate::kUnsure;
      facts_.files[i].twin = {Fate::kUnsure, holder->second};
    }
    return {};
  }

  // Files of one command are compared as the table's are, by their bytes and by their ancestors.
  void AddEqual(rules::File& file, FileFacts& more) {
    const StagedFile& given = *more.file;
    if (file.empty) return;
    const size_t index = facts_.files.size();
    for (const Ancestor& source : SourcesOf(file, more)) {
      for (const auto& [other, theirs] : sources_[source.id]) {
        if (other == index || !places_.Overlap(source.place, theirs.place)) continue;
        const StagedFile& first = *facts_.files[other].file;
        const bool has_bytes = first.published_id() == given.published_id();
        const bool has_name = Path(source.name).filename() == Path(theirs.name).filename();
        if (has_bytes ||
            (has_name && std::max(source.role, theirs.role) == Ancestor::Role::kWhole)) {
          const bool is_link = !has_bytes || IsOneFile(first, given);
          if (file.equal && (file.equal->is_link || !is_link)) continue;
          file.equal = {other, is_link, first.source.parent_path() == given.source.parent_path()};
          if (file.fate == Fate::kNew) more.twin.name = first.entry.name;
        } else if (has_name && !file.equal && file.fate == Fate::kNew &&
                   facts_.command.files[other].fate == Fate::kNew &&
                   (source.family.empty() || source.family != theirs.family)) {
          more.twin = {file.fate = Fate::kUnsure, theirs.name};
        }
      }
      sources_[source.id].emplace_back(index, source);
    }
  }

  Table& table_;
  const format::Root& root_;
  const std::set<std::string>& leaving_;
  const Terms& terms_;
  rules::PlaceComparer& places_;
  rules::Contents& contents_;
  Namesakes namesakes_{root_.tree, table_, places_, contents_};
  LeftOut left_out_{table_};
  int64_t last_removal_ms_ = 0;
  std::unordered_map<Digest, std::vector<std::pair<size_t, Ancestor>>> sources_;
  std::set<rules::Published> given_;        // by name
  std::set<rules::Published> listed_;       // by name or in a folder
  std::set<std::optional<size_t>> filled_;  // the terms that some file lies in
  std::set<std::string> whole_;             // families
  Facts facts_;
};

}  // namespace

Terms::Terms(const std::map<std::string, bool>& terms, rules::PlaceComparer& places)
    : places_(places) {
  for (const auto& [text, replaces] : terms) {
    // A folder sorts before all that lies in it.
    if (const std::optional<size_t> outer = Of(text); outer && all_[*outer].replaces == replaces)
      continue;
    if (text.ends_with('/')) {
      folders_.emplace(folders_.begin(), text, all_.size());
    } else {
      names_.emplace(text, all_.size());
    }
    all_.push_back({replaces, text.ends_with('/')});
  }
}

std::optional<size_t> Terms::Of(const std::string& name) const {
  if (const auto found = names_.find(name); found != names_.end()) return found->second;
  for (const auto& [folder, term] : folders_) {
    if (places_.SpellingOf(folder, name)) return term;
  }
  return std::nullopt;
}

Result<Facts> GatherFacts(Table& table, const format::Root& root, const Change& change,
                          const std::set<std::string>& leaving, const Terms& terms,
                          rules::PlaceComparer& places, rules::Contents& contents) {
  return Gatherer(table, root, leaving, terms, places, contents).Run(change);
}

}  // namespace lacuna::publish
