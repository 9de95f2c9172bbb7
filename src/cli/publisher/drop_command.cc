#include <array>
#include <chrono>

#include "base/text.h"
#include "cli/command.h"
#include "cli/publisher/catalog_commands.h"
#include "cli/publisher/output.h"
#include "format/new_table.h"
#include "publish/head/commit.h"
#include "publish/head/run.h"
#include "publish/leftovers.h"

namespace lacuna::cli {
namespace {

constexpr Duration kDefaultGrace = std::chrono::days(7);
constexpr auto kHeadPatience = std::chrono::seconds(5);

struct DropArguments : TableArguments {
  std::optional<Duration> grace;
  bool force = false;
  bool undo = false;
  std::string id;
};

using Found = net::HeadsReply::Found;

// The id under which version `number` is committed again. A retry arrives at the same one, until a
// further table of the name is gone for good.
std::string IdOfReturn(const Found& found, uint64_t number) {
  return std::format("undo-{}-{}", number, found.freed.empty() ? 0 : found.freed.rbegin()->second);
}

// The latest version of a table that is gone for good can't be the head again. So the earlier
// table's contents are committed after it, unless the name is in use once more.
Status CommitAgain(publish::Table& table, const Found& found) {
  LACUNA_ASSIGN(const net::Version last, table.tier().Resolve(table.name(), found.undoable));
  LACUNA_ASSIGN(const std::vector<format::Root> roots, table.Roots({&last.token, 1}));
  const auto drafter = [&](const std::optional<publish::Snapshot>& head) {
    return head ? std::nullopt : std::optional(publish::DraftRollback(table, head, roots.front()));
  };
  return publish::Commit(table, IdOfReturn(found, found.undoable), drafter).status();
}

// False if that can't be told.
bool IsOfLatestTable(publish::Table& table, const net::Version& version) {
  const Result<net::Version> head = table.Resolve("");
  if (!head) return false;
  const auto roots = table.Roots(std::array{version.token, head->token});
  return roots.ok() && format::SameTable(roots->front(), roots->back());
}

Error NothingToUndo(const Found& found) {
  if (!found.dropped && found.undos > 0) {  // This may be a repeat of the command that undid it.
    return Fail(Code::kInvalid, Reason::kNotDropped,
                "table {} has not been dropped since it was last brought back", found.table);
  }
  if (found.dropped || found.freed_through > 0 || !found.freed.empty()) {
    return Fail(Code::kConflict, Reason::kGraceEnded,
                "table {} can't be brought back, since its grace has ended", found.table);
  }
  return Fail(Code::kInvalid, Reason::kNotDropped, "table {} has not been dropped", found.table);
}

// What a command has found out before it acts.
struct Survey {
  uint64_t head = 0;
  Found found;
  std::optional<net::Receipt> earlier;
};

Result<net::Version> Undo(publish::Table& table, const publish::Run& run, const Survey& survey) {
  const auto& [head, found, earlier] = survey;
  if (earlier) {
    // A retry must not go on to the drop before, nor take one that came after it.
    if (!run.is_named() && (found.dropped || found.undoable >= earlier->number))
      return publish::RetryInDoubt(*earlier, std::format("brought {} back", table.name()));
    return table.tier().Resolve(table.name(), earlier->number);
  }
  if (found.undoable == 0) return NothingToUndo(found);
  if (found.dropped && found.undoable < head) LACUNA_TRY(CommitAgain(table, found));
  const net::DropRequest request{
      .number = found.undoable, .undo = true, .undos = found.undos, .receipt = run.receipt()};
  LACUNA_ASSIGN(net::DropReply reply, table.tier().Drop(table.name(), request));
  return std::move(reply.last);
}

std::string UndoOutcome(publish::Table& table, const net::Version& last) {
  if (last.expired) {  // And so is any that is dropped again.
    return std::format("an earlier attempt already brought {} back, and it has changed since",
                       table.name());
  }
  if (IsOfLatestTable(table, last)) return std::format("{} is back", table.name());
  return std::format(
      "the versions of the dropped {0} are back, but the name has had commits since; to make them "
      "the latest, run `lacuna rollback {0} {1}`",
      table.name(), last.token.number);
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
  std::shared_ptr<void> turn;
  for (int attempt = 1;; ++attempt) {
    Result<net::DropReply> reply = table.tier().Drop(table.name(), request);
    if (reply || reply.error().reason != Reason::kTableChanged || attempt == kAttemptsMax)
      return reply;
    turn.reset();
    turn = table.tier().AwaitCommitTurn(table.name());
    LACUNA_ASSIGN(const net::HeadsReply heads, table.tier().Heads({.tables = {{table.name()}}}));
    LACUNA_ASSIGN(const net::Version meant, table.tier().Resolve(table.name(), request.number));
    const std::optional<net::Version>& head = heads.tables.front().version;
    if (head && !meant.dropped) request.number = head->token.number;
  }
}

uint64_t GraceSeconds(const DropArguments& arguments) {
  return std::chrono::ceil<std::chrono::seconds>(arguments.grace.value_or(kDefaultGrace)).count();
}

Result<net::DropReply> DropOnce(PublisherSession& session, const DropArguments& arguments,
                                const publish::Run& run, const Survey& survey) {
  publish::Table& table = session.table();
  const auto& [head, found, earlier] = survey;
  if (!earlier) {
    LACUNA_ASSIGN(net::DropReply reply,
                  Drop(table, {.number = head,
                               .grace_s = GraceSeconds(arguments),
                               .force = arguments.force,
                               .undos = found.undos,
                               .exact = true,
                               .insists_on_grace = arguments.grace.has_value(),
                               .receipt = run.receipt()}));
    session.Tell(DropOutcome(reply));
    return reply;
  }
  const bool stands = found.dropped && head == earlier->number && found.undos == earlier->undos;
  if (!stands && !run.is_named())
    return publish::RetryInDoubt(*earlier, std::format("dropped {}", table.name()));
  session.Tell(std::format("an earlier attempt already dropped {}{}", table.name(),
                           stands ? "" : "; this retry leaves what has come since as it is"));
  LACUNA_ASSIGN(net::Version last, table.tier().Resolve(table.name(), earlier->number));
  return net::DropReply{std::move(last), earlier->ends_ms};
}

// The receipt is looked up last. If an earlier run lands after that, this one names the same table.
Result<Survey> TakeSurvey(publish::Table& table, publish::Run& run) {
  const auto newest = table.tier().History(table.name(), {.limit = 1}, {After(kHeadPatience)});
  if (!newest) {
    if (newest.error().code == Code::kNotFound) LACUNA_TRY(table.Resolve(""));
    return newest.error();
  }
  LACUNA_ASSIGN(net::HeadsReply heads,
                table.tier().Heads({.tables = {{table.name()}}}, {After(kHeadPatience)}));
  LACUNA_ASSIGN(std::optional<net::Receipt> earlier, run.FindRepeated(table));
  return Survey{newest->front().token.number, std::move(heads.tables.front()), std::move(earlier)};
}

Status RunDrop(PublisherSession& session, const DropArguments& arguments) {
  publish::Table& table = session.table();
  const char* const verb = arguments.undo ? net::kUndoVerb : net::kDropVerb;
  publish::Run run(verb, arguments.id,
                   Sha256(std::format("{} {}", GraceSeconds(arguments), arguments.force)));
  LACUNA_ASSIGN(const Survey survey, TakeSurvey(table, run));
  net::DropReply reply;
  if (arguments.undo) {
    LACUNA_ASSIGN(reply.last, Undo(table, run, survey));
    session.Tell(UndoOutcome(table, reply.last));
  } else {
    LACUNA_ASSIGN(reply, DropOnce(session, arguments, run, survey));
  }
  Json result = VersionJson(reply.last);
  if (!arguments.undo) result["grace_ends"] = FormatWallMicros(reply.ends_ms * 1000);
  LACUNA_TRY(session.Print(arguments.json ? JsonText(result) : reply.last.token.ToString()));
  publish::Settle(table, verb, run.ToSettle(table, !survey.earlier), session.workspace());
  if (!arguments.undo) publish::TellOfStagedFiles(table, session.workspace());
  return {};
}

}  // namespace

void AddDropCommand(CLI::App& app) {
  auto arguments = std::make_shared<DropArguments>();
  CLI::App& command = AddTableCommand(
      app, "drop", "Drop a table, and free its space after a grace; print its last token",
      "lacuna drop ticks\nlacuna drop ticks --undo\nlacuna drop scratch --grace 0", *arguments,
      [arguments](PublisherSession& session) { return RunDrop(session, *arguments); });
  CLI::Option* grace = DurationOption(
      command, "--grace", [arguments](Duration given) { arguments->grace = given; },
      "How long it can be brought back (default: 7d)");
  CLI::Option* force = command.add_flag("--force", arguments->force,
                                        "Even if it has versions that are tagged or kept");
  command.add_flag("--undo", arguments->undo, "Bring it back")->excludes(grace, force);
  AddIdOption(command, arguments->id);
  AddStateDirSetting(command, *arguments);
}

}  // namespace lacuna::cli
