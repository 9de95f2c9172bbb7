// ps and cancel.

#include <algorithm>
#include <memory>
#include <string>
#include <vector>

#include "cli/client/commands.h"
#include "cli/client/report.h"
#include "cli/client/result_output.h"
#include "cli/command.h"

namespace lacuna::cli {
namespace {

constexpr size_t kSqlWidthMin = 30;

using Row = std::vector<std::string>;

struct PsArguments {
  Reporter reporter;
  uint64_t ended = 0;
};

struct CancelArguments {
  Reporter reporter;
  uint64_t id = 0;
};

std::string OnOneLine(const Json& query) {
  std::string line = query.at("call") == "query" ? "" : TextAt(query, "call") + ": ";
  for (const char c : query.at("sql").get<std::string>()) {
    const bool space = c == ' ' || c == '\t' || c == '\r' || c == '\n';
    if (!space || (!line.empty() && line.back() != ' ')) line += space ? ' ' : c;
  }
  return Printable(line);
}

// The last column is SQL, which a terminal cuts short.
std::string Aligned(const std::vector<Row>& rows) {
  std::vector<size_t> widths(rows.front().size() - 1);
  for (const Row& row : rows) {
    for (size_t i = 0; i < widths.size(); ++i) {
      widths[i] = std::max(widths[i], CountCharacters(row[i]));
    }
  }
  const size_t terminal = TerminalWidth();
  std::string text;
  for (const Row& row : rows) {
    std::string line;
    for (size_t i = 0; i < widths.size(); ++i) {
      line += row[i] + std::string(widths[i] + 2 - CountCharacters(row[i]), ' ');
    }
    const size_t room = std::max(kSqlWidthMin, terminal - std::min(terminal, line.size()));
    text += line + (terminal > 0 ? std::format("{:.{}}", row.back(), room) : row.back()) + '\n';
  }
  return text;
}

std::string Fetched(const Json& query) {
  std::string fetched = SizeAt(query, "bytes_fetched");
  if (query.at("bytes_fetched") == query.at("bytes_to_fetch")) return fetched;
  return std::format("{} of {}", fetched, SizeAt(query, "bytes_to_fetch"));
}

// As in "origins 71%".
std::string LargestPart(const Json& query) {
  const Json& time = query.at("time");
  const auto largest = std::max_element(time.begin(), time.end());
  return std::format("{} {:.0f}%", largest.key(),
                     100 * largest->get<double>() / query.at("seconds").get<double>());
}

std::string DescribeRunning(const Json& reply) {
  std::vector<Row> rows = {{"ID", "USER", "AGE", "PHASE", "FETCHED", "SENT", "MEMORY", "SQL"}};
  for (const Json& query : reply.at("running")) {
    rows.push_back({std::to_string(CountAt(query, "id")), TextAt(query, "user"),
                    SecondsAt(query, "seconds"), TextAt(query, "phase"), Fetched(query),
                    SizeAt(query, "bytes_sent"), SizeAt(query, "memory_bytes"), OnOneLine(query)});
  }
  return rows.size() > 1 ? Aligned(rows) : "No query is running.\n";
}

std::string DescribeEnded(const Json& reply) {
  std::vector<Row> rows = {
      {"ID", "USER", "STARTED", "TOOK", "MOSTLY", "FETCHED", "OUTCOME", "SQL"}};
  for (const Json& query : reply.at("ended")) {
    rows.push_back({std::to_string(CountAt(query, "id")), TextAt(query, "user"),
                    TextAt(query, "started"), SecondsAt(query, "seconds"), LargestPart(query),
                    Fetched(query), TextAt(query, query.contains("reason") ? "reason" : "outcome"),
                    OnOneLine(query)});
  }
  return rows.size() > 1 ? Aligned(rows) : "No query has ended since the host started.\n";
}

void AddPs(CLI::App& app) {
  auto arguments = std::make_shared<PsArguments>();
  CLI::App& command = AddCommand(
      app, "ps", "List the queries that are running, or those that ended last",
      "lacuna ps\nlacuna ps --ended 20\nlacuna ps --ended 1 --json    # where its time went",
      [arguments] {
        return arguments->reporter.Run("ps", {{"ended", arguments->ended}},
                                       arguments->ended > 0 ? DescribeEnded : DescribeRunning);
      });
  command
      .add_option("--ended", arguments->ended, "Show the last N of the query log, which keeps 1000")
      ->type_name("N");
  arguments->reporter.AddOptions(command);
}

void AddCancel(CLI::App& app) {
  auto arguments = std::make_shared<CancelArguments>();
  CLI::App& command =
      AddCommand(app, "cancel", "End a running query", "lacuna cancel 17", [arguments] {
        return arguments->reporter.Run("cancel", {{"id", arguments->id}}, [](const Json& reply) {
          return std::format("Cancelled query {}\n", CountAt(reply, "id"));
        });
      });
  command.add_option("ID", arguments->id, "As `lacuna ps` lists it")->required();
  arguments->reporter.AddOptions(command);
}

}  // namespace

void AddPsCommands(CLI::App& app) {
  AddPs(app);
  AddCancel(app);
}

}  // namespace lacuna::cli
