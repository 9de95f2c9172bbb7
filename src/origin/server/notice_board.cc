#include "origin/server/notice_board.h"

#include <algorithm>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <utility>

#include "base/mutex.h"
#include "net/notice_wire.h"
#include "origin/catalog/versions.h"
#include "origin/fleet/fleet.h"
#include "origin/server/replies.h"

namespace lacuna::origin {
namespace {

constexpr uint64_t kNoticeRequestBytesMax = 128 << 10;
constexpr uint64_t kSpreadRequestBytesMax = 2 << 20;
constexpr size_t kIdBytesMax = 64;
constexpr size_t kSpreadsMax = 16;         // of one table
constexpr size_t kFollowersMax = 100'000;  // of one table
constexpr std::chrono::seconds kSpreadLastsMax = std::chrono::hours(1);
// A follower that has not asked again within this has gone, and no commit waits for it.
constexpr Duration kFollowerSilenceMax = net::kNoticeWait + std::chrono::seconds(5);
// Hosts erase the files of a spread that ends before they hear of its commit.
constexpr Duration kCommitNewsWaitMax = std::chrono::seconds(10);
// An election of the catalog's leader should not send every host to another origin.
constexpr Duration kCutOffPatience = std::chrono::milliseconds(1500);
constexpr Duration kIsolationPatience = std::chrono::seconds(5);

// Empty unless the grace of a table of that name has ended.
std::string FreedLine(const History& history) {
  const Retention& retention = history.state().retention;
  const auto out_of_turn = std::ranges::count(retention.drops, false, &Drop::in_grace);
  if (retention.freed_through == 0 && out_of_turn == 0) return "";
  return std::format("{} {} {}\n", history.table(), retention.freed_through, out_of_turn);
}

std::optional<format::Token> HeadOf(const Ledger& ledger, const std::string& table) {
  const History history = ledger.Of(table);
  if (!CheckExists(history).ok()) return std::nullopt;
  return format::Token{table, history.state().head, history.state().root};
}

void Count(std::span<const uint32_t> columns, net::ColumnCounts& counts) {
  for (const uint32_t mark : columns) {
    if (counts.size() < net::kFollowedColumnsMax || counts.contains(mark)) ++counts[mark];
  }
}

Error BadId() {
  return Fail(Code::kInvalid, Reason::kBadMessage, "an id may have up to {} bytes", kIdBytesMax);
}

}  // namespace

// The tables that somebody listens to or spreads. Thread-safe.
class NoticeBoard::Tables {
 public:
  explicit Tables(const Ledger& ledger) : ledger_(ledger) {}

  void Join(const net::NoticeRequest& request, const net::Signal& signal) {
    const MutexLock lock(mutex_);
    for (const auto& [name, cursor] : request.tables) {
      Table& table = tables_[name];
      LookLocked(name, table);
      table.waiting.insert(&signal);
      if (!cursor.follows || table.followers.size() >= kFollowersMax) continue;
      Follower& follower = table.followers[request.listener] = {
          .ends_at = After(kFollowerSilenceMax), .columns = cursor.columns};
      for (const auto& [id, progress] : cursor.spreads) {
        if (table.spreads.contains(id)) follower.done[id] = progress.done;
      }
    }
  }

  void Leave(const net::NoticeRequest& request, const net::Signal& signal) {
    const MutexLock lock(mutex_);
    for (const auto& [name, cursor] : request.tables) {
      const size_t places = tables_.at(name).waiting.erase(&signal);
      LACUNA_CHECK(places == 1);
    }
  }

  // Between Join and Leave. No commit then waits for this host, unless it comes back.
  void Release(const net::NoticeRequest& request) {
    const MutexLock lock(mutex_);
    for (const auto& [name, cursor] : request.tables) {
      tables_.at(name).followers.erase(request.listener);
    }
  }

