#include "cli/shell/shell.h"

#include <atomic>
#include <boost/algorithm/string/trim.hpp>
#include <csignal>
#include <future>
#include <iostream>
#include <iterator>
#include <sstream>
#include <utility>

#include "base/text.h"
#include "cli/client/report.h"
#include "cli/client/result_output.h"
#include "host/define/library.h"
#include "query/statement_end.h"

namespace lacuna::cli {
namespace {

constexpr uint64_t kTerminalRows = 40;
constexpr auto kInterruptDelay = std::chrono::milliseconds(20);
constexpr const char* kSpaces = " \t\r\n";
constexpr const char* kHelp =
    R"(SQL;             Answer it. Ctrl-C cancels, and Tab completes a name.
.keep NAME SQL;  Keep its result on the host, as a table for later queries
.forget NAME     Let a kept result go
.at [VERSION]... Read those versions from now on, or with none the latest
.tables          List tables, views and kept results
.quit            Leave, as Ctrl-D does
)";

std::atomic<bool> interrupted = false;

Result<Json> AwaitOrCancel(std::future<Result<Json>>& reply, const std::stop_source& stop) {
  interrupted = false;
  while (reply.wait_for(kInterruptDelay) != std::future_status::ready) {
    if (interrupted) stop.request_stop();
  }
  Result<Json> outcome = reply.get();
  if (outcome.ok() || !stop.stop_requested()) return outcome;
  return Fail(Code::kCancelled, Reason::kCancelled, "the query was cancelled");
}

Result<Json> CallUntilInterrupted(const HostLink& link, std::string_view name, const Json& request,
                                  ReplyHandlers handlers) {
  const std::stop_source stop;
  handlers.stop = stop.get_token();
  auto reply = std::async(std::launch::async, [&] { return link.Call(name, request, handlers); });
  return AwaitOrCancel(reply, stop);
}

// The first word, and the rest.
std::pair<std::string, std::string> SplitWord(const std::string& text) {
  const std::string trimmed = boost::trim_copy(text);
  const size_t end = std::min(trimmed.find_first_of(kSpaces), trimmed.size());
  return {trimmed.substr(0, end), boost::trim_copy(trimmed.substr(end))};
}

std::string TimingLine(const Json& stats) {
  const bool fetched = CountAt(stats, "bytes_fetched") > 0;
  return std::format("Took {}{}\n", SecondsAt(stats, "seconds"),
                     fetched ? ", and fetched " + SizeAt(stats, "bytes_fetched") : "");
}

}  // namespace

Shell::Shell(const ShellOptions& options) : options_(options), at_(options.at) {
  struct sigaction action{};  // Without SA_RESTART, so that a prompt returns.
  action.sa_handler = [](int) { interrupted = true; };
  ::sigaction(SIGINT, &action, nullptr);
}

Status Shell::Take(const std::string& line) {
  const bool may_end = line.find(';') != std::string::npos;
  bool is_at_start = unfinished_.empty();
  std::string rest = std::exchange(unfinished_, "") + line;
  for (;; is_at_start = true) {
    const auto end = may_end ? query::FindStatementEnd(rest) : std::nullopt;
    if (!end) break;
    LACUNA_TRY(Run(rest.substr(0, *end)));
    rest.erase(0, *end + 1);
  }
  // Any other command also ends with its line.
  const std::string first = is_at_start ? SplitWord(rest).first : "";
  if (first.starts_with('.') && first != ".keep") return Run(rest);
  if (!query::IsBlankSql(rest)) unfinished_ = std::move(rest);
  return {};
}

Status Shell::Finish() { return Run(std::exchange(unfinished_, "")); }

Status Shell::Run(const std::string& text) {
  if (query::IsBlankSql(text)) return {};
  const auto [command, rest] = SplitWord(text);
  if (!command.starts_with('.')) return Query(text);
  if (command == ".keep") return std::apply(std::bind_front(&Shell::Keep, this), SplitWord(rest));
  if (command == ".forget") return Forget(rest);
  if (command == ".at") return ReadAt(rest);
  if (command == ".tables") {
    LACUNA_ASSIGN(const std::set<std::string> names, Tables());
    for (const std::string& name : names)
      std::cout << Printable(name) << (kept_.contains(name) ? " (kept)\n" : "\n");
  } else if (command == ".help") {
    std::cout << kHelp;
  } else if (command == ".quit" || command == ".exit") {
    has_quit_ = true;
  } else {
    return Fail(Code::kInvalid, Reason::kBadRequest, "there is no command {}; .help lists them",
                Printable(command));
  }
  std::cout.flush();
  return {};
}

Status Shell::Query(const std::string& sql) {
  if (!kept_.empty()) LACUNA_TRY(Connect());
  const uint64_t width = TerminalWidth();
  Json request = RequestFor(sql);
  request.update(
      {{"format", "table"}, {"max_rows", width > 0 ? kTerminalRows : 0}, {"max_width", width}});
  ResultOutput output("table");
  const ReplyHandlers handlers{.progress_label = "Fetching",
                               .on_data = std::bind_front(&ResultOutput::Write, &output)};
  LACUNA_ASSIGN(const Json stats, Call("query", request, handlers));
  return output.Write(TimingLine(stats));
}

