// A host's file of partials. The input is tried as the file, as what follows a sound header, and as
// a value, which must come back whole, or not at all once a byte has changed.
#include "base/result.h"
#include "fuzzer.h"
#include "host/reuse/shelf_format.h"

void lacuna::Fuzz(std::string_view input) {
  const Digest build = Sha256("build");
  host::DecodeShelf(input, build);
  host::DecodeShelf("LSH1" + std::string(build.view()) + std::string(input), build);

  const host::ShelfEntry entry = {1, Sha256(input), std::make_shared<const std::string>(input)};
  std::string file = host::EncodeShelf({&entry, 1}, build, SIZE_MAX);
  const std::vector<host::ShelfEntry> read = host::DecodeShelf(file, build);
  LACUNA_CHECK(read.size() == 1 && read[0].key == entry.key && *read[0].value == input);
  file[entry.key.Prefix() % file.size()] ^= 1;
  LACUNA_CHECK(host::DecodeShelf(file, build).empty());
}
