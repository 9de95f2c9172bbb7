#include "host/run/shelf_calls.h"

namespace lacuna::host {
namespace {

// Beyond this, the rest of one call's values count as lost.
constexpr size_t kReplyBytesMax = size_t{32} << 20;

}  // namespace

ShelfCalls::ShelfCalls(Shelf& shelf, uid_t user, uint64_t epoch, ReuseTally& tally)
    : shelf_(shelf), user_(user), epoch_(epoch), tally_(tally) {
  tally.Clear();
}

bool ShelfCalls::Answer(Kind kind, ByteReader& in, ByteWriter& reply) const {
  if (kind == Kind::kKeep) {
    const Digest key = in.Hash();
    if (in.ok()) shelf_.Keep({user_, key, std::make_shared<const std::string>(in.rest())}, epoch_);
    return in.ok();
  }
  if (kind == Kind::kReused) {
    tally_.row_groups += in.U64();
    tally_.bytes += in.U64();
    if (in.U8() != 0) tally_.answer = true;
    return in.done();
  }
  while (!in.rest().empty()) {
    const auto value = shelf_.Find(user_, in.Hash());
    reply.String(value && reply.size() < kReplyBytesMax ? std::string_view(*value) : "");
  }
  return in.done();
}

}  // namespace lacuna::host
