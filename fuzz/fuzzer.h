// Include this once in each fuzzer, and define Fuzz. It aborts on a finding.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string_view>

namespace lacuna {
void Fuzz(std::string_view input);
}

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  lacuna::Fuzz({reinterpret_cast<const char*>(data), size});
  return 0;
}
