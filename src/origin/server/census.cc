#include "origin/server/census.h"

#include <algorithm>

#include "net/census_wire.h"
#include "origin/catalog/messages.h"

namespace lacuna::origin {
namespace {

// One copy of each is enough, so it waits for a slow origin only if nobody else has some blob.
net::CensusReply Search(Core& core, const std::string& table, const std::vector<BlobId>& blobs) {
  Peers& peers = core.peers();
  net::CensusReply reply{.present = core.store().Hold(table, blobs)};
  std::set<std::string> up;
  std::set<std::string> silent;
  for (const net::Member& member : peers.membership().members) {
    (peers.IsUp(member.address) ? up : silent).insert(member.address);
  }
  up.erase(peers.self());
  const auto all_are_found = [&] { return std::ranges::count(reply.present, false) == 0; };
  const auto questions = peers.ToOthers(up, kHoldPath, net::ToJson(HoldRequest{table, blobs}));
  Peers::Patience patience = Peers::ForBlobs(blobs.size());
  patience.enough = [&](size_t question, const Result<std::string>& answer) {
    const Result<HoldReply> held = ParseReply<HoldReply>(answer);
    if (!held || held->present.size() != blobs.size()) return false;
    up.erase(questions[question].address);
    for (size_t i = 0; i < blobs.size(); ++i) {
      if (held->present[i]) reply.present[i] = true;
    }
    return all_are_found();
  };
  if (!all_are_found()) peers.Ask(questions, patience);
  if (!all_are_found()) silent.merge(up);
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
  return net::ToJson(Search(core, table, blobs));
}

}  // namespace lacuna::origin
