#include "publish/change/typed_command.h"

#include <algorithm>

#include "publish/change/advice.h"

namespace lacuna::publish {
namespace {

constexpr size_t kPathsShownMax = 100;

}  // namespace

TypedCommand TypedCommand::With(std::string flag, std::string value) const {
  TypedCommand command = *this;
  command.words.push_back({std::move(flag), std::move(value)});
  return command;
}

TypedCommand TypedCommand::Without(std::initializer_list<std::string_view> flags) const {
  TypedCommand command = *this;
  std::erase_if(command.words,
                [&](const Word& word) { return std::ranges::count(flags, word.flag) > 0; });
  return command;
}

TypedCommand TypedCommand::Replacing() const {
  TypedCommand command = *this;
  for (Word& word : command.words) {
    if (word.flag == "--remove") word.flag = "--replace";
  }
  return command;
}

TypedCommand TypedCommand::Naming(std::span<const StagedFile* const> files) const {
  TypedCommand command = Without({""});
  std::vector<Word> paths;
  for (const StagedFile* file : files) {
    paths.push_back({"", file->source});
    if (!Path(file->entry.name).has_parent_path() ||
        std::ranges::count(command.words, "--base", &Word::flag) > 0)
      continue;
    Path base = file->source;
    for ([[maybe_unused]] const Path& part : Path(file->entry.name)) base = base.parent_path();
    command.words.push_back({"--base", base});
  }
  if (paths.size() > kPathsShownMax) paths = {{"", "FILE..."}};
  command.words.insert(command.words.begin(), paths.begin(), paths.end());
  return command;
}

std::string TypedCommand::Text() const {
  std::string text = table.empty() ? "lacuna publish ..." : "lacuna publish " + Quoted(table);
  for (const auto& [flag, value] : words) {
    // A word that starts with a dash would pass for a flag.
    const bool has_dash = value.starts_with('-');
    text += ' ' + flag;
    if (!flag.empty() && !value.empty()) text += has_dash ? '=' : ' ';
    if (!value.empty()) text += Quoted(flag.empty() && has_dash ? "./" + value : value);
  }
  if (!committed.empty()) text += " && lacuna commit";
  for (const Path& list : committed) text += ' ' + Quoted(AbsolutePath(list).native());
  const auto config = std::ranges::find(words, "--config", &Word::flag);
  if (!committed.empty() && config != words.end()) text += " --config " + Quoted(config->value);
  return table.empty() ? text + " --stage LIST" : text;
}

}  // namespace lacuna::publish
