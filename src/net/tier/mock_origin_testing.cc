#include "net/tier/mock_origin_testing.h"

#include <sys/socket.h>

#include <algorithm>

#include "net/chain_wire.h"
#include "net/moment_wire.h"
#include "net/net_testing.h"
#include "net/outcome.h"
#include "net/wellness_wire.h"

namespace lacuna::net {
namespace {

using Reply = Faults::Reply;

Version VersionOf(const std::string& table, uint64_t number) {
  return {.token = {table, number, Sha256(table)}, .uuid = "uuid"};
}

std::string Spoil(std::string body, Reply reply) {
  const auto half = body.begin() + std::ssize(body) / 2;
  if (reply == Reply::kShort) body.pop_back();
  if (reply == Reply::kShifted) std::rotate(half, half + 1, body.end());
  if (reply == Reply::kZeroed) std::fill(half, body.end(), '\0');
  if (reply == Reply::kWholeFile) return "PAR1" + std::string(body.size() - 4, 'x');
  if (reply == Reply::kErrorPage) return "<html>Something went wrong</html>";
  return body;
}

void Send(BlockingExchange& exchange, std::string_view body, const Faults& faults,
          Headers headers = {}) {
  // As from a real origin, metadata comes without a length.
  const bool chunked = exchange.request().Path().ends_with("/metadata");
  const ResponseHead head{.headers = std::move(headers),
                          .content_length = chunked ? std::nullopt : std::optional(body.size())};
  if (!exchange.Begin(head).ok()) return;
  if (faults.reply == Reply::kCut) body.remove_suffix(body.size() / 2);
  for (size_t sent = 0; sent < body.size(); sent += faults.piece_bytes) {
    if (sent >= faults.pause_after_bytes.value_or(SIZE_MAX)) {
      SleepFor(std::chrono::hours(1), exchange.stop_token());
    }
    const std::string_view piece = body.substr(sent, faults.piece_bytes);
    if (faults.link) faults.link->Pass(piece.size(), exchange.stop_token());
    if (!exchange.Write(piece).ok()) return;
  }
  if (faults.reply != Reply::kCut) static_cast<void>(exchange.Finish());
}

}  // namespace

void MockLink::Pass(size_t bytes, const std::stop_token& stop) {
  const std::chrono::duration<double> time(static_cast<double>(bytes) / bytes_per_second_);
  std::unique_lock lock(mutex_);
  free_ = std::max(free_, Clock::now()) + std::chrono::duration_cast<Duration>(time);
  const Duration wait = free_ - Clock::now();
  lock.unlock();
  SleepFor(wait, stop);
}

MockOrigin::MockOrigin(std::shared_ptr<TlsContext> tls)
    : server_(*HttpServer::Start(LoopbackOptions(std::move(tls)),
                                 [this](BlockingExchange& exchange) { Serve(exchange); })),
      address_(AddressOf(*server_)) {}

void MockOrigin::Kill() {
  const Endpoint endpoint = Resolve(address_)->front();
  dead_port_ = Socket(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const int on = 1;
  ::setsockopt(dead_port_.fd(), SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
  server_.reset();
  // NOLINTNEXTLINE(*-reinterpret-cast)
  const auto* const raw = reinterpret_cast<const sockaddr*>(&endpoint.storage);
  if (::bind(dead_port_.fd(), raw, endpoint.size) != 0) dead_port_ = {};
}

void MockOrigin::Set(Faults faults) {
  const std::scoped_lock lock(mutex_);
  faults_ = std::move(faults);
}

void MockOrigin::Set(Membership membership) {
  const std::scoped_lock lock(mutex_);
  membership_ = std::move(membership);
}

void MockOrigin::SetWord(std::string down, std::string slow) {
  const std::scoped_lock lock(mutex_);
  word_ = {{std::string(kDownHeader), std::move(down)},
           {std::string(kSlowHeader), std::move(slow)}};
}

void MockOrigin::Store(const Digest& digest, std::string bytes) {
  const std::scoped_lock lock(mutex_);
  blobs_[digest] = std::move(bytes);
}

bool MockOrigin::Has(const Digest& digest) const {
  const std::scoped_lock lock(mutex_);
  return blobs_.contains(digest);
}

std::vector<Deadline> MockOrigin::Calls(Call call) const {
  const std::scoped_lock lock(mutex_);
  return calls_.contains(call) ? calls_.at(call) : std::vector<Deadline>();
}

void MockOrigin::Serve(BlockingExchange& exchange) {
  const Result<Route> parsed = ParseRoute(exchange.request().method, exchange.request().Path());
  if (!parsed.ok()) {
    const Error error =
        exchange.request().Path() == kCopyPath
            ? Fail(Code::kUnavailable, Reason::kSourceFailed, "mocks do not reach each other")
            : parsed.error();
    return static_cast<void>(exchange.Respond({HttpStatusOf(error), {}, EncodeError(error)}));
  }
  const Route& route = *parsed;
  std::unique_lock lock(mutex_);
  calls_[route.call].push_back(Clock::now());
  const Faults faults = faults_;
  const Headers word = word_;
  const bool refuse = faults.refusal && route.call != Call::kMembership && faults_.refusals_max > 0;
  if (refuse) --faults_.refusals_max;
  lock.unlock();

  if (!SleepFor(faults.delay, exchange.stop_token())) return;
  if (refuse) {
    Headers headers{{"Retry-After", "1"}};
    if (faults.serves_own_reads) headers.Add(std::string(kOwnReadsHeader), "1");
    static_cast<void>(exchange.Respond(
        {HttpStatusOf(*faults.refusal), std::move(headers), EncodeError(*faults.refusal)}));
    return;
  }
  const Result<std::string> body = exchange.ReadBody(kRequestBytesMax);
  if (!body.ok()) return;
  std::string answer = Answer(route, *body);
  if (route.call == Call::kMembership) return Send(exchange, answer, {}, word);
  if (route.call == Call::kJointCommit && faults.lose_commit_reply) {
    return Send(exchange, answer, {.reply = Reply::kCut});
  }
  Send(exchange, Spoil(std::move(answer), faults.reply), faults);
}

std::string MockOrigin::Answer(const Route& route, const std::string& body) {
  const std::scoped_lock lock(mutex_);
  switch (route.call) {
    case Call::kMembership:
      return Encode(membership_);
    case Call::kHead:
      return Encode(HeadReply{VersionOf(route.table, kHeadNumber), true, membership_.revision});
    case Call::kHistory: {
      const auto request = *Decode<HistoryRequest>(body);
      HistoryReply reply;
      for (uint64_t number = request.newest.value_or(kHeadNumber);
           number > 0 && reply.versions.size() < request.limit; --number) {
        reply.versions.push_back(VersionOf(route.table, number));
      }
      return Encode(reply);
    }
    case Call::kJointCommit:
      return Encode(JointCommitReply{
          .versions = {{.token = Decode<JointCommitRequest>(body)->parts.at(0).token}}});
    case Call::kReadRanges:
      return ReadRanges(body);
    case Call::kGetMetadata:
      return GetMetadata(body);
    case Call::kPutFile:
      Store(route.file, body);
      return "";
    case Call::kPutMetadata:
      for (const MetadataItem& item : *DecodeMetadataItems(body)) {
        const std::string page = *Decompress(item.compressed);
        Store(Sha256(page), page);
      }
      return "";
    case Call::kClaim: {
      std::vector<bool> present;
      for (const BlobId& blob : *DecodeBlobs(body)) present.push_back(Has(blob.digest));
      return EncodePresence(present);
    }
    default:
      return "  ";
  }
}

std::string MockOrigin::ReadRanges(const std::string& body) const {
  std::vector<bool> present;
  std::string bytes;
  for (const FileRange& range : *DecodeRanges(body)) {
    present.push_back(Has(range.file));
    if (present.back()) bytes.append(blobs_.at(range.file), range.offset, range.length);
  }
  return EncodePresence(present) + bytes;
}

std::string MockOrigin::GetMetadata(const std::string& body) const {
  constexpr size_t kReplyBytesSoft = 1 << 20;
  std::string reply;
  for (const BlobId& blob : *DecodeBlobs(body)) {
    if (reply.size() > kReplyBytesSoft) {
      AppendMetadataItem(reply, {ItemState::kAskAgain});
    } else if (Has(blob.digest)) {
      AppendMetadataItem(reply, {ItemState::kHere, Compress(blobs_.at(blob.digest))});
    } else {
      AppendMetadataItem(reply, {ItemState::kNotHere});
    }
  }
  return reply;
}

}  // namespace lacuna::net
