// Claims that outlast a query, so that the next one need not name the same chunks again.
//
// A standing claim says that some chunks, footers and pages are all held. It keeps nothing from
// eviction: it *falls* as soon as one of its files loses anything, and so do the claims that
// contain it. One use of a claim counts as a use of all its chunks, which each file learns only
// when somebody looks at its heat. Claims are kept only in memory. See journal/standing-claims.md.
#pragma once

#include <cstdint>
#include <list>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <unordered_map>
#include <unordered_set>
#include <vector>

#include "base/hash.h"
#include "base/mutex.h"

namespace lacuna::mirror {

struct ClaimedFile {
  Digest id;
  std::vector<uint32_t> chunks;  // Ascending. With none, only its footer is claimed.
  uint64_t bytes = 0;            // of those
};

struct ClaimDraft {
  Digest key;
  std::string note;  // For whoever finds the claim.
  std::optional<Digest> page;
  std::vector<ClaimedFile> files;
  std::vector<Digest> children;  // The keys of the claims that it contains.
};

// Uses that chunks have had through claims. Times are by the heat clock.
struct ClaimUses {
  double count = 0;  // Older ones count for less than 1, as of `last_at`.
  double last_at = 0;
  double budget_share = 0;  // as in HeatClock::Use
  double expected_at = 0;   // When a query was last expected to read them, or 0.

  bool empty() const { return count == 0 && expected_at == 0; }
  void Add(const ClaimUses& other);
};

// Thread-safe. Nothing else is locked under its mutex, so any lock may be held over its calls.
class StandingClaims {
 public:
  class Claim;
  // A claim lives while it is in such a list, or in a claim that is. Give each list to Release().
  using Held = std::vector<Claim*>;

  StandingClaims();
  StandingClaims(const StandingClaims&) = delete;
  StandingClaims& operator=(const StandingClaims&) = delete;
  ~StandingClaims();

  void NoteLoss(const Digest& file);
  // For when pages have been removed, or the database has been replaced.
  void NoteLossOfAll();
  // It changes with each NoteLossOfAll().
  uint64_t generation() const;

  // The uses that the file has not heard of yet, each with the chunks that had them.
  std::vector<std::pair<std::vector<uint32_t>, ClaimUses>> TakeUses(const std::string& table,
                                                                    const Digest& file);
  // The pages whose claims have been used since the last call, each with its table.
  std::vector<std::pair<std::string, Digest>> TakeUsedPages();

  // The note of a claim that stands, which is added to `held`.
  std::optional<std::string> Find(const Digest& key, Held& held);

  // What some claims cover.
  struct Extent {
    uint64_t chunks = 0;
    uint64_t bytes = 0;
    // The first and the last of their files that have chunks, each with its table.
    std::vector<std::pair<std::string, ClaimedFile>> ends;
  };
  // Counts a use of these claims, and adds them to `held`. Does neither unless all stand.
  // `uses.budget_share` is that of one byte.
  std::optional<Extent> Use(std::span<const Digest> keys, ClaimUses uses, Held& held);

  // Making claims takes three calls, so that no loss can slip in after the caller's check of what
  // is held. Children come before their parents. A draft is left out if a child of it is neither
  // among them nor stands.
  Held Watch(const std::string& table, std::vector<ClaimDraft> drafts);
  // The check has found that these files lack some of what is `watched`.
  void Withdraw(const Held& watched, std::span<const Digest> files);
  // Keeps those of `claims` that stand, unless `generation` is past, and releases the others. They
  // replace the last but one list of the same `series`. The oldest lists go beyond `bytes_max`.
  void Keep(const Digest& series, Held claims, uint64_t generation, uint64_t bytes_max);

  void Release(Held held);

 private:
  struct Kept {
    Digest series;
    Held claims;
  };

  bool Stands(Claim& claim) LACUNA_REQUIRES(mutex_);
  Claim* Standing(const Digest& key) LACUNA_REQUIRES(mutex_);
  void PassOn(Claim& claim, const ClaimUses& uses) LACUNA_REQUIRES(mutex_);
  void PassOnAll() LACUNA_REQUIRES(mutex_);
  void ReleaseLocked(const Held& held) LACUNA_REQUIRES(mutex_);

  mutable Mutex mutex_;
  std::unordered_map<const Claim*, std::unique_ptr<Claim>> all_ LACUNA_GUARDED_BY(mutex_);
  std::unordered_map<Digest, Claim*> by_key_ LACUNA_GUARDED_BY(mutex_);
  // By a file's id: a claim, and the place among its own files.
  std::unordered_multimap<Digest, std::pair<Claim*, size_t>> by_file_ LACUNA_GUARDED_BY(mutex_);
  std::unordered_set<Claim*> used_ LACUNA_GUARDED_BY(mutex_);  // with uses to pass on
  std::list<Kept> kept_ LACUNA_GUARDED_BY(mutex_);             // the newest first
  uint64_t memory_bytes_ LACUNA_GUARDED_BY(mutex_) = 0;
  uint64_t falls_ LACUNA_GUARDED_BY(mutex_) = 1;  // It grows whenever a claim falls.
  uint64_t generation_ LACUNA_GUARDED_BY(mutex_) = 0;
};

}  // namespace lacuna::mirror
