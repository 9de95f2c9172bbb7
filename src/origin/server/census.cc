#include "origin/server/census.h"

#include <algorithm>

#include "net/census_wire.h"
#include "origin/catalog/messages.h"

namespace lacuna::origin {
namespace {

// One copy of each is enough, so it waits for a slow origin only if nobody else has some blob.
// It fails if only a bucket that does not answer could tell.
Result<net::CensusReply> Search(Core& core, const std::string& table,
                                const std::vector<BlobId>& blobs) {
  Peers& peers = core.peers();
  const HoldRequest request{.table = table, .blobs = blobs, .examines = true, .afresh = true};
  net::CensusReply reply{.present = std::vector<bool>(blobs.size())};
  Status bucket;
  const auto note = [&](const Result<HoldReply>& held) {
    if (!held && held.error().reason == Reason::kBucketUnreachable) bucket = held.error();
    if (!held || held->present.size() != blobs.size()) return false;
    for (size_t i = 0; i < blobs.size(); ++i) {
      if (held->present[i]) reply.present[i] = true;
    }
    return true;
  };
  std::set<std::string> up;
  std::set<std::string> silent;
  for (const net::Member& member : peers.membership().members) {
    (peers.IsUp(member.address) ? up : silent).insert(member.address);
  }
  if (note(core.copies().Hold(request))) up.erase(peers.self());
  const auto all_are_found = [&] { return std::ranges::count(reply.present, false) == 0; };
  const auto questions = peers.ToOthers(up, kHoldPath, net::ToJson(request));
  Peers::Patience patience = Peers::ForBlobs(blobs.size());
  patience.enough = [&](size_t question, const Result<std::string>& answer) {
    if (note(ParseReply<HoldReply>(answer))) up.erase(questions[question].address);
    return all_are_found();
  };
  if (!all_are_found()) peers.Ask(questions, patience);
  if (!all_are_found()) {
    LACUNA_TRY(bucket);
    silent.merge(up);
  }
  reply.silent = {silent.begin(), silent.end()};
  return reply;
}

}  // namespace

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
  LACUNA_ASSIGN(const net::CensusReply reply, Search(core, table, blobs));
  return net::ToJson(reply);
}

}  // namespace lacuna::origin
