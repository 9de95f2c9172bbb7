#include "mend/unshared_entries.h"

#include <arrow/util/utf8.h>

#include <nlohmann/json.hpp>

#include "base/bytes.h"
#include "mend/meaning.h"
#include "mend/metadata.h"

namespace lacuna::mend {

std::string UnsharedEntries(std::span<const std::string> names,
                            std::span<const format::FooterPtr> inputs) {
  using Json = nlohmann::json;
  std::vector<Entries> recorded;
  std::set<std::string> differing;
  for (const format::FooterPtr& input : inputs) {
    recorded.push_back(RecordedIn(*input));
    differing.merge(KeysThatDiffer(recorded.front(), recorded.back()));
  }
  arrow::util::InitializeUTF8();
  // A publisher may have written that entry, and copying JSON recurses.
  const auto is_shallow = [](int depth, Json::parse_event_t, const Json&) { return depth <= 3; };
  Json all = Json::object();
  for (size_t i = 0; i < recorded.size(); ++i) {
    Json own = Json::object();
    for (const auto& [key, value] : recorded[i]) {
      const Json inner = key == kUnsharedKey ? Json::parse(value, is_shallow, false) : Json();
      if (inner.is_object()) {
        all.update(inner);
      } else if (differing.contains(key) && key != kArrowKey && key != kPandasKey &&
                 !DescribesOwnFile(key)) {
        own[key] =
            arrow::util::ValidateUTF8(value) ? Json(value) : Json{{"base64", Base64Encode(value)}};
      }
    }
    if (!own.empty()) all[names[i]] = std::move(own);
  }
  return all.empty() ? "" : all.dump(-1, ' ', false, Json::error_handler_t::replace);
}

}  // namespace lacuna::mend
