#include "host/reuse/shelf_saver.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>
#include <string>
#include <utility>

#include "base/build_id.h"
#include "base/clock.h"

namespace lacuna::host {
namespace {

// It is read at startup, and is in memory while it is written.
constexpr uint64_t kFileBytesMax = uint64_t{128} << 20;
// A crash loses what was computed in the pause, which grows with the file.
constexpr Duration kPauseMin = std::chrono::seconds(10);
constexpr uint64_t kBytesWrittenPerSecond = uint64_t{256} << 10;

}  // namespace

ShelfSaver::ShelfSaver(Shelf& shelf, mirror::Mirror& mirror)
    : shelf_(shelf), mirror_(mirror), build_(BuildId()) {
  const uint64_t epoch = mirror_.derived().epoch();
  std::vector<ShelfEntry> entries = DecodeShelf(mirror_.derived().Read(kFileBytesMax), build_);
  std::ranges::reverse(entries);
  for (ShelfEntry& entry : entries) shelf_.Keep(std::move(entry), epoch);
  // Another build's file is of no use, and so is replaced even if nothing is computed.
  saved_keeps_ = entries.empty() ? UINT64_MAX : shelf_.keeps();
  thread_ = std::jthread([this](const std::stop_token& stop) { Run(stop); });
}

ShelfSaver::~ShelfSaver() {
  thread_ = {};
  SaveIfChanged();
}

void ShelfSaver::Run(const std::stop_token& stop) {
  for (uint64_t bytes = 0;
       SleepFor(kPauseMin + std::chrono::seconds(bytes / kBytesWrittenPerSecond), stop);) {
    bytes = SaveIfChanged();
  }
}

uint64_t ShelfSaver::SaveIfChanged() {
  const uint64_t keeps = shelf_.keeps();
  if (std::exchange(saved_keeps_, keeps) == keeps) return 0;
  const uint64_t epoch = mirror_.derived().epoch();
  const uint64_t room = std::min(mirror_.RoomForDerived(), kFileBytesMax);
  const std::string bytes = EncodeShelf(shelf_.Newest(epoch, room), build_, room);
  if (const Status saved = mirror_.derived().Write(bytes, epoch); !saved.ok()) {
    spdlog::info("saving partials: {}", saved.error().message);
  }
  return bytes.size();
}

}  // namespace lacuna::host
