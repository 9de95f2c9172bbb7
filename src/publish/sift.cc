#include "publish/sift.h"

#include <algorithm>
#include <array>
#include <numeric>
#include <tuple>
#include <unordered_map>

#include "base/text.h"
#include "format/tree/notes.h"
#include "publish/contents.h"
#include "publish/earlier_exports.h"
#include "publish/exported_files.h"
#include "publish/extent.h"
#include "publish/families.h"
#include "publish/namesakes.h"
#include "publish/shares.h"

namespace lacuna::publish {
namespace {

using format::NamedFile;

constexpr size_t kDoublesNamedMax = 5;

Published PublishedAs(const StagedFile& file) { return {file.entry.name, file.published_id()}; }

// `root` has an empty value as null in a column that is no text.
Place PlaceAsStored(const StagedFile& file, const format::Root& root) {
  std::vector<format::PartitionValue> values = file.entry.partition;
  for (format::PartitionValue& value : values) {
    const auto is_no_text = [&](const format::Column& column) {
      return column.IsStoredAs(value.column, root.number) && column.type != "VARCHAR" &&
             column.type != "BLOB";
    };
    if (value.text == "" && std::ranges::any_of(root.columns, is_no_text)) value.text.reset();
  }
  return Place::Of(values);
}

bool SameFile(const StagedFile& file, const NamedFile& named, const format::Root& root,
              PlaceComparer& places) {
  // An earlier release knows an export of a re-encoded file by its own id.
  return (named.id == PublishedAs(file).id || named.id == file.entry.id) &&
         !places.Contradicts(PlaceAsStored(file, root), Place::Of(named.entry.partition));
}

bool IsOneFile(const StagedFile& a, const StagedFile& b) {
  std::error_code ignored;
  return a.source == b.source || std::filesystem::equivalent(a.source, b.source, ignored);
}

Error NameInUse(const std::string& name, const NamedFile& named) {
  return Fail(Code::kConflict, Reason::kNameInUse,
              "the table already has a different file named '{0}'{1}; add `--remove {0}` to "
              "replace it, or give this one another name",
              name, named.absorbed ? ", merged into " + named.entry.name : "");
}

Error NameInOtherPartition(const std::string& name) {
  return Fail(Code::kConflict, Reason::kNameInUse,
              "the table already has a different file named '{0}', with other values from its "
              "folders. To keep both, give the folder above those as --base. Only if that one is "
              "to leave, give --remove {0}",
              name);
}

Error MayHaveRowsBack(const Twin& twin) {
  return Fail(
      Code::kConflict, Reason::kRowsInDoubt,
      "the table took the rows of '{}' from another export, as '{}', after some were "
      "deleted or rewritten. To follow the source as it is here, publish its whole export with "
      "--replace-all; otherwise leave this one out",
      twin.name, twin.successor);
}

Error RowsInDoubt(const Twin& twin) {
  return Fail(Code::kConflict, Reason::kRowsInDoubt,
              "it has the same bytes as '{}'{}, so nothing tells whether it doubles rows or takes "
              "the place of what this command removes; leave it out, or add --allow-duplicates",
              twin.name, twin.successor.empty() ? "" : ", which was replaced under --based-on");
}

Error MayBeWantedBack(const Twin& twin) {
  return Fail(Code::kConflict, Reason::kRowsInDoubt,
              "it has the same bytes as '{}', whose rows were taken out of the table, and nothing "
              "tells whether they are meant to come back; leave it out, or name the file itself{}",
              twin.name,
              twin.emptied || !twin.successor.empty() ? " and add --allow-duplicates" : "");
}

Error HasRemovedRows(const Twin& twin) {
  return Fail(Code::kConflict, Reason::kRowsInDoubt,
              "an export merged '{}' into it, which --remove took out of the table; to take those "
              "rows back with the others, name the file itself",
              twin.name);
}

Error MayBePartlyThere(const Twin& twin) {
  return Fail(Code::kConflict, Reason::kRowsInDoubt,
              "it has the same bytes as '{}', which was rewritten or exported. The table "
              "may have some of its rows, as in '{}', and lack others; leave it out, remove the "
              "files that have them, or add --allow-duplicates to add all its rows",
              twin.name, twin.successor);
}

Error MayCorrect(const Published& former, const Published& heir) {
  return Fail(Code::kConflict, Reason::kRowsInDoubt,
              "the table had another file named '{}', whose rows a rewrite or an export put into "
              "files such as '{}'. If this one corrects it, take those rows out with "
              "--delete-where in the same command; otherwise add --allow-duplicates",
              former.name, heir.name);
}

Error ExportedTwice(const Twin& twin) {
  return Fail(Code::kConflict, Reason::kRowsInDoubt,
              "it has the same bytes as '{}', and both come from a table, which may have had those "
              "rows twice; add --allow-duplicates to take both, or leave one out",
              twin.name);
}

Error MayBeMergedInto(const std::string& merged) {
  return Fail(Code::kConflict, Reason::kRowsInDoubt,
              "its rows may be in '{}', a merged file from an export that does not list its parts; "
              "leave it out, or add --allow-duplicates",
              merged);
}

Error MayShareRows(const std::string& other) {
  return Fail(Code::kConflict, Reason::kRowsInDoubt,
              "it may share rows with '{}': one of the two comes from a wide rewrite whose other "
              "files the table lacks, and does not list all its inputs. Publish the rest of that "
              "export too, or add --allow-duplicates if the rows are new",
              other);
}

Error HasRowsOfExport(const std::string& part) {
  return Fail(Code::kConflict, Reason::kRowsInDoubt,
              "an export wrote it from '{}', whose rows the table may have; leave it out, publish "
              "a whole export with --replace-all, or add --allow-duplicates",
              part);
}

// Of equal files, the one to take comes first: that with most values from its folders, and then
// one that is not reached through a link such as `latest`.
std::vector<size_t> ByPreference(std::span<const StagedFile> files) {
  std::unordered_map<Digest, size_t> counts;
  for (const StagedFile& file : files) ++counts[PublishedAs(file).id];
  std::vector<std::pair<int64_t, bool>> ranks;
  for (const StagedFile& file : files) {
    std::error_code ignored;
    const bool linked = counts[PublishedAs(file).id] > 1 &&
                        std::filesystem::canonical(file.source, ignored) != file.source;
    ranks.emplace_back(-std::ssize(file.entry.partition), linked);
  }
  std::vector<size_t> order(files.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, {}, [&](size_t i) { return ranks[i]; });
  return order;
}

class Sifter {
 public:
  // `replaced` has the files whose rows the change's files take over, if it is a re-sort.
  Sifter(Table& table, const format::Root& root, PlaceComparer& places, const Change& change,
         const std::set<std::string>& leaving, std::vector<Published> replaced, Contents& contents)
      : table_(table),
        root_(root),
        change_(change),
        places_(places),
        leaving_(leaving),
        replaced_(std::move(replaced)),
        contents_(contents) {
    std::set<std::string> unmatched = leaving;
    for (const StagedFile& file : change.files) {
      unmatched.erase(file.entry.name);
      by_id_.emplace(file.published_id(), &file);
    }
    leaves_a_gap_ = !unmatched.empty();
  }

