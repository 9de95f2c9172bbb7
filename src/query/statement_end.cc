#include "query/statement_end.h"

#include "duckdb/parser/parser.hpp"
#include "query/duck.h"

namespace lacuna::query {

std::optional<size_t> FindStatementEnd(const std::string& sql) {
  for (const auto& token : duck::Parser::Tokenize(sql)) {
    if (sql[token.start] == ';') return token.start;
  }
  return std::nullopt;
}

bool IsBlankSql(const std::string& sql) {
  const auto tokens = duck::Parser::Tokenize(sql + "\n;");
  return tokens.size() == 1 && tokens.front().start > sql.size();
}

}  // namespace lacuna::query
