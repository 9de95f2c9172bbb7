#include "publish/input/provenance.h"

#include <algorithm>

#include "base/bytes.h"
#include "format/parquet/layout.h"
#include "format/parquet/thrift.h"
#include "mend/reencode.h"
#include "publish/rows/parts.h"

namespace lacuna::publish {
namespace {

constexpr std::string_view kEngineWriter = "DuckDB";

}  // namespace

std::string EncodeProvenance(const Provenance& files) {
  ByteWriter out;
  for (const Ancestor& file : files) {
    out.String(file.name);
    out.Hash(file.id);
    out.U8(static_cast<uint8_t>(file.role));
    out.String(file.family);
    out.Varint(file.place.folders.size());
    for (const Place::Folder& folder : file.place.folders) {
      out.U64(folder.column);
      out.U64(folder.value);
    }
  }
  return Base64Encode(out.view());
}

Provenance DecodeProvenance(std::string_view text) {
  const std::string bytes = Base64Decode(text).value_or("");
  Provenance files;
  ByteReader in(bytes);
  while (in.ok() && !in.rest().empty()) {
    Ancestor& file = files.emplace_back();
    file.name = in.String();
    file.id = in.Hash();
    file.role = static_cast<Ancestor::Role>(in.U8());
    if (file.role > Ancestor::Role::kEarlier) in.Reject();
    file.family = in.String();
    file.place.folders.resize(in.Count(2 * sizeof(uint64_t)));
    for (Place::Folder& folder : file.place.folders) folder = {in.U64(), in.U64(), true};
  }
  return in.ok() ? files : Provenance();
}

// The engine copies no entry, and a source is believed only of the very chunks that it speaks of.
bool ListsItsProvenance(const format::Footer& footer) {
  return !FindKeyValue(footer, kProvenanceKey).empty() &&
         (footer.created_by().starts_with(kEngineWriter) || mend::SourceOf(footer) != footer.id());
}

Provenance ProvenanceOf(const format::Footer& footer) {
  return ListsItsProvenance(footer) ? DecodeProvenance(FindKeyValue(footer, kProvenanceKey))
                                    : MergedInto(footer);
}

Result<Provenance> ProvenanceOfRewritten(const format::ByteSource& file) {
  LACUNA_ASSIGN(const std::string tail, format::ReadTail(file));
  LACUNA_ASSIGN(const format::Layout layout, format::ParseLayout(tail));
  const auto pair =
      std::ranges::find(layout.key_values, kProvenanceKey, &format::Footer::KeyValue::key);
  if (!layout.created_by.starts_with(kEngineWriter) || pair == layout.key_values.end())
    return Provenance();
  return DecodeProvenance(format::thrift::Binary(format::thrift::Fields(pair->thrift).back()));
}

Provenance MergedInto(const format::Footer& footer) {
  const std::vector<Part> parts = PartsOf(footer);
  Provenance files;
  for (size_t i = 0; i < parts.size(); ++i) {
    files.push_back({parts[i].name, parts[i].id,
                     WasMerged(parts, i) ? Ancestor::Role::kEarlier : Ancestor::Role::kPart});
  }
  return files;
}

}  // namespace lacuna::publish