  // `named` is what the file's name stands for, once the removals are applied.
  Status Sift(const StagedFile& file, const NamedFile* named) {
    const Place place = Place::Of(file.entry.partition, file.source);
    LACUNA_ASSIGN(std::optional<Twin> twin, contents_.Find(PublishedAs(file), place));
    const Twin own{.name = file.entry.name, .removed = true};
    // --allow-duplicates takes it beside an equal file, but not back after it was removed.
    LACUNA_ASSIGN(const bool was_removed,
                  twin&& file.from_folder&& MayDouble(file) && !ComesBack(file, own)
                      ? contents_.WasRemoved(PublishedAs(file), place)
                      : false);
    if (was_removed) twin = own;
    if (twin && twin->removed && !ComesBack(file, *twin)) {
      LACUNA_ASSIGN(const bool is_it, IsTheVeryFile(file, *twin) ? true : HasMoved(file, *twin));
      if (is_it && !IsInRemovedFolder(file)) return KeepOut(file, *twin);
      if (named == nullptr) return Refuse(file, MayBeWantedBack(*twin));
    }
    // Two hours with no rows have the same bytes, and double nothing.
    if (twin && (twin->removed || file.entry.rows == 0)) twin.reset();
    // Deleted rows come back only by a command that asks for duplicates or replaces that file.
    if (twin && twin->emptied && (MayDouble(file) || IsReplaced(file))) twin.reset();
    if (twin && !twin->successor.empty() && named == nullptr && !Rewrites(file)) {
      LACUNA_ASSIGN(const bool in_part, contents_.HasOnlyPartOf({twin->name, file.published_id()}));
      if (in_part) {
        return MayDouble(file) ? Take(file, place, true) : Refuse(file, MayBePartlyThere(*twin));
      }
    }
    if (named != nullptr) {
      const bool replayed = twin && twin->name == file.entry.name && !twin->successor.empty();
      if (replayed && !MayDouble(file)) return SiftRewritten(file, *twin, named);
      LACUNA_ASSIGN(const auto held, exports_.Find(file, place));
      if (held && held->is_whole && !MayDouble(file) && !Rewrites(file))
        return LeaveOutExported(file, held->name);
      if (places_.Contradicts(PlaceAsStored(file, root_), Place::Of(named->entry.partition)))
        return Refuse(file, NameInOtherPartition(file.entry.name));
      return Refuse(file, NameInUse(file.entry.name, *named));
    }
    if (!twin && file.from_folder && !leaving_.empty() && !IsReplaced(file)) {
      LACUNA_ASSIGN(const auto rewritten, contents_.FindWithLeavingHeir(PublishedAs(file), place));
      if (rewritten && !leaves_a_gap_ && IsTheVeryFile(file, *rewritten))
        return KeepOut(file, *rewritten);
      if (rewritten && !MayDouble(file)) in_place_of_heirs_.emplace(&file, *rewritten);
    }
    if (!twin) return SiftNew(file, place);
    // --allow-duplicates does not bring back a folder's file that another has replaced.
    if (MayDouble(file) && twin->name == file.entry.name && !twin->successor.empty() &&
        !twin->in_doubt && !Rewrites(file) && !ComesBack(file, own) && !IsInRemovedFolder(file)) {
      return KeepOut(file, *twin);
    }
    // An earlier rewrite's input has rows in outputs that stay. FinishRewrite counts without it.
    if (Rewrites(file) && twin->in_doubt && !MayDouble(file) && !IsReplaced(file) &&
        !IsInRemovedFolder(file) && IsTheVeryFile(file, *twin)) {
      return KeepOut(file, *twin);
    }
    if (MayDouble(file) || TakesPlace(file, *twin)) return Take(file, place, true);
    if (twin->in_doubt && !leaves_a_gap_ && IsTheVeryFile(file, *twin)) return KeepOut(file, *twin);
    if (twin->in_doubt) return Refuse(file, RowsInDoubt(*twin));
    if (!twin->successor.empty()) return SiftRewritten(file, *twin, nullptr);
    if (twin->emptied) {
      if (!IsInRemovedFolder(file) && IsTheVeryFile(file, *twin)) return KeepOut(file, *twin);
      return leaves_a_gap_ ? Refuse(file, MayBeWantedBack(*twin)) : LeaveOut(file, *twin);
    }
    if (Rewrites(file) && !twin->arriving)
      return IsTheVeryFile(file, *twin) ? KeepOut(file, *twin) : Refuse(file, RowsInDoubt(*twin));
    LACUNA_ASSIGN(const bool twice, file.exported ? IsExportedTwice(file, place, *twin) : false);
    return twice ? Refuse(file, ExportedTwice(*twin)) : LeaveOut(file, *twin);
  }

