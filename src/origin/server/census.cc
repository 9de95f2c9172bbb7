#include "origin/server/census.h"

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
  LACUNA_ASSIGN(const net::CensusReply reply, core.copies().Census(table, blobs, /*afresh=*/true));
  return net::ToJson(reply);
}

}  // namespace lacuna::origin
