#include "publish/input/provenance.h"

#include <algorithm>

#include "format/parquet/layout.h"
#include "format/parquet/thrift.h"
#include "mend/reencode.h"
#include "publish/rows/parts.h"

namespace lacuna::publish {
namespace {

constexpr std::string_view kEngineWriter = "DuckDB";

}  // namespace

// The engine copies no entry, and a source is believed only of the very chunks that it speaks of.
bool ListsItsProvenance(const format::Footer& footer) {
  return !FindKeyValue(footer, format::kProvenanceKey).empty() &&
         (footer.created_by().starts_with(kEngineWriter) || mend::SourceOf(footer) != footer.id());
}

Provenance ProvenanceOf(const format::Footer& footer) {
  return ListsItsProvenance(footer) ? DecodeProvenance(FindKeyValue(footer, format::kProvenanceKey))
                                    : MergedInto(footer);
}

Result<Provenance> ProvenanceOfRewritten(const format::ByteSource& file) {
  LACUNA_ASSIGN(const std::string tail, format::ReadTail(file));
  LACUNA_ASSIGN(const format::Layout layout, format::ParseLayout(tail));
  const auto pair =
      std::ranges::find(layout.key_values, format::kProvenanceKey, &format::Footer::KeyValue::key);
  if (!layout.created_by.starts_with(kEngineWriter) || pair == layout.key_values.end())
    return Provenance();
  return DecodeProvenance(format::thrift::Binary(format::thrift::Fields(pair->thrift).back()));
}

Provenance MergedInto(const format::Footer& footer) {
  const std::vector<Part> parts = PartsOf(footer);
  Provenance files;
  for (size_t i = 0; i < parts.size(); ++i) {
    // Each day's empty hour has the same name and bytes, and no row came from it.
    if (HasNoRows(footer, parts[i])) continue;
    files.push_back({parts[i].name, parts[i].id,
                     WasMerged(parts, i) ? Ancestor::Role::kEarlier : Ancestor::Role::kPart});
  }
  return files;
}

std::string FoldersAboveExport(const std::string& name, const Provenance& ancestors) {
  if (ancestors.empty()) return "";
  std::string_view in_export = ancestors.front().name;
  if (ancestors.front().role != Ancestor::Role::kWhole) {
    // A merged file lies in the deepest folder that has all its parts.
    for (const Ancestor& part : ancestors)
      in_export = {in_export.begin(), std::ranges::mismatch(in_export, part.name).in1};
  }
  size_t end = 0;
  for (auto left = std::ranges::count(name, '/') - std::ranges::count(in_export, '/'); left > 0;
       --left)
    end = name.find('/', end) + 1;
  return name.substr(0, end);
}

std::string FamilyOfCorrected(const Digest& id) {
  constexpr size_t kDigits = 24;
  return id.Hex().substr(0, kDigits);
}

}  // namespace lacuna::publish
