// Fetches what this host's queries are about to want. See docs/following.md.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <span>
#include <stop_token>
#include <string>
#include <vector>

#include "base/file.h"
#include "base/result.h"
#include "format/footer.h"
#include "format/root.h"
#include "format/token.h"
#include "host/follow/statements.h"
#include "mirror/types.h"

namespace lacuna::fill {
class Filler;
}
namespace lacuna::mirror {
class Mirror;
}

namespace lacuna::host::stream {
class Inbox;
}

namespace lacuna::host::follow {

class Notices;

struct FollowerOptions {
  bool enabled = true;
  uint64_t fetch_limit_bytes = 0;
  Path statements_file;
  Path habits_file;
  // Tells eviction of a version, so that it does not take that version's chunks for dead.
  std::function<void(const format::Token&, const std::stop_token&)> heard_of;
  // Makes the statement's fills at the latest versions, for Purpose::kAhead, and releases nothing.
  // Several calls may run at once.
  std::function<Status(const Statement&, const std::stop_token&)> fetch;
  // It has fetched ahead for a new version of the table, and is done with that.
  std::function<void(const std::string& table)> fetched;
};

struct TableReport {
  std::string table;
  uint64_t version = 0;                  // the number of the last that it has dealt with
  std::vector<std::string> columns;      // that habit expects of the next publish
  std::vector<std::string> filtered_by;  // columns that narrow some of those to some row groups
  uint64_t bytes_fetched = 0;            // ahead, for any reason
  uint64_t bytes_read = 0;               // of those, by a query
};

struct StatementReport {
  Statement statement;
  std::string problem;  // with its last fetch
};

struct Report {
  bool busy = false;  // learning or fetching, so that the rest may be behind
  std::vector<TableReport> tables;
  std::vector<StatementReport> statements;
};

// Thread-safe. No query ever waits for it. Its arguments must outlive it.
class Follower {
 public:
  // `filler` is one that fetches ahead.
  static Result<std::unique_ptr<Follower>> Open(FileSystem& file_system, mirror::Mirror& mirror,
                                                fill::Filler& filler, Notices& notices,
                                                stream::Inbox& inbox, FollowerOptions options);
  virtual ~Follower() = default;

  // Call it once the options' functions work.
  virtual void Start() = 0;
  // Returns once they will not be called again.
  virtual void Stop() = 0;

  // Call it before each fill, with the versions of its tables. For a query it only queues a note.
  virtual void Observe(std::span<const std::shared_ptr<const format::Root>> roots,
                       std::span<const format::FileChunks> needs, mirror::Purpose purpose) = 0;
  // For when the user accepts another history of the table.
  virtual void Forget(const std::string& table) = 0;

  // Replaces the user's statement of the same name, or with no name one of the same SQL. Returns
  // the name.
  virtual Result<std::string> Follow(Statement statement, uint64_t all_sql_bytes_max) = 0;
  // By name or by SQL. With `anyones`, it takes another's if the user has none. Fails with
  // kNotFound.
  virtual Result<Statement> Unfollow(const std::string& name, uint32_t user, bool anyones) = 0;
  // These two are for when definitions change. The first takes the tables that a run has read.
  virtual Status NoteTables(const Statement& statement, const std::vector<std::string>& tables) = 0;
  virtual void RunStatementsAgain() = 0;

  virtual Report report() const = 0;
};

}  // namespace lacuna::host::follow
