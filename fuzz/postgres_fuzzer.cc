// What a PostgreSQL client sends: Parse and Bind messages, their parameters, and SQL text.
#include "fuzzer.h"
#include "postgres/catalog.h"
#include "postgres/parameters.h"
#include "postgres/session_state.h"
#include "postgres/spelling.h"
#include "postgres/types.h"
#include "postgres/words.h"

namespace lacuna::postgres {
namespace {

void UseSql(std::string_view sql) {
  SessionState state{Settings()};
  for (std::string_view rest = sql, statement; !(statement = TakeStatement(rest)).empty();) {
    const std::vector<Word> words = CutIntoWords(statement);
    LACUNA_CHECK(TextOf(words) == statement);
    std::ignore = state.Allow(words);
    std::ignore = state.Run(words);
    state.Show(words);
    std::ignore = ForHost(statement, state.settings());
    std::ignore = RespellTypes(statement);
  }
  const std::string quoted = SqlString(sql);
  const std::vector<Word> one = CutIntoWords(quoted);
  LACUNA_CHECK(one.size() == 1 && one[0].Meaning() == sql);
}

// No value ever becomes SQL.
void UseValue(uint8_t choice, std::string_view value) {
  const Type& type = kTypes.at(choice / 4 % kTypes.size());
  const uint32_t oid = (choice & 1) != 0 ? type.array_oid : uint32_t{type.oid};
  const BindRequest request{.value_formats = {{static_cast<int16_t>(choice / 2 % 2)}},
                            .values = {value}};
  const auto bound = BindParameters("$1", {&oid, 1}, {&oid, 1}, request);
  LACUNA_CHECK(!bound.ok() || bound->sql.size() < 40);
}

}  // namespace
}  // namespace lacuna::postgres

void lacuna::Fuzz(std::string_view input) {
  using namespace postgres;
  UseSql(input);
  if (!input.empty()) UseValue(input[0], input.substr(1));
  std::ignore = DecodeParse(input);
  std::ignore = CountParameters(input);
  if (const auto request = DecodeBind(input); request.ok()) {
    const std::vector<uint32_t> types(request->values.size(), kUnspecified);
    std::ignore = BindParameters("SELECT $1 = ANY($2)", types, types, *request);
  }
}
