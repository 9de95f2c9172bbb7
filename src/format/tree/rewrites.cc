#include "format/tree/rewrites.h"

#include <charconv>
#include <set>

#include "format/tree/name_prefix.h"
#include "format/tree/notes.h"
#include "format/tree/page_search.h"

namespace lacuna::format {
namespace {

// "rewritten/NAME" has the version that last made the file. "rewrite/VERSION/" has the rows' kind,
// and goes on with '<' and an input's name, or '>' and an output's, for that file's id.
std::string KeyOfOutput(const std::string& name) { return "rewritten/" + name; }
constexpr const char* kVersionsPrefix = "rewrite/";
std::string KeyOfVersion(uint64_t version) {
  return kVersionsPrefix + std::to_string(version) + "/";
}

Result<Rewrite> ReadRewrite(const Tree& tree, PageSource& pages, uint64_t version) {
  const std::string prefix = NoteName(KeyOfVersion(version));
  LACUNA_ASSIGN(const std::vector<Page::Name> notes, RecordsWithPrefix(tree, pages, prefix));
  Rewrite rewrite{.rows = Rewrite::Rows::kMixed};
  for (const Page::Name& note : notes) {
    const std::string& value = note.absorber_name;
    if (note.name == prefix) {
      if (value == "s" || value == "f") rewrite.rows = static_cast<Rewrite::Rows>(value.front());
      continue;
    }
    const std::optional<Digest> id = Digest::FromHex(value);
    if (!id) return BadTree("a note of a rewrite has no id");
    auto& files = note.name[prefix.size()] == '<' ? rewrite.inputs : rewrite.outputs;
    files[note.name.substr(prefix.size() + 1)] = *id;
  }
  return rewrite;
}

}  // namespace

std::map<std::string, std::string> NotesOf(const Rewrite& rewrite, uint64_t version) {
  if (rewrite.outputs.empty()) return {};
  const std::string prefix = KeyOfVersion(version);
  std::map<std::string, std::string> notes = {{prefix, {static_cast<char>(rewrite.rows)}}};
  for (const auto& [name, id] : rewrite.inputs) notes[prefix + '<' += name] = id.Hex();
  for (const auto& [name, id] : rewrite.outputs) {
    notes[prefix + '>' += name] = id.Hex();
    notes[KeyOfOutput(name)] = std::to_string(version);
  }
  return notes;
}

bool IsHistoryNote(std::string_view key) { return key.starts_with(kVersionsPrefix); }

Result<std::map<uint64_t, Rewrite>> AllRewrites(const Tree& tree, PageSource& pages) {
  const std::string prefix = NoteName(kVersionsPrefix);
  LACUNA_ASSIGN(const std::vector<std::string> keys, NamesWithPrefix(tree, pages, prefix));
  std::map<uint64_t, Rewrite> rewrites;
  for (const std::string& key : keys) {
    uint64_t version = 0;
    std::from_chars(key.data() + prefix.size(), key.data() + key.size(), version);
    if (rewrites.contains(version)) continue;
    LACUNA_ASSIGN(rewrites[version], ReadRewrite(tree, pages, version));
  }
  return rewrites;
}

Result<std::map<uint64_t, Rewrite>> FindRewrites(const Tree& tree, PageSource& pages,
                                                 const std::map<std::string, Digest>& files,
                                                 uint64_t after) {
  std::vector<std::string> keys;
  keys.reserve(files.size());
  for (const auto& [name, id] : files) keys.push_back(KeyOfOutput(name));
  LACUNA_ASSIGN(const std::vector<std::string> values, FindNotes(tree, pages, keys));
  std::map<uint64_t, Rewrite> rewrites;
  for (const std::string& value : std::set(values.begin(), values.end())) {
    uint64_t version = 0;
    std::from_chars(value.data(), value.data() + value.size(), version);
    if (version <= after) continue;
    LACUNA_ASSIGN(rewrites[version], ReadRewrite(tree, pages, version));
  }
  return rewrites;
}

}  // namespace lacuna::format
