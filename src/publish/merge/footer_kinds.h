// Telling apart files that have the same columns, but whose writers recorded different things.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>

#include "base/hash.h"
#include "base/mutex.h"
#include "format/footer.h"
#include "mend/metadata.h"

namespace lacuna::publish {

// Thread-safe.
class FooterKinds {
 public:
  explicit FooterKinds(std::span<const std::string> ignored_keys) : ignored_keys_(ignored_keys) {}

  // From the file's CompatibilityKey, a key that is equal only if its metadata is the same too.
  Digest Refine(const Digest& compatibility_key, const format::Footer& footer);
  // Nothing, unless metadata has kept some files apart.
  std::optional<std::string> Note() const;

 private:
  const std::span<const std::string> ignored_keys_;
  mutable Mutex mutex_;
  // By compatibility key: the hash of each value, in the first such file.
  std::map<Digest, mend::Entries> first_ LACUNA_GUARDED_BY(mutex_);
  std::set<std::string> differing_ LACUNA_GUARDED_BY(mutex_);
};

}  // namespace lacuna::publish
