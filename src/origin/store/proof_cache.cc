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
                                        const std::function<Result<std::string>()>& read,
                                        StoredParts* stored) {
  const MutexLock loading(loading_[file.Prefix() % loading_.size()]);
  if (Parts cached = FindParts(table, file)) return cached;
  Result<std::string> bytes = read();
  if (!bytes) return nullptr;
  const Result<format::FooterPtr> footer = format::Footer::Parse(*std::move(bytes), file);
  if (!footer) return nullptr;
  auto parts = std::make_shared<const format::FooterParts>(**footer);
  if (stored != nullptr && StoredParts::Suits(**footer)) stored->Keep(table, *parts);
  const MutexLock lock(mutex_);
  parts_.Put({table, file}, parts, parts->memory_bytes() + kEntryOverheadBytes);
  return parts;
}

ProofCache::Item ProofCache::Load(const std::string& table, const Digest& file,
                                  format::ColumnNames names,
                                  const std::function<Result<std::string>()>& read,
                                  StoredParts& stored) {
  if (Item cached = Find(table, file, names)) return cached;
  if (const auto proof = stored.Prove(table, file, names)) {
    return Keep(table, format::ProofName(file, names), *proof);
  }
  const Parts parts = LoadParts(table, file, read, &stored);
  return parts ? Make(table, *parts, names) : nullptr;
}

ProofCache::Item ProofCache::Make(const std::string& table, const format::FooterParts& parts,
                                  format::ColumnNames names, uint64_t bytes_max) {
  if (Item cached = Find(table, parts.id(), names)) return cached;
  const std::string proof = parts.Prove(names);
  if (proof.size() > bytes_max) return nullptr;
  return Keep(table, format::ProofName(parts.id(), names), proof);
}

ProofCache::Item ProofCache::Keep(const std::string& table, const Digest& name,
                                  std::string_view proof) {
  auto item = std::make_shared<std::string>();
  net::AppendMetadataItem(*item, {net::ItemState::kHere, net::Compress(proof)});
  const MutexLock lock(mutex_);
  items_.Put({table, name}, item, item->size() + kEntryOverheadBytes);
  return item;
}

}  // namespace lacuna::origin
