// Lines from a terminal, with editing, history and completion.
#pragma once

#include <histedit.h>

#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <string>

#include "base/file.h"

namespace lacuna::cli {

class LineEditor {
 public:
  // The names that Tab may complete, given the line so far.
  using Names = std::function<std::set<std::string>(const std::string& line)>;

  LineEditor(Path history_file, Names names);
  LineEditor(const LineEditor&) = delete;
  LineEditor& operator=(const LineEditor&) = delete;

  // With its line break. It is empty after a signal, and absent at the end of input.
  std::optional<std::string> Read(std::string prompt);
  void Remember(const std::string& entry);

 private:
  static LineEditor& Of(EditLine* editor);
  unsigned char Complete();

  const Path history_file_;
  const Names names_;
  std::string prompt_;
  const std::unique_ptr<History, void (*)(History*)> history_;
  const std::unique_ptr<EditLine, void (*)(EditLine*)> editor_;
};

}  // namespace lacuna::cli
