// The rows that a host's queries keep reading in some files, to be found again after a rewrite.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "host/follow/predictor.h"
#include "mirror/mirror.h"

namespace lacuna::host::follow {

// A file of a later version, or one that is staged for it.
struct NewFile {
  format::FileEntry entry;
  format::FooterPtr footer;
};

class HotRows {
 public:
  // The files are of the predictor's version. Of the entries it needs only `id` and `written_at`.
  HotRows(mirror::Mirror& mirror, const Predictor& predictor,
          std::span<const format::FileEntry> old_files);

  bool empty() const { return chunks_.empty(); }
  // `root` describes the new files. Its columns go by name, since --replace-all makes them anew.
  bool MayBeIn(const format::Root& root, const format::FileEntry& file) const;
  // For each leaf that is hot, what its queries filter on.
  const Forecast& columns() const { return filters_; }
  // The chunks that equal hot ones, and for the other hot ones those of the same column that
  // overlap them in time. Over all calls, it gives no more than a few dozen times what is hot.
  std::vector<format::FileChunks> FindIn(const format::Root& root, std::span<const NewFile> files);

 private:
  struct HotChunk {
    Leaf leaf;
    Digest sha256;
    format::Bounds times;
  };

  std::string time_column_;
  std::vector<HotChunk> chunks_;
  Forecast filters_;
  Region times_;
  uint64_t bytes_left_ = 0;
};

uint64_t BytesOf(std::span<const format::FileChunks> needs);

}  // namespace lacuna::host::follow