  // Between Join and Leave.
  net::NoticeReply NewsFor(const net::NoticeRequest& request, bool& of_spreads) const {
    net::NoticeReply reply;
    const MutexLock lock(mutex_);
    for (const auto& [name, cursor] : request.tables) {
      const Table& table = tables_.at(name);
      const bool spreads_differ = cursor.follows && SpreadsDiffer(table, cursor);
      of_spreads = of_spreads || spreads_differ;
      if (table.head == cursor.head && !spreads_differ) continue;
      net::TableNews& news = reply.tables[name] = {.head = table.head};
      if (!cursor.follows) continue;
      for (const auto& [id, spread] : table.spreads) {
        const auto heard = cursor.spreads.find(id);
        news.spreads.push_back(
            PartAfter(spread.news, heard == cursor.spreads.end() ? 0 : heard->second.known));
      }
    }
    return reply;
  }

  Result<net::SpreadReply> Spread(const net::SpreadRequest& request) {
    const MutexLock lock(mutex_);
    Table& table = tables_[request.table];
    LookLocked(request.table, table);
    const std::string& id = request.news.id;
    if (request.lasts_s == 0) {
      End(table, id, request.committed);
      return net::SpreadReply();
    }
    const bool is_new = !table.spreads.contains(id);
    if (is_new && table.spreads.size() >= kSpreadsMax) {
      return Fail(Code::kOverloaded, Reason::kOverloaded,
                  "{} publishes of {} are spreading already", kSpreadsMax, request.table);
    }
    auto& [news, ends_at, left_open] = table.spreads[id];
    left_open = request.left_open;
    const std::pair before(news.files.size(), news.held);
    Extend(news, request.news);
    ends_at =
        After(std::chrono::seconds(std::min<uint64_t>(request.lasts_s, kSpreadLastsMax.count())));
    if (is_new || before != std::pair(news.files.size(), news.held)) Wake(table);
    net::SpreadReply reply{.files = news.files.size()};
    for (const auto& [listener, follower] : table.followers) {
      const auto done = follower.done.find(id);
      if (done == follower.done.end() || done->second < reply.files) ++reply.hosts_fetching;
      if (is_new) Count(follower.columns, reply.followed);
    }
    return reply;
  }

  void LookAtHeads(const std::vector<std::string>& names) {
    const MutexLock lock(mutex_);
    for (const std::string& name : names) {
      if (const auto known = tables_.find(name); known != tables_.end())
        LookLocked(name, known->second);
    }
  }

  void DropSilent() {
    const MutexLock lock(mutex_);
    const auto silent = [now = Clock::now()](const auto& entry) {
      return entry.second.ends_at < now;
    };
    for (auto& [name, table] : tables_) {
      std::erase_if(table.followers, silent);
      if (std::erase_if(table.spreads, silent) > 0) Wake(table);
    }
    std::erase_if(tables_, [](const auto& entry) {
      const Table& table = entry.second;
      return table.waiting.empty() && table.spreads.empty() && table.followers.empty();
    });
  }

 private:
  struct OpenSpread {
    net::SpreadNews news;
    Deadline ends_at;
    bool left_open = false;
  };
  struct Follower {
    Deadline ends_at;
    std::map<std::string, uint64_t> done;  // by spread
    std::vector<uint32_t> columns;
  };
  struct Table {
    std::optional<format::Token> head;
    std::map<std::string, OpenSpread> spreads;
    std::map<std::string, Follower> followers;
    std::set<const net::Signal*> waiting;
  };

  static void Wake(const Table& table) {
    for (const net::Signal* signal : table.waiting) signal->Notify();
  }

  static void End(Table& table, const std::string& id, uint64_t committed) {
    const auto spread = table.spreads.find(id);
    if (spread == table.spreads.end()) return;
    if (table.head && table.head->number < committed) {
      spread->second.left_open = true;
      spread->second.ends_at = After(kCommitNewsWaitMax);
      return;
    }
    table.spreads.erase(spread);
    Wake(table);
  }

