#include "fill/refusal.h"

namespace lacuna::fill {

Error AsRefusal(Error error) {
  if (error.code != Code::kDenied && error.code != Code::kCancelled && error.code != Code::kStale) {
    error.code = Code::kMissing;
  }
  return error;
}

Error Cancelled() { return Fail(Code::kCancelled, Reason::kCancelled, "the fill was cancelled"); }

}  // namespace lacuna::fill
