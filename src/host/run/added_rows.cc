#include "host/run/added_rows.h"

#include "format/changes/balance.h"
#include "format/moves/excerpt_moves.h"
#include "format/moves/move_pages.h"
#include "format/new_table.h"
#include "format/parts.h"
#include "format/tree/added_files.h"
#include "format/tree/appended.h"
#include "format/tree/page_rewrite.h"
#include "host/freshness/verdicts.h"

namespace lacuna::host {
namespace {

class HostsHistory final : public format::TableHistory {
 public:
  HostsHistory(Heads& heads, std::stop_token stop, std::string table,
               const AddedRows::Reader& reader)
      : heads_(heads), stop_(std::move(stop)), table_(std::move(table)), reader_(reader) {}

  Result<std::vector<format::PagePtr>> Load(std::span<const Digest> ids) override {
    return reader_.pages(ids);
  }

  Result<std::vector<format::FooterPtr>> Footers(std::span<const format::FileEntry> files,
                                                 format::ColumnNames columns) override {
    LACUNA_ASSIGN(query::LoadedFooters loaded, reader_.footers({table_, files, columns}));
    return std::move(loaded.footers);
  }

  Result<format::Root> ParentOf(const format::Root& child) override {
    const format::VersionName name{table_, child.number - 1, child.parent};
    LACUNA_ASSIGN(const Pinned parent,
                  heads_.resolver().Pin(name, {After(kConfirmTimeout), stop_}));
    reader_.roots_used.push_back(parent.token.root);
    return *parent.root;
  }

  bool HasExpired(const format::Root& version) override {
    const format::Token token = version.token();
    const auto known = heads_.inquiries().AskBriefly(token, stop_, BriefAsks::Stake::kVersion);
    return !CheckServedIfKnown(token, known).ok();
  }

 private:
  Heads& heads_;
  const std::stop_token stop_;
  const std::string table_;
  const AddedRows::Reader& reader_;
};

class NoPages final : public format::PageSource {
 public:
  Result<std::vector<format::PagePtr>> Load(std::span<const Digest> /*ids*/) override {
    return format::BadTree("a new tree has no pages to load");
  }
};

Status CheckOrder(const char* function, const Pinned& earlier, const Pinned& later) {
  if (earlier.token.number <= later.token.number) return {};
  return Fail(Code::kInvalid, Reason::kBadVersion,
              "{3} was given version {1} of {0}, but the query reads {0} at version {2}",
              later.token.table, earlier.token.number, later.token.number, function);
}

}  // namespace

Result<AddedRows::RootPtr> AddedRows::Between(const Pinned& earlier, const Pinned& later,
                                              const Reader& reader) {
  LACUNA_TRY(CheckOrder("rows_since", earlier, later));
  // Every row is new to a reader of an earlier table of this name, even in a file that both have.
  if (!format::SameTable(*earlier.root, *later.root)) return later.root;
  LACUNA_TRY(heads_.lineage().CheckDescends(later, earlier, stop_));
  HostsHistory history(heads_, stop_, later.token.table, reader);
  const auto parent_of = [&](const format::Root& child) { return history.ParentOf(child); };
  const auto parts_of = [&](format::FileEntry merged) -> Result<format::FooterPtr> {
    const std::vector<std::string> columns = {format::kPartsListName, format::kPartColumn};
    merged.outline.reset();
    LACUNA_ASSIGN(const auto footers, history.Footers({&merged, 1}, columns));
    return footers.front();
  };
  const bool appended = format::OnlyAppendedSince(*later.root, earlier.token.number);
  LACUNA_ASSIGN(
      auto files,
      appended ? format::FindAppendedFiles(*earlier.root, *later.root, history)
               : format::FindAddedFiles(*earlier.root, *later.root, history, parent_of, parts_of));
  std::vector<format::FileRows> rows;
  rows.reserve(files.size());
  for (format::FileEntry& file : files) rows.push_back(LiveRowsOf(rows.size(), std::move(file)));
  return MakeUp(*later.root, ToEntries(std::move(rows)), !appended, history);
}

Result<AddedRows::RootPtr> AddedRows::Changes(const Pinned& earlier, const Pinned& later,
                                              query::ChangesPart part, const Reader& reader) {
  LACUNA_TRY(CheckOrder("changes_since", earlier, later));
  if (!format::SameTable(*earlier.root, *later.root)) {
    return Fail(
        Code::kInvalid, Reason::kBadVersion,
        "{0}@{1} is of a table that was dropped, and {0}@{2} of another with its name; read "
        "the whole table, and ask for changes since that answer's token",
        later.token.table, earlier.token.number, later.token.number);
  }
  HostsHistory history(heads_, stop_, later.token.table, reader);
  const std::tuple key(earlier.token.root, later.token.root, part.in_order);
  MutexLock lock(mutex_);
  if (!changes_.contains(key)) {
    lock.unlock();
    LACUNA_TRY(heads_.lineage().CheckDescends(later, earlier, stop_));
    LACUNA_ASSIGN(auto found,
                  format::FindChanges(*earlier.root, *later.root, history, part.in_order));
    lock.lock();
    changes_.emplace(key, std::move(found));
  }
  const format::ChangedFiles& side = part.came ? changes_.at(key).came : changes_.at(key).went;
  lock.unlock();
  format::Root root = *later.root;
  root.columns = side.columns;
  const bool in_order =
      part.in_order && part.came && !format::OnlyAppendedSince(root, earlier.token.number);
  return MakeUp(std::move(root), part.doubtful ? side.doubtful : side.certain, in_order, history);
}

// It has no name index, so a name may come several times.
Result<AddedRows::RootPtr> AddedRows::MakeUp(format::Root root,
                                             std::vector<format::FileEntry> files, bool in_order,
                                             format::PageSource& pages) {
  using File = format::Page::File;
  LACUNA_ASSIGN(format::Moves::Builder moves,
                format::MovesAmong(files, in_order ? root.tree : format::Tree(), pages));
  root.tree = {};
  format::Changes<File> items;
  for (format::FileEntry& file : files) {
    const uint64_t position = root.tree.next_position++;
    std::optional<File>& item = items[format::FileKey(position, file.name)];
    item = File{position, std::move(file)};
  }
  if (!items.empty()) {
    NoPages none;
    format::PageSearch search(none);
    LACUNA_ASSIGN(auto made, format::RewritePages(std::nullopt, items, root.columns, search));
    root.tree.files = made.top;
    root.tree.summary = std::move(made.summary);
    LACUNA_TRY(format::StoreMoves(std::move(moves), root.tree, made.pages));
    const MutexLock lock(mutex_);
    for (const format::PagePtr& page : made.pages) made_up_.emplace(page->id(), page);
  }
  return std::make_shared<const format::Root>(std::move(root));
}

Result<std::vector<format::PagePtr>> AddedRows::Pages(std::span<const Digest> ids,
                                                      const PageLoader& load) {
  std::vector<format::PagePtr> pages(ids.size());
  std::vector<Digest> real;
  MutexLock lock(mutex_);
  for (size_t i = 0; i < ids.size(); ++i) {
    if (const auto found = made_up_.find(ids[i]); found != made_up_.end()) {
      pages[i] = found->second;
    } else {
      real.push_back(ids[i]);
    }
  }
  lock.unlock();
  if (real.empty()) return pages;
  LACUNA_ASSIGN(const std::vector<format::PagePtr> loaded, load(real));
  auto next = loaded.begin();
  for (format::PagePtr& page : pages) {
    if (!page) page = *next++;
  }
  return pages;
}

}  // namespace lacuna::host
