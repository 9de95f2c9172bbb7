// The rows of one file that a version has deleted without writing the file again.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace lacuna::format {

class Footer;

// Marks lie in the page that lists their file, so they must be small. A file that would need more
// is written again. This holds 16,000 runs or more. See journal/marks.md.
inline constexpr size_t kMarksBytesMax = size_t{64} << 10;

// By row group, whether each row is marked. A group's vector is empty if none of its rows is.
using RowMarks = std::vector<std::vector<bool>>;

// A set of rows, numbered from 0 through all the row groups of the stored file. Immutable,
// thread-safe and cheap to copy.
class Marks {
 public:
  struct Run {
    uint64_t first = 0;
    uint64_t count = 0;

    uint64_t end() const { return first + count; }
    bool operator==(const Run&) const = default;
  };

  Marks() = default;
  // These two take any order, and repeats.
  static Marks OfRuns(std::vector<Run> runs);
  static Marks OfRows(std::span<const uint64_t> rows);
  static Marks OfRowGroups(const RowMarks& marks, const Footer& footer);
  // Accepts only what Encode() gives, of at most kMarksBytesMax.
  static std::optional<Marks> Decode(std::string_view bytes);

  bool empty() const { return runs_ == nullptr; }
  uint64_t count() const { return empty() ? 0 : count_; }
  // One past the last marked row.
  uint64_t end() const { return empty() ? 0 : runs_->back().end(); }
  // In order. None is empty, and no two touch.
  std::span<const Run> runs() const { return empty() ? std::span<const Run>() : *runs_; }
  bool Contains(uint64_t row) const { return CountIn({row, 1}) > 0; }
  uint64_t CountIn(Run rows) const;

  // Those among `rows`, such as a row group's, numbered from its first.
  Marks Slice(Run rows) const;
  // Their numbers once that many rows are put before them.
  Marks Shifted(uint64_t rows) const;
  Marks With(const Marks& other) const;
  Marks Without(const Marks& other) const;
  // Those that are left in a copy of the file that lacks `erased`, by their numbers there.
  Marks AfterErasing(const Marks& erased) const;
  // The other way: the numbers of that copy's rows in the file itself.
  Marks BeforeErasing(const Marks& erased) const;
  RowMarks ByRowGroup(const Footer& footer) const;

  std::string Encode() const;
  // Whether a file's entry may have them.
  bool Fit() const { return Encode().size() <= kMarksBytesMax; }
  bool operator==(const Marks& other) const;

 private:
  std::span<const Run> Overlapping(Run rows) const;

  std::shared_ptr<const std::vector<Run>> runs_;  // null if empty
  uint64_t count_ = 0;
};

}  // namespace lacuna::format
