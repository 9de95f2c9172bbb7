// Passes the frames that a host receives on to other hosts of its site, before it has checked or
// stored them. The origin chooses those hosts (net/frames/relay_tree.h), and they check each piece.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>

#include "base/mutex.h"
#include "base/result.h"
#include "host/stream/inbox.h"
#include "net/http/server.h"

namespace lacuna::host::stream {

// Thread-safe. It has a server with one thread. `inbox` must outlive it.
class Relay {
 public:
  struct Options {
    std::shared_ptr<net::TlsContext> tls;
    net::Address listen;
    // As in fill::PeerOptions. While it is false, no frame is passed on.
    std::function<bool()> knows_revocations;
    std::function<void()> on_wishes_changed;  // It must not block.
  };

  static Result<std::unique_ptr<Relay>> Start(Inbox& inbox, Options options);
  Relay(const Relay&) = delete;
  Relay& operator=(const Relay&) = delete;
  ~Relay() = default;

  uint16_t port() const { return server_->port(); }
  // Adds the columns that its children want of the tables whose frames are wished for.
  void AddChildrensColumns(net::frames::Wishes& wishes) const;

 private:
  class Child;

  Relay(Inbox& inbox, Options options) : inbox_(inbox), options_(std::move(options)) {}

  Inbox& inbox_;
  const Options options_;
  mutable Mutex mutex_;
  std::map<const Child*, net::frames::Wishes> wishes_ LACUNA_GUARDED_BY(mutex_);
  std::unique_ptr<net::HttpServer> server_;  // Last, so that its handlers end first.
};

}  // namespace lacuna::host::stream
