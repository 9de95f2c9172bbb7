// Parquet's binary encoding of variants (VariantEncoding.md), as JSON. All of it throws
// parquet::ParquetException on malformed bytes.
#pragma once

#include <parquet/schema.h>

#include <map>
#include <string>
#include <string_view>

namespace lacuna::mend {

using JsonMembers = std::map<std::string, std::string>;  // a name, and the JSON of its value

std::string VariantJson(std::string_view metadata, std::string_view value);
// `value` must be an object.
JsonMembers VariantMembers(std::string_view metadata, std::string_view value);
// A value that was shredded into a typed leaf.
std::string ShreddedJson(const parquet::ColumnDescriptor& leaf, std::string_view value);
std::string ObjectJson(const JsonMembers& members);

}  // namespace lacuna::mend
