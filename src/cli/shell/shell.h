// What `lacuna shell` does with the lines that it is given. docs/shell.md is the manual.
#pragma once

#include <atomic>
#include <set>
#include <string>
#include <thread>
#include <vector>

#include "base/result.h"
#include "cli/client/host_link.h"

namespace lacuna::cli {

void AddShellCommand(CLI::App& app);

struct ShellOptions {
  HostLink link;
  std::vector<std::string> at;
  std::string time_zone = "UTC";
};

// At most one may exist, as it handles SIGINT, which cancels a call.
class Shell {
 public:
  explicit Shell(const ShellOptions& options);

  // Runs what the line completes. After a failure, the rest of the line is dropped.
  Status Take(const std::string& line);
  // Runs a last statement that has no semicolon.
  Status Finish();
  void DropUnfinished() { unfinished_.clear(); }

  bool is_in_statement() const { return !unfinished_.empty(); }
  bool has_quit() const { return has_quit_; }
  // Tables, views and kept results, and the columns of those that the statement mentions.
  std::set<std::string> NamesFor(const std::string& line);

 private:
  Status Run(const std::string& text);
  Status Query(const std::string& sql);
  Status Keep(const std::string& name, const std::string& sql);
  Status Forget(const std::string& name);
  Status ReadAt(const std::string& names);
  Status Connect();
  Result<std::set<std::string>> Tables();
  Json RequestFor(const std::string& sql) const;
  Result<Json> Call(std::string_view name, const Json& request, ReplyHandlers handlers = {});

  const ShellOptions& options_;
  std::vector<std::string> at_;
  std::string unfinished_;
  bool has_quit_ = false;
  std::set<std::string> kept_;  // With those that are lost, which the host refuses.
  std::string connection_;
  bool is_connected_ = false;  // Until the user has been told that the connection is lost.
  std::atomic<bool> is_held_ = false;
  std::jthread holder_;  // of that connection
};

}  // namespace lacuna::cli
