// Which files' bytes a version has the rows of, under whatever name, so that the same data goes in
// once. The answers come from notes in the name index: docs/formats.md has their layout.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <unordered_map>
#include <vector>

#include "base/file.h"
#include "base/result.h"
#include "format/root.h"
#include "format/tree/page_search.h"
#include "format/tree/tree.h"
#include "rules/command.h"
#include "rules/record/places.h"

namespace lacuna::rules {

// `lacuna sync` leaves a note on each file that it copies, under this prefix.
inline constexpr std::string_view kSyncNotePrefix = "sync/";
// Takes the place of such a note once another command has written that name.
inline constexpr std::string_view kNotSynced = "-";

// A user's file, as it was published.
struct Published {
  std::string name;
  Digest id;

  auto operator<=>(const Published&) const = default;
};

// What a version has recorded of some bytes.
struct Twin {
  Fate fate = Fate::kNew;
  std::string name;  // that they were published under
  // If that file was rewritten or exported: one of the files that took its rows, and stays.
  std::string successor;
  std::string leaver;                 // for kLeaves, the name by which the rows are taken out
  std::vector<Published> lost_heirs;  // files that took its rows, and have left
  std::string leaving_heir;           // one that took its rows, and is leaving
};

// The files that have what is left of a file's rows.
struct Heirs {
  std::vector<Published> files;
  std::vector<Published> gone;  // that had some of them, and have left or are leaving
  bool all = true;  // No file that took some of the rows has been removed, or is leaving.
};

// Where the rows of a file went next.
struct Descent {
  bool is_present = false;  // They went nowhere: it is one of the version's own files.
  bool is_cut = false;      // A deletion took some rows of a file of this name.
  // After a rewrite of many files into many, only some: each of those is then some file's heir.
  std::vector<Published> heirs;
  std::optional<Place> place;  // if it was published, and not made by a compaction
  std::string family;          // see Ancestor
  bool came_cut = false;       // as Contents::CameCut
  bool in_part = false;        // as Contents::HasOnlyPartOf
};

// Files of other names took the place of `old`, or of some of its rows, with no claim to have them.
struct Replacement {
  Published old;
  // Its name stands for them. Otherwise it may start again, as a growing file's does.
  bool is_correction = false;
  std::set<std::string> successors;

  std::pair<std::string, std::string> AsNote() const;
};

// How a file was last published. 0.4.0 and earlier noted only the version, if that.
struct Coming {
  uint64_t version = 0;
  // The user's file keeps it when it moves, and another with its bytes has its own.
  std::optional<uint64_t> identity;
  bool has_unchecked_keys = false;  // No upsert has applied it, or found that it needs none.
};

// Not thread-safe. Changes stay in memory until Notes() is put into an edit of the tree.
class Contents {
 public:
  // Files named in `leaving` count as gone. A tree that an earlier release wrote has no notes, and
  // is indexed here. `root`, `pages` and `renames` must outlive the result.
  static Result<Contents> Open(const format::Root& root, format::PageSource& pages,
                               std::set<std::string> leaving = {},
                               std::span<const PlaceComparer::Rename> renames = {});

  // Reads what is known of these ids in one go. Each must be loaded before it is used.
  Status Load(std::span<const Digest> ids);
  // Of all the records of the file's bytes with its folder values, the one that counts.
  Result<Twin> Find(const Published& file, const Place& place);
  // All the names that loaded bytes were published under.
  std::vector<std::string> NamesOf(const Digest& id) const;
  // Of the record under its own name alone.
  Result<Fate> OwnFate(const Published& file, const Place& place);
  Result<Heirs> HeirsOf(const Published& file);
  // The last file of this name that was merged or rewritten, if the name is no longer in use.
  Result<std::optional<Published>> FormerFile(const std::string& name);
  // The last file of each name below the folder, if it is there, or was merged or rewritten.
  Result<std::vector<Published>> FilesBelow(const std::string& folder);
  // Whether a file that is leaving may have the rows of those bytes.
  Result<bool> IsLeaving(const Published& file, const Place& place);
  // Like Find(), for a file that the version has: another that doubles it, unless that was asked
  // for. `rows_left` has those that are known to have lost rows.
  Result<std::optional<Twin>> FindOther(const Published& file,
                                        const std::map<Published, uint64_t>& rows_left);

