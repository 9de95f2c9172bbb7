#include "postgres/wire.h"

#include <algorithm>
#include <cctype>
#include <map>

#include "base/text.h"

namespace lacuna::postgres {
namespace {

constexpr std::string_view kColumnsChanged = "cached plan must not change result type";

// The engine has one kind of error for many mistakes. Empty if the message names none of these.
std::string_view StateOfMistake(std::string_view message) {
  message = message.substr(0, message.find('\n'));
  for (const auto& [start, state] :
       {std::pair("Binder Error: Referenced column", "42703"),
        std::pair("Binder Error: Referenced table", "42P01"),
        std::pair("Binder Error: Ambiguous reference to column", "42702"),
        std::pair("Binder Error: No function matches", "42883"),
        std::pair("Binder Error: Cannot compare values", "42883"),
        std::pair("Catalog Error: Scalar Function with name", "42883"),
        std::pair("Catalog Error: Aggregate Function with name", "42883"),
        std::pair("Catalog Error: Table Function with name", "42883"),
        std::pair("Catalog Error: Type with name", "42704"),
        std::pair("Invalid Input Error: More than one row returned", "21000")}) {
    if (message.starts_with(start)) return state;
  }
  if (!message.starts_with("Binder Error")) return {};
  for (const auto& [part, state] : {std::pair("does not have a column named", "42703"),
                                    std::pair("must appear in the GROUP BY clause", "42803"),
                                    std::pair("cannot contain aggregates", "42803")}) {
    if (message.find(part) != std::string_view::npos) return state;
  }
  return {};
}

std::string_view StateOf(const Error& error) {
  static const std::map<Reason::Known, std::string_view> kStates = {
      {Reason::kBadParameters, "22023"}, {Reason::kBadSql, "42000"},
      {Reason::kBadTimeZone, "22023"},   {Reason::kBadVersion, "22023"},
      {Reason::kCancelled, "57014"},     {Reason::kCutShort, "08006"},
      {Reason::kForbidden, "42501"},     {Reason::kNoGrant, "42501"},
      {Reason::kNoHost, "08001"},        {Reason::kNoSuchTable, "42P01"},
      {Reason::kNotReadOnly, "25006"},   {Reason::kTimedOut, "57014"}};
  // The numbers are those of the command line's exit codes.
  if (error.code == Code::kMissing) return "LA003";
  if (error.code == Code::kStale) return "LA004";
  for (const auto& [start, state] :
       {std::pair("Parser Error", "42601"), std::pair("Not implemented Error", "0A000"),
        std::pair("Conversion Error", "22P02"),
        std::pair("Out of Range Error: division by zero", "22012"),
        std::pair("Out of Range Error", "22003")}) {
    if (error.message.starts_with(start)) return state;
  }
  if (const std::string_view state = StateOfMistake(error.message); !state.empty()) return state;
  const auto known = kStates.find(error.reason.known());
  if (known != kStates.end()) return known->second;
  const std::string_view name = error.reason.name();
  return name.size() == 5 && std::isdigit(name[0]) != 0 ? name : "XX000";
}

void AppendFields(Message& message, std::string_view severity, std::string_view state,
                  std::string_view text) {
  message.Int('S').Text(severity).Int('V').Text(severity).Int('C').Text(state).Int('M').Text(text);
}

Formats ReadFormats(Reader& reader) {
  Formats formats;
  for (auto count = reader.Int<uint16_t>(); count > 0 && reader.ok(); --count) {
    formats.codes.push_back(reader.Int<int16_t>());
  }
  return formats;
}

}  // namespace

Error Malformed(std::string_view what) { return SqlError("08P01", "malformed {}", what); }

Error ColumnsChanged() { return SqlError("0A000", "{}", kColumnsChanged); }

std::string_view Reader::Bytes(size_t count) {
  ok_ = ok_ && count <= rest_.size();
  if (!ok_) return {};
  const std::string_view bytes = rest_.substr(0, count);
  rest_.remove_prefix(count);
  return bytes;
}

std::string_view Reader::Text() {
  const std::string_view text = Bytes(rest_.find('\0'));
  Bytes(1);
  return text;
}

std::optional<std::string_view> Reader::Value() {
  const auto length = Int<int32_t>();
  if (length == -1) return std::nullopt;
  return Bytes(static_cast<uint32_t>(length));
}

void SetLength(std::string& out, size_t position, size_t length) {
  for (size_t i = 0; i < 4; ++i) out[position + i] = static_cast<char>(length >> (24 - 8 * i));
}

Message::Message(std::string& out, char kind) : out_(out), start_(out.size() + 1) {
  out += kind;
  out.append(4, '\0');
}

Message& Message::Bytes(std::string_view bytes) {
  out_ += bytes;
  return *this;
}

Message& Message::Text(std::string_view text) {
  std::ranges::replace_copy(text, std::back_inserter(out_), '\0', ' ');
  out_ += '\0';
  return *this;
}

void AppendArrayItem(std::string& out, std::string_view text) {
  if (!text.empty() && text.find_first_of("{},\"\\ \t\n\r\v\f") == std::string_view::npos &&
      (text.size() != 4 || ToLower(text) != "null")) {
    out += text;
    return;
  }
  out += '"';
  for (const char c : text) {
    if (c == '"' || c == '\\') out += '\\';
    out += c;
  }
  out += '"';
}

void AppendEmpty(std::string& out, char kind) { const Message message(out, kind); }

void AppendError(std::string& out, std::string_view severity, const Error& error) {
  const std::string_view state = StateOf(error);
  Message message(out, 'E');
  AppendFields(message, severity, state, error.message);
  if (state != error.reason.name()) message.Int('D').Text(error.reason.name());
  // Drivers prepare the statement again only if the error names this routine of PostgreSQL's.
  if (error.message == kColumnsChanged) message.Int('R').Text("RevalidateCachedQuery");
  message.Int('\0');
}

void AppendNotice(std::string& out, std::string_view text) {
  Message message(out, 'N');
  AppendFields(message, "NOTICE", "00000", text);
  message.Int('\0');
}

Result<ParseRequest> DecodeParse(std::string_view body) {
  Reader reader(body);
  ParseRequest request{.name = reader.Text(), .sql = reader.Text()};
  for (auto count = reader.Int<uint16_t>(); count > 0 && reader.ok(); --count) {
    request.types.push_back(reader.Int<uint32_t>());
  }
  if (!reader.done()) return Malformed("Parse message");
  return request;
}

Result<BindRequest> DecodeBind(std::string_view body) {
  Reader reader(body);
  BindRequest request{
      .portal = reader.Text(), .statement = reader.Text(), .value_formats = ReadFormats(reader)};
  for (auto count = reader.Int<uint16_t>(); count > 0 && reader.ok(); --count) {
    request.values.push_back(reader.Value());
  }
  request.result_formats = ReadFormats(reader);
  if (!reader.done() || !request.value_formats.Fits(request.values.size())) {
    return Malformed("Bind message");
  }
  return request;
}

}  // namespace lacuna::postgres
