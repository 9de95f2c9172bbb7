#include "format/parts.h"

#include <algorithm>

#include "base/bytes.h"
#include "base/text.h"
#include "format/codec.h"

namespace lacuna::format {
namespace {

constexpr uint64_t kMixedRowGroupsMax = uint64_t{1} << 20;

std::string StoredParts(const Footer& footer) {
  return Base64Decode(footer.parts_list()).value_or("");
}

}  // namespace

std::string EncodeParts(std::span<const Part> parts, PartLayout layout) {
  ByteWriter out;
  out.U8(static_cast<uint8_t>(layout));
  out.Varint(parts.size());
  for (const Part& part : parts) {
    out.String(part.name);
    out.Hash(part.id);
    out.Varint(part.first_row_group);
    out.Varint(part.row_groups);
  }
  return Base64Encode(out.view());
}

bool IsMergedName(std::string_view name) {
  name.remove_prefix(name.rfind('/') + 1);
  if (!name.starts_with("compacted-") && !name.starts_with("sorted-")) return false;
  if (!name.ends_with(".parquet")) return false;
  name = name.substr(0, name.rfind('.'));
  const auto last_word = [&] { return name.substr(name.rfind('-') + 1); };
  // A correction cuts a merged file into pieces, and numbers all but the first.
  if (last_word().size() < 16 && last_word().find_first_not_of("0123456789") == name.npos)
    name = name.substr(0, name.rfind('-'));
  return last_word().size() == 16 && HexDecode(last_word());
}

bool IsMixed(const Footer& footer) {
  return !footer.columns().empty() && footer.columns().back().name == kPartColumn &&
         footer.columns().back().type == "INTEGER" &&
         StoredParts(footer).starts_with(static_cast<char>(PartLayout::kMixed));
}

std::vector<Part> PartsOf(const Footer& footer) {
  const bool mixed = IsMixed(footer);
  const uint64_t end = mixed ? kMixedRowGroupsMax : footer.row_group_count();
  const std::string bytes = StoredParts(footer);
  ByteReader in(bytes);
  if (in.U8() != static_cast<uint8_t>(mixed ? PartLayout::kMixed : PartLayout::kRowGroups))
    return {};
  std::vector<Part> parts(in.Count(Digest::kSize));
  for (Part& part : parts) {
    part = {std::string(in.String()), in.Hash(), ReadVarint32(in), ReadVarint32(in)};
    if (uint64_t{part.first_row_group} + part.row_groups > end) in.Reject();
  }
  return in.done() ? parts : std::vector<Part>();
}

std::vector<std::string> PublishedNames(const std::string& name, const Footer& footer) {
  std::vector<std::string> names(footer.row_group_count(), name);
  for (const Part& part : PartsOf(footer)) {
    const size_t end = part.first_row_group + part.row_groups;
    if (end > names.size()) names.resize(end, name);
    // A file that a user named may list parts too, which it had in another table.
    if (part.row_groups == 0 || !IsMergedName(names[part.first_row_group])) continue;
    std::fill_n(names.begin() + part.first_row_group, part.row_groups, Printable(part.name));
  }
  return names;
}

}  // namespace lacuna::format
