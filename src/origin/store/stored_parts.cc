#include "origin/store/stored_parts.h"

#include <vector>

#include "base/bytes.h"

namespace lacuna::origin {
namespace {

using format::FooterParts;

constexpr std::string_view kTag = "LFP1";
// The tag, and the index's length and hash.
constexpr size_t kStartBytes = kTag.size() + sizeof(uint32_t) + sizeof(uint64_t);

uint64_t CheckOf(const Digest& id, std::string_view index) {
  return FastHash(index, FastHash(id.view()));
}

Error Damaged() { return Fail(Code::kCorrupt, Reason::kFooterDamaged, "its parts are damaged"); }

std::string Encode(const FooterParts& parts) {
  ByteWriter index;
  index.String(parts.head());
  index.Varint(parts.time_column());
  index.Varint(parts.parts().size());
  for (const FooterParts::Part& part : parts.parts()) {
    index.String(part.name);
    index.Hash(part.sha256);
    index.Varint(part.bytes.size());
  }
  ByteWriter out;
  out.Raw(kTag);
  out.U32(static_cast<uint32_t>(index.view().size()));
  out.U64(CheckOf(parts.id(), index.view()));
  out.Raw(index.view());
  for (const FooterParts::Part& part : parts.parts()) out.Raw(part.bytes);
  return out.Take();
}

Result<std::string> ReadProof(const File& file, const Digest& id, format::ColumnNames names) {
  LACUNA_ASSIGN(const FileInfo info, file.Stat());
  const auto read = [&](uint64_t offset, uint64_t length) -> Result<std::string> {
    if (length > info.size) return Damaged();
    return file.ReadString(offset, length);
  };
  LACUNA_ASSIGN(const std::string start_bytes, read(0, kStartBytes));
  ByteReader start(start_bytes);
  if (start.Raw(kTag.size()) != kTag) return Damaged();
  LACUNA_ASSIGN(const std::string index_bytes, read(kStartBytes, start.U32()));
  if (start.U64() != CheckOf(id, index_bytes)) return Damaged();

  ByteReader index(index_bytes);
  std::string head(index.String());
  const uint64_t time_column = index.Varint();
  std::vector<FooterParts::Part> parts(index.Count(Digest::kSize));
  uint64_t offset = kStartBytes + index_bytes.size();
  for (size_t column = 0; column < parts.size(); ++column) {
    FooterParts::Part& part = parts[column];
    part = {.name = std::string(index.String()), .sha256 = index.Hash()};
    const uint64_t length = index.Varint();
    if (column == time_column || format::IsListed(part.name, names)) {
      LACUNA_ASSIGN(part.bytes, read(offset, length));
      if (Sha256(part.bytes) != part.sha256) return Damaged();
    }
    offset += length;
  }
  if (!index.done()) return Damaged();
  return FooterParts(id, std::move(head), std::move(parts), time_column).Prove(names);
}

}  // namespace

bool StoredParts::Suits(const format::Footer& footer) {
  return footer.size() >= format::kOutlinedFooterBytesMin && footer.row_group_count() > 1;
}

Path StoredParts::PathOf(const std::string& table, const Digest& id) const {
  return folder_ / table / id.Hex();
}

void StoredParts::Keep(const std::string& table, const FooterParts& parts) {
  const auto write = [&]() -> Status {
    LACUNA_TRY(file_system_.MakeDirectory(folder_));
    LACUNA_TRY(file_system_.MakeDirectory(folder_ / table));
    // Two that write at once write the same.
    LACUNA_ASSIGN(const auto file, file_system_.Open(PathOf(table, parts.id()), OpenMode::kCreate));
    return file->Write(0, Encode(parts));
  };
  // In this order, since the file may be removed meanwhile.
  if (!write().ok() || !is_stored_(table, parts.id())) Remove(table, parts.id());
}

std::optional<std::string> StoredParts::Prove(const std::string& table, const Digest& id,
                                              format::ColumnNames names) const {
  const auto file = file_system_.Open(PathOf(table, id), OpenMode::kRead);
  if (!file.ok()) return std::nullopt;
  Result<std::string> proof = ReadProof(**file, id, names);
  return proof.ok() ? std::optional(*std::move(proof)) : std::nullopt;
}

void StoredParts::Remove(const std::string& table, const Digest& id) {
  std::ignore = file_system_.Remove(PathOf(table, id));
}

void StoredParts::RemoveStrays(const std::string& table) {
  {
    const MutexLock lock(mutex_);
    if (!swept_.insert(table).second) return;
  }
  const auto names = file_system_.List(folder_ / table);
  if (!names.ok()) return;
  for (const std::string& name : *names) {
    if (const auto id = Digest::FromHex(name); id && !is_stored_(table, *id)) Remove(table, *id);
  }
}

}  // namespace lacuna::origin
