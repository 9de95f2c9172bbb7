// Text in the state of an aggregate.
#pragma once

#include <cstring>

#include "query/duck.h"

namespace lacuna::query {

// A copy that takes the place of `old`, and uses its bytes again if they are enough.
inline duck::string_t KeptText(duck::string_t text, duck::string_t old,
                               duck::ArenaAllocator& arena) {
  if (text.IsInlined()) return text;
  char* room = old.GetSize() >= text.GetSize()
                   ? old.GetPointer()
                   : duck::char_ptr_cast(arena.Allocate(text.GetSize()));
  std::memcpy(room, text.GetData(), text.GetSize());
  text.SetPointer(room);
  return text;
}

}  // namespace lacuna::query
