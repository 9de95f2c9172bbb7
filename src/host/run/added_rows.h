// Makes up versions that have only the rows added between two real ones, for rows_since().
#pragma once

#include <functional>
#include <memory>
#include <span>
#include <stop_token>
#include <string>
#include <unordered_map>
#include <vector>

#include "base/mutex.h"
#include "base/result.h"
#include "format/root.h"
#include "format/tree/page.h"
#include "host/freshness/heads.h"

namespace lacuna::host {

// Thread-safe. The made-up pages live here, and reach neither the mirror nor another host.
class AddedRows {
 public:
  using PageLoader = std::function<Result<std::vector<format::PagePtr>>(std::span<const Digest>)>;

  AddedRows(Heads& heads, std::stop_token stop) : heads_(heads), stop_(std::move(stop)) {}

  // `later` with only the files that `earlier` lacks. Adds the ids of the further roots that it
  // reads to `roots_used`.
  Result<std::shared_ptr<const format::Root>> Between(const Pinned& earlier, const Pinned& later,
                                                      const PageLoader& load,
                                                      std::vector<Digest>& roots_used);
  // The pages with these ids: the made-up ones from here, and the others from `load`.
  Result<std::vector<format::PagePtr>> Pages(std::span<const Digest> ids, const PageLoader& load);

 private:
  Heads& heads_;
  const std::stop_token stop_;
  Mutex mutex_;
  std::unordered_map<Digest, format::PagePtr> made_up_ LACUNA_GUARDED_BY(mutex_);
};

}  // namespace lacuna::host
