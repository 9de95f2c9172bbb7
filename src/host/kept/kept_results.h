// Results that clients keep on the host under names, each for as long as its connection.
#pragma once

#include <sys/types.h>

#include <cstddef>
#include <cstdint>
#include <map>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/mutex.h"
#include "base/result.h"
#include "host/json.h"
#include "host/wire/request_memory.h"

namespace lacuna::host {

inline constexpr size_t kConnectionsMax = 64;  // Each has a thread.

struct KeptResult {
  std::string stream;  // Arrow IPC
  Json versions;       // as its answer named them
  std::vector<std::shared_ptr<void>> memory;
};
// By name, in lower case. Null stands for one that the client has kept, but on another connection.
using KeptByName = std::map<std::string, std::shared_ptr<const KeptResult>>;

// Those whose names are words of `texts`, or all if those can compute a name.
KeptByName MentionedIn(std::span<const std::string_view> texts, const KeptByName& kept);
// Adds the versions that they came from to those of an answer. Fails if that has read a table whose
// name should mean a lost result.
Status NameVersionsOf(const KeptByName& kept, Json& versions);
Error LostResult(std::string_view name);

// Thread-safe.
class KeptResults {
 public:
  struct Connection {
    uid_t user = 0;
    std::string id;

    auto operator<=>(const Connection&) const = default;
  };

  explicit KeptResults(uint64_t bytes_max) : memory_(bytes_max) {}

  Result<Connection> Open(uid_t user);
  void Close(const Connection& connection);

  // Fails if all results together would pass the limit.
  Status Append(KeptResult& result, std::string_view bytes);

  // These fail if the connection has ended. Running queries keep what they were given.
  Result<KeptByName> Of(const Connection& connection);
  Status Put(const Connection& connection, const std::string& name, KeptResult result);
  Status Forget(const Connection& connection, const std::string& name);

 private:
  Result<KeptByName*> FindLocked(const Connection& connection) LACUNA_REQUIRES(mutex_);

  RequestMemory memory_;
  Mutex mutex_;
  std::map<Connection, KeptByName> connections_ LACUNA_GUARDED_BY(mutex_);
};

}  // namespace lacuna::host
