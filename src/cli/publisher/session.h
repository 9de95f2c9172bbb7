// What the publisher's commands share: their settings, and a connection to one table.
#pragma once

#include <CLI/CLI.hpp>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/name_order.h"
#include "base/parallel.h"
#include "cli/connection.h"
#include "cli/progress.h"
#include "net/revocation_watch.h"
#include "publish/head/table.h"
#include "publish/rows/sort_order.h"
#include "publish/workspace.h"

namespace lacuna::cli {

struct TableArguments {
  std::string table;
  ConnectionSettings connection;
  std::string site;
  bool json = false;
  Duration origin_wait = std::chrono::seconds(30);
  size_t jobs = CoreCount();
  Path state_dir;
  Path temp_dir;
  uint64_t sort_memory = uint64_t{1} << 30;
};

// Some of the files of one version.
struct FileSelection {
  std::string version;  // empty for the latest
  std::string where;
  std::string prefix;
  // Such a list is for --replace-list, so none may be missed, even if that takes the name index.
  bool names_only = false;
};

// In the version's order.
Result<std::vector<format::FileEntry>> SelectFiles(const format::Root& root,
                                                   format::PageSource& pages,
                                                   const FileSelection& selection);

// Neither copied nor moved, since its parts refer to each other.
class PublisherSession {
 public:
  PublisherSession(const TableArguments& arguments, const net::TierOptions& options,
                   const std::string& verb);

  publish::Table& table() { return table_; }
  const publish::Workspace& workspace() const { return workspace_; }
  // A line for people, on standard error.
  void Tell(const std::string& text);
  // A line of the command's result. Fails if it could not be written.
  Status Print(const std::string& text);
  // In the version's order.
  Result<std::vector<format::FileEntry>> Select(const format::Root& root,
                                                const FileSelection& selection);

 private:
  net::Tier tier_;
  const std::jthread revocations_ = net::WatchRevocations(tier_);
  publish::Table table_;
  ProgressBar bar_;
  publish::Workspace workspace_;
};

// Adds a command whose first argument is a table, and which has --json. `arguments` must live as
// long as `run` does.
CLI::App& AddTableCommand(CLI::App& app, const std::string& name, const std::string& summary,
                          const std::string& examples, TableArguments& arguments,
                          std::function<Status(PublisherSession&)> run);
// The same for a command that is not about one table. Its session's table has no name.
CLI::App& AddTierCommand(CLI::App& app, const std::string& name, const std::string& summary,
                         const std::string& examples, TableArguments& arguments,
                         std::function<Status(PublisherSession&)> run);
CLI::Option* AddIdOption(CLI::App& command, std::string& id);
void AddJobsSetting(CLI::App& command, TableArguments& arguments);
void AddStateDirSetting(CLI::App& command, TableArguments& arguments);
void AddTempDirSetting(CLI::App& command, TableArguments& arguments);
void AddSortMemorySetting(CLI::App& command, TableArguments& arguments);
// --sort-by, which it returns, and --row-group-rows.
CLI::Option* AddSortOptions(CLI::App& command, publish::SortOrder& order, const std::string& help);
void AddAfterPointOption(CLI::App& command, AfterPoint& reading);
// --keep-encoding and --re-encode.
void AddEncodingOptions(CLI::App& command, std::optional<bool>& keep);
void AddVersionOption(CLI::App& command, std::string& version);
void AddFileFilterOptions(CLI::App& command, FileSelection& selection);

void AddWritingCommands(CLI::App& app);
void AddAppendCommand(CLI::App& app);
void AddFeedCommands(CLI::App& app);
void AddTableUpkeepCommands(CLI::App& app);
void AddListingCommands(CLI::App& app);
void AddSyncCommand(CLI::App& app);

}  // namespace lacuna::cli