  Result<Arrivals> Finish() && {
    std::ranges::sort(arrivals_.files);
    LACUNA_TRY(exports_.Finish());
    LACUNA_ASSIGN(const auto holders,
                  FindUntoldHolders(table_, root_, contents_, unvouched_, change_.remover));
    for (const auto& [file, holder] : holders) {
      if (std::erase(arrivals_.files, file) > 0) LACUNA_TRY(Refuse(*file, MayBeMergedInto(holder)));
    }
    if (!change_.is_of_one_file) {
      LACUNA_ASSIGN(const auto kin, FindUnlistedKin(table_, root_, contents_, arrivals_.files,
                                                    unvouched_, leaving_));
      for (const auto& [file, other] : kin) {
        if (std::erase(arrivals_.files, file) > 0) LACUNA_TRY(Refuse(*file, MayShareRows(other)));
      }
    }
    LACUNA_TRY(NoteUntold(arrivals_.files, contents_));
    LACUNA_TRY(CheckInPlaceOfHeirs());
    if (change_.based_on) LACUNA_TRY(FinishRewrite(*change_.based_on));
    std::vector<const StagedFile*> taken_out;
    for (const auto& [file, twin] : kept_out_) {
      if (twin.removed || twin.emptied) {
        LACUNA_ASSIGN(const uint64_t left_at,
                      leaving_.empty() ? 0 : contents_.LeftAt({twin.name, file->published_id()}));
        arrivals_.taken_out.push_back({file, twin.emptied, left_at});
      }
      if (twin.removed) {
        taken_out.push_back(file);
      } else {
        LACUNA_TRY(LeaveOut(*file, twin, "which was rewritten or exported as"));
      }
    }
    if (doubles_ > kDoublesNamedMax) {
      arrivals_.notes.push_back(
          std::format("leaving out {} more such files", doubles_ - kDoublesNamedMax));
    }
    const auto has_heir = [](const auto& kept) { return !kept.second.successor.empty(); };
    if (std::ranges::any_of(kept_out_, has_heir)) {
      arrivals_.notes.emplace_back(
          "to add its rows again, name a file itself with --allow-duplicates");
    } else if (doubles_ > 0) {
      arrivals_.notes.emplace_back("--allow-duplicates would add those rows again");
    }
    if (!taken_out.empty()) {
      const size_t more = taken_out.size() - 1;
      arrivals_.notes.push_back(
          std::format("leaving out {}{}, which --remove took out of the table; name a file itself "
                      "to publish it again",
                      taken_out.front()->source.string(),
                      more == 0 ? "" : " and " + Count(more, "other file")));
    }
    arrivals_.index_notes = contents_.Notes();
    return std::move(arrivals_);
  }

