#include "publish/merge/parts.h"

#include <algorithm>
#include <iterator>

#include "base/bytes.h"
#include "format/codec.h"
#include "format/parquet/thrift.h"

namespace lacuna::publish {
namespace {

constexpr std::string_view kPartsKey = "lacuna.parts";
constexpr uint8_t kPartsVersion = 1;

void StoreParts(std::span<const Part> parts, format::MergeOptions& options) {
  ByteWriter out;
  out.U8(kPartsVersion);
  out.Varint(parts.size());
  for (const Part& part : parts) {
    out.String(part.name);
    out.Hash(part.id);
    out.Varint(part.first_row_group);
    out.Varint(part.row_groups);
  }
  options.key_values[std::string(kPartsKey)] = Base64Encode(out.view());
}

}  // namespace

std::vector<Part> PartsOf(const format::Footer& footer) {
  const auto pair =
      std::ranges::find(footer.key_values(), kPartsKey, &format::Footer::KeyValue::key);
  if (pair == footer.key_values().end()) return {};
  const format::thrift::Field value = format::thrift::Fields(pair->thrift).back();
  const std::string bytes = Base64Decode(format::thrift::Binary(value)).value_or("");
  ByteReader in(bytes);
  if (in.U8() != kPartsVersion) return {};
  std::vector<Part> parts(in.Count(Digest::kSize));
  for (Part& part : parts) {
    part = {std::string(in.String()), in.Hash(), format::ReadVarint32(in),
            format::ReadVarint32(in)};
    if (uint64_t{part.first_row_group} + part.row_groups > footer.row_group_count()) in.Reject();
  }
  return in.done() ? parts : std::vector<Part>();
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

Result<format::MergeOptions> LeaveOutParts(const format::Footer& merged,
                                           std::span<const Part> unwanted) {
  format::MergeOptions options;
  std::vector<Part> parts = PartsOf(merged);
  for (const Part& named : unwanted) {
    const auto part = std::ranges::find_if(
        parts, [&](const Part& other) { return other.name == named.name && other.id == named.id; });
    if (part == parts.end()) {
      return Fail(Code::kNotFound, "no_such_part", "it does not record where the rows of '{}' are",
                  named.name);
    }
    for (uint32_t i = 0; i < part->row_groups; ++i) {
      options.omitted.emplace(0, part->first_row_group + i);
    }
    parts.erase(part);
  }
  const auto kept_before = [&](uint32_t row_group) {
    const auto omitted =
        std::distance(options.omitted.begin(), options.omitted.lower_bound({0, row_group}));
    return row_group - static_cast<uint32_t>(omitted);
  };
  std::vector<Part> kept;
  for (const Part& part : parts) {
    const uint32_t first = kept_before(part.first_row_group);
    const uint32_t count = kept_before(part.first_row_group + part.row_groups) - first;
    if (count > 0 || part.row_groups == 0) kept.push_back({part.name, part.id, first, count});
  }
  StoreParts(kept, options);
  return options;
}

}  // namespace lacuna::publish
