// Every message between origins and their clients. Each decoder is given every input.
#include <nlohmann/json.hpp>

#include "fuzzer.h"
#include "net/column_wire.h"
#include "net/frames/message.h"
#include "net/notice_wire.h"
#include "net/preview.h"
#include "net/restore_wire.h"
#include "net/wire.h"

namespace lacuna::net {
namespace {

constexpr uint64_t kDecompressedBytesMax = uint64_t{1} << 20U;

template <typename Message>
void CheckControl(std::string_view input) {
  if (const Result<Message> message = Decode<Message>(input); message.ok()) {
    const std::string again = Encode(*message);
    LACUNA_CHECK(Encode(Decode<Message>(again).value()) == again);
  }
}

template <typename... Messages>
void CheckEachControl(std::string_view input) {
  // Each refusal throws, which is slow under ASan. DecodeError covers text that is not JSON.
  if (nlohmann::json::accept(input)) (CheckControl<Messages>(input), ...);
}

void CheckBulk(std::string_view input) {
  if (const auto blobs = DecodeBlobs(input); blobs.ok()) {
    LACUNA_CHECK(DecodeBlobs(EncodeBlobs(*blobs)).value() == *blobs);
  }
  if (const auto ranges = DecodeRanges(input); ranges.ok()) {
    for (const FileRange& range : *ranges)
      LACUNA_CHECK(range.offset + range.length >= range.offset);
  }
  if (const auto items = DecodeMetadataItems(input); items.ok()) {
    for (const MetadataItem& item : *items) {
      std::ignore = Decompress(item.compressed, kDecompressedBytesMax);
    }
  }
  Previewed().Keep(input);
  std::ignore = frames::MessageParser(kDecompressedBytesMax).Take(input);
  if (const auto frame = frames::Frame::Parse(std::string(input)); frame.ok()) {
    LACUNA_CHECK(frames::Cut(*frame, {})->columns().empty());
  }
  if (const auto names = DecodeColumnNames(input)) {
    LACUNA_CHECK(DecodeColumnNames(EncodeColumnNames(*names).value_or("")) == names);
  }
  if (const auto present = DecodePresence(input, 11); present.ok())
    LACUNA_CHECK(present->size() == 11);
}

}  // namespace
}  // namespace lacuna::net

void lacuna::Fuzz(std::string_view input) {
  using namespace net;
  CheckBulk(input);
  CheckEachControl<HeadsRequest, HeadsReply, JointCommitRequest, JointCommitReply, TagRequest,
                   TagList, DropRequest, DropReply, RestoreRequest, TableList, HeadRequest,
                   HeadReply, HistoryRequest, HistoryReply, FindCommitRequest, FindCommitReply,
                   CommitRequest, CommitReply, ExpireRequest, ExpireReply, KeepRequest, Membership,
                   ClusterStatus>(input);
  if (nlohmann::json::accept(input)) {
    std::ignore = FromJson<HeartbeatRequest>(input);
    std::ignore = FromJson<HeartbeatReply>(input);
  }
  std::ignore = DecodeError(500, input);
  for (const std::string_view method : {"GET", "POST", "PUT"}) {
    if (const Result<Route> route = ParseRoute(method, input); route.ok()) {
      LACUNA_CHECK(route->table.empty() || format::CheckTableName(route->table).ok());
    }
  }
}
