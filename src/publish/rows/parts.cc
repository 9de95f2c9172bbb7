#include "publish/rows/parts.h"

#include <algorithm>
#include <iterator>

#include "base/bytes.h"
#include "format/codec.h"
#include "format/parquet/thrift.h"

namespace lacuna::publish {
namespace {

constexpr uint64_t kMixedRowGroupsMax = uint64_t{1} << 20;

void StoreParts(std::span<const Part> parts, format::MergeOptions& options) {
  options.key_values[kPartsKey] = EncodeParts(parts, PartLayout::kRowGroups);
}

std::string StoredParts(const format::Footer& footer) {
  return Base64Decode(FindKeyValue(footer, kPartsKey)).value_or("");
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

std::string_view FindKeyValue(const format::Footer& footer, std::string_view key) {
  const auto pair = std::ranges::find(footer.key_values(), key, &format::Footer::KeyValue::key);
  if (pair == footer.key_values().end()) return {};
  return format::thrift::Binary(format::thrift::Fields(pair->thrift).back());
}

bool Contains(const Part& outer, const Part& inner) {
  return inner.row_groups > 0 && inner.first_row_group >= outer.first_row_group &&
         inner.first_row_group + inner.row_groups <= outer.first_row_group + outer.row_groups;
}

// A part is listed just before those that it contains.
bool WasMerged(std::span<const Part> parts, size_t place) {
  const auto later = parts.subspan(place + 1);
  const auto next = std::ranges::find_if(later, &Part::row_groups);
  return next != later.end() && Contains(parts[place], *next);
}

bool IsMixed(const format::Footer& footer) {
  return !footer.columns().empty() && footer.columns().back().name == kPartColumn &&
         footer.columns().back().type == "INTEGER" &&
         StoredParts(footer).starts_with(static_cast<char>(PartLayout::kMixed));
}

std::vector<Part> PartsOf(const format::Footer& footer) {
  const bool mixed = IsMixed(footer);
  const uint64_t end = mixed ? kMixedRowGroupsMax : footer.row_group_count();
  const std::string bytes = StoredParts(footer);
  ByteReader in(bytes);
  if (in.U8() != static_cast<uint8_t>(mixed ? PartLayout::kMixed : PartLayout::kRowGroups))
    return {};
  std::vector<Part> parts(in.Count(Digest::kSize));
  for (Part& part : parts) {
    part = {std::string(in.String()), in.Hash(), format::ReadVarint32(in),
            format::ReadVarint32(in)};
    if (uint64_t{part.first_row_group} + part.row_groups > end) in.Reject();
  }
  return in.done() ? parts : std::vector<Part>();
}

bool HasNoRows(const format::Footer& merged, const Part& part) {
  if (IsMixed(merged)) return part.row_groups == 0;
  for (uint32_t group = 0; group < part.row_groups; ++group) {
    if (merged.rows(part.first_row_group + group) > 0) return false;
  }
  return true;
}

format::MergeOptions JoinParts(std::span<const format::FileEntry> files,
                               std::span<const format::FooterPtr> footers) {
  std::vector<Part> parts;
  uint32_t first = 0;
  for (size_t i = 0; i < files.size(); ++i) {
    parts.push_back({files[i].name, files[i].id, first, footers[i]->row_group_count()});
    for (Part& inner : PartsOf(*footers[i])) {
      inner.first_row_group += first;
      parts.push_back(std::move(inner));
    }
    first += footers[i]->row_group_count();
  }
  format::MergeOptions options;
  StoreParts(parts, options);
  return options;
}

Result<std::vector<Part>> FindParts(const format::Footer& merged, std::span<const Part> named) {
  const std::vector<Part> parts = PartsOf(merged);
  std::vector<Part> found;
  for (const Part& wanted : named) {
    const auto part = std::ranges::find_if(parts, [&](const Part& other) {
      return other.name == wanted.name && other.id == wanted.id;
    });
    if (part == parts.end()) {
      return Fail(Code::kNotFound, Reason::kNoSuchPart,
                  "it does not record where the rows of '{}' are", wanted.name);
    }
    found.push_back(*part);
  }
  return found;
}

std::vector<Part> PartsWithout(std::span<const Part> parts, const std::set<uint32_t>& gone) {
  const auto kept_before = [&](uint32_t row_group) {
    return row_group -
           static_cast<uint32_t>(std::distance(gone.begin(), gone.lower_bound(row_group)));
  };
  std::vector<Part> kept;
  for (const Part& part : parts) {
    const uint32_t first = kept_before(part.first_row_group);
    const uint32_t count = kept_before(part.first_row_group + part.row_groups) - first;
    if (count > 0 || part.row_groups == 0) kept.push_back({part.name, part.id, first, count});
  }
  return kept;
}

Result<format::MergeOptions> LeaveOutParts(const format::Footer& merged,
                                           std::span<const Part> unwanted) {
  LACUNA_ASSIGN(const std::vector<Part> found, FindParts(merged, unwanted));
  std::vector<Part> parts = PartsOf(merged);
  std::set<uint32_t> gone;
  for (const Part& part : found) {
    for (uint32_t i = 0; i < part.row_groups; ++i) gone.insert(part.first_row_group + i);
    std::erase_if(
        parts, [&](const Part& other) { return other.name == part.name && other.id == part.id; });
  }
  format::MergeOptions options;
  for (const uint32_t row_group : gone) options.omitted.emplace(0, row_group);
  StoreParts(PartsWithout(parts, gone), options);
  return options;
}

}  // namespace lacuna::publish
