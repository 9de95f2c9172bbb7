#include "origin/server/catalog_calls.h"

#include <algorithm>

#include "net/chain_wire.h"
#include "origin/catalog/messages.h"
#include "origin/catalog/versions.h"
#include "origin/fleet/fleet.h"
#include "origin/grants.h"
#include "origin/server/downloads.h"

namespace lacuna::origin {
namespace {

using net::Call;

constexpr size_t kReportBytesMax = 4 << 10;

// Decodes the body, and encodes what `handle` makes of it.
template <typename Request, typename Handler>
Result<std::string> Handle(std::string_view body, const Handler& handle) {
  LACUNA_ASSIGN(const Request request, net::Decode<Request>(body));
  LACUNA_ASSIGN(const auto reply, handle(request));
  return net::Encode(reply);
}

Result<net::JointCommitReply> CommitAndNote(Core& core, const CatalogCall& call,
                                            const net::JointCommitRequest& request) {
  const Deadline began = Clock::now();
  LACUNA_ASSIGN(auto reply, core.committer().CommitJointly(request, call.client.name));
  if (reply.repeated) return reply;
  for (const net::Version& version : reply.versions)
    NotePublish(core, call.request, began, version);
  return reply;
}

// A commit to one table, for clients of the API that need no more.
Result<net::CommitReply> Commit(Core& core, const CatalogCall& call,
                                const net::CommitRequest& request) {
  LACUNA_ASSIGN(const std::string stage, StageOf(call.request));
  // The grant was checked for the table in the path.
  if (request.token.table != call.route.table) {
    return Fail(Code::kInvalid, Reason::kOtherTable,
                "the token is for table {}, and the path for {}", request.token.table,
                call.route.table);
  }
  LACUNA_ASSIGN(const net::JointCommitReply reply,
                CommitAndNote(core, call, {{{request.token, stage}}, request.commit_id}));
  return net::CommitReply{reply.versions.front(), reply.repeated};
}

Result<net::JointCommitReply> CommitJointly(Core& core, const CatalogCall& call,
                                            const net::JointCommitRequest& request) {
  for (const auto& part : request.parts) {
    LACUNA_TRY(CheckMayPublish(call.client, part.token.table));
    LACUNA_TRY(CheckStage(part.stage));
  }
  return CommitAndNote(core, call, request);
}

}  // namespace

void NotePublish(Core& core, const net::RequestHead& commit, Deadline arrived,
                 const net::Version& version) {
  PublishNote note;
  const std::string_view header = commit.headers.Find(net::kReportHeader).value_or("");
  if (header.size() <= kReportBytesMax) {
    if (const auto report = net::FromJson<net::PublishReport>(header)) {
      const std::chrono::milliseconds before(std::min<uint64_t>(report->took_ms, net::kRefusedMs));
      note = {.took_ms = net::SummaryMs(before + (Clock::now() - arrived)), .slow = report->slow};
    }
  }
  core.fleet().NotePublish({version.token.table, version.token.number, version.time_ms,
                            version.operation, version.publisher, note.took_ms, note.slow});
}

Result<std::string> AnswerFromLedger(Core& core, const CatalogCall& call, std::string_view body) {
  const Ledger& ledger = core.ledger();
  const std::string& table = call.route.table;
  switch (call.route.call) {
    case Call::kTables: {
      LACUNA_ASSIGN(const net::TableList tables, ListTables(ledger, call.client));
      return net::Encode(tables);
    }
    case Call::kTags:
      return net::Encode(ListTags(ledger, call.client));
    case Call::kHead:
      return Handle<net::HeadRequest>(body, [&](const auto& request) {
        Result<net::HeadReply> reply = ReadHead(ledger, table, request);
        if (reply) reply->membership = core.peers().membership_revision();
        return reply;
      });
    case Call::kHistory:
      return Handle<net::HistoryRequest>(
          body, [&](const auto& request) { return ReadHistory(ledger, table, request); });
    default:
      Abort("the ledger can't answer this call");
  }
}

Result<net::HeadsRequest> AdmitHeads(const net::Identity& client, std::string_view body) {
  LACUNA_ASSIGN(net::HeadsRequest request, net::Decode<net::HeadsRequest>(body));
  for (const auto& wanted : request.tables) {
    LACUNA_TRY(format::CheckTableName(wanted.table));
    LACUNA_TRY(CheckMayRead(client, wanted.table));
  }
  return request;
}

Result<net::HeadsReply> AnswerHeads(Core& core, const net::Identity& client,
                                    const net::HeadsRequest& request) {
  const std::vector<ClockJump> jumps =
      request.time_ms ? JumpsOfMost(core.peers().Clocks()) : std::vector<ClockJump>();
  LACUNA_ASSIGN(net::HeadsReply reply,
                ReadHeads(core.ledger(), request, client, core.peers().NowMs(), jumps));
  reply.membership = core.peers().membership_revision();
  return reply;
}

Result<std::string> AnswerChange(Core& core, const CatalogCall& call, std::string_view body) {
  const std::string& table = call.route.table;
  RetentionService& retention = core.retention();
  switch (call.route.call) {
    case Call::kFindCommit:
      return Handle<net::FindCommitRequest>(body, [&](const auto& request) {
        return core.committer().FindCommit(table, request.commit_id);
      });
    case Call::kCommit:
      return Handle<net::CommitRequest>(
          body, [&](const auto& request) { return Commit(core, call, request); });
    case Call::kJointCommit:
      return Handle<net::JointCommitRequest>(
          body, [&](const auto& request) { return CommitJointly(core, call, request); });
    case Call::kExpire:
      return Handle<net::ExpireRequest>(
          body, [&](const auto& request) { return retention.Expire(table, request); });
    case Call::kKeep:
      return Handle<net::KeepRequest>(
          body, [&](const auto& request) { return retention.Keep(table, request); });
    case Call::kTag:
      return Handle<net::TagRequest>(
          body, [&](const auto& request) { return retention.SetTag(request, call.client); });
    case Call::kDrop:
      return Handle<net::DropRequest>(
          body, [&](const auto& request) { return retention.Drop(table, request); });
    default:
      Abort("this call changes nothing");
  }
}

Result<std::string> AnswerRecords(const Ledger& ledger, std::string_view body) {
  LACUNA_ASSIGN(const auto request, net::FromJson<RecordsRequest>(body));
  const History history = ledger.Of(request.table);
  LACUNA_ASSIGN(const bool contained, history.Contains(request.through));
  if (!contained) {
    return Fail(Code::kNotFound, Reason::kNoRecords, "it does not have that version {}",
                request.through.number);
  }
  RecordsReply reply;
  const uint64_t head = history.state().head;
  if (request.first > 0 && request.first <= head) {
    const uint64_t count =
        std::min({request.count, Ledger::kPageRecords, head - request.first + 1});
    LACUNA_ASSIGN(reply.records, history.Range(request.first, request.first + count - 1));
  }
  return net::ToJson(reply);
}

}  // namespace lacuna::origin
