// The unit of transfer: a root, a page, a footer or a chunk, named by the SHA-256 of its bytes.
#pragma once

#include <cstdint>
#include <string>
#include <variant>

#include "base/hash.h"
#include "base/result.h"
#include "format/footer.h"
#include "format/root.h"
#include "format/tree/page.h"

namespace lacuna::fill {

enum class PieceKind : uint8_t { kRoot = 1, kPage = 2, kFooter = 3, kChunk = 4 };

enum class Source : uint8_t { kOrigin, kPeer };

struct Piece {
  Digest hash;
  uint64_t length = 0;  // Zero for a root or a page, whose length is known only on arrival.
  // For a chunk: a place where the origins have it.
  format::FooterPtr footer;
  uint32_t index = 0;
};

Piece ChunkPiece(const format::FooterPtr& footer, uint32_t index);

using VerifiedPiece =
    std::variant<format::Root, format::PagePtr, format::FooterPtr, format::VerifiedChunk>;

// Checks the hash, and only then parses. Fails with kCorrupt.
Result<VerifiedPiece> VerifyPiece(PieceKind kind, const Piece& piece, std::string bytes);

}  // namespace lacuna::fill