 private:
  bool MayDouble(const StagedFile& file) const {
    return change_.allow_duplicates || file.allow_duplicates;
  }
  bool Rewrites(const StagedFile& file) const {
    return !replaced_.empty() && !file.apart_from_rewrite;
  }
  bool IsReplaced(const StagedFile& file) const {
    return change_.replace_all || leaving_.contains(file.entry.name);
  }
  bool IsInRemovedFolder(const StagedFile& file) const {
    return std::ranges::any_of(change_.removed_folders, [&](const std::string& folder) {
      return file.entry.name.starts_with(folder);
    });
  }
  bool IsGivenTwice(const StagedFile& file) const {
    return std::ranges::any_of(arrivals_.files, [&](const StagedFile* other) {
      return other->published_id() == file.published_id() && IsOneFile(*other, file);
    });
  }

  // A twin that the table has may be this file from an earlier export, unless the two lie together.
  Result<bool> IsExportedTwice(const StagedFile& file, const Place& place, const Twin& twin) {
    if (twin.arriving) return !IsGivenTwice(file);
    const auto [first, last] = by_id_.equal_range(file.published_id());
    const bool together = std::any_of(first, last, [&](const auto& equal) {
      const StagedFile& other = *equal.second;
      return other.entry.name == twin.name && !IsOneFile(other, file) &&
             other.source.parent_path() == file.source.parent_path();
    });
    LACUNA_ASSIGN(const bool removed, contents_.WasRemoved(PublishedAs(file), place));
    return together && !removed;
  }

