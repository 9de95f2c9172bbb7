// Joining files in another process, the *decoder*. Publishers chose their bytes, so a process that
// has a key only moves those and checks their hashes and footers, as an origin does.
//
// The two share one unnamed file. It first has the inputs and the order, and then the outcome.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <span>

#include "base/result.h"
#include "publish/export.h"
#include "publish/head/table.h"
#include "publish/input/filter_upload.h"
#include "publish/workspace.h"

namespace lacuna::publish {

// Runs DecodeMerge on the open file `exchange`, in a process that may use only that and the empty
// folder `scratch`, and waits for its end. Thread-safe.
using DecoderRunner = std::function<Status(int exchange, const Path& scratch)>;

struct DecodedMerge {
  std::unique_ptr<File> exchange;  // The others read it.
  format::SealedFile joined;
  std::optional<MadeFilters> filters;
};

// JoinFiles and MakeFilters, by way of a decoder.
Result<DecodedMerge> JoinInDecoder(Table& table, const format::Root& root,
                                   std::span<const format::FileEntry> files,
                                   std::span<const format::FooterPtr> footers,
                                   const DecoderRunner& run, const Workspace& workspace);

// The decoder's side. A merge that fails is an outcome too, so this fails only if it can give none.
Status DecodeMerge(File& exchange, const Rewriter& rewrite, Workspace workspace);

}  // namespace lacuna::publish
