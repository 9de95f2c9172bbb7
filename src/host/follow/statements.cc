#include "host/follow/statements.h"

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
  LACUNA_TRY(text);
  LACUNA_TRY(RefuseOtherFormat(Code::kInvalid, path.string(), *text, kTag));
  if (text->starts_with(kTag)) {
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