  // A job publishes its whole folder every hour, and must not undo what was done to a file in it.
  // It may name the file from another base, and the folder may have links to it, or copies.
  bool IsTheVeryFile(const StagedFile& file, const Twin& twin) const {
    const auto [first, last] = by_id_.equal_range(file.published_id());
    return file.from_folder && std::any_of(first, last, [&](const auto& equal) {
             return MayNameOneFile(equal.second->entry.name, twin.name);
           });
  }

  // Whether it has come from the removed file's folder along with one that the table still has, as
  // when a job moves what it has published from new/ to done/.
  Result<bool> HasMoved(const StagedFile& file, const Twin& removed) {
    const auto folders = FoldersApart(file.entry.name, removed.name);
    if (!folders) return false;
    if (const auto known = moves_.find(*folders); known != moves_.end()) return known->second;
    const auto& [now, then] = *folders;
    std::vector<std::string> names;
    std::vector<Digest> ids;
    for (const StagedFile& other : change_.files) {
      if (other.entry.rows == 0 || !other.entry.name.starts_with(now)) continue;
      std::string name = then + other.entry.name.substr(now.size());
      const auto [first, last] = by_id_.equal_range(other.published_id());
      if (std::any_of(first, last,
                      [&](const auto& same) { return same.second->entry.name == name; }))
        continue;
      names.push_back(std::move(name));
      ids.push_back(other.published_id());
    }
    LACUNA_ASSIGN(const auto found, format::FindFiles(root_.tree, table_, names));
    bool& moved = moves_[*folders];
    for (size_t i = 0; i < names.size(); ++i) {
      const std::optional<NamedFile>& named = found[i];
      moved = moved || (named && named->id == ids[i] && !leaving_.contains(names[i]));
    }
    return moved;
  }

  // Whether the command asks for the bytes of a file that was removed.
  bool ComesBack(const StagedFile& file, const Twin& removed) const {
    if (!file.from_folder || change_.operation == kSyncOperation || IsReplaced(file)) return true;
    if (removed.name == file.entry.name) return file.entry.rows == 0 && IsInRemovedFolder(file);
    return file.entry.rows == 0 || MayDouble(file) || IsInRemovedFolder(file);
  }

  // Leaving out a correction, or what a re-sort wrote, would leave only its removals.
  bool TakesPlace(const StagedFile& file, const Twin& twin) const {
    const bool given_twice = twin.arriving && twin.successor.empty();
    if (!given_twice && leaving_.contains(file.entry.name)) return true;
    if (!Rewrites(file)) return false;
    return given_twice ? !IsGivenTwice(file) : twin.in_doubt || twin.arriving;
  }

  // --based-on says what replaced these bytes, but not that the same rows did, nor that they
  // stayed.
  Status SiftRewritten(const StagedFile& file, const Twin& twin, const NamedFile* named) {
    // If both come from exports, their table may have gone back to this file.
    LACUNA_ASSIGN(const bool came_cut,
                  file.exported ? contents_.CameCut({twin.name, file.published_id()}) : false);
    if (came_cut) return Refuse(file, MayHaveRowsBack(twin));
    if (!twin.arriving && !IsInRemovedFolder(file) && IsTheVeryFile(file, twin))
      return KeepOut(file, twin);
    LACUNA_ASSIGN(const Heirs heirs, contents_.HeirsOf({twin.name, file.published_id()}));
    LACUNA_ASSIGN(const std::vector<Extent> extents, ExtentsOf(table_, root_, heirs.files));
    if (heirs.all && MayHoldAll(extents, ExtentOf(file, root_))) {
      if (Rewrites(file) && named == nullptr) return Refuse(file, RowsInDoubt(twin));
      return LeaveOut(file, twin);
    }
    return Refuse(file,
                  named != nullptr ? NameInUse(file.entry.name, *named) : MayBePartlyThere(twin));
  }

