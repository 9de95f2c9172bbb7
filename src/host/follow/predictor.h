// What one host's queries have read of one table's recent publishes, and so will read of the next.
#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "base/clock.h"
#include "format/tree/diff.h"
#include "host/follow/filter_learning.h"
#include "host/follow/forecast.h"
#include "host/follow/habit.h"

namespace lacuna::host::follow {

using format::TreeDiff;
using RootPtr = std::shared_ptr<const format::Root>;

struct ChunksRead {
  Digest file;
  std::vector<uint32_t> chunks;
};

// It sees only the chunks that fills ask for, so it learns alike from any SQL and any client. Here
// a *publish* is the new rows of one version: a compaction is none, nor is a backfill. Not
// thread-safe.
class Predictor {
 public:
  // kStated is for reads that the user has said will recur, so that one is enough.
  enum class Trust : uint8_t { kLearned, kStated };

  // `newest` are the files of the version's last publish.
  Predictor(Trust trust, RootPtr root, std::vector<format::FileEntry> newest, FindFooter excerpts);

  const RootPtr& root() const { return root_; }

  struct Publish {
    std::vector<format::FileEntry> files;
    Forecast forecast;
  };
  struct Change {
    std::vector<Publish> publishes;
    std::vector<format::FileEntry> rewritten;  // added files that have rows of removed ones
  };
  // Moves on to a later version.
  Change Advance(RootPtr root, const TreeDiff& diff, Deadline now);
  void Observe(std::span<const ChunksRead> reads, Deadline now);

  // Of the next publish.
  const Forecast& Expect(Deadline now) { return Expect(now, 0); }
  // Whether habits speak for a new file, which is one of `publish_bytes`. They don't for a
  // backfill, which is told by the times of its rows or, if it has none, by its size.
  bool IsUsual(const format::FileEntry& file, uint64_t publish_bytes) const;
  // Whether some column has been read at a few publishes.
  bool has_habits() const;
  // Whether a held chunk that has had this many uses is worth fetching again after a rewrite.
  bool IsHot(const Digest& file, const Leaf& leaf, double uses) const;
  // The filter that queries on this leaf are known to have, if any.
  std::vector<Filter> FiltersOf(const Leaf& leaf) const;

  // Empty if it has learnt nothing.
  std::string Save() const;
  // Takes over what a predictor at the same version saved. `pages` may give null, as for
  // FilesSince. If `saved` is malformed, it changes nothing and returns false.
  bool Restore(std::string_view saved, format::PageSource& pages, Deadline visited_at);

 private:
  struct File {
    format::FileEntry entry;
    std::map<Leaf, std::vector<bool>> groups_read;
  };
  struct Batch {
    uint64_t bytes = 0;
    std::vector<File> files;
    std::optional<format::Value> start;  // its earliest time
  };
  // The publishes that a file has rows of, by number.
  struct Span {
    uint64_t first = 0;
    uint64_t last = 0;
  };

  static Batch RestoreBatch(ByteReader& in, const std::map<Digest, format::FileEntry>& entries);
  // Nothing if its times, or those of the last publishes, are not known.
  std::optional<bool> IsOld(const format::FileEntry& file) const;
  std::optional<format::Value> StartOf(const Batch& batch) const;
  void SetBackfillAside(std::vector<format::FileEntry>& files);
  const Forecast& Expect(Deadline now, size_t publishes_after);
  void AddPublish(std::vector<format::FileEntry> files);
  void ObserveFile(const format::Footer& footer, std::span<const uint32_t> chunks, Deadline now);
  std::optional<Span> SpanOfRewrite(
      const format::Bounds& times,
      std::span<const std::pair<Digest, format::Bounds>> removed) const;
  File* FindDetailed(const Digest& id);
  std::vector<Reading> ReadingsOf(const Leaf& leaf) const;

  const Trust trust_;
  const FindFooter excerpts_;
  RootPtr root_;
  uint64_t newest_ = 0;         // the last publish's number, counting from 1
  std::deque<Batch> detailed_;  // the last few publishes, oldest first
  std::map<Digest, Span> spans_;
  std::map<Leaf, Habit> habits_;
  Rhythm rhythm_;
  std::set<Digest> backfill_;         // the last one's files, until a query reads one
  size_t backfills_read_ = 0;         // in a row
  std::optional<Forecast> expected_;  // until something changes
  std::vector<Leaf> expected_leaves_;
};

}  // namespace lacuna::host::follow
