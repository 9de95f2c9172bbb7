#include "host/wire/long_heads.h"

#include "base/hash.h"
#include "base/text.h"

namespace lacuna::host {

std::string LongHeads::Keep(const Json& head) {
  constexpr uint64_t kBookkeepingBytes = 384;
  const std::string text = Dump(head);
  std::string id = Sha256(text).Hex();
  const MutexLock lock(mutex_);
  if (heads_.Find(id) == nullptr) heads_.Put(id, text, text.size() + kBookkeepingBytes);
  return id;
}

Result<Json> LongHeads::Find(const std::string& id) {
  const MutexLock lock(mutex_);
  if (const std::string* text = heads_.Find(id)) return Json::parse(*text);
  return Fail(Code::kNotFound, Reason::kNoSuchQuery,
              "this host has no recent answer with the head '{:.64}'; ask for it as soon as the "
              "reply begins, or use a format that names its versions, such as json or arrow",
              Printable(id));
}

}  // namespace lacuna::host
