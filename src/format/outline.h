// A footer by column, on the chain of hashes.
//
// A file's *outline* is one hash over the head of its excerpts and a Merkle tree of its columns'
// parts. The file's entry has it, so a host can check some parts without the rest of the footer.
// It is a function of the footer alone, which must never change: docs/formats.md gives it.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/hash.h"
#include "base/result.h"
#include "format/excerpt.h"
#include "format/footer.h"

namespace lacuna::format {

// A smaller footer fits in TCP's first window and a few blocks, so it travels whole.
inline constexpr uint64_t kOutlinedFooterBytesMin = 16 << 10;

// A whole footer, taken apart. Immutable and thread-safe.
class FooterParts {
 public:
  struct Part {
    std::string name;
    std::string bytes;
    Digest sha256;
  };

  explicit FooterParts(const Footer& whole);
  // From the pieces of another. A part needs its bytes only if a proof is to have it.
  FooterParts(const Digest& id, std::string head, std::vector<Part> parts, size_t time_column)
      : id_(id), head_(std::move(head)), parts_(std::move(parts)), time_column_(time_column) {}

  const Digest& id() const { return id_; }
  const std::string& head() const { return head_; }
  const std::vector<Part>& parts() const { return parts_; }
  // The part that is in every proof.
  size_t time_column() const { return time_column_; }
  Digest outline() const;
  // The head and these columns' parts, with the hashes that lead from them to the outline. It also
  // has the file's first column of times, or else its first column, since a host follows rows by
  // that through compactions.
  std::string Prove(ColumnNames names) const;
  size_t memory_bytes() const;

 private:
  Digest HashOf(size_t first, size_t end) const;

  Digest id_;
  std::string head_;
  std::vector<Part> parts_;
  size_t time_column_ = 0;
};

// What an entry should have. Nothing for a small footer, or for an excerpt.
std::optional<Digest> OutlineOf(const Footer& footer);

// What stands for a proof of these names, in caches and between hosts.
Digest ProofName(const Digest& id, ColumnNames names);

// The excerpt with all the columns of a proof. Fails with kCorrupt unless the proof is of this file
// and outline, and covers the names.
Result<FooterPtr> CheckProof(std::string_view proof, const Digest& id, const Digest& outline,
                             ColumnNames names);
// These two say what bytes claim to be, if they have the form of a proof.
std::optional<Digest> FileOfProof(std::string_view bytes);
std::optional<Digest> OutlineOfProof(std::string_view bytes);

}  // namespace lacuna::format
