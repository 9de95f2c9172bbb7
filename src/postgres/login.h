// A connection's first messages, up to the point where it may query.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <string_view>

#include "base/result.h"
#include "postgres/connection.h"
#include "postgres/settings.h"

namespace lacuna::postgres {

using Passwords = std::map<std::string, std::string>;  // by user

// What a client over TCP must get past: TLS, and then a certificate or a password.
struct Door {
  TlsServer tls;
  Passwords passwords;
};

// One USER:PASSWORD a line. Errors quote no password.
Result<Passwords> ParsePasswords(std::string_view text);

struct Login {
  // If it is set, the client came only to cancel the query of the session with this key.
  std::optional<std::string> cancel_key;
  Settings settings;
};

// `door` is null for the Unix socket, whose permissions have already decided.
Result<Login> LogIn(Connection& connection, const Door* door, const Settings& settings);

}  // namespace lacuna::postgres
