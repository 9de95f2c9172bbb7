#include "postgres/catalog.h"

#include <algorithm>
#include <format>
#include <map>
#include <set>
#include <utility>
#include <vector>

#include "postgres/relations.h"
#include "postgres/wire.h"
#include "postgres/words.h"

namespace lacuna::postgres {
namespace {

// The words that are in no brackets.
std::vector<Word> Outermost(Words words) {
  std::vector<Word> outermost;
  int depth = 0;
  for (const Word& word : words) {
    if (depth == 0) outermost.push_back(word);
    depth += word.Is("(") || word.Is("[") ? 1 : word.Is(")") || word.Is("]") ? -1 : 0;
  }
  return outermost;
}

bool HasAny(Words words, std::initializer_list<std::string_view> keywords) {
  return std::ranges::any_of(words, [&](const Word& word) {
    return std::ranges::any_of(keywords, [&](std::string_view one) { return word.Is(one); });
  });
}

bool HasAggregate(Words words) {
  return HasAny(words,
                {"array_agg", "bool_and", "bool_or", "count", "max", "min", "string_agg", "sum"});
}

// Whether the FROM of each of the statement's own SELECTs needs a row of a relation that is always
// empty. Such queries are full of syntax that the engine lacks.
bool FindsNothing(Words words) {
  if (words.empty() || !words[0].Is("select")) return false;
  if (HasAggregate(words) && !HasAny(Outermost(words), {"group"}) &&
      (HasAggregate(Outermost(words)) || !HasAny(words, {"group"}))) {
    return false;
  }
  size_t depth = 0;
  bool in_from = false;
  bool empty = false;
  for (size_t i = 2; i < words.size(); ++i) {
    const Word& word = words[i];
    const Word& before = words[i - 1];
    const bool inner = before.Is("join") && !words[i - 2].Is("left") && !words[i - 2].Is("outer");
    if (word.Is("(") && (depth > 0 || !(before.Is("from") || inner))) ++depth;
    if (word.Is(")") && depth > 0) --depth;
    if (depth > 0 || word.kind != Word::Kind::kName) continue;
    if ((word.Is("union") || word.Is("except")) && !std::exchange(empty, false)) return false;
    if (word.Is("right") || word.Is("full")) return false;
    if (word.Is("select") || word.Is("where") || word.Is("by")) in_from = false;
    in_from = in_from || before.Is("from");
    const bool needed = in_from && (before.Is("from") || before.Is(",") || inner);
    empty = empty || (needed && IsAlwaysEmpty(word.Meaning()));
  }
  return empty;
}

// Some clients count on a table's columns coming in their order, as they do from PostgreSQL's
// index.
bool NeedsOrderOfColumns(Words words) {
  const auto is_attribute = [](const Word& word) { return word.Is("pg_attribute"); };
  const std::vector<Word> outermost = Outermost(words);
  const auto joined = std::ranges::adjacent_find(outermost, [&](const Word& a, const Word& b) {
    return is_attribute(b) && (a.Is("from") || a.Is("join") || a.Is(","));
  });
  return joined != outermost.end() && std::ranges::count_if(words, is_attribute) == 1 &&
         !HasAggregate(words) &&
         !HasAny(outermost, {"distinct", "except", "fetch", "group", "intersect", "limit", "offset",
                             "order", "union"});
}

// Whether the words from `first` to `last` are a whole column, which has the name of the first.
bool IsWholeColumn(Words words, const Word& first, const Word& last) {
  if (first.kind != Word::Kind::kName || first.Is("cast") || &first == &words.front()) return false;
  if (&last != &words.back() && !(&last)[1].Is(",") && !(&last)[1].Is("from")) return false;
  const std::vector<Word> before = Outermost({words.data(), &first + 1});
  return ((&first)[-1].Is(",") || (&first)[-1].Is("select")) &&
         before.back().text.data() == first.text.data() && !HasAny(before, {"from"});
}

class Rewriter {
 public:
  explicit Rewriter(const Settings& settings) : settings_(settings) {}

