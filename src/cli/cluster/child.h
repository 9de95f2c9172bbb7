#pragma once

#include <sys/types.h>

#include <string>
#include <vector>

#include "base/file.h"
#include "base/result.h"

namespace lacuna::cli {

// A process that we started. It is killed if this object, or the thread that made it, ends first.
class Child {
 public:
  // Its output is appended to `log`.
  static Result<Child> Start(const std::vector<std::string>& argv, const Path& log);
  Child(Child&& other) noexcept;
  Child& operator=(Child&&) = delete;
  ~Child() { Kill(); }

  pid_t pid() const { return pid_; }
  // Reaps the process if it has ended.
  bool Running();
  // Sends SIGTERM, and wakes the process if it is paused.
  void AskToStop();
  void Kill();

 private:
  explicit Child(pid_t pid) : pid_(pid) {}

  pid_t pid_;
  bool running_ = true;
};

}  // namespace lacuna::cli
