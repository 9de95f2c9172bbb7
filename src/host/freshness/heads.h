// What this host knows of each table's versions: asking origins for them, and the rules by which
// an answer at the latest version may leave.
#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <stop_token>
#include <string>
#include <string_view>
#include <vector>

#include "base/clock.h"
#include "base/mutex.h"
#include "base/result.h"
#include "fill/filler.h"
#include "format/root.h"
#include "format/token.h"
#include "host/freshness/brief_asks.h"
#include "mirror/mirror.h"
#include "net/moment_wire.h"
#include "net/tier.h"

namespace lacuna::host {

// How far a host has accepted the origins' history since it started. A head check that was made
// under an earlier value may be of a history that has since been discarded.
struct Acceptances {
  int64_t heeded_ms = 0;  // the last call of the origins' operator, which is for all tables
  uint64_t by_user = 0;   // each for one table
};

// A version that a query reads.
struct Pinned {
  format::Token token;
  std::shared_ptr<const format::Root> root;
  bool latest = false;
  // If `latest`: the floor that an origin vouched it descends from.
  std::optional<format::Token> floor;
  // If `latest`: the newest versions of other tables that were committed together with this one's.
  std::vector<format::Token> partners;
  // If `latest`: when the origins' operator had last called on hosts to accept their history.
  int64_t accepted_ms = 0;
  Acceptances acceptances;  // If `latest`: those that its check has allowed for.
};

// Thread-safe. It is also the mirror's source of current versions.
class Heads final : public mirror::VersionSource {
 public:
  Heads(mirror::Mirror& mirror, net::Tier& tier, fill::Filler& filler);
  Heads(const Heads&) = delete;
  Heads& operator=(const Heads&) = delete;
  ~Heads() override;

  net::Tier& tier() const { return tier_; }
  mirror::Mirror& mirror() const { return mirror_; }
  BriefAsks& brief_asks() { return brief_asks_; }
  // As Mirror::NoteTags. A failure is only logged, since the pins can still be read on a full disk.
  void NoteTags(std::span<const mirror::PinRecord> tags);
  // Each has made the pins forget some tags, of which an origin may confirm most.
  uint64_t histories_accepted() const { return histories_accepted_; }

  // Asks an origin, every time, for the heads of one moment. Refuses as stale without a reply by
  // the deadline, or if a head is not the floor or one of its descendants. The deadline does not
  // cover fetching the roots. `preview` is for a caller that will go on to read the versions, and
  // has the NamesInSql of its query.
  Result<std::vector<Pinned>> PinLatest(std::span<const std::string> tables,
                                        const net::Limit& limit,
                                        const std::vector<std::string>* preview = nullptr);
  // Two guesses at the result of PinLatest. Neither is `latest`, and neither changes what this host
  // has heard or stored. The first asks nobody. The second asks an origin what it has heard, which
  // needs no catalog, and fails if that is behind this host or of another history.
  std::optional<Pinned> Likeliest(const std::string& table) const;
  Result<std::vector<Pinned>> Announced(std::span<const std::string> tables,
                                        const net::Limit& limit);
  // How long origins have lately taken to vouch.
  Duration UsualCheckTime() const { return usual_check_time_; }
  // The origins say what a number, tag or time means. While they are silent it does without them if
  // this host has the version's root, and, for a tag or a time, has resolved it since it started
  // or is given it as `remembered`. It knows nothing of pins.
  Result<Pinned> PinNamed(const format::VersionName& name, const net::Limit& limit,
                          const std::optional<format::Token>& remembered = {});
  // The tables that there are now, or those that the tag or time `at` has.
  Result<std::vector<std::string>> ListTables(const net::Limit& limit,
                                              const std::optional<format::VersionName>& at = {});
  // The catalog's version with the token's number, which may be another.
  Result<net::Version> AskBriefly(const format::Token& token, const std::stop_token& stop,
                                  BriefAsks::Stake stake = BriefAsks::Stake::kDetail);

  // Fails if the catalog says that the version has expired or never existed. Named versions must
  // work without a catalog, so after a short silence it succeeds.
  Status CheckStillServed(const format::Token& token, const std::stop_token& stop);

  // Fails as a fetch would if no origin can be reached.
  Status CheckOnline(const std::stop_token& stop);
  // The same question for a query that holds all its chunks, and so must not wait long.
  bool SeemsOnline(const std::stop_token& stop);

  // To a fetch, an expired version looks like a lost blob, or like a blob on the one origin that is
  // down. Given a fetch's error, returns the true cause as far as the catalog tells it.
  Error Diagnose(const format::Token& token, Error error, const std::stop_token& stop);

  // Raises the floors to these latest versions, all or none, and returns the sequence number.
  // Refuses as overtaken if a floor has moved to a version that a head does not descend from, or
  // if the origins' history has been accepted since a head was checked.
  Result<uint64_t> Release(std::vector<Pinned> heads, const std::stop_token& stop);
  // The same for a version that is only named as the latest, as by `watch`. It binds the queries
  // that start later, but does not overtake one that is running.
  Status Announce(Pinned head, const std::stop_token& stop);

