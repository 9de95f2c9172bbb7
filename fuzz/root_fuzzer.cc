#include "format/root.h"
#include "fuzzer.h"

void lacuna::Fuzz(std::string_view input) {
  const Result<format::Root> root = format::Root::Parse(input);
  if (!root.ok()) return;
  const format::Token token = root->token();
  LACUNA_CHECK(token.root == Sha256(input));
  LACUNA_CHECK(format::Token::Parse(token.ToString()).value() == token);
  for (const format::Column& column : root->columns) {
    format::ConvertBounds(root->tree.summary.BoundsOf(column), column.type, root->columns[0].type);
  }
}
