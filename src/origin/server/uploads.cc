#include "origin/server/uploads.h"

#include <algorithm>

#include "base/bytes.h"
#include "net/chain_wire.h"
#include "net/notice_wire.h"
#include "origin/bucket/bucket.h"
#include "origin/grants.h"
#include "origin/server/downloads.h"
#include "origin/server/replies.h"

namespace lacuna::origin {
namespace {

// The publisher then has the file brought another way.
constexpr std::chrono::seconds kSourceSilenceMax{5};
constexpr uint64_t kCopyRequestBytesMax = 4 << 10;

// Bytes that have come and are not yet written. Large writes are cheaper, but the next origin and
// the publisher see only what is written, so a slow link does not wait to fill one.
class Piece {
 public:
  void Add(std::string_view more) {
    if (bytes_.empty()) due_ = After(kWaitMax);
    bytes_ += more;
  }
  bool IsDue() const {
    return bytes_.size() >= kBytes || (!bytes_.empty() && Clock::now() >= due_);
  }
  std::string_view bytes() const { return bytes_; }
  void Clear() { bytes_.clear(); }

 private:
  static constexpr size_t kBytes = 1 << 20;
  static constexpr Duration kWaitMax = std::chrono::milliseconds(20);

  std::string bytes_;
  Deadline due_;
};

// One piece is written while the next arrives, since each takes most of a core.
net::Task<Status> Receive(net::AsyncExchange& exchange,
                          const std::function<Status(std::string_view)>& append) {
  Piece arriving;
  Piece arrived;
  Status received;
  Status written;
  bool ended = false;
  const auto receive = [&]() -> net::Task<> {
    while (received && written && !ended && !arriving.IsDue()) {
      const Result<std::string_view> piece = co_await exchange.ReadSome();
      received = piece.status();
      if (piece) arriving.Add(*piece);
      ended = piece && piece->empty();
    }
  };
  const auto write = [&]() -> net::Task<> {
    written = co_await Blocking(exchange, [&] { return append(arrived.bytes()); });
    arrived.Clear();
  };
  for (co_await receive(); received && written && !arriving.bytes().empty();) {
    std::swap(arrived, arriving);
    std::vector<net::Task<>> both;
    both.push_back(write());
    both.push_back(receive());
    co_await net::All(std::move(both));
  }
  co_return written ? received : written;
}

Result<net::FilePart> PartOf(const net::RequestHead& request) {
  const auto header = request.headers.Find(net::kPartHeader);
  if (!header) return net::FilePart();
  LACUNA_ASSIGN(net::FilePart part, net::FromJson<net::FilePart>(*header));
  if (!part.leaves.empty() && part.leaves.size() <= net::kFrontLeavesMax) return part;
  return Fail(Code::kInvalid, Reason::kBadMessage, "a front has 1 to {} leaves",
              net::kFrontLeavesMax);
}

Error SourceFailed(const net::CopyRequest& request, std::string_view cause) {
  return Fail(Code::kUnavailable, Reason::kSourceFailed, "can't copy file {} from {:.200}: {}",
              request.file.Hex(), request.source, cause);
}

}  // namespace

net::Task<Status> Uploads::Take(net::AsyncExchange& exchange, const net::CopyRequest& file,
                                Supply supply, const std::vector<uint32_t>& front_leaves) {
  LACUNA_CO_ASSIGN(const std::string stage, StageOf(exchange.request()));
  LACUNA_CO_TRY(core_.CheckActive());
  const auto begin = [&] {
    if (core_.bucket() == nullptr) return core_.store().BeginUpload(file.size);
    return core_.bucket()->mover().BeginUpload(file.size, exchange.stop_token());
  };
  LACUNA_CO_ASSIGN(auto upload, co_await Blocking(exchange, begin));
  std::shared_ptr<Arrival> arrival = arrivals_.Of(file.table, file.link);
  arrival->Show(*upload);
  const Append append = [&](std::string_view bytes) -> Status {
    LACUNA_TRY(upload->Append(bytes));
    bytes_received_ += bytes.size();
    arrival->Show(*upload);
    return {};
  };
  Status status = co_await supply(append);
  arrival->End();
  co_await exchange.Offload([&] {
    if (status && !front_leaves.empty()) {
      status = KeepFront(file, *upload, front_leaves);
    } else if (status) {
      status = core_.PutFile(file.table, stage, file.file, *upload);
      fronts_.Drop(file.table, file.file);  // It is in the store now, or may be what was damaged.
    }
    upload.reset();
    arrival.reset();  // Closing a file that was removed frees its blocks, which takes time.
  });
  co_return status;
}

// The upload's file is removed, and lasts while the front has it open.
Status Uploads::KeepFront(const net::CopyRequest& file, const BlobStore::Upload& upload,
                          const std::vector<uint32_t>& leaves) {
  LACUNA_ASSIGN(auto front, Front::Open(upload.file(), file.file, leaves));
  return fronts_.Keep(file.table, file.file, std::move(front));
}

net::Task<Status> Uploads::Put(net::AsyncExchange& exchange, const net::Route& route) {
  const std::optional<uint64_t> size = exchange.request().content_length;
  if (!size) co_return Fail(Code::kInvalid, Reason::kNoLength, "an upload needs a Content-Length");
  const auto link = exchange.request().headers.Find(net::kLinkHeader);
  net::CopyRequest file{route.table, route.file, *size,
                        link ? std::string(*link) : HexEncode(RandomBytes(16))};
  LACUNA_CO_ASSIGN(net::FilePart part, PartOf(exchange.request()));
  std::shared_ptr<const Front> front;
  if (part.rest) {
    front = fronts_.Find(file.table, file.file);
    if (!front || front->leaves() != std::exchange(part.leaves, {})) {
      co_return Fail(Code::kMissing, Reason::kNotHere, "this origin lacks that front of file {}",
                     file.file.Hex());
    }
    file.size = front->file_size();
  }
  Append spliced;
  const auto supply = [&](const Append& append) {
    spliced = front ? front->Splice(append) : append;
    return Receive(exchange, spliced);
  };
  const Status taken = co_await Take(exchange, file, supply, part.leaves);
  // Closing a file that was removed frees its blocks, which takes time.
  if (front) co_await exchange.Offload([&] { front.reset(); });
  if (!taken) co_return taken;
  co_return co_await Send(exchange, "");
}

net::Task<Status> Uploads::Copy(net::AsyncExchange& exchange) {
  LACUNA_CO_ASSIGN(const std::string body, co_await exchange.ReadBody(kCopyRequestBytesMax));
  LACUNA_CO_ASSIGN(const auto request, net::FromJson<net::CopyRequest>(body));
  LACUNA_CO_TRY(format::CheckTableName(request.table));
  LACUNA_CO_TRY(CheckMayUpload(*exchange.peer(), request.table));
  if (!request.source_link.empty()) LACUNA_CO_TRY(CheckStage(request.source_link));
  // An origin dials nobody else on a client's word.
  const auto placement = core_.peers().placement();
  if (request.source == core_.peers().self() ||
      std::ranges::count(placement->members(), request.source, &net::Member::address) == 0) {
    co_return SourceFailed(request, "that is no other member of the tier");
  }
  const auto supply = [&](const Append& append) {
    return Blocking(exchange, [&] { return Download(request, append, exchange.stop_token()); });
  };
  const Status taken = co_await Take(exchange, request, supply);
  if (taken) co_return co_await Send(exchange, "");
  if (taken.error().code != Code::kCorrupt) co_return taken;
  co_return SourceFailed(request, taken.error().message);
}

Status Uploads::Download(const net::CopyRequest& request, const Append& append,
                         const std::stop_token& stop) {
  std::string target = net::PathOf(net::Call::kGetFile, request.table, request.file);
  if (!request.source_link.empty()) target.append(net::kLinkQuery).append(request.source_link);
  Piece piece;
  Status written;
  const net::ResponseSink sink{[](const net::ResponseHead&) { return Status(); },
                               [&](std::string_view bytes) {
                                 piece.Add(bytes);
                                 if (!piece.IsDue()) return Status();
                                 written = append(piece.bytes());
                                 piece.Clear();
                                 return written;
                               }};
  const Status read = core_.peers().Download(request.source, target, sink, stop, kSourceSilenceMax);
  LACUNA_TRY(written);
  if (!read) return SourceFailed(request, read.error().message);
  return piece.bytes().empty() ? Status() : append(piece.bytes());
}

Result<std::string> Uploads::Progress(const net::Identity& client, std::string_view body) {
  LACUNA_ASSIGN(const auto request, net::FromJson<net::ProgressRequest>(body));
  LACUNA_TRY(format::CheckTableName(request.table));
  LACUNA_TRY(CheckMayUpload(client, request.table));
  const Arrival::Progress progress = arrivals_.Of(request.table, request.link)->progress();
  return net::ToJson(net::ProgressReply{progress.written_bytes});
}

}  // namespace lacuna::origin
