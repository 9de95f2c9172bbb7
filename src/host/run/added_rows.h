// Makes up versions that have only the rows by which two real ones differ, for rows_since() and
// changes_since().
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <span>
#include <stop_token>
#include <string>
#include <tuple>
#include <unordered_map>
#include <vector>

#include "base/mutex.h"
#include "base/result.h"
#include "format/changes/changes.h"
#include "format/root.h"
#include "format/tree/page.h"
#include "host/freshness/heads.h"
#include "query/changes_name.h"
#include "query/source.h"

namespace lacuna::host {

// Thread-safe. The made-up pages live here, and reach neither the mirror nor another host.
class AddedRows {
 public:
  using PageLoader = std::function<Result<std::vector<format::PagePtr>>(std::span<const Digest>)>;
  using RootPtr = std::shared_ptr<const format::Root>;
  // How the query reads the table's metadata.
  struct Reader {
    PageLoader pages;
    std::function<Result<query::LoadedFooters>(const query::FooterRequest&)> footers;
    std::vector<Digest>& roots_used;  // gets the ids of the further roots that are read
  };

  AddedRows(Heads& heads, std::stop_token stop) : heads_(heads), stop_(std::move(stop)) {}

  // `later` with only the files that `earlier` lacks.
  Result<RootPtr> Between(const Pinned& earlier, const Pinned& later, const Reader& reader);
  // All the parts for two versions come of one comparison, since another might share the rows out
  // differently.
  Result<RootPtr> Changes(const Pinned& earlier, const Pinned& later, query::ChangesPart part,
                          const Reader& reader);
  // The pages with these ids: the made-up ones from here, and the others from `load`.
  Result<std::vector<format::PagePtr>> Pages(std::span<const Digest> ids, const PageLoader& load);

 private:
  // With `in_order`, corrected rows keep their places among the others.
  Result<RootPtr> MakeUp(format::Root root, std::vector<format::FileEntry> files, bool in_order,
                         format::PageSource& pages);

  Heads& heads_;
  const std::stop_token stop_;
  Mutex mutex_;
  std::unordered_map<Digest, format::PagePtr> made_up_ LACUNA_GUARDED_BY(mutex_);
  // By the two roots and `in_order`. Entries never change.
  std::map<std::tuple<Digest, Digest, bool>, format::VersionChanges> changes_
      LACUNA_GUARDED_BY(mutex_);
};

}  // namespace lacuna::host
