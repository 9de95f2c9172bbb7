// The daemon's side of the claims in a worker's query::ReuseStore, for one run of a query.
//
// The worker says which files belong to a claim, and this adds the chunks that the run has asked
// for of them. Each user has claims of their own, since a claim's note decides answers.
#pragma once

#include <sys/types.h>

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <unordered_map>
#include <vector>

#include "base/bytes.h"
#include "base/mutex.h"
#include "host/worker/protocol.h"
#include "mirror/claim_holder.h"
#include "mirror/mirror.h"

namespace lacuna::host {

// Thread-safe. `mirror` must outlive it.
class QueryClaims {
 public:
  // It is given the first and the last file of the claims that the run relies on.
  using Observer = std::function<void(std::vector<format::FileChunks>)>;

  QueryClaims(mirror::Mirror& mirror, uid_t user, mirror::Purpose purpose, Observer observer);

  // From now on the run finds no claim, and makes none.
  void Forgo();
  // Call it first, if the follower won't hear of the run's fills. The run then finds the claims of
  // any purpose, but counts no use of them. It makes none, or a later run would pass over files of
  // which the follower has never heard.
  void OnlyLook();

  void NoteFooters(const std::string& table, std::span<const format::FooterPtr> footers);
  void NoteChunks(std::span<const format::FileChunks> needs);

  // For kPrepareToClaim, kFindClaims, kRelyOn and kClaim. Returns false if the call is malformed.
  bool Answer(Kind kind, ByteReader& in, ByteWriter& reply);
  // Makes the claims that the worker has sent. Call it when the run's fills are durable.
  void Make();

  mirror::ChunkCount relied_on() const;

 private:
  struct Sent {
    std::string table;
    Digest series;
    std::vector<Digest> relied_on;
    std::vector<mirror::ClaimDraft> drafts;  // Their files have only ids.
  };

  // Null if the run does without claims.
  mirror::ClaimHolder* Holder() LACUNA_REQUIRES(mutex_);
  Digest OwnKey(const Digest& key, mirror::Purpose purpose) const;
  std::vector<Digest> ReadKeys(ByteReader& in) const;
  Sent ReadClaims(ByteReader& in) const;
  std::optional<std::string> Find(const Digest& key) LACUNA_REQUIRES(mutex_);
  bool RelyOn(ByteReader& in);

  mirror::Mirror& mirror_;
  const uid_t user_;
  const mirror::Purpose purpose_;
  const Observer observer_;

  mutable Mutex mutex_;
  bool forgone_ LACUNA_GUARDED_BY(mutex_) = false;
  bool only_looks_ LACUNA_GUARDED_BY(mutex_) = false;
  std::unique_ptr<mirror::ClaimHolder> holder_ LACUNA_GUARDED_BY(mutex_);
  // By table and id, once there is a holder.
  std::map<std::string, std::unordered_map<Digest, mirror::ClaimedFile>> asked_
      LACUNA_GUARDED_BY(mutex_);
  std::vector<Sent> sent_ LACUNA_GUARDED_BY(mutex_);
  mirror::ChunkCount relied_on_ LACUNA_GUARDED_BY(mutex_);
};

}  // namespace lacuna::host
