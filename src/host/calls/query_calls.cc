#include <algorithm>
#include <utility>

#include "base/text.h"
#include "host/calls.h"
#include "host/run/queries.h"

namespace lacuna::host {
namespace {

constexpr size_t kPinNameBytesMax = 256;

Status TakeUserData(Request& request, const std::vector<std::string>& table_names, Json params,
                    QuerySpec& spec) {
  if (table_names.size() != request.table_streams.size()) {
    return BadRequest("'tables' has {} names, but the request has {} 'T' frames",
                      table_names.size(), request.table_streams.size());
  }
  for (size_t i = 0; i < table_names.size(); ++i) {
    spec.tables.push_back({table_names[i], std::move(request.table_streams[i])});
  }
  if (request.params_stream) {
    if (!params.is_null()) return BadRequest("give 'params' or an 'A' frame, but not both");
    if (request.params_stream->empty()) return BadRequest("the 'A' frame is empty");
    spec.params_stream = *std::move(request.params_stream);
  } else if (!params.is_null()) {
    spec.params_json =
        params.is_string() ? std::move(params.get_ref<std::string&>()) : Dump(params);
  }
  return {};
}

Result<std::optional<Duration>> ReadTimeout(const Json& value) {
  constexpr double kSecondsMax = 1e9;
  if (value.is_null()) return std::nullopt;
  if (value.is_string()) {
    const Result<Duration> parsed = ParseDuration(value.get<std::string>());
    if (parsed.ok()) return *parsed;
  } else if (value.is_number() && value >= 0) {
    const std::chrono::duration<double> seconds(std::min(value.get<double>(), kSecondsMax));
    return std::chrono::ceil<Duration>(seconds);
  }
  return BadRequest("'timeout' must be a number of seconds, or a time such as \"90s\", not {:.100}",
                    Dump(value));
}

// Only `lacuna postgres` sends these keys.
Result<query::Dialect> ReadDialect(Request& request) {
  using query::IntegerDivision;
  const std::string name = request.Text("dialect");
  if (name.empty()) return query::Dialect();
  if (name != "postgres") return BadRequest("there is no dialect {}", Printable(name));
  const std::string division = request.Text("integer_division");
  return query::Dialect{.postgres = true,
                        .integer_division = division == "whole" ? IntegerDivision::kWhole
                                            : division == "fractional"
                                                ? IntegerDivision::kFractional
                                                : IntegerDivision::kRefused,
                        .describes = request.Flag("describe"),
                        .now_micros = request.Count("now_micros")};
}

Result<NamedVersions> ParseNamed(const Call& call, const std::vector<std::string>& at) {
  return ParseNamedVersions(
      at, at.empty() ? std::vector<mirror::PinInfo>() : call.parts.mirror.Pins(), call.user);
}

Asker AskerOf(const Call& call) { return {call.reply, call.stop, call.user}; }

Status EndWith(const Call& call, const Result<Json>& body) {
  LACUNA_TRY(body);
  return call.reply.EndWith(*body);
}

}  // namespace

Result<QuerySpec> ReadQuerySpec(const Call& call) {
  Request& request = call.request;
  QuerySpec spec{.sql = request.Text("sql"),
                 .time_zone = request.Text("time_zone", "UTC"),
                 .fetch_limit_bytes = request.Size("fetch_limit", call.parts.fetch_limit_bytes),
                 .progress = request.Flag("progress")};
  spec.definitions = request.Text("definitions");
  spec.changed = {request.Text("since"), request.Flag("removed")};
  spec.subscribed = request.Texts("subscribed");
  spec.connection = request.Text("connection");
  spec.is_of_guest = request.Flag("guest");
  if (call.parts.heads.tier().options().tls->IsRevoked(request.Text("certificate")))
    return Fail(Code::kDenied, Reason::kRevoked, "your certificate is revoked; ask for a new one");
  LACUNA_ASSIGN(spec.dialect, ReadDialect(request));
  const std::vector<std::string> at = request.Texts("at");
  const std::vector<std::string> table_names = request.Texts("tables");
  const std::vector<std::string> kept_names = request.Texts("kept");
  const Json timeout = request.Any("timeout");
  Json params = request.Any("params");
  LACUNA_TRY(request.Check());
  if (spec.sql.empty()) return BadRequest("there is no SQL; give one statement");
  LACUNA_ASSIGN(spec.timeout, ReadTimeout(timeout));
  LACUNA_ASSIGN(spec.named, ParseNamed(call, at));
  LACUNA_TRY(TakeUserData(request, table_names, std::move(params), spec));
  if (!spec.connection.empty()) {
    LACUNA_ASSIGN(spec.kept, call.parts.kept.Of({call.user.id, spec.connection}));
  }
  for (const std::string& name : kept_names) spec.kept.try_emplace(ToLower(name), nullptr);
  for (const auto& [table, version] : spec.named.by_table) spec.kept.erase(table);
  for (const std::string& name : table_names) spec.kept.erase(ToLower(name));
  return spec;
}

Status Query(const Call& call) {
  const AnswerFormat format{call.request.Text("format", "json"), call.request.Count("max_rows"),
                            call.request.Count("max_width")};
  LACUNA_ASSIGN(const QuerySpec spec, ReadQuerySpec(call));
  LACUNA_ASSIGN(const Json stats, AnswerQuery(call.parts, spec, format, AskerOf(call)));
  return call.reply.EndAnswer(stats);
}

Status Explain(const Call& call) {
  LACUNA_ASSIGN(const QuerySpec spec, ReadQuerySpec(call));
  return EndWith(call, ExplainQuery(call.parts, spec, AskerOf(call)));
}

Status Fetch(const Call& call) {
  const std::string pin = call.request.Text("pin");
  LACUNA_ASSIGN(QuerySpec spec, ReadQuerySpec(call));
  if (pin.size() > kPinNameBytesMax) {
    return BadRequest("a pin's name may have {} bytes, not {}", kPinNameBytesMax, pin.size());
  }
  // The user may give the name as the host shows it, with the login.
  const std::string own = call.user.PinName(pin).substr(call.user.PinName("").size());
  if (!pin.empty()) LACUNA_TRY(CheckNewPinName(own));
  return EndWith(call, FetchQuery(call.parts, std::move(spec), pin, AskerOf(call)));
}

Status FindHead(const Call& call) {
  const std::string id = call.request.Text("id");
  LACUNA_TRY(call.request.Check());
  return EndWith(call, call.parts.long_heads.Find(id));
}

Status Resolve(const Call& call) {
  std::vector<std::string> tables = call.request.Texts("tables");
  const std::vector<std::string> at = call.request.Texts("at");
  LACUNA_TRY(call.request.Check());
  LACUNA_ASSIGN(const NamedVersions named, ParseNamed(call, at));
  return EndWith(call, ResolveVersions(call.parts, std::move(tables), named, AskerOf(call)));
}

}  // namespace lacuna::host
