// The process that decodes the files of one live merge. See publish/merge/decoder.h.
#pragma once

#include <string_view>

#include "base/file.h"
#include "base/result.h"

namespace lacuna::cli {

inline constexpr std::string_view kDecoderFlag = "--merge-decoder";

// A publish::DecoderRunner. The program starts afresh, so it has none of the caller's memory, nor
// its environment, where a bucket's keys may be.
Status DecodeInChild(int exchange, const Path& scratch);

// The child's whole life. It is confined as a host's workers are, before it reads a byte.
[[noreturn]] void RunDecoder(const Path& scratch);

}  // namespace lacuna::cli
