#include "host/follow/notices.h"

#include <algorithm>
#include <map>
#include <utility>

#include "base/bytes.h"
#include "host/follow/pace.h"
#include "net/notice_wire.h"

namespace lacuna::host::follow {
namespace {

// So that a watcher's next call finds the host listening still.
constexpr Duration kWatchLinger = std::chrono::minutes(1);
// Likewise, but finds that it has not told the origin to rest.
constexpr Duration kEagerLinger = std::chrono::seconds(3);

struct Table {
  Deadline followed_until;
  Deadline watched_until;
  size_t watchers = 0;  // that are waiting
  Deadline eager_until;
  Deadline muted_until;  // as the origin was last told
  std::optional<format::Token> head;
  std::optional<format::Token> paced_head;
  Pace pace;
  bool live = false;
  std::map<std::string, net::SpreadNews> spreads;
  std::map<std::string, uint64_t> done;  // by spread
  std::vector<uint32_t> columns;
  uint64_t last_request = 0;  // that had it

  // By a user, and not only by a habit.
  bool IsAskedFor(Deadline now) const {
    return followed_until == Deadline::max() || watchers > 0 || watched_until > now;
  }
};

// Returns when the paced head will be due, if it is still behind.
Deadline AdvancePacedHead(Table& table) {
  if (table.paced_head == table.head) return Deadline::max();
  if (Clock::now() < table.pace.next_round()) return table.pace.next_round();
  table.paced_head = table.head;
  table.pace.NoteRound(Clock::now(), table.live);
  return Deadline::max();
}

net::TableCursor CursorOf(Table& table) {
  net::TableCursor cursor{
      .head = table.head, .follows = table.followed_until > Clock::now(), .columns = table.columns};
  for (const auto& [id, news] : table.spreads) {
    const auto done = table.done.find(id);
    cursor.spreads[id] = {news.files.size(), done == table.done.end() ? 0 : done->second,
                          news.held};
  }
  const Deadline now = Clock::now();
  const bool eager = table.watchers > 0 || now < table.eager_until;
  table.muted_until = eager ? now : std::max(now, table.pace.next_round());
  cursor.rest_ms = std::chrono::ceil<std::chrono::milliseconds>(table.muted_until - now).count();
  return cursor;
}

void Apply(const net::TableNews& news, Table& table) {
  table.head = news.head;
  AdvancePacedHead(table);
  std::map<std::string, net::SpreadNews> before = std::exchange(table.spreads, {});
  for (const net::SpreadNews& part : news.spreads) {
    Extend(table.spreads[part.id] = std::move(before[part.id]), part);
  }
  std::erase_if(table.done, [&](const auto& done) { return !table.spreads.contains(done.first); });
}

}  // namespace

struct Notices::State {
  const std::string listener = HexEncode(RandomBytes(8));
  std::function<void()> on_news;
  std::map<std::string, Table> tables;
  uint64_t requests = 0;
  std::stop_source outdated;  // ends the request that is waiting
};

Notices::Notices() : state_(std::make_unique<State>()) {}

Notices::~Notices() = default;

void Notices::SetFollower(std::function<void()> on_news) {
  const MutexLock lock(mutex_);
  state_->on_news = std::move(on_news);
}

void Notices::Follow(const std::string& table, Deadline until) {
  const MutexLock lock(mutex_);
  const Deadline before = std::exchange(state_->tables[table].followed_until, until);
  const bool moves_up = until == Deadline::max() && before != until &&
                        state_->tables[table].last_request != state_->requests;
  if (!moves_up && (before > Clock::now() || until <= Clock::now())) return;
  state_->outdated.request_stop();
}

void Notices::SetColumns(const std::string& table, const std::set<std::string>& columns) {
  std::vector<uint32_t> marks;
  marks.reserve(columns.size());
  for (const std::string& name : columns) marks.push_back(net::ColumnMark(name));
  std::ranges::sort(marks);
  const MutexLock lock(mutex_);
  const auto found = state_->tables.find(table);
  if (found == state_->tables.end()) return;
  // Asking anew costs a handshake, so the news that fewer are wanted waits for the next request.
  if (!std::ranges::includes(found->second.columns, marks)) state_->outdated.request_stop();
  found->second.columns = std::move(marks);
}

std::optional<format::Token> Notices::Head(const std::string& table) const {
  const MutexLock lock(mutex_);
  const auto found = state_->tables.find(table);
  return found == state_->tables.end() ? std::nullopt : found->second.head;
}

void Notices::AwaitHeads(const HeadsByTable& seen, Deadline deadline, const std::stop_token& stop) {
  MutexLock lock(mutex_);
  for (const auto& [name, head] : seen) {
    const auto [entry, is_new] = state_->tables.try_emplace(name);
    Table& table = entry->second;
    const bool moves_up = !table.IsAskedFor(Clock::now()) && table.last_request != state_->requests;
    table.watched_until = std::max(table.watched_until, deadline + kWatchLinger);
    ++table.watchers;
    if (is_new || moves_up || std::exchange(table.muted_until, {}) > Clock::now())
      state_->outdated.request_stop();
  }
  const auto moved = [&](const auto& entry) LACUNA_REQUIRES(mutex_) {
    return state_->tables.at(entry.first).head != entry.second;
  };
  changed_.wait_until(lock, stop, deadline, [&] { return std::ranges::any_of(seen, moved); });
  for (const auto& [name, head] : seen) {
    Table& table = state_->tables.at(name);
    --table.watchers;
    table.eager_until = After(kEagerLinger);
  }
}

std::optional<format::Token> Notices::PacedHead(const std::string& table) const {
  const MutexLock lock(mutex_);
  const auto found = state_->tables.find(table);
  return found == state_->tables.end() ? std::nullopt : found->second.paced_head;
}

Deadline Notices::AdvancePacedHeads() {
  const MutexLock lock(mutex_);
  Deadline next = Deadline::max();
  for (auto& [name, table] : state_->tables) next = std::min(next, AdvancePacedHead(table));
  return next;
}

void Notices::SetLive(const std::string& table, bool live) {
  const MutexLock lock(mutex_);
  const auto found = state_->tables.find(table);
  if (found != state_->tables.end()) found->second.live = live;
}

bool Notices::IsLive(const std::string& table) const {
  const MutexLock lock(mutex_);
  const auto found = state_->tables.find(table);
  return found != state_->tables.end() && found->second.live;
}

std::vector<net::SpreadNews> Notices::Spreads(const std::string& table) const {
  std::vector<net::SpreadNews> spreads;
  const MutexLock lock(mutex_);
  if (const auto found = state_->tables.find(table); found != state_->tables.end()) {
    for (const auto& [id, news] : found->second.spreads) spreads.push_back(news);
  }
  return spreads;
}

void Notices::ReportDone(const std::string& table, const std::string& spread, uint64_t files) {
  const MutexLock lock(mutex_);
  const auto found = state_->tables.find(table);
  if (found == state_->tables.end() || !found->second.spreads.contains(spread)) return;
  if (std::exchange(found->second.done[spread], files) == files) return;
  // Asking anew costs a handshake, so it is done only for a publisher that is waiting.
  const net::SpreadNews& news = found->second.spreads.at(spread);
  if (news.held && files >= news.files.size()) state_->outdated.request_stop();
}

void Notices::ReportAllDone(const std::string& table) {
  for (const net::SpreadNews& news : Spreads(table)) ReportDone(table, news.id, news.files.size());
}

net::NoticeRequest Notices::Ask(std::stop_source outdated) {
  const MutexLock lock(mutex_);
  std::erase_if(state_->tables, [now = Clock::now()](const auto& entry) {
    return entry.second.watchers == 0 &&
           std::max(entry.second.followed_until, entry.second.watched_until) <= now;
  });
  net::NoticeRequest request{.listener = state_->listener};
  // If there are too many, those that users asked for come first, and equals take turns.
  std::vector<std::tuple<bool, uint64_t, std::string>> in_line;
  for (const Deadline now = Clock::now(); const auto& [name, table] : state_->tables)
    in_line.emplace_back(!table.IsAskedFor(now), table.last_request, name);
  std::ranges::sort(in_line);
  in_line.resize(std::min(in_line.size(), net::kNoticeTablesMax));
  ++state_->requests;
  for (const auto& [is_habit, last_request, name] : in_line) {
    Table& table = state_->tables.at(name);
    table.last_request = state_->requests;
    request.tables[name] = CursorOf(table);
  }
  net::LimitColumns(request);
  state_->outdated = std::move(outdated);
  return request;
}

void Notices::Hear(const net::NoticeReply& reply) {
  if (reply.tables.empty()) return;
  const MutexLock lock(mutex_);
  for (const auto& [name, news] : reply.tables) {
    if (state_->tables.contains(name)) Apply(news, state_->tables.at(name));
  }
  changed_.notify_all();
  if (state_->on_news) state_->on_news();
}

}  // namespace lacuna::host::follow
