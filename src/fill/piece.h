// The unit of transfer: a root, a page, a footer or a chunk, named by the SHA-256 of its bytes.
#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <variant>
#include <vector>

#include "base/hash.h"
#include "base/result.h"
#include "format/footer.h"
#include "format/root.h"
#include "format/tree/page.h"

namespace lacuna::fill {

enum class PieceKind : uint8_t { kRoot = 1, kPage = 2, kFooter = 3, kChunk = 4 };

enum class Source : uint8_t { kOrigin, kPeer };

// Some columns of a footer, which travel as a proof (format/outline.h).
struct WantedColumns {
  Digest file;
  Digest outline;
  std::shared_ptr<const std::vector<std::string>> names;  // The same for all pieces of an order.
};

struct Piece {
  Digest hash;
  uint64_t length =
      0;  // Zero for a root, a page or a proof, whose length is known only on arrival.
  // For a chunk: a place where the origins have it.
  format::FooterPtr footer;
  uint32_t index = 0;
  // For a footer of which these will do. `hash` is then their ProofName, and the whole serves too.
  std::shared_ptr<const WantedColumns> columns;

  // What the origins keep it under, unless it is a chunk.
  const Digest& blob() const { return columns ? columns->file : hash; }
};

Piece ChunkPiece(const format::FooterPtr& footer, uint32_t index);

using VerifiedPiece =
    std::variant<format::Root, format::PagePtr, format::FooterPtr, format::VerifiedChunk>;

// Checks the hash, and only then parses. Fails with kCorrupt.
Result<VerifiedPiece> VerifyPiece(PieceKind kind, const Piece& piece, std::string bytes);

}  // namespace lacuna::fill
