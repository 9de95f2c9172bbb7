#include "sync/snapshot.h"

#include <arrow/util/decimal.h>

#include <algorithm>
#include <exception>

#include "base/bytes.h"
#include "base/hash.h"
#include "base/text.h"
#include "sync/store/store.h"

namespace lacuna::sync {
namespace {

constexpr size_t kAbbreviationLetters = 16;

// Java writes 1E-8 and 0E-8. Text that is no number of this type stays, for the table to refuse.
std::string PlainDecimal(const std::string& text, const std::string& type) {
  const int scale = std::stoi(type.substr(type.find(',') + 1));
  arrow::Decimal256 number;
  int32_t digits = 0;
  int32_t given_scale = 0;
  constexpr int kDigitsMax = 38;
  if (!arrow::Decimal256::FromString(text, &number, &digits, &given_scale).ok() ||
      digits > kDigitsMax || given_scale > kDigitsMax || given_scale < 0) {
    return text;
  }
  const auto rescaled = number.Rescale(given_scale, scale);
  const bool is_plain = text.find_first_of("eE+") == text.npos && given_scale <= scale;
  if (is_plain || !rescaled.ok()) return text;
  std::string plain = arrow::Decimal256(arrow::Decimal256::Abs(*rescaled)).ToIntegerString();
  plain.insert(0, std::max(scale + 1 - static_cast<int>(plain.size()), 0), '0');
  if (scale > 0) plain.insert(plain.size() - scale, ".");
  return rescaled->IsNegative() ? "-" + plain : plain;
}

}  // namespace

std::string Abbreviation(std::string_view text) {
  return Sha256(text).Hex().substr(0, kAbbreviationLetters);
}

std::string NameOf(std::string_view root, std::string_view url) {
  const bool below = url.size() > root.size() && url.starts_with(root) && url[root.size()] == '/';
  const size_t slash = url.rfind('/');
  std::string name = below ? std::string(url.substr(root.size() + 1))
                           : "elsewhere-" + Abbreviation(url.substr(0, slash)) += url.substr(slash);
  return FileNameOfKey(name);
}

std::string FormerName(std::string name, std::string_view deletes) {
  if (name.ends_with(".parquet")) name.erase(name.rfind('.'));
  return std::format("{}.less-{}.parquet", name, Abbreviation(deletes));
}

std::string_view StemOf(std::string_view name) {
  constexpr std::string_view kLess = ".less-";
  if (name.ends_with(".parquet")) name = name.substr(0, name.rfind('.'));
  const size_t less = name.rfind(kLess);
  return less != name.npos && name.size() - less == kLess.size() + kAbbreviationLetters
             ? name.substr(0, less)
             : name;
}

format::PartitionValue PartitionValueOf(const SourceColumn& column,
                                        std::optional<std::string> text) {
  if (!text) return {column.field.name, std::nullopt};
  if (column.field.leaf_types.at(0).starts_with("TIMESTAMPTZ")) *text += "+00";
  if (column.type.starts_with("DECIMAL")) text = PlainDecimal(*text, column.type);
  if (column.type == "BLOB") {
    std::string escaped;
    for (const char byte : *text) escaped += "\\x" + HexEncode({&byte, 1});
    text = std::move(escaped);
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
