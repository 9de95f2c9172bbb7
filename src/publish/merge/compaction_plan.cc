#include "publish/merge/compaction_plan.h"

#include <algorithm>
#include <map>
#include <string>

#include "base/bytes.h"
#include "format/merge.h"
#include "publish/merge/merge_files.h"

namespace lacuna::publish {
namespace {

std::string PartitionKey(const format::FileEntry& file) {
  ByteWriter out;
  for (const format::PartitionValue& value : file.partition) {
    out.String(value.column);
    out.U8(value.text ? 1 : 0);
    out.String(value.text.value_or(""));
  }
  return out.Take();
}

struct OpenGroup {
  size_t index = 0;
  uint64_t row_groups = 0;
  uint64_t bytes = 0;
  std::optional<Digest> key;
};

}  // namespace

bool IsSmall(const format::FileEntry& file, const CompactionLimits& limits) {
  return file.row_groups <= limits.row_groups_max / 2 && file.size <= limits.bytes_max / 2;
}

Digest JoinKey(const format::FileEntry& file, const format::Footer& footer,
               std::span<const format::Column> columns) {
  ByteWriter out;
  out.String(PartitionKey(file));
  // Only the name tells `p=` from a null while p is no text, so the output's must have that folder.
  const size_t empty_value = file.name.rfind("=/");
  out.String(empty_value == std::string::npos ? "" : file.name.substr(0, empty_value));
  out.String(IsResorted(footer) ? file.name : "");
  // An output has one `written_at`, so each of its columns must mean the same in all of its rows.
  for (const format::Column& column : columns) {
    const format::PartitionValue* value = file.PartitionValueOf(column);
    out.String(value == nullptr ? "" : value->column);
  }
  return Sha256(out.view());
}

Digest CompatibilityKey(const format::FileEntry& file, const format::Footer& footer,
                        std::span<const format::Column> columns) {
  ByteWriter out;
  out.Hash(JoinKey(file, footer, columns));
  out.Hash(format::MergeKey(footer));
  for (const format::Column& column : columns) {
    const std::optional<uint32_t> supplier = format::SupplyingColumn(file, footer, column);
    out.Varint(supplier ? *supplier + 1 : 0);
  }
  return Sha256(out.view());
}

std::string LaneOf(const format::FileEntry& file, Passing passing) {
  return passing == Passing::kNone ? "" : PartitionKey(file);
}

std::vector<std::vector<size_t>> PlanCompaction(std::span<const format::FileEntry> files,
                                                std::span<const std::optional<Digest>> keys,
                                                const CompactionLimits& limits, Passing passing) {
  std::vector<std::vector<size_t>> groups;
  std::map<std::string, OpenGroup> open_by_lane;
  for (size_t place = 0; place < files.size(); ++place) {
    const format::FileEntry& file = files[place];
    OpenGroup& group = open_by_lane[LaneOf(file, passing)];
    if (!keys[place]) {
      group = {};
      continue;
    }
    if (group.key != keys[place] || group.row_groups + file.row_groups > limits.row_groups_max ||
        group.bytes + file.size > limits.bytes_max) {
      group = {.index = groups.size(), .key = keys[place]};
      groups.emplace_back();
    }
    groups[group.index].push_back(place);
    group.row_groups += file.row_groups;
    group.bytes += file.size;
  }
  return groups;
}

}  // namespace lacuna::publish
