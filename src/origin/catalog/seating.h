// How origins' labels and the switch to this release's rules get into the roster, and from there
// to everyone. journal/switch.md gives the reasons.
#pragma once

#include <map>
#include <set>
#include <string>

#include "base/result.h"
#include "net/domains.h"
#include "net/wire.h"
#include "origin/catalog/records.h"

namespace lacuna::origin {

class Catalog;
class Ledger;
class Peers;

// With its revision. `seeds` are the members until the roster has any.
net::Membership MembershipOf(const Roster& roster, const std::set<std::string>& seeds = {});
net::Domains DomainsOf(const Roster& roster);

// What to record of an origin whose settings say `wanted`. A site or a rack stays until another is
// given. So does a capacity that is nearly right, since some file systems' sizes waver.
net::Labels Relabel(const net::Labels& recorded, const net::Labels& wanted);

// Fails if an origin with these labels, once active, would leave the tier without its domains.
Status CheckMayBeActive(const Roster& roster, const std::string& address,
                        const net::Labels& labels);
// Whether a file has more copies, or copies in larger failure domains, under `roster`.
bool PromisesMore(const Roster& roster, const Roster& before);
// The roster once this origin has joined it. Fails as CheckMayBeActive() does.
Result<Roster> WithNewSeat(const Roster& roster, const std::string& address,
                           const net::Labels& labels);

// The roster of a new tier, with its origins' labels and the latest rules that they all can follow.
// Fails if one of them is silent, or is of a release before 0.5.0.
Result<Roster> FirstRoster(Peers& peers);

// Fails in the same way, if the roster's rules don't yet shut such releases out (net/rules.h).
Status CheckNoOriginIsTooOld(const Roster& roster, Peers& peers);

// Records this origin's labels, moves votes (voters.h), and makes the switch if every member says
// that it can. It costs nothing once there is nothing to do. After a failure, call
// it again.
Status KeepSeatCurrent(Catalog& catalog, const Ledger& ledger, Peers& peers,
                       const net::Labels& labels);

}  // namespace lacuna::origin
