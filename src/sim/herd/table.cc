#include "sim/herd/table.h"

#include <algorithm>
#include <cstring>
#include <numeric>
#include <set>

#include "sim/herd/origin.h"

namespace lacuna::sim::herd {
namespace {

using fill::PieceKind;

constexpr uint64_t kRootBytes = 2'000;
constexpr uint64_t kPageBytes = 8'000;

fill::peer::ListingPtr ListOf(PieceKind kind, std::vector<Digest> hashes) {
  return std::make_shared<const fill::peer::Listing>(kTable, kind, std::move(hashes));
}

}  // namespace

uint32_t Zipf(uint32_t count, std::minstd_rand& random) {
  std::vector<double> weights;
  while (weights.size() < count) weights.push_back(1.0 / static_cast<double>(weights.size() + 1));
  return std::discrete_distribution<uint32_t>(weights.begin(), weights.end())(random);
}

Table::Table(const Scenario& scenario) : scenario_(scenario), random_(scenario.seed) {
  metadata_ = {ListOf(PieceKind::kRoot, {AddPiece(AddBlob(), 0, kRootBytes)}),
               ListOf(PieceKind::kPage, {AddPiece(AddBlob(), 0, kPageBytes)}),
               ListOf(PieceKind::kPage, {AddPiece(AddBlob(), 0, kPageBytes)})};
  std::vector<Digest> footers;
  while (footers.size() < scenario.files) footers.push_back(AddFile(scenario.columns, chunks_));
  metadata_.push_back(ListOf(PieceKind::kFooter, std::move(footers)));
}

std::set<uint32_t> Table::DrawColumns(size_t count, std::minstd_rand& random) const {
  std::set<uint32_t> columns;
  while (columns.size() < count) columns.insert(Zipf(scenario_.columns, random));
  return columns;
}

Table::Query Table::Slice(uint32_t first, uint32_t files, const std::set<uint32_t>& columns) const {
  const auto footers = metadata_.back()->hashes().begin() + first;
  const size_t file_chunks = chunks_.size() / scenario_.files;
  std::vector<Digest> hashes;
  for (size_t chunk = first * file_chunks; chunk < (first + files) * file_chunks; ++chunk) {
    if (columns.contains(chunk % scenario_.columns)) hashes.push_back(chunks_[chunk]);
  }
  Query query = metadata_;
  query.back() = ListOf(PieceKind::kFooter, {footers, footers + files});
  query.push_back(ListOf(PieceKind::kChunk, std::move(hashes)));
  return query;
}

Table::Query Table::DrawQuery(std::minstd_rand& random) {
  const std::set<uint32_t> columns = DrawColumns(kColumnsAsked, random);
  fill::peer::ListingPtr& listing = by_columns_[{columns.begin(), columns.end()}];
  if (!listing) {
    std::vector<Digest> hashes;
    for (size_t chunk = 0; chunk < chunks_.size(); ++chunk) {
      if (columns.contains(chunk % scenario_.columns)) hashes.push_back(chunks_[chunk]);
    }
    listing = ListOf(PieceKind::kChunk, std::move(hashes));
  }
  Query query = metadata_;
  query.push_back(listing);
  return query;
}

Table::Query Table::PrivateQuery() {
  std::vector<Digest> chunks;
  const Digest footer = AddFile(kColumnsAsked, chunks);
  return {ListOf(PieceKind::kFooter, {footer}), ListOf(PieceKind::kChunk, std::move(chunks))};
}

uint32_t Table::NumberOf(const Digest& hash) {
  uint32_t number = 0;
  std::memcpy(&number, hash.bytes.data() + sizeof(uint64_t), sizeof number);
  return number;
}

uint64_t Table::WireBytes(const Query& query) const {
  uint64_t bytes = 0;
  for (const auto& listing : query) {
    for (const Digest& hash : listing->hashes()) bytes += Find(hash).wire_bytes;
  }
  return bytes;
}

uint32_t Table::AddBlob() {
  std::vector<size_t> origins(scenario_.origins);
  std::iota(origins.begin(), origins.end(), 0);
  std::ranges::shuffle(origins, random_);
  ranks_.push_back(std::move(origins));
  return static_cast<uint32_t>(ranks_.size() - 1);
}

Digest Table::AddPiece(uint32_t blob, uint64_t length, uint64_t wire_bytes) {
  const auto number = static_cast<uint32_t>(pieces_.size());
  Digest hash = Sha256(std::format("{} {}", scenario_.seed, number));
  std::memcpy(hash.bytes.data() + sizeof(uint64_t), &number, sizeof number);
  pieces_.push_back({hash, length, wire_bytes, blob});
  return hash;
}

Digest Table::AddFile(uint32_t columns, std::vector<Digest>& chunks) {
  const uint32_t blob = AddBlob();
  for (uint32_t left = scenario_.row_groups / scenario_.files * columns; left > 0; --left) {
    chunks.push_back(AddPiece(blob, scenario_.chunk_bytes, scenario_.chunk_bytes));
  }
  return AddPiece(blob, scenario_.footer_bytes, scenario_.footer_bytes / 2);
}

}  // namespace lacuna::sim::herd
