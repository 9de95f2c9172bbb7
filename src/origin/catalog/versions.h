// Answers about versions from the ledger. Refresh the catalog first.
#pragma once

#include <span>
#include <string>

#include "net/moment_wire.h"
#include "net/tls/identity.h"
#include "net/wire.h"
#include "origin/catalog/ledger.h"
#include "origin/catalog/wall_clock.h"

namespace lacuna::origin {

net::Version Describe(const History& history, const Record& record);
// `number` must be in the history.
Result<net::Version> Describe(const History& history, uint64_t number);
// With only the tables that `reader` may read.
net::Tag Describe(const std::string& name, const Tag& tag, const net::Identity& reader);

// Fails with kTableConflict, which lists the histories and says how to choose one. Also fails as
// History::current() does.
Status CheckOneHistory(const History& history);
// Also fails with kNoSuchTable or kTableDropped, or with kNoSuchVersion if there is a number and no
// version has it.
Status CheckExists(const History& history, std::optional<uint64_t> number = {});

// Without those that are dropped or stopped.
Result<net::TableList> ListTables(const Ledger& ledger, const net::Identity& reader);
net::TagList ListTags(const Ledger& ledger, const net::Identity& reader);
Result<net::HeadReply> ReadHead(const Ledger& ledger, const std::string& table,
                                const net::HeadRequest& request);
// The caller has checked the grants for the tables that are named, and that any time is settled.
// `jumps` are those of most origins' clocks, and matter only if a time is asked for.
Result<net::HeadsReply> ReadHeads(const Ledger& ledger, const net::HeadsRequest& request,
                                  const net::Identity& reader, int64_t now_ms,
                                  std::span<const ClockJump> jumps = {});
Result<net::HistoryReply> ReadHistory(const Ledger& ledger, const std::string& table,
                                      const net::HistoryRequest& request);

// What TableState::misdated_times should be at the tier's time `now_ms`, by one origin's clock
// and by the jumps of most.
Result<TimeSpans> MisdatedTimes(const History& history, int64_t now_ms, const ClockReading& clock,
                                std::span<const ClockJump> jumps);

}  // namespace lacuna::origin
