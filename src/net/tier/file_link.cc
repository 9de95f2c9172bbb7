#include "net/tier/file_link.h"

#include <algorithm>

#include "base/bytes.h"
#include "net/chain_wire.h"
#include "net/tier/spread.h"

namespace lacuna::net {
namespace {

using Kind = Outcome::Kind;

constexpr size_t kPieceBytes = 448 << 10;
constexpr Duration kWatchInterval = std::chrono::milliseconds(50);
constexpr uint64_t kProgressBytesMax = 4 << 10;

}  // namespace

FileLink::FileLink(Origins& origins, const Parcel& parcel, const Address& origin,
                   std::optional<Upstream> source)
    : origins_(origins),
      parcel_(parcel),
      origin_(origin),
      source_(std::move(source)),
      name_(HexEncode(RandomBytes(16))) {}

Task<Outcome> FileLink::Run(Limit limit, bool has_stand_in, bool watched) {
  const std::stop_callback on_stop(limit.stop, [this] { CallOff(); });
  const Limit own{limit.deadline, ended_.get_token()};
  const auto attempt = [&] { return source_ ? Copy(own, has_stand_in) : Put(own, has_stand_in); };
  Outcome outcome;
  const auto deliver = [&]() -> Task<> {
    outcome = co_await Insist(origins_, origin_, attempt, has_stand_in, own);
    CallOff();
  };
  std::vector<Task<>> tasks;
  tasks.push_back(deliver());
  if (watched) tasks.push_back(Watch());
  co_await All(std::move(tasks));
  if (outcome.kind != Kind::kDone) co_return outcome;
  sent_bytes_ = received_bytes_ = parcel_.size;
  if (parcel_.on_taken) parcel_.on_taken(origin_);
  co_return outcome;
}

Task<Outcome> FileLink::Put(Limit limit, bool has_stand_in) {
  if (parcel_.rest != nullptr && parcel_.rest->origin == origin_) {
    const Outcome outcome = co_await PutPart(parcel_.rest, limit, has_stand_in);
    // The origin may have lost the front. If it was damaged, the chain's second try finds it gone.
    if (outcome.error.reason != Reason::kNotHere) co_return outcome;
  }
  co_return co_await PutPart(nullptr, limit, has_stand_in);
}

Task<Outcome> FileLink::PutPart(const FileRest* rest, Limit limit, bool has_stand_in) {
  const uint64_t size = rest != nullptr ? rest->size : parcel_.size;
  const FileReader& read = rest != nullptr ? rest->read : parcel_.read;
  const FilePart part{rest != nullptr, rest != nullptr ? rest->leaves : parcel_.front_leaves};
  std::string buffer;
  Status file_status;
  sent_bytes_ = 0;
  Request request = RequestFor(Call::kPutFile, parcel_.table, {}, parcel_.file);
  request.headers.Add(std::string(kStageHeader), parcel_.stage);
  request.headers.Add(std::string(kLinkHeader), name_);
  if (!part.leaves.empty()) request.headers.Add(std::string(kPartHeader), ToJson(part));
  request.source_length = size;
  request.source = [&]() -> Result<std::string_view> {
    buffer.resize(std::min<uint64_t>(kPieceBytes, size - sent_bytes_));
    if (!buffer.empty()) file_status = read(sent_bytes_, buffer);
    if (!file_status.ok()) {
      CallOff();  // The origin is not to blame.
      return file_status.error();
    }
    sent_bytes_ += buffer.size();
    origins_.counters().uploaded_bytes += buffer.size();
    return std::string_view(buffer);
  };
  const Outcome outcome =
      co_await origins_.SendWatched(origin_, std::move(request), {}, limit, has_stand_in);
  if (!file_status.ok()) co_return Outcome{Kind::kFinal, file_status.error()};
  co_return outcome;
}

Task<Outcome> FileLink::Copy(Limit limit, bool has_stand_in) {
  const Upstream source = source_.value_or(Upstream());
  const std::string body = ToJson(
      CopyRequest{parcel_.table, parcel_.file, parcel_.size, name_, source.member, source.link});
  Request request{.method = "POST", .target = std::string(kCopyPath), .body = body};
  request.headers.Add(std::string(kStageHeader), parcel_.stage);
  co_return co_await origins_.SendWatched(origin_, std::move(request), {}, limit, has_stand_in);
}

Task<> FileLink::Watch() {
  const std::string body = ToJson(ProgressRequest{parcel_.table, name_});
  const Request request{.method = "POST", .target = std::string(kProgressPath), .body = body};
  const CallOptions options{.stop = ended_.get_token()};
  while (received_bytes_ < parcel_.size) {
    const bool wanted = co_await SleepUntil(After(kWatchInterval), options.stop);
    if (!wanted) break;
    Response response;
    co_await origins_.Send(origin_, request, CollectInto(response, kProgressBytesMax), options);
    if (const auto reply = FromJson<ProgressReply>(response.body); reply.ok()) {
      received_bytes_ = std::clamp(reply->received_bytes, received_bytes_, parcel_.size);
    }
  }
}

}  // namespace lacuna::net
