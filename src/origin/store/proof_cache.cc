#include "origin/store/proof_cache.h"

namespace lacuna::origin {
namespace {

constexpr uint64_t kEntryOverheadBytes = 320;
constexpr uint64_t kItemShare = 4;
// An hourly publish's files stay for the previews of that hour.
constexpr Duration kPartsIdleTimeMax = std::chrono::hours(1);
constexpr Duration kItemIdleTimeMax = std::chrono::minutes(10);

}  // namespace

ProofCache::ProofCache(uint64_t bytes_max)
    : parts_(bytes_max - (bytes_max / kItemShare), kPartsIdleTimeMax),
      items_(bytes_max / kItemShare, kItemIdleTimeMax) {}

ProofCache::Item ProofCache::Find(const std::string& table, const Digest& file,
                                  format::ColumnNames names) {
  const Digest name = format::ProofName(file, names);
  const MutexLock lock(mutex_);
  const Item* found = items_.Find({table, name});
  return found ? *found : nullptr;
}

ProofCache::Parts ProofCache::FindParts(const std::string& table, const Digest& file) {
  const MutexLock lock(mutex_);
  const Parts* found = parts_.Find({table, file});
  return found ? *found : nullptr;
}

ProofCache::Parts ProofCache::LoadParts(const std::string& table, const Digest& file,
                                        const std::function<Result<std::string>()>& read) {
  const MutexLock loading(loading_[file.Prefix() % loading_.size()]);
  if (Parts cached = FindParts(table, file)) return cached;
  Result<std::string> bytes = read();
  if (!bytes) return nullptr;
  const Result<format::FooterPtr> footer = format::Footer::Parse(*std::move(bytes), file);
  if (!footer) return nullptr;
  auto parts = std::make_shared<const format::FooterParts>(**footer);
  const MutexLock lock(mutex_);
  parts_.Put({table, file}, parts, parts->memory_bytes() + kEntryOverheadBytes);
  return parts;
}

ProofCache::Item ProofCache::Make(const std::string& table, const format::FooterParts& parts,
                                  format::ColumnNames names, uint64_t bytes_max) {
  if (Item cached = Find(table, parts.id(), names)) return cached;
  const std::string proof = parts.Prove(names);
  if (proof.size() > bytes_max) return nullptr;
  auto item = std::make_shared<std::string>();
  net::AppendMetadataItem(*item, {net::ItemState::kHere, net::Compress(proof)});
  const Digest name = format::ProofName(parts.id(), names);
  const MutexLock lock(mutex_);
  items_.Put({table, name}, item, item->size() + kEntryOverheadBytes);
  return item;
}

}  // namespace lacuna::origin
