#include "query/definition.h"

#include <algorithm>
#include <boost/algorithm/string/trim.hpp>
#include <boost/locale/encoding_utf.hpp>
#include <cctype>
#include <format>
#include <map>
#include <optional>
#include <utility>

#include "base/text.h"
#include "duckdb/parser/parser.hpp"
#include "format/token.h"
#include "query/duck.h"

namespace lacuna::query {
namespace {

// The words of a statement up to its name.
struct Heading {
  Definition::Kind kind = Definition::Kind::kView;
  bool replaces = false;
  bool yields = false;  // IF NOT EXISTS
  std::string name;     // Empty if it has a schema of its own.
};

// A token in lower case and without quotes, or else its first character.
std::string WordAt(std::string_view text, size_t start) {
  const std::string_view rest = text.substr(start);
  if (rest[0] == '"') return ToLower(rest.substr(1, rest.find('"', 1) - 1));
  const auto end = std::ranges::find_if(
      rest, [](unsigned char c) { return c < 0x80 && std::isalnum(c) == 0 && c != '_'; });
  return ToLower(rest.substr(0, std::max<size_t>(end - rest.begin(), 1)));
}

class Splitter {
 public:
  Splitter(const std::string& file, std::string text) : file_(file), text_(std::move(text)) {
    text_ += "\n;";
    for (const auto& token : duck::Parser::Tokenize(text_)) starts_.push_back(token.start);
  }

  DefinitionFile Run() {
    for (size_t first = 0, end = 0; first < starts_.size(); first = end) {
      end = first + 1;
      if (Word(first) == ";") continue;
      // A semicolon that was left out loses no definition.
      while (end < starts_.size() && Word(end) != ";" && !HeadingAt(end)) ++end;
      Take(starts_[first], end < starts_.size() ? starts_[end] : text_.size(), HeadingAt(first));
    }
    // The tokenizer stops silently at what it can't read.
    if (starts_.empty() || starts_.back() != text_.size() - 1) {
      const size_t last = starts_.empty() ? 0 : starts_.back();
      Complain(text_.find_first_not_of(" \t\n;", last),
               "nothing is read from here on; look for a quote or a comment that is not closed");
    }
    return std::move(found_);
  }

 private:
  std::string Word(size_t token) const {
    return token < starts_.size() ? WordAt(text_, starts_[token]) : "";
  }

  std::optional<Heading> HeadingAt(size_t token) const {
    const auto take = [&](std::initializer_list<std::string_view> words) {
      size_t next = token;
      const bool all = std::ranges::all_of(words, [&](auto word) { return Word(next++) == word; });
      if (all) token = next;
      return all;
    };
    if (!take({"create"})) return std::nullopt;
    Heading heading{.replaces = take({"or", "replace"})};
    std::ignore = take({"temp"}) || take({"temporary"});
    if (take({"macro"}) || take({"function"})) {
      heading.kind = Definition::Kind::kMacro;
    } else if (!take({"view"}) && !take({"recursive", "view"})) {
      return std::nullopt;
    }
    heading.yields = take({"if", "not", "exists"});
    std::ignore = take({"main", "."}) || take({"public", "."});
    if (Word(token + 1) != ".") heading.name = Word(token);
    return heading;
  }

  void Take(size_t begin, size_t end, const std::optional<Heading>& heading) {
    if (!heading) {
      Complain(begin, "a file of definitions may have only CREATE VIEW and CREATE MACRO");
      return;
    }
    if (!format::CheckTableName(heading->name).ok()) {
      Complain(begin, "name it as a table, with letters, digits and underscores, and no schema");
      return;
    }
    Definition definition{heading->kind, heading->name,
                          boost::trim_right_copy(text_.substr(begin, end - begin)), file_,
                          LineAt(begin)};
    const std::string valid = boost::locale::conv::utf_to_utf<char>(definition.text);
    if (valid != definition.text) {
      const size_t bad = std::ranges::mismatch(valid, definition.text).in1 - valid.begin();
      definition.problem = definition.Where(bad) + ": this is not UTF-8; save the file as UTF-8";
    }
    const auto [place, is_new] =
        places_.try_emplace({heading->kind, heading->name}, found_.definitions.size());
    if (!is_new && heading->replaces) {
      found_.definitions[place->second] = std::move(definition);
    } else if (is_new || !heading->yields) {
      found_.definitions.push_back(std::move(definition));
    }
  }

  void Complain(size_t offset, std::string_view what) {
    found_.problems.push_back(std::format("{}, line {}: {}", file_, LineAt(offset), what));
  }

  // Offsets never go back.
  uint64_t LineAt(size_t offset) {
    for (; counted_ < std::min(offset, text_.size()); ++counted_) {
      line_ += text_[counted_] == '\n' ? 1 : 0;
    }
    return line_;
  }

  const std::string& file_;
  std::string text_;
  std::vector<size_t> starts_;  // of the tokens
  size_t counted_ = 0;
  uint64_t line_ = 1;
  std::map<std::pair<Definition::Kind, std::string>, size_t> places_;
  DefinitionFile found_;
};

}  // namespace

std::string Definition::Where(size_t offset) const {
  const auto before = std::string_view(text).substr(0, offset);
  return std::format("{}, line {}", file, line + std::ranges::count(before, '\n'));
}

DefinitionFile SplitDefinitions(const std::string& file, std::string_view text) {
  std::string plain(text);
  if (const size_t nul = text.find('\0'); nul != std::string_view::npos) {
    const Definition whole{.text = std::move(plain), .file = file, .line = 1};
    return {.problems = {whole.Where(nul) + ": this is not text; save the file as UTF-8"}};
  }
  // Text that is pasted from a page has other spaces, which the parser would replace too.
  if (std::string spaced; duck::Parser::StripUnicodeSpaces(plain, spaced)) {
    // One blank for each, so that the hash is that of the plain text.
    plain.clear();
    for (size_t i = 0; i < text.size(); ++i) {
      const bool starts_character = static_cast<uint8_t>(text[i]) >= 0xC0;
      if (spaced[i] == text[i] || starts_character) plain += spaced[i];
    }
  }
  return Splitter(file, std::move(plain)).Run();
}

bool ShowsTables(std::string_view sql) {
  const std::string text = std::format(";{}\n;", sql);
  const auto tokens = duck::Parser::Tokenize(text);
  const auto is = [&](size_t token, std::initializer_list<std::string_view> words) {
    return std::ranges::count(words, WordAt(text, tokens[token].start)) > 0;
  };
  for (size_t i = 1; i + 1 < tokens.size(); ++i) {
    // Only where a query starts, since DESC is an order too. A name may be a string there.
    if (is(i - 1, {";", "("}) && is(i, {"show", "describe", "desc", "summarize"}) &&
        is(i + 1, {";", ")", "all", "tables", "'"})) {
      return true;
    }
  }
  return false;
}

}  // namespace lacuna::query
