#include "fill/peer/link.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <algorithm>
#include <cstring>
#include <utility>
#include <vector>

namespace lacuna::fill::peer {
namespace {

// A message waits for at most one slice, and for what the kernel has not yet sent.
constexpr size_t kSliceBytesMin = 16'000;
constexpr size_t kSliceBytesMax = 8 * kSliceBytesMin;
constexpr uint64_t kSliceMicroseconds = 4'000;
constexpr int kUnsentBytesMax = 16'384;
// A link's buffer grows to the larger while reads fill it.
constexpr size_t kReadBytesMin = size_t{4} << 10U;
constexpr size_t kReadBytesMax = size_t{128} << 10U;
// A host that lets this much pile up, or takes nothing for this long, is cut off.
constexpr size_t kMessageBacklogBytesMax = size_t{4} << 20U;
constexpr auto kWriteStall = std::chrono::seconds(20);

// Best effort: without these the link is only slower.
void TuneSocket(int socket) {
  setsockopt(socket, IPPROTO_TCP, TCP_NOTSENT_LOWAT, &kUnsentBytesMax, sizeof kUnsentBytesMax);
  // BBR paces each link at its last measured speed, but a link's share changes with every piece.
  // The window of requests bounds the queues, so CUBIC does not fill them.
  constexpr std::string_view kCubic = "cubic";
  setsockopt(socket, IPPROTO_TCP, TCP_CONGESTION, kCubic.data(), kCubic.size());
}

// On a fast link a larger slice delays nothing, and saves system calls and wake-ups.
size_t SliceBytes(int socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  if (getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size) != 0) return kSliceBytesMin;
  const uint64_t window = uint64_t{info.tcpi_snd_cwnd} * info.tcpi_snd_mss;
  const uint64_t in_time = window * kSliceMicroseconds / std::max(info.tcpi_rtt, 1U);
  return std::clamp<uint64_t>(std::min(window, in_time), kSliceBytesMin, kSliceBytesMax);
}

}  // namespace

Link::Link(const net::Executor& executor, std::unique_ptr<net::Stream> stream, net::HostId host,
           LinkHandler& handler)
    : stream_(std::move(stream)),
      handler_(handler),
      name_(std::format("{} at {}", identity().name, stream_->socket().RemoteAddress().host)),
      host_(host),
      writable_(executor) {
  TuneSocket(stream_->socket().fd());
}

net::Task<Status> Link::Run() {
  std::vector<net::Task<>> halves;
  halves.push_back(Read());
  halves.push_back(Write());
  co_await net::All(std::move(halves));
  handler_.OnClosed(*this);
  co_return fault_;
}

void Link::Close() {
  if (std::exchange(closed_, true)) return;
  stream_->Shutdown();
  writable_.Notify();
}

void Link::Send(Message message) {
  if (closed_) return;
  AppendMessage(messages_, std::move(message));
  if (messages_.size() > kMessageBacklogBytesMax) Close();
  if (std::exchange(writer_waits_, false)) writable_.Notify();
}

void Link::SendPiece(uint32_t stream, uint32_t piece, std::shared_ptr<const std::string> bytes) {
  pieces_.push_back({stream, piece, std::move(bytes)});
  if (std::exchange(writer_waits_, false)) writable_.Notify();
}

void Link::DropPieces(uint32_t stream) {
  std::erase_if(pieces_, [&](const Outgoing& outgoing) { return outgoing.stream == stream; });
}

net::Task<> Link::Read() {
  std::string buffer;
  size_t filled = 0;
  size_t room = kReadBytesMin;
  while (!closed_) {
    if (buffer.size() < filled + room) buffer.resize(filled + room);
    const auto count =
        co_await stream_->ReadSome(std::span(buffer).subspan(filled), Deadline::max());
    if (!count.ok()) break;
    heard_at_ = Clock::now();
    const bool drained = filled + *count < buffer.size();
    std::string_view rest(buffer.data(), filled + *count);
    fault_ = Dispatch(rest);
    if (!fault_.ok()) break;
    if (rest.data() != buffer.data()) std::memmove(buffer.data(), rest.data(), rest.size());
    filled = rest.size();
    if (!drained) {
      room = std::min(2 * room, kReadBytesMax);
    } else if (!(co_await stream_->WaitReadable(Deadline::max())).ok()) {
      break;
    }
  }
  Close();
}

Status Link::Dispatch(std::string_view& bytes) {
  while (!closed_) {
    LACUNA_ASSIGN(const auto message, TakeMessage(bytes));
    if (!message) break;
    const auto* hello = std::get_if<Hello>(&*message);
    if ((hello != nullptr) == std::exchange(greeted_, true)) {
      return Fail(Code::kCorrupt, "bad_message", "a greeting is missing or repeated");
    }
    if (hello != nullptr) {
      host_ = hello->host;
      site_ = hello->site;
    } else {
      LACUNA_TRY(handler_.OnMessage(shared_from_this(), *message));
    }
  }
  return {};
}

net::Task<> Link::Write() {
  while (!closed_) {
    if (messages_.empty() && pieces_.empty()) {
      writer_waits_ = true;
      co_await writable_.Wait();
      continue;
    }
    handler_.OnWriting(*this);
    std::string packet = std::exchange(messages_, {});
    std::vector<Outgoing> finished;
    const size_t bytes_max = pieces_.empty() ? 0 : SliceBytes(stream_->socket().fd());
    while (!pieces_.empty() && packet.size() < bytes_max) {
      Outgoing& next = pieces_.front();
      const auto slice = std::string_view(*next.bytes).substr(next.sent, bytes_max - packet.size());
      next.sent += slice.size();
      AppendMessage(packet, Data{next.stream, next.piece, next.bytes->size() - next.sent, slice});
      if (next.sent < next.bytes->size()) break;
      finished.push_back({.stream = next.stream, .piece = next.piece});
      pieces_.pop_front();
    }
    const Status written = co_await stream_->Write(packet, kWriteStall);
    if (!written.ok()) break;
    for (const Outgoing& sent : finished) handler_.OnSent(*this, sent.stream, sent.piece);
  }
  Close();
}

}  // namespace lacuna::fill::peer
