// The work of CarryMoves, for carried_moves.cc and whole_places.cc alone.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <set>

#include "format/moves/succession.h"
#include "publish/change/carried_moves.h"
#include "publish/change/facts.h"
#include "publish/change/kept_places.h"
#include "publish/change/row_parts.h"

namespace lacuna::publish {

// A change may be the way on from a version that has lost files or pages.
inline Status UnlessLost(const Status& status) {
  return status.ok() || KeysCannotTell(status.error()) ? Status() : status;
}

class WithDraftedPages final : public format::PageSource {
 public:
  WithDraftedPages(Table& table, const Draft& draft) : table_(table) {
    for (const format::PagePtr& page : draft.pages) drafted_[page->id()] = page;
  }
  Result<std::vector<format::PagePtr>> Load(std::span<const Digest> ids) override {
    std::vector<Digest> stored(ids.begin(), ids.end());
    std::erase_if(stored, [&](const Digest& id) { return drafted_.contains(id); });
    LACUNA_ASSIGN(const auto loaded, format::LoadPages(stored, table_));
    std::vector<format::PagePtr> pages;
    for (auto next = loaded.begin(); const Digest& id : ids)
      pages.push_back(drafted_.contains(id) ? drafted_.at(id) : *next++);
    return pages;
  }

 private:
  Table& table_;
  std::map<Digest, format::PagePtr> drafted_;
};

class Carrier {
 public:
  Carrier(Table& table, const Change& change, const Rearranged& done, const Workspace& workspace,
          Draft& draft)
      : table_(table), change_(change), done_(done), workspace_(workspace), draft_(draft) {}

  Status Run();

 private:
  // For each key of some new files, the first row in the table's order that it replaces.
  using Replaced = std::vector<std::optional<format::Correction>>;

  Status ListSuccessions();
  Status AddSuccession(const format::LocatedFile& old, std::span<const format::FileEntry> heirs);
  Status FindPartStarts(const format::LocatedFile& old, std::span<const format::FileEntry> heirs,
                        format::Succession& succession);
  Result<format::Marks> RowsKept(const format::FileEntry& old, const format::FileEntry& heir) const;
  Status FindHomes(std::span<const format::FileEntry> heirs, format::Succession& succession);
  Status Note(const format::LocatedFile& old, const Chosen& chosen, Replaced& replaced);
  void Place(const std::string& file, std::span<const std::optional<format::Correction>> replaced);
  Status PlaceUpserted();
  const StagedFile& Staged(const format::FileEntry& arrival) const;
  Result<format::Marks> RowsWithLastingPlaces(const format::Marks& leaving);
  Status PlaceByKeys();
  Status PlaceReplacements(const format::Marks& leaving, const format::Marks& rows);
  Result<Newcomers> AsNewcomers(const format::Marks& leaving,
                                std::span<const format::FileEntry* const> files);
  Status SettleDoubts() const;
  format::Marks LeavingRows() const;
  Result<format::Marks> RowsOnlyRemoved(bool rewrites);
  format::Marks RowsThatKeepTheirAnchors() const;
  Status SeeToParted();

  // In whole_places.cc.
  Status FindOwnHomes(const format::LocatedFile& old);
  void PlaceWhole(uint64_t before, const std::function<bool(const format::FileEntry&)>& is_meant);
  std::map<std::string_view, uint64_t> StartsOfOwnHomes() const;
  void PlaceLateFiles();
  Status PlaceInDeletedSpan();
  Result<bool> HasOnlyCorrections(size_t term, std::set<std::string> corrections);
  Status PlaceReloaded();
  void PlaceHeirsOfReloaded();
  Status PlaceAtCorrections(const format::Marks& leaving, const format::Marks& lasting);
  Status PlaceReloadedAfterSort(const format::Marks& leaving, const format::Marks& lasting);

  Table& table_;
  const Change& change_;
  const Rearranged& done_;
  const Workspace& workspace_;
  Draft& draft_;
  WithDraftedPages drafted_{table_, draft_};
  rules::PlaceComparer places_{draft_.root.columns, change_.columns.rename};
  const Terms terms_{change_.terms, places_};

  format::Moves moves_;
  std::map<std::string, size_t> scopes_;  // as FindMovedScopes gives them
  std::map<std::string, std::span<const format::FileEntry>> heirs_;  // by the old file's name
  std::map<std::string, format::LocatedFile> old_;
  // The published files in old_ that stand as a whole away from where they are stored.
  std::set<std::string, std::less<>> own_homes_;
  std::map<std::string, uint64_t> first_index_;  // of each heir
  uint64_t next_index_ = 0;
  std::vector<format::Succession> successions_;
  std::deque<RowParts> parts_;  // Corrections point into these, and into old_.
  std::vector<format::Correction> corrections_;
  std::vector<format::NewAnchor> anchors_;
  std::vector<Doubt> doubts_;
  std::optional<ListedRows> listed_;
  // The new files, in order, unless they are placed whole.
  std::vector<const format::FileEntry*> unplaced_;
};

}  // namespace lacuna::publish
