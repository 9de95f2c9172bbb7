#include "query/postgres/tokens.h"

#include <algorithm>

#include "base/text.h"
#include "duckdb/parser/parser.hpp"

namespace lacuna::query::postgres {

size_t Tokens::IndexAt(duck::optional_idx location) {
  if (tokens_.empty()) {
    std::vector<bool> brackets = {false};
    bool follows_lateral = false;
    for (const duck::SimplifiedToken& token : duck::Parser::Tokenize(sql_)) {
      const std::string_view text = std::string_view(sql_).substr(token.start);
      if (text.starts_with('(')) brackets.push_back(brackets.back() || follows_lateral);
      if (text.starts_with(')') && brackets.size() > 1) brackets.pop_back();
      follows_lateral = token.type == duck::SimplifiedTokenType::SIMPLIFIED_TOKEN_KEYWORD &&
                        ToLower(text.substr(0, 7)) == "lateral";
      tokens_.push_back({token.start, brackets.back()});
    }
  }
  if (!location.IsValid()) return tokens_.size();
  return std::ranges::lower_bound(tokens_, location.GetIndex(), {}, &Token::start) -
         tokens_.begin();
}

std::string_view Tokens::From(size_t index) const {
  return index < tokens_.size() ? std::string_view(sql_).substr(tokens_[index].start) : "";
}

bool Tokens::IsInLateral(duck::optional_idx location) {
  const size_t index = IndexAt(location);
  return index < tokens_.size() && tokens_[index].in_lateral;
}

bool Tokens::HasKeyword(std::string_view keyword) const {
  return std::ranges::any_of(duck::Parser::Tokenize(sql_), [&](const duck::SimplifiedToken& token) {
    return token.type == duck::SimplifiedTokenType::SIMPLIFIED_TOKEN_KEYWORD &&
           ToLower(std::string_view(sql_).substr(token.start, keyword.size())) == keyword;
  });
}

}  // namespace lacuna::query::postgres
