// Writing to S3. Backups and origins do.
#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "base/file.h"
#include "base/result.h"
#include "sync/store/object.h"
#include "sync/store/turns.h"

namespace lacuna::sync {

class S3Link;

// Thread-safe, and fails as S3 does. An object appears whole or not at all, and the server checks
// each request's bytes against their MD5.
class S3Writer {
 public:
  explicit S3Writer(const S3Patience& patience = {});
  ~S3Writer();

  // Returns the object's tag. With `over`, it fails with kConflict unless the object has that tag,
  // or, if that is empty, does not exist.
  Result<std::string> Put(const std::string& url, std::string_view bytes,
                          const std::optional<std::string>& over = {}) const;
  Status Upload(const std::string& url, const File& file, uint64_t size) const;
  // It may already be absent. Returns how many times the request was sent.
  Result<unsigned> Remove(const std::string& url) const;
  // As S3::Shutdown().
  void Shutdown();

 private:
  Status UploadParts(const std::string& url, const std::string& upload_id, const File& file,
                     uint64_t size) const;

  std::unique_ptr<S3Link> link_;
  mutable Turns turns_;
  mutable std::atomic<uint64_t> uploads_ = 0;
};

}  // namespace lacuna::sync
