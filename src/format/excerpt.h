// Excerpts of a footer: all that a scan needs to know about some of a file's columns.
//
// An excerpt is a Footer that is not whole(). It has one part for each of its columns, which is
// read in place. It is cut from a footer that was checked against the file's id, or comes of a
// proof (outline.h). It carries a hash that is seeded with that id. docs/node-formats.md has its
// layout.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/hash.h"
#include "base/result.h"
#include "format/footer.h"

namespace lacuna::format {

// As files store them, or kPartsListName (parts.h). Case is ignored.
using ColumnNames = std::span<const std::string>;

bool IsListed(std::string_view name, ColumnNames names);
// Appends each name under which a file may store the column.
void AddStoredNames(const Column& column, std::vector<std::string>& names);
bool IsTimeType(std::string_view type);

// Whether each column is in `footer`, or is known not to be in the file.
bool Covers(const Footer& footer, ColumnNames names);
bool CoversColumn(const Footer& footer, const Column& column);
bool CoversChunks(const Footer& footer, std::span<const uint32_t> chunks);

// The excerpt for these names, which `from` must cover. It is `from` if that has no other column.
FooterPtr CutExcerpt(const FooterPtr& from, ColumnNames names);
// The same, for the columns that have these chunks.
FooterPtr CutExcerptOfChunks(const FooterPtr& from, std::span<const uint32_t> chunks);
// What covers all that these footers of one file do. It is one of them if that will do.
FooterPtr JoinExcerpts(const FooterPtr& a, const FooterPtr& b);

// The pieces of every excerpt of a whole footer, and the excerpt of some of them, in order.
std::string EncodeExcerptHead(const Footer& whole);
std::string EncodePart(const Footer& whole, uint32_t column);
Result<FooterPtr> AssembleExcerpt(const Digest& id, std::string_view head,
                                  std::span<const std::string_view> parts);

// `bytes` is the excerpt_bytes() of an excerpt of file `id`. Fails with kCorrupt.
Result<FooterPtr> ParseExcerpt(std::string bytes, const Digest& id);
// Adds the hash with which an excerpt ends.
void AppendExcerptEnd(const Digest& id, std::string& bytes);

}  // namespace lacuna::format
