// The trail of a query: the versions, metadata and chunks that it asked its source for.
//
// Following it again has all the effects of the query but the scan. The heads are checked, the
// chunks are held and count as used, and the follower learns of them.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/bytes.h"
#include "base/mutex.h"
#include "host/worker/daemon.h"
#include "query/lookahead.h"
#include "query/reuse/store.h"
#include "query/source.h"

namespace lacuna::host {

// Passes every call on. Thread-safe.
class TrailingSource final : public query::Source, public query::Lookahead {
 public:
  explicit TrailingSource(query::Source& inner) : inner_(inner) {}

  // Empty if the query read no table, or did what a trail can't repeat.
  std::optional<std::string> Trail() const;
  // What its fills needed.
  query::Reused needed() const;

  Result<std::vector<std::string>> ListTables() override;
  Result<std::vector<std::shared_ptr<const format::Root>>> Resolve(
      std::span<const std::string> tables) override;
  Result<std::vector<format::PagePtr>> Pages(const std::string& table,
                                             std::span<const Digest> ids) override;
  Result<query::LoadedFooters> Footers(const query::FooterRequest& request) override;
  void AnnounceFooters(const query::FooterRequest& request) override {
    query::AnnounceFooters(inner_, request);
  }
  Result<std::unique_ptr<fill::Fill>> StartFill(std::vector<format::FileChunks> needs,
                                                std::stop_token stop) override;
  Result<uint64_t> MissingBytes(std::span<const format::FileChunks> needs) override {
    return inner_.MissingBytes(needs);
  }
  Result<std::vector<std::vector<uint32_t>>> Lacking(
      std::span<const format::FileChunks> needs) override;
  Status CheckSize(const query::ScanSize& size) override { return inner_.CheckSize(size); }
  Result<uint64_t> BeginSeries() override;
  void NoteJoinedScans(uint64_t count) override { inner_.NoteJoinedScans(count); }
  Result<bool> Defer(std::span<const format::FileChunks> needs) override {
    Use(Kind::kLacking, {});  // Its reply, too, depends on what is held.
    return inner_.Defer(needs);
  }
  Status Explain(std::span<const format::FileChunks> needs) override {
    return inner_.Explain(needs);
  }

 private:
  void Append(const ByteWriter& step, ByteWriter& steps) LACUNA_REQUIRES(mutex_);
  void Use(Kind call, const ByteWriter& body);
  void Lose();

  query::Source& inner_;
  mutable Mutex mutex_;
  ByteWriter versions_ LACUNA_GUARDED_BY(mutex_);
  ByteWriter uses_ LACUNA_GUARDED_BY(mutex_);
  query::Reused needed_ LACUNA_GUARDED_BY(mutex_);
  bool lost_ LACUNA_GUARDED_BY(mutex_) = false;
};

// Pins the trail's tables, and returns whether they are at the same versions.
Result<bool> HasSameVersions(std::string_view trail, query::Source& source);
// After that. Returns once the fills are durable, or false if the disk budget is now too small, or
// if fills that were chosen by what was held would now fetch. The daemon does it all, so that no
// footer need come to the worker.
Result<bool> FollowTrail(std::string_view trail, Daemon& daemon);

}  // namespace lacuna::host
