#include <array>
#include <chrono>
#include <cstdlib>
#include <sstream>

#include "base/text.h"
#include "cli/command.h"
#include "cli/publisher/catalog_commands.h"
#include "cli/publisher/output.h"
#include "format/new_table.h"
#include "publish/head/commit.h"
#include "publish/input/local_state.h"

namespace lacuna::cli {
namespace {

constexpr Duration kDefaultGrace = std::chrono::days(7);
constexpr auto kHeadPatience = std::chrono::seconds(5);
// Under a day, so that an interrupted drop does not stop the next night's run of its job.
constexpr auto kRetryWindow = std::chrono::hours(20);

struct DropArguments : TableArguments {
  std::optional<Duration> grace;
  bool force = false;
  bool undo = false;
};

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

// The id under which version `number` is committed again. A retry arrives at the same one, until a
// further table of the name is gone for good.
std::string IdOfReturn(const net::HeadsReply::Found& found, uint64_t number) {
  return std::format("undo-{}-{}", number, found.freed.empty() ? 0 : found.freed.rbegin()->second);
}

// The latest version of a table that is gone for good can't be the head again. So the earlier
// table's contents are committed after it, unless the name is in use once more.
Status CommitAgain(publish::Table& table, const net::HeadsReply::Found& found) {
  LACUNA_ASSIGN(const net::Version last, table.tier().Resolve(table.name(), found.undoable));
  LACUNA_ASSIGN(const std::vector<format::Root> roots, table.Roots({&last.token, 1}));
  const auto drafter = [&](const std::optional<publish::Snapshot>& head) {
    return head ? std::nullopt : std::optional(publish::DraftRollback(table, head, roots.front()));
  };
  return publish::Commit(table, IdOfReturn(found, found.undoable), drafter).status();
}

// Of the run that makes the count of the table's undone drops `undos`. Its id is the last version
// that it brings back.
Result<publish::PendingCommit> RecordOfUndo(PublisherSession& session, const net::Version& newest,
                                            uint64_t undos, std::optional<Duration> age_max = {}) {
  const std::string command = std::format("undo {} {} {}", newest.token.table, newest.uuid, undos);
  return publish::PendingCommit::Load(session.workspace(), Sha256(command), age_max);
}

// For an undo that would take another drop than the one that its record names.
Status CheckIsNoRetry(PublisherSession& session, const net::Version& newest, uint64_t undos) {
  LACUNA_ASSIGN(const auto recent, RecordOfUndo(session, newest, undos, kRetryWindow));
  if (!recent.exists()) return {};
  return Fail(
      Code::kConflict, Reason::kRetryUndone,
      "nothing was brought back: an earlier run of this command was interrupted, and {} has "
      "been dropped again since. If this was a retry, there is nothing left to do. To undo "
      "that drop too, give a new folder as --state-dir [retry_undone]",
      newest.token.table);
}

// False if that can't be told.
bool IsOfLatestTable(publish::Table& table, const net::Version& version) {
  const Result<net::Version> head = table.Resolve("");
  if (!head) return false;
  const auto roots = table.Roots(std::array{version.token, head->token});
  return roots.ok() && format::SameTable(roots->front(), roots->back());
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
  if (!is_retry) LACUNA_TRY(CheckIsNoRetry(session, newest, found.undos));
  if (is_retry) {
    request.number = brought_back;
  } else if (found.undoable == 0) {
    if (!found.dropped && found.undos > 0) {  // This may be a repeat of the command that undid it.
      return Fail(Code::kInvalid, Reason::kNotDropped,
                  "table {} has not been dropped since it was last brought back", table.name());
    }
    LACUNA_ASSIGN(request.number, LastDropped(table, head));
  } else if (found.dropped && found.undoable < head) {
    LACUNA_TRY(CommitAgain(table, found));
  }
  LACUNA_ASSIGN(const auto again, publish::FindCommit(table, IdOfReturn(found, request.number)));
  bool is_first_run = false;
  if (!is_retry) {
    LACUNA_ASSIGN(pending, RecordOfUndo(session, newest, found.undos + 1));
    is_first_run = !pending.exists();
    pending.SetLocalId(session.workspace(), std::to_string(request.number));
  }
  const Result<net::DropReply> sent = table.tier().Drop(table.name(), request);
  // One that changed nothing was not interrupted.
  if (!sent && sent.error().reason != Reason::kOutcomeUnknown && is_first_run) pending.Forget();
  LACUNA_TRY(sent);
  const net::DropReply& reply = *sent;
  if (reply.followed && !again && !(is_retry && IsOfLatestTable(table, reply.last))) {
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

std::string IdOf(const net::DropRequest& request, const format::Token& seen) {
  const std::string rest = std::format("{} {} {}", seen.ToString(), request.grace_s, request.force);
  return std::format("{}/{}/{}", request.number, request.undos, Sha256(rest).Hex());
}

// The request of an interrupted run with the same options, if there was one.
Result<std::optional<net::DropRequest>> EarlierRequest(publish::Table& table, const std::string& id,
                                                       net::DropRequest request) {
  const uint64_t head = request.number;
  char slash = 0;
  if (!(std::istringstream(id) >> request.number >> slash >> request.undos) ||
      request.number > head)
    return std::optional<net::DropRequest>();
  LACUNA_ASSIGN(const net::Version seen, table.tier().Resolve(table.name(), request.number));
  return IdOf(request, seen.token) == id ? std::optional(request) : std::nullopt;
}

// What this machine remembers of the drops of one name.
struct DropRecords {
  // Of the last run with these options, until it has printed its token.
  publish::PendingCommit run;
  // Of the last run with any options, if it has. Its id is the table's count of undone drops. While
  // that count stands, the runs before it are over.
  publish::PendingCommit finished;
};

Result<DropRecords> LoadRecords(PublisherSession& session, const net::DropRequest& request) {
  const auto load = [&](const std::string& key) {
    return publish::PendingCommit::Load(session.workspace(), Sha256(key), kRetryWindow);
  };
  const std::string& table = session.table().name();
  LACUNA_ASSIGN(auto run,
                load(std::format("drop {} {} {}", table, request.grace_s, request.force)));
  LACUNA_ASSIGN(auto finished, load("dropped " + table));
  return DropRecords{std::move(run), std::move(finished)};
}

// A retry sends the request of its first run, so it can't take a table that has since been made or
// brought back. It then fails, as it may be a new command. The record stays for the next retry.
Result<net::DropReply> DropOnce(PublisherSession& session, const net::DropRequest& request,
                                const format::Token& head, DropRecords& records) {
  publish::Table& table = session.table();
  auto& [run, finished] = records;
  const bool is_over = finished.id() == std::to_string(request.undos);
  LACUNA_ASSIGN(const auto earlier, EarlierRequest(table, is_over ? "" : run.id(), request));
  if (!earlier) {
    run.SetLocalId(session.workspace(), IdOf(request, head));
    finished.Forget();
    Result<net::DropReply> reply = Drop(table, request);
    if (reply || reply.error().reason == Reason::kOutcomeUnknown) return reply;
    // It changed nothing, so the other runs are as they were.
    run.Forget();
    if (finished.exists()) finished.SetLocalId(session.workspace(), finished.id());
    return reply;
  }
  Result<net::DropReply> reply = Drop(table, *earlier);
  if (reply ? !reply->followed : reply.error().reason != Reason::kDropUndone) return reply;
  return Fail(Code::kConflict, Reason::kRetryUndone,
              "{} was not dropped: an earlier run of this command was interrupted, and since then "
              "a drop has been undone or the name has a new table. If this was a retry, there is "
              "nothing left to do. To drop this table, give another --grace [retry_undone]",
              table.name());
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
  const auto grace =
      std::chrono::ceil<std::chrono::seconds>(arguments.grace.value_or(kDefaultGrace));
  const net::DropRequest request{.number = head,
                                 .grace_s = static_cast<uint64_t>(grace.count()),
                                 .force = arguments.force,
                                 .undos = heads.tables.front().undos,
                                 .exact = true,
                                 .insists_on_grace = arguments.grace.has_value()};
  LACUNA_ASSIGN(DropRecords records, LoadRecords(session, request));
  LACUNA_ASSIGN(const net::DropReply reply,
                DropOnce(session, request, newest->front().token, records));
  session.Tell(DropOutcome(reply));
  Json result = VersionJson(reply.last);
  result["grace_ends"] = FormatWallMicros(reply.ends_ms * 1000);
  LACUNA_TRY(session.Print(arguments.json ? JsonText(result) : reply.last.token.ToString()));
  records.run.Forget();
  records.finished.SetLocalId(session.workspace(), std::to_string(request.undos));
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
  AddStateDirSetting(command, *arguments);
}

}  // namespace lacuna::cli
