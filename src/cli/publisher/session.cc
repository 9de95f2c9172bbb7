#include "cli/publisher/session.h"

#include <algorithm>
#include <cstdlib>
#include <iostream>
#include <utility>

#include "base/text.h"
#include "cli/command.h"
#include "cli/commands.h"
#include "cli/publisher/check_command.h"
#include "cli/tier_options.h"
#include "format/token.h"
#include "format/tree/tree.h"
#include "query/inspect/bind.h"
#include "query/inspect/filter.h"
#include "query/inspect/inspect.h"

namespace lacuna::cli {
namespace {

Path DefaultStateDir() {
  if (const char* state = std::getenv("XDG_STATE_HOME"); state != nullptr && *state == '/') {
    return Path(state) / "lacuna";
  }
  const char* home = std::getenv("HOME");
  return Path(home == nullptr ? "/" : home) / ".local/state/lacuna";
}

// /tmp is often memory, and a merged file may take a gigabyte.
Path DefaultTempDir() {
  const char* folder = std::getenv("TMPDIR");
  return folder == nullptr || *folder == '\0' ? "/var/tmp" : folder;
}

// One machine may publish to several tiers that have tables of the same name.
Result<Path> StateDirOf(const TableArguments& arguments) {
  LACUNA_ASSIGN(const std::string authority, PosixFileSystem().ReadFile(arguments.connection.ca));
  const Path base = arguments.state_dir.empty() ? DefaultStateDir() : arguments.state_dir;
  return std::filesystem::absolute(base) / Sha256(authority).Hex().substr(0, 16);
}

}  // namespace

Session::Session(const TableArguments& arguments, const net::TierOptions& options,
                 const std::string& verb)
    : tier_(options), table_(tier_, arguments.table, options.tls->identity().name), bar_(verb) {
  workspace_.inspect = query::InspectFile;
  workspace_.bind = query::CheckColumnsBind;
  workspace_.progress = [this](uint64_t done, uint64_t total) { bar_.Update(done, total); };
  workspace_.note = [this](const std::string& text) { Tell(text); };
  workspace_.jobs = arguments.jobs;
  workspace_.state_dir = arguments.state_dir;
  workspace_.temp_dir = arguments.temp_dir.empty() ? DefaultTempDir() : arguments.temp_dir;
}

void Session::Tell(const std::string& text) {
  bar_.Erase();
  std::cerr << std::format("lacuna: {}\n", Printable(text));
}

Status Session::Print(const std::string& text) {
  bar_.Erase();
  if (std::cout << text << '\n' << std::flush) return {};
  return Fail(Code::kIo, "output_failed", "can't write to standard output");
}

Result<std::vector<format::FileEntry>> Session::Select(const format::Root& root,
                                                       const FileSelection& selection) {
  return SelectFiles(root, table_, selection);
}

Result<std::vector<format::FileEntry>> SelectFiles(const format::Root& root,
                                                   format::PageSource& pages,
                                                   const FileSelection& selection) {
  format::NodeFilter keep;
  if (!selection.where.empty()) {
    LACUNA_ASSIGN(keep, query::CompileFileFilter(selection.where, root.columns));
  }
  LACUNA_ASSIGN(std::vector<format::FileEntry> files, format::ListFiles(root.tree, pages, keep));
  std::erase_if(files, [&](const auto& file) { return !file.name.starts_with(selection.prefix); });
  return files;
}

CLI::App& AddTableCommand(CLI::App& app, const std::string& name, const std::string& summary,
                          const std::string& examples, TableArguments& arguments,
                          std::function<Status(Session&)> run) {
  CLI::App& command = AddCommand(
      app, name, summary, examples, [&arguments, name, run = std::move(run)]() -> Status {
        arguments.table = format::FoldCase(arguments.table);
        LACUNA_TRY(format::CheckTableName(arguments.table));
        LACUNA_ASSIGN(net::TierOptions options, LoadTierOptions(arguments.connection));
        WaitOutRestarts(options, arguments.origin_wait);
        options.idle_connections_max = std::max(options.idle_connections_max, arguments.jobs);
        LACUNA_ASSIGN(arguments.state_dir, StateDirOf(arguments));
        Session session(arguments, options, name);
        return run(session);
      });
  command.add_option("TABLE", arguments.table, "The table's name")->required();
  command.add_flag("--json", arguments.json, "Print the result as JSON");
  AddConnectionSettings(command, arguments.connection);
  Setting(command, "origin-wait", arguments.origin_wait,
          "How long to wait for origins that are restarting (default: 30s)");
  return command;
}

void AddJobsSetting(CLI::App& command, TableArguments& arguments) {
  Setting(command, "jobs", arguments.jobs, "Files to work on at once (default: one for each core)")
      ->check(CLI::Range(1, 1024));
}

void AddStateDirSetting(CLI::App& command, TableArguments& arguments) {
  Setting(command, "state-dir", arguments.state_dir,
          "Where an interrupted command is remembered (default: ~/.local/state/lacuna)");
}

void AddTempDirSetting(CLI::App& command, TableArguments& arguments) {
  Setting(command, "temp-dir", arguments.temp_dir,
          "Where files are downloaded, mended and merged (default: $TMPDIR, or /var/tmp)");
}

void AddVersionOption(CLI::App& command, std::string& version) {
  command.add_option("--at", version, "A token, number, tag or time (default: the latest)")
      ->type_name("VERSION");
}

void AddFileFilterOptions(CLI::App& command, FileSelection& selection) {
  command
      .add_option("--where", selection.where,
                  "Only files that may have a row for which this SQL condition holds")
      ->type_name("SQL");
  command.add_option("--prefix", selection.prefix, "Only files whose names start with this");
}

void AddPublishCommands(CLI::App& app) {
  AddWritingCommands(app);
  AddSyncCommand(app);
  AddTableUpkeepCommands(app);
  AddListingCommands(app);
  AddCheckCommand(app);
}

}  // namespace lacuna::cli
