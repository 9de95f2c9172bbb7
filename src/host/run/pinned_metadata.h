// The roots, pages and footers that a fetch into a pin has used.
//
// A running query claims none of them, so they may be evicted before its pin is made, even by its
// own fills. Once the pin keeps them, this brings back any that are gone.
#pragma once

#include <memory>
#include <span>
#include <stop_token>
#include <string>
#include <vector>

#include "base/mutex.h"
#include "base/result.h"
#include "fill/filler.h"
#include "mirror/mirror.h"
#include "query/source.h"

namespace lacuna::host {

// Thread-safe.
class PinnedMetadata {
 public:
  void Note(std::shared_ptr<const format::Root> root);
  void Note(const std::string& table, std::span<const Digest> pages);
  void Note(const query::FooterRequest& request);

  // Afterwards the mirror has them all, but they are yet to be flushed. Fails as a fetch does.
  Status Restore(mirror::Mirror& mirror, fill::Filler& filler, const std::stop_token& stop) const;

 private:
  struct Pages {
    std::string table;
    std::vector<Digest> ids;
  };
  struct Footers {
    std::string table;
    std::vector<format::FileEntry> files;
    std::vector<std::string> columns;
  };

  mutable Mutex mutex_;
  std::vector<std::shared_ptr<const format::Root>> roots_ LACUNA_GUARDED_BY(mutex_);
  std::vector<Pages> pages_ LACUNA_GUARDED_BY(mutex_);
  std::vector<Footers> footers_ LACUNA_GUARDED_BY(mutex_);
};

}  // namespace lacuna::host
