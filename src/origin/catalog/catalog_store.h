// The linearizable key-value store under the catalog: SQLite in a lone origin, etcd in a tier.
#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "net/address.h"
#include "net/tls/tls.h"

namespace lacuna::origin {

struct Entry {
  std::string key;
  std::string value;
};

// Names a stretch of time in which the store can't have been replaced or restored from a backup.
enum class Session : uint64_t { kNone = 0 };

// Thread-safe.
class CatalogStore {
 public:
  // etcd takes 128 operations in a transaction.
  static constexpr size_t kSwapEntriesMax = 100;

  struct Position {
    Session session = Session::kNone;
    int64_t revision = 0;  // Differs after any write.

    bool operator==(const Position&) const = default;
  };

  virtual ~CatalogStore() = default;

  // Sees every write that finished before the call. The only call that may start a new session.
  virtual Result<Position> Probe() = 0;
  // The entries from `from` up to `to`, in order. Fails if `session` has ended.
  virtual Result<std::vector<Entry>> Scan(Session session, std::string_view from,
                                          std::string_view to) = 0;
  // Writes all the entries, durably, if `session` has not ended and the first entry's key holds
  // `expected` (empty: nothing). Otherwise returns false. After an error it may have happened.
  virtual Result<bool> Swap(Session session, std::string_view expected,
                            const std::vector<Entry>& entries) = 0;
};

// Talks to etcd's JSON gateway. Nothing is dialled until the first Probe(), which tries
// members[first_member]; after a failure, or beside a call that is silent, the next is tried.
std::unique_ptr<CatalogStore> MakeEtcdStore(std::shared_ptr<net::TlsContext> tls,
                                            std::vector<net::Address> members, size_t first_member);

}  // namespace lacuna::origin
