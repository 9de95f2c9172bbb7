// Holds one channel, and makes its commits one after another.
#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <span>
#include <stop_token>
#include <string>

#include "base/result.h"
#include "publish/command/channel_step.h"
#include "publish/feed/batch_file.h"

namespace lacuna::publish {

// Not thread-safe, and nothing else may use the table's Tier for this table meanwhile, since a Tier
// has one stage for each.
class Feeder {
 public:
  static constexpr size_t kSchemasMax = 64;  // That are remembered.

  struct Fed {
    // If it is a failure, the table won't take these batches, and has none of their rows.
    Status verdict;
    // The table's types hold whatever values a batch of this schema has.
    bool fits_any_values = false;
  };

  // `table` must outlive it. Its first commit sets `keep_versions`. A writer's rows stop the sync
  // of a table, so the first channel of a synced table is refused without `take_over`.
  Feeder(Table& table, std::string channel, std::optional<Duration> keep_versions, bool take_over,
         Workspace workspace);

  // Takes the channel from any other writer. That is a commit, unless there is no table yet.
  Status Open();
  // Commits the batches, which have one schema, exactly once. It waits for as long as the tier is
  // away. After a failure, the channel's offset says whether they were committed.
  Result<Fed> Feed(std::span<const RowBatch> batches, const std::stop_token& stop);

  const std::optional<int64_t>& offset() const { return state_.offset; }
  Channel::Counts counts() const { return state_.counts; }
  // One that has all that this has committed.
  const std::optional<net::Version>& version() const { return version_; }

 private:
  Status ReadHead();
  Status RefuseSyncedTable(const format::Root& head) const;
  ChannelStep Taking(const format::Root& head) const;
  void NoteLanded(const ChannelStep& step, const net::Version& version);
  Status Attempt(std::span<const RowBatch> batches, ChannelStep& step, Problems& problems);
  Result<net::Version> Land(const ChannelStep& step, const SortOrder& order, Problems& problems);
  // Empty if no origin will draft the step.
  Result<std::optional<net::Version>> Send(const ChannelStep& step, const Snapshot& head);
  Result<std::optional<Draft>> DraftOn(const std::optional<Snapshot>& head, const ChannelStep& step,
                                       const Workspace& workspace, Problems& problems);

  Table& table_;
  const std::string channel_;
  std::optional<Duration> keep_versions_;
  const bool take_over_;
  const Workspace workspace_;
  Workspace quiet_;  // It tells the user nothing.
  // It serves for as long as the table keeps its columns and settings, which the origin checks.
  std::optional<Snapshot> head_;
  Channel state_;
  std::optional<net::Version> version_;
  std::set<Digest> told_of_;           // The schemas of which the user has had the notes.
  std::set<std::string> paths_given_;  // The columns and fields of all that this has committed.
};

// Takes a channel and its offset out of the table, which keeps its rows.
Result<Outcome> ForgetChannel(Table& table, const std::string& name, const Workspace& workspace);

}  // namespace lacuna::publish
