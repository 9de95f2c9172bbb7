#include "postgres/words.h"

#include <algorithm>
#include <cctype>
#include <ranges>

#include "base/text.h"

namespace lacuna::postgres {
namespace {

using Kind = Word::Kind;

bool IsDigit(char c) { return c >= '0' && c <= '9'; }
bool IsInName(char c) {
  return std::isalnum(static_cast<uint8_t>(c)) != 0 || c == '_' || static_cast<uint8_t>(c) >= 0x80;
}

template <typename Test>
size_t Skip(std::string_view text, size_t position, Test test) {
  while (position < text.size() && test(text[position])) ++position;
  return position;
}

size_t PastQuotes(std::string_view text, size_t opening, bool backslashes) {
  const char quote = text[opening];
  for (size_t i = opening + 1; i < text.size(); ++i) {
    const bool doubled = text[i] == quote && i + 1 < text.size() && text[i + 1] == quote;
    if (doubled || (backslashes && text[i] == '\\')) {
      ++i;
    } else if (text[i] == quote) {
      return i + 1;
    }
  }
  return text.size();
}

// The length of the space or the comment at the start of `text`. Comments nest.
size_t BlankLength(std::string_view text) {
  if (text.starts_with("--")) return std::min(text.find_first_of("\r\n"), text.size());
  if (!text.starts_with("/*")) return std::isspace(static_cast<uint8_t>(text[0])) != 0 ? 1 : 0;
  size_t depth = 0;
  for (size_t i = 0; i + 1 < text.size(); ++i) {
    if (text.substr(i, 2) == "/*") {
      ++depth;
      ++i;
    } else if (text.substr(i, 2) == "*/") {
      if (--depth == 0) return i + 2;
      ++i;
    }
  }
  return 0;  // It never ends, so it is passed on to be rejected.
}

Word FirstWord(std::string_view text) {
  const auto word = [text](Kind kind, size_t length) { return Word{kind, text.substr(0, length)}; };
  const char first = text[0];
  if (first == '\'') return word(Kind::kString, PastQuotes(text, 0, /*backslashes=*/false));
  if (first == '"') return word(Kind::kQuotedName, PastQuotes(text, 0, /*backslashes=*/false));
  if (text.starts_with("e'") || text.starts_with("E'")) {
    return word(Kind::kString, PastQuotes(text, 1, /*backslashes=*/true));
  }
  if (IsDigit(first)) {
    return word(Kind::kNumber, Skip(text, 0, [](char c) { return IsInName(c) || c == '.'; }));
  }
  if (IsInName(first)) {
    return word(Kind::kName, Skip(text, 0, [](char c) { return IsInName(c) || c == '$'; }));
  }
  if (first == '$') {
    if (const size_t end = Skip(text, 1, IsDigit); end > 1) return word(Kind::kParameter, end);
    if (const size_t end = Skip(text, 1, IsInName); text.substr(end).starts_with('$')) {
      const size_t closing = text.find(text.substr(0, end + 1), end + 1);
      return word(Kind::kString, closing == std::string_view::npos ? closing : closing + end + 1);
    }
  }
  if (text.starts_with("/*")) return word(Kind::kSymbol, text.size());
  return word(Kind::kSymbol, text.starts_with("::") ? 2 : 1);
}

}  // namespace

bool Word::Is(std::string_view keyword) const {
  return (kind == Kind::kName || kind == Kind::kSymbol) && text.size() == keyword.size() &&
         ToLower(text) == keyword;
}

std::string Word::Meaning() const {
  if (kind != Kind::kString && kind != Kind::kQuotedName) return ToLower(text);
  if (text.starts_with('$')) {
    const size_t tag = text.find('$', 1) + 1;
    return std::string(text.substr(tag, text.size() - std::min(2 * tag, text.size())));
  }
  const bool escapes = text[0] == 'e' || text[0] == 'E';
  const char quote = text[escapes ? 1 : 0];
  std::string meaning;
  for (size_t i = escapes ? 2 : 1; i + 1 < text.size(); ++i) {
    if (escapes && text[i] == '\\') {
      const size_t control = std::string_view("bfnrt").find(text[++i]);
      // An escape by number stays as it is written, which no setting or option accepts.
      if (IsInName(text[i]) && control == std::string_view::npos) meaning += '\\';
      meaning += control == std::string_view::npos ? text[i] : "\b\f\n\r\t"[control];
      continue;
    }
    meaning += text[i];
    if (text[i] == quote) ++i;
  }
  return meaning;
}

std::vector<Word> CutIntoWords(std::string_view sql) {
  std::vector<Word> words;
  while (!sql.empty()) {
    const size_t blank = BlankLength(sql);
    sql.remove_prefix(blank > 0 ? blank : words.emplace_back(FirstWord(sql)).text.size());
  }
  return words;
}

std::string_view TakeStatement(std::string_view& sql) {
  std::string_view statement;
  while (!sql.empty()) {
    if (const size_t blank = BlankLength(sql); blank > 0) {
      sql.remove_prefix(blank);
      continue;
    }
    const std::string_view word = FirstWord(sql).text;
    sql.remove_prefix(word.size());
    if (word != ";") {
      statement = {statement.empty() ? word.begin() : statement.begin(), word.end()};
    } else if (!statement.empty()) {
      break;
    }
  }
  return statement;
}

std::string_view TextOf(Words words) {
  if (words.empty()) return {};
  return {words.front().text.begin(), words.back().text.end()};
}

bool WordReader::Take(std::string_view phrase) {
  Words rest = rest_;
  for (const auto keyword : std::views::split(phrase, ' ')) {
    if (rest.empty() || !rest[0].Is({keyword.begin(), keyword.end()})) return false;
    rest = rest.subspan(1);
  }
  rest_ = rest;
  return true;
}

std::string WordReader::Next() {
  if (rest_.empty()) return "";
  std::string meaning = rest_[0].Meaning();
  rest_ = rest_.subspan(1);
  return meaning;
}

std::string SqlString(std::string_view text) {
  std::string quoted = "'";
  for (const char c : text) quoted.append(c == '\'' ? 2 : 1, c);
  return quoted + '\'';
}

}  // namespace lacuna::postgres
