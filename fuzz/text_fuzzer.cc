// What people type: the list of machines, sizes and times.
#include <algorithm>

#include "base/file.h"
#include "base/text.h"
#include "cli/plan/machine_list.h"
#include "fuzzer.h"

void lacuna::Fuzz(std::string_view input) {
  std::ignore = ParseSize(input);
  std::ignore = ParseDuration(input);
  LACUNA_CHECK(std::ranges::none_of(Printable(input), [](unsigned char c) { return c < ' '; }));

  const auto machines = cli::ParseMachineList(input, {{net::Role::kHost, {"disk_budget", "site"}}});
  if (!machines.ok()) return;
  for (const cli::Machine& machine : *machines) {
    // The name becomes that of a folder.
    const Path name = machine.identity.name;
    LACUNA_CHECK(!name.empty() && name == name.filename() && name != "." && name != "..");
  }
}
