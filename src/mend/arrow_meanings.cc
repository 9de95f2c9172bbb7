// Arrow's library gives up on a whole schema that has one type unknown to it, such as Polars'
// 128-bit integers. So the few parts that matter are read from the flatbuffer (Schema.fbs).
#include <array>
#include <nlohmann/json.hpp>
#include <optional>

#include "base/bytes.h"
#include "mend/cells.h"
#include "mend/meaning.h"

namespace lacuna::mend {
namespace {

using Kind = Meaning::Kind;

constexpr int kDepthMax = 200;

[[noreturn]] void Malformed() {
  throw Failure(Fail(Code::kInvalid, Reason::kBadFooter,
                     "its '{}' entry is damaged, so its types are unknown; write the file again",
                     kArrowKey));
}

// A flatbuffer table. Every read is checked.
class Table {
 public:
  // `place` holds the offset of the table.
  Table(std::string_view bytes, size_t place) : bytes_(bytes), start_(Follow(place)) {}

  template <typename T>
  T Number(size_t slot, T absent) const {
    const std::optional<size_t> place = Place(slot);
    return place ? At<T>(*place) : absent;
  }

  std::string_view Text(size_t slot) const {
    const std::optional<size_t> place = Place(slot);
    if (!place) return {};
    const size_t start = Follow(*place);
    const auto length = At<uint32_t>(start);
    return bytes_.substr(start + 4, length);
  }

  Table Child(size_t slot) const {
    const std::optional<size_t> place = Place(slot);
    if (!place) Malformed();
    return {bytes_, *place};
  }

  std::vector<Table> Children(size_t slot) const {
    std::vector<Table> children;
    if (const std::optional<size_t> place = Place(slot)) {
      const size_t start = Follow(*place);
      for (size_t i = 1; i <= At<uint32_t>(start); ++i)
        children.emplace_back(bytes_, start + (4 * i));
    }
    return children;
  }

 private:
  template <typename T>
  T At(size_t place) const {
    if (place > bytes_.size() || bytes_.size() - place < sizeof(T)) Malformed();
    return Load<T>(bytes_.substr(place));
  }

  size_t Follow(size_t place) const { return place + At<uint32_t>(place); }

  std::optional<size_t> Place(size_t slot) const {
    const size_t slots = start_ - static_cast<size_t>(int64_t{At<int32_t>(start_)});
    const size_t entry = 4 + (2 * slot);
    const uint16_t offset = entry < At<uint16_t>(slots) ? At<uint16_t>(slots + entry) : 0;
    return offset == 0 ? std::nullopt : std::optional(start_ + offset);
  }

  std::string_view bytes_;
  size_t start_;
};

enum FieldSlot : uint8_t { kName = 0, kTypeId = 2, kType = 3, kChildren = 5, kMetadata = 6 };
enum TypeId : uint8_t { kInt = 2, kDate = 8, kTime = 9, kTimestamp = 10, kDuration = 18 };

int64_t UnitNanos(const Table& type, uint16_t absent) {
  constexpr auto kUnits = std::to_array<int64_t>({1'000'000'000, 1'000'000, 1000, 1});
  const auto unit = type.Number<uint16_t>(0, absent);
  if (unit >= kUnits.size()) Malformed();
  return kUnits[unit];
}

std::string_view MetadataOf(const Table& field, std::string_view key) {
  for (const Table& pair : field.Children(kMetadata)) {
    if (pair.Text(0) == key) return pair.Text(1);
  }
  return {};
}

Meaning MeaningOfLeaf(const Table& field) {
  const std::string_view extension = MetadataOf(field, "ARROW:extension:name");
  if (extension == "arrow.bool8") return {Kind::kBoolean};
  if (extension == "pandas.period") {
    const auto details = nlohmann::json::parse(MetadataOf(field, "ARROW:extension:metadata"));
    return {Kind::kPeriod, 1, details.at("freq")};
  }
  switch (field.Number<uint8_t>(kTypeId, 0)) {
    case kInt:
      if (field.Child(kType).Number<int32_t>(0, 0) != 128) return {};
      return {field.Child(kType).Number<uint8_t>(1, 0) == 0 ? Kind::kUnsignedInt128
                                                            : Kind::kInt128};
    case kDate:
      return {Kind::kDate};
    case kTime:
      return {Kind::kTimeOfDay, UnitNanos(field.Child(kType), 1)};
    case kTimestamp:
      return {field.Child(kType).Text(1).empty() ? Kind::kLocalTimestamp : Kind::kInstant,
              UnitNanos(field.Child(kType), 0)};
    case kDuration:
      return {Kind::kDuration, UnitNanos(field.Child(kType), 1)};
    default:
      return {};
  }
}

// Offsets may point anywhere, so a few bytes could stand for endless fields but for `fields_left`.
void AddLeaves(const Table& field, int depth, size_t& fields_left, std::vector<Meaning>& leaves) {
  if (depth > kDepthMax || fields_left-- == 0) Malformed();
  const std::vector<Table> children = field.Children(kChildren);
  if (children.empty()) leaves.push_back(MeaningOfLeaf(field));
  for (const Table& child : children) AddLeaves(child, depth + 1, fields_left, leaves);
}

}  // namespace

ColumnMeanings ArrowMeanings(std::string_view value) {
  constexpr size_t kHeaderSlot = 2;
  constexpr size_t kFieldsSlot = 1;
  const std::optional<std::string> message = Base64Decode(value);
  if (!message) Malformed();
  // A marker, which Arrow before 0.15 lacks, and a length come first.
  const Table root(*message, message->starts_with("\xff\xff\xff\xff") ? 8 : 4);
  ColumnMeanings columns;
  size_t fields_left = message->size();
  for (const Table& field : root.Child(kHeaderSlot).Children(kFieldsSlot)) {
    AddLeaves(field, 0, fields_left, columns[std::string(field.Text(kName))]);
  }
  return columns;
}

}  // namespace lacuna::mend
