// An origin in memory that can be told to misbehave.
#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "base/clock.h"
#include "net/http/server.h"
#include "net/transport/socket.h"
#include "net/wire.h"

namespace lacuna::net {

// A link of limited speed, which several origins may share.
class MockLink {
 public:
  explicit MockLink(double bytes_per_second) : bytes_per_second_(bytes_per_second) {}
  void Pass(size_t bytes, const std::stop_token& stop);

 private:
  const double bytes_per_second_;
  std::mutex mutex_;
  Deadline free_;
};

struct Faults {
  enum class Reply : uint8_t { kRight, kCut, kShort, kShifted, kZeroed, kWholeFile, kErrorPage };

  Duration delay{};  // Before any reply.
  Reply reply = Reply::kRight;
  std::shared_ptr<MockLink> link;
  size_t piece_bytes = 16 << 10;  // One TLS record, which the client can read only whole.
  std::optional<uint64_t> pause_after_bytes;
  std::optional<Error> refusal;  // Of all but kMembership.
  size_t refusals_max = SIZE_MAX;
  bool serves_own_reads = false;  // Its refusals say so.
  bool lose_commit_reply = false;
};

class MockOrigin {
 public:
  explicit MockOrigin(std::shared_ptr<TlsContext> tls);

  const Address& address() const { return address_; }
  // It keeps its port, so that no other test comes to answer there.
  void Kill();
  void Set(Faults faults);
  void Set(Membership membership);
  // What it says of the others from now on, as in net/wellness_wire.h.
  void SetWord(std::string down, std::string slow = "");
  void Store(const Digest& digest, std::string bytes);
  bool Has(const Digest& digest) const;
  // When each such request arrived.
  std::vector<Deadline> Calls(Call call) const;

  // The head of every table has this number.
  static constexpr uint64_t kHeadNumber = 2500;

 private:
  void Serve(BlockingExchange& exchange);
  std::string Answer(const Route& route, const std::string& body);
  std::string ReadRanges(const std::string& body) const;
  std::string GetMetadata(const std::string& body) const;

  mutable std::recursive_mutex mutex_;
  Faults faults_;
  Membership membership_;
  Headers word_;
  std::map<Digest, std::string> blobs_;
  std::map<Call, std::vector<Deadline>> calls_;
  std::unique_ptr<HttpServer> server_;
  Address address_;
  Socket dead_port_;
};

}  // namespace lacuna::net
