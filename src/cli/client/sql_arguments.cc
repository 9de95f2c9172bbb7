#include "cli/client/sql_arguments.h"

#include "base/text.h"
#include "cli/client/snapshot.h"
#include "cli/command.h"
#include "cli/user_file.h"

namespace lacuna::cli {

void SqlArguments::AddOptions(CLI::App& command) {
  command.add_option("SQL", sql, "One read-only statement, or - to read it from standard input")
      ->type_name(std::string("TEXT") + kOrEmpty)  // The host refuses it as bad SQL.
      ->required();
  command
      .add_option(
          "--at", at,
          "A token, or TABLE@ and a number, tag or time; or a tag, time, pin or :start for all")
      ->type_name("VERSION")
      ->allow_extra_args(false);
  command
      .add_option("--definitions", definitions,
                  "Use the views and macros that an earlier answer named")
      ->type_name("HASH");
  command.add_option("--params", params, "An array for ? and $1, or an object for $name")
      ->type_name("JSON");
  command.add_option("--time-zone", time_zone, "As in America/New_York (default: UTC)");
  command.add_option("--fetch-limit", fetch_limit_bytes, "The most to fetch (default: the host's)")
      ->transform(AsSize());
  DurationOption(
      command, "--timeout", [this](Duration given) { timeout = given; },
      "Give up after this long; 0 for never (default: the host's)");
}

Result<Json> SqlArguments::Request(const HostLink& link) const {
  LACUNA_ASSIGN(const std::vector<std::string> names, WithSnapshot(at, link.socket()));
  LACUNA_ASSIGN(const std::string text, ReadSqlArgument(sql));
  Json request = {{"sql", text}, {"at", names}, {"time_zone", time_zone}};
  if (!definitions.empty()) request["definitions"] = definitions;
  if (fetch_limit_bytes) request["fetch_limit"] = *fetch_limit_bytes;
  if (timeout) request["timeout"] = Seconds(*timeout);
  if (params.empty()) return request;
  const Json parsed = Json::parse(params, nullptr, false);
  if (!parsed.empty()) request["params"] = params;  // As text, since parsing rounds fractions.
  if (parsed.is_structured()) return request;
  return Fail(Code::kInvalid, Reason::kBadParameters,
              R"(--params takes JSON such as '[100, "AAPL"]', not {})", params);
}

}  // namespace lacuna::cli
