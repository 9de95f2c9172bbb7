#include "mend/annotations.h"

#include <optional>

#include "format/parquet/fields.h"
#include "format/parquet/layout.h"
#include "format/parquet/thrift.h"

namespace lacuna::mend {
namespace {

using parquet::ConvertedType;
using parquet::schema::GroupNode;
using parquet::schema::Node;
using parquet::schema::PrimitiveNode;

// What one SchemaElement says, which Arrow's nodes don't keep.
struct Stated {
  ConvertedType::type converted = ConvertedType::NONE;
  std::optional<int64_t> scale;
  std::optional<int64_t> precision;
  bool has_logical_type = false;
};

Stated ReadStated(std::string_view element) {
  namespace ids = format::schema_element;
  Stated stated;
  for (const format::thrift::Field& field : format::thrift::Fields(element)) {
    if (field.id == ids::kScale) stated.scale = format::thrift::Integer(field);
    if (field.id == ids::kPrecision) stated.precision = format::thrift::Integer(field);
    if (field.id == ids::kLogicalType) stated.has_logical_type = true;
    if (field.id != ids::kConvertedType) continue;
    // Arrow counts from NONE, which Thrift lacks.
    const int64_t number = format::thrift::Integer(field);
    stated.converted = number >= 0 && number < ConvertedType::NA
                           ? static_cast<ConvertedType::type>(number + 1)
                           : ConvertedType::UNDEFINED;
  }
  return stated;
}

bool Misleads(const Node& node, const Stated& stated) {
  const parquet::LogicalType& logical = *node.logical_type();
  const ConvertedType::type meant = node.converted_type();
  if (meant == ConvertedType::NONE || !logical.is_valid()) return false;
  if (logical.is_time() || logical.is_timestamp() || logical.is_null()) return false;
  if (logical.is_map())
    return stated.converted != ConvertedType::MAP &&
           stated.converted != ConvertedType::MAP_KEY_VALUE;
  if (stated.converted == ConvertedType::NONE)
    return meant != ConvertedType::INT_32 && meant != ConvertedType::INT_64;
  if (stated.converted != meant || !logical.is_decimal()) return stated.converted != meant;
  const auto& decimal = static_cast<const PrimitiveNode&>(node).decimal_metadata();
  return stated.scale != decimal.scale || stated.precision != decimal.precision;
}

}  // namespace

Annotations ReadAnnotations(const Input& input) {
  const Result<std::string> tail = format::ReadTail(input.bytes());
  if (!tail.ok()) throw Failure(tail.error());
  const Result<format::Layout> layout = format::ParseLayout(*tail);
  if (!layout.ok()) throw Failure(layout.error());

  // The elements are in depth-first order, after the root's.
  Annotations found;
  size_t next_element = 1;
  int next_leaf = 0;
  const GroupNode& root = *input.metadata().schema()->group_node();
  for (int column = 0; column < root.field_count(); ++column) {
    for (std::vector<const Node*> open = {root.field(column).get()}; !open.empty();) {
      const Node& node = *open.back();
      open.pop_back();
      const Stated stated = ReadStated(layout->schema.at(next_element++));
      if (Misleads(node, stated)) found.misleading_columns.insert(column);
      if (node.is_group()) {
        const auto& group = static_cast<const GroupNode&>(node);
        for (int i = group.field_count(); i > 0; --i) open.push_back(group.field(i - 1).get());
      } else if (const int leaf = next_leaf++;
                 !stated.has_logical_type && stated.converted != ConvertedType::NONE) {
        found.legacy_leaves.insert(leaf);
      }
    }
  }
  return found;
}

}  // namespace lacuna::mend
