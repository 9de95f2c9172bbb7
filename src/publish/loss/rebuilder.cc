#include "publish/loss/rebuilder.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "base/bytes.h"
#include "format/moves/move_pages.h"
#include "format/moves/succession.h"
#include "format/rows/file_columns.h"
#include "format/tree/notes.h"
#include "mend/reencode.h"
#include "publish/loss/gap.h"
#include "rules/record/note_keys.h"

namespace lacuna::publish {
namespace {

using format::Page;

Page::Name NoteRecord(const std::string& key, std::string value) {
  return {.name = format::NoteName(key), .absorber_name = std::move(value)};
}

// The others speak of the whole tree, and their keys are words.
bool IsNoteOnAFile(const std::string& name) {
  return format::IsNoteName(name) &&
         name.size() > format::NoteName("").size() + rules::kSourceBytes;
}

class DraftedPages final : public format::PageSource {
 public:
  explicit DraftedPages(const Draft& draft) {
    for (const format::PagePtr& page : draft.pages) pages_[page->id()] = page;
  }
  Result<std::vector<format::PagePtr>> Load(std::span<const Digest> ids) override {
    std::vector<format::PagePtr> found;
    for (const Digest& id : ids) found.push_back(pages_.at(id));
    return found;
  }

 private:
  std::map<Digest, format::PagePtr> pages_;
};

}  // namespace

Rebuilder::Rebuilder(Table& table, const format::Root& root, const Damage& damage,
                     Originals& originals)
    : table_(table), root_(root), damage_(damage), originals_(originals) {
  for (const Page::File& file : damage.files) files_[KeyOf(file)] = file;
  for (const Page::Name& record : damage.names) names_[record.name] = record;
}

Status Rebuilder::CloseGaps(const std::set<std::string>& removals) {
  for (const Damage::Gap& gap : damage_.gaps) {
    const Status filled = Fill(gap);
    if (filled) continue;
    for (const Page::Name& record : gap.files) {
      if (!removals.contains(record.name)) return filled;
      names_.erase(record.name);
      given_up_.insert(record.name);
    }
  }
  return {};
}

uint64_t Rebuilder::CameAt(const Page::Name& record) const {
  const auto found = names_.find(format::NoteName(rules::CameKey({record.name, record.id})));
  if (found == names_.end()) return 0;
  const std::optional<Page::Name>& note = found->second;
  return note ? ByteReader(note->absorber_name).Varint() : 0;
}

Status Rebuilder::Fill(const Damage::Gap& gap) {
  Originals::Dates dates;
  for (const Page::Name& record : gap.files) dates[record.name] = CameAt(record);
  LACUNA_ASSIGN(const auto files, FillGap(table_, root_, gap, std::move(dates), originals_));
  for (const Page::File& file : files) files_[KeyOf(file)] = file;
  return {};
}

Status Rebuilder::CompleteIndex() {
  if (damage_.lost_name_pages == 0) return {};
  LACUNA_TRY(CompleteNames());
  return CompleteNotes();
}

// A re-encoded file names its source. A sorted one does not, and so its original, which has the id
// `given`, must give the very file that is stored.
Result<Digest> Rebuilder::PublishedIdOf(const format::FileEntry& file,
                                        const std::optional<Digest>& given) {
  if (given == file.id) return file.id;
  const auto footers = table_.Footers({&file, 1});
  if (!footers && !MayBeLoss(footers.error())) return footers.error();
  std::vector<Originals::Guess> guesses = {{}, {SortOrder()}, {SortOrder(), true}};
  if (footers) {
    const format::Footer& footer = *footers->front();
    const SortOrder order = SortOrder::FromText(FindKeyValue(footer, kOrderKey));
    const Digest source = mend::SourceOf(footer);
    if (given == source || (order.keys.empty() && PartsOf(footer).empty() &&
                            FindKeyValue(footer, format::kProvenanceKey).empty()))
      return source;
    guesses = {{order}};
  }
  if (!given) return CannotMend(table_, file.name, "was not given");
  Originals::AddGuessesWithDropped(root_, guesses);
  for (const Originals::Guess& guess : guesses) {
    LACUNA_ASSIGN(auto restaged,
                  originals_.Restage({{file.name, file.written_at}}, guess, /*uploads=*/false));
    if (restaged[file.name].entry.id == file.id) return *given;
  }
  return CannotMend(table_, file.name, "differs from the file that was published");
}

// A record has the id of the user's file, which the stored one may not have. The note of the file's
// date has that in its key.
Status Rebuilder::CompleteNames() {
  const size_t id_start = format::NoteName(rules::CopiesKey({})).size() - sizeof(Digest);
  const auto without_id = [&](std::string key) { return key.erase(id_start, sizeof(Digest)); };
  std::map<std::string, Digest> noted_ids;
  bool has_ancestors = false;
  for (const auto& [name, record] : names_) {
    if (!format::IsNoteName(name) || name.size() < id_start + sizeof(Digest)) continue;
    noted_ids[without_id(name)] = ByteReader(std::string_view(name).substr(id_start)).Hash();
    has_ancestors =
        has_ancestors || without_id(name) == without_id(format::NoteName(rules::SuccessorsKey({})));
  }
  std::map<std::string, uint64_t> dates;
  for (const auto& [position, entry] : damage_.files) {
    if (originals_.Has(entry.name)) dates[entry.name] = entry.written_at;
  }
  LACUNA_ASSIGN(auto records, originals_.Records(dates));
  for (const auto& [position, entry] : damage_.files) {
    const std::string& name = entry.name;
    const auto given = dates.contains(name) ? std::optional(records[name].id) : std::nullopt;
    // Only an exported file itself says which other files' rows it has.
    if (!given && has_ancestors) return CannotMend(table_, name, "was not given");
    const auto noted = noted_ids.find(without_id(format::NoteName(rules::CameKey({name}))));
    std::optional<Page::Name>& record = names_[name];
    if (!record) {
      LACUNA_ASSIGN(const Digest id,
                    noted != noted_ids.end() ? noted->second : PublishedIdOf(entry, given));
      record = {name, id, position};
    }
    if (given && record->id != *given)
      return CannotMend(table_, name, "differs from the file that was published");
  }
  for (auto& [name, note] : records) {
    if (IsNoteOnAFile(name)) names_.try_emplace(name, std::move(note));
  }
  return {};
}

// Without the notes on a file's bytes, a copy of it would go in.
Status Rebuilder::CompleteNotes() {
  Draft trial{.root = root_};
  LACUNA_TRY(MakeTrees(trial));
  DraftedPages pages(trial);
  LACUNA_ASSIGN(rules::Contents contents, rules::Contents::Open(trial.root, pages));
  LACUNA_ASSIGN(const auto published, rules::ListPublished(trial.root.tree, pages));
  for (const auto& [name, file] : published) {
    LACUNA_TRY(contents.Load({&file.id, 1}));
    contents.Recall({name, file.id}, rules::Place::Of(file.entry.partition));
    ByteWriter date;
    date.Varint(file.entry.written_at);
    const Page::Name came = NoteRecord(rules::CameKey({name, file.id}), date.Take());
    names_.try_emplace(came.name, came);
  }
  for (auto& [key, value] : contents.Notes())
    names_[format::NoteName(key)] = NoteRecord(key, std::move(value));
  return {};
}

Status Rebuilder::MakeTrees(Draft& draft) const {
  format::Root& root = draft.root;
  root.tree = {.next_position = root.tree.next_position};
  format::PageSearch search(table_);
  if (!files_.empty()) {
    LACUNA_ASSIGN(auto files, format::RewritePages(std::nullopt, files_, root.columns, search));
    root.tree.files = files.top;
    root.tree.summary = std::move(files.summary);
    draft.pages = std::move(files.pages);
  }
  if (!names_.empty()) {
    LACUNA_ASSIGN(auto names, format::RewritePages(std::nullopt, names_, root.columns, search));
    root.tree.names = names.top;
    std::ranges::move(names.pages, std::back_inserter(draft.pages));
  }
  return {};
}

Status Rebuilder::CarryMoves(Draft& draft) const {
  std::map<std::string, std::pair<uint64_t, bool>> pieces;  // their rows, and whether those leave
  for (const Page::File& file : damage_.files)
    pieces[KeyOf(file)] = {file.entry.live_rows(), false};
  for (const Damage::Gap& gap : damage_.gaps) {
    const Page::Name& one = gap.files.front();
    pieces[format::FileKey(one.position, one.name)] = {gap.summary.rows,
                                                       given_up_.contains(one.name)};
  }
  std::vector<format::Succession> ended;
  uint64_t index = 0;
  for (const auto& [key, piece] : pieces) {
    if (piece.second) ended.push_back({{index, piece.first}});
    index += piece.first;
  }
  LACUNA_ASSIGN(const format::Moves moves, format::LoadMoves(root_.tree, table_));
  return format::StoreMoves(format::MovesAfter(moves, index, ended, {}), draft.root.tree,
                            draft.pages);
}

Result<Draft> Rebuilder::DraftOn(const Snapshot& head) const {
  Draft draft = DraftAfter(table_, head);
  draft.root.operation = given_up_.empty() ? kMendOperation : "remove";
  draft.root.files_removed = given_up_.size();
  LACUNA_TRY(MakeTrees(draft));
  LACUNA_TRY(CarryMoves(draft));
  return draft;
}

}  // namespace lacuna::publish
