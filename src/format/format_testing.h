// Small sealed files and tables, for tests in this folder and above. Failures abort.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "base/hash.h"
#include "format/footer.h"
#include "format/root.h"
#include "format/seal.h"
#include "format/tree/page.h"

namespace lacuna::format {

// A real, uncompressed Parquet file of BIGINT columns c0, c1, ... Column c0 counts up from
// `first_row`, and the others are pseudo-random. A chunk takes 8 bytes a row and about 20 more.
// Files that differ only in `seed` have equal offsets, and other bytes except in c0.
struct TestFileShape {
  uint32_t row_groups = 2;
  uint32_t columns = 3;
  uint32_t rows_per_row_group = 100;
  int64_t first_row = 0;
  uint64_t seed = 1;
};

// Ways in which real writers, or damage, depart from the usual file. They apply to every chunk.
struct WriterQuirks {
  bool dictionary = false;              // each chunk starts with a dictionary page
  bool dictionary_offset_zero = false;  // and the data's offset points at it
  int64_t length_error = 0;             // added to the length that the footer claims
  int64_t offset_error = 0;             // added to the offsets that it claims for the last chunk
  std::string gap;                      // follows each chunk, as an index might
  std::string extension;                // a vendor's own field in the chunk's metadata
  std::string file_path;                // says that the chunks are in another file
};

struct UnsealedTestFile {
  std::string bytes;
  FileFacts facts;
  std::vector<ByteRange> ranges;  // where the chunks really are
};
UnsealedTestFile MakeUnsealedTestFile(const TestFileShape& shape = {},
                                      const WriterQuirks& quirks = {});

struct TestFile {
  std::string bytes;  // the whole sealed file
  FooterPtr footer;

  std::string ChunkBytes(uint32_t index) const;
  VerifiedChunk Verified(uint32_t index) const;
  FileChunks AllChunks(std::string table) const;
};
TestFile SealTestFile(const UnsealedTestFile& file);
TestFile MakeTestFile(const TestFileShape& shape = {});
// What a compaction makes of these files.
TestFile MergeTestFiles(std::span<const TestFile> inputs);

// Not thread-safe.
class MemoryPages : public PageSource {
 public:
  Result<std::vector<PagePtr>> Load(std::span<const Digest> ids) override;
  void Add(std::span<const PagePtr> added);

  std::map<Digest, PagePtr> pages;
  uint64_t load_calls = 0;
  uint64_t pages_loaded = 0;
};

// A table's versions and all of their blobs, in memory.
struct TestTable {
  explicit TestTable(std::string table_name = "ticks") : name(std::move(table_name)) {}

  // Makes the next version, and returns its root. Files are named "f0.parquet", "f1.parquet", ...
  // and the first one ever added gives the columns.
  Root Commit(std::span<const TestFile> added, std::vector<std::string> removed = {});
  Root Append(const TestFile& file) { return Commit({&file, 1}); }

  std::string name;
  std::vector<Root> roots;  // version n is roots[n - 1]
  MemoryPages pages;
  std::map<Digest, TestFile> files;
  uint64_t files_named = 0;
};

// Finds every blob that a tree needs, the name index included. `visit_page` is called before a
// page is loaded and returns false to skip it with all below it, so a caller that walks many
// versions passes over shared pages. If the walk fails, what it has visited is incomplete.
Status WalkBlobs(const Tree& tree, PageSource& source,
                 const std::function<bool(const Digest& page)>& visit_page,
                 const std::function<void(const FileEntry& file)>& visit_file);

}  // namespace lacuna::format
