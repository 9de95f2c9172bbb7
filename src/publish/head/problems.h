// Gathers what is wrong with each file, so that one run reports them all.
#pragma once

#include <string_view>
#include <vector>

#include "base/mutex.h"
#include "base/result.h"

namespace lacuna::publish {

// Thread-safe.
class Problems {
 public:
  // Does nothing for a success. Returns whether it was one.
  bool Check(std::string_view subject, const Status& status);
  // Adds all of another's problems. Returns whether it had any.
  bool Take(const Problems& other);
  bool empty() const;
  // One error with a line for each problem, or success if there is none.
  Status ToStatus() const;
  // Those that such an error lists. Any other error is one.
  static std::vector<std::string> In(const Error& error);

 private:
  mutable Mutex mutex_;
  std::vector<Error> errors_ LACUNA_GUARDED_BY(mutex_);
};

}  // namespace lacuna::publish
