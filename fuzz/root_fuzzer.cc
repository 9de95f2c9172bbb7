#include "format/live.h"
#include "format/root.h"
#include "format/tree/live_merge.h"
#include "fuzzer.h"

void lacuna::Fuzz(std::string_view input) {
  if (const Result<format::LiveMerge> merge = format::LiveMerge::Parse(input))
    LACUNA_CHECK(format::LiveMerge::Parse(merge->Encode()).ok());
  const Result<format::Root> root = format::Root::Parse(input);
  if (!root.ok()) return;
  const format::Token token = root->token();
  LACUNA_CHECK(token.root == Sha256(input));
  LACUNA_CHECK(format::Token::Parse(token.ToString()).value() == token);
  if (const auto live = format::LiveOf(*root)) LACUNA_CHECK(live->keep_versions.count() > 0);
  for (const format::Column& column : root->columns) {
    format::ConvertBounds(root->tree.summary.BoundsOf(column), column.type, root->columns[0].type);
  }
}
