#include "net/http/http.h"

#include <algorithm>
#include <cctype>

#include "base/text.h"

namespace lacuna::net {

void Headers::Add(std::string name, std::string value) {
  fields_.emplace_back(std::move(name), std::move(value));
}

std::optional<std::string_view> Headers::Find(std::string_view name) const {
  const auto same = [](unsigned char a, unsigned char b) {
    return std::tolower(a) == std::tolower(b);
  };
  for (const auto& [field, value] : fields_) {
    if (std::ranges::equal(field, name, same)) return value;
  }
  return std::nullopt;
}

std::string_view RequestHead::Path() const {
  return std::string_view(target).substr(0, target.find('?'));
}

ResponseSink CollectInto(Response& response, uint64_t body_bytes_max) {
  const auto check = [body_bytes_max](uint64_t size) -> Status {
    if (size <= body_bytes_max) return {};
    return Fail(Code::kInvalid, Reason::kTooLarge, "the reply is larger than the limit of {}",
                FormatSize(body_bytes_max));
  };
  return {.on_head =
              [&response, check](const ResponseHead& head) {
                response = {.status = head.status, .headers = head.headers, .body = {}};
                return check(head.content_length.value_or(0));
              },
          .on_body = [&response, check](std::string_view piece) -> Status {
            LACUNA_TRY(check(response.body.size() + piece.size()));
            response.body += piece;
            return {};
          }};
}

}  // namespace lacuna::net
