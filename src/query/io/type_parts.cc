#include "query/io/type_parts.h"

namespace lacuna::query {

using duck::LogicalType;
using duck::LogicalTypeId;

LogicalType ReplacedInOrder(const LogicalType& type,
                            const std::function<LogicalType(const LogicalType&)>& replace) {
  const auto one = [&](const LogicalType& part) { return ReplacedInOrder(part, replace); };
  const auto each = [&](duck::child_list_t<LogicalType> fields) {
    for (auto& [name, field] : fields) field = one(field);
    return fields;
  };
  if (type.AuxInfo() == nullptr) return replace(type);
  switch (type.id()) {
    case LogicalTypeId::STRUCT:
      return replace(LogicalType::STRUCT(each(duck::StructType::GetChildTypes(type))));
    case LogicalTypeId::UNION:
      return replace(LogicalType::UNION(each(duck::UnionType::CopyMemberTypes(type))));
    case LogicalTypeId::LIST:
      return replace(LogicalType::LIST(one(duck::ListType::GetChildType(type))));
    case LogicalTypeId::ARRAY:
      return replace(LogicalType::ARRAY(one(duck::ArrayType::GetChildType(type)),
                                        duck::ArrayType::GetSize(type)));
    case LogicalTypeId::MAP: {
      const LogicalType key = one(duck::MapType::KeyType(type));
      return replace(LogicalType::MAP(key, one(duck::MapType::ValueType(type))));
    }
    default:
      return replace(type);
  }
}

}  // namespace lacuna::query
