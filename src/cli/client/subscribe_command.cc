// subscribe.

#include <algorithm>
#include <iostream>
#include <memory>
#include <optional>
#include <string>
#include <utility>

#include "cli/client/commands.h"
#include "cli/client/report.h"
#include "cli/client/result_output.h"
#include "cli/client/sql_arguments.h"
#include "cli/command.h"

namespace lacuna::cli {
namespace {

constexpr Duration kRetryPause = std::chrono::milliseconds(250);

struct SubscribeArguments {
  HostLink link;
  SqlArguments sql;
  bool new_rows = false;
  std::string new_rows_of;
  std::string after;
  std::string format = "table";
  uint64_t count = 0;
  std::optional<Duration> interval;
};

// What is written around the answers of one update.
struct Frame {
  std::string start;
  std::string after_removed;
  std::string end;
};

// The token ends an update, so whoever has read it has read the rows.
Frame FrameOf(const Json& step, bool json) {
  const bool has_removed = !step.at("removed").is_null();
  if (json) {
    return {std::format(R"({{"correction":{},"{}":)", host::Dump(step.at("correction")),
                        has_removed ? "removed" : "answer"),
            R"(,"answer":)", std::format(",\"token\":{}}}\n", host::Dump(step.at("token")))};
  }
  return {has_removed                         ? "A correction removed:\n"
          : step.at("correction").get<bool>() ? "After a correction:\n"
                                              : "",
          "It added:\n",
          std::format("To go on from here: --after '{}'\n\n", TextAt(step, "token"))};
}

// Waits out the failures that pass, and tells the user of the first in a row.
class Patience {
 public:
  explicit Patience(Json passing_reasons) : passing_(std::move(passing_reasons)) {}

  void Note(const std::string& problem) {
    if (!std::exchange(troubled_, !problem.empty()) && troubled_) {
      std::cerr << "lacuna: still subscribed, but " << problem << '\n';
    }
  }

  // Fails with `error` unless it is worth trying again.
  Status WaitOut(const Error& error) {
    const Json reason = error.reason.name();
    if (std::count(passing_.begin(), passing_.end(), reason) == 0) return error;
    Note(Printable(error.message));
    SleepFor(kRetryPause, {});
    return {};
  }

 private:
  const Json passing_;
  bool troubled_ = false;
};

class UpdatePrinter {
 public:
  UpdatePrinter(const SubscribeArguments& arguments, const Json& request, Patience& patience)
      : link_(arguments.link),
        request_(request),
        patience_(patience),
        format_(arguments.format),
        output_(format_) {}

  Status Print(const Json& step) {
    const Frame frame = FrameOf(step, format_ == "json");
    std::string before = frame.start;
    if (!step.at("removed").is_null()) {
      LACUNA_TRY(PrintAnswer(step.at("removed"), std::exchange(before, frame.after_removed)));
    }
    LACUNA_TRY(PrintAnswer(step.at("query"), std::move(before)));
    return output_.Write(frame.end);
  }

 private:
  Status PrintAnswer(const Json& keys, std::string before) {
    Json query = request_;
    query.update(keys);
    query["at"].insert(query["at"].end(), request_.at("at").begin(), request_.at("at").end());
    query["format"] = format_;
    query["max_width"] = TerminalWidth();
    bool begun = false;
    const auto write = [&](std::string_view piece) {
      begun = true;
      std::string text = std::exchange(before, {}).append(piece);
      if (format_ == "json") std::erase(text, '\n');
      return output_.Write(text);
    };
    while (true) {
      Status status = link_.Call("query", query, {.on_data = write}).status();
      if (status.ok() || begun) return status;
      LACUNA_TRY(patience_.WaitOut(status.error()));
    }
  }

  const HostLink& link_;
  const Json& request_;
  Patience& patience_;
  const std::string format_;
  ResultOutput output_;
};

Status RunSubscribe(const SubscribeArguments& arguments) {
  LACUNA_ASSIGN(const Json request, arguments.sql.Request(arguments.link));
  Json opening = request;
  opening.update({{"after", arguments.after},
                  {"new_rows", arguments.new_rows},
                  {"new_rows_of", arguments.new_rows_of}});
  LACUNA_ASSIGN(const Json opened, arguments.link.Call("subscribe", std::move(opening)));
  Patience patience(opened.at("passing_reasons"));
  Json next = opened.at("next");
  if (arguments.interval) next["interval_ms"] = *arguments.interval / std::chrono::milliseconds(1);
  for (uint64_t printed = 0; arguments.count == 0 || printed < arguments.count;) {
    const Result<Json> reply = arguments.link.Call("next", next);
    if (!reply.ok()) {
      LACUNA_TRY(patience.WaitOut(reply.error()));
      continue;
    }
    const Json& step = *reply;
    if (step.at("token").is_null()) {
      patience.Note(step.at("problem").is_null() ? "" : TextAt(step, "problem"));
      continue;
    }
    LACUNA_TRY(UpdatePrinter(arguments, request, patience).Print(step));
    patience.Note("");
    next["after"] = step.at("token");
    next["edition"] = step.at("edition");
    ++printed;
  }
  return {};
}

}  // namespace

void AddSubscribeCommand(CLI::App& app) {
  auto arguments = std::make_shared<SubscribeArguments>();
  CLI::App& command = AddCommand(
      app, "subscribe", "Print a query's answer, or its new rows, whenever its tables change",
      "lacuna subscribe \"SELECT symbol, max(price) FROM ticks GROUP BY 1\"\n"
      "lacuna subscribe \"FROM ticks WHERE size > 900\" --new-rows --format json --after "
      "\"$TOKEN\"",
      [arguments] { return RunSubscribe(*arguments); });
  arguments->sql.AddOptions(command);
  command.add_flag("--new-rows", arguments->new_rows,
                   "Run the SQL over just the rows that are new in each update");
  command
      .add_option("--new-rows-of", arguments->new_rows_of,
                  "The same for one of several tables; the others are read whole")
      ->type_name("TABLE");
  command.add_option("--after", arguments->after, "Go on from the update that had this token")
      ->type_name(std::string("TOKEN") + kOrEmpty);
  command
      .add_option("--format", arguments->format,
                  "How to write each update; json has one on each line (default: table)")
      ->check(CLI::IsMember({"table", "json"}));
  command.add_option("--count", arguments->count, "Stop after this many updates (default: never)");
  DurationOption(
      command, "--interval", [arguments](Duration given) { arguments->interval = given; },
      "The least time from one update to the next (default: 0.25s)");
  arguments->link.AddSettings(command);
}

}  // namespace lacuna::cli
