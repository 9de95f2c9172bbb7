// The mirror's parts, each of which uses only those above it.
#pragma once

#include <atomic>
#include <cstdint>
#include <memory>

#include "base/file.h"
#include "mirror/budget.h"
#include "mirror/evictor.h"
#include "mirror/file_set.h"
#include "mirror/floor.h"
#include "mirror/heat.h"
#include "mirror/janitor.h"
#include "mirror/ledger.h"
#include "mirror/page_store.h"
#include "mirror/presence.h"
#include "mirror/sparse_file.h"
#include "mirror/survey.h"
#include "mirror/types.h"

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
