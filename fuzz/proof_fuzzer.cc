// Some columns of a footer, as an origin or a peer sends them, and a piece of Bloom filters.
#include "format/bloom.h"
#include "format/filter_file.h"
#include "format/outline.h"
#include "fuzzer.h"
#include "use_footer.h"

void lacuna::Fuzz(std::string_view input) {
  // As if a publisher had vouched for it, since the fuzzer would never meet a given outline.
  const Digest id = format::FileOfProof(input).value_or(Digest());
  const Digest outline = format::OutlineOfProof(input).value_or(Digest());
  const std::string name = "absent";
  if (const auto excerpt = format::CheckProof(input, id, outline, {&name, 1}); excerpt.ok()) {
    format::UseExcerpts(*excerpt);
  }
  std::ignore = format::FilterFile::Decode(input);
  const Digest file = Digest::FromBytes(input.substr(0, Digest::kSize)).value_or(Digest());
  std::ignore = format::BloomPiece(input, file, 2).MayHave(1, format::BloomKey(input));
}
