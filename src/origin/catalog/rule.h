// When an origin may vouch for the catalog. journal/recovery.md gives the reasons, and
// rule_test.cc searches every order of faults for a flaw in them.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "origin/catalog/records.h"
#include "origin/catalog/voters.h"

namespace lacuna::origin {

// What an origin says of its ledger.
struct Testimony {
  std::string instance;  // Its process, so that an origin with two addresses counts once.
  bool whole = false;    // See Ledger::whole().
  // The roster when this process last vouched for the catalog. Empty if it has yet to. A disk can
  // be an old one and look whole, but memory can't: once a process has vouched, its ledger has
  // every confirmed change that this origin ever stored.
  Roster vouched;
  // It follows another etcd, or may. It can then confirm commits that this one never sees.
  bool elsewhere = false;
};

struct Evidence {
  Roster roster;  // The latest that the catalog or anyone who was heard knows of each seat.
  std::set<std::string> seeds;             // The origins in this one's settings.
  std::map<std::string, Testimony> heard;  // By address, with this origin's own.
  bool catalog_behind = false;             // It lacks something that one of those ledgers has.
  // The member of etcd that answers, and most of all, have been running since they had all that an
  // origin vouched for.
  bool catalog_unbroken = false;
  // This origin has followed another etcd since it last vouched, and so may have helped another
  // origin to vouch for that one.
  bool has_moved = false;
};

// Whose ledgers count: members that are not forgotten, and seeds that the roster has never named.
std::set<std::string> Members(const Roster& roster, const std::set<std::string>& seeds);

// The origins that must answer first. If there are none, every confirmed change that any member
// still has is in the catalog or in a ledger that was heard.
std::vector<std::string> Awaited(const Evidence& evidence);

// Whether most voters were heard, and have run since they vouched for this roster and this etcd.
// One of any such majority stored each confirmed commit, and each roster that another has replaced.
// A roster that they have not vouched for could be a lost change, or have been cut down in doubt.
bool MostHaveVouched(const Evidence& evidence);
// The same of every member. Their ledgers then have all that any of them has shown.
bool AllHaveVouched(const Evidence& evidence);

}  // namespace lacuna::origin
