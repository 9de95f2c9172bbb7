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
constexpr Duration kWaitWithoutStreamMax = std::chrono::seconds(1);

struct Table {
  Deadline followed_until;
  Deadline watched_until;
  size_t watchers = 0;                // that are waiting
  std::optional<format::Token> head;  // The later of these two.
  std::optional<format::Token> streamed_head;
  std::optional<format::Token> heartbeats_head;
  std::optional<format::Token> paced_head;
  Pace pace;
  bool live = false;
  std::map<std::string, net::SpreadNews> spreads;
  std::map<std::string, uint64_t> done;  // by spread
  std::vector<uint32_t> columns;
  std::optional<net::frames::Columns> streamed_columns;
  uint64_t last_request = 0;  // that had it

  bool IsListenedTo(Deadline now) const {
    return watchers > 0 || std::max(followed_until, watched_until) > now;
  }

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
  net::TableCursor cursor{.head = table.heartbeats_head,
                          .follows = table.followed_until > Clock::now(),
                          .columns = table.columns};
  for (const auto& [id, news] : table.spreads) {
    const auto done = table.done.find(id);
    cursor.spreads[id] = {news.files.size(), done == table.done.end() ? 0 : done->second,
                          news.held};
  }
  return cursor;
}

uint64_t NumberOf(const std::optional<format::Token>& head) { return head ? head->number : 0; }

// The stream and the heartbeat may come from two origins, of which either may be a little behind.
// So a source takes the head back only if it has gone back itself, as after a drop or a restore.
void HearHead(const std::optional<format::Token>& head, std::optional<format::Token>& of_source,
              Table& table) {
  const std::optional<format::Token> before = std::exchange(of_source, head);
  const bool went_back = head != before && NumberOf(head) <= NumberOf(before);
  if (went_back || NumberOf(head) > NumberOf(table.head)) table.head = head;
  AdvancePacedHead(table);
}

void Apply(const net::TableNews& news, Table& table) {
  HearHead(news.head, table.heartbeats_head, table);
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
  std::function<void()> on_wishes_changed;
  bool has_stream = false;
  std::map<std::string, Table> tables;
  uint64_t requests = 0;
  std::stop_source outdated;  // ends the request that is waiting

  void NoteWishesChanged() const {
    if (on_wishes_changed) on_wishes_changed();
  }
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
  state_->NoteWishesChanged();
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

void Notices::SetStreamedColumns(const std::string& table, const std::set<std::string>& columns) {
  std::optional<net::frames::Columns> wanted;
  if (!columns.empty() && columns.size() <= net::frames::kWishedColumnsMax) {
    wanted.emplace(columns.begin(), columns.end());
  }
  const MutexLock lock(mutex_);
  const auto found = state_->tables.find(table);
  if (found == state_->tables.end() || found->second.streamed_columns == wanted) return;
  found->second.streamed_columns = std::move(wanted);
  state_->NoteWishesChanged();
}

std::optional<format::Token> Notices::Head(const std::string& table) const {
  const MutexLock lock(mutex_);
  const auto found = state_->tables.find(table);
  return found == state_->tables.end() ? std::nullopt : found->second.head;
}

void Notices::AwaitHeads(const HeadsByTable& seen, Deadline deadline, const std::stop_token& stop) {
  MutexLock lock(mutex_);
  for (const auto& [name, head] : seen) {
    Table& table = state_->tables[name];
    if (!table.IsAskedFor(Clock::now())) state_->NoteWishesChanged();
    table.watched_until = std::max(table.watched_until, deadline + kWatchLinger);
    ++table.watchers;
  }
  const auto moved = [&](const auto& entry) LACUNA_REQUIRES(mutex_) {
    return state_->tables.at(entry.first).head != entry.second;
  };
  for (bool over = false; !over;) {
    const Deadline look_at = std::min(deadline, After(kWaitWithoutStreamMax));
    over = changed_.wait_until(lock, stop, look_at,
                               [&] { return std::ranges::any_of(seen, moved); }) ||
           stop.stop_requested() || look_at == deadline || !state_->has_stream;
  }
  for (const auto& [name, head] : seen) --state_->tables.at(name).watchers;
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
    return !entry.second.IsListenedTo(now);
  });
  net::NoticeRequest request{.listener = state_->listener, .has_stream = state_->has_stream};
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

void Notices::OnWishesChanged(std::function<void()> on_change) {
  const MutexLock lock(mutex_);
  state_->on_wishes_changed = std::move(on_change);
}

net::frames::Wishes Notices::Wishes() const {
  net::frames::Wishes wishes;
  const Deadline now = Clock::now();
  const MutexLock lock(mutex_);
  // If there are too many, those that users asked for come first. The heartbeat tells of the rest.
  for (const bool asked_for : {true, false}) {
    for (const auto& [name, table] : state_->tables) {
      if (wishes.size() == net::frames::kListenedTablesMax) return wishes;
      if (table.IsListenedTo(now) && table.IsAskedFor(now) == asked_for &&
          format::CheckTableName(name).ok()) {
        wishes[name].columns = table.streamed_columns;
      }
    }
  }
  return wishes;
}

void Notices::HearHeads(const net::frames::Heads& heads) {
  const MutexLock lock(mutex_);
  state_->has_stream = true;
  bool follower_has_news = false;
  for (const auto& [name, head] : heads.tables) {
    const auto found = state_->tables.find(name);
    if (found == state_->tables.end()) continue;
    Table& table = found->second;
    // A follower that is behind already wakes by itself when its next round is due.
    const bool was_level = table.paced_head == table.head;
    HearHead(head, table.streamed_head, table);
    follower_has_news = follower_has_news || was_level || table.paced_head == table.head;
  }
  changed_.notify_all();
  if (follower_has_news && state_->on_news) state_->on_news();
}

void Notices::HearStreamEnd() {
  const MutexLock lock(mutex_);
  state_->has_stream = false;
}

}  // namespace lacuna::host::follow
