// Refusals for want of a grant.
#pragma once

#include <string_view>

#include "base/result.h"
#include "net/tls/identity.h"

namespace lacuna::origin {

inline Error NoGrant(const net::Identity& client, std::string_view doing, std::string_view table) {
  return Fail(Code::kDenied, Reason::kNoGrant,
              "the certificate of {} {} does not allow {} table {:.200}; ask for one that does",
              net::RoleName(client.role), client.name, doing, table);
}

inline Status CheckMayRead(const net::Identity& client, std::string_view table) {
  return client.MayRead(table) ? Status() : NoGrant(client, "reading", table);
}

inline Status CheckMayPublish(const net::Identity& client, std::string_view table) {
  return client.MayPublish(table) ? Status() : NoGrant(client, "publishing to", table);
}

// An origin uploads the files that it merges for a live table, and sends those merges as appends.
inline Status CheckMayUpload(const net::Identity& client, std::string_view table) {
  return client.role == net::Role::kOrigin ? Status() : CheckMayPublish(client, table);
}

}  // namespace lacuna::origin
