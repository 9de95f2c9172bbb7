// The mirror's parts, each of which uses only those above it.
//
// Locks are taken in this order. Those in brackets are held only to change memory, and nothing is
// taken under them but a later one in brackets.
//   1. Tenancy::Seat::take_mutex_, Errands::running_mutex_, FillAdmission::commit_mutex_
//   2. Janitor::scan_mutex_, then Survey::mutex_, which is held over the network
//   3. PinnedCopy::mutex_, then Budget::turn_mutex_
//   4. Recorder::repair_mutex_, PinStore::change_mutex_
//   5. Recorder::reclaim_mutex_, Recorder::transaction_mutex_, Recorder::moves_mutex_, then
//      FileSet::load_mutexes_
//   6. SparseFile::sync_mutex_, then SparseFile::layout_mutex_, Segment::layout_mutex_, then
//      Segment::sync_mutex_ or Segment::free_mutex_
//   7. Presence::index_mutex_, Presence::mutex_, then Presence::reader_mutex_, which are held over
//      the database's calls
//   8. [Tenancy::mutex_], [FileSet::mutex_], [SparseFile::mutex_], then all others
#pragma once

#include <spdlog/spdlog.h>

#include <atomic>
#include <cstdint>
#include <memory>
#include <type_traits>
#include <utility>

#include "base/file.h"
#include "mirror/floor.h"
#include "mirror/store/derived_file.h"
#include "mirror/store/file_set.h"
#include "mirror/store/heat.h"
#include "mirror/store/page_store.h"
#include "mirror/store/pin_store.h"
#include "mirror/store/pinned_copy.h"
#include "mirror/store/presence.h"
#include "mirror/store/recorder.h"
#include "mirror/store/segment_set.h"
#include "mirror/store/sparse_file.h"
#include "mirror/types.h"
#include "mirror/upkeep/budget.h"
#include "mirror/upkeep/errands.h"
#include "mirror/upkeep/evictor.h"
#include "mirror/upkeep/janitor.h"
#include "mirror/upkeep/survey.h"
#include "mirror/upkeep/tenancy.h"

namespace lacuna::mirror {

// What Mirror::Open has opened by the time that nothing more can fail.
struct OpenFolder {
  std::unique_ptr<File> lock;
  std::unique_ptr<Floor> floor;
  std::unique_ptr<Presence> presence;
  std::unique_ptr<PinStore> pins;
  uint64_t budget_bytes = 0;
};

struct Parts {
  Parts(FileSystem& file_system, Options given, OpenFolder opened);

  const Options options;
  const OpenFolder folder;
  Presence& presence;
  PinStore& pins;
  PinnedCopy pinned;
  Disk disk;
  DerivedFile derived;
  HeatClock clock;
  SegmentSet segments;
  FileSet files;
  PageStore pages;
  Recorder recorder;
  Evictor evictor;
  Survey survey;
  Budget budget;
  Tenancy tenancy;
  Janitor janitor;

  std::atomic<uint64_t> fills_begun = 0;
  std::atomic<uint64_t> carried_chunks = 0;
  std::atomic<uint64_t> carried_bytes = 0;

  Errands errands;  // They use all of the above.
};

// The pins work without it, as they must if the disk or the budget is full, and the janitor tries
// again.
inline void SavePinnedCopy(Parts& parts) {
  if (const Status saved =
          parts.pinned.Save(std::bind_front(&Budget::MakeRoomForPins, &parts.budget));
      !saved.ok())
    spdlog::warn("{}", saved.error().message);
}

// For lookups, to which a failure is the same as absence.
template <typename Action>
auto OrNothing(Parts& parts, const Action& action) {
  auto outcome = parts.recorder.Healing(action);
  using Value = std::remove_cvref_t<decltype(*outcome)>;
  if (outcome.ok()) return Value(std::move(*outcome));
  spdlog::warn("{}", outcome.error().message);
  return Value();
}

}  // namespace lacuna::mirror
