#include "cli/publisher/check_command.h"

#include "base/text.h"
#include "cli/publisher/output.h"
#include "publish/check/check.h"
#include "publish/upgrade.h"
#include "sync/record.h"

namespace lacuna::cli {
namespace {

struct CheckArguments : TableArguments {
  FileSelection selection;
};

Json FindingJson(const publish::Finding& finding) {
  const publish::Suspicion& suspicion = finding.suspicion;
  return {{"file", finding.file.empty() ? Json() : Json(finding.file)},
          {"column", suspicion.column.empty() ? Json() : Json(suspicion.column)},
          {"reason", suspicion.reason},
          {"message", suspicion.what},
          {"mend", suspicion.mend}};
}

std::string FindingText(const publish::Finding& finding) {
  const publish::Suspicion& suspicion = finding.suspicion;
  std::string subject = finding.file;
  if (!suspicion.column.empty()) {
    subject += std::format("{}column '{}'", subject.empty() ? "" : ", ", suspicion.column);
  }
  return std::format("{}: {} [{}]\n  To mend it, {}", Printable(subject), Printable(suspicion.what),
                     suspicion.reason, Printable(suspicion.mend));
}

Status RunCheck(PublisherSession& session, const CheckArguments& arguments) {
  LACUNA_ASSIGN(const publish::Snapshot snapshot,
                session.table().Open(arguments.selection.version));
  LACUNA_ASSIGN(const auto files, session.Select(snapshot.root, arguments.selection));
  LACUNA_ASSIGN(std::vector<publish::Finding> findings,
                publish::Check(session.table(), snapshot, files, session.workspace()));
  if (const auto source = sync::Record::Of(snapshot.root); source && !source->columns.empty()) {
    std::erase_if(findings, [](const publish::Finding& finding) {
      return finding.suspicion.reason == publish::kRenamedColumn;
    });
  }
  LACUNA_ASSIGN(const auto unchecked, publish::ListUnchecked(session.table(), snapshot.root));
  const std::string token = snapshot.version.token.ToString();
  if (arguments.json) {
    Json list = Json::array();
    for (const publish::Finding& finding : findings) list.push_back(FindingJson(finding));
    LACUNA_TRY(session.Print(JsonText({{"token", token},
                                       {"files", files.size()},
                                       {"findings", std::move(list)},
                                       {"unchecked", unchecked}})));
  } else {
    for (const publish::Finding& finding : findings)
      LACUNA_TRY(session.Print(FindingText(finding)));
  }
  for (const std::string& gap : unchecked) session.Tell("could not tell " + gap);
  const std::string checked = std::format("{} of {}", Count(files.size(), "file"), token);
  if (!findings.empty()) {
    return Fail(Code::kInvalid, Reason::kCheckFailed, "found {} in {}",
                Count(findings.size(), "problem"), checked);
  }
  session.Tell("found nothing wrong in " + checked +
               (unchecked.empty() ? "" : ", as far as it can tell"));
  return {};
}

void AddUpgrade(CLI::App& app) {
  auto arguments = std::make_shared<TableArguments>();
  AddTableCommand(app, "upgrade", "Close a table to release 0.5.0 and earlier, and print the token",
                  "lacuna upgrade ticks", *arguments,
                  [arguments](PublisherSession& session) -> Status {
                    LACUNA_ASSIGN(const publish::Outcome outcome,
                                  publish::Upgrade(session.table(), session.workspace()));
                    return PrintOutcome(session, outcome, arguments->json);
                  });
}

}  // namespace

void AddCheckCommand(CLI::App& app) {
  AddUpgrade(app);
  auto arguments = std::make_shared<CheckArguments>();
  CLI::App& command = AddTableCommand(
      app, "check", "Find published files that may hold misread or doubled values",
      "lacuna check ticks\nlacuna check ticks --prefix date=2027-01-05/ --json", *arguments,
      [arguments](PublisherSession& session) { return RunCheck(session, *arguments); });
  AddVersionOption(command, arguments->selection.version);
  AddFileFilterOptions(command, arguments->selection);
  AddJobsSetting(command, *arguments);
}

}  // namespace lacuna::cli
