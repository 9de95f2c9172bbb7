#include "publish/change/advice.h"

#include <algorithm>
#include <cctype>

namespace lacuna::publish {

std::string Quoted(std::string_view word) {
  const auto plain = [](unsigned char c) {
    return std::isalnum(c) != 0 ||
           std::string_view("._-/=").find(static_cast<char>(c)) != std::string_view::npos;
  };
  if (!word.empty() && std::ranges::all_of(word, plain)) return std::string(word);
  std::string quoted = "'";
  for (const char c : word) quoted += c == '\'' ? "'\\''" : std::string(1, c);
  return quoted + "'";
}

std::string Command(const Table& table, std::string_view arguments) {
  return std::format("`lacuna publish {} {}`", table.name(), arguments);
}

}  // namespace lacuna::publish
