// A publish as the user typed it, from which a refusal spells the commands to type instead.
#pragma once

#include <functional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "publish/input/staged_file.h"

namespace lacuna::publish {

struct TypedCommand {
  struct Word {
    std::string flag;   // empty for a path
    std::string value;  // empty for a flag that takes none
  };
  std::string table;  // empty if staged lists gave the files or the options
  std::vector<Word> words;

  TypedCommand With(std::string flag, std::string value = "") const;
  TypedCommand Without(std::initializer_list<std::string_view> flags) const;
  // With --replace for each --remove that `keep` turns down.
  TypedCommand Replacing(const std::function<bool(const Word&)>& keep = {}) const;
  // With just these files for its paths, under the names that they have now.
  TypedCommand Naming(std::span<const StagedFile* const> files) const;
  // For a shell. Of a staged list, only the flags are known.
  std::string Text() const;
};

}  // namespace lacuna::publish
