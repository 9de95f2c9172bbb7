// The one seam to the bucket, so that the same code runs over a simulated one.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/file.h"
#include "base/result.h"

namespace lacuna::origin {

struct ListedObject {
  std::string url;
  uint64_t size = 0;
  std::string tag;  // It changes with the bytes.
};

// Thread-safe. Calls block, for seconds at most while the server is silent. A change that fails may
// still take effect, at any later time. kUnavailable means that the server is down, and
// kOverloaded that it throttles a read or a listing, which it may do for some objects only.
class ObjectStore {
 public:
  virtual ~ObjectStore() = default;

  // The object appears whole or not at all.
  virtual Status Put(const std::string& url, const File& file, uint64_t size) = 0;
  virtual Status PutEmpty(const std::string& url) = 0;
  // Fails with kCorrupt if the object is absent, is archived, or has another size than `size`. The
  // message then only says which, as in "is missing". Fails with kIo if this object keeps failing
  // while others are read.
  virtual Result<std::string> Read(const std::string& url, uint64_t size, uint64_t offset,
                                   uint64_t length) = 0;
  // It shows every change that was confirmed before the call, at any depth. `folder` has no final
  // '/'.
  virtual Result<std::vector<ListedObject>> List(const std::string& folder) = 0;
  // It may already be absent.
  virtual Status Remove(const std::string& url) = 0;
  // Makes calls end soon, and later ones fail.
  virtual void Shutdown() = 0;
};

}  // namespace lacuna::origin
