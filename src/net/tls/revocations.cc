#include "net/tls/revocations.h"

#include <algorithm>
#include <boost/algorithm/string/join.hpp>

#include "base/hash.h"

namespace lacuna::net {

Result<bool> KnownRevocations::Add(std::string_view pem,
                                   std::span<const CertificatePtr> authorities,
                                   std::string_view source) {
  LACUNA_ASSIGN(std::vector<RevocationList> lists, ParseRevocations(pem, authorities, source));
  const size_t before = serials_.size();
  for (RevocationList& list : lists) {
    if (std::ranges::includes(serials_, list.serials)) continue;
    serials_.insert(list.serials.begin(), list.serials.end());
    // An authority that was restored from a backup signs lists that lack its earlier entries.
    std::erase_if(lists_, [&](const RevocationList& earlier) {
      return std::ranges::includes(list.serials, earlier.serials);
    });
    lists_.push_back(std::move(list));
  }
  if (serials_.size() == before) return false;
  digest_ = Sha256(boost::algorithm::join(serials_, " ")).Hex();
  return true;
}

std::string KnownRevocations::Pem() const {
  std::string pem;
  for (const RevocationList& list : lists_) pem += list.pem;
  return pem;
}

}  // namespace lacuna::net
