// A session is one connection to one member under one leader. etcd's own identifiers can't serve:
// a restore keeps the cluster id, and can repeat a term and overtake a revision. But it has to
// restart the members, and that breaks every connection.

#include <algorithm>
#include <functional>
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

// How long a call may be silent before other members are tried as well. Short, so that a paused
// member and the election after it fit in a host's five seconds.
constexpr Duration kProbeSilence = std::chrono::seconds(1);
constexpr Duration kCallSilence = std::chrono::seconds(2);
constexpr Duration kSilenceMax = std::chrono::seconds(4);
constexpr Duration kTimeout = std::chrono::seconds(5);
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

struct Reply {
  std::string reign;  // The cluster and its leader's term.
  int64_t revision = 0;
  bool succeeded = false;
  std::vector<Entry> entries;
};

Result<Reply> Parse(const net::Response& response) {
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

struct Call {
  std::string target;
  std::string body;
};

Call Range(const Json& request) { return {"/v3/kv/range", request.dump()}; }
Call ProbeCall() { return Range({{"key", Base64Encode(kProbeKey)}}); }

// One connection to one member, made by its first call.
struct Link {
  Link(std::shared_ptr<net::TlsContext> tls, net::Address to)
      : member(std::move(to)),
        client({.tls = std::move(tls),
                .server_role = net::Role::kCatalog,
                .single_connection = true}) {}

  const net::Address member;
  net::HttpClient client;
};
using LinkPtr = std::shared_ptr<Link>;

struct Answer {
  LinkPtr link;
  Reply reply;
  Duration latency{};
};

// A call, and while it is silent a probe over a new link each second. The first answer wins. The
// call is never given up for a probe that has not answered: if all of etcd is slow, a new link
// would only add a handshake and a check of the ledgers.
class Race {
 public:
  Race(std::function<LinkPtr()> next_link, const net::Executor& executor)
      : next_link_(std::move(next_link)), executor_(executor), changed_(executor) {}

  net::Task<Result<Answer>> Run(LinkPtr link, Call call, Duration silence) {
    Start(std::move(link), std::move(call));
    for (Deadline hedge = After(silence); running_ > 0;) {
      if (winner_ || hedge >= deadline_) {
        co_await changed_.Wait();
      } else if (Clock::now() < hedge) {
        co_await changed_.Wait(hedge);
      } else {
        Start(next_link_(), ProbeCall());
        hedge = After(kProbeSilence);
      }
    }
    if (winner_) co_return *std::move(winner_);
    co_return first_failure_.error();
  }

 private:
  void Start(LinkPtr link, Call call) {
    ++running_;
    net::Spawn(executor_, Ask(std::move(link), std::move(call)));
  }

  net::Task<> Ask(LinkPtr link, Call call) {
    const Deadline began = Clock::now();
    const net::Request request{.method = "POST", .target = call.target, .body = call.body};
    const net::CallOptions options{.deadline = deadline_, .stop = won_.get_token()};
    const auto response = co_await link->client.AsyncCall(link->member, request, options);
    Result<Reply> reply = response ? Parse(*response) : response.error();
    if (reply && !winner_) {
      winner_ = {link, *std::move(reply), Clock::now() - began};
      won_.request_stop();
    } else if (!reply && first_failure_.ok()) {
      first_failure_ = WithContext("etcd at " + link->member.ToString(), reply.error());
    }
    --running_;
    changed_.Notify();
  }

  const std::function<LinkPtr()> next_link_;
  const net::Executor executor_;
  const net::Signal changed_;
  const Deadline deadline_ = After(kTimeout);
  std::stop_source won_;
  size_t running_ = 0;
  std::optional<Answer> winner_;
  Status first_failure_;
};

class EtcdStore final : public CatalogStore {
 public:
  EtcdStore(std::shared_ptr<net::TlsContext> tls, std::vector<net::Address> members, size_t member)
      : tls_(std::move(tls)), members_(std::move(members)), next_member_(member) {}

  Result<Position> Probe() override {
    const std::scoped_lock lock(mutex_);
    LACUNA_TRY(CallLocked(ProbeCall(), kProbeSilence));
    return Position{Session{session_}, revision_};
  }

  Result<std::vector<Entry>> Scan(Session session, std::string_view from,
                                  std::string_view to) override {
    const std::scoped_lock lock(mutex_);
    if (!OpenLocked(session)) return Ended();
    const Json request = {{"key", Base64Encode(from)}, {"range_end", Base64Encode(to)}};
    LACUNA_ASSIGN(Reply reply, CallLocked(Range(request), kCallSilence));
    if (!OpenLocked(session)) return Ended();
    return std::move(reply.entries);
  }

  Result<bool> Swap(Session session, std::string_view expected,
                    const std::vector<Entry>& entries) override {
    const std::scoped_lock lock(mutex_);
    if (!OpenLocked(session)) return false;
    const LinkPtr link = link_;
    const Call call{"/v3/kv/txn", SwapRequest(expected, entries).dump()};
    LACUNA_ASSIGN(const Reply reply, CallLocked(call, kCallSilence));
    if (link_ != link) return Ended();
    return reply.succeeded;
  }

 private:
  static Error Ended() {
    return Fail(Code::kUnavailable, "session_ended", "the link to etcd or its leader changed");
  }

  bool OpenLocked(Session session) const { return link_ && session == Session{session_}; }

  LinkPtr NextLinkLocked() {
    return std::make_shared<Link>(tls_, members_[next_member_++ % members_.size()]);
  }

  net::Task<Result<Answer>> RaceLocked(Call call, Duration silence) {
    Race race([this] { return NextLinkLocked(); }, co_await boost::asio::this_coro::executor);
    LinkPtr link = link_ ? link_ : NextLinkLocked();
    co_return co_await race.Run(std::move(link), std::move(call), silence);
  }

  // If the link has changed afterwards, the reply is a probe's.
  Result<Reply> CallLocked(Call call, Duration silence) {
    silence = std::clamp(2 * last_latency_, silence, kSilenceMax);
    Result<Answer> answer = net::RunHere(RaceLocked(std::move(call), silence));
    last_latency_ = answer ? answer->latency : Duration();
    if (!answer) {
      link_.reset();
      return answer.error();
    }
    const Reply& reply = answer->reply;
    if (answer->link != link_ || reply.reign != reign_ || reply.revision < revision_) ++session_;
    link_ = answer->link;
    next_member_ = std::ranges::find(members_, link_->member) - members_.begin() + 1;
    reign_ = reply.reign;
    revision_ = reply.revision;
    return std::move(answer->reply);
  }

  const std::shared_ptr<net::TlsContext> tls_;
  const std::vector<net::Address> members_;

  std::mutex mutex_;
  size_t next_member_;
  LinkPtr link_;
  uint64_t session_ = 0;
  std::string reign_;
  int64_t revision_ = 0;
  Duration last_latency_{};
};

}  // namespace

std::unique_ptr<CatalogStore> MakeEtcdStore(std::shared_ptr<net::TlsContext> tls,
                                            std::vector<net::Address> members,
                                            size_t first_member) {
  return std::make_unique<EtcdStore>(std::move(tls), std::move(members), first_member);
}

}  // namespace lacuna::origin