  std::string Rewrite(Words words, size_t depth = 0) {
    constexpr size_t kDepthMax = 4;
    std::string sql;
    const char* last_end = nullptr;
    for (WordReader reader(words); !reader.rest().empty() && !is_overworked();) {
      const Word& first = reader.rest()[0];
      if (first.text.data() != last_end) sql += ' ';
      const bool is_field =
          &first != &words.front() && ((&first)[-1].Is(".") || (&first)[-1].Is("as"));
      const auto other = depth < kDepthMax && !is_field ? InPlaceOf(reader, depth) : std::nullopt;
      if (!other) reader.Next();
      const Word& last = words[words.size() - reader.rest().size() - 1];
      sql += other ? ' ' + *other + ' ' : std::string(first.text);
      if (other && depth == 0 && IsWholeColumn(words, first, last)) sql += "AS " + first.Meaning();
      if (other) words_read_ += words.size();
      changed = changed || other;
      last_end = last.text.data() + last.text.size();
    }
    return sql;
  }

  // Each name that is replaced can take a pass over the whole statement.
  bool is_overworked() const { return words_read_ > kWordsReadMax; }

  bool changed = false;

 private:
  std::optional<std::string> InPlaceOf(WordReader& reader, size_t depth) {
    static const std::map<std::string_view, std::string_view> kPhrases = {
        {"collate default", ""},    {"collate c", ""},          {":: regclass", "::TEXT"},
        {":: regproc", "::TEXT"},   {":: regtype", "::TEXT"},   {"as regclass )", "AS TEXT)"},
        {"operator ( ~ )", "~"},    {"operator ( ! ~ )", "!~"}, {"current_catalog", "'lacuna'"},
        {"typreceive ! =", "1 !="}, {"typsend ! =", "1 !="}};
    if (auto number = NumberOfName(reader)) return number;
    if (auto columns = Columns(reader)) return columns;
    for (const auto& [phrase, sql] : kPhrases) {
      if (reader.Take(phrase)) return std::string(sql);
    }
    if (reader.Take("current_user") || reader.Take("session_user") || reader.Take("current_role"))
      return SqlString(settings_.Get("user"));
    const Words words = reader.rest();
    if (words.size() < 3 || words[0].kind != Word::Kind::kName || !words[1].Is("("))
      return reader.Take("current_schema") ? std::optional("'public'") : std::nullopt;
    if (auto value = Setting(reader)) return value;
    const auto function = FunctionSql(words[0].Meaning());
    if (!function) return std::nullopt;
    words_read_ += words.size();
    std::vector<std::string> arguments;
    for (size_t i = 2, start = 2, open = 0; i < words.size(); ++i) {
      if (open == 0 && (words[i].Is(",") || words[i].Is(")"))) {
        arguments.push_back(Rewrite(words.subspan(start, i - start), depth + 1));
        start = i + 1;
      }
      if (words[i].Is("(")) ++open;
      if (!words[i].Is(")") || open-- > 0) continue;
      reader = WordReader(words.subspan(i + 1));
      arguments.resize(2);
      return std::vformat(*function, std::make_format_args(arguments[0], arguments[1]));
    }
    return std::nullopt;
  }

  static std::optional<std::string> Columns(WordReader& reader) {
    WordReader ahead = reader;
    if (ahead.Next() != "information_schema" || !ahead.Take(".") || ahead.Next() != "columns")
      return std::nullopt;
    reader = ahead;
    const Words next = reader.rest().first(std::min<size_t>(reader.rest().size(), 1));
    if (HasAny(next, {"."})) return R"("columns")";
    const bool has_alias = !next.empty() && next[0].kind != Word::Kind::kSymbol &&
                           !HasAny(next, {"cross", "except", "full", "group", "inner", "intersect",
                                          "join", "left", "limit", "natural", "on", "order",
                                          "right", "select", "union", "using", "where"});
    return std::format("({}){}", kColumnsSql, has_alias ? "" : R"( AS "columns")");
  }

