// What a version records about one file, and about a run of files.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/hash.h"
#include "format/bounds.h"
#include "format/filter_file.h"
#include "format/footer.h"
#include "format/marks.h"
#include "format/schema.h"

namespace lacuna::format {

// From a `column=value` folder. It holds for every row of the file.
struct PartitionValue {
  std::string column;
  std::optional<std::string> text;  // unescaped; empty for null

  bool operator==(const PartitionValue&) const = default;
};

struct FileEntry {
  std::string name;
  Digest id;
  uint64_t size = 0;
  uint64_t footer_size = 0;  // the footer is the last this many bytes
  uint64_t stored_rows = 0;  // as the footer counts them, so with those that are marked
  uint64_t row_groups = 0;
  uint64_t written_at = 0;  // a version number: see Column
  std::vector<PartitionValue> partition;
  BoundsSet bounds;
  // See outline.h. Without it, hosts fetch the whole footer.
  std::optional<Digest> outline;
  // Rows that the file has and the version lacks. Its footer and all bounds still cover them.
  Marks marks;
  // It speaks of these very bytes, so an entry with another id needs its own.
  std::optional<FilterFile> filters;

  uint64_t live_rows() const { return stored_rows - marks.count(); }
  // The sealed files that the entry keeps in being: its own, and its filter file.
  std::vector<Digest> sealed_ids() const {
    return filters ? std::vector{id, filters->id} : std::vector{id};
  }
  // Equal only for the same bytes with the same marks. Without marks it is the id.
  Digest state() const;
  // Whether so many rows are marked that a compaction should write the file again without them.
  bool IsWorthErasing() const;
  // All null if the column was added after the file.
  Bounds BoundsOf(const Column& column) const;
  // Null unless one of the file's folders supplies the column.
  const PartitionValue* PartitionValueOf(const Column& column) const;
  bool operator==(const FileEntry&) const = default;
};

// Totals over the files of a subtree, or of a whole version.
struct Summary {
  uint64_t files = 0;
  uint64_t bytes = 0;
  uint64_t rows = 0;  // without those that are marked
  uint64_t row_groups = 0;
  uint64_t written_at_max = 0;
  BoundsSet bounds;
  uint64_t marked_rows = 0;

  Bounds BoundsOf(const Column& column) const;
  bool operator==(const Summary&) const = default;
};

// A partition value, with the bounds that the publisher got by reading it as its column's type.
struct TypedPartitionValue {
  PartitionValue value;
  Bounds bounds;
};

// The entry for a sealed file in a version with these columns. Of an excerpt, it gives unknown
// bounds for the columns that are left out. It has no marks.
FileEntry DescribeFile(std::string name, const Footer& footer, std::span<const Column> columns,
                       uint64_t written_at, std::span<const TypedPartitionValue> partition = {});

// About how much a host must fetch to have this many columns of the file's footer.
uint64_t ExcerptBytesToFetch(const FileEntry& entry, size_t columns);

// The place in footer.columns() of the file's column that supplies `column`, if one does.
std::optional<uint32_t> SupplyingColumn(const FileEntry& entry, const Footer& footer,
                                        const Column& column);

// The bounds of `column` in each row group of the file, in the column's own type. It allows for
// widening, partition values, and columns that the file does not supply.
std::vector<Bounds> RowGroupBounds(const FileEntry& entry, const Footer& footer,
                                   const Column& column);

}  // namespace lacuna::format