  static bool SpreadsDiffer(const Table& table, const net::TableCursor& cursor) {
    return table.spreads.size() != cursor.spreads.size() ||
           std::ranges::any_of(table.spreads, [&](const auto& entry) {
             const net::SpreadNews& news = entry.second.news;
             const auto heard = cursor.spreads.find(news.id);
             return heard == cursor.spreads.end() || heard->second.known < news.files.size() ||
                    heard->second.held != news.held;
           });
  }

  void LookLocked(const std::string& name, Table& table) LACUNA_REQUIRES(mutex_) {
    const std::optional<format::Token> head = HeadOf(ledger_, name);
    if (std::exchange(table.head, head) == head) return;
    const auto is_left_open = [](const auto& entry) { return entry.second.left_open; };
    if (std::erase_if(table.spreads, is_left_open) > 0) Wake(table);
  }

  const Ledger& ledger_;
  mutable Mutex mutex_;
  std::map<std::string, Table> tables_ LACUNA_GUARDED_BY(mutex_);
};

// One request's place among those that wait.
class NoticeBoard::Listening {
 public:
  Listening(NoticeBoard& board, const net::NoticeRequest& request, const net::Signal& signal)
      : board_(board), request_(request), signal_(signal) {
    board_.tables_->Join(request_, signal_);
    if (!request_.tables.empty()) ++board_.listeners_;
  }
  Listening(const Listening&) = delete;
  Listening& operator=(const Listening&) = delete;
  ~Listening() {
    if (!request_.tables.empty()) --board_.listeners_;
    board_.tables_->Leave(request_, signal_);
  }

