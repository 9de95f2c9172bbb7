// Waiting, on an executor, for a descriptor that something else owns.
#pragma once

#include <boost/asio/posix/stream_descriptor.hpp>
#include <boost/asio/steady_timer.hpp>

#include "base/clock.h"
#include "net/transport/task.h"

namespace lacuna::net {

// One wait of each kind at a time. Both return false if the deadline came first.
class Readiness {
 public:
  Readiness(const Executor& executor, int fd);
  ~Readiness();

  Task<bool> Readable(Deadline deadline);
  Task<bool> Writable(Deadline deadline);
  // Ends the waits in progress, as their deadlines would.
  void Cancel() { descriptor_.cancel(); }

 private:
  using Descriptor = boost::asio::posix::stream_descriptor;
  Task<bool> Wait(Descriptor::wait_type kind, boost::asio::steady_timer& timer, Deadline deadline);

  Descriptor descriptor_;
  boost::asio::steady_timer read_timer_;
  boost::asio::steady_timer write_timer_;
};

}  // namespace lacuna::net
