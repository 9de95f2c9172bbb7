// One run of a command that changes the tier, and how it knows of earlier ones: by their receipts
// (net/receipt_wire.h), and nothing else.
//
// A run with an --id that has a receipt is a retry. A run without one may be a retry while an
// earlier run of the same command is open, which it is until its outcome has been printed.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "base/hash.h"
#include "base/result.h"
#include "net/receipt_wire.h"
#include "publish/head/table.h"
#include "publish/workspace.h"

namespace lacuna::publish {

class Run {
 public:
  // `given_id` is the user's, or empty. `words` stands for the command as far as that is known
  // before any file is read, and `contents` for the rest.
  Run(std::string verb, const std::string& given_id, const Digest& words,
      const Digest& contents = {});

  // An earlier run of this command may have had those `contents` instead.
  void AlsoKnowAs(const Digest& words, const Digest& contents);

  // `job` stands for the command whatever files its folders have. Call it before id().
  // This run settles the `interrupted` ones with its own.
  void JoinJob(const Digest& job, std::vector<std::string> interrupted);
  // It settles that one too.
  void TakeOver(const std::string& interrupted) { taken_over_.push_back(interrupted); }

  const std::string& id() const { return id_; }
  bool is_named() const { return is_named_; }
  // For a request that has the origins store it. Its request is the whole command.
  net::Receipt receipt() const { return {verb_, id_, command_}; }

  // The receipt of the run that this one repeats, or may. Those of versions before `since`
  // count only while they are open.
  Result<std::optional<net::Receipt>> FindEarlier(Table& table, uint64_t since = 0);
  // Likewise, but it fails if the user gave the id to another command.
  Result<std::optional<net::Receipt>> FindRepeated(Table& table);
  // Whether FindEarlier could find a commit, whatever `contents` is.
  Result<bool> MayBeRetry(Table& table) const;

  // The ids that are to be settled once the outcome has been printed: those of the open runs that
  // were found in this table, and this run's own if it has `changed` the table.
  std::vector<std::string> ToSettle(const Table& table, bool changed) const;

 private:
  std::string verb_;
  bool is_named_;
  std::string command_;
  std::set<std::string, std::less<>> other_series_;
  std::string words_;
  std::string id_;
  std::vector<std::string> taken_over_;
  std::map<std::string, std::vector<std::string>> open_;  // by table
};

// The ids of the job's open commits, from version `since` on.
Result<std::vector<std::string>> FindOpenRuns(Table& table, const Digest& job, uint64_t since);

// The same command is a new one from now on. A failure is a note.
void Settle(Table& table, std::string_view verb, std::vector<std::string> ids,
            const Workspace& workspace);

// For a run without an id that may be a retry or a new command, which would end differently. It
// gives the flag for each. `did` is what the earlier run did, such as "dropped ticks".
Error RetryInDoubt(const net::Receipt& earlier, std::string_view did);
Error IdInUse(const Table& table, const net::Receipt& earlier);

}  // namespace lacuna::publish
