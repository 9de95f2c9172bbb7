// Reading the version tree. Errors from the PageSource pass through unchanged.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/hash.h"
#include "base/result.h"
#include "format/file_entry.h"
#include "format/root.h"
#include "format/tree/page.h"

namespace lacuna::format {

// A subtree or a single file, before it is opened. Copies keep the page that holds it alive.
class TreeNode {
 public:
  // The whole tree, which must not be empty.
  explicit TreeNode(const Tree& tree);
  // Item `index` of a page of files.
  TreeNode(PagePtr page, size_t index);

  // Null for a subtree.
  const FileEntry* file() const;
  uint64_t rows() const;  // without those that are marked
  uint64_t marked_rows() const;
  uint64_t files() const;
  uint64_t row_groups() const;
  Bounds BoundsOf(const Column& column) const;

 private:
  friend Result<std::vector<TreeNode>> OpenNodes(std::span<const TreeNode>, PageSource&);
  const Page::Child& child() const;

  PagePtr page_;
  size_t index_ = 0;
};

// Replaces each subtree with its children, in order, loading all their pages together. Files pass
// through. This is the step from which callers build other orders, such as best first for a top-N.
Result<std::vector<TreeNode>> OpenNodes(std::span<const TreeNode> nodes, PageSource& source);

// Returns false only if no row under the node can matter. An empty function keeps everything.
using NodeFilter = std::function<bool(const TreeNode&)>;

// The files that `keep` accepts, in append order, with one round of loads a level.
Result<std::vector<FileEntry>> ListFiles(const Tree& tree, PageSource& source,
                                         const NodeFilter& keep = {});

// What a name stands for in a version.
struct NamedFile {
  Digest id;  // of the user's file that was published under the name
  // That file, which may since have been sorted or lost rows, or, if `absorbed`, the compacted file
  // that now has its rows.
  FileEntry entry;
  bool absorbed = false;
};

// One result for each name: empty if the version has neither that file nor its rows.
Result<std::vector<std::optional<NamedFile>>> FindFiles(const Tree& tree, PageSource& source,
                                                        std::span<const std::string> names);

// One of a version's own files, and where it lies among them.
struct LocatedFile {
  std::string key;  // by which they are in order
  uint64_t rows_before = 0;
  FileEntry entry;
};

// Each name must be that of such a file.
Result<std::vector<LocatedFile>> LocateFiles(const Tree& tree, PageSource& source,
                                             std::span<const std::string> names);

}  // namespace lacuna::format
