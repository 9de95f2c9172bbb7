// subscribe.

#include <algorithm>
#include <iostream>
#include <memory>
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

class UpdatePrinter {
 public:
  UpdatePrinter(const SubscribeArguments& arguments, const Json& request)
      : link_(arguments.link), request_(request), format_(arguments.format), output_(format_) {}

  Status Print(const Json& step) {
    const Frame frame = FrameOf(step, format_ == "json");
    std::string before = frame.start;
    if (!step.at("removed").is_null()) {
      LACUNA_TRY(PrintAnswer(step.at("removed"), std::exchange(before, frame.after_removed)));
    }
    LACUNA_TRY(PrintAnswer(step.at("query"), std::move(before)));
    return output_.Write(frame.end);
  }

  bool begun() const { return output_.begun(); }

 private:
  Status PrintAnswer(const Json& keys, std::string before) {
    Json query = request_;
    query.update(keys);
    query["at"].insert(query["at"].end(), request_.at("at").begin(), request_.at("at").end());
    query["format"] = format_;
    query["max_width"] = TerminalWidth();
    const auto write = [&](std::string_view piece) {
      std::string text = std::exchange(before, {}).append(piece);
      if (format_ == "json") std::erase(text, '\n');
      return output_.Write(text);
    };
    return link_.Call("query", std::move(query), {.on_data = write}).status();
  }

  const HostLink& link_;
  const Json& request_;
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
  const Json& passing = opened.at("passing_reasons");
  Json next = opened.at("next");
  bool troubled = false;
  const auto note = [&](const std::string& problem) {
    if (!std::exchange(troubled, !problem.empty()) && troubled) {
      std::cerr << "lacuna: still subscribed, but " << problem << '\n';
    }
  };
  for (uint64_t printed = 0; arguments.count == 0 || printed < arguments.count;) {
    LACUNA_ASSIGN(const Json step, arguments.link.Call("next", next));
    if (step.at("token").is_null()) {
      note(step.at("problem").is_null() ? "" : TextAt(step, "problem"));
      continue;
    }
    UpdatePrinter printer(arguments, request);
    if (Status status = printer.Print(step); !status.ok()) {
      const Json reason = status.error().reason.name();
      if (printer.begun() || std::count(passing.begin(), passing.end(), reason) == 0) return status;
      note(Printable(status.error().message));
      SleepFor(kRetryPause, {});
      continue;
    }
    note("");
    next["after"] = step.at("token");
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
  arguments->link.AddSettings(command);
}

}  // namespace lacuna::cli
