#include "sync/sync.h"

#include <memory>
#include <utility>

#include "base/hash.h"
#include "base/text.h"
#include "sync/delta/delta.h"
#include "sync/difference.h"
#include "sync/folder.h"
#include "sync/iceberg/iceberg.h"
#include "sync/lineage.h"

namespace lacuna::sync {
namespace {

constexpr int kAttemptsMax = 5;

// What the table should have.
struct Target {
  std::string description;
  std::vector<publish::InputFile> files;
  std::optional<Lineage> lineage;  // absent for a folder, whose files say what the columns are
};

publish::InputFile InputOf(Store& store, SourceFile file, const std::string& identity,
                           const std::shared_ptr<const std::vector<mend::Field>>& columns,
                           uint64_t columns_hash) {
  const auto fetch = [&store, object = file.object, deleted_rows = std::move(file.deleted_rows),
                      columns]() -> Result<publish::FetchedFile> {
    mend::Edits edits{*columns};
    if (deleted_rows) {
      LACUNA_ASSIGN(edits.deleted_rows, deleted_rows());
    }
    LACUNA_ASSIGN(publish::FetchedFile fetched, store.Fetch(object));
    fetched.edits = std::move(edits);
    return fetched;
  };
  std::string meaning = identity;
  for (const format::PartitionValue& value : file.partition)
    meaning += value.text ? "=" + *value.text : "-";
  // An interrupted run's copy serves only under the same name and columns.
  const Path resume_key = std::format("{}#{}#{:x}", file.object.url,
                                      Sha256(file.name).Hex().substr(0, 16), columns_hash);
  return {file.object.url,
          resume_key,
          std::move(file.name),
          {FastHash(meaning), file.object.size},
          fetch,
          std::move(file.partition)};
}

Target TargetOf(Store& store, SourceSnapshot source, const format::Root* head) {
  Lineage lineage = TraceColumns(source, head);
  const auto columns = std::make_shared<const std::vector<mend::Field>>(lineage.stored);
  std::string names = lineage.property;
  for (const mend::Field& field : lineage.stored) names += field.name + '\0';
  const uint64_t columns_hash = FastHash(names);
  Target target{source.description, {}, std::move(lineage)};
  target.files.reserve(source.files.size());
  for (SourceFile& file : source.files) {
    target.files.push_back(InputOf(store, std::move(file), source.identity, columns, columns_hash));
  }
  return target;
}

Result<Target> ReadTarget(Store& store, const std::string& url, const format::Root* head,
                          const Difference& known, const publish::Workspace& workspace) {
  // A Delta table may keep Iceberg's metadata too, but that follows its own with a delay.
  for (const auto read : {ReadDelta, ReadIceberg}) {
    LACUNA_ASSIGN(std::optional<SourceSnapshot> source, read(store, url));
    if (source) return TargetOf(store, *std::move(source), head);
  }
  const int64_t listed_at = WallMicros();
  LACUNA_ASSIGN(publish::FoundFiles found, FindPlainFiles(store, url, known.Landmarks()));
  for (const std::string& note : publish::NotesOn(found)) workspace.note(note);
  return Target{std::format("{} as listed at {}", url, FormatWallMicros(listed_at)),
                std::move(found.files)};
}

// Sets `state` to what the source was found to be, if it was.
Result<publish::Outcome> Attempt(publish::Table& table, Store& store, const std::string& url,
                                 publish::PublishRequest request,
                                 const publish::Workspace& workspace, std::string& state) {
  // The head is read first, so of two syncs the one with the older snapshot can't commit last.
  LACUNA_ASSIGN(const std::optional<publish::Snapshot> head, table.Head());
  LACUNA_ASSIGN(Difference difference,
                Difference::Load(table, head ? head->root.tree : format::Tree()));
  LACUNA_ASSIGN(Target target,
                ReadTarget(store, url, head ? &head->root : nullptr, difference, workspace));
  state = target.lineage ? target.description : "";
  const bool afresh = target.lineage && target.lineage->starts_afresh;
  request.inputs = difference.Compare(std::move(target.files), !afresh);
  request.inputs_source = "sync " + url;
  request.allow_duplicates = true;
  request.commit_id = publish::NewCommitId();
  request.if_latest = head ? head->version.token.ToString() : "";
  request.if_absent = !head;
  request.properties[kLineageProperty] = target.lineage ? target.lineage->property : "";
  request.remarks["source"] = target.description;
  request.amend = [&](publish::Change& change) {
    change.operation = publish::kSyncOperation;
    // With no file left of the old, neither are its columns and their types.
    if (!difference.Complete(change, !target.lineage) && !change.removals.empty()) {
      change.replace_all = true;
      change.removals.clear();
    }
    if (target.lineage) change.declared_columns = target.lineage->columns;
  };
  LACUNA_ASSIGN(const publish::Receipt receipt, publish::Publish(table, request, workspace));
  return receipt.outcome;
}

bool SourceHasMoved(const Error& error) {
  return error.reason == Reason::kSourceChanged || error.reason == Reason::kFileChanged ||
         error.code == Code::kNotFound;
}

}  // namespace

Result<publish::Outcome> Sync(publish::Table& table, Store& store, const std::string& url,
                              const publish::PublishRequest& settings,
                              const publish::Workspace& workspace) {
  std::string last_state;
  for (int attempt = 1;; ++attempt) {
    std::string state;
    Result<publish::Outcome> outcome = Attempt(table, store, url, settings, workspace, state);
    if (outcome.ok() || attempt == kAttemptsMax) return outcome;
    const bool raced = outcome.error().reason == Reason::kTableChanged;
    // A snapshot that lacks a file twice will lack it for good.
    const bool stuck = attempt > 1 && state == last_state &&
                       (!state.empty() || outcome.error().code == Code::kNotFound);
    if (!raced && (!SourceHasMoved(outcome.error()) || stuck)) return outcome;
    last_state = state;
  }
}

}  // namespace lacuna::sync
