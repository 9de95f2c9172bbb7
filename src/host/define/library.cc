#include "host/define/library.h"

#include <algorithm>
#include <cctype>
#include <format>
#include <tuple>
#include <utility>

#include "base/text.h"

namespace lacuna::host {
namespace {

bool IsNameCharacter(unsigned char c) { return std::isalnum(c) != 0 || c == '_'; }

}  // namespace

std::string TakeWord(std::string_view& text) {
  const auto* const begin = std::ranges::find_if(text, IsNameCharacter);
  const auto* const end = std::find_if_not(begin, text.end(), IsNameCharacter);
  text = {end, text.end()};
  return ToLower({begin, end});
}

bool MayListViews(std::string_view sql) {
  bool may_show = false;  // Most SQL is spared the tokenizer.
  std::string_view rest = sql;
  for (std::string word = TakeWord(rest); !word.empty(); word = TakeWord(rest)) {
    if (word == "information_schema") return true;
    may_show = may_show || word == "show" || word == "summarize" || word.starts_with("desc");
  }
  return may_show && query::ShowsTables(sql);
}

Library::Library(std::vector<SqlFile> files) : files_(std::move(files)) {
  for (const SqlFile& file : files_) {
    if (file.own) own_.insert(file.name);
    if (!file.problem.empty()) problems_.emplace(file.name, file.problem);
    query::DefinitionFile split = query::SplitDefinitions(file.name, DecodeTextFile(file.bytes));
    for (std::string& problem : split.problems) problems_.emplace(file.name, std::move(problem));
    for (query::Definition& definition : split.definitions) Add(std::move(definition));
  }
}

// Were one to win, a colleague's new file could change what a query means.
void Library::Add(query::Definition definition) {
  std::vector<size_t>& namesakes = by_name_[definition.name];
  for (const size_t i : namesakes) {
    if (definitions_[i].kind != definition.kind) continue;
    definition.problem = std::format("{}: '{}' is also defined in {}; rename one",
                                     definition.Where(), definition.name, definitions_[i].Where());
    definitions_[i] = std::move(definition);
    return;
  }
  namesakes.push_back(definitions_.size());
  definitions_.push_back(std::move(definition));
}

std::vector<query::Definition> Library::Mentioned(std::span<const std::string_view> texts) const {
  if (definitions_.empty()) return {};
  std::set<size_t> found;
  std::vector<std::string_view> unread(texts.begin(), texts.end());
  while (!unread.empty()) {
    std::string_view text = unread.back();
    unread.pop_back();
    if (MayListViews(text)) return definitions_;
    while (!text.empty()) {
      const auto named = by_name_.find(TakeWord(text));
      if (named == by_name_.end()) continue;
      for (const size_t i : named->second) {
        if (found.insert(i).second) unread.emplace_back(definitions_[i].text);
      }
    }
  }
  std::vector<query::Definition> mentioned;
  mentioned.reserve(found.size());
  for (const size_t i : found) mentioned.push_back(definitions_[i]);
  return mentioned;
}

std::string JoinDefinitions(std::vector<query::Definition> definitions) {
  std::ranges::sort(definitions, {}, [](const auto& one) { return std::tie(one.name, one.kind); });
  std::string text;
  for (const query::Definition& definition : definitions) {
    const size_t comment = definition.text.find("--", definition.text.rfind('\n') + 1);
    text += definition.text + (comment == std::string::npos ? ";\n" : "\n;\n");
  }
  return text;
}

}  // namespace lacuna::host
