#include "sync/snapshot.h"

#include <exception>

#include "base/hash.h"
#include "base/text.h"
#include "sync/store/store.h"

namespace lacuna::sync {
namespace {

std::string Abbreviation(std::string_view text) { return Sha256(text).Hex().substr(0, 16); }

}  // namespace

std::string NameOf(std::string_view root, std::string_view url, std::string_view deletes) {
  const bool below = url.size() > root.size() && url.starts_with(root) && url[root.size()] == '/';
  const size_t slash = url.rfind('/');
  std::string name = below ? std::string(url.substr(root.size() + 1))
                           : "elsewhere-" + Abbreviation(url.substr(0, slash)) += url.substr(slash);
  if (deletes.empty()) return name;
  if (name.ends_with(".parquet")) name.erase(name.rfind('.'));
  return std::format("{}.less-{}.parquet", name, Abbreviation(deletes));
}

format::PartitionValue PartitionValueOf(const SourceColumn& column,
                                        std::optional<std::string> text) {
  if (text && column.field.is_instant) {
    if (text->ends_with('Z')) text->pop_back();
    *text += "+00";
  }
  return {column.field.name, std::move(text)};
}

Result<std::string> FollowUrl(std::string_view root, std::string_view target) {
  LACUNA_ASSIGN(std::string url, NormalUrl(target));
  if (IsS3(url) || !IsS3(root)) return url;
  return Fail(Code::kInvalid, Reason::kBadSource,
              "it is in a bucket, but names {}, a file of this machine; write the table again with "
              "its files in the bucket",
              Printable(url));
}

Status CatchBadMetadata(std::string_view where, const std::function<Status()>& read) {
  constexpr size_t kCauseBytesMax = 200;
  try {
    return read();
  } catch (const std::exception& exception) {
    return Fail(Code::kInvalid, Reason::kBadSource, "{} is damaged ({}); have its writer repair it",
                Printable(where),
                Printable(std::string_view(exception.what()).substr(0, kCauseBytesMax)));
  }
}

Error Unsupported(std::string_view what, std::string_view advice) {
  return Fail(Code::kInvalid, Reason::kUnsupportedSource,
              "the source has {}, which sync can't apply; {}", Printable(what), advice);
}

}  // namespace lacuna::sync
