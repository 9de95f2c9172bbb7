// The user's lake, on disk or in S3. It is only ever read.
#pragma once

#include <condition_variable>
#include <cstddef>
#include <functional>
#include <memory>
#include <mutex>
#include <string>
#include <string_view>
#include <vector>

#include "base/file.h"
#include "base/mutex.h"
#include "base/result.h"
#include "publish/input/input_files.h"
#include "sync/store/object.h"
#include "sync/store/s3.h"

namespace lacuna::sync {

bool IsS3(std::string_view url);

// An address as a user or a table's metadata writes it (s3, s3a, s3n, file or a path), in the form
// of Object::url. Fails with kInvalid for any other scheme, and if it holds a password.
Result<std::string> NormalUrl(std::string_view text);

// A key may have what a file's name in a table may not: empty parts, dots alone and control
// characters. Any other is its own name.
std::string FileNameOfKey(std::string_view key);

// Thread-safe. Fails as S3 and FileSystem do. Nothing of the AWS SDK starts until S3 is needed.
class Store {
 public:
  Store(Path temp_dir, size_t jobs) : temp_dir_(std::move(temp_dir)), jobs_(jobs) {}

  size_t jobs() const { return jobs_; }

  // The files, in order of name. An absent folder has none.
  Result<std::vector<Object>> List(const ListRequest& request);
  Result<Object> Stat(const std::string& url);
  // An object in S3 is downloaded into a file that has no name. Such files take 4 GiB in all, or
  // one takes more alone: a call waits for its room, so a thread may hold only one at a time.
  Result<publish::FetchedFile> Fetch(const Object& object);
  // Both fail with kInvalid (bad_source) at what is too large to be metadata: a file for the first,
  // and a line for the second.
  Result<std::string> Read(const Object& object);
  Status ForEachLine(const Object& object, const std::function<void(std::string_view)>& take);
  // Only those bytes are downloaded. Fails with kInvalid (bad_source) if they pass its end.
  Result<std::string> ReadRange(const Object& object, uint64_t offset, uint64_t length);
  // Waits for that much of Fetch's room, and holds it until the result is destroyed.
  std::shared_ptr<void> Reserve(uint64_t bytes);

 private:
  const S3& s3();

  const Path temp_dir_;
  const size_t jobs_;
  std::once_flag s3_made_;
  std::unique_ptr<S3> s3_;
  Mutex mutex_;
  std::condition_variable released_;
  uint64_t reserved_bytes_ LACUNA_GUARDED_BY(mutex_) = 0;
};

}  // namespace lacuna::sync
