#include "cli/etcd_flags.h"

#include <boost/algorithm/string/join.hpp>
#include <format>

#include "net/tls/authority.h"

namespace lacuna::cli {

net::Address ListenAddressFor(const net::Address& address) {
  if (net::IsIpAddress(address.host)) return address;
  return {address.host == "localhost" ? "127.0.0.1" : "0.0.0.0", address.port};
}

std::vector<std::string> EtcdFlags(const CatalogMember& member,
                                   const std::vector<CatalogMember>& members, const Path& bundle) {
  std::vector<std::string> peers;
  peers.reserve(members.size());
  for (const CatalogMember& peer : members) {
    peers.push_back(std::format("{}=https://{}", peer.name, peer.peer.ToString()));
  }
  const auto file = [&](std::string_view name) { return (bundle / name).string(); };
  std::vector<std::string> flags = {
      "--name=" + member.name, "--data-dir=" + file("data"),
      "--listen-client-urls=https://" + ListenAddressFor(member.client).ToString(),
      "--advertise-client-urls=https://" + member.client.ToString(),
      "--listen-peer-urls=https://" + ListenAddressFor(member.peer).ToString(),
      "--initial-advertise-peer-urls=https://" + member.peer.ToString(),
      "--initial-cluster=" + boost::algorithm::join(peers, ","),
      std::format("--peer-cert-allowed-hostname={}", net::kCatalogPeerName),
      // The name above admits a member, from whichever of its addresses it happens to call.
      "--experimental-peer-skip-client-san-verification",
      "--client-crl-file=" + file(net::kRevocationFileName),
      "--peer-crl-file=" + file(net::kRevocationFileName), "--pre-vote",
      // etcd keeps this many writes in memory. Its default of 100,000 takes half a gigabyte.
      "--snapshot-count=10000", "--auto-compaction-retention=1h", "--logger=zap",
      "--log-level=warn"};
  for (const std::string_view link : {"--", "--peer-"}) {
    flags.push_back(std::format("{}client-cert-auth", link));
    flags.push_back(std::format("{}trusted-ca-file={}", link, file(net::kTierAuthorityFileName)));
    flags.push_back(std::format("{}cert-file={}", link, file("cert.pem")));
    flags.push_back(std::format("{}key-file={}", link, file("key.pem")));
  }
  return flags;
}

}  // namespace lacuna::cli