  // The last file that was published from that path, on any machine.
  Result<std::optional<Published>> LastFrom(const Path& source);
  // The number of the version that last published the file, or 0 if none has noted it.
  Result<uint64_t> CameAt(const Published& file);
  Result<Coming> ComingOf(const Published& file);
  // The recorded ids that start with these bytes.
  Result<std::vector<Digest>> IdsStartingWith(std::string_view bytes);
  // Where a file that has been loaded came from, as far as is known.
  Place PlaceOf(const Published& file) const;

  // Whether a rollback has taken out these bytes, with these folder values.
  Result<bool> WasUndone(const Digest& id, const Place& place);
  // The same for loaded bytes that the version has had before: whether one has taken out this
  // file, known by its path or as in Coming, and neither it nor its path has been published since.
  Result<bool> WasRepeatUndone(const Digest& id, const Path& source, uint64_t identity);
  // Whether the files with these bytes that rollbacks took out are known, and this is none of them.
  Result<bool> OnlyOthersWereUndone(const Digest& id, const Path& source, uint64_t identity);
  // The notes that say so, for the tree of a rollback from `head` to `earlier`.
  static Result<std::map<std::string, std::string>> NotesOnRollback(const format::Root& head,
                                                                    const format::Root& earlier,
                                                                    format::PageSource& pages);

  // For each file that an upsert brought: those whose rows it replaced. Upserts by 0.4.0 and before
  // left no record.
  using Upserts = std::map<Published, std::set<Published>>;
  Result<Upserts> ListUpserts();
  // The files that have replaced rows of those, or of such files in turn.
  static std::set<Published> CorrectionsOf(const std::set<Published>& files,
                                           const Upserts& upserts);
  // An upsert took the file's last rows, and FormerFile() is to go on knowing it.
  void KeepName(const Published& file);
  // Like HeirsOf(), for such a file.
  Result<std::vector<Published>> HeirsOfEmptied(const Published& file);
  // It adds to what is known of that file.
  Status NoteUpsert(const Published& file, std::set<Published> corrected);
  // It takes the place of that.
  void SetUpsert(const Published& file, const std::set<Published>& corrected);
  // Whether some of the file's rows are leaving, wherever merges and rewrites have put them.
  Result<bool> LosesRows(const Published& file);

  // The last one of a file of this name.
  Result<std::optional<Replacement>> ReplacementOf(const std::string& name);
  Result<std::vector<Replacement>> ReplacementsBelow(const std::string& folder);
  // The files that have that place now, and stay.
  Result<std::vector<Published>> HeirsOf(const Replacement& replacement);
  // The same, for a name that stands for them.
  Result<std::vector<Published>> HeirsOfCorrected(const std::string& name);
  // From now on it does not.
  Status ReleaseName(const std::string& name);
  // A name whose rows stay, and whose place a file of this name had until a rollback, even by way
  // of others. May be empty.
  Result<std::string> RestoredOriginalOf(const std::string& name);

  // Of every file that the version has or remembers. Reads the whole name index.
  Result<std::map<Published, Descent>> Descents();
  // The merged files that list no parts. Absent until they have been looked for.
  Result<std::optional<std::vector<Published>>> Untold();
  void SetUntold(std::span<const Published> files);
  // What Adopt() was last given for the file.
  Result<std::string> FamilyOf(const Published& file);

  // Whether the file's rows came only by exports that lacked some of its family's heirs.
  Result<bool> HasOnlyPartOf(const Published& file);
  // Whether the table has the file only from an export, in which its rows had been cut or
  // rewritten.
  Result<bool> CameCut(const Published& file);
  // Before Recall(). It does nothing if the table knows the file already.
  void NoteCameCut(const Published& file);
  // An export brings one of the `count` files of a family: see Share. True if all have come.
  Result<bool> NoteShare(const std::string& family, uint64_t set, uint32_t place, uint32_t count);

