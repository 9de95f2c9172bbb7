#include "publish/loss/rebuilder.h"

#include <algorithm>
#include <array>
#include <utility>
#include <vector>

#include "base/bytes.h"
#include "base/text.h"
#include "format/tree/notes.h"
#include "rules/record/note_keys.h"

namespace lacuna::publish {
namespace {

using format::Page;

constexpr std::array<Originals::Guess, 4> kGuesses = {
    {{false, false}, {true, false}, {false, true}, {true, true}}};

Error CannotMend(const Table& table, std::string_view cause) {
  return Fail(
      Code::kMissing, Reason::kNotHere,
      "table {0} has lost pages, and {1}. Nothing was committed. Publish the originals of "
      "all that `lacuna lost {0}` lists, give those files up with --remove-list, or publish "
      "the whole table with --replace-all",
      table.name(), cause);
}

Error CannotMend(const Table& table, const std::string& file, std::string_view cause) {
  return CannotMend(table, std::format("'{}' {}", Printable(file), cause));
}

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

// A file's date says which columns its names mean, and whether its rows are new to a reader.
Status Rebuilder::Fill(const Damage::Gap& gap) {
  std::map<std::string, uint64_t> dates;
  size_t undated = 0;
  uint64_t last_date = 0;
  for (const Page::Name& record : gap.files) {
    if (!originals_.Has(record.name)) return CannotMend(table_, record.name, "was not given");
    const uint64_t came_at = CameAt(record);
    dates[record.name] = came_at == 0 ? gap.summary.written_at_max : came_at;
    undated += came_at == 0 ? 1 : 0;
    last_date = std::max(last_date, came_at);
  }
  const bool are_dated =
      gap.summary.written_at_max == 1 || (undated == 0 && last_date == gap.summary.written_at_max);
  for (const Originals::Guess guess : kGuesses) {
    LACUNA_ASSIGN(Restaged restaged, originals_.Restage(dates, guess, /*uploads=*/true));
    std::vector<Page::File> files;
    format::Summary sum;
    for (const Page::Name& record : gap.files) {
      if (restaged.records[record.name].id != record.id)
        return CannotMend(table_, record.name, "differs from the file that was published");
      const format::FileEntry& entry = restaged.entries[record.name];
      files.push_back({record.position, entry});
      sum.rows += entry.live_rows();
      sum.bytes += entry.size;
      sum.row_groups += entry.row_groups;
    }
    if (sum.rows != gap.summary.rows) {
      return CannotMend(table_, "the originals would bring back rows that were deleted");
    }
    std::ranges::sort(files, {}, [](const Page::File& file) { return KeyOf(file); });
    // A file that was sorted names its order in its footer, so a wrong guess changes its size.
    const bool have_their_order = !restaged.guessed || (sum.bytes == gap.summary.bytes &&
                                                        sum.row_groups == gap.summary.row_groups);
    if ((are_dated && have_their_order) || Page::Make(files)->id() == gap.page) {
      for (const Page::File& file : files) files_[KeyOf(file)] = file;
      return {};
    }
    if (!restaged.guessed) break;
  }
  return CannotMend(table_, gap.files.front().name,
                    "or a file beside it is not known to get its old date and order of rows");
}

Status Rebuilder::CompleteIndex() {
  if (damage_.lost_name_pages == 0) return {};
  LACUNA_TRY(CompleteNames());
  return CompleteNotes();
}

// A record has the id of the user's file, which the stored one may not have. The note of the file's
// date has that in its key, and else the original must give the very file that is stored.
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
  LACUNA_ASSIGN(Restaged given, originals_.Restage(dates, {}, /*uploads=*/false));
  for (const auto& [position, entry] : damage_.files) {
    const std::string& name = entry.name;
    const bool is_given = dates.contains(name);
    const auto noted = noted_ids.find(without_id(format::NoteName(rules::CameKey({name}))));
    std::optional<Page::Name>& record = names_[name];
    if (!record && noted != noted_ids.end()) record = {name, noted->second, position};
    if (!record && is_given && given.entries[name].id == entry.id)
      record = {name, given.records[name].id, position};
    // Only an exported file itself says which other files' rows it has.
    if (!is_given && (!record || has_ancestors)) return CannotMend(table_, name, "was not given");
    if (is_given && (!record || record->id != given.records[name].id))
      return CannotMend(table_, name, "differs from the file that was published");
  }
  for (auto& [name, note] : given.records) {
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

Result<Draft> Rebuilder::DraftOn(const Snapshot& head) const {
  Draft draft = DraftAfter(table_, head);
  draft.root.operation = given_up_.empty() ? kMendOperation : "remove";
  draft.root.files_removed = given_up_.size();
  LACUNA_TRY(MakeTrees(draft));
  return draft;
}

}  // namespace lacuna::publish
