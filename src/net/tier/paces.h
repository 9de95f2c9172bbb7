// What a Tier's uploads have learnt about the speed of each origin, and of their own link.
#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/mutex.h"
#include "net/address.h"

namespace lacuna::net {

// Thread-safe. A low rate only makes an origin worth a *trial*, in which a stand-in takes the same
// bytes from the same source beside it. An origin is slow once it has lost one.
class Paces {
 public:
  // Counts a link into `origin` until the result is destroyed. A direct one is from this node.
  std::shared_ptr<void> Open(const Address& origin, bool direct);
  // Takes the running total of what this node has sent. Call it often while a link is open.
  void CountSent(Deadline now, uint64_t sent_bytes);
  // Whether an open link's rate is far below its share, in a way that another origin might mend.
  bool IsLow(const Address& origin, bool direct, double bytes_per_second) const;

  // Null if the origin is on trial, or has lately passed one. The trial lasts as the result does.
  std::shared_ptr<void> BeginTrial(const Address& origin);
  // No stand-in did much better.
  void Passed(const Address& origin, bool direct);
  // It counts as slow for a while, longer each time.
  void Lost(const Address& origin);
  bool IsSlow(const Address& origin) const;
  // Those that have counted as slow at some time after `moment`.
  std::vector<std::string> SlowSince(Deadline moment) const;

  // True the first time for each origin, so that the user hears of it once.
  bool IsNews(const Address& origin);

 private:
  // Until something has been measured: a little under 1 Gbit/s.
  static constexpr double kAssumedRate = 100e6;

  struct Pace {
    size_t links = 0;
    bool on_trial = false;
    Deadline next_trial;
    unsigned passes = 0;
    Deadline slow_until;
    unsigned losses = 0;
    bool told = false;
  };

  mutable Mutex mutex_;
  std::map<Address, Pace> paces_ LACUNA_GUARDED_BY(mutex_);
  size_t direct_links_ LACUNA_GUARDED_BY(mutex_) = 0;
  // Bytes a second that this node has reason to think it can send in all.
  double own_rate_ LACUNA_GUARDED_BY(mutex_) = kAssumedRate;
  double sending_rate_ LACUNA_GUARDED_BY(mutex_) = 0;  // in the last period
  Deadline period_began_ LACUNA_GUARDED_BY(mutex_);
  uint64_t sent_before_period_ LACUNA_GUARDED_BY(mutex_) = 0;
};

}  // namespace lacuna::net
