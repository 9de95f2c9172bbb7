// query, explain and fetch.

#include <iostream>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/text.h"
#include "cli/client/commands.h"
#include "cli/client/report.h"
#include "cli/client/result_output.h"
#include "cli/client/sql_arguments.h"
#include "cli/command.h"

namespace lacuna::cli {
namespace {

constexpr uint64_t kTerminalRowsDefault = 40;

struct QueryArguments {
  HostLink link;
  SqlArguments sql;
  std::string format = "table";
  bool keep_formulas = false;
  std::optional<uint64_t> max_rows;
  std::optional<uint64_t> max_width;
};

struct FillArguments {
  Reporter reporter;
  SqlArguments sql;
  std::string pin;
};

std::string DefinitionsLine(const Json& reply) {
  return reply.contains("definitions") ? "definitions " + TextAt(reply, "definitions") + '\n' : "";
}

std::string TokenLines(const Json& reply) {
  std::string lines;
  for (const Json& token : reply.at("versions")) lines += token.get<std::string>() + '\n';
  return lines + DefinitionsLine(reply);
}

Status RunQuery(const QueryArguments& arguments) {
  const std::string& format = arguments.format;
  const uint64_t terminal_width = TerminalWidth();
  if (terminal_width > 0 && (format == "arrow" || format == "parquet")) {
    return Fail(Code::kInvalid, Reason::kBinaryToTerminal,
                "{} is binary; send it to a file or a pipe", format);
  }
  LACUNA_ASSIGN(Json request, arguments.sql.Request(arguments.link));
  const bool for_spreadsheet = format == "csv" && WritesToFile() && !arguments.keep_formulas;
  request["format"] = for_spreadsheet ? "spreadsheet" : format;
  request["max_rows"] = arguments.max_rows.value_or(terminal_width > 0 ? kTerminalRowsDefault : 0);
  request["max_width"] = arguments.max_width.value_or(terminal_width);

  ResultOutput output(format, /*has_end=*/true);
  bool marked = false;
  ReplyHandlers handlers{.progress_label = "Fetching"};
  handlers.on_data = [&](std::string_view piece) {
    marked = marked || (for_spreadsheet && HasMarkedText(piece));
    return output.Write(piece);
  };
  if (format == "csv") handlers.on_head = [](const Json& head) { std::cerr << TokenLines(head); };
  handlers.on_failure = [&](const Json& failure) {
    if (format == "json" && !output.begun()) std::cout << host::Dump(failure) << '\n';
  };
  const Result<Json> stats = arguments.link.Call("query", std::move(request), handlers);
  if (!stats.ok()) output.MarkCutShort();
  if (marked) {
    std::cerr << "lacuna: note: text that a spreadsheet would run as a formula has a ' before it; "
                 "use --keep-formulas or a pipe to get it unchanged\n";
  }
  return stats.ok() ? output.Finish() : stats.status();
}

std::string DescribeReuse(const Json& reuse) {
  if (reuse.value("answer", false)) return "Its answer is known, so nothing would be scanned.\n";
  if (reuse.value("row_groups", 0) == 0) return "";
  return std::format("Results are known for {} ({}), which would not be scanned.\n",
                     Count(CountAt(reuse, "row_groups"), "row group"), SizeAt(reuse, "bytes"));
}

std::string DescribeExplanation(const Json& reply) {
  std::string text;
  for (const auto& [table, need] : reply.at("tables").items()) {
    for (const std::string token : reply.at("versions")) {
      if (token.starts_with(table + '@')) text += token + '\n';
    }
    text +=
        std::format("  needs     {} in {}, of {} in {}\n  held      {} in {}\n  to fetch  {}\n",
                    SizeAt(need, "bytes_needed"), Count(CountAt(need, "chunks_needed"), "chunk"),
                    Count(CountAt(need, "row_groups"), "row group"),
                    Count(CountAt(need, "files"), "file"), SizeAt(need, "bytes_held"),
                    Count(CountAt(need, "chunks_held"), "chunk"), SizeAt(need, "bytes_to_fetch"));
    if (need.contains("bytes_to_fetch_later")) {
      text += std::format("  later     {}, which the answer does not wait for\n",
                          SizeAt(need, "bytes_to_fetch_later"));
    }
    if (need.contains("files_estimated")) {
      text += std::format("  That is an estimate for {}, whose footers were not fetched.\n",
                          Count(CountAt(need, "files_estimated"), "file"));
    }
  }
  if (text.empty()) return "The query reads no table.\n";
  text += DefinitionsLine(reply);
  if (reply.at("estimate") == "at_most") text += "Values found as it runs may rule more out.\n";
  if (reply.at("estimate") == "at_least") text += "It goes on from these until it has its rows.\n";
  for (const std::string sentence : reply.value("advice", Json::array()))
    text += Printable(sentence) + '\n';
  return text + DescribeReuse(reply.value("reuse", Json::object()));
}

std::string DescribeFetch(const Json& reply) {
  const Json& stats = reply.at("stats");
  std::string text = std::format("Holding {} in {} chunks; fetched {} in {}\n",
                                 SizeAt(stats, "bytes_needed"), CountAt(stats, "chunks_needed"),
                                 SizeAt(stats, "bytes_fetched"), SecondsAt(stats, "seconds"));
  if (!reply.at("pin").is_null()) {
    text +=
        std::format("Pinned as '{}'. To query it offline, give --at that name, which stands for:\n",
                    TextAt(reply, "pin"));
  }
  const Json aside = reply.value("aside", Json::array());
  std::string kept;
  for (const Json& token : reply.at("versions")) {
    const bool is_aside = std::count(aside.begin(), aside.end(), token) > 0;
    (is_aside ? kept : text) += token.get<std::string>() + '\n';
  }
  if (!kept.empty()) text += "It also keeps what the query read of:\n" + kept;
  return text + DefinitionsLine(reply);
}

void AddQuery(CLI::App& app) {
  auto arguments = std::make_shared<QueryArguments>();
  CLI::App& command = AddCommand(
      app, "query", "Answer SQL on this host, fetching what it lacks",
      "lacuna query \"SELECT symbol, avg(price) FROM ticks GROUP BY 1\"\n"
      "lacuna query \"FROM ticks WHERE symbol = ?\" --params '[\"AAPL\"]' --at ticks@42\n"
      "lacuna query - --format parquet < study.sql > study.parquet",
      [arguments] { return RunQuery(*arguments); });
  arguments->sql.AddOptions(command);
  command.add_option("--format", arguments->format, "How to write the result (default: table)")
      ->check(CLI::IsMember({"table", "csv", "json", "arrow", "parquet"}));
  command.add_flag("--keep-formulas", arguments->keep_formulas,
                   "In a CSV file, put no ' before text that a spreadsheet would run");
  command.add_option("--max-rows", arguments->max_rows,
                     "Rows that a table shows; 0 for all (default: 40 on a terminal, else all)");
  command.add_option("--max-width", arguments->max_width,
                     "Width of a table; 0 for any (default: the terminal's)");
  arguments->link.AddSettings(command);
}

void AddExplain(CLI::App& app) {
  auto arguments = std::make_shared<FillArguments>();
  CLI::App& command = AddCommand(
      app, "explain", "Say what a query needs, how much is held and how much it would fetch",
      "lacuna explain \"SELECT avg(price) FROM ticks WHERE ts::DATE = '2027-01-05'\"",
      [arguments]() -> Status {
        LACUNA_ASSIGN(const Json request, arguments->sql.Request(arguments->reporter.link));
        return arguments->reporter.Run("explain", request, DescribeExplanation);
      });
  arguments->sql.AddOptions(command);
  arguments->reporter.AddOptions(command);
}

void AddFetch(CLI::App& app) {
  auto arguments = std::make_shared<FillArguments>();
  CLI::App& command = AddCommand(
      app, "fetch", "Fill what a query would need, ahead of time or for offline use",
      "lacuna fetch \"SELECT ts, price FROM ticks WHERE ts > now() - INTERVAL 7 DAY\" --pin week",
      [arguments]() -> Status {
        LACUNA_ASSIGN(Json request, arguments->sql.Request(arguments->reporter.link));
        request["pin"] = arguments->pin;
        return arguments->reporter.Run("fetch", request, DescribeFetch, "Fetching");
      });
  arguments->sql.AddOptions(command);
  command.add_option("--pin", arguments->pin, "Keep the chunks until `lacuna unpin NAME`")
      ->type_name("NAME");
  arguments->reporter.AddOptions(command);
}

}  // namespace

void AddQueryCommands(CLI::App& app) {
  AddQuery(app);
  AddExplain(app);
  AddFetch(app);
}

}  // namespace lacuna::cli