  // Moves the table's floor to the origins' head, wherever that is, and returns it. Empty if the
  // origins have no such table any more, in which case the floor is dropped.
  Result<std::optional<format::Token>> AcceptHistory(const std::string& table,
                                                     const std::stop_token& stop);

  // It is told of each table whose history is accepted. Set it before any query.
  void OnAccepted(std::function<void(const std::string& table)> tell) { tell_ = std::move(tell); }

  // The last head that an origin confirmed and this host accepted, and when.
  struct Confirmed {
    format::Token token;
    Duration age;
  };
  std::optional<Confirmed> LastConfirmed(const std::string& table) const;
  // The same, to offer in place of the latest: never from before a commit of which this host has
  // given another table's part.
  std::optional<Confirmed> Fallback(const std::string& table) const;
  // The newest version that was confirmed or named, without asking anyone.
  std::optional<format::Token> NewestKnown(const std::string& table) const;

  Result<format::Root> Newest(const std::string& table) override;
  Result<std::vector<format::PagePtr>> Pages(const std::string& table,
                                             std::span<const Digest> ids) override;
  Result<std::vector<format::FooterPtr>> Footers(const std::string& table,
                                                 std::span<const format::FileEntry> files,
                                                 std::span<const std::string> columns) override;
  // Cancels the calls above, for shutdown.
  void Stop() { stopping_.request_stop(); }

 private:
  struct Heard {
    std::optional<format::Token> latest;
    Duration confirmed_at{};                // Since the machine started.
    std::optional<format::Token> named;     // The one with the highest number.
    std::optional<format::Token> numbered;  // The last head whose number is known to be stored.
  };

  Result<net::HeadsReply> AskHeads(const net::HeadsRequest& request, const net::Limit& limit);
  Status RememberNumber(const Pinned& head);
  uint64_t NewestNumber(const std::string& table) const;
  Result<std::shared_ptr<const format::Root>> PeekAtRoot(const format::Token& token,
                                                         const net::Limit& limit);
  Result<bool> HeedOperator(const net::HeadsReply& reply,
                            std::span<const net::HeadsRequest::Wanted> floors,
                            const std::map<std::string, int64_t>& heeded,
                            const std::stop_token& stop);
  enum class Asker : uint8_t { kUser, kOperator };
  Result<std::optional<format::Token>> MoveFloorToHead(const std::string& table, Asker asker,
                                                       const std::stop_token& stop);
  bool PredatesAcceptanceLocked(const Pinned& head) const LACUNA_REQUIRES(release_mutex_);
  Status CheckHead(const net::HeadsReply::Found& found, const std::optional<format::Token>& floor,
                   const std::stop_token& stop);
  Result<format::Token> AskTagOrTime(const format::VersionName& name,
                                     std::optional<format::Token> known, const net::Limit& limit);
  Result<format::Token> AskNumber(const format::VersionName& name, const net::Limit& limit);
  Result<format::Token> CheckNumber(const format::Token& known, const net::Limit& limit);
  Status ForgetNumbers(const std::string& table);
  Status ForgetTags(const std::string& table);
  Result<std::shared_ptr<const format::Root>> LoadRoot(const format::Token& token,
                                                       const std::stop_token& stop);
  Error NoSuchTable(const std::string& table, const std::stop_token& stop);
  Result<std::optional<format::Token>> FloorOf(const std::string& table) const;
  bool Descends(format::Token version, const format::Token& ancestor, const std::stop_token& stop);
  Status CatchUpLocked(std::vector<Pinned>& heads, bool answering, MutexLock& lock,
                       const std::stop_token& stop) LACUNA_REQUIRES(release_mutex_);
  bool OnlyAnnouncedPastLocked(const format::Token& head) const LACUNA_REQUIRES(release_mutex_);

  mirror::Mirror& mirror_;
  net::Tier& tier_;
  fill::Filler& filler_;
  BriefAsks brief_asks_{tier_};
  std::function<void(const std::string&)> tell_ = [](const std::string&) {};
  std::stop_source stopping_;
  std::atomic<uint64_t> histories_accepted_ = 0;
  std::atomic<Duration> usual_check_time_{};
  // Held from the last look at the floors until they are raised. Never held over the network.
  Mutex release_mutex_;
  // Of tables that have been announced: where the floor would be with answers alone.
  std::map<std::string, uint64_t> answered_ LACUNA_GUARDED_BY(release_mutex_);
  // As in Acceptances. They rise only under release_mutex_.
  std::atomic<int64_t> heeded_ms_ = 0;
  std::atomic<uint64_t> accepted_by_user_ = 0;
  // That count, when the user last accepted each table's history.
  std::map<std::string, uint64_t> accepted_at_ LACUNA_GUARDED_BY(release_mutex_);
  mutable Mutex heard_mutex_;
  std::map<std::string, Heard> heard_ LACUNA_GUARDED_BY(heard_mutex_);
  // By TABLE@TAG or TABLE@TIME.
  std::map<std::string, format::Token> resolved_ LACUNA_GUARDED_BY(heard_mutex_);
};

}  // namespace lacuna::host