  // By a name: the files that came with rows of it, which an export had put there.
  using Loans = std::map<std::string, std::set<Published>>;
  Result<Loans> ListLoans();
  void SetLoan(const std::string& lender, const std::set<Published>& borrowers);

  enum class Intent : uint8_t { kOnce, kDuplicate };
  // A file of the version being drafted.
  Status Add(const Published& file, Place place, Intent intent);
  // The rows of these bytes are in this file again, whatever once replaced them. Unless a re-sort
  // `carried` them here they had left the table, and what led to them must not lead to this file.
  Status Reclaim(const Published& file, const Place& place, bool carried);
  // --delete-where took the file's last rows, and the same bytes must not bring them back.
  void MarkEmptied(const Published& file);
  // The version being drafted publishes the file.
  void NoteComing(const Published& file, const Path& source, const Coming& coming);
  // A file that some earlier version had.
  void Recall(const Published& file, Place place);
  // The rows of `inputs` live on for as long as any of `outputs` does. Those in `returning`
  // are bytes from before that have their own rows back, so they count only if all are.
  void Replace(std::span<const Published> inputs, std::span<const Published> outputs,
               const std::set<Published>& returning = {});
  // The rows of another table's file come in `heirs`, which were exported. They join the earlier
  // heirs of the same `family`, unless that is empty.
  Status Adopt(const Published& file, std::vector<Published> heirs, const std::string& family);
  // For a tree that is to take the place of `old` and of all its files, but keep their rows. Call
  // it before Load(). Gives the files to Replace().
  Result<std::vector<Published>> Inherit(const format::Root& old);

  std::map<std::string, std::string> Notes() const;
  // For a tree that starts afresh with `notes`: adds what keeps out the files that were taken out
  // of this one, unless it has them again, the notes of upserts and rollbacks, and those on where
  // its files came from. Reads the whole name index.
  Status PassOnTakenOut(std::map<std::string, std::string>& notes);

 private:
  class Undoing;

  struct Copy {
    std::string name;
    Place place;
    Intent intent = Intent::kOnce;
  };

  // Where a file's rows went.
  struct Trail {
    Twin twin;
    bool some_leave = false;
  };

  Contents(const format::Root& root, format::PageSource& pages, std::set<std::string> leaving,
           std::span<const PlaceComparer::Rename> renames)
      : tree_(root.tree),
        pages_(pages),
        search_(pages),
        places_(root.columns, renames),
        leaving_(std::move(leaving)) {}

  static Result<std::vector<Copy>> DecodeCopies(std::string_view note);
  static Result<Replacement> DecodeReplacement(std::string name, std::string_view note);
  static Status DecodeUpsert(std::string_view note, Upserts& upserts);
  Status IndexAll();
  // Gives the key of the list.
  std::string NoteList(std::span<const Published> files);
  Status KeepLink(const format::Page::Name& record);
  Result<std::string> Note(const std::string& key);
  Result<std::vector<Published>> SuccessorsIn(const std::string& list_key);
  Result<Trail> Follow(const Published& start, const Published* ignored);

  format::Tree tree_;
  format::PageSource& pages_;
  format::PageSearch search_;
  PlaceComparer places_;
  std::set<std::string> leaving_;
  std::set<Published> inherited_;  // These are leaving too, though the tree lacks them.
  std::unordered_map<Digest, std::vector<Copy>> copies_;
  std::set<Digest> changed_;
  std::map<std::string, std::string> notes_;
};

// The note that a deletion has taken some rows of the file of this name.
std::pair<std::string, std::string> NoteOnCut(const std::string& name);

std::pair<std::string, std::string> NoteOnComing(const Published& file, const Coming& coming);

// False for a tree to which only earlier releases have added files.
Result<bool> HasContentNotes(const format::Tree& tree, format::PageSource& pages);

// Whether the tree may have files that an earlier release added.
Result<bool> PredatesContentNotes(const format::Tree& tree, format::PageSource& pages);

// Every name whose rows the version has, merged or not, in order of name.
Result<std::vector<std::pair<std::string, format::NamedFile>>> ListPublished(
    const format::Tree& tree, format::PageSource& pages);

}  // namespace lacuna::rules
