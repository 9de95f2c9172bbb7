// The list of chunks that a host is still to fetch.
#include "fuzzer.h"
#include "mirror/backlog.h"

void lacuna::Fuzz(std::string_view input) {
  using mirror::Backlog;
  const Backlog::Chunks chunks = Backlog::Decode(input);
  LACUNA_CHECK(Backlog::Decode(Backlog::Encode(chunks)) == chunks);
}
