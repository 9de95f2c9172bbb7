// Hive-style `column=value` folders.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "format/file_entry.h"

namespace lacuna::format {

// The value that one folder's name gives, if it has that form. %XX escapes are undone, and
// __HIVE_DEFAULT_PARTITION__ and NULL stand for null.
std::optional<PartitionValue> ParsePartitionFolder(std::string_view folder);

// The values in the folders of a file's name, outermost first. Fails with kInvalid (bad_partition)
// if one is not printable text, or a column has two.
Result<std::vector<PartitionValue>> PartitionOf(std::string_view file_name);

// Whether a value of this type says all that the text does. "007" and "1.10" have zeros that an
// integer or a DOUBLE would lose. "95.0" is just how a DOUBLE is written.
bool KeepsPartitionText(std::string_view type, std::string_view text);

// The first of BIGINT, DOUBLE, a DECIMAL, DATE and TIMESTAMP that keeps every one of the texts, or
// else VARCHAR.
std::string InferPartitionType(std::span<const std::string_view> texts);

// Whether folders can supply a column of this type.
bool IsPartitionType(std::string_view type);

// Reads a value as its column's type. It accepts only spellings that the engine casts to the same
// value, and fails with kInvalid (bad_partition) on others. An empty text is null, except as text.
Result<TypedPartitionValue> ReadPartitionValue(PartitionValue value, std::string_view type);

}  // namespace lacuna::format
