// The flags that hand a process over to a test. They come before the command, as in
// `lacuna --test-controls=DIR origin`, and are neither config keys nor in the help.
//
//   --test-controls=DIR  takes a test's calls on the Unix socket DIR/PID, which only this user can
//                        reach. harness/controls.py makes the calls.
//   --test-clock=RATE    starts base/test_clock.h at that rate. Without it, no call moves time.
#pragma once

#include <CLI/CLI.hpp>
#include <string>
#include <vector>

namespace lacuna::cli {

void AddTestFlags(CLI::App& app);

// Those that this process was given, for `cluster up` to pass on to its origins and hosts.
const std::vector<std::string>& GivenTestFlags();

}  // namespace lacuna::cli
