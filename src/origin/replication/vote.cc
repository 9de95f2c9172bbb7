#include "origin/replication/vote.h"

#include <algorithm>
#include <string>

namespace lacuna::origin {

Status Vote(const std::array<const File*, 3>& copies, BlobStore::Upload& out) {
  constexpr uint64_t kPieceBytes = uint64_t{1} << 20;
  for (uint64_t offset = 0; offset < out.size(); offset += kPieceBytes) {
    const size_t length = std::min(kPieceBytes, out.size() - offset);
    LACUNA_ASSIGN(std::string a, copies[0]->ReadString(offset, length));
    LACUNA_ASSIGN(const std::string b, copies[1]->ReadString(offset, length));
    LACUNA_ASSIGN(const std::string c, copies[2]->ReadString(offset, length));
    for (size_t i = 0; i < length; ++i)
      a[i] = static_cast<char>((a[i] & b[i]) | (c[i] & (a[i] | b[i])));
    LACUNA_TRY(out.Append(a));
  }
  return {};
}

}  // namespace lacuna::origin
