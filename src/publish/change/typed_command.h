// A publish as the user typed it, from which a refusal spells the commands to type instead.
#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "publish/input/staged_file.h"

namespace lacuna::publish {

struct TypedCommand {
  using Word = TypedWord;
  std::string table;  // empty if no one command is known to have given the files and the options
  std::vector<Word> words;
  std::vector<Path> committed;  // the lists of the `commit` that followed it

  TypedCommand With(std::string flag, std::string value = "") const;
  TypedCommand Without(std::initializer_list<std::string_view> flags) const;
  // With --replace for each --remove.
  TypedCommand Replacing() const;
  // With just these files for its paths, under the names that they have now.
  TypedCommand Naming(std::span<const StagedFile* const> files) const;
  // For a shell. Without a table, only the flags are known.
  std::string Text() const;
};

}  // namespace lacuna::publish
