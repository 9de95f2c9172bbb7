#include "cli/publisher/session.h"

#include <algorithm>
#include <cstdlib>
#include <iostream>
#include <utility>

#include "base/text.h"
#include "cli/command.h"
#include "cli/commands.h"
#include "cli/publisher/catalog_commands.h"
#include "cli/publisher/check_command.h"
#include "cli/tier_options.h"
#include "format/token.h"
#include "format/tree/tree.h"
#include "publish/change/scopes.h"
#include "publish/leftovers.h"
#include "query/inspect/bind.h"
#include "query/inspect/blooms.h"
#include "query/inspect/evaluator.h"
#include "query/inspect/filter.h"
#include "query/inspect/inspect.h"

namespace lacuna::cli {
namespace {

// /tmp is often memory, and a merged file may take a gigabyte.
Path DefaultTempDir() {
  const char* folder = std::getenv("TMPDIR");
  return folder == nullptr || *folder == '\0' ? "/var/tmp" : folder;
}

}  // namespace

PublisherSession::PublisherSession(const TableArguments& arguments, const net::TierOptions& options,
                                   const std::string& verb)
    : tier_(options), table_(tier_, arguments.table, options.tls->identity().name), bar_(verb) {
  workspace_.inspect = query::InspectFile;
  workspace_.make_blooms = query::MakeBlooms;
  workspace_.bind = query::CheckColumnsBind;
  workspace_.progress = [this](uint64_t done, uint64_t total) { bar_.Update(done, total); };
  workspace_.note = [this](const std::string& text) { Tell(text); };
  workspace_.jobs = arguments.jobs;
  workspace_.state_dir = arguments.state_dir;
  workspace_.temp_dir = arguments.temp_dir.empty() ? DefaultTempDir() : arguments.temp_dir;
  // The engine sorts the keys while the rows are moved, and each gets half.
  workspace_.sort_memory = arguments.sort_memory / 2;
  workspace_.evaluator = query::MakeEvaluator(arguments.sort_memory / 2, workspace_.temp_dir);
}

void PublisherSession::Tell(const std::string& text) {
  bar_.Erase();
  std::cerr << std::format("lacuna: {}\n", Printable(text));
}

Status PublisherSession::Print(const std::string& text) {
  bar_.Erase();
  if (std::cout << text << '\n' << std::flush) return {};
  return Fail(Code::kIo, Reason::kOutputFailed, "can't write to standard output");
}

Result<std::vector<format::FileEntry>> PublisherSession::Select(const format::Root& root,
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
  if (selection.prefix.empty()) return files;
  LACUNA_ASSIGN(const auto holders, publish::FindHoldersOf(root, pages, selection.prefix));
  std::erase_if(files, [&](const auto& file) { return !holders.contains(file.name); });
  return files;
}

CLI::App& AddTierCommand(CLI::App& app, const std::string& name, const std::string& summary,
                         const std::string& examples, TableArguments& arguments,
                         std::function<Status(PublisherSession&)> run) {
  CLI::App& command = AddCommand(
      app, name, summary, examples, [&arguments, name, run = std::move(run)]() -> Status {
        arguments.table = format::FoldCase(arguments.table);
        LACUNA_ASSIGN(net::TierOptions options, LoadTierOptions(arguments.connection));
        WaitOutRestarts(options, arguments.origin_wait);
        options.site = arguments.site;
        options.idle_connections_max = std::max(options.idle_connections_max, arguments.jobs);
        LACUNA_ASSIGN(arguments.state_dir,
                      UseStateDir(arguments.connection, arguments.state_dir, options));
        PublisherSession session(arguments, options, name);
        Status outcome = run(session);
        publish::GiveUpOpenStages(session.table().tier(), outcome);
        return outcome;
      });
  command.add_flag("--json", arguments.json, "Print the result as JSON");
  AddConnectionSettings(command, arguments.connection);
  AddStateDirSetting(command, arguments.state_dir);
  Setting(command, "site", arguments.site, "This machine's site; uploads begin at its origins");
  Setting(command, "origin-wait", arguments.origin_wait,
          "How long to wait for origins that are restarting (default: 30s)");
  return command;
}

CLI::App& AddTableCommand(CLI::App& app, const std::string& name, const std::string& summary,
                          const std::string& examples, TableArguments& arguments,
                          std::function<Status(PublisherSession&)> run) {
  CLI::App& command = AddTierCommand(app, name, summary, examples, arguments,
                                     [run = std::move(run)](PublisherSession& session) -> Status {
                                       LACUNA_TRY(format::CheckTableName(session.table().name()));
                                       return run(session);
                                     });
  command.add_option("TABLE", arguments.table, "The table's name")->required();
  return command;
}

CLI::Option* AddIdOption(CLI::App& command, std::string& id) {
  return command
      .add_option("--id", id,
                  "Name this run, so that a retry prints its outcome and changes nothing")
      ->type_name("ID");
}

void AddJobsSetting(CLI::App& command, TableArguments& arguments) {
  Setting(command, "jobs", arguments.jobs, "Files to work on at once (default: one for each core)")
      ->check(CLI::Range(1, 1024));
}

void AddStateDirSetting(CLI::App& command, TableArguments& arguments) {
  AddStateDirSetting(command, arguments.state_dir);
}

void AddTempDirSetting(CLI::App& command, TableArguments& arguments) {
  Setting(command, "temp-dir", arguments.temp_dir,
          "Where files are downloaded, mended and merged (default: $TMPDIR, or /var/tmp)");
}

void AddSortMemorySetting(CLI::App& command, TableArguments& arguments) {
  Setting(command, "sort-memory", arguments.sort_memory,
          "Memory for sorting, beyond which it uses the disk (default: 1 GiB)")
      ->transform(AsSize())
      ->check(CLI::Range(uint64_t{64'000'000}, uint64_t{1} << 50).description("at least 64M"));
}

void AddAfterPointOption(CLI::App& command, AfterPoint& reading) {
  const auto choose = [&reading](const std::string& what) {
    reading = what == "counter" ? AfterPoint::kCounter : AfterPoint::kFraction;
  };
  command
      .add_option_function<std::string>(
          "--after-point", choose,
          "Order a folder's names such as t-9.25 with 25 as a counter or as a fraction")
      ->type_name("WHAT")
      ->check(CLI::IsMember({"counter", "fraction"}));
}

CLI::Option* AddSortOptions(CLI::App& command, publish::SortOrder& order, const std::string& help) {
  CLI::Option* keys = command
                          .add_option("--sort-by", order.keys,
                                      help + ". A key is a column or an expression, as in ORDER BY")
                          ->type_name("KEY,KEY");
  command
      .add_option("--row-group-rows", order.row_group_rows,
                  "In a sorted file (default: chosen for each file)")
      ->check(CLI::Range(1, 100'000'000));
  return keys;
}

void AddEncodingOptions(CLI::App& command, std::optional<bool>& keep) {
  CLI::Option* keeps = command.add_flag_callback(
      "--keep-encoding", [&keep] { keep = true; },
      "Store chunks as their writer encoded them, from now on");
  command
      .add_flag_callback(
          "--re-encode", [&keep] { keep = false; },
          "Store chunks in fewer bytes where that pays, from now on (the default)")
      ->excludes(keeps);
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
  command.add_option("--prefix", selection.prefix,
                     "Only files with rows that were published under a name that starts with this");
}

void AddPublishCommands(CLI::App& app) {
  AddWritingCommands(app);
  AddAppendCommand(app);
  AddFeedCommands(app);
  AddSyncCommand(app);
  AddTableUpkeepCommands(app);
  AddListingCommands(app);
  AddCheckCommand(app);
  AddCatalogCommands(app);
  AddDropCommand(app);
  AddBackupCommands(app);
}

}  // namespace lacuna::cli
