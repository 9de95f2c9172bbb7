// Puts a version's frame (net/frames/frame.h) together from the tier's copies.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "base/lru_map.h"
#include "base/mutex.h"
#include "net/frames/frame.h"
#include "origin/commit/page_cache.h"
#include "origin/core.h"

namespace lacuna::origin {

// POST a token and columns, as net/frames/frame.h writes them: the frame.
inline constexpr std::string_view kFramePath = "/v1/tier/frame";

// Thread-safe, and its calls block. In a tier where an origin has only some of the files, one
// origin of each site gathers a table's frames, and the others ask that one.
class FrameMaker {
 public:
  explicit FrameMaker(Core& core) : core_(core), pages_(core.fetcher()) {}

  // It leaves out what it can't get, and what would make the frame too large.
  net::frames::FramePtr Make(const format::Token& token, const net::frames::Columns& columns);
  // Answers kFramePath.
  Result<std::string> Answer(std::string_view request);

 private:
  class Gathering;
  // Origins that ask for one version at once share one gathering.
  struct Slot {
    Mutex mutex;
    net::frames::FramePtr frame LACUNA_GUARDED_BY(mutex);
  };

  static constexpr uint64_t kSlotsMax = 8;
  static constexpr uint64_t kChunksRememberedMax = 100'000;

  std::optional<std::string> GathererOf(const std::string& table) const;
  net::frames::FramePtr MakeHere(const format::Token& token, const net::frames::Columns& columns);
  // A merge keeps most of its files' chunks, which hosts then have already. So a chunk goes only in
  // the frame of the first version that brings it.
  bool IsNew(const format::Token& token, const Digest& chunk);

  Core& core_;
  PageCache pages_;
  Mutex mutex_;
  LruMap<Digest, std::shared_ptr<Slot>> slots_ LACUNA_GUARDED_BY(mutex_){kSlotsMax};  // By root.
  // When each column of each table was last asked for.
  std::map<std::pair<std::string, std::string>, Deadline> asked_at_ LACUNA_GUARDED_BY(mutex_);
  // By a hash of a table and a chunk, the version that brought it.
  LruMap<uint64_t, uint64_t> brought_by_ LACUNA_GUARDED_BY(mutex_){kChunksRememberedMax};
};

}  // namespace lacuna::origin
