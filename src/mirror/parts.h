// The mirror's parts, each of which uses only those above it.
#pragma once

#include <atomic>
#include <cstdint>
#include <memory>

#include "base/file.h"
#include "mirror/floor.h"
#include "mirror/store/file_set.h"
#include "mirror/store/heat.h"
#include "mirror/store/ledger.h"
#include "mirror/store/page_store.h"
#include "mirror/store/presence.h"
#include "mirror/store/sparse_file.h"
#include "mirror/types.h"
#include "mirror/upkeep/budget.h"
#include "mirror/upkeep/evictor.h"
#include "mirror/upkeep/janitor.h"
#include "mirror/upkeep/survey.h"

namespace lacuna::mirror {

// What Mirror::Open has opened by the time that nothing more can fail.
struct OpenFolder {
  std::unique_ptr<File> lock;
  std::unique_ptr<Floor> floor;
  std::unique_ptr<Presence> presence;
  uint64_t budget_bytes = 0;
};

struct Parts {
  Parts(FileSystem& file_system, Options given, OpenFolder opened);

  const Options options;
  const OpenFolder folder;
  Presence& presence;
  Disk disk;
  HeatClock clock;
  FileSet files;
  PageStore pages;
  Ledger ledger;
  Evictor evictor;
  Survey survey;
  Budget budget;
  Janitor janitor;

  std::atomic<uint64_t> fills_begun = 0;
  std::atomic<uint64_t> carried_chunks = 0;
  std::atomic<uint64_t> carried_bytes = 0;
};

}  // namespace lacuna::mirror