  // A correction must not go in beside the old rows because its folder is spelt otherwise, or a
  // re-sort has freed its name.
  Status SiftNew(const StagedFile& file, const Place& place) {
    if (MayDouble(file) || IsReplaced(file)) return Take(file, place, false);
    const bool replaces_rows = Rewrites(file) || !change_.delete_where.empty();
    std::optional<ExportedFiles::Held> held;
    if (!replaces_rows && file.entry.rows > 0) {
      LACUNA_ASSIGN(held, exports_.Find(file, place));
    }
    if (held && held->is_whole) return LeaveOutExported(file, held->name);
    LACUNA_ASSIGN(const auto namesakes, namesakes_.Of(file));
    for (const auto& [name, named] : namesakes) {
      if (leaving_.contains(name) || leaving_.contains(named.entry.name)) continue;
      if (file.entry.rows == 0 && named.id == file.published_id()) return {};
      return Refuse(file, NameInUse(name, named));
    }
    if (replaces_rows || file.entry.rows == 0) return Take(file, place, false);
    if (held) return Refuse(file, HasRowsOfExport(held->name));
    if (file.from_folder && leaving_.empty()) {
      LACUNA_ASSIGN(const auto removed, exports_.FindRemoved(file, place));
      if (removed && removed->is_whole) return KeepOut(file, removed->twin);
      if (removed) return Refuse(file, HasRemovedRows(removed->twin));
    }
    unvouched_.push_back(&file);
    LACUNA_ASSIGN(const std::optional<Published> former, contents_.FormerFile(file.entry.name));
    if (!former || former->id == file.published_id()) return Take(file, place, false);
    LACUNA_ASSIGN(const Heirs heirs, contents_.HeirsOf(*former));
    LACUNA_ASSIGN(const std::vector<Published> near,
                  FilesNear(table_, root_, heirs.files, std::array{&file}));
    return near.empty() ? Take(file, place, false)
                        : Refuse(file, MayCorrect(*former, near.front()));
  }

  Status Take(const StagedFile& file, const Place& place, bool has_twin) {
    const bool resort = Rewrites(file);
    if (resort) {
      LACUNA_ASSIGN(const bool returns, contents_.IsLeaving(PublishedAs(file), place));
      if (returns) returning_.insert(PublishedAs(file));
    }
    arrivals_.files.push_back(&file);
    const bool asked = has_twin && MayDouble(file);
    LACUNA_TRY(contents_.Add(PublishedAs(file), place,
                             asked ? Contents::Intent::kDuplicate : Contents::Intent::kOnce));
    const bool syncs = change_.operation == kSyncOperation;
    if (!syncs) contents_.NoteComing(PublishedAs(file), file.source, root_.number);
    // A sync keeps no other file's rows, so whatever replaced these bytes no longer has them.
    if (has_twin && !resort && !syncs) return {};
    LACUNA_TRY(contents_.Reclaim(PublishedAs(file), place, resort));
    return resort ? Status() : exports_.Link(file, place);
  }

  Status Refuse(const StagedFile& file, Error error) {
    arrivals_.refused.emplace_back(&file, std::move(error));
    return {};
  }

  Status KeepOut(const StagedFile& file, const Twin& twin) {
    kept_out_.emplace_back(&file, twin);
    return {};
  }

  Status LeaveOut(const StagedFile& file, const Twin& twin,
                  std::string_view fate = "whose rows are now in") {
    if (++doubles_ > kDoublesNamedMax) return {};
    std::string note = std::format("leaving out {}, which has the same bytes as '{}'",
                                   file.source.string(), twin.name);
    if (twin.emptied) note += ", whose rows --delete-where has deleted";
    if (!twin.successor.empty()) note += std::format(", {} '{}'", fate, twin.successor);
    arrivals_.notes.push_back(std::move(note));
    return {};
  }

  Status LeaveOutExported(const StagedFile& file, const std::string& ancestor) {
    if (++doubles_ > kDoublesNamedMax) return {};
    arrivals_.notes.push_back(
        std::format("leaving out {}, which an export wrote from '{}'; the table has its rows",
                    file.source.string(), ancestor));
    return {};
  }

