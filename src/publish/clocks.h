// Tells from bounds whether a file that comes is of the time of one that leaves, or is a new day.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "base/result.h"
#include "publish/extent.h"

namespace lacuna::publish {

// The first timestamp tells the time. Without one, any date, time or integer may. Files are given
// by their places in `leaving` and `entries`.
class Clocks {
 public:
  // `leaving` are files of `head`, merged or not. `table` must outlive the result.
  static Result<Clocks> Of(Table& table, const format::Root& head,
                           std::span<const Published> leaving,
                           std::span<const format::FileEntry> entries);

  // 0 if the entry is not of the time of `old`, 2 if it starts within that, and otherwise 1.
  int Fit(size_t entry, size_t old) const;
  // Whether the entry is the table's latest, and later than all that leave.
  bool FollowsAll(size_t entry) const;
  // Whether `old` was sorted together with others, and only the times of them all are known.
  bool IsShared(size_t old) const { return leaving_[old].is_shared; }

  // The rest go only by a timestamp.
  bool AreApart(size_t entry, size_t old) const;
  bool EndsBefore(size_t entry, size_t old) const;
  bool StartsBefore(size_t entry, size_t other_entry) const;
  // Whether it only has late rows of the files that leave: most of its span comes after their end,
  // and a later file ends in that part. If it starts no later than they do, most later files must.
  Result<bool> IsNewDay(size_t entry);
  // Of the files that leave: the first that starts after it, and the last that ends before it.
  std::vector<size_t> Nearest(size_t entry) const;
  // Whether the table has later rows, and none but those of `old` at or between the two's times.
  // `holder` is the file that has those.
  Result<bool> FillsGap(size_t entry, size_t old, const format::FileEntry& holder);

 private:
  struct Span {
    format::Int128 min = 0;
    format::Int128 max = 0;

    static std::optional<Span> Of(const format::Bounds& bounds);
    bool Overlaps(const Span& other) const { return min <= other.max && other.min <= max; }
    Span With(const Span& other) const;
  };
  struct File {
    std::vector<std::optional<Span>> spans;  // in the columns of `basis_`
    uint64_t rows = 0;
    bool is_shared = false;
    bool follows_table = false;  // wholly, in some timestamp, date or partition column

    static File Of(const Extent& extent);
  };

  Clocks(Table& table, const format::Root& head);

  std::optional<Span> TimeOf(const File& file) const;
  Result<std::span<const format::FileEntry>> Files();

  Table& table_;
  format::Root basis_;       // the head, with only the columns that are compared
  std::vector<Span> whole_;  // the table's in those
  bool certain_ = false;     // The one column is a timestamp.
  std::vector<File> leaving_;
  std::vector<File> entries_;
  std::optional<std::vector<format::FileEntry>> files_;  // the head's, once they are needed
};

}  // namespace lacuna::publish
