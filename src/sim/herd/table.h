// The pieces of a simulated table. Each has a number, which its hash carries too.
#pragma once

#include <cstdint>
#include <map>
#include <random>
#include <set>
#include <vector>

#include "fill/peer/listing.h"
#include "sim/herd/scenario.h"

namespace lacuna::sim::herd {

inline constexpr uint32_t kColumnsAsked = 8;

// One of the numbers below `count`, by Zipf's law.
uint32_t Zipf(uint32_t count, std::minstd_rand& random);

class Table {
 public:
  struct Piece {
    Digest hash;
    uint64_t length = 0;  // As the host is told.
    uint64_t wire_bytes = 0;
    uint32_t blob = 0;  // What is placed on three origins.
  };
  // A root, two levels of pages, footers, and chunks.
  using Query = std::vector<fill::peer::ListingPtr>;

  explicit Table(const Scenario& scenario);

  Query DrawQuery(std::minstd_rand& random);
  // The files from `first` on, and these columns of them.
  Query Slice(uint32_t first, uint32_t files, const std::set<uint32_t>& columns) const;
  std::set<uint32_t> DrawColumns(size_t count, std::minstd_rand& random) const;
  // One file that nobody else reads.
  Query PrivateQuery();

  size_t size() const { return pieces_.size(); }
  static uint32_t NumberOf(const Digest& hash);
  const Piece& Find(const Digest& hash) const { return pieces_[NumberOf(hash)]; }
  const Digest& HashOf(uint32_t number) const { return pieces_[number].hash; }
  const std::vector<size_t>& Rank(uint32_t blob) const { return ranks_[blob]; }
  uint64_t WireBytes(const Query& query) const;

 private:
  uint32_t AddBlob();
  Digest AddPiece(uint32_t blob, uint64_t length, uint64_t wire_bytes);
  // Returns the footer's hash, and appends the chunks'.
  Digest AddFile(uint32_t columns, std::vector<Digest>& chunks);

  const Scenario& scenario_;
  std::minstd_rand random_;
  std::vector<Piece> pieces_;
  std::vector<std::vector<size_t>> ranks_;
  Query metadata_;
  std::vector<Digest> chunks_;
  std::map<std::vector<uint32_t>, fill::peer::ListingPtr> by_columns_;
};

}  // namespace lacuna::sim::herd
