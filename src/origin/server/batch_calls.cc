#include "origin/server/batch_calls.h"

#include "origin/grants.h"
#include "origin/server/catalog_calls.h"
#include "origin/server/downloads.h"
#include "origin/server/replies.h"
#include "origin/server/word.h"

namespace lacuna::origin {
namespace {

// Read without a turn. It holds an append in base64, or a receipt with all its lists.
constexpr uint64_t kBodyBytesMax = 2 * net::kAppendChangeBytesMax;

}  // namespace

net::Task<Status> ServeAppend(Core& core, CommitQueue& queue, net::AsyncExchange& exchange) {
  LACUNA_CO_ASSIGN(const std::string body, co_await exchange.ReadBody(kBodyBytesMax));
  LACUNA_CO_ASSIGN(net::AppendRequest append, net::DecodeAppend(body));
  const std::string table = append.after.table;
  LACUNA_CO_TRY(CheckMayUpload(*exchange.peer(), table));
  LACUNA_CO_TRY(CheckStage(append.stage));
  LACUNA_CO_TRY(CheckCommitId(append.commit_id));
  Rider rider{std::move(append), exchange.peer()->name};
  co_await queue.Ride(exchange, table, rider);
  LACUNA_CO_TRY(rider.outcome.status());
  if (!rider.repeated) NotePublish(core, exchange.request(), rider.arrived, rider.outcome->version);
  co_return co_await Send(exchange, net::EncodeAppendReply(*rider.outcome), WithWord(core, {}));
}

net::Task<Status> ServeReceipts(Core& core, CommitQueue& queue, net::AsyncExchange& exchange,
                                std::string table) {
  LACUNA_CO_ASSIGN(const std::string body, co_await exchange.ReadBody(kBodyBytesMax));
  LACUNA_CO_ASSIGN(auto request, net::Decode<net::ReceiptsRequest>(body));
  if (request.verb == net::kCommitVerb && !request.settle.empty()) {
    Rider rider{.seen = std::exchange(request.settle, {})};
    co_await queue.Ride(exchange, table, rider);
    LACUNA_CO_TRY(rider.outcome.status());
  }
  Result<net::ReceiptsReply> reply = Error{};
  const std::function<void()> answer = [&] { reply = core.retention().Receipts(table, request); };
  LACUNA_CO_TRY(co_await queue.runner()(exchange, answer));
  LACUNA_CO_TRY(reply.status());
  co_return co_await Send(exchange, net::Encode(*reply));
}

}  // namespace lacuna::origin
