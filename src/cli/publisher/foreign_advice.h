// For the commands that go by the rules of `publish`, but lack its options.
#pragma once

#include "base/result.h"

namespace lacuna::cli {

// If the error advises an option, it then says which command has that.
inline Error WithAdviceForPublish(Error error) {
  if (error.message.find(" --") != std::string::npos ||
      error.message.find("`--") != std::string::npos)
    error.message += ". Use `lacuna publish` for any of those options that this command lacks";
  return error;
}

}  // namespace lacuna::cli
