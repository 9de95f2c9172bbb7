// `feed` and `channels`.
#include <unistd.h>

#include <memory>
#include <string>

#include "cli/command.h"
#include "cli/publisher/feed_stream.h"
#include "cli/publisher/output.h"

namespace lacuna::cli {
namespace {

constexpr const char* kNoOffset = "none";

struct FeedArguments : TableArguments {
  publish::WriterOptions options;
  std::optional<int64_t> from_offset;
  bool print_offset = false;
  bool calls = false;
};

struct ChannelsArguments : TableArguments {
  std::string version;
  std::string forget;
};

Status PrintOffset(PublisherSession& session, const std::string& channel) {
  LACUNA_TRY(publish::CheckChannelName(channel));
  publish::Table& table = session.table();
  LACUNA_ASSIGN(const auto head, table.OnLiveHead([&] { return table.Head(); }));
  const auto offset = head ? publish::FindChannel(head->root, channel).offset : std::nullopt;
  return session.Print(offset ? std::to_string(*offset) : kNoOffset);
}

Status RunFeed(PublisherSession& session, const FeedArguments& arguments) {
  if (arguments.print_offset) return PrintOffset(session, arguments.options.channel);
  if (isatty(STDIN_FILENO) != 0) {
    return Fail(Code::kInvalid, Reason::kBadArrowData,
                "standard input is a terminal; pipe an Arrow IPC stream into this command");
  }
  publish::WriterOptions options = arguments.options;
  options.room_wait = arguments.origin_wait;
  if (arguments.calls) return ServeCalls(session, options);
  options.on_refusal = StopAtBadBatch;
  options.on_commit = [&](const net::Version& version, std::optional<int64_t> offset) {
    if (!arguments.json) return session.Print(version.token.ToString());
    return session.Print(
        Json{{"token", version.token.ToString()}, {"offset", offset.value_or(0)}}.dump());
  };
  LACUNA_ASSIGN(const auto writer,
                publish::Writer::Open(session.table(), std::move(options), session.workspace()));
  return FeedStreams(session, *writer, arguments.from_offset);
}

Status RunChannels(PublisherSession& session, const ChannelsArguments& arguments) {
  if (!arguments.forget.empty()) {
    LACUNA_ASSIGN(const publish::Outcome outcome,
                  publish::ForgetChannel(session.table(), arguments.forget, session.workspace()));
    return PrintOutcome(session, outcome, arguments.json);
  }
  LACUNA_ASSIGN(const publish::Snapshot snapshot, session.table().OnLiveHead([&] {
    return session.table().Open(arguments.version);
  }));
  Json offsets = Json::object();
  std::vector<std::vector<std::string>> rows = {{"CHANNEL", "OFFSET"}};
  for (const auto& [name, channel] : publish::ChannelsOf(snapshot.root)) {
    offsets[name] = channel.offset ? Json(*channel.offset) : Json();
    rows.push_back({name, channel.offset ? std::to_string(*channel.offset) : ""});
  }
  if (!arguments.json) return session.Print(LayOut(rows, "lr"));
  return session.Print(
      JsonText({{"token", snapshot.version.token.ToString()}, {"channels", offsets}}));
}

void AddFeedCommand(CLI::App& app) {
  auto arguments = std::make_shared<FeedArguments>();
  CLI::App& command = AddTableCommand(
      app, "feed", "Commit the batches of an Arrow stream as they come, each once and in order",
      "recorder | lacuna feed ticks --channel nyse\n"
      "lacuna feed ticks --channel nyse --print-offset\n"
      "lacuna feed ticks --channel replay --from-offset 0 < day.arrows",
      *arguments, [arguments](PublisherSession& session) { return RunFeed(session, *arguments); });
  command
      .add_option("--channel", arguments->options.channel,
                  "Whose offset is committed with the rows. Any other writer of it is shut out")
      ->type_name("NAME")
      ->required();
  CLI::Option* const from =
      command
          .add_option("--from-offset", arguments->from_offset,
                      "The stream starts after so many of the channel's rows, and those that are "
                      "committed are skipped (default: the channel's offset)")
          ->type_name("ROWS")
          ->transform([](const std::string& rows) { return rows == kNoOffset ? "0" : rows; })
          ->check(CLI::Range(int64_t{0}, INT64_MAX).description(""));
  CLI::Option* const prints =
      command
          .add_flag("--print-offset", arguments->print_offset,
                    "Only print the channel's offset, or `none`, for --from-offset")
          ->excludes(from);
  command.add_flag("--calls", arguments->calls, "Serve a client library, in place of a stream")
      ->excludes(from)
      ->excludes(prints);
  // Off, since a writer that names a synced table by mistake would stop its sync. Give it once a
  // sync has loaded a table's history for good. See journal/writers-and-syncs.md.
  command.add_flag("--take-over", arguments->options.take_over,
                   "Write to a table that `lacuna sync` has filled, which then refuses syncs");
  DurationOption(
      command, "--keep-versions",
      [arguments](Duration keep) { arguments->options.keep_versions = keep; },
      "How long the table keeps a version that is no longer the latest, from now on (at first: "
      "1h)");
  AddJobsSetting(command, *arguments);
  AddTempDirSetting(command, *arguments);
  AddSortMemorySetting(command, *arguments);
}

void AddChannelsCommand(CLI::App& app) {
  auto arguments = std::make_shared<ChannelsArguments>();
  CLI::App& command = AddTableCommand(
      app, "channels", "List a table's channels and their offsets",
      "lacuna channels ticks\nlacuna channels ticks --forget nyse", *arguments,
      [arguments](PublisherSession& session) { return RunChannels(session, *arguments); });
  AddVersionOption(command, arguments->version);
  command
      .add_option("--forget", arguments->forget,
                  "Take this channel and its offset out of the table. Its rows stay")
      ->type_name("NAME")
      ->excludes("--at");
}

}  // namespace

void AddFeedCommands(CLI::App& app) {
  AddFeedCommand(app);
  AddChannelsCommand(app);
}

}  // namespace lacuna::cli
