// A version whose new files have rows of the files that it removed, in no known arrangement. It is
// kept in notes of the name index, which later versions inherit.
#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <string>

#include "base/hash.h"
#include "base/result.h"
#include "format/root.h"
#include "format/tree/page.h"

namespace lacuna::format {

struct Rewrite {
  // What the outputs have, against the inputs.
  enum class Rows : char { kSame = 's', kFewer = 'f', kMixed = 'm' };

  // By name, the id under which each file was published. An output that has an input's name has
  // just that input's rows, and `rows` speaks of the others.
  std::map<std::string, Digest> inputs;
  std::map<std::string, Digest> outputs;
  Rows rows = Rows::kSame;
};

// For TreeEdit::notes of that version.
std::map<std::string, std::string> NotesOf(const Rewrite& rewrite, uint64_t version);

// Whether such a note stays true once the files that it speaks of have left.
bool IsHistoryNote(std::string_view key);

// By version, those after version `after` that made any of these files.
Result<std::map<uint64_t, Rewrite>> FindRewrites(const Tree& tree, PageSource& pages,
                                                 const std::map<std::string, Digest>& files,
                                                 uint64_t after);

// By version, all that the tree records.
Result<std::map<uint64_t, Rewrite>> AllRewrites(const Tree& tree, PageSource& pages);

}  // namespace lacuna::format
