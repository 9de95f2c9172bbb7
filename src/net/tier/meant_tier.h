// Keeps a client to one tier, though an address in its config may have gone to another.
#pragma once

#include <functional>
#include <set>
#include <string>

#include "base/clock.h"
#include "base/mutex.h"
#include "net/http/http.h"
#include "net/outcome.h"
#include "net/tier.h"
#include "net/transport/task.h"

namespace lacuna::net {

class Origins;

// An origin serves only a client whose addresses it knows. Those are at first the config's. If they
// are refused, as they are when the tier spells them otherwise, the client asks all of its seeds
// who they are, and goes on with the members of the tier that knows most of them, and all that are
// silent. Thread-safe.
class MeantTier {
 public:
  using Sender = std::function<Task<Outcome>(Request)>;

  explicit MeantTier(Origins& origins);

  // Sends a request that any origin may answer, and once more if the addresses have changed.
  Task<Outcome> Send(Request request, Sender send, CallOptions options);
  // The members of the tier that serves this client. It may be made anew on those very addresses.
  void NoteMembers(const Membership& membership);

 private:
  Task<Status> Choose(CallOptions options);
  std::string addresses() const;

  Origins& origins_;
  const std::vector<Address> seeds_;
  const std::string listed_;

  mutable Mutex mutex_;
  std::string addresses_ LACUNA_GUARDED_BY(mutex_);  // Empty while it knows of only one origin.
  bool served_ LACUNA_GUARDED_BY(mutex_) = false;    // Some origin has known them.
  std::set<std::string> members_ LACUNA_GUARDED_BY(mutex_);
  // Where it chose a lone origin that goes by its ledger, which a new disk changes.
  std::set<Address> nameless_seeds_ LACUNA_GUARDED_BY(mutex_);
  Deadline next_choice_ LACUNA_GUARDED_BY(mutex_);
};

}  // namespace lacuna::net
