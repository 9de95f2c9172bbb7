#include "net/frames/frame.h"

#include <algorithm>
#include <iterator>
#include <utility>

namespace lacuna::net::frames {

void WriteColumns(ByteWriter& out, const Columns& columns) {
  out.Varint(columns.size());
  for (const std::string& column : columns) out.String(column);
}

Columns ReadColumns(ByteReader& in) {
  Columns columns;
  size_t left = in.Count();
  if (left > kWishedColumnsMax) in.Reject();
  for (; left > 0 && in.ok(); --left) columns.emplace(in.String());
  return columns;
}

void WriteToken(ByteWriter& out, const format::Token& token) {
  out.String(token.table);
  out.Varint(token.number);
  out.Hash(token.root);
}

format::Token ReadToken(ByteReader& in) {
  format::Token token{std::string(in.String()), in.Varint(), in.Hash()};
  if (!format::CheckTableName(token.table).ok()) in.Reject();
  return token;
}

Result<FramePtr> Frame::Parse(std::string bytes) {
  const std::shared_ptr<Frame> frame(new Frame);
  frame->bytes_ = std::move(bytes);
  ByteReader in(frame->bytes_);
  frame->token_ = ReadToken(in);
  frame->columns_ = ReadColumns(in);
  while (in.ok() && !in.done()) {
    Piece& piece = frame->pieces_.emplace_back();
    piece.kind = static_cast<Piece::Kind>(in.U8());
    piece.name = in.Hash();
    piece.bytes = in.String();
    if (piece.kind != Piece::Kind::kChunk) continue;
    piece.index = in.U32();
    piece.column = in.String();
    frame->chunk_bytes_ += piece.bytes.size();
  }
  if (!in.ok()) return Fail(Code::kCorrupt, Reason::kBadMessage, "a frame is malformed");
  return FramePtr(frame);
}

FramePtr Frame::Make(const format::Token& token, const Columns& columns,
                     const std::vector<Piece>& pieces) {
  ByteWriter out;
  WriteToken(out, token);
  WriteColumns(out, columns);
  for (const Piece& piece : pieces) {
    const bool is_chunk = piece.kind == Piece::Kind::kChunk;
    if (is_chunk && !columns.contains(piece.column)) continue;
    out.U8(static_cast<uint8_t>(piece.kind));
    out.Hash(piece.name);
    out.String(piece.bytes);
    if (!is_chunk) continue;
    out.U32(piece.index);
    out.String(piece.column);
  }
  return Parse(out.Take()).value();
}

FramePtr Cut(const FramePtr& frame, const Columns& columns) {
  Columns both;
  std::ranges::set_intersection(frame->columns(), columns, std::inserter(both, both.end()));
  if (both.size() == frame->columns().size()) return frame;
  return Frame::Make(frame->token(), both, frame->pieces());
}

}  // namespace lacuna::net::frames
