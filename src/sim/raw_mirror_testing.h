// Reads a mirror's folder as docs/node-formats.md describes it, without the mirror's own code.
#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <span>

#include "base/file.h"
#include "base/hash.h"
#include "base/result.h"
#include "base/sqlite.h"
#include "format/format_testing.h"

namespace lacuna::sim {

struct RawMirror {
  // The hashes of the chunks whose bits are set, and the ids of footers, roots and pages. Also
  // the ProofName of each column whose part of a footer is stored or could be cut.
  std::set<Digest> held;
  // The blocks that those chunks and footers touch.
  uint64_t needed_bytes = 0;
};

Result<std::unique_ptr<Database>> OpenRawPresence(FileSystem& disk, const Path& folder);

// Fails unless every bit that is set, and every file's row, has the right bytes behind it.
Result<RawMirror> ReadRawMirror(FileSystem& disk, const Path& folder,
                                std::span<const format::TestFile> files);

}  // namespace lacuna::sim
