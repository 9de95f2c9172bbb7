// Which blobs versions need.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <unordered_map>
#include <unordered_set>
#include <vector>

#include "base/mutex.h"
#include "format/root.h"
#include "origin/replication/fetcher.h"

namespace lacuna::origin {

struct BlobHash {
  size_t operator()(const BlobId& blob) const noexcept { return blob.digest.Prefix(); }
};
using BlobSet = std::unordered_set<BlobId, BlobHash>;

// Thread-safe. It remembers what each root and page refers to (32 bytes a reference), so that
// each is read once.
class Graph {
 public:
  struct Closure {
    BlobSet blobs;
    bool complete = true;  // False if a root or page could not be read: more blobs are needed.
  };

  explicit Graph(Fetcher& fetcher) : fetcher_(fetcher) {}

  // Fails with kBlobsMissing, or with kCorrupt if it is not the root that `token` names.
  Result<format::Root> ReadRoot(const format::Token& token);

  // All that the versions need, their roots included. Forgets the table's other pages.
  Closure Reach(const std::string& table, const std::vector<Digest>& roots);

  // At least all that version `root` needs and its parent does not, reading only the pages in
  // which they differ. Fails with kBlobsMissing.
  Result<std::vector<BlobId>> Added(const std::string& table, const Digest& root,
                                    const std::optional<Digest>& parent);

 private:
  struct Links {
    int level = 0;  // A root's is above every page's.
    std::vector<Digest> pages;
    std::vector<Digest> files;
  };
  using LinksById = std::unordered_map<Digest, std::shared_ptr<const Links>>;
  struct Side;

  static std::shared_ptr<const Links> Parse(std::string bytes);
  // Leaves out what can't be read.
  LinksById Load(const std::string& table, const std::vector<Digest>& ids);
  void Expand(const std::string& table, const std::vector<Digest>& ids, Side& side);

  Fetcher& fetcher_;
  Mutex mutex_;
  std::map<std::string, LinksById> known_ LACUNA_GUARDED_BY(mutex_);  // By table.
};

}  // namespace lacuna::origin
