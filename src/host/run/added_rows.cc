#include "host/run/added_rows.h"

#include "format/new_table.h"
#include "format/tree/added_files.h"
#include "format/tree/tree_edit.h"

namespace lacuna::host {
namespace {

class LoadedPages final : public format::PageSource {
 public:
  explicit LoadedPages(const AddedRows::PageLoader& load) : load_(load) {}
  Result<std::vector<format::PagePtr>> Load(std::span<const Digest> ids) override {
    return load_(ids);
  }

 private:
  const AddedRows::PageLoader& load_;
};

}  // namespace

Result<std::shared_ptr<const format::Root>> AddedRows::Between(const Pinned& earlier,
                                                               const Pinned& later,
                                                               const PageLoader& load,
                                                               std::vector<Digest>& roots_used) {
  if (earlier.token.number > later.token.number) {
    return Fail(Code::kInvalid, Reason::kBadVersion,
                "rows_since was given version {1} of {0}, but the query reads {0} at version {2}",
                later.token.table, earlier.token.number, later.token.number);
  }
  // Every row is new to a reader of an earlier table of this name, even in a file that both have.
  if (!format::SameTable(*earlier.root, *later.root)) return later.root;
  const auto parent_of = [&](const format::Root& child) -> Result<format::Root> {
    const format::VersionName name{child.table, child.number - 1, child.parent};
    LACUNA_ASSIGN(const Pinned parent,
                  heads_.resolver().Pin(name, {After(kConfirmTimeout), stop_}));
    roots_used.push_back(parent.token.root);
    return *parent.root;
  };
  LoadedPages pages(load);
  format::TreeEdit edit;
  LACUNA_ASSIGN(edit.append, format::FindAddedFiles(*earlier.root, *later.root, pages, parent_of));
  LACUNA_ASSIGN(const format::EditedTree made,
                format::EditTree({}, later.root->columns, edit, pages));
  auto root = std::make_shared<format::Root>(*later.root);
  root->tree = made.tree;
  const MutexLock lock(mutex_);
  for (const format::PagePtr& page : made.pages) made_up_.emplace(page->id(), page);
  return root;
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
