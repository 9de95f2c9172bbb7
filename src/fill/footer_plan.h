// What to fetch so that some files' excerpts cover some columns.
#pragma once

#include <cstddef>
#include <span>
#include <string>
#include <vector>

#include "fill/piece.h"
#include "format/excerpt.h"
#include "format/file_entry.h"
#include "mirror/mirror.h"

namespace lacuna::fill {

// Its arguments must outlive it.
class FooterPlan {
 public:
  FooterPlan(mirror::Mirror& mirror, const std::string& table,
             std::span<const format::FileEntry> files, format::ColumnNames columns);

  // For each file that lacks a column: the columns that any of them lacks, or else the whole
  // footer.
  std::vector<Piece> Pieces() const;
  // As Filler::Footers. `fetched` has those pieces, which have been put in the mirror.
  Result<std::vector<format::FooterPtr>> Finish(std::span<const format::FooterPtr> fetched) &&;

 private:
  mirror::Mirror& mirror_;
  const std::string& table_;
  const std::span<const format::FileEntry> files_;
  const format::ColumnNames columns_;
  std::vector<format::FooterPtr> held_;  // By file, or null.
  std::vector<size_t> lacking_;
};

}  // namespace lacuna::fill
