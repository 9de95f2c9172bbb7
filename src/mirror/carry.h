// Finds held copies of the chunks that a file lacks.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/result.h"
#include "mirror/store/file_set.h"
#include "mirror/store/presence.h"
#include "mirror/store/sparse_file.h"

namespace lacuna::mirror {

// A held chunk with the hash of one that is wanted.
struct Donor {
  uint32_t wanted = 0;  // the chunk that it can supply
  Claim claim;          // on the held chunk alone
  // Its row group is the wanted one's, as after a compaction. Otherwise the two are equal by
  // chance, as constant columns are, and both belong to the same version.
  bool same_rows = false;

  const SparseFilePtr& file() const { return claim.file(); }
  uint32_t index() const { return claim.indexes().front(); }
};

// The file at `place`, if a chunk with this hash is readable there. Otherwise null.
Result<SparseFilePtr> ConfirmPlace(FileSet& files, const Place& place, const Digest& sha256);

// Sources for as many of the `holes` of `file`, which ascend, as have one.
Result<std::vector<Donor>> FindDonors(Presence& presence, FileSet& files, SparseFile& file,
                                      std::span<const uint32_t> holes);

}  // namespace lacuna::mirror
