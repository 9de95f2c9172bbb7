#include "backup/tag_names.h"

#include <format>
#include <map>
#include <utility>

#include "format/token.h"

namespace lacuna::backup {

std::vector<std::string> RenameTakenTags(const net::TagList& theirs, std::vector<net::Tag>& tags,
                                         const std::vector<net::Tag>& removed) {
  std::map<std::string, int64_t> made_at;
  for (const auto* list : {&theirs.tags, &theirs.removed, &std::as_const(tags), &removed}) {
    for (const net::Tag& tag : *list) made_at.emplace(tag.name, tag.time_ms);
  }
  std::vector<std::string> notes;
  for (net::Tag& tag : tags) {
    if (made_at.at(tag.name) == tag.time_ms) continue;
    const std::string first = tag.name;
    for (int count = 1; made_at.try_emplace(tag.name, tag.time_ms).first->second != tag.time_ms;
         ++count) {
      const std::string end = count == 1 ? ".restored" : std::format(".restored{}", count);
      tag.name = first.substr(0, format::kTagBytesMax - end.size()) + end;
    }
    notes.push_back(std::format(
        "the tier has given the name {} to other versions, so the backup's tag is named {}", first,
        tag.name));
  }
  return notes;
}

}  // namespace lacuna::backup
