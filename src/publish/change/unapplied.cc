#include "publish/change/unapplied.h"

#include <algorithm>
#include <array>

#include "publish/change/row_chooser.h"
#include "publish/deletion/row_choice.h"

namespace lacuna::publish {
namespace {

Status CheckKeysAreSingle(Table& table, const format::Root& draft, const Change& upsert,
                          std::span<const StagedFile> files, RowChooser& chooser,
                          const Workspace& workspace) {
  const Change some{.files = {files.begin(), files.end()},
                    .keys = upsert.keys,
                    .columns = {.rename = upsert.columns.rename}};
  const Result<RowChoice> choice = chooser.Choose(draft, some);
  if (!choice.ok() && choice.error().code != Code::kInvalid) return choice.error();
  LACUNA_ASSIGN(const std::string key,
                choice.ok() ? FindKeyTwice(table, draft.tree, *choice, workspace) : std::string());
  // A file that no upsert would take is no correction.
  if (key.empty() && (choice.ok() || files.size() == 1)) return {};
  if (const size_t half = files.size() / 2; half > 0) {
    LACUNA_TRY(CheckKeysAreSingle(table, draft, upsert, files.subspan(half), chooser, workspace));
    return CheckKeysAreSingle(table, draft, upsert, files.first(half), chooser, workspace);
  }
  const TypedCommand alone =
      upsert.typed.Without({"--allow-duplicates", "--id"}).Naming(std::array{&files.front()});
  return Fail(Code::kConflict, Reason::kRowsInDoubt,
              "{} was published without --upsert-by, and the table has several rows with {}. To "
              "leave such files as they are: `{}`. To keep only this one's rows for its keys: `{}` "
              "[rows_in_doubt]",
              files.front().source.string(), key, upsert.typed.With("--append").Text(),
              alone.With("--allow-duplicates").Text());
}

}  // namespace

Result<std::map<std::string, std::string>> CheckUnapplied(Table& table, const format::Root& draft,
                                                          const Change& upsert,
                                                          std::span<const InputFile> inputs,
                                                          const Workspace& workspace) {
  LACUNA_ASSIGN(rules::Contents contents, rules::Contents::Open(draft, table));
  std::map<std::string, std::string> notes;
  std::multimap<uint64_t, const StagedFile*> by_version;
  for (const StagedFile& file : upsert.files) {
    if (!file.from_folder || file.intent.appends) continue;
    LACUNA_ASSIGN(const std::optional<rules::Published> last, contents.LastFrom(file.source));
    if (!last || last->id != file.published_id()) continue;
    LACUNA_ASSIGN(rules::Coming coming, contents.ComingOf(*last));
    if (!std::exchange(coming.has_unchecked_keys, false)) continue;
    notes.insert(rules::NoteOnComing(*last, coming));
    LACUNA_ASSIGN(const rules::Heirs heirs, contents.HeirsOf(*last));
    if (!heirs.files.empty()) by_version.emplace(coming.version, &file);
  }
  if (by_version.empty()) return notes;
  // The latest is searched first, since it is the likeliest to be a correction.
  std::vector<StagedFile> files;
  for (const auto& [version, file] : by_version) files.push_back(*file);
  RowChooser chooser(table, workspace);
  chooser.ReadFromDisk(inputs);
  LACUNA_TRY(CheckKeysAreSingle(table, draft, upsert, files, chooser, workspace));
  return notes;
}

}  // namespace lacuna::publish
