// What the origins have lately said of the tables that this host listens to.
#pragma once

#include <condition_variable>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <stop_token>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/mutex.h"
#include "format/token.h"
#include "host/stream/listener.h"

namespace lacuna::net {
struct NoticeReply;
struct NoticeRequest;
struct SpreadNews;
}  // namespace lacuna::net

namespace lacuna::host::follow {

// The stream brings heads, and the heartbeat brings spreads. Notices can be late, lost or behind
// the head. Thread-safe.
class Notices final : public stream::Listener {
 public:
  using HeadsByTable = std::map<std::string, std::optional<format::Token>>;

  Notices();
  Notices(const Notices&) = delete;
  Notices& operator=(const Notices&) = delete;
  ~Notices() override;

  // `on_news` must be brief, and must not call back. Null takes it away.
  void SetFollower(std::function<void()> on_news);
  // Listens for heads and spreads until `until`, instead of any earlier time given here.
  void Follow(const std::string& table, Deadline until);
  // Of a table that is followed: what the host expects to read, so that publishers send it first.
  void SetColumns(const std::string& table, const std::set<std::string>& columns);
  // Of a live table: the columns whose chunks its frames should have. With none it gets no frames.
  void SetStreamedColumns(const std::string& table, const std::set<std::string>& columns);

  std::optional<format::Token> Head(const std::string& table) const;
  // Listens, and returns once some table's Head() is not as `seen`, or at the deadline. While the
  // host has no stream, it returns after a second at most, so that the caller asks the origins.
  void AwaitHeads(const HeadsByTable& seen, Deadline deadline, const std::stop_token& stop);

  // The head to fetch ahead for. It skips versions of a table that changes faster than its Pace.
  std::optional<format::Token> PacedHead(const std::string& table) const;
  // Moves on those that are due. Returns when the next one is, short of news.
  Deadline AdvancePacedHeads();
  void SetLive(const std::string& table, bool live);
  bool IsLive(const std::string& table) const;

  std::vector<net::SpreadNews> Spreads(const std::string& table) const;
  // This host has what it wants of the spread's first `files`.
  void ReportDone(const std::string& table, const std::string& spread, uint64_t files);
  void ReportAllDone(const std::string& table);

  // For the heartbeat. `outdated` is stopped when the request should be made afresh.
  net::NoticeRequest Ask(std::stop_source outdated);
  void Hear(const net::NoticeReply& reply);

  void OnWishesChanged(std::function<void()> on_change) override;
  net::frames::Wishes Wishes() const override;
  void HearHeads(const net::frames::Heads& heads) override;
  void HearStreamEnd() override;

 private:
  struct State;

  mutable Mutex mutex_;
  std::condition_variable_any changed_;
  const std::unique_ptr<State> state_ LACUNA_PT_GUARDED_BY(mutex_);
};

}  // namespace lacuna::host::follow
