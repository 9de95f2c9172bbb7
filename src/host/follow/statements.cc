#include "host/follow/statements.h"

#include <bit>

#include "base/format_tag.h"
#include "net/wire_json.h"

namespace lacuna::host::follow {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Statement, user, name, sql, time_zone, tables)

namespace {

constexpr std::string_view kTag = "lacuna follows 1";

struct Saved {
  std::vector<Statement> follows;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Saved, follows)

}  // namespace

Result<std::vector<Statement>> LoadStatements(FileSystem& file_system, const Path& path) {
  const Result<std::string> text = file_system.ReadFile(path);
  if (!text.ok() && text.error().code == Code::kNotFound) return std::vector<Statement>();
  if (!text.ok() && text.error().code == Code::kDenied) return text.error();
  // The file has no checksum, so a digit that is one bit off is taken for ours.
  const size_t digit = kTag.size() - 1;
  const bool ours = text.ok() && text->size() > digit && text->starts_with(kTag.substr(0, digit)) &&
                    std::popcount(static_cast<uint8_t>((*text)[digit] ^ kTag[digit])) <= 1;
  if (text.ok() && !ours) LACUNA_TRY(RefuseOtherFormat(Code::kInvalid, path.string(), *text, kTag));
  if (ours) {
    Result<Saved> saved = net::FromJson<Saved>(std::string_view(*text).substr(kTag.size()));
    if (saved.ok()) return std::move(saved->follows);
  }
  return Fail(Code::kCorrupt, Reason::kFollowsDamaged, "{} is damaged; run `lacuna follow` again",
              path.string());
}

Status SaveStatements(FileSystem& file_system, const Path& path,
                      const std::vector<Statement>& statements) {
  return file_system.WriteFile(path, std::format("{}\n{}\n", kTag, net::ToJson(Saved{statements})));
}

}  // namespace lacuna::host::follow
