#include "host/worker/trail.h"

#include <utility>

#include "host/worker/protocol.h"
#include "query/reuse/key.h"

namespace lacuna::host {
namespace {

// Following a longer one would keep too many footers in memory.
constexpr size_t kTrailBytesMax = size_t{1} << 20;

Digest KeyOf(std::span<const std::shared_ptr<const format::Root>> roots) {
  query::KeyWriter key;
  for (const auto& root : roots) key.Add(query::KeyPart::kVersion, root->Encode());
  return key.Finish();
}

}  // namespace

std::optional<std::string> TrailingSource::Trail() const {
  const MutexLock lock(mutex_);
  if (lost_ || versions_.size() == 0) return std::nullopt;
  ByteWriter out;
  out.String(versions_.view());
  out.Raw(uses_.view());
  return out.Take();
}

query::Reused TrailingSource::needed() const {
  const MutexLock lock(mutex_);
  return needed_;
}

void TrailingSource::Append(const ByteWriter& step, ByteWriter& steps) {
  lost_ = lost_ || steps.size() + step.size() > kTrailBytesMax;
  if (!lost_) steps.Raw(step.view());
}

void TrailingSource::Use(Kind call, const ByteWriter& body) {
  ByteWriter step;
  step.U8(static_cast<uint8_t>(call));
  step.String(body.view());
  const MutexLock lock(mutex_);
  Append(step, uses_);
}

void TrailingSource::Lose() {
  const MutexLock lock(mutex_);
  lost_ = true;
}

Result<std::vector<std::string>> TrailingSource::ListTables() {
  Lose();
  return inner_.ListTables();
}

Result<std::vector<std::vector<uint32_t>>> TrailingSource::Lacking(
    std::span<const format::FileChunks> needs) {
  Use(Kind::kLacking, {});
  return inner_.Lacking(needs);
}

Result<uint64_t> TrailingSource::BeginSeries() {
  Lose();
  return inner_.BeginSeries();
}

Result<std::vector<std::shared_ptr<const format::Root>>> TrailingSource::Resolve(
    std::span<const std::string> tables) {
  auto roots = inner_.Resolve(tables);
  if (!roots.ok()) {
    Lose();
    return roots;
  }
  ByteWriter step;
  WriteTexts(tables, step);
  step.Hash(KeyOf(*roots));
  const MutexLock lock(mutex_);
  Append(step, versions_);
  return roots;
}

Result<std::vector<format::PagePtr>> TrailingSource::Pages(const std::string& table,
                                                           std::span<const Digest> ids) {
  ByteWriter step;
  step.String(table);
  step.Varint(ids.size());
  for (const Digest& id : ids) {
    step.Hash(id);
    step.U8(static_cast<uint8_t>(Supply::kCached));
  }
  Use(Kind::kPages, step);
  return inner_.Pages(table, ids);
}

Result<query::LoadedFooters> TrailingSource::Footers(const query::FooterRequest& request) {
  ByteWriter step;
  step.String(request.table);
  WriteTexts(request.columns, step);
  step.U8(request.sample ? 1 : 0);
  WriteFiles(request.files, step);
  Use(Kind::kFooters, step);
  auto footers = inner_.Footers(request);
  if (!footers.ok()) Lose();
  return footers;
}

Result<std::unique_ptr<fill::Fill>> TrailingSource::StartFill(std::vector<format::FileChunks> needs,
                                                              std::stop_token stop) {
  ByteWriter step;
  WriteNeeds(needs, step);
  Use(Kind::kStartFill, step);
  {
    const MutexLock lock(mutex_);
    for (const auto& [table, footer, chunks] : needs) {
      uint32_t last = UINT32_MAX;
      for (const uint32_t chunk : chunks) {
        const uint32_t row_group = chunk / footer->leaf_count();
        needed_.row_groups += std::exchange(last, row_group) != row_group ? 1 : 0;
        needed_.bytes += footer->chunk_range(chunk).length;
      }
    }
  }
  return inner_.StartFill(std::move(needs), std::move(stop));
}

Result<bool> HasSameVersions(std::string_view trail, query::Source& source) {
  for (ByteReader in(ByteReader(trail).String()); !in.rest().empty();) {
    LACUNA_ASSIGN(const auto roots, source.Resolve(ReadTexts(in)));
    if (KeyOf(roots) != in.Hash()) return false;
  }
  return true;
}

Result<bool> FollowTrail(std::string_view trail, Daemon& daemon) {
  ByteReader in(trail);
  in.String();
  const Result<std::string> reply = daemon.Call(Kind::kRepeat, in.rest());
  if (!reply.ok() && reply.error().reason != Reason::kOverBudget) return reply.error();
  return reply.ok() && !reply->empty();
}

}  // namespace lacuna::host
