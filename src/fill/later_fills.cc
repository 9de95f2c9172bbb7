#include "fill/later_fills.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>
#include <vector>

#include "base/clock.h"
#include "format/excerpt.h"

namespace lacuna::fill {
namespace {

// A fill is held whole or not at all, so this is also the most that a restart loses.
constexpr size_t kFilesPerFillMax = 512;
constexpr uint64_t kFillBytesSoft = uint64_t{256} << 20U;
constexpr Duration kPauseFirst = std::chrono::milliseconds(250);
constexpr Duration kPauseMax = std::chrono::seconds(10);

bool MayPass(const Error& error) {
  return error.reason == Reason::kOriginsUnreachable || error.reason == Reason::kHoldersDown ||
         error.reason == Reason::kOverloaded || error.reason == Reason::kTimeout ||
         error.reason == Reason::kBucketUnreachable;
}

void Log(std::string_view what, const Status& status) {
  if (!status.ok()) spdlog::info("{}: {}", what, status.error().message);
}

}  // namespace

LaterFills::LaterFills(FileSystem& file_system, Path backlog, mirror::Mirror& mirror,
                       Filler& filler)
    : mirror_(mirror), filler_(filler), backlog_(file_system, std::move(backlog)) {
  if (chunks_left() > 0) Wake();
}

void LaterFills::Note(std::span<const format::FileChunks> needs, Wish& wish) const {
  const std::vector<format::FileChunks> unheld = mirror_.Unheld(needs);
  wish.lacking_bytes += mirror_.Examine(unheld).lacking.bytes;
  mirror::Backlog::Merge(unheld, wish.chunks);
}

void LaterFills::Add(const Wish& wish) {
  Log("can't save the list of chunks to fetch later", backlog_.Add(wish.chunks));
  Wake();
}

void LaterFills::Wake() {
  if (queued_.exchange(true)) return;
  runner_.Run([this] {
    queued_ = false;
    Run();
  });
}

void LaterFills::Run() {
  for (Duration pause = kPauseFirst; !stop_.stop_requested();) {
    mirror::Backlog::Chunks batch = backlog_.First(kFilesPerFillMax);
    if (batch.empty()) return;
    const Status fetched = Fetch(batch);
    if (stop_.stop_requested()) return;
    if (!fetched.ok() && MayPass(fetched.error())) {
      SleepFor(Jitter(std::exchange(pause, std::min(2 * pause, kPauseMax))), stop_.get_token());
      continue;
    }
    pause = kPauseFirst;
    Log("gave up fetching a column whose filter was proven", fetched);
    Log("can't save the list of chunks to fetch later", backlog_.Remove(batch));
  }
}

Status LaterFills::Fetch(mirror::Backlog::Chunks& batch) {
  std::vector<format::FileChunks> needs;
  auto next = batch.begin();
  for (uint64_t bytes = 0; next != batch.end() && bytes < kFillBytesSoft; ++next) {
    const auto& [file, chunks] = *next;
    format::FooterPtr footer = mirror_.GetExcerpt(file.table, file.id, {});
    if (footer && !format::CoversChunks(*footer, chunks)) {
      footer = mirror_.GetFooter(file.table, file.id);
    }
    // A file that has been evicted meanwhile is of no use offline, with or without these chunks.
    if (!footer || !format::CoversChunks(*footer, chunks)) continue;
    needs.push_back({file.table, footer, chunks});
    for (const uint32_t index : chunks) bytes += footer->chunk_range(index).length;
  }
  batch.erase(next, batch.end());
  if (needs.empty()) return {};
  LACUNA_ASSIGN(const auto fill,
                filler_.Start(std::move(needs), stop_.get_token(), {mirror::Purpose::kAhead}));
  return fill->Finish();
}

}  // namespace lacuna::fill