 private:
  NoticeBoard& board_;
  const net::NoticeRequest& request_;
  const net::Signal& signal_;
};

NoticeBoard::NoticeBoard(Core& core, std::shared_ptr<const net::TlsContext> tls)
    : ledger_(core.ledger()),
      catalog_(core.catalog()),
      peers_(core.peers()),
      fleet_(core.fleet()),
      tls_(std::move(tls)),
      tables_(std::make_unique<Tables>(ledger_)) {
  NoteDrops(ledger_.All());
}

NoticeBoard::~NoticeBoard() = default;

bool NoticeBoard::Takes(std::string_view path) {
  return path == net::kHeartbeatPath || path == net::kSpreadPath;
}

net::Task<Status> NoticeBoard::Serve(net::AsyncExchange& exchange) {
  return exchange.request().Path() == net::kHeartbeatPath ? Heartbeat(exchange) : Spread(exchange);
}

void NoticeBoard::LookAtHeads() {
  const uint64_t changes = ledger_.changes();
  if (changes_seen_ == changes) return;
  tables_->LookAtHeads(ledger_.ChangedSince(changes_seen_.exchange(changes)));
}

void NoticeBoard::Tick() {
  LookAtHeads();
  tables_->DropSilent();
  const uint64_t changes = ledger_.changes();
  NoteDrops(ledger_.Of(ledger_.ChangedSince(std::exchange(changes_at_tick_, changes))));
  const Deadline now = Clock::now();
  if (catalog_.health().ok() && peers_.MostAreUp()) in_touch_at_ = now;
  isolated_ = now - in_touch_at_ > kIsolationPatience;
}

void NoticeBoard::NoteDrops(const std::vector<History>& histories) {
  bool changed = false;
  for (const History& history : histories) {
    const std::string line = FreedLine(history);
    const auto old = freed_lines_.extract(history.table());
    changed = changed || line != (old ? old.mapped() : "");
    if (!line.empty()) freed_lines_[history.table()] = line;
  }
  if (!changed) return;
  std::string freed;
  for (const auto& [table, line] : freed_lines_) freed += line;
  drops_mark_ = freed.empty() ? 0 : FastHash(freed) >> 12U;  // 52 bits survive any JSON library.
}

uint64_t NoticeBoard::listeners() const { return listeners_; }

Status NoticeBoard::Admit(const net::Identity& client, net::NoticeRequest& request) {
  if (request.listener.size() > kIdBytesMax) return BadId();
  if (request.tables.size() > net::kNoticeTablesMax) {
    return Fail(Code::kInvalid, Reason::kBadMessage, "a host may listen to {} tables at once",
                net::kNoticeTablesMax);
  }
  std::erase_if(request.tables, [&](const auto& entry) {
    return !format::CheckTableName(entry.first).ok() || !client.MayRead(entry.first);
  });
  net::LimitColumns(request);
  return {};
}

net::Task<Status> NoticeBoard::Heartbeat(net::AsyncExchange& exchange) {
  LACUNA_CO_ASSIGN(const std::string body, co_await exchange.ReadBody(kNoticeRequestBytesMax));
  LACUNA_CO_ASSIGN(auto request, net::FromJson<net::HeartbeatRequest>(body));
  LACUNA_CO_TRY(Admit(*exchange.peer(), request.notices));
  fleet_.Hear(*exchange.peer(), std::exchange(request.summary, {}));
  co_return co_await SendStream(exchange, {}, Pulse(exchange, request));
}

// News of a spread wakes it at once. The marks and the heads are looked at with each pulse.
net::Task<Status> NoticeBoard::Pulse(net::AsyncExchange& exchange,
                                     const net::HeartbeatRequest& request) {
  const net::Signal woken(co_await boost::asio::this_coro::executor);
  const Listening listening(*this, request.notices, woken);
  const std::stop_token gone = exchange.stop_token();
  const std::stop_callback on_gone(gone, [&woken] { woken.Notify(); });
  const Deadline deadline = After(request.standby ? net::kStandbyWait : net::kNoticeWait);
  Deadline in_touch_at = Clock::now();
  Deadline pulse_at = in_touch_at;
  net::HeartbeatReply reply;
  for (bool has_waited = false; !gone.stop_requested();) {
    const Deadline now = Clock::now();
    bool of_spreads = false;
    reply.notices = {};
    if (catalog_.health().ok() || request.notices.tables.empty()) {
      reply.notices = tables_->NewsFor(request.notices, of_spreads);
      in_touch_at = now;
    }
    reply.marks = {tls_->revocations_digest(), peers_.membership_revision(), drops_mark_};
    reply.cut_off = now - in_touch_at > kCutOffPatience;
    reply.isolated = isolated_;
    if (of_spreads || (request.standby && reply.isolated)) break;
    if (!reply.notices.tables.empty() && !request.notices.has_stream && has_waited) break;
    if (reply.marks != request.marks || reply.cut_off || now >= deadline) {
      tables_->Release(request.notices);  // The host may now move to another origin.
      break;
    }
    if (now >= pulse_at) {
      LACUNA_CO_TRY(co_await exchange.Write(" "));
      pulse_at = After(net::kHeartbeatPulse);
    }
    co_await woken.Wait(std::min(deadline, pulse_at));
    has_waited = true;
  }
  const std::string text = net::ToJson(reply);
  co_return co_await exchange.Write(text);
}

net::Task<Status> NoticeBoard::Spread(net::AsyncExchange& exchange) {
  const net::Identity& client = *exchange.peer();
  const auto denied = [&](std::string_view table) {
    return Fail(Code::kDenied, Reason::kNoGrant,
                "the certificate of {} does not allow publishing to {}", client.name, table);
  };
  if (client.role != net::Role::kPublisher) co_return denied("any table");
  LACUNA_CO_ASSIGN(const std::string body, co_await exchange.ReadBody(kSpreadRequestBytesMax));
  LACUNA_CO_ASSIGN(const auto request, net::FromJson<net::SpreadRequest>(body));
  LACUNA_CO_TRY(format::CheckTableName(request.table));
  if (!client.MayPublish(request.table)) co_return denied(request.table);
  if (request.news.id.size() > kIdBytesMax) co_return BadId();
  LACUNA_CO_ASSIGN(const net::SpreadReply reply, tables_->Spread(request));
  co_return co_await Send(exchange, net::ToJson(reply));
}

}  // namespace lacuna::origin
