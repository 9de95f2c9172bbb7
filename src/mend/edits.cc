#include "mend/edits.h"

#include <algorithm>
#include <functional>

#include "format/schema.h"

namespace lacuna::mend {

const Field* FindField(std::span<const Field> fields, const std::string& name, int id) {
  const auto found = std::ranges::find_if(fields, [&](const Field& field) {
    if (field.is_found_by_id && id >= 0) return field.id == id;
    if (field.is_case_exact) return std::ranges::count(field.stored_names, name) > 0;
    return std::ranges::any_of(field.stored_names,
                               std::bind_front(format::SameColumnName, std::string_view(name)));
  });
  return found == fields.end() ? nullptr : &*found;
}

}  // namespace lacuna::mend
