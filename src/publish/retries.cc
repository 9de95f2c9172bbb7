#include "publish/retries.h"

#include <algorithm>

#include "format/request.h"
#include "publish/already_done.h"
#include "publish/input/local_state.h"

namespace lacuna::publish {
namespace {

Error NoRecordOfRequest(const net::Version& earlier) {
  return Fail(Code::kConflict, Reason::kCommitIdInUse,
              "the id '{}' belongs to {}, of whose command an earlier release kept no record, and "
              "the table is not as this one would leave it. If this was a retry, there is nothing "
              "left to do; otherwise choose another --id",
              earlier.commit_id, earlier.token.ToString());
}

}  // namespace

Result<bool> OnlyUpkeepSince(Table& table, const net::Version& earlier) {
  LACUNA_ASSIGN(const net::Version latest, table.Resolve(""));
  const uint64_t last = latest.token.number;
  if (last <= earlier.token.number) return true;
  const auto is_upkeep = [](const net::Version& version) {
    return version.operation == "compact" || version.operation == "index";
  };
  if (!is_upkeep(latest)) return false;
  LACUNA_ASSIGN(const auto since,
                table.tier().History(table.name(), {last, last - earlier.token.number}));
  return std::ranges::all_of(since, is_upkeep);
}

Status CheckRetry(Table& table, const Change& change, const std::string& request,
                  const net::Version& earlier, IdFrom id_from, const Workspace& workspace) {
  const uint64_t made_at = earlier.token.number;
  std::string recorded = earlier.request;
  // An origin of an earlier release leaves it out of its record, and a publisher out of the root.
  if (recorded.empty() && !earlier.expired) {
    LACUNA_ASSIGN(const Snapshot made, table.Open(earlier));
    recorded = format::RequestOf(made.root);
    if (recorded.empty() && id_from == IdFrom::kUser) {
      LACUNA_ASSIGN(const bool same, Reflects(table, made.root, change, made_at, workspace));
      if (!same) return CommitIdInUse(earlier);
    }
  }
  const bool named = id_from == IdFrom::kUser;
  if (named && !recorded.empty() && recorded != request) return CommitIdInUse(earlier);
  LACUNA_ASSIGN(const Snapshot latest, table.Open(""));
  if (recorded == request) {
    LACUNA_ASSIGN(const bool untouched, OnlyUpkeepSince(table, earlier));
    if (untouched && HasProperties(latest.root, change)) return {};
    if (untouched && named) return CommitIdInUse(earlier);
  }
  // Without an --id, this may be the job's next run, which is to remove the later files too.
  LACUNA_ASSIGN(const Change asked, named&& recorded == request
                                        ? WithoutLaterFiles(table, change, made_at)
                                        : Result<Change>(change));
  LACUNA_ASSIGN(const bool holds, Reflects(table, latest.root, asked, made_at, workspace));
  LACUNA_ASSIGN(const bool lost,
                holds ? LostFilesSince(table, latest.root, change, earlier) : true);
  if (!lost) return {};
  return recorded.empty() && named ? NoRecordOfRequest(earlier) : RetryUndone(earlier);
}

}  // namespace lacuna::publish
