// `sync`.
#include <unistd.h>

#include <cerrno>
#include <charconv>
#include <csignal>
#include <cstdlib>
#include <filesystem>
#include <set>

#include "base/mutex.h"
#include "base/text.h"
#include "cli/command.h"
#include "cli/publisher/column_options.h"
#include "cli/publisher/output.h"
#include "cli/publisher/spread_options.h"
#include "sync/iceberg/committed.h"
#include "sync/iceberg/rest_catalog.h"
#include "sync/sync.h"

namespace lacuna::cli {
namespace {

using publish::Outcome;

constexpr size_t kNotesRememberedMax = 1000;
constexpr Duration kShareReportInterval = std::chrono::minutes(1);

struct SyncArguments : TableArguments {
  std::string source;
  std::string iceberg_catalog;
  std::string iceberg_warehouse;
  sync::Options options;
  publish::SortOrder sort;
  std::string share;
  bool dry_run = false;
  bool watch = false;
  Duration interval = std::chrono::seconds(5);
};

// A fault of the command itself shows in its first round. Any later one may pass.
bool IsWorthWaitingOut(const Error& error, bool first_round) {
  const bool is_lasting =
      error.code == Code::kInvalid || error.code == Code::kDenied || error.code == Code::kNotFound;
  return error.reason != Reason::kOutputFailed && !(first_round && is_lasting);
}

// Whether they are all new. A sync stops at its first bad file, so which others it names as well
// changes from round to round.
bool NoteFaults(const Error& error, std::set<std::string>& known) {
  if (known.size() > kNotesRememberedMax) known.clear();
  bool all_new = true;
  for (std::string& fault : publish::Problems::In(error)) {
    all_new = known.insert(std::move(fault)).second && all_new;
  }
  return all_new;
}

Status Watch(PublisherSession& session, sync::Store& store, const std::string& url,
             const SyncArguments& arguments) {
  // A sync may be cut off anywhere, and the next one resumes it.
  // A handler, since the session has threads already, and any of them may be given the signal.
  // Some file systems report a failed write of the printed tokens only when the file is closed.
  const auto end = [](int) {
    std::_Exit(close(STDOUT_FILENO) == 0 || errno == EBADF ? 0 : kExitError);
  };
  for (const int signal : {SIGINT, SIGTERM}) std::signal(signal, end);
  Mutex mutex;
  std::set<std::string> told;
  publish::Workspace workspace = session.workspace();
  workspace.note = [&](const std::string& note) {
    const MutexLock lock(mutex);
    if (told.size() > kNotesRememberedMax) told.clear();
    if (told.insert(note).second) session.Tell(note);
  };
  std::optional<format::Token> shown;
  std::set<std::string> faults;  // Since the last sync that worked.
  sync::Options options = arguments.options;
  for (bool first_round = true;; first_round = false) {
    const Deadline next = After(arguments.interval);
    session.table().tier().BeginPublish();
    const auto synced = sync::Sync(session.table(), store, url, options, workspace);
    if (!synced.ok()) {
      if (!IsWorthWaitingOut(synced.error(), first_round)) return synced.error();
      if (NoteFaults(synced.error(), faults))
        session.Tell(synced.error().message + "; trying again");
    } else {
      options.take_over = false;  // It was given for this source, and not for any that follows it.
      options.is_later_round = true;
      if (!std::exchange(faults, {}).empty()) session.Tell("the table follows its source again");
      const Outcome& outcome = synced->outcome;
      if (std::exchange(shown, outcome.version.token) != outcome.version.token) {
        LACUNA_TRY(PrintOutcome(session, outcome, arguments.json));
      }
    }
    SleepFor(next - Clock::now(), {});
  }
}

Status RunDryRun(PublisherSession& session, sync::Store& store, const std::string& url,
                 const SyncArguments& arguments) {
  LACUNA_ASSIGN(
      const sync::Preview found,
      sync::PreviewSync(session.table(), store, url, arguments.options, session.workspace()));
  const publish::Rehearsal& added = found.added;
  LACUNA_TRY(added.verdict);
  const Json json = {{"source", found.source},
                     {"files_added", added.files_new},
                     {"rows_added", added.rows},
                     {"files_removed", found.files_removed},
                     {"rows_removed", found.rows_removed},
                     {"bytes", added.bytes},
                     {"bytes_with_copies", added.bytes_with_copies}};
  const std::string text = std::format(
      "Source: {}.\nWould add {} with {}, and remove {} with {}.\nSpace needed: {}, or {} with "
      "every copy.",
      Printable(found.source), Count(added.files_new, "file"), Count(added.rows, "row"),
      Count(found.files_removed, "file"), Count(found.rows_removed, "row"), FormatSize(added.bytes),
      FormatSize(added.bytes_with_copies));
  return session.Print(arguments.json ? JsonText(json) : text);
}

sync::Share ParseShare(std::string_view text) {
  const auto read = [](std::string_view digits, uint32_t& number) {
    const auto [end, error] = std::from_chars(digits.begin(), digits.end(), number);
    return error == std::errc() && end == digits.end() && number > 0;
  };
  sync::Share share;
  const size_t slash = text.find('/');
  if (slash == text.npos || !read(text.substr(0, slash), share.number) ||
      !read(text.substr(slash + 1), share.count) || share.number > share.count) {
    throw CLI::ValidationError("--share", "give it as 2/8, for the second of eight");
  }
  return share;
}

// Shares mostly run as batch jobs, whose logs get no progress bar.
Status RunShare(PublisherSession& session, sync::Store& store, const std::string& url,
                const SyncArguments& arguments) {
  const sync::Share share = ParseShare(arguments.share);
  Mutex mutex;
  Deadline next_report = Clock::now();
  publish::Workspace workspace = session.workspace();
  workspace.progress = [&](uint64_t done_bytes, uint64_t total_bytes) {
    session.workspace().progress(done_bytes, total_bytes);
    const MutexLock lock(mutex);
    if (Clock::now() < next_report) return;
    next_report = After(kShareReportInterval);
    session.Tell(std::format("share {}: {} of {}", arguments.share, FormatSize(done_bytes),
                             FormatSize(total_bytes)));
  };
  LACUNA_ASSIGN(const size_t files,
                sync::CopyShare(session.table(), store, url, arguments.options, share, workspace));
  session.Tell(
      std::format("share {} is on the origins, with {}; when {} has the records of all shares, run "
                  "the same command without --share",
                  arguments.share, Count(files, "file"), Printable(workspace.state_dir.string())));
  return {};
}

// For the source `lake`, both `./open.parquet` and `lake/open.parquet` are `open.parquet`.
std::set<std::string> NamesBelow(const std::string& source, const std::set<std::string>& paths) {
  const std::string folder = (std::filesystem::path(source) / "").lexically_normal();
  std::set<std::string> names;
  for (const std::string& path : paths) {
    const std::string name = std::filesystem::path(path).lexically_normal();
    names.insert(name.starts_with(folder) ? name.substr(folder.size()) : name);
  }
  return names;
}

Status RunSync(PublisherSession& session, SyncArguments& arguments) {
  publish::PublishRequest& settings = arguments.options.settings;
  if (!arguments.sort.keys.empty()) settings.sort_by = arguments.sort.keys;
  settings.row_group_rows = arguments.sort.row_group_rows;
  if (arguments.source.empty()) throw CLI::RequiredError("SOURCE");
  arguments.options.growing = NamesBelow(arguments.source, arguments.options.growing);
  std::string url = arguments.source;
  if (arguments.iceberg_catalog.empty()) {
    LACUNA_ASSIGN(url, sync::NormalUrl(url));
  } else {
    LACUNA_ASSIGN(arguments.options.iceberg.catalog,
                  sync::RestCatalog::Make(arguments.iceberg_catalog, arguments.iceberg_warehouse));
  }
  if (arguments.watch && arguments.iceberg_catalog.empty() && sync::IsMetadataFile(url)) {
    return Fail(
        Code::kInvalid, Reason::kBadSource,
        "--watch would never see a new commit, since {} is one state of its table, and "
        "each commit writes another metadata file. Watch the table's name with "
        "--iceberg-catalog, or its folder if that has metadata/version-hint.text. With any "
        "other catalog, ask it for the current metadata file, and sync that without --watch",
        Printable(url));
  }
  sync::Store store(session.workspace().temp_dir, arguments.jobs);
  if (arguments.dry_run) return RunDryRun(session, store, url, arguments);
  if (!arguments.share.empty()) return RunShare(session, store, url, arguments);
  if (arguments.watch) return Watch(session, store, url, arguments);
  LACUNA_ASSIGN(const sync::Synced synced,
                sync::Sync(session.table(), store, url, arguments.options, session.workspace()));
  if (synced.outcome.kind == Outcome::Kind::kUnchanged) {
    session.Tell(synced.lacks_values
                     ? "the source has nothing new, so no version was made"
                     : "the table already equals its source, so no version was made");
  }
  return PrintOutcome(session, synced.outcome, arguments.json);
}

void AddSourceOptions(CLI::App& command, SyncArguments& arguments) {
  command
      .add_option("SOURCE", arguments.source,
                  "A folder on disk or at s3://, an Iceberg metadata file, or NAMESPACE.TABLE in "
                  "--iceberg-catalog")
      ->required();
  CLI::Option* catalog =
      command
          .add_option("--iceberg-catalog", arguments.iceberg_catalog,
                      "Ask this Iceberg REST catalog what the source has committed. Signs in with "
                      "$ICEBERG_TOKEN, or $ICEBERG_CREDENTIAL (ID:SECRET)")
          ->type_name("URL");
  command
      .add_option("--iceberg-warehouse", arguments.iceberg_warehouse,
                  "Which of that catalog's warehouses")
      ->needs(catalog);
  CLI::Option* guess =
      command
          .add_flag(
              "--guess-metadata", arguments.options.iceberg.guess,
              "Take the highest-numbered metadata file of an Iceberg folder without a version "
              "hint, though it may be stale or never committed")
          ->excludes(catalog);
  command
      .add_flag("--plain-files", arguments.options.settings.plain_files,
                "Take a folder's files as they are, whatever a table format's log says of them")
      ->excludes(catalog, guess);
}

}  // namespace

void AddSyncCommand(CLI::App& app) {
  auto arguments = std::make_shared<SyncArguments>();
  CLI::App& command = AddTableCommand(
      app, "sync", "Make a table equal to a Delta table, an Iceberg table or a Parquet folder",
      "lacuna sync ticks s3://lake/ticks\n"
      "lacuna sync ticks market.ticks --iceberg-catalog https://catalog.example.com\n"
      "lacuna sync ticks /mnt/lake/ticks --watch --interval 30s",
      *arguments, [arguments](PublisherSession& session) { return RunSync(session, *arguments); });
  AddSourceOptions(command, *arguments);
  CLI::Option* watch = command.add_flag("--watch", arguments->watch,
                                        "Keep running, and print each new version's token");
  DurationOption(command, "--interval", arguments->interval,
                 "How often --watch looks (default: 5s)")
      ->needs(watch);
  CLI::Option* dry_run = command
                             .add_flag("--dry-run", arguments->dry_run,
                                       "Say what would be added and removed; change nothing")
                             ->excludes(watch);
  command
      .add_option("--share", arguments->share,
                  "Copy only this share of the files, and commit nothing. A sync with the same "
                  "--state-dir then takes the copies")
      ->type_name("K/N")
      ->each(ParseShare)
      ->excludes(watch, dry_run);
  // Off, since a mistyped table would lose its rows. Give it to move a table to a new source. See
  // journal/sync-state.md.
  command.add_flag("--take-over", arguments->options.take_over,
                   "Replace the rows that `publish` or another source gave the table");
  command
      .add_option("--growing", arguments->options.growing,
                  "A folder's file, such as open.parquet, that starts again with later rows. When "
                  "it changes it goes last, in place of keeping its place. May be repeated")
      ->type_name("NAME")
      ->allow_extra_args(false);
  command.add_option(
      "--partition-time-zone", arguments->options.partition_zone,
      "The writer's zone, for Delta's partition times without an offset; the table remembers it");
  std::optional<bool>& marks = arguments->options.settings.mark;
  CLI::Option* mark = command.add_flag_callback(
      "--mark", [&marks] { marks = true; },
      "Mark the rows that the source deletes, now and in later syncs (the default)");
  command
      .add_flag_callback(
          "--no-mark", [&marks] { marks = false; },
          "Copy a file again when it loses rows, now and in later syncs")
      ->excludes(mark);
  AddSpreadOptions(command, arguments->options.settings);
  AddColumnChangeOptions(command, arguments->options.settings.columns);
  AddAfterPointOption(command, arguments->options.settings.after_point);
  AddSortOptions(command, arguments->sort,
                 "Sort each new file's rows, in this sync and later ones");
  AddEncodingOptions(command, arguments->options.settings.keep_encoding);
  AddSortMemorySetting(command, *arguments);
  AddJobsSetting(command, *arguments);
  AddTempDirSetting(command, *arguments);
  AddStateDirSetting(command, *arguments);
}

}  // namespace lacuna::cli
