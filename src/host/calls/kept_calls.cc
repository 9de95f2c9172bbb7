#include <utility>

#include "format/token.h"
#include "host/calls.h"
#include "host/kept/kept_results.h"
#include "host/run/queries.h"

namespace lacuna::host {
namespace {

// Takes an answer in the client's place, and passes all else on.
class Keeper final : public QueryObserver {
 public:
  explicit Keeper(const Call& call) : call_(call) {}

  void Progress(uint64_t done, uint64_t total) override { call_.reply.Progress(done, total); }
  void OfferLastConfirmed(const Json& offer) override { call_.reply.OfferLastConfirmed(offer); }
  void GiveUp(const Error& why) override { call_.reply.GiveUp(why); }
  void BeginAnswer(std::string_view /*content_type*/, const Json& head) override {
    result_.versions = head.at("versions");
  }
  Status Data(std::string_view bytes) override { return call_.parts.kept.Append(result_, bytes); }

  KeptResult& result() { return result_; }

 private:
  const Call& call_;
  KeptResult result_;
};

}  // namespace

Status Connect(const Call& call) {
  LACUNA_TRY(call.request.Check());
  if (!call.reply.framed()) return BadRequest("connect replies only in frames");
  LACUNA_ASSIGN(const KeptResults::Connection connection, call.parts.kept.Open(call.user.id));
  call.reply.BeginAnswer("", {{"connection", connection.id}});
  call.reply.Progress(0, 0);  // It is sent at once, and the head with it.
  while (SleepFor(std::chrono::hours(1), call.stop)) {
  }
  call.parts.kept.Close(connection);
  return Fail(Code::kCancelled, Reason::kCancelled, "the connection ended");
}

Status Keep(const Call& call) {
  const std::string name = format::FoldCase(call.request.Text("name"));
  LACUNA_ASSIGN(QuerySpec spec, ReadQuerySpec(call));
  LACUNA_TRY(format::CheckTableName(name));
  if (spec.connection.empty()) return BadRequest("give the 'connection' to keep it for");
  spec.keeps = true;
  // A lost result is made again from what its name meant before it was first kept.
  if (spec.kept.contains(name) && !spec.kept.at(name)) spec.kept.erase(name);
  Keeper keeper(call);
  LACUNA_ASSIGN(const Json stats,
                AnswerQuery(call.parts, spec, {"arrow"}, {keeper, call.stop, call.user}));
  KeptResult& result = keeper.result();
  const Json reply = {{"name", name},
                      {"versions", result.versions},
                      {"bytes", result.stream.size()},
                      {"stats", stats}};
  LACUNA_TRY(call.parts.kept.Put({call.user.id, spec.connection}, name, std::move(result)));
  return call.reply.EndWith(reply);
}

Status Forget(const Call& call) {
  const std::string connection = call.request.Text("connection");
  const std::string name = format::FoldCase(call.request.Text("name"));
  LACUNA_TRY(call.request.Check());
  LACUNA_TRY(call.parts.kept.Forget({call.user.id, connection}, name));
  return call.reply.EndWith({{"name", name}});
}

}  // namespace lacuna::host
