#include "origin/server/census.h"

#include <algorithm>

#include "net/census_wire.h"

namespace lacuna::origin {

Result<std::string> AnswerCensus(Core& core, const net::Identity& client, std::string_view path,
                                 std::string_view body) {
  const std::string table(path.substr(net::kCensusPrefix.size()));
  LACUNA_TRY(format::CheckTableName(table));
  if (client.role != net::Role::kOrigin && !client.MayPublish(table)) {
    return Fail(Code::kDenied, Reason::kNoGrant,
                "looking for lost files takes a certificate that may publish table {}, which that "
                "of {} may not",
                table, client.name);
  }
  LACUNA_ASSIGN(const std::vector<BlobId> blobs, net::DecodeBlobs(body));
  net::CensusReply reply{.present = core.store().Hold(table, blobs)};
  const auto placement = core.peers().placement();
  const auto census = core.copies().Census(table, blobs, *placement);
  for (size_t i = 0; i < blobs.size(); ++i) {
    if (std::ranges::count(census[i], Holding::kHolds) > 0) reply.present[i] = true;
  }
  for (size_t member = 0; member < placement->members().size() && !blobs.empty(); ++member) {
    const std::string& address = placement->members()[member].address;
    if (address != core.peers().self() && census[0][member] == Holding::kUnknown) {
      reply.silent.push_back(address);
    }
  }
  return net::ToJson(reply);
}

}  // namespace lacuna::origin
