#include "cli/publisher/catalog_commands.h"

#include <algorithm>

#include "base/text.h"
#include "cli/command.h"
#include "cli/publisher/output.h"
#include "publish/commit_lists.h"
#include "publish/input/local_state.h"

namespace lacuna::cli {
namespace {

using publish::Outcome;

struct CommitArguments : TableArguments {
  publish::CommitListsRequest request;
};

struct TagArguments : TableArguments {
  std::string name;
  std::vector<std::string> versions;
  bool remove = false;
};

Status PrintOutcomes(PublisherSession& session, std::span<const Outcome> outcomes, bool json) {
  Json list = Json::array();
  std::string lines;
  for (const Outcome& outcome : outcomes) {
    const format::Token& token = outcome.version.token;
    if (outcome.kind == Outcome::Kind::kRepeated) {
      session.Tell(std::format("an earlier attempt already made {}@{}", token.table, token.number));
    } else if (outcome.kind == Outcome::Kind::kUnchanged) {
      session.Tell(std::format("{} already has this change, so it got no version", token.table));
    }
    list.push_back(OutcomeJson(outcome));
    lines += (lines.empty() ? "" : "\n") + token.ToString();
  }
  return session.Print(json ? JsonText(list) : lines);
}

Status RunCommit(PublisherSession& session, CommitArguments& arguments) {
  arguments.request.publisher = session.table().publisher();
  return publish::CommitLists(session.table().tier(), arguments.request, session.workspace(),
                              [&](std::span<const Outcome> outcomes) {
                                return PrintOutcomes(session, outcomes, arguments.json);
                              });
}

Json TagJson(const net::Tag& tag) {
  Json versions = Json::object();
  for (const format::Token& token : tag.versions) versions[token.table] = token.ToString();
  return {{"name", tag.name},
          {"versions", versions},
          {"time", FormatWallMicros(tag.time_ms * 1000)},
          {"publisher", tag.publisher}};
}

Status PrintTag(PublisherSession& session, const net::Tag& tag, bool json) {
  if (json) return session.Print(JsonText(TagJson(tag)));
  for (const format::Token& token : tag.versions) LACUNA_TRY(session.Print(token.ToString()));
  return {};
}

Digest DigestOf(const net::TagRequest& request) {
  std::string text = "tag " + request.name;
  for (const auto& wanted : request.tables)
    text += std::format(" {}@{}", wanted.table, wanted.number.value_or(0));
  return Sha256(text);
}

Status RunTag(PublisherSession& session, const TagArguments& arguments) {
  if (!arguments.remove && arguments.versions.empty()) throw CLI::RequiredError("TABLE");
  net::Tier& tier = session.table().tier();
  net::TagRequest request{.name = format::FoldCase(arguments.name), .id = publish::NewCommitId()};
  LACUNA_TRY(format::CheckTagName(request.name));
  for (const std::string& text : arguments.versions) {
    const std::string table = format::FoldCase(text.substr(0, text.find('@')));
    LACUNA_TRY(format::CheckTableName(table));
    request.tables.push_back({table});
    if (text.size() == table.size()) continue;
    LACUNA_ASSIGN(const net::Version version, publish::Table(tier, table, "").Resolve(text));
    request.tables.back().number = version.token.number;
  }
  LACUNA_ASSIGN(const net::TagList list, tier.Tags());
  const std::vector<net::Tag>& before = arguments.remove ? list.tags : list.removed;
  const auto known = std::ranges::find(before, request.name, &net::Tag::name);
  request.revision = known == before.end() ? 0 : known->revision;
  // The origins know a retry by its id, and then give the versions that the first run tagged.
  LACUNA_ASSIGN(auto pending, publish::PendingCommit::Load(session.workspace(), DigestOf(request)));
  if (!arguments.remove && known == before.end()) request.id = pending.LocalId(session.workspace());
  LACUNA_ASSIGN(const net::Tag tag, tier.SetTag(request));
  if (arguments.remove)
    session.Tell(std::format("removed the tag {}; these can now expire", tag.name));
  LACUNA_TRY(PrintTag(session, tag, arguments.json));
  pending.Forget();
  return {};
}

Status RunTags(PublisherSession& session, const TableArguments& arguments) {
  LACUNA_ASSIGN(const net::TagList list, session.table().tier().Tags());
  Json json = Json::array();
  std::vector<std::vector<std::string>> rows = {{"TAG", "TIME", "PUBLISHER", "VERSIONS"}};
  for (const net::Tag& tag : list.tags) {
    std::string versions;
    for (const format::Token& token : tag.versions) {
      versions += std::format("{}{}@{}", versions.empty() ? "" : " ", token.table, token.number);
    }
    json.push_back(TagJson(tag));
    rows.push_back({tag.name, FormatWallMicros(tag.time_ms * 1000), tag.publisher, versions});
  }
  if (arguments.json) return session.Print(JsonText(json));
  if (!list.tags.empty()) return session.Print(LayOut(rows, "llll"));
  session.Tell("there are no tags yet; make one with `lacuna tag NAME TABLE...`");
  return {};
}

void AddCommit(CLI::App& app) {
  auto arguments = std::make_shared<CommitArguments>();
  CLI::App& command = AddTierCommand(
      app, "commit", "Commit staged lists, of one table or several, as one; print the tokens",
      "lacuna publish trades trades-09.parquet --stage trades.staged\n"
      "lacuna publish quotes quotes-09.parquet --stage quotes.staged\n"
      "lacuna commit trades.staged quotes.staged",
      *arguments,
      [arguments](PublisherSession& session) { return RunCommit(session, *arguments); });
  command.add_option("LIST", arguments->request.lists, "Lists that `publish --stage` wrote")
      ->required();
  AddIdOption(command, arguments->request.commit_id);
  AddJobsSetting(command, *arguments);
  AddTempDirSetting(command, *arguments);
  AddSortMemorySetting(command, *arguments);
  AddStateDirSetting(command, *arguments);
}

void AddTags(CLI::App& app) {
  auto arguments = std::make_shared<TagArguments>();
  CLI::App& command = AddTierCommand(
      app, "tag", "Name versions of tables together, and keep them from expiry",
      "lacuna tag eod-0105 trades quotes\nlacuna tag audited trades@41 "
      "quotes@2027-01-05T17:00:00Z\n"
      "lacuna tag eod-0105 --remove",
      *arguments, [arguments](PublisherSession& session) { return RunTag(session, *arguments); });
  command.add_option("NAME", arguments->name, "A letter, then letters, digits, _ . or -")
      ->required();
  CLI::Option* tables = command.add_option("TABLE", arguments->versions,
                                           "A table for its latest version, or a version");
  command
      .add_flag("--remove", arguments->remove, "Let its versions expire. The name is not reused.")
      ->excludes(tables);
  AddStateDirSetting(command, *arguments);
  AddTierCommand(app, "tags", "List the tags", "lacuna tags", *arguments,
                 [arguments](PublisherSession& session) { return RunTags(session, *arguments); });
}

}  // namespace

void AddCatalogCommands(CLI::App& app) {
  AddCommit(app);
  AddTags(app);
}

}  // namespace lacuna::cli