  // As in 'ticks'::regclass, $p1::regclass or CAST('ticks' AS regclass).
  static std::optional<std::string> NumberOfName(WordReader& reader) {
    WordReader ahead = reader;
    const bool in_cast = ahead.Take("cast (");
    const Words rest = ahead.rest();
    if (!ahead.Take("$") && (rest.empty() || rest[0].kind != Word::Kind::kString)) return {};
    ahead.Next();
    const std::string_view name = TextOf(rest.first(rest.size() - ahead.rest().size()));
    std::string sql;
    if (ahead.Take(in_cast ? "as regclass )" : ":: regclass")) {
      sql = std::format(R"((SELECT oid FROM pg_class
          WHERE replace({}, '"', '') IN (relname, 'public.' || relname)))",
                        name);
    } else if (ahead.Take(in_cast ? "as regproc )" : ":: regproc")) {
      sql = std::format("replace({}, 'pg_catalog.', '')", name);
    } else {
      return std::nullopt;
    }
    reader = ahead;
    return sql;
  }

  // current_setting('name'), and a set_config that changes nothing.
  std::optional<std::string> Setting(WordReader& reader) const {
    WordReader ahead = reader;
    const bool sets = ahead.Take("set_config (");
    if (!sets && !ahead.Take("current_setting (")) return std::nullopt;
    const auto value = settings_.Find(ahead.Next());
    if (!value || (sets && (!ahead.Take(",") || ahead.Next() != *value))) return std::nullopt;
    if (ahead.Take(",")) ahead.Next();
    if (!ahead.Take(")")) return std::nullopt;
    reader = ahead;
    return SqlString(*value);
  }

  static constexpr size_t kWordsReadMax = size_t{1} << 27;

  const Settings& settings_;
  size_t words_read_ = 0;
};

// The relations that `sql` names, for a WITH.
std::string Definitions(std::string_view sql, const Settings& settings) {
  std::map<std::string, std::string> used;
  for (const Word& word : CutIntoWords(sql)) {
    const std::string name = word.Meaning();
    if (word.kind == Word::Kind::kString || !name.starts_with("pg_") || used.contains(name))
      continue;
    if (auto query = RelationSql(name, settings)) used[name] = *std::move(query);
  }
  if (used.empty()) return "";
  used.erase("pg_type");
  std::string with = std::format("pg_type AS ({})", RelationSql("pg_type", settings).value_or(""));
  for (const auto& [name, query] : used) with += std::format(", {} AS ({})", name, query);
  return with;
}

}  // namespace

Result<std::optional<std::string>> ForHost(std::string_view sql, const Settings& settings) {
  std::vector<Word> words;
  bool qualified = false;
  for (const Word& word : CutIntoWords(sql)) {
    if (word.Is(".") && !words.empty() && words.back().kind != Word::Kind::kString &&
        words.back().Meaning() == "pg_catalog") {
      words.pop_back();
      qualified = true;
    } else {
      words.push_back(word);
    }
  }
  if (WordReader(words).Take("with recursive typeinfo_tree"))
    return ForHost(kTypesForAsyncpg, settings);
  if (FindsNothing(words)) return std::nullopt;
  Rewriter rewriter(settings);
  WordReader reader(words);
  const std::string start = reader.Take("with recursive") ? "WITH RECURSIVE"
                            : reader.Take("with")         ? "WITH"
                                                          : "";
  std::string body = rewriter.Rewrite(reader.rest());
  if (rewriter.is_overworked())
    return SqlError(
        "54001",
        "this SQL asks about the session or the catalog too often for its length; split it");
  if (NeedsOrderOfColumns(words)) body += " ORDER BY attrelid, attnum";
  const std::string with = Definitions(body, settings);
  if (with.empty())
    return std::optional(rewriter.changed || qualified ? start + body : std::string(sql));
  return std::optional(start.empty() ? std::format("WITH {}{}", with, body)
                                     : std::format("{} {},{}", start, with, body));
}

}  // namespace lacuna::postgres
