// One table, as the origins have it. All that it returns has been checked against its hash.
#pragma once

#include <atomic>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <unordered_map>
#include <vector>

#include "base/mutex.h"
#include "base/result.h"
#include "format/footer.h"
#include "format/root.h"
#include "format/tree/page.h"
#include "net/tier.h"

namespace lacuna::publish {

struct Snapshot {
  net::Version version;
  format::Root root;
};

// Thread-safe.
class Table : public format::PageSource {
 public:
  // `name` has passed CheckTableName, and `tier` outlives this.
  Table(net::Tier& tier, std::string name, std::string publisher)
      : tier_(tier), name_(std::move(name)), publisher_(std::move(publisher)) {}

  net::Tier& tier() const { return tier_; }
  const std::string& name() const { return name_; }
  // The name in this process's certificate.
  const std::string& publisher() const { return publisher_; }

  // Empty if there is no such table yet, or it has been dropped.
  Result<std::optional<Snapshot>> Head();
  // If the last Head() found the table dropped, its last version.
  std::optional<net::Version> dropped() const;
  // `version` is a token, TABLE@NUMBER or NUMBER, or is empty for the latest.
  Result<net::Version> Resolve(std::string_view version);
  // Fails with kStale if the version has expired.
  Result<Snapshot> Open(std::string_view version);
  Result<Snapshot> Open(const net::Version& version);
  // From now on, opening that version gives this. For one that has lost pages.
  void StandIn(Snapshot snapshot);
  // Whether the error may be that of reading a version which was the latest when this last asked,
  // and has expired since. The work should then start again from the new head.
  bool IsHeadFreed(const Error& error);
  // Does so. `work` gives a Result, and must have committed nothing if it fails.
  template <typename Work>
  auto OnLiveHead(const Work& work) {
    constexpr int kAttemptsMax = 8;
    for (int attempt = 1;; ++attempt) {
      auto result = work();
      if (result.ok() || attempt == kAttemptsMax || !IsHeadFreed(result.error())) return result;
    }
  }
  // The roots of versions that have not expired.
  Result<std::vector<format::Root>> Roots(std::span<const format::Token> tokens);

  Result<std::vector<format::PagePtr>> Load(std::span<const Digest> ids) override;
  virtual Result<std::vector<format::FooterPtr>> Footers(std::span<const format::FileEntry> files);

  // Gives `sink` each chunk of these files that has any bytes, in no fixed order.
  using ChunkSink = std::function<Status(size_t file, const format::VerifiedChunk& chunk)>;
  Status ReadChunks(std::span<const format::FooterPtr> files, const ChunkSink& sink);

 private:
  Result<net::HeadReply> Latest();

  net::Tier& tier_;
  const std::string name_;
  const std::string publisher_;
  std::atomic<uint64_t> last_head_ = 0;
  mutable Mutex mutex_;
  std::optional<net::Version> dropped_ LACUNA_GUARDED_BY(mutex_);
  std::optional<Snapshot> stand_in_ LACUNA_GUARDED_BY(mutex_);
  std::unordered_map<Digest, format::PagePtr> pages_ LACUNA_GUARDED_BY(mutex_);
  size_t page_bytes_ LACUNA_GUARDED_BY(mutex_) = 0;
};

}  // namespace lacuna::publish
