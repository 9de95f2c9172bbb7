// Questions to the origins that bind this host to no version: what there is, whether they can be
// reached, and why a fetch has failed.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <stop_token>
#include <string>
#include <vector>

#include "base/result.h"
#include "fill/filler.h"
#include "format/root.h"
#include "format/token.h"
#include "host/freshness/brief_asks.h"
#include "mirror/mirror.h"
#include "net/moment_wire.h"
#include "net/tier.h"

namespace lacuna::host {

// The refusal of a query that would have to fetch.
Error OriginsSilent();
// What a fetch still gets, once its query has waited for the origins in vain.
inline constexpr Duration kFetchWaitMin = std::chrono::milliseconds(500);

// Thread-safe. Its arguments must outlive it.
class Inquiries {
 public:
  Inquiries(mirror::Mirror& mirror, net::Tier& tier, fill::Filler& filler, BriefAsks& brief_asks)
      : mirror_(mirror), tier_(tier), filler_(filler), brief_asks_(brief_asks) {}

  // A request, as yet for no table, at the name's tag or time.
  static net::HeadsRequest RequestAt(const format::VersionName& name);
  // Sends such a request. It waits past the limit while the origins are only slow to settle a time.
  Result<net::HeadsReply> AskAt(const net::HeadsRequest& request, const net::Limit& limit);
  // The tables that there are now, or those that the tag or time `at` has.
  Result<std::vector<std::string>> ListTables(const net::Limit& limit,
                                              const std::optional<format::VersionName>& at = {});
  // The catalog's version with the token's number, which may be another.
  Result<net::Version> AskBriefly(const format::Token& token, const std::stop_token& stop,
                                  BriefAsks::Stake stake = BriefAsks::Stake::kDetail);
  // From the mirror, or else from the origins, and then it is stored.
  Result<std::shared_ptr<const format::Root>> LoadRoot(const format::Token& token,
                                                       const std::stop_token& stop);

  // Fails if the catalog says that the version has expired or never existed. Named versions must
  // work without a catalog, so after a short silence it succeeds.
  Status CheckStillServed(const format::Token& token, const std::stop_token& stop);
  // Fails as a fetch would if no origin can be reached.
  Status CheckOnline(const std::stop_token& stop);
  // Whether no origin answers for that long, while a fetch `is_stuck`. It returns as soon as either
  // is untrue, or the origins refuse connections, which a fetch finds out for itself. It goes on
  // waiting while peers deliver.
  bool StaySilent(Duration patience, const std::function<bool()>& is_stuck,
                  const std::stop_token& stop);
  // Stops `fetch` in that case, unless the result has ended. A quick fetch costs no question.
  BackgroundJob StopIfSilent(std::stop_source fetch, Duration patience,
                             std::function<bool()> is_stuck);
  // CheckOnline, for a query that holds all its chunks, and so must not wait long.
  bool SeemsOnline(const std::stop_token& stop);

  // To a fetch, an expired version looks like a lost blob, or like a blob on the one origin that is
  // down. Given a fetch's error, returns the true cause as far as the catalog tells it.
  Error Diagnose(const format::Token& token, Error error, const std::stop_token& stop);
  // It suggests a name that is like `table`.
  Error NoSuchTable(const std::string& table, const std::stop_token& stop);

 private:
  mirror::Mirror& mirror_;
  net::Tier& tier_;
  fill::Filler& filler_;
  BriefAsks& brief_asks_;
};

}  // namespace lacuna::host
