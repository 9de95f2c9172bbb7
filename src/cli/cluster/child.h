#pragma once

#include <sys/types.h>

#include <optional>
#include <string>
#include <vector>

#include "base/file.h"
#include "base/result.h"

namespace lacuna::cli {

// It is still this program after an upgrade has replaced the file.
inline constexpr const char* kThisProgram = "/proc/self/exe";

// What a child gets in place of our own.
struct ChildsOwn {
  std::optional<int> input;
  std::optional<std::vector<std::string>> environment;
};

// A process that we started. It is killed if this object, or the thread that made it, ends first.
class Child {
 public:
  enum class Errors : uint8_t { kToLog, kShared };

  // Its output is appended to `log`.
  static Result<Child> Start(const std::vector<std::string>& argv, const Path& log,
                             Errors errors = Errors::kToLog, const ChildsOwn& own = {});
  Child(Child&& other) noexcept;
  Child& operator=(Child&&) = delete;
  ~Child() { Kill(); }

  pid_t pid() const { return pid_; }
  // Reaps the process if it has ended.
  bool Running();
  void Wait();
  // Whether Running() or Wait() has found that it exited with 0.
  bool succeeded() const { return status_ == 0; }
  // Sends SIGTERM, and wakes the process if it is paused.
  void AskToStop();
  void Kill();

 private:
  explicit Child(pid_t pid) : pid_(pid) {}

  pid_t pid_;
  bool running_ = true;
  int status_ = -1;
};

}  // namespace lacuna::cli
