#include "fill/piece.h"

#include <utility>

#include "format/outline.h"

namespace lacuna::fill {

Piece ChunkPiece(const format::FooterPtr& footer, uint32_t index) {
  const format::Chunk chunk = footer->chunk(index);
  return {.hash = chunk.sha256, .length = chunk.length, .footer = footer, .index = index};
}

Result<VerifiedPiece> VerifyPiece(PieceKind kind, const Piece& piece, std::string bytes) {
  const auto widen = [](auto result) -> Result<VerifiedPiece> {
    if (!result.ok()) return result.error();
    return VerifiedPiece(*std::move(result));
  };
  switch (kind) {
    case PieceKind::kRoot:
      if (Sha256(bytes) != piece.hash) {
        return Fail(Code::kCorrupt, Reason::kBadRoot, "the bytes are not root {}",
                    piece.hash.Hex());
      }
      return widen(format::Root::Parse(bytes));
    case PieceKind::kPage:
      return widen(format::Page::Parse(std::move(bytes), piece.hash));
    case PieceKind::kFooter:
      if (const auto& wanted = piece.columns; wanted && format::FileOfProof(bytes)) {
        return widen(format::CheckProof(bytes, wanted->file, wanted->outline, *wanted->names));
      }
      return widen(format::Footer::Parse(std::move(bytes), piece.blob()));
    case PieceKind::kChunk:
      return widen(format::VerifiedChunk::Verify(piece.footer, piece.index, std::move(bytes)));
  }
  Abort("unknown kind of piece");
}

}  // namespace lacuna::fill
