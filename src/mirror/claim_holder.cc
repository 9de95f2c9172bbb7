#include "mirror/claim_holder.h"

#include <utility>

#include "format/excerpt.h"
#include "mirror/mirror.h"
#include "mirror/parts.h"

namespace lacuna::mirror {
namespace {

// Claims may take this part of Options::cache_bytes, beside the cache.
constexpr uint64_t kPartsOfCache = 4;

}  // namespace

std::unique_ptr<ClaimHolder> Mirror::HoldClaims(Purpose purpose) {
  return std::make_unique<ClaimHolder>(*parts_, purpose);
}

ClaimHolder::ClaimHolder(Parts& parts, Purpose purpose)
    : parts_(parts),
      claims_(parts.disk.claims),
      purpose_(purpose),
      generation_(claims_.generation()) {}

ClaimHolder::~ClaimHolder() { claims_.Release(std::move(held_)); }

std::optional<std::string> ClaimHolder::Find(const Digest& key) { return claims_.Find(key, held_); }

std::optional<StandingClaims::Extent> ClaimHolder::Use(std::span<const Digest> keys) {
  parts_.clock.Advance(0);
  const double now = parts_.clock.now();
  const ClaimUses use{1, now, 1 / static_cast<double>(parts_.budget.bytes())};
  return claims_.Use(keys, purpose_ == Purpose::kQuery ? use : ClaimUses{.expected_at = now},
                     held_);
}

// A chunk that is read from another file's copy is not held here, and that file is not watched.
bool ClaimHolder::Holds(const std::string& table, const ClaimedFile& claimed) {
  const SparseFilePtr file =
      OrNothing(parts_, [&] { return parts_.files.Find({table, claimed.id}); });
  parts_.recorder.TrimCache();
  return file && file->Held(file->footer_slot()) &&
         format::CoversChunks(*file->footer(), claimed.chunks) &&
         file->Unheld(claimed.chunks).empty();
}

void ClaimHolder::Make(const std::string& table, const Digest& series,
                       std::vector<ClaimDraft> drafts, std::span<const Digest> relied_on) {
  std::vector<ClaimedFile> files;
  for (const ClaimDraft& draft : drafts)
    files.insert(files.end(), draft.files.begin(), draft.files.end());
  StandingClaims::Held kept = claims_.Watch(table, std::move(drafts));
  std::vector<Digest> unheld;
  for (const ClaimedFile& file : files) {
    if (!Holds(table, file)) unheld.push_back(file.id);
  }
  claims_.Withdraw(kept, unheld);
  for (const Digest& key : relied_on) claims_.Find(key, kept);
  claims_.Keep(series, std::move(kept), generation_, parts_.options.cache_bytes / kPartsOfCache);
}

}  // namespace lacuna::mirror
