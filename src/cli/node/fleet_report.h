// How `cluster hosts` and `cluster publishes` lay out their results. None ends in a line break.
#pragma once

#include <string>
#include <vector>

#include "origin/fleet/fleet_wire.h"
#include "origin/fleet/symptoms.h"

namespace lacuna::cli {

std::string HostsTable(const std::vector<origin::SightingPtr>& hosts,
                       const origin::Examination& examination);
std::string HostsJson(const std::vector<origin::SightingPtr>& hosts,
                      const origin::Examination& examination);
std::string PublishesTable(const origin::PublishList& list);

}  // namespace lacuna::cli
