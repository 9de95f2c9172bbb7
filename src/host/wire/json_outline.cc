#include "host/wire/json_outline.h"

#include <algorithm>
#include <utility>

namespace lacuna::host {
namespace {

constexpr std::string_view kSpace = " \t\r\n";

// The place of the quote that closes the string which opens at `start`, or the text's end.
size_t EndOfString(std::string_view text, size_t start) {
  size_t end = start + 1;
  while (end < text.size() && text[end] != '"') end += text[end] == '\\' ? 2 : 1;
  return std::min(end, text.size());
}

std::string_view Trimmed(std::string_view text) {
  text.remove_prefix(std::min(text.size(), text.find_first_not_of(kSpace)));
  return text.substr(0, text.find_last_not_of(kSpace) + 1);
}

}  // namespace

JsonOutline OutlineRequest(std::string_view text) {
  JsonOutline outline;
  std::string_view last_string;
  size_t params_start = 0;  // while in them
  ptrdiff_t depth = 0;
  for (size_t i = 0; i < text.size(); ++i) {
    const char next = text[i];
    if (next == '"') {
      last_string = text.substr(i, EndOfString(text, i) + 1 - i);
      i += last_string.size() - 1;
    } else if (next == ':' && depth == 1 && last_string == "\"params\"" && outline.params.empty()) {
      params_start = i + 1;
    } else if (params_start > 0 && depth == 1 && (next == ',' || next == '}')) {
      const std::string_view value = Trimmed(text.substr(params_start, i - params_start));
      if (value.starts_with('[') || value.starts_with('{')) outline.params = value;
      params_start = 0;
    }
    if (next == '[' || next == '{') ++depth;
    if (std::cmp_greater(depth, outline.depth)) outline.depth = depth;
    if (next == ']' || next == '}') --depth;
    if (params_start == 0 && (next == ',' || next == '[' || next == '{')) ++outline.values;
  }
  // Parameters that never end are parsed with the rest.
  if (params_start > 0) outline.values += text.size() - params_start;
  return outline;
}

}  // namespace lacuna::host
