// A query's result on standard output.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/result.h"

namespace lacuna::cli {

// 0 unless standard output is a terminal.
uint64_t TerminalWidth();

// Whether standard output is a file, which someone may open in a spreadsheet.
bool WritesToFile();
// Whether some rows in the format "spreadsheet" have text that is marked as no formula.
bool HasMarkedText(std::string_view rows);

// At most one may exist at a time, as it handles signals.
class ResultOutput {
 public:
  // With `has_end`, CSV in a file is unreadable until its end: see spoiled_start.h.
  explicit ResultOutput(const std::string& format, bool has_end = false);
  ResultOutput(const ResultOutput&) = delete;
  ResultOutput& operator=(const ResultOutput&) = delete;
  ~ResultOutput();

  Status Write(std::string_view piece);
  bool begun() const { return begun_; }
  // After the last piece of a whole result. Fails unless standard output has stored all of it.
  Status Finish() const;
  // Makes sure that no reader takes what has been written for a whole result.
  void MarkCutShort() const;

 private:
  const bool is_csv_;
  const bool spoils_start_;
  const bool needs_escaping_;
  bool begun_ = false;
};

}  // namespace lacuna::cli
