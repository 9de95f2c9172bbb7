// Fetches ahead for one table: its new publishes, its spreads, and its hot rows after a rewrite.
#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <list>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <stop_token>
#include <string>
#include <vector>

#include "fill/filler.h"
#include "host/follow/background_fill.h"
#include "host/follow/follower.h"
#include "host/follow/hot_rows.h"
#include "host/follow/live_columns.h"
#include "host/follow/notices.h"
#include "host/follow/predictor.h"
#include "host/follow/usefulness.h"
#include "mirror/mirror.h"
#include "mirror/spread_list.h"

namespace lacuna::host::follow {

// What all tables share.
struct Means {
  mirror::Mirror& mirror;
  mirror::SpreadList& spread_list;
  fill::Filler& filler;  // one that fetches ahead
  Notices& notices;
  stream::Inbox& inbox;
  const FollowerOptions& options;
  std::stop_token stop;
  std::function<void()> wake;  // Has Step() called again. For any thread.
};

// Its calls block, and one thread makes them all. A failure only means that a query will wait.
class TableFollower {
 public:
  // Uses no network.
  TableFollower(const Means& means, const RootPtr& root);

  const format::Root& root() const { return *learned_.root(); }

  // Of a fill, for a query or for a statement of `lacuna follow`.
  void Observe(const RootPtr& root, std::span<const ChunksRead> reads, Predictor::Trust trust);
  Usefulness& usefulness() { return usefulness_; }
  // For when the statements have changed.
  void ForgetStated() {
    stated_.reset();
    stated_forecast_.clear();
  }
  // What it has learnt from queries, as for Predictor::Save and Predictor::Restore.
  std::string SaveHabits() const { return learned_.Save(); }
  bool RestoreHabits(std::string_view saved, Deadline visited_at);

  // Does the most urgent piece of work. Returns when there will be more, short of news.
  Deadline Step();
  bool fetching() const;  // in the background
  // Also tells the origins which columns it expects, and which it wants in frames.
  TableReport Report();

 private:
  struct Spread {
    uint64_t files_done = 0;
    std::set<Digest> files;                      // whose footers it has asked for
    std::map<Digest, std::set<uint32_t>> asked;  // chunks, by file
    uint64_t file_bytes = 0;
    uint64_t fetched_bytes = 0;
    std::optional<HotRows> hot;
    // These keep their chunks, which are dead until a version has them.
    std::list<BackgroundFill> fills;
    // Those that were running when last looked at, with what they counted as fetched.
    std::map<const BackgroundFill*, std::vector<format::FileChunks>> running;
  };

  void CountStreamed();
  std::set<std::string> ColumnsToStream();
  Status CatchUp(const format::Token& head);
  Status Advance(const RootPtr& root);
  void NoteCommitted(const Digest& file);
  Status NoteCommittedBefore(format::Root later);
  Status FetchPublish(const Predictor::Publish& publish);
  Status PlanRewarm(HotRows& hot, std::vector<format::FileEntry> files);
  void Rewarm();
  bool StepSpreads();
  bool Behind() const;
  Status TakeOverInherited();
  void EraseAbandoned();
  void Settle(Spread& spread);
  Status StartStaged(std::vector<format::FileChunks> needs, Spread& spread);
  std::vector<format::FileChunks> CountFetching(std::span<const format::FileChunks> needs);
  Status FetchStaged(const net::SpreadNews& news, Spread& spread);
  std::vector<uint32_t> WantedOfStaged(const net::SpreadNews& news, Spread& spread,
                                       const NewFile& file);
  Result<std::vector<NewFile>> WithFooters(std::vector<format::FileEntry> files,
                                           std::initializer_list<Forecast> forecasts) const;
  Status Fetch(std::vector<format::FileChunks> needs);
  uint64_t BytesMax() const;
  void Log(std::string_view what, const Status& status) const;

  const Means& means_;
  const std::string table_;
  Predictor learned_;
  std::optional<Predictor> stated_;
  Forecast stated_forecast_;  // Of a live table, as of the last run of a statement.
  LiveColumns live_columns_;
  Usefulness usefulness_;

  uint64_t heard_number_;  // of the last version that has been looked at
  Deadline advanced_at_;
  Deadline retry_at_;
  std::deque<Predictor::Publish> publishes_;
  std::map<std::string, Spread> spreads_;
  std::set<Digest> uncommitted_;  // files that the mirror has only because they were spread
  // The same from before a restart. They may have been committed since.
  std::set<Digest> inherited_;
  std::deque<format::FileChunks> to_rewarm_;
  Deadline rewarm_at_;
};

}  // namespace lacuna::host::follow
