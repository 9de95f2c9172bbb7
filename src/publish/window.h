// What the step of a rolling window looks like: it removes the table's oldest rows and keeps
// others.
#pragma once

#include <optional>
#include <set>
#include <span>
#include <string>

#include "base/result.h"
#include "publish/extent.h"

namespace lacuna::publish {

class Window {
 public:
  // `leaving` are files of `head`, merged or not. `table` must outlive the result.
  static Result<Window> Of(Table& table, const format::Root& head,
                           std::span<const Published> leaving);

  // Both take some of those that leave, and are false if no row stays.
  // Whether they have the table's first rows.
  bool StartsWith(std::span<const Published> files) const;
  // Whether they come first in order or in time, and are not the table's latest. `folder` is the
  // one that stands for them, if any, and `fresh` are the command's new files.
  Result<bool> AreOldest(std::span<const Published> files, const std::string& folder = "",
                         std::span<const StagedFile* const> fresh = {}) const;
  // Without times: whether they have the lowest outer number, and all of `fresh` a higher one.
  Result<bool> AreLeftBehind(std::span<const Published> files,
                             std::span<const StagedFile* const> fresh) const;
  struct Times {
    bool are_earliest = false;  // and end well before the table's latest
    bool are_latest = false;
    bool start_later = false;  // than the table
  };
  // Nothing if no column of times tells.
  Result<std::optional<Times>> TimesOf(std::span<const Published> files) const;

  // Whether removing the files may be a step at all: they are either, or all that there is.
  Result<bool> IsStep(std::span<const Published> files) const {
    return !some_stay_ || StartsWith(files) ? true : AreOldest(files);
  }

 private:
  Window(Table& table, const format::Root& head);

  Result<bool> HaveNoForerunner(std::span<const Published> files, const std::string& folder,
                                std::span<const StagedFile* const> fresh) const;

  Table& table_;
  // The head, with only its column of times, or else its folders' numbers that vary, or else its
  // first.
  format::Root basis_;
  bool has_clock_ = false;
  bool has_numbers_ = false;
  bool some_stay_ = false;
  std::set<std::string> first_;  // the names that have the first rows, if they leave
};

}  // namespace lacuna::publish
