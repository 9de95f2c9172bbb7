// Serves a host to PostgreSQL's clients. docs/postgres.md is the manual.
#pragma once

#include <cstddef>
#include <functional>
#include <optional>
#include <stop_token>

#include "base/file.h"
#include "base/result.h"
#include "net/address.h"
#include "postgres/answer.h"
#include "postgres/login.h"

namespace lacuna::postgres {

struct ServerOptions {
  Path socket;
  std::optional<net::Address> listen;
  // For each client of `listen`, so that an edit of its files counts at once. Thread-safe.
  std::function<Result<Door>()> load_door;
  // Just that part of it, for each request of a client that came in by a password.
  std::function<Result<Passwords>()> load_passwords;
  size_t connections_max = 100;
  Settings settings;  // with which each session starts
  CallHost call_host;
};

// Returns after `stop`, once every session has ended and the socket is gone.
Status Serve(const ServerOptions& options, const std::stop_token& stop);

}  // namespace lacuna::postgres
