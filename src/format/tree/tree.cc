#include "format/tree/tree.h"

#include <algorithm>
#include <limits>
#include <set>

#include "format/tree/page_search.h"

namespace lacuna::format {
namespace {

// The level of the page that stands in for the root, which does not know its tree's height.
constexpr uint8_t kAboveAllLevels = std::numeric_limits<uint8_t>::max();

// Follows each record to the live file that has its rows now, or to null if they are gone.
Result<std::vector<const Page::Name*>> FollowAbsorbers(std::vector<const Page::Name*> records,
                                                       const Tree& tree, PageSearch& search) {
  std::set<const Page::Name*> passed;
  for (size_t steps = 0; steps <= passed.size(); ++steps) {
    std::vector<const Page::Name**> absorbed;
    std::vector<std::string> names;
    for (const Page::Name*& record : records) {
      if (record == nullptr || record->absorber_name.empty()) continue;
      passed.insert(record);
      absorbed.push_back(&record);
      names.push_back(record->absorber_name);
    }
    if (absorbed.empty()) return records;
    LACUNA_ASSIGN(const auto absorbers, search.Find<Page::Name>(tree.names, names));
    for (size_t i = 0; i < absorbed.size(); ++i) {
      // The absorber's name may since have gone to another file.
      const bool same = absorbers[i] != nullptr && absorbers[i]->id == (*absorbed[i])->absorber_id;
      *absorbed[i] = same ? absorbers[i] : nullptr;
    }
  }
  return BadTree("files have absorbed each other");
}

// Counts and row numbers are taken from whichever level a query stops at.
bool AddsUp(const Page& page, const Summary& stated) {
  Summary sum;
  for (const Page::Child& child : page.children()) {
    sum.files += child.summary.files;
    sum.rows += child.summary.rows;
    sum.marked_rows += child.summary.marked_rows;
    sum.row_groups += child.summary.row_groups;
  }
  for (const Page::File& file : page.files()) {
    ++sum.files;
    sum.rows += file.entry.live_rows();
    sum.marked_rows += file.entry.marks.count();
    sum.row_groups += file.entry.row_groups;
  }
  return sum.files == stated.files && sum.rows == stated.rows &&
         sum.marked_rows == stated.marked_rows && sum.row_groups == stated.row_groups;
}

}  // namespace

TreeNode::TreeNode(const Tree& tree) {
  if (!tree.files) Abort("an empty tree has no node");
  page_ = Page::Make(Page::Kind::kFiles, kAboveAllLevels, {{"", *tree.files, tree.summary}});
}

TreeNode::TreeNode(PagePtr page, size_t index) : page_(std::move(page)), index_(index) {}

const Page::Child& TreeNode::child() const { return page_->children().at(index_); }

const FileEntry* TreeNode::file() const {
  return page_->level() == 0 ? &page_->files().at(index_).entry : nullptr;
}

uint64_t TreeNode::rows() const {
  return file() != nullptr ? file()->live_rows() : child().summary.rows;
}

uint64_t TreeNode::marked_rows() const {
  return file() != nullptr ? file()->marks.count() : child().summary.marked_rows;
}

uint64_t TreeNode::files() const { return file() != nullptr ? 1 : child().summary.files; }

uint64_t TreeNode::row_groups() const {
  return file() != nullptr ? file()->row_groups : child().summary.row_groups;
}

Bounds TreeNode::BoundsOf(const Column& column) const {
  return file() != nullptr ? file()->BoundsOf(column) : child().summary.BoundsOf(column);
}

Result<std::vector<TreeNode>> OpenNodes(std::span<const TreeNode> nodes, PageSource& source) {
  std::vector<Digest> ids;
  for (const TreeNode& node : nodes) {
    if (node.file() == nullptr) ids.push_back(node.child().page);
  }
  LACUNA_ASSIGN(const std::vector<PagePtr> pages, LoadPages(ids, source));
  // A page that is listed twice would multiply at every level.
  std::ranges::sort(ids);
  if (std::ranges::adjacent_find(ids) != ids.end()) return BadTree("a page is listed twice");

  std::vector<TreeNode> opened;
  auto next_page = pages.begin();
  for (const TreeNode& node : nodes) {
    if (node.file() != nullptr) {
      opened.push_back(node);
      continue;
    }
    const PagePtr& page = *next_page++;
    if (page->kind() != Page::Kind::kFiles || page->level() >= node.page_->level()) {
      return BadTree("a page is out of place");
    }
    if (!AddsUp(*page, node.child().summary)) return BadTree("a page differs from its summary");
    const size_t count = page->children().size() + page->files().size();
    for (size_t index = 0; index < count; ++index) opened.emplace_back(page, index);
  }
  return opened;
}

Result<std::vector<FileEntry>> ListFiles(const Tree& tree, PageSource& source,
                                         const NodeFilter& keep) {
  std::vector<TreeNode> nodes;
  if (tree.files) nodes.emplace_back(tree);
  while (true) {
    if (keep) std::erase_if(nodes, [&](const TreeNode& node) { return !keep(node); });
    if (std::ranges::all_of(nodes, &TreeNode::file)) break;
    LACUNA_ASSIGN(nodes, OpenNodes(nodes, source));
  }
  std::vector<FileEntry> files;
  files.reserve(nodes.size());
  for (const TreeNode& node : nodes) files.push_back(*node.file());
  return files;
}

Result<std::vector<std::optional<NamedFile>>> FindFiles(const Tree& tree, PageSource& source,
                                                        std::span<const std::string> names) {
  PageSearch search(source);
  LACUNA_ASSIGN(const auto records, search.Find<Page::Name>(tree.names, names));
  LACUNA_ASSIGN(const auto holders, FollowAbsorbers(records, tree, search));

  std::vector<std::string> keys;
  for (const Page::Name* holder : holders) {
    if (holder != nullptr) keys.push_back(FileKey(holder->position, holder->name));
  }
  LACUNA_ASSIGN(const auto files, search.Find<Page::File>(tree.files, keys));

  std::vector<std::optional<NamedFile>> found(names.size());
  auto next_file = files.begin();
  for (size_t i = 0; i < names.size(); ++i) {
    if (holders[i] == nullptr) continue;
    const Page::File* file = *next_file++;
    if (file == nullptr) return BadTree("the name index lists a file that it lacks");
    found[i] = NamedFile{records[i]->id, file->entry, holders[i] != records[i]};
  }
  return found;
}

Result<std::vector<LocatedFile>> LocateFiles(const Tree& tree, PageSource& source,
                                             std::span<const std::string> names) {
  PageSearch search(source);
  LACUNA_ASSIGN(const auto records, search.Find<Page::Name>(tree.names, names));
  std::vector<std::string> keys;
  for (const Page::Name* record : records) {
    if (record == nullptr) return BadTree("the name index lacks a file");
    keys.push_back(FileKey(record->position, record->name));
  }
  LACUNA_ASSIGN(const auto files, search.Find<Page::File>(tree.files, keys));
  std::vector<LocatedFile> located;
  for (size_t i = 0; i < keys.size(); ++i) {
    if (files[i] == nullptr || !tree.files)
      return BadTree("the name index lists a file that it lacks");
    uint64_t rows = 0;
    const Page* page = &search.Loaded(*tree.files);
    while (page->level() > 0) {
      const size_t place = ChildFor(page->children(), keys[i]);
      for (size_t child = 0; child < place; ++child) rows += page->children()[child].summary.rows;
      page = &search.Loaded(page->children()[place].page);
    }
    for (const Page::File& file : std::span(page->files().data(), files[i]))
      rows += file.entry.live_rows();
    located.push_back({keys[i], rows, files[i]->entry});
  }
  return located;
}

}  // namespace lacuna::format
