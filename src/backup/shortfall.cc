#include "backup/shortfall.h"

#include <ranges>

#include "net/wire.h"

namespace lacuna::backup {

Status Shortfall::Verdict(std::string_view command) const {
  if (causes_.empty()) return {};
  Error verdict = causes_.front();
  verdict.message = std::format("the {} is done, except for this:", command);
  for (const Error& cause : causes_) verdict.message += "\n  " + cause.message;
  return verdict;
}

std::string NameVersions(const std::string& table, const std::set<uint64_t>& numbers) {
  constexpr size_t kRunsShownMax = 8;
  std::vector<net::Run> runs;
  for (const uint64_t number : numbers) net::AddToRuns(number, runs);
  std::string text;
  for (const auto& [first, last] : runs | std::views::take(kRunsShownMax)) {
    text += std::format("{}{}@{}", text.empty() ? "" : ", ", table, first);
    if (last > first) text += std::format(" to {}@{}", table, last);
  }
  return runs.size() > kRunsShownMax ? text + " and others" : text;
}

}  // namespace lacuna::backup
