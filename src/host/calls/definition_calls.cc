#include <algorithm>
#include <utility>

#include "base/text.h"
#include "host/calls.h"
#include "host/define/store.h"
#include "host/define/table_check.h"
#include "host/run/queries.h"

namespace lacuna::host {
namespace {

using query::Definition;

constexpr size_t kProblemsShownMax = 10;

// Gives each its problem, if it has one that shows without running it.
Status FindProblems(const Call& call, std::vector<Definition>& definitions) {
  if (definitions.empty()) return {};
  TableCheck::Names views;
  for (const Definition& one : definitions) {
    if (one.kind == Definition::Kind::kView && call.parts.definitions.MayRead(one.name))
      views.insert(one.name);
  }
  LACUNA_TRY(CheckDefinitions(call.parts, definitions, {call.reply, call.stop, call.user}));
  if (views.empty()) return {};
  TableCheck check(call.parts.heads, std::move(views), call.stop);
  check.AwaitBriefly();
  for (Definition& one : definitions) {
    if (one.kind != Definition::Kind::kView || !check.tables().contains(one.name)) continue;
    one.problem = std::format("{}: '{}' is a table, so this view is never used; rename it",
                              one.Where(), one.name);
  }
  return {};
}

// Of one file, or of all if `file` is empty.
Result<Json> Describe(const Call& call, const Library& library, const std::string& file) {
  const auto wanted = [&](const std::string& name) { return file.empty() || name == file; };
  std::vector<Definition> definitions = library.definitions();
  std::erase_if(definitions, [&](const Definition& one) { return !wanted(one.file); });
  LACUNA_TRY(FindProblems(call, definitions));
  Json reply = {{"definitions", Json::array()}, {"problems", Json::array()}};
  for (const Definition& one : definitions) {
    reply["definitions"].push_back(
        {{"name", one.name},
         {"kind", one.kind == Definition::Kind::kView ? "view" : "macro"},
         {"own", library.IsOwn(one)},
         {"file", one.file},
         {"line", one.line},
         {"sql", one.text}});
    if (!one.problem.empty()) reply["problems"].push_back(one.problem);
  }
  for (const auto& [name, problem] : library.problems()) {
    if (wanted(name)) reply["problems"].push_back(problem);
  }
  return reply;
}

Status RefuseProblems(const Json& problems) {
  if (problems.empty()) return {};
  std::string message;
  for (size_t i = 0; i < std::min(problems.size(), kProblemsShownMax); ++i) {
    message += problems[i].get<std::string>() + '\n';
  }
  return Error{Code::kInvalid, Reason::kBadSql, message + "Nothing in this file was defined."};
}

}  // namespace

Status Define(const Call& call) {
  const std::string given = call.request.Text("name");
  const std::string sql = call.request.Text("sql");
  LACUNA_TRY(call.request.Check());
  LACUNA_ASSIGN(const std::string name, DefinitionStore::OwnName(given));
  if (sql.size() > query::kDefinitionBytesMax) {
    return Fail(Code::kInvalid, Reason::kTooLarge, "{} has over {}; is it the right file?", name,
                FormatSize(query::kDefinitionBytesMax));
  }
  DefinitionStore& store = call.parts.definitions;
  std::vector<SqlFile> files = store.Read(call.user)->files();
  std::erase_if(files, [&](const SqlFile& file) { return file.own && file.name == name; });
  files.push_back({.name = name, .bytes = sql, .own = true});
  LACUNA_ASSIGN(const Json reply, Describe(call, Library(std::move(files)), name));
  LACUNA_TRY(RefuseProblems(reply.at("problems")));
  if (reply.at("definitions").empty()) {
    return BadRequest("{} has no CREATE VIEW or CREATE MACRO; to remove it, run `lacuna undefine`",
                      name);
  }
  LACUNA_TRY(store.Put(call.user, name, sql));
  store.Read(call.user);
  return call.reply.EndWith(reply);
}

Status Undefine(const Call& call) {
  const std::string given = call.request.Text("name");
  LACUNA_TRY(call.request.Check());
  LACUNA_ASSIGN(const std::string name, DefinitionStore::OwnName(given));
  LACUNA_TRY(call.parts.definitions.Remove(call.user, name));
  call.parts.definitions.Read(call.user);
  return call.reply.EndWith({{"name", name}});
}

Status ListDefinitions(const Call& call) {
  const std::string hash = call.request.Text("hash");
  LACUNA_TRY(call.request.Check());
  if (!hash.empty()) {
    LACUNA_ASSIGN(const SqlFile kept, call.parts.definitions.Recall(call.user, hash));
    return call.reply.EndWith({{"sql", kept.bytes}});
  }
  LACUNA_ASSIGN(const Json reply, Describe(call, *call.parts.definitions.Read(call.user), ""));
  return call.reply.EndWith(reply);
}

}  // namespace lacuna::host
