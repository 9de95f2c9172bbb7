#include "net/notice_wire.h"

#include <algorithm>

namespace lacuna::net {

void Extend(SpreadNews& whole, const SpreadNews& part) {
  whole.id = part.id;
  whole.held = part.held;
  if (part.first == 0 && part.replaces.size() <= kSpreadFilesMax) {
    whole.replaces = part.replaces;
    whole.replaces_all = part.replaces_all;
  }
  if (part.first > whole.files.size()) return;
  for (size_t i = whole.files.size() - part.first;
       i < part.files.size() && whole.files.size() < kSpreadFilesMax; ++i) {
    whole.files.push_back(part.files[i]);
  }
}

SpreadNews PartAfter(const SpreadNews& whole, uint64_t known) {
  if (known == 0) return whole;
  const auto skipped = static_cast<ptrdiff_t>(std::min<uint64_t>(known, whole.files.size()));
  return {.id = whole.id,
          .first = known,
          .files = {whole.files.begin() + skipped, whole.files.end()},
          .held = whole.held};
}

}  // namespace lacuna::net
