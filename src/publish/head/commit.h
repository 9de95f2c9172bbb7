// Moving a table's head, beside other publishers and through failures.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/result.h"
#include "format/root.h"
#include "format/tree/page.h"
#include "publish/head/table.h"

namespace lacuna::publish {

// The table has this property while it is not to be spread.
inline constexpr const char* kSpreadProperty = "spread";

// A version that is not committed yet.
struct Draft {
  format::Root root;
  std::vector<format::PagePtr> pages;  // those that the origins lack
};

// The next version after `head`, with the same contents. Without a head, a new table's first.
Draft DraftAfter(const Table& table, const std::optional<Snapshot>& head);
// The next version after `head`, with the contents of `earlier`.
Draft DraftRollback(const Table& table, const std::optional<Snapshot>& head,
                    const format::Root& earlier);

// Drafts the version that follows `head`, which is empty for a new table. Returns no draft if the
// head already is as wanted, and an error if the change no longer applies.
using Drafter = std::function<Result<std::optional<Draft>>(const std::optional<Snapshot>& head)>;

struct Outcome {
  enum class Kind : uint8_t {
    kCommitted,
    kRepeated,   // an earlier attempt with this id made `version`
    kUnchanged,  // there was nothing to do, and `version` is the head
  };
  Kind kind = Kind::kCommitted;
  net::Version version;
  std::vector<std::string> open_ids;  // see Settle in publish/retries.h
  std::vector<std::string> notes;     // for the user, from the origin that drafted it
};

std::string NewCommitId();

// Commits at most once for each id, drafting again whenever another commit gets there first. The
// files must be on the origins already. Any error but outcome_unknown means nothing was committed.
Result<Outcome> Commit(Table& table, const std::string& commit_id, const Drafter& drafter);

struct JointPart {
  Table& table;  // All of one tier, and each of another name.
  Drafter drafter;
  // If set, it may refuse the head of a table that is as wanted, while others are not.
  std::function<Status(const std::optional<Snapshot>& head)> check_unchanged;
  // If set, it gives the change as an append that an origin may draft on a later head, or nothing.
  std::function<std::string(const format::Root& head)> as_append;
};

// Has an origin draft the part, on `head` or a later one. Empty if it is no such append or is
// handed back, and nothing was committed.
Result<std::optional<Outcome>> TryAppend(const JointPart& part, const Snapshot& head,
                                         const std::string& commit_id);

// What an earlier attempt has done already.
struct Recalled {
  std::vector<std::optional<Outcome>> outcomes;  // for the parts that it has dealt with
  // A failure if it has committed, since no other part can then join that commit.
  Status if_more;
};
// It is called after the heads are read, in each attempt. An earlier attempt that is still in
// flight then either shows up here, or moves a head and so defeats this one.
using Recall = std::function<Result<Recalled>(std::span<const std::optional<Snapshot>> heads)>;

// The same, for all the tables or none. A table that is already as wanted gets no version. The
// outcomes are in the order of the parts.
Result<std::vector<Outcome>> CommitJointly(std::span<const JointPart> parts,
                                           const std::string& commit_id, const Recall& recall);

}  // namespace lacuna::publish
