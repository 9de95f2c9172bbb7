// A session is one connection to one member under one leader. etcd's own identifiers can't serve:
// a restore keeps the cluster id, and can repeat a term and overtake a revision. But it has to
// restart the members, and that breaks every connection.

#include <algorithm>
#include <mutex>
#include <nlohmann/json.hpp>
#include <optional>

#include "base/bytes.h"
#include "base/clock.h"
#include "net/http/client.h"
#include "origin/catalog/catalog_store.h"

namespace lacuna::origin {
namespace {

using Json = nlohmann::json;

// Short, so that a paused member and the election after it fit in a host's five seconds.
constexpr Duration kProbeTimeout = std::chrono::seconds(1);
constexpr Duration kCallTimeout = std::chrono::seconds(2);
// After this many failures in a row, it may be that the catalog is only slow.
constexpr int kFailuresBeforePatience = 6;
constexpr Duration kPatientTimeout = std::chrono::seconds(4);
constexpr std::string_view kProbeKey = "lacuna/1/probe";  // Never written.

std::string Unpack(const Json& encoded) { return Base64Decode(encoded.get<std::string>()).value(); }

Json SwapRequest(std::string_view expected, const std::vector<Entry>& entries) {
  Json compare = {{"key", Base64Encode(entries.front().key)}, {"result", "EQUAL"}};
  if (expected.empty()) {
    compare.update({{"target", "VERSION"}, {"version", "0"}});
  } else {
    compare.update({{"target", "VALUE"}, {"value", Base64Encode(expected)}});
  }
  Json puts = Json::array();
  for (const Entry& entry : entries) {
    puts.emplace_back()["request_put"] = {{"key", Base64Encode(entry.key)},
                                          {"value", Base64Encode(entry.value)}};
  }
  return {{"compare", Json::array({compare})}, {"success", puts}};
}

class EtcdStore final : public CatalogStore {
 public:
  EtcdStore(std::shared_ptr<net::TlsContext> tls, std::vector<net::Address> members, size_t member)
      : tls_(std::move(tls)), members_(std::move(members)), member_(member % members_.size()) {}

  Result<Position> Probe() override {
    const std::scoped_lock lock(mutex_);
    if (!client_) {
      client_.emplace(net::ClientOptions{
          .tls = tls_, .server_role = net::Role::kCatalog, .single_connection = true});
      ++session_;
    }
    LACUNA_TRY(CallLocked("range", {{"key", Base64Encode(kProbeKey)}}, kProbeTimeout));
    return Position{Session{session_}, revision_};
  }

  Result<std::vector<Entry>> Scan(Session session, std::string_view from,
                                  std::string_view to) override {
    const std::scoped_lock lock(mutex_);
    if (!OpenLocked(session)) return Ended();
    const Json request = {{"key", Base64Encode(from)}, {"range_end", Base64Encode(to)}};
    LACUNA_ASSIGN(Reply reply, CallLocked("range", request, kCallTimeout));
    if (!OpenLocked(session)) return Ended();
    return std::move(reply.entries);
  }

  Result<bool> Swap(Session session, std::string_view expected,
                    const std::vector<Entry>& entries) override {
    const std::scoped_lock lock(mutex_);
    if (!OpenLocked(session)) return false;
    LACUNA_ASSIGN(const Reply reply,
                  CallLocked("txn", SwapRequest(expected, entries), kCallTimeout));
    return reply.succeeded;
  }

 private:
  struct Reply {
    std::string reign;  // The cluster and its leader's term.
    int64_t revision = 0;
    bool succeeded = false;
    std::vector<Entry> entries;
  };

  static Error Ended() {
    return Fail(Code::kUnavailable, "session_ended", "the link to etcd or its leader changed");
  }

  static Result<Reply> Parse(const net::Response& response) {
    if (response.status != 200) {
      return Fail(Code::kUnavailable, "etcd_error", "status {}: {:.200}", response.status,
                  response.body);
    }
    try {
      const Json json = Json::parse(response.body);
      const Json& header = json.at("header");
      Reply reply{header.at("cluster_id").dump() + header.at("raft_term").dump(),
                  std::stoll(header.at("revision").get<std::string>()),
                  json.value("succeeded", false),
                  {}};
      for (const Json& entry : json.value("kvs", Json::array())) {
        reply.entries.push_back({Unpack(entry.at("key")), Unpack(entry.at("value"))});
      }
      return reply;
    } catch (const std::exception& error) {
      return Fail(Code::kUnavailable, "etcd_error", "unreadable reply: {:.200}", error.what());
    }
  }

  bool OpenLocked(Session session) const { return client_ && session == Session{session_}; }

  Result<Reply> CallLocked(const std::string& call, const Json& request, Duration timeout) {
    const net::Address& member = members_[member_];
    const std::string body = request.dump();
    const Deadline began = Clock::now();
    timeout = failures_ >= kFailuresBeforePatience
                  ? kPatientTimeout
                  : std::clamp(2 * last_latency_, timeout, kPatientTimeout);
    const auto response =
        client_->Call(member, {.method = "POST", .target = "/v3/kv/" + call, .body = body},
                      {.deadline = began + timeout});
    Result<Reply> reply = response ? Parse(*response) : response.error();
    failures_ = reply ? 0 : std::min(failures_ + 1, kFailuresBeforePatience);
    last_latency_ = reply ? Clock::now() - began : Duration();
    if (!reply) {
      client_.reset();
      member_ = (member_ + 1) % members_.size();
      return WithContext("etcd at " + member.ToString(), reply.error());
    }
    if (reply->reign != reign_ || reply->revision < revision_) ++session_;
    reign_ = reply->reign;
    revision_ = reply->revision;
    return reply;
  }

  const std::shared_ptr<net::TlsContext> tls_;
  const std::vector<net::Address> members_;

  std::mutex mutex_;
  size_t member_;
  std::optional<net::HttpClient> client_;
  uint64_t session_ = 0;
  std::string reign_;
  int64_t revision_ = 0;
  int failures_ = 0;
  Duration last_latency_{};
};

}  // namespace

std::unique_ptr<CatalogStore> MakeEtcdStore(std::shared_ptr<net::TlsContext> tls,
                                            std::vector<net::Address> members,
                                            size_t first_member) {
  return std::make_unique<EtcdStore>(std::move(tls), std::move(members), first_member);
}

}  // namespace lacuna::origin
