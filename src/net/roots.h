// Reading versions' roots from the origins.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/result.h"
#include "format/root.h"
#include "net/tier.h"

namespace lacuna::net {

// Each is checked against its token. The versions must not have expired.
Result<std::vector<format::Root>> ReadRoots(Tier& tier, const std::string& table,
                                            std::span<const format::Token> tokens);

// The roots of versions of any tables, in a request for each thousand. One that is absent may yet
// be had from ReadRoots(), which otherwise says why not.
std::vector<std::optional<format::Root>> GatherRoots(Tier& tier,
                                                     std::span<const format::Token> tokens,
                                                     const Limit& limit);

// Up to `most` items of a reply to kRootsPath, unchecked. None if it is no such reply.
std::vector<std::string> DecodeRoots(const Result<std::string>& reply, size_t most);

}  // namespace lacuna::net
