#include "query/reuse/key.h"

namespace lacuna::query {

void KeyWriter::Add(KeyPart part, std::string_view value) {
  out_.U8(static_cast<uint8_t>(part));
  out_.String(value);
}

}  // namespace lacuna::query
