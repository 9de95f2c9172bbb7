#include "postgres/spelling.h"

#include <optional>
#include <vector>

#include "postgres/wire.h"
#include "postgres/words.h"

namespace lacuna::postgres {
namespace {

using Spelling = std::optional<std::string>;

Error Unsupported(std::string_view type, std::string_view other) {
  return SqlError("0A000", "a cast to {} would not give what it does in PostgreSQL; use {}", type,
                  other);
}

// The 3 of `(3)`, or nothing.
std::string TakeModifier(WordReader& reader) {
  const Words words = reader.rest();
  if (words.size() < 3 || !words[0].Is("(") || words[1].kind != Word::Kind::kNumber ||
      !words[2].Is(")")) {
    return "";
  }
  reader = WordReader(words.subspan(3));
  return words[1].Meaning();
}

// Takes the type that `reader` starts with. Nothing means that it stays as it is.
Result<Spelling> TakeType(WordReader& reader) {
  const bool is_quoted = reader.rest()[0].kind == Word::Kind::kQuotedName;
  const bool is_varying = reader.Take("character varying") || reader.Take("char varying") ||
                          reader.Take("nchar varying") ||
                          reader.Take("national character varying") ||
                          reader.Take("national char varying");
  const bool is_national =
      !is_varying && (reader.Take("national character") || reader.Take("national char"));
  const std::string name = is_varying ? "varchar" : is_national ? "nchar" : reader.Next();
  const bool has_list = !reader.rest().empty() && reader.rest()[0].Is("(");
  const bool has_brackets = !reader.rest().empty() && reader.rest()[0].Is("[");
  if (name == "numeric" || name == "decimal" || name == "dec")
    return has_list ? Spelling() : "pg_numeric";
  if (name == "float") return has_list ? Spelling() : "float8";
  if (name == "bytea") return Spelling("pg_bytea");
  if (name == "oid" && !has_brackets) return Spelling("pg_oid");
  if (name == "char" && is_quoted && !has_brackets) return Spelling("pg_char");
  if (name == "name") return Spelling("text");
  const std::string size = TakeModifier(reader);
  if (name == "bit" || name == "varbit") return Unsupported(name, "BYTEA or an integer");
  if (name == "varchar") return size.empty() ? "text" : std::format("pg_varchar({})", size);
  if (name == "char" || name == "character" || name == "nchar" || name == "bpchar") {
    // Only in a cast does CHAR without a length mean CHAR(1).
    const bool makes_literal =
        !reader.rest().empty() && reader.rest()[0].kind == Word::Kind::kString;
    if ((name == "bpchar" || (makes_literal && !is_quoted)) && size.empty())
      return Spelling(has_brackets ? "text" : "pg_bpchar");
    if (size.empty() || size == "1" || is_quoted) return Spelling("pg_varchar(1)");
    return Unsupported("CHAR(n)", "VARCHAR(n) or rpad");
  }
  if (name == "timestamp" && !size.empty() && size != "6" && size != "9")
    return Unsupported("TIMESTAMP(n)", "date_trunc");
  if (name != "interval") return Spelling();
  for (const char* field : {"year", "month", "day", "hour", "minute", "second"}) {
    if (!size.empty() || reader.Take(field))
      return Unsupported("part of an INTERVAL", "date_trunc");
  }
  return Spelling();
}

}  // namespace

Result<std::string> RespellTypes(std::string_view sql) {
  const std::vector<Word> words = CutIntoWords(sql);
  std::string respelled;
  auto copied = sql.begin();
  std::vector<Word> callers(1);  // the word before each open bracket
  for (size_t i = 1; i < words.size(); ++i) {
    const Word& before = words[i - 1];
    if (before.Is("(")) callers.push_back(i > 1 ? words[i - 2] : Word());
    if (before.Is(")") && callers.size() > 1) callers.pop_back();
    const bool is_name =
        words[i].kind == Word::Kind::kName || words[i].kind == Word::Kind::kQuotedName;
    if (!is_name || words[i].text.begin() < copied) continue;
    WordReader reader(Words(words).subspan(i));
    const Result<Spelling> spelling = TakeType(reader);
    // As in NUMERIC '1.5'.
    const bool makes_literal =
        !reader.rest().empty() && !before.Is("as") && reader.rest()[0].kind == Word::Kind::kString;
    const bool is_tried = before.Is("as") && callers.back().Is("try_cast");
    const bool is_cast = before.Is("::") || (before.Is("as") && callers.back().Is("cast"));
    if (!is_cast && !is_tried && !makes_literal) continue;
    LACUNA_TRY(spelling);
    if (!*spelling) continue;
    if (is_tried && spelling->value_or("").starts_with("pg_")) {
      return SqlError(
          "0A000",
          "TRY_CAST to {} would not give what CAST does; use TEXT, BLOB, BIGINT or NUMERIC(p, s)",
          words[i].text);
    }
    respelled.append(copied, words[i].text.begin()).append(**spelling).append(" ");
    copied = words[words.size() - reader.rest().size() - 1].text.end();
  }
  return respelled.append(copied, sql.end());
}

}  // namespace lacuna::postgres
