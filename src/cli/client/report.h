// Printing the host's replies.
#pragma once

#include <functional>
#include <iostream>
#include <string>

#include "base/result.h"
#include "base/text.h"
#include "cli/client/host_link.h"

namespace lacuna::cli {

inline std::string SizeAt(const Json& object, const char* key) {
  return FormatSize(object.at(key).get<uint64_t>());
}

inline uint64_t CountAt(const Json& object, const char* key) {
  return object.at(key).get<uint64_t>();
}

inline std::string TextAt(const Json& object, const char* key) {
  return Printable(object.at(key).get<std::string>());
}

inline std::string SecondsAt(const Json& object, const char* key) {
  const std::chrono::duration<double> seconds(object.at(key).get<double>());
  return FormatDuration(std::chrono::duration_cast<Duration>(seconds));
}

// A command that makes one call and prints its reply, as JSON with --json.
struct Reporter {
  HostLink link;
  bool json = false;

  void AddOptions(CLI::App& command) {
    command.add_flag("--json", json, "Print JSON");
    link.AddSettings(command);
  }

  Status Run(std::string_view call, const Json& request,
             const std::function<std::string(const Json&)>& describe,
             const std::string& progress_label = "") const {
    ReplyHandlers handlers{.progress_label = progress_label};
    if (json)
      handlers.on_failure = [](const Json& failure) { std::cout << host::Dump(failure) << '\n'; };
    LACUNA_ASSIGN(const Json reply, link.Call(call, request, handlers));
    std::cout << (json ? host::Dump(reply, 2) + '\n' : describe(reply));
    return {};
  }
};

}  // namespace lacuna::cli
