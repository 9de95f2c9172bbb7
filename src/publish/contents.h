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
#include "publish/places.h"

namespace lacuna::publish {

// A user's file, as it was published.
struct Published {
  std::string name;
  Digest id;

  auto operator<=>(const Published&) const = default;
};

// Where a version has the rows of some bytes.
struct Twin {
  std::string name;  // that the bytes were published under
  // If a commit with --based-on replaced that file: one of the files that took its rows.
  std::string successor;
  bool arriving = false;  // it was given to Add()
  // Another of the files that took its rows is leaving, so some or all of the rows may be too.
  bool in_doubt = false;
  bool emptied = false;  // No file has the rows, because --delete-where took the last of them.
  bool removed = false;  // No file has the rows, because they were taken out with their file.
};

// The files that have what is left of a file's rows.
struct Heirs {
  std::vector<Published> files;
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
  bool was_changed = false;    // by a rewrite, or as Contents::CameCut
  bool in_part = false;        // as Contents::HasOnlyPartOf
  bool lacks_inputs = false;   // If so, the table does not know all of the family's.
};

// How much of a family exports have brought. See shares.h.
struct Gathering {
  bool is_whole = false;  // for good
  bool knows_inputs = false;
  uint64_t set = 0;  // see Share
  std::set<uint32_t> places;
};
// By family: the files that came without its other files, and listed only some of its inputs.
using Unlisted = std::map<std::string, std::set<Published>>;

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
  // The file that has the same rows as `file` would bring, or else one that had them, if any.
  Result<std::optional<Twin>> Find(const Published& file, const Place& place);
  // Whether the file was removed under its own name, whatever other files have its bytes.
  Result<bool> WasRemoved(const Published& file, const Place& place);
  Result<Heirs> HeirsOf(const Published& file);
  // The last file of this name that was merged or rewritten, if the name is no longer in use.
  Result<std::optional<Published>> FormerFile(const std::string& name);
  // Whether a file that is leaving may have the rows of those bytes.
  Result<bool> IsLeaving(const Published& file, const Place& place);
  // The file of those bytes that was rewritten, if one of those that replaced it is leaving.
  Result<std::optional<Twin>> FindWithLeavingHeir(const Published& file, const Place& place);
  // Like Find(), for a file that the version has: another that doubles it, unless that was asked
  // for. `rows_left` has those that are known to have lost rows.
  Result<std::optional<Twin>> FindOther(const Published& file,
                                        const std::map<Published, uint64_t>& rows_left);

  // The last file that was published from that path, on any machine.
  Result<std::optional<Published>> LastFrom(const Path& source);
  // The number of the version that took the last of a file's rows out, or 0 if none has noted it.
  Result<uint64_t> LeftAt(const Published& file);
  // Likewise, of the one that last published it.
  Result<uint64_t> CameAt(const Published& file);

  // All that bytes which have been loaded were published under.
  std::vector<std::string> NamesOf(const Digest& id) const;
  // Where a file that has been loaded came from, as far as is known.
  Place PlaceOf(const Published& file) const;

  // Of every file that the version has or remembers. Reads the whole name index.
  Result<std::map<Published, Descent>> Descents();
  // See earlier_exports.h. Nothing until it has been set.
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
  // Another tool has rewritten the file's rows, and may have changed them.
  Status NoteRewritten(const Published& file);
  Result<Gathering> GatheringOf(const std::string& family);
  void SetGathering(const std::string& family, const Gathering& gathering);
  Result<Unlisted> GetUnlisted();
  void SetUnlisted(const Unlisted& unlisted);

  enum class Intent : uint8_t { kOnce, kDuplicate };
  // A file of the version being drafted.
  Status Add(const Published& file, Place place, Intent intent);
  // The rows of these bytes are in this file again, whatever once replaced them. Unless a re-sort
  // `carried` them here they had left the table, and what led to them must not lead to this file.
  Status Reclaim(const Published& file, const Place& place, bool carried);
  // --delete-where took the file's last rows, and the same bytes must not bring them back.
  void MarkEmptied(const Published& file);
  // The version being drafted publishes the file.
  void NoteComing(const Published& file, const Path& source, uint64_t version);
  // The version being drafted takes the file out.
  void NoteLeaving(const Published& file, uint64_t version);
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
  // of this one, unless it has them again. `own` are the files whose rows it gets back just as this
  // one has them. Reads the whole name index.
  Status PassOnTakenOut(std::map<std::string, std::string>& notes, const std::set<Published>& own);

 private:
  struct Copy {
    std::string name;
    Place place;
    Intent intent = Intent::kOnce;
  };

  // Where a file's rows went.
  struct Trail {
    std::optional<Twin> twin;
    bool some_leave = false;
    std::string leaving_heir;
  };

  Contents(const format::Root& root, format::PageSource& pages, std::set<std::string> leaving,
           std::span<const PlaceComparer::Rename> renames)
      : tree_(root.tree),
        pages_(pages),
        search_(pages),
        places_(root.columns, renames),
        leaving_(std::move(leaving)) {}

  Status IndexAll();
  // Gives the key of the list.
  std::string NoteList(std::span<const Published> files);
  // Tells `next` when the file came, and that what became of it since was the table's own doing.
  Status PassOnOwn(const Published& file, Contents& next);
  Status KeepLink(const format::Page::Name& record);
  Result<std::string> Note(const std::string& key);
  Result<std::vector<Published>> SuccessorsIn(const std::string& list_key);
  Result<Trail> Follow(const Published& start, const Published* ignored);

  format::Tree tree_;
  format::PageSource& pages_;
  format::PageSearch search_;
  PlaceComparer places_;
  std::set<std::string> leaving_;
  std::set<Published> arriving_;
  std::set<Published> inherited_;  // These are leaving too, though the tree lacks them.
  std::unordered_map<Digest, std::vector<Copy>> copies_;
  std::set<Digest> changed_;
  std::map<std::string, std::string> notes_;
};

// The note that a deletion has taken some rows of the file of this name.
std::pair<std::string, std::string> NoteOnCut(const std::string& name);

// False for a tree to which only earlier releases have added files.
Result<bool> HasContentNotes(const format::Tree& tree, format::PageSource& pages);

// Whether the tree may have files that an earlier release added.
Result<bool> PredatesContentNotes(const format::Tree& tree, format::PageSource& pages);

// Every name whose rows the version has, merged or not, in order of name.
Result<std::vector<std::pair<std::string, format::NamedFile>>> ListPublished(
    const format::Tree& tree, format::PageSource& pages);

}  // namespace lacuna::publish
