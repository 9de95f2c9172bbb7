#include "cli/publisher/output.h"

#include <algorithm>
#include <array>

#include "base/text.h"

namespace lacuna::cli {

std::string JsonText(const Json& value) {
  return value.dump(2, ' ', true, Json::error_handler_t::replace);
}

std::string LayOut(std::vector<std::vector<std::string>> rows, std::string_view alignment) {
  std::vector<size_t> widths(alignment.size());
  for (std::vector<std::string>& row : rows) {
    for (size_t i = 0; i < row.size(); ++i) {
      row[i] = Printable(row[i]);
      widths[i] = std::max(widths[i], CountCharacters(row[i]));
    }
  }
  std::string text;
  for (const std::vector<std::string>& row : rows) {
    if (!text.empty()) text += '\n';
    for (size_t i = 0; i < row.size(); ++i) {
      const std::string padding(widths[i] - CountCharacters(row[i]), ' ');
      text += (alignment[i] == 'r' ? padding + row[i] : row[i] + padding) + "  ";
    }
    text.erase(text.find_last_not_of(' ') + 1);
  }
  return text;
}

Json OutcomeJson(const publish::Outcome& outcome) {
  constexpr std::array kNames = {"committed", "repeated", "unchanged"};
  Json result = VersionJson(outcome.version);
  result["outcome"] = kNames.at(static_cast<size_t>(outcome.kind));
  return result;
}

Status PrintOutcome(PublisherSession& session, const publish::Outcome& outcome, bool json,
                    const Json& details) {
  if (!json) return session.Print(outcome.version.token.ToString());
  Json result = OutcomeJson(outcome);
  result.update(details);
  return session.Print(JsonText(result));
}

}  // namespace lacuna::cli
