#include "fill/peer_options.h"

#include "net/address.h"
#include "net/rendezvous_wire.h"

namespace lacuna::fill {
namespace {

Status CheckAddress(std::string_view key, const std::string& text) {
  const Result<net::Address> address = net::Address::Parse(text);
  return address.ok() ? Status() : WithContext(key, address.error());
}

}  // namespace

Status CheckPeerOptions(const PeerOptions& options) {
  if (options.site.size() > net::kSiteBytesMax) {
    return Fail(Code::kInvalid, Reason::kBadSite, "the site label has {} bytes; use at most {}",
                options.site.size(), net::kSiteBytesMax);
  }
  if (!options.enabled || !options.serve) return {};
  LACUNA_TRY(CheckAddress("peer_listen", options.listen));
  return options.advertise.empty() ? Status() : CheckAddress("peer_advertise", options.advertise);
}

}  // namespace lacuna::fill
