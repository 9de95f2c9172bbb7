// What the publisher's commands take from the program that runs them.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "base/file.h"
#include "base/result.h"
#include "format/byte_source.h"
#include "format/filter_writer.h"
#include "format/rows/evaluator.h"
#include "format/seal.h"

namespace lacuna::publish {

// The functions may be called from several threads at once.
struct Workspace {
  // Decodes a whole file with the engine: see query/inspect/inspect.h.
  std::function<Result<format::FileFacts>(const format::ByteSource&, size_t threads_max,
                                          std::span<const format::FileColumn> sealed)>
      inspect;
  // Fails unless hosts can query a table with these columns: see query/inspect/bind.h.
  std::function<Status(std::span<const format::Column>)> bind;
  // See query/inspect/blooms.h. Without it, files get no filters.
  std::function<Result<std::vector<format::ColumnBlooms>>(
      const format::SealedFile&, size_t threads_max, const format::KeepBytes&)>
      make_blooms;
  std::shared_ptr<format::Evaluator> evaluator;
  std::function<void(uint64_t done_bytes, uint64_t total_bytes)> progress = [](uint64_t, uint64_t) {
  };
  // Something that the user should know, though nothing has failed.
  std::function<void(const std::string&)> note = [](const std::string&) {};
  size_t jobs = 1;           // files in hand at once
  Path state_dir;            // for local_state.h; one for each tier
  Path temp_dir;             // for the files that a command makes
  uint64_t sort_memory = 0;  // bytes, for all the rows that are being moved at once
};

}  // namespace lacuna::publish