  // A folder's file comes back as what replaced it leaves, unless a new file may be meant for that,
  // or be the new day of a window. A tool may write it again, and the rows then add up.
  Status CheckInPlaceOfHeirs() {
    const auto is_fresh = [&](const StagedFile* file) {
      return file->entry.rows > 0 && !in_place_of_heirs_.contains(file);
    };
    if (in_place_of_heirs_.empty()) return {};
    if (std::ranges::none_of(arrivals_.files, is_fresh)) return CheckRewriteIsUndone();
    LACUNA_ASSIGN(const bool adds_up,
                  RowsAddUp(table_, change_.based_on ? *change_.based_on : root_, replaced_,
                            arrivals_.files));
    for (const auto& [file, twin] : in_place_of_heirs_) {
      if (!adds_up || !Rewrites(*file)) LACUNA_TRY(Refuse(*file, RowsInDoubt(twin)));
    }
    return {};
  }

  // A file of another time than all that leave is the old day of a window. And one that had lost
  // rows would bring them back.
  Status CheckRewriteIsUndone() {
    const std::vector<std::string> names(leaving_.begin(), leaving_.end());
    std::vector<Published> leaving;
    leaving.reserve(names.size());
    for (const std::string& name : names) leaving.push_back({name});
    LACUNA_ASSIGN(const auto found, format::FindFiles(root_.tree, table_, names));
    for (size_t i = 0; i < names.size(); ++i) leaving[i].id = found[i].value_or(NamedFile()).id;
    // Without a column of times, any may be the one that tells.
    const format::Root basis = ClockOf(root_) ? WithPlacingColumns(root_) : root_;
    LACUNA_ASSIGN(const std::vector<Extent> extents, OwnExtentsOf(table_, basis, leaving));
    for (const auto& [file, twin] : in_place_of_heirs_) {
      const std::string key = NoteOnCut(twin.name).first;
      LACUNA_ASSIGN(const auto cut, format::FindNotes(root_.tree, table_, {&key, 1}));
      const bool is_apart =
          std::ranges::all_of(extents, std::bind_front(AreApart, ExtentOf(*file, basis)));
      if ((is_apart || !cut.front().empty()) && !IsInRemovedFolder(*file))
        LACUNA_TRY(Refuse(*file, RowsInDoubt(twin)));
    }
    return {};
  }

  // Links the inputs to the outputs. A tool may write again a file that was once taken out, so one
  // that is kept out is in doubt if the rows don't add up without it.
  Status FinishRewrite(const format::Root& basis) {
    if (replaced_.empty()) return {};
    std::vector<Extent> inputs;
    if (!kept_out_.empty() ||
        std::ranges::any_of(arrivals_.files, &StagedFile::apart_from_rewrite)) {
      LACUNA_ASSIGN(inputs, OwnExtentsOf(table_, basis, replaced_));
    }
    const auto may_be_output = [&](const StagedFile* file) {
      const Extent own = ExtentOf(*file, basis);
      return std::ranges::any_of(inputs,
                                 [&](const Extent& input) { return MayShareRow(own, input); });
    };
    std::vector<const StagedFile*> outputs = arrivals_.files;
    std::erase_if(outputs,
                  [&](const StagedFile* file) { return !Rewrites(*file) && !may_be_output(file); });
    uint64_t rows_in = 0;
    uint64_t rows_out = 0;
    for (const Extent& input : inputs) rows_in += input.rows;
    for (const StagedFile* file : outputs) rows_out += file->entry.rows;
    for (const auto& [file, twin] : kept_out_) {
      if (Rewrites(*file) && file->entry.rows > 0 && rows_in != rows_out &&
          (outputs.empty() || may_be_output(file))) {
        const bool held = !twin.removed && !twin.emptied;
        LACUNA_TRY(Refuse(*file, held ? RowsInDoubt(twin) : MayBeWantedBack(twin)));
      }
    }
    LACUNA_ASSIGN(const auto families, FindFamilies(table_, basis, replaced_, outputs));
    for (const Family& family : families) {
      contents_.Replace(family.inputs, family.outputs, returning_);
      std::set<Digest> written;
      for (const Published& output : family.outputs) written.insert(output.id);
      for (const Published& input : family.inputs) {
        if (!written.empty() && !written.contains(input.id))
          LACUNA_TRY(contents_.NoteRewritten(input));
      }
    }
    return {};
  }

