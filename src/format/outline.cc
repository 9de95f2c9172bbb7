#include "format/outline.h"

#include <algorithm>
#include <functional>
#include <numeric>

#include "base/bytes.h"

namespace lacuna::format {
namespace {

constexpr std::string_view kMagic = "LPF1";

Digest HashOfPair(const Digest& left, const Digest& right) {
  return Sha256(std::string(left.view()).append(right.view()));
}

std::string Start(const Digest& id, std::string_view head, size_t columns) {
  ByteWriter out;
  out.Raw(kMagic);
  out.Hash(id);
  out.String(head);
  out.Varint(columns);
  return out.Take();
}

Digest OutlineFrom(std::string_view start, const Digest& top) {
  return Sha256(std::string(start).append(top.view()));
}

struct Proof {
  Digest id;
  std::string_view head;
  std::vector<std::string_view> parts;
  Digest outline;
};

// The outline has the number of columns, so a part can't pass for a pair of hashes.
Digest ReadTree(ByteReader& in, uint64_t columns, std::vector<std::string_view>& parts) {
  const uint8_t opened = in.U8();
  if (opened > 1) in.Reject();
  if (opened != 1) return in.Hash();
  if (columns <= 1) return Sha256(parts.emplace_back(in.String()));
  const Digest left = ReadTree(in, columns / 2, parts);
  return HashOfPair(left, ReadTree(in, columns - (columns / 2), parts));
}

std::optional<Proof> ReadProof(std::string_view bytes) {
  ByteReader in(bytes);
  if (in.Raw(kMagic.size()) != kMagic) return std::nullopt;
  Proof proof{.id = in.Hash(), .head = in.String()};
  const uint64_t columns = in.Varint();
  const std::string_view start = bytes.substr(0, bytes.size() - in.rest().size());
  proof.outline = OutlineFrom(start, ReadTree(in, columns, proof.parts));
  return in.done() ? std::optional(std::move(proof)) : std::nullopt;
}

}  // namespace

FooterParts::FooterParts(const Footer& whole) : id_(whole.id()), head_(EncodeExcerptHead(whole)) {
  const std::vector<FileColumn>& columns = whole.columns();
  for (uint32_t column = 0; column < columns.size(); ++column) {
    Part& part = parts_.emplace_back(Part{columns[column].name, EncodePart(whole, column)});
    part.bytes.shrink_to_fit();
    part.sha256 = Sha256(part.bytes);
  }
  const auto time = std::ranges::find_if(columns, IsTimeType, &FileColumn::type);
  if (time != columns.end()) time_column_ = time - columns.begin();
}

Digest FooterParts::HashOf(size_t first, size_t end) const {
  if (end - first <= 1) return first < end ? parts_[first].sha256 : Digest();
  const size_t middle = std::midpoint(first, end);
  return HashOfPair(HashOf(first, middle), HashOf(middle, end));
}

Digest FooterParts::outline() const {
  return OutlineFrom(Start(id_, head_, parts_.size()), HashOf(0, parts_.size()));
}

std::string FooterParts::Prove(ColumnNames names) const {
  std::vector<size_t> wanted_before = {0};
  for (size_t column = 0; column < parts_.size(); ++column) {
    const bool wanted = column == time_column_ || IsListed(parts_[column].name, names);
    wanted_before.push_back(wanted_before.back() + (wanted ? 1 : 0));
  }
  ByteWriter out;
  out.Raw(Start(id_, head_, parts_.size()));
  const std::function<void(size_t, size_t)> write = [&](size_t first, size_t end) {
    const bool opened = wanted_before[end] > wanted_before[first];
    out.U8(opened ? 1 : 0);
    if (!opened) {
      out.Hash(HashOf(first, end));
    } else if (end - first == 1) {
      out.String(parts_[first].bytes);
    } else {
      write(first, std::midpoint(first, end));
      write(std::midpoint(first, end), end);
    }
  };
  write(0, parts_.size());
  return out.Take();
}

size_t FooterParts::memory_bytes() const {
  size_t total = sizeof(FooterParts) + head_.size();
  for (const Part& part : parts_) total += sizeof(Part) + part.name.size() + part.bytes.size();
  return total;
}

std::optional<Digest> OutlineOf(const Footer& footer) {
  if (!footer.whole() || footer.size() < kOutlinedFooterBytesMin) return std::nullopt;
  return FooterParts(footer).outline();
}

Digest ProofName(const Digest& id, ColumnNames names) {
  ByteWriter out;
  out.Raw(kMagic);
  out.Hash(id);
  for (const std::string& name : names) out.String(name);
  return Sha256(out.view());
}

Result<FooterPtr> CheckProof(std::string_view proof, const Digest& id, const Digest& outline,
                             ColumnNames names) {
  const std::optional<Proof> read = ReadProof(proof);
  if (read && read->id == id && read->outline == outline) {
    LACUNA_ASSIGN(FooterPtr excerpt, AssembleExcerpt(id, read->head, read->parts));
    if (Covers(*excerpt, names)) return excerpt;
  }
  return Fail(Code::kCorrupt, Reason::kHashMismatch,
              "the bytes are not the wanted columns of the footer of file {}", id.Hex());
}

std::optional<Digest> FileOfProof(std::string_view bytes) {
  if (!bytes.starts_with(kMagic)) return std::nullopt;
  return Digest::FromBytes(bytes.substr(kMagic.size(), Digest::kSize));
}

std::optional<Digest> OutlineOfProof(std::string_view bytes) {
  const std::optional<Proof> read = ReadProof(bytes);
  return read ? std::optional(read->outline) : std::nullopt;
}

}  // namespace lacuna::format
