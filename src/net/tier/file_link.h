// One link of a chain: the request that brings a file to one origin, and how far it has got.
#pragma once

#include <cstdint>
#include <optional>
#include <stop_token>
#include <string>

#include "net/tier/origins.h"

namespace lacuna::net {

// A sealed file on its way to the origins.
struct Parcel {
  std::string table;
  std::string stage;
  Digest file;
  uint64_t size = 0;
  FileReader read;
  const FileRest* rest = nullptr;  // to send its origin instead
  // If there are any, `size` and `read` are only those of the front, which one origin is to have.
  std::vector<uint32_t> front_leaves;
  std::function<void(const Address&)> on_taken;
};

// Use it from one executor. All that it is given must outlive it.
class FileLink {
 public:
  struct Upstream {
    std::string member;
    std::string link;  // Empty if the member has the whole file.
  };

  // Without a source, this node sends the file itself.
  FileLink(Origins& origins, const Parcel& parcel, const Address& origin,
           std::optional<Upstream> source);

  // kDone means that the origin has checked the file and made it durable. An overloaded origin is
  // waited for. `watched` keeps received_bytes() up to date. Call it once.
  Task<Outcome> Run(Limit limit, bool has_stand_in, bool watched);
  void CallOff() { ended_.request_stop(); }

  const std::string& name() const { return name_; }
  // As the origin last said. What was sent would count the sockets' buffers, which hold megabytes.
  uint64_t received_bytes() const { return received_bytes_; }

 private:
  Task<Outcome> Put(Limit limit, bool has_stand_in);
  Task<Outcome> PutPart(const FileRest* rest, Limit limit, bool has_stand_in);
  Task<Outcome> Copy(Limit limit, bool has_stand_in);
  Task<> Watch();

  Origins& origins_;
  const Parcel& parcel_;
  const Address& origin_;
  const std::optional<Upstream> source_;
  const std::string name_;
  std::stop_source ended_;
  uint64_t sent_bytes_ = 0;
  uint64_t received_bytes_ = 0;
};

}  // namespace lacuna::net