Status Shell::Keep(const std::string& name, const std::string& sql) {
  LACUNA_TRY(Connect());
  Json request = RequestFor(sql);
  request.update({{"name", name}, {"connection", connection_}});
  LACUNA_ASSIGN(const Json reply, Call("keep", request, {.progress_label = "Fetching"}));
  kept_.insert(TextAt(reply, "name"));
  const Json& stats = reply.at("stats");
  std::cout << std::format("Kept {} ({}) as {}\n", Count(CountAt(stats, "rows"), "row"),
                           SizeAt(reply, "bytes"), TextAt(reply, "name"));
  for (const std::string token : reply.at("versions")) std::cout << token << '\n';
  std::cout << TimingLine(stats) << std::flush;
  return {};
}

Status Shell::Forget(const std::string& name) {
  LACUNA_TRY(Connect());
  Status forgotten = Call("forget", {{"connection", connection_}, {"name", name}}).status();
  if (!forgotten.ok() && forgotten.error().reason != Reason::kNoSuchTable) return forgotten;
  // The host does not know a lost one.
  return kept_.erase(ToLower(name)) > 0 ? Status() : forgotten;
}

Status Shell::ReadAt(const std::string& names) {
  std::istringstream words(names);
  const std::vector<std::string> at(std::istream_iterator<std::string>(words), {});
  std::vector<std::string> tables;
  for (const std::string& name : at) {
    if (const size_t sign = name.find('@'); sign != std::string::npos)
      tables.push_back(name.substr(0, sign));
  }
  if (!tables.empty()) LACUNA_TRY(Call("resolve", {{"tables", tables}, {"at", at}}));
  at_ = at;
  return {};
}

Status Shell::Connect() {
  if (is_connected_ && !kept_.empty()) return {};
  std::promise<Result<Json>> opening;
  std::future<Result<Json>> opened = opening.get_future();
  holder_ = {};
  holder_ = std::jthread([this, opening = std::move(opening)](std::stop_token stop) mutable {
    bool is_open = false;
    const auto on_head = [&](const Json& head) {
      is_open = true;
      is_held_ = true;
      opening.set_value(head);
    };
    const Result<Json> end = options_.link.Call("connect", Json::object(),
                                                {.on_head = on_head, .stop = std::move(stop)});
    is_held_ = false;
    if (!is_open) opening.set_value(end);
  });
  LACUNA_ASSIGN(const Json head, AwaitOrCancel(opened, holder_.get_stop_source()));
  connection_ = TextAt(head, "connection");
  is_connected_ = true;
  return {};
}

Result<std::set<std::string>> Shell::Tables() {
  std::set<std::string> names = kept_;
  LACUNA_ASSIGN(const Json tables, Call("tables", Json::object()));
  for (const Json& table : tables.at("tables")) names.insert(TextAt(table, "table"));
  LACUNA_ASSIGN(const Json defined, Call("definitions", Json::object()));
  for (const Json& one : defined.at("definitions")) {
    if (one.at("kind") == "view") names.insert(TextAt(one, "name"));
  }
  return names;
}

std::set<std::string> Shell::NamesFor(const std::string& line) {
  const Result<std::set<std::string>> tables = Tables();
  if (!tables.ok()) return {};
  std::set<std::string> names = *tables;
  const std::string statement = unfinished_ + line;
  for (std::string_view rest = statement; !rest.empty();) {
    const std::string word = host::TakeWord(rest);
    if (!tables->contains(word)) continue;
    std::string answer;
    const auto gather = [&](std::string_view piece) {
      answer += piece;
      return Status();
    };
    const Json request = RequestFor(std::format("FROM \"{}\" LIMIT 0", word));
    // Not by Call(), which would take the user for told of lost results.
    if (!CallUntilInterrupted(options_.link, "query", request, {.on_data = gather}).ok()) continue;
    const Json described = Json::parse(answer);
    for (const std::string column : described.at("columns")) names.insert(column);
  }
  return names;
}

Json Shell::RequestFor(const std::string& sql) const {
  Json request = {{"sql", sql}, {"at", at_}, {"time_zone", options_.time_zone}};
  if (!kept_.empty()) request.update({{"connection", connection_}, {"kept", kept_}});
  return request;
}

Result<Json> Shell::Call(std::string_view name, const Json& request, ReplyHandlers handlers) {
  Result<Json> reply = CallUntilInterrupted(options_.link, name, request, std::move(handlers));
  // A lost name is refused for the same reason on a connection that is still open.
  if (!reply.ok() && reply.error().reason == Reason::kNoSuchConnection && !is_held_)
    is_connected_ = false;
  return reply;
}

}  // namespace lacuna::cli
