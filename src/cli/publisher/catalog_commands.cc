#include "cli/publisher/catalog_commands.h"

#include <algorithm>
#include <chrono>
#include <cstdlib>

#include "base/text.h"
#include "cli/command.h"
#include "cli/publisher/output.h"
#include "publish/commit_lists.h"
#include "publish/input/local_state.h"

namespace lacuna::cli {
namespace {

using publish::Outcome;

constexpr auto kHeadPatience = std::chrono::seconds(5);

struct CommitArguments : TableArguments {
  publish::CommitListsRequest request;
};

struct TagArguments : TableArguments {
  std::string name;
  std::vector<std::string> versions;
  bool remove = false;
};

struct DropArguments : TableArguments {
  Duration grace = std::chrono::days(7);
  bool force = false;
  bool undo = false;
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

// The last version of the table that was most lately dropped under this name. For when the origin
// names none that can be brought back, which one of an earlier release never does.
Result<uint64_t> LastDropped(publish::Table& table, uint64_t head) {
  uint64_t low = 0;
  for (uint64_t high = head; low < high;) {
    const uint64_t middle = high - ((high - low) / 2);
    LACUNA_ASSIGN(const net::Version version, table.tier().Resolve(table.name(), middle));
    if (version.dropped) {
      low = middle;
    } else {
      high = middle - 1;
    }
  }
  if (low > 0) return low;
  return Fail(Code::kInvalid, Reason::kNotDropped, "table {} has not been dropped", table.name());
}

// The latest version of a table that is gone for good can't be the head again. So the earlier
// table's contents are committed after it, unless the name is in use once more.
Result<bool> CommitAgain(publish::Table& table, uint64_t number) {
  LACUNA_ASSIGN(const net::Version last, table.tier().Resolve(table.name(), number));
  LACUNA_ASSIGN(const std::vector<format::Root> roots, table.Roots({&last.token, 1}));
  const auto drafter = [&](const std::optional<publish::Snapshot>& head) {
    return head ? std::nullopt : std::optional(publish::DraftRollback(table, head, roots.front()));
  };
  LACUNA_ASSIGN(const Outcome outcome, publish::Commit(table, publish::NewCommitId(), drafter));
  return outcome.kind != Outcome::Kind::kUnchanged;
}

// Of the run that makes the count of the table's undone drops `undos`. Its id is the last version
// that it brings back.
Result<publish::PendingCommit> RecordOfUndo(PublisherSession& session, const net::Version& newest,
                                            uint64_t undos) {
  const std::string command = std::format("undo {} {} {}", newest.token.table, newest.uuid, undos);
  return publish::PendingCommit::Load(session.workspace(), Sha256(command));
}

Status RunUndo(PublisherSession& session, const net::HeadsReply::Found& found,
               const net::Version& newest, bool json) {
  publish::Table& table = session.table();
  const uint64_t head = newest.token.number;
  net::DropRequest request{.number = found.undoable, .undo = true, .undos = found.undos};
  // A retry must not go on to the drop before.
  LACUNA_ASSIGN(auto pending, RecordOfUndo(session, newest, found.undos));
  const uint64_t brought_back = std::strtoull(pending.id().c_str(), nullptr, 10);
  const bool is_retry = !found.dropped && brought_back > found.undoable;
  bool again = false;
  if (is_retry) {
    request.number = brought_back;
  } else if (found.undoable == 0) {
    if (!found.dropped && found.undos > 0) {  // This may be a repeat of the command that undid it.
      return Fail(Code::kInvalid, Reason::kNotDropped,
                  "table {} has not been dropped since it was last brought back", table.name());
    }
    LACUNA_ASSIGN(request.number, LastDropped(table, head));
  } else if (found.dropped && found.undoable < head) {
    LACUNA_ASSIGN(again, CommitAgain(table, found.undoable));
  }
  if (!is_retry) {
    LACUNA_ASSIGN(pending, RecordOfUndo(session, newest, found.undos + 1));
    pending.SetLocalId(session.workspace(), std::to_string(request.number));
  }
  LACUNA_ASSIGN(const net::DropReply reply, table.tier().Drop(table.name(), request));
  if (reply.followed && !again) {
    session.Tell(std::format(
        "the versions of the dropped {0} are back, but the name has had commits since; to make "
        "them the latest, run `lacuna rollback {0} {1}`",
        table.name(), reply.last.token.number));
  } else {
    session.Tell(std::format("{} is back", table.name()));
  }
  LACUNA_TRY(session.Print(json ? JsonText(VersionJson(reply.last)) : reply.last.token.ToString()));
  pending.Forget();
  return {};
}

std::string DropOutcome(const net::DropReply& reply) {
  const format::Token& last = reply.last.token;
  if (reply.ends_ms <= WallMicros() / 1000) return std::format("dropped {} for good", last.table);
  return std::format("dropped {0}; until {1}, `lacuna drop {0} --undo` brings it back", last.table,
                     FormatWallMicros(reply.ends_ms * 1000));
}

// A commit may come between the two calls, so that conflict is tried again. If the name has been
// dropped meanwhile, the request still means the table that the command saw.
Result<net::DropReply> Drop(publish::Table& table, net::DropRequest request) {
  constexpr int kAttemptsMax = 16;
  for (int attempt = 1;; ++attempt) {
    Result<net::DropReply> reply = table.tier().Drop(table.name(), request);
    if (reply || reply.error().reason != Reason::kTableChanged || attempt == kAttemptsMax)
      return reply;
    LACUNA_ASSIGN(const net::HeadsReply heads, table.tier().Heads({.tables = {{table.name()}}}));
    LACUNA_ASSIGN(const net::Version meant, table.tier().Resolve(table.name(), request.number));
    const std::optional<net::Version>& head = heads.tables.front().version;
    if (head && !meant.dropped) request.number = head->token.number;
  }
}

Status RunDrop(PublisherSession& session, const DropArguments& arguments) {
  publish::Table& table = session.table();
  const auto newest = table.tier().History(table.name(), {.limit = 1}, {After(kHeadPatience)});
  if (!newest)
    return newest.error().code == Code::kNotFound ? table.Resolve("").status() : newest.status();
  LACUNA_ASSIGN(const net::HeadsReply heads,
                table.tier().Heads({.tables = {{table.name()}}}, {After(kHeadPatience)}));
  const uint64_t head = newest->front().token.number;
  if (arguments.undo)
    return RunUndo(session, heads.tables.front(), newest->front(), arguments.json);
  const auto grace = std::chrono::ceil<std::chrono::seconds>(arguments.grace);
  const net::DropRequest request{.number = head,
                                 .grace_s = static_cast<uint64_t>(grace.count()),
                                 .force = arguments.force,
                                 .undos = heads.tables.front().undos,
                                 .exact = true};
  LACUNA_ASSIGN(const net::DropReply reply, Drop(table, request));
  session.Tell(DropOutcome(reply));
  if (!arguments.json) return session.Print(reply.last.token.ToString());
  Json result = VersionJson(reply.last);
  result["grace_ends"] = FormatWallMicros(reply.ends_ms * 1000);
  return session.Print(JsonText(result));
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
  AddTierCommand(app, "tags", "List the tags", "lacuna tags", *arguments,
                 [arguments](PublisherSession& session) { return RunTags(session, *arguments); });
}

void AddDrop(CLI::App& app) {
  auto arguments = std::make_shared<DropArguments>();
  CLI::App& command = AddTableCommand(
      app, "drop", "Drop a table, and free its space after a grace; print its last token",
      "lacuna drop ticks\nlacuna drop ticks --undo\nlacuna drop scratch --grace 0", *arguments,
      [arguments](PublisherSession& session) { return RunDrop(session, *arguments); });
  CLI::Option* grace = DurationOption(command, "--grace", arguments->grace,
                                      "How long it can be brought back (default: 7d)");
  CLI::Option* force = command.add_flag("--force", arguments->force,
                                        "Even if it has versions that are tagged or kept");
  command.add_flag("--undo", arguments->undo, "Bring it back")->excludes(grace, force);
}

}  // namespace

void AddCatalogCommands(CLI::App& app) {
  AddCommit(app);
  AddTags(app);
  AddDrop(app);
}

}  // namespace lacuna::cli
