#include "postgres/arrows.h"

#include <algorithm>
#include <array>
#include <vector>

#include "postgres/words.h"

namespace lacuna::postgres {
namespace {

bool Touch(const Word& left, const Word& right) { return left.text.end() == right.text.begin(); }

bool IsName(const Word& word) {
  return word.kind == Word::Kind::kName || word.kind == Word::Kind::kQuotedName;
}

// Whether `before` ends with `x` or `(x, y)` as the start of an argument that may be a lambda.
// `open` has the places of the brackets that are open.
bool EndsWithParameters(Words before, std::span<const size_t> open) {
  size_t bracket = open.back();
  size_t start = before.size() - 1;
  if (before[start].Is(")")) {
    do --start;
    while (start > bracket && (IsName(before[start]) || before[start].Is(",")));
    if (!before[start].Is("(")) return false;
  } else if (!IsName(before[start])) {
    return false;
  }
  // The whole lambda may stand in brackets.
  while (open.size() > 1 && start == bracket + 1 && !IsName(before[bracket - 1])) {
    start = bracket;
    open = open.first(open.size() - 1);
    bracket = open.back();
  }
  if (bracket == 0 || start <= bracket) return false;
  const std::string function = before[bracket - 1].Meaning();
  const bool is_first = start == bracket + 1;
  if (function == "columns") return is_first;
  const bool is_method = bracket > 1 && before[bracket - 2].Is(".");
  return (is_first ? is_method : before[start - 1].Is(",")) &&
         std::ranges::any_of(std::array{"apply", "filter", "invoke", "reduce", "transform"},
                             [&](const char* end) { return function.ends_with(end); });
}

}  // namespace

std::string RespellArrows(std::string sql) {
  const std::vector<Word> words = CutIntoWords(sql);
  std::vector<size_t> brackets;
  for (size_t i = 0; i + 1 < words.size(); ++i) {
    if (words[i].Is("(")) brackets.push_back(i);
    if (words[i].Is(")") && !brackets.empty()) brackets.pop_back();
    if (i == 0 || !words[i].Is("-") || !words[i + 1].Is(">") || !Touch(words[i], words[i + 1]))
      continue;
    const bool is_distance = words[i - 1].Is("<") && Touch(words[i - 1], words[i]);
    const bool is_double = i + 2 < words.size() && words[i + 2].Is(">");
    const bool is_lambda =
        !is_double && !brackets.empty() && EndsWithParameters(Words(words).first(i), brackets);
    if (!is_distance && !is_lambda) sql[words[i].text.data() - sql.data()] = '*';
  }
  return sql;
}

}  // namespace lacuna::postgres
