// A *frame* has what one version of a live table adds to the version before it: the root, the new
// pages, the new files' footers, and those files' chunks of some columns.
//
// A frame proves nothing by itself, since a relay can forge a whole chain of hashes. A host uses a
// piece only if it can reach that piece from a token that an origin has given it. A frame may also
// leave out any piece, which the host then fetches in the usual way.
#pragma once

#include <cstdint>
#include <memory>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "base/hash.h"
#include "base/result.h"
#include "format/token.h"

namespace lacuna::net::frames {

inline constexpr uint64_t kFrameBytesMax = uint64_t{8} << 20;
inline constexpr size_t kWishedColumnsMax = 4096;  // Of one table.

// Names as files store them, in lower case.
using Columns = std::set<std::string, std::less<>>;

void WriteColumns(ByteWriter& out, const Columns& columns);
Columns ReadColumns(ByteReader& in);
void WriteToken(ByteWriter& out, const format::Token& token);
format::Token ReadToken(ByteReader& in);

struct Piece {
  enum class Kind : uint8_t {
    kPage = 1,    // A root or a page, compressed. `name` is its hash.
    kFooter = 2,  // A footer or a proof (format/outline.h), compressed. `name` is its file's id.
    kChunk = 3,   // `name` is its file's id.
  };

  Kind kind = Kind::kPage;
  Digest name;
  std::string_view bytes;
  // Only a chunk has these two.
  uint32_t index = 0;
  std::string_view column;
};

class Frame;
using FramePtr = std::shared_ptr<const Frame>;

// Immutable and thread-safe.
class Frame {
 public:
  // Fails with kCorrupt. It checks the layout and no hash.
  static Result<FramePtr> Parse(std::string bytes);
  // It copies the pieces, and leaves out the chunks of other columns.
  static FramePtr Make(const format::Token& token, const Columns& columns,
                       const std::vector<Piece>& pieces);

  Frame(const Frame&) = delete;
  Frame& operator=(const Frame&) = delete;
  ~Frame() = default;

  const format::Token& token() const { return token_; }
  const Columns& columns() const { return columns_; }
  const std::vector<Piece>& pieces() const { return pieces_; }
  const std::string& bytes() const { return bytes_; }
  uint64_t chunk_bytes() const { return chunk_bytes_; }

 private:
  Frame() = default;

  std::string bytes_;
  format::Token token_;
  Columns columns_;
  std::vector<Piece> pieces_;  // They point into bytes_.
  uint64_t chunk_bytes_ = 0;
};

// The frame without the chunks of other columns. It is `frame` itself if that has no others.
FramePtr Cut(const FramePtr& frame, const Columns& columns);

}  // namespace lacuna::net::frames
