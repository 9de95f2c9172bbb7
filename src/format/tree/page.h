// The content-addressed pages of the version tree.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/hash.h"
#include "base/result.h"
#include "format/file_entry.h"

namespace lacuna::format {

inline constexpr uint64_t kPageBytesMax = uint64_t{64} << 20;

class Page;
using PagePtr = std::shared_ptr<const Page>;

// Immutable and thread-safe. Outside this folder pages are only stored, sent and cached; tree.h
// reads them.
class Page {
 public:
  enum class Kind : uint8_t { kFiles = 0, kNames = 1, kMoves = 2 };

  // A page of the level below, which holds the keys from `first_key` up to the next child's.
  struct Child {
    std::string first_key;
    Digest page;
    Summary summary;  // empty outside the tree of files
  };
  struct File {
    uint64_t position = 0;  // files are ordered by position, then name
    FileEntry entry;
  };
  struct Name {
    std::string name;
    Digest id;
    uint64_t position = 0;
    // If a compaction absorbed the file, the one that it made. Otherwise the name is empty.
    std::string absorber_name;
    Digest absorber_id;
  };

  // Fails with kCorrupt.
  static Result<PagePtr> Parse(std::string bytes);
  // Also fails unless the bytes hash to `id`.
  static Result<PagePtr> Parse(std::string bytes, const Digest& id);

  // Items must be in order, and there must be at least one.
  static PagePtr Make(Kind kind, uint8_t level, std::vector<Child> children);
  static PagePtr Make(std::vector<File> files);
  static PagePtr Make(std::vector<Name> names);
  static PagePtr OfMoves(std::string encoded);

  const Digest& id() const { return id_; }
  const std::string& bytes() const { return bytes_; }
  size_t memory_bytes() const;

  Kind kind() const { return kind_; }
  // A leaf, at level 0, has files, names or moves. Other pages have children.
  uint8_t level() const { return level_; }
  const std::vector<Child>& children() const { return children_; }
  const std::vector<File>& files() const { return files_; }
  const std::vector<Name>& names() const { return names_; }
  const std::string& moves() const { return moves_; }  // see moves/move_pages.h

 private:
  static Result<PagePtr> Decode(std::string bytes, const Digest& id);
  static PagePtr Finish(Page page);

  Digest id_;
  std::string bytes_;
  Kind kind_ = Kind::kFiles;
  uint8_t level_ = 0;
  std::vector<Child> children_;
  std::vector<File> files_;
  std::vector<Name> names_;
  std::string moves_;
};

// Items are in the byte order of these keys.
std::string FileKey(uint64_t position, std::string_view name);
inline std::string KeyOf(const Page::File& file) { return FileKey(file.position, file.entry.name); }
inline const std::string& KeyOf(const Page::Name& name) { return name.name; }
inline const std::string& KeyOf(const Page::Child& child) { return child.first_key; }

// Where readers of the tree get pages. They ask for a whole level at once, in batches of at most
// kPageBatchMax.
class PageSource {
 public:
  static constexpr size_t kPageBatchMax = 1024;

  virtual ~PageSource() = default;
  // Returns the page for each id, in order, or fails.
  virtual Result<std::vector<PagePtr>> Load(std::span<const Digest> ids) = 0;
};

}  // namespace lacuna::format
