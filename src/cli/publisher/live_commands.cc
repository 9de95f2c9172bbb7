#include "cli/publisher/live_commands.h"

#include "base/text.h"
#include "cli/command.h"
#include "cli/publisher/decoder_process.h"
#include "cli/publisher/output.h"
#include "format/live.h"
#include "publish/live.h"

namespace lacuna::cli {
namespace {

struct LiveArguments : TableArguments {
  publish::LiveSetting setting;
  bool on = false;
};

struct MergeArguments : TableArguments {
  std::optional<int> level;
  uint64_t since = 0;
};

Status RunLive(PublisherSession& session, const LiveArguments& arguments) {
  publish::Table& table = session.table();
  publish::Outcome outcome{publish::Outcome::Kind::kUnchanged};
  if (arguments.on || !arguments.setting.live || arguments.setting.keep_versions) {
    LACUNA_ASSIGN(outcome, publish::SetLive(table, arguments.setting));
  } else {
    LACUNA_ASSIGN(outcome.version, table.Resolve(""));
  }
  LACUNA_ASSIGN(const publish::Snapshot head, table.Open(""));
  const std::optional<format::Live> live = LiveOf(head.root);
  session.Tell(live ? std::format("{} is live, and keeps a version for {} after the next is made",
                                  table.name(), FormatDuration(live->keep_versions))
                    : std::format("{} is not live", table.name()));
  Json details = {{"live", live.has_value()}};
  if (live) {
    details["keep_versions_s"] = live->keep_versions.count();
    details["live_since"] = live->since;
  }
  return PrintOutcome(session, outcome, arguments.json, details);
}

Status RunMerge(PublisherSession& session, const MergeArguments& arguments) {
  publish::LiveMerged all;
  for (const auto level : {format::MergeLevel::kFirst, format::MergeLevel::kSecond}) {
    if (arguments.level && *arguments.level != static_cast<int>(level)) continue;
    LACUNA_ASSIGN(const publish::LiveMerged done,
                  publish::MergeLive(session.table(), level, arguments.since, DecodeInChild,
                                     session.workspace()));
    all = {all.inputs + done.inputs, all.outputs + done.outputs};
  }
  if (arguments.json)
    return session.Print(JsonText({{"inputs", all.inputs}, {"outputs", all.outputs}}));
  return session.Print(
      all.outputs == 0 ? "No merge is due."
                       : std::format("Merged {} into {}.", Count(all.inputs, "file"), all.outputs));
}

void AddLive(CLI::App& app) {
  auto arguments = std::make_shared<LiveArguments>();
  CLI::App& command = AddTableCommand(
      app, "live", "Show or set whether the origins merge a table's files and expire its versions",
      "lacuna live ticks\nlacuna live ticks --keep-versions 10m\nlacuna live ticks --off",
      *arguments, [arguments](PublisherSession& session) { return RunLive(session, *arguments); });
  const auto take = [arguments](Duration keep) {
    if (keep < std::chrono::seconds(1))
      throw CLI::ValidationError("--keep-versions", "must be at least 1s");
    arguments->setting.keep_versions = std::chrono::ceil<std::chrono::seconds>(keep);
  };
  CLI::Option* on = command.add_flag("--on", arguments->on, "Make it live");
  CLI::Option* keep = DurationOption(
      command, "--keep-versions", take,
      "Make it live, and keep a version this long after the next is made (at first: 1h)");
  command
      .add_flag_callback(
          "--off", [arguments] { arguments->setting.live = false; },
          "Merge and expire nothing, even if writers feed it")
      ->excludes(on, keep);
}

void AddMerge(CLI::App& app) {
  auto arguments = std::make_shared<MergeArguments>();
  CLI::App& command = AddTableCommand(
      app, "merge", "Make the merges that are due in a live table, as origins do by themselves",
      "lacuna merge ticks", *arguments,
      [arguments](PublisherSession& session) { return RunMerge(session, *arguments); });
  command
      .add_option("--level", arguments->level,
                  "Only 1, of files as they were committed, or 2, of the outputs of 1")
      ->check(CLI::Range(1, 2));
  command.add_option("--since", arguments->since, "Only files of this version's number or later");
  AddJobsSetting(command, *arguments);
  AddTempDirSetting(command, *arguments);
}

}  // namespace

void AddLiveCommands(CLI::App& app) {
  AddLive(app);
  AddMerge(app);
}

}  // namespace lacuna::cli
