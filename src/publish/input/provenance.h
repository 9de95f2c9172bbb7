// Which published files' rows an exported file has. A table that is made again from its export
// must know them, or the job that publishes their folder would add them a second time.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/hash.h"
#include "format/footer.h"

namespace lacuna::publish {

// By name, the ids that they were published under.
using Provenance = std::map<std::string, Digest>;

// The key under which a file that an export has written again lists them.
inline constexpr const char* kProvenanceKey = "lacuna.provenance";

// As hex.
std::string EncodeProvenance(const Provenance& files);
// Empty if the text is malformed.
Provenance DecodeProvenance(std::string_view text);

// The files that were merged into a table's file, or that an export wrote it from.
Provenance ProvenanceOf(const format::Footer& footer);
// Whether the file is as an export wrote it again. Other writers may copy its key-value entries.
bool IsRewrittenExport(const format::Footer& footer);

// What an exported file may have been named in its table. An export puts a number and '-' before
// the names of files and folders that would otherwise be out of order.
std::vector<std::string> NamesBeforeExport(const std::string& name);

}  // namespace lacuna::publish
