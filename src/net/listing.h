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

namespace lacuna::net {

using Json = nlohmann::ordered_json;

Json VersionJson(const Version& version);
// With the totals that its root has.
Json SnapshotJson(const Version& version, const format::Root& root);

// Arrays of those. The log has up to `count` versions, from the latest back; 0 means all.
Result<Json> TablesJson(Tier& tier, const Limit& limit = {});
Result<Json> LogJson(Tier& tier, const Version& latest, uint64_t count);

// It suggests a table with a like name.
Error NoSuchTable(Tier& tier, const std::string& name);

Json SchemaJson(const format::Root& root);
Json FilesJson(const format::Root& root, std::span<const format::FileEntry> files);

}  // namespace lacuna::net
