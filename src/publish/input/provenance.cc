#include "publish/input/provenance.h"

#include <ranges>
#include <utility>

#include "base/bytes.h"
#include "base/text.h"
#include "publish/rows/parts.h"

namespace lacuna::publish {

std::string EncodeProvenance(const Provenance& files) {
  ByteWriter out;
  for (const auto& [name, id] : files) {
    out.String(name);
    out.Hash(id);
  }
  return HexEncode(out.view());
}

Provenance DecodeProvenance(std::string_view text) {
  const std::string bytes = HexDecode(text).value_or("");
  Provenance files;
  ByteReader in(bytes);
  while (in.ok() && !in.rest().empty()) {
    const std::string name(in.String());
    files[name] = in.Hash();
  }
  return in.ok() ? files : Provenance();
}

Provenance ProvenanceOf(const format::Footer& footer) {
  Provenance files;
  for (const Part& part : PartsOf(footer)) files[part.name] = part.id;
  if (IsRewrittenExport(footer))
    files.merge(DecodeProvenance(FindKeyValue(footer, kProvenanceKey)));
  return files;
}

bool IsRewrittenExport(const format::Footer& footer) {
  return footer.created_by().starts_with("DuckDB") && !FindKeyValue(footer, kProvenanceKey).empty();
}

std::vector<std::string> NamesBeforeExport(const std::string& name) {
  std::vector<std::string> names = {""};
  for (const auto piece : std::views::split(name, '/')) {
    const std::string part(piece.begin(), piece.end());
    const size_t digits = part.find_first_not_of("0123456789");
    const bool numbered = digits != 0 && digits != std::string::npos && part[digits] == '-';
    for (std::string start : std::exchange(names, {})) {
      if (!start.empty()) start += '/';
      names.push_back(start + part);
      if (numbered) names.push_back(start + part.substr(digits + 1));
    }
  }
  std::erase(names, name);
  return names;
}

}  // namespace lacuna::publish
