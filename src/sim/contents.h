// The bytes of one simulated file: what reads see, what is on the platter, and what may be either.
#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <memory>
#include <span>
#include <string_view>
#include <vector>

#include "sim/random.h"

namespace lacuna::sim {

inline constexpr uint64_t kBlockBytes = 4096;

// Copies share blocks, so they are cheap. Not thread-safe.
class Contents {
 public:
  uint64_t size() const { return size_; }
  uint64_t allocated_bytes() const { return cached_.size() * kBlockBytes; }

  // The range must be within size().
  void Read(uint64_t offset, std::span<char> buffer) const;
  void Write(uint64_t offset, std::string_view bytes);
  void Punch(uint64_t offset, uint64_t length);
  void Resize(uint64_t size);

  void Sync();
  // As on Linux: some unsynced blocks reach the platter. The rest are marked clean, so they still
  // read back, and no later sync writes them.
  void FailSync(Random& random);
  // What a power cut leaves. Each unsynced write to a block survives with a chance of
  // `keep_percent`, whatever their order, and a block may be torn between its sectors.
  Contents AfterCut(Random& random, uint64_t keep_percent) const;

 private:
  using Block = std::array<char, kBlockBytes>;
  using BlockPtr = std::shared_ptr<const Block>;  // null for a hole
  using Blocks = std::map<uint64_t, BlockPtr>;

  static BlockPtr At(const Blocks& blocks, uint64_t number);
  static void Put(Blocks& blocks, uint64_t number, BlockPtr block);
  static BlockPtr Tear(const BlockPtr& before, const BlockPtr& after, Random& random);
  void Change(uint64_t number, BlockPtr block);
  void SetSize(uint64_t size);
  void Clip(uint64_t size);

  Blocks cached_;
  uint64_t size_ = 0;
  Blocks durable_;
  uint64_t durable_size_ = 0;
  std::map<uint64_t, std::vector<BlockPtr>> unsynced_;
  std::vector<uint64_t> unsynced_sizes_;
  // A journalling file system undoes an unsynced truncation whole, or not at all.
  std::shared_ptr<const Contents> before_truncation_;
};

}  // namespace lacuna::sim
