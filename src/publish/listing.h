// The listings `tables`, `log`, `schema` and `files`, as JSON. The command line makes them from the
// origins, and a host for those who ask through its socket.
#pragma once

#include <cstdint>
#include <nlohmann/json.hpp>
#include <span>

#include "base/result.h"
#include "format/file_entry.h"
#include "format/root.h"
#include "net/tier.h"
#include "publish/head/table.h"

namespace lacuna::publish {

using Json = nlohmann::ordered_json;

Json VersionJson(const net::Version& version);
// With the totals that its root has.
Json SnapshotJson(const net::Version& version, const format::Root& root);

// Arrays of those. The log has up to `count` versions, from the latest back; 0 means all.
Result<Json> TablesJson(net::Tier& tier, const net::Limit& limit = {});
Result<Json> LogJson(Table& table, const net::Version& latest, uint64_t count);

Json SchemaJson(const format::Root& root);
Json FilesJson(const format::Root& root, std::span<const format::FileEntry> files);

}  // namespace lacuna::publish
