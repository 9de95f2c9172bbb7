#pragma once

#include <CLI/CLI.hpp>

#include "origin/bucket_options.h"

namespace lacuna::cli {

// Of `lacuna origin`.
void AddBucketSettings(CLI::App& command, origin::BucketOptions& options);

}  // namespace lacuna::cli
