// A connection to another host. It lives on the loop.
#pragma once

#include <cstdint>
#include <deque>
#include <memory>
#include <string>

#include "base/clock.h"
#include "fill/peer/message.h"
#include "net/transport/stream.h"
#include "net/transport/task.h"

namespace lacuna::fill::peer {

class Link;
using LinkPtr = std::shared_ptr<Link>;

class LinkHandler {
 public:
  virtual ~LinkHandler() = default;
  // Any message but Hello. An error means that the other host broke the protocol.
  virtual Status OnMessage(const LinkPtr& link, const Message& message) = 0;
  // A packet is about to leave anyway, so messages that were not worth one can join it.
  virtual void OnWriting(Link& link) = 0;
  // The kernel has taken the last of a piece.
  virtual void OnSent(Link& link, uint32_t stream, uint32_t piece) = 0;
  // The last call about a link.
  virtual void OnClosed(Link& link) = 0;
};

// Messages overtake pieces, which are sent one after another, in slices.
class Link : public std::enable_shared_from_this<Link> {
 public:
  // `host` is whom we dialled, or zero if the other side did.
  Link(const net::Executor& executor, std::unique_ptr<net::Stream> stream, net::HostId host,
       LinkHandler& handler);

  // Returns once the link has closed, with an error if the other host broke the protocol.
  net::Task<Status> Run();
  // The handler hears of it later, never during this call.
  void Close();

  void Send(Message message);
  void SendPiece(uint32_t stream, uint32_t piece, std::shared_ptr<const std::string> bytes);
  // Drops what is queued on the stream, with no OnSent.
  void DropPieces(uint32_t stream);

  bool closed() const { return closed_; }
  const net::Identity& identity() const { return *stream_->peer(); }
  // The name in its certificate, and its network address without the port.
  const std::string& name() const { return name_; }
  net::HostId host() const { return host_; }
  const std::string& site() const { return site_; }
  // When bytes last arrived.
  Deadline heard_at() const { return heard_at_; }

 private:
  struct Outgoing {
    uint32_t stream;
    uint32_t piece;
    std::shared_ptr<const std::string> bytes;
    size_t sent = 0;
  };

  net::Task<> Read();
  Status Dispatch(std::string_view& bytes);
  net::Task<> Write();

  const std::unique_ptr<net::Stream> stream_;
  LinkHandler& handler_;
  const std::string name_;
  net::HostId host_;
  std::string site_;
  bool greeted_ = false;
  bool closed_ = false;
  Status fault_;
  Deadline heard_at_ = Clock::now();
  net::Signal writable_;
  bool writer_waits_ = false;
  std::string messages_;
  std::deque<Outgoing> pieces_;
};

}  // namespace lacuna::fill::peer