  Table& table_;
  const format::Root& root_;
  const Change& change_;
  PlaceComparer& places_;
  const std::set<std::string>& leaving_;
  const std::vector<Published> replaced_;
  std::multimap<Digest, const StagedFile*> by_id_;  // the change's files
  bool leaves_a_gap_ = false;                       // It removes a name that none of its files has.
  std::set<Published> returning_;
  std::map<std::pair<std::string, std::string>, bool> moves_;  // what HasMoved has found
  std::vector<const StagedFile*> unvouched_;  // new ones, which no option speaks for
  std::map<const StagedFile*, Twin> in_place_of_heirs_;
  Contents& contents_;
  Namesakes namesakes_{root_.tree, table_, places_, contents_};
  ExportedFiles exports_{table_, root_, contents_};
  Arrivals arrivals_;
  size_t doubles_ = 0;
  std::vector<std::pair<const StagedFile*, Twin>> kept_out_;  // those that the user took out
};

// Folders' values are compared in the types that the change gives them.
format::Root WithPartitionTypes(format::Root root, const Change& change) {
  for (format::Column& column : root.columns) {
    const auto chosen = change.partition_types.find(format::FoldCase(column.name));
    if (chosen != change.partition_types.end()) column.type = chosen->second;
  }
  return root;
}

}  // namespace

Result<Arrivals> SiftFiles(Table& table, const format::Root& root, const Change& change,
                           std::span<const Removal> removals) {
  const format::Tree& tree = root.tree;
  const format::Root typed = WithPartitionTypes(root, change);
  PlaceComparer places(typed.columns, change.columns.rename);
  std::set<std::string> leaving;
  for (const Removal& removal : removals) leaving.insert(removal.name);
  std::vector<std::string> names;
  names.reserve(change.files.size());
  for (const StagedFile& file : change.files) names.push_back(file.entry.name);
  LACUNA_ASSIGN(auto found, format::FindFiles(tree, table, names));

  Arrivals arrivals;
  std::vector<Digest> ids;
  for (size_t i = 0; i < names.size(); ++i) {
    std::optional<NamedFile>& named = found[i];
    if (named && (leaving.contains(names[i]) || leaving.contains(named->entry.name))) named.reset();
    if (named && SameFile(change.files[i], *named, root, places)) {
      arrivals.present.insert(names[i]);
    } else {
      ids.push_back(PublishedAs(change.files[i]).id);
    }
  }
  if (ids.empty() && removals.empty()) return arrivals;

  LACUNA_ASSIGN(Contents contents, Contents::Open(typed, table, leaving, change.columns.rename));
  std::vector<Published> replaced;
  if (change.based_on && change.replace_all && tree.summary.files == 0) {
    LACUNA_ASSIGN(replaced, contents.Inherit(*change.based_on));
  }
  // It may read the whole index, which is too much for a question about each file.
  if (!change.is_of_one_file) LACUNA_TRY(LinkEarlierExports(table, root, contents));
  for (const Removal& removal : removals) {
    if (!removal.id) continue;
    if (!change.is_of_one_file && change.operation != kSyncOperation)
      contents.NoteLeaving({removal.name, *removal.id}, root.number);
    if (removal.emptied) {
      contents.MarkEmptied({removal.name, *removal.id});
    } else if (change.based_on && !removal.apart_from_rewrite) {
      replaced.push_back({removal.name, *removal.id});
    }
  }
  LACUNA_TRY(CountShares(change.files, contents));
  LACUNA_TRY(contents.Load(ids));
  Sifter sifter(table, root, places, change, leaving, std::move(replaced), contents);
  for (const size_t i : ByPreference(change.files)) {
    const std::optional<NamedFile>& named = found[i];
    if (arrivals.present.contains(names[i])) continue;
    LACUNA_TRY(sifter.Sift(change.files[i], named ? &*named : nullptr));
  }
  LACUNA_ASSIGN(Arrivals sifted, std::move(sifter).Finish());
  sifted.present = std::move(arrivals.present);
  return sifted;
}

}  // namespace lacuna::publish
