#include "origin/server/roots_call.h"

#include <map>
#include <vector>

#include "base/bytes.h"
#include "net/roots.h"
#include "net/roots_wire.h"
#include "origin/grants.h"

namespace lacuna::origin {
namespace {

constexpr Duration kTimeout = std::chrono::milliseconds(1500);  // Before the client asks another.

// Asks one owner of each root that is empty.
void AskOwners(Peers& peers, const std::vector<format::Token>& tokens,
               std::vector<std::string>& roots) {
  const auto placement = peers.placement();
  std::vector<bool> is_fit;
  for (const net::Member& member : placement->members()) {
    is_fit.push_back(member.address != peers.self() && peers.IsWell(member.address));
  }
  std::map<size_t, std::vector<size_t>> places;  // By member.
  for (size_t i = 0; i < roots.size(); ++i) {
    if (!roots[i].empty()) continue;
    const size_t owner =
        placement->Rank(tokens[i].root, [&](size_t member) -> bool { return is_fit[member]; })
            .front();
    if (is_fit[owner]) places[owner].push_back(i);
  }
  std::vector<Peers::Question> questions;
  for (const auto& [member, wanted] : places) {
    net::RootsRequest request{.own_disk = true};
    for (const size_t place : wanted) request.tokens.push_back(tokens[place]);
    questions.push_back(
        {placement->members()[member].address, std::string(net::kRootsPath), net::ToJson(request)});
  }
  const auto answers = peers.Ask(questions, {kTimeout});
  auto answer = answers.begin();
  for (const auto& [member, wanted] : places) {
    std::vector<std::string> found = net::DecodeRoots(*answer++, wanted.size());
    for (size_t i = 0; i < found.size(); ++i) roots[wanted[i]] = std::move(found[i]);
  }
}

}  // namespace

Result<std::string> AnswerRoots(Core& core, const net::Identity& client, std::string_view body) {
  LACUNA_ASSIGN(const auto request, net::FromJson<net::RootsRequest>(body));
  std::vector<std::string> roots;
  uint64_t bytes = 0;
  for (const format::Token& token : request.tokens) {
    if (roots.size() == net::kRootsAtOnceMax || bytes > net::kMetadataReplyBytesSoft) break;
    LACUNA_TRY(format::CheckTableName(token.table));
    LACUNA_TRY(CheckMayRead(client, token.table));
    Result<std::string> root =
        core.store().ReadMetadata(token.table, {BlobKind::kPage, token.root});
    bytes += roots.emplace_back(root ? *std::move(root) : "").size();
  }
  if (!request.own_disk) AskOwners(core.peers(), request.tokens, roots);
  ByteWriter out;
  for (const std::string& root : roots) {
    if (out.size() > net::kMetadataReplyBytesSoft) break;
    out.String(root);
  }
  return net::Compress(out.view());
}

}  // namespace lacuna::origin
