#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <string>
#include <vector>

#include "base/result.h"

namespace lacuna::cli {

// Hands out free loopback ports, and keeps other programs from choosing them for as long as it
// lives, also while the node that listens on one is down.
class PortKeeper {
 public:
  // Returns "127.0.0.1:PORT".
  Result<std::string> Choose();
  // Keeps an address that an earlier run chose, if it can. Its node reports a port that is taken.
  void Keep(const std::string& address);

 private:
  bool Bind(uint16_t port);

  boost::asio::io_context context_;
  std::vector<boost::asio::ip::tcp::socket> held_;
};

}  // namespace lacuna::cli
