#include "publish/record/applied_files.h"

#include <algorithm>
#include <filesystem>
#include <format>
#include <utility>

#include "format/new_table.h"
#include "format/rollback.h"
#include "publish/record/identity.h"

namespace lacuna::publish {
namespace {

using rules::Fate;
using rules::Published;

uint64_t FirstVersion(const format::Root& root) {
  return std::max<uint64_t>(format::FirstVersionNumber(root), 1);
}

// The last version that took these bytes. One that noted nothing counts as the table's first.
Result<uint64_t> AppliedIn(const format::Root& root, rules::Contents& contents, const Digest& id) {
  uint64_t last = FirstVersion(root);
  for (const std::string& name : contents.NamesOf(id)) {
    LACUNA_ASSIGN(const uint64_t came_at, contents.CameAt({name, id}));
    last = std::max(last, came_at);
  }
  return last;
}

// A link has its target's identity, but may have been made to give those bytes again.
Result<bool> HasMoved(rules::Contents& contents, const StagedFile& file, LeftOut* left_out) {
  std::error_code absent;
  const bool has_links = std::filesystem::hard_link_count(file.source, absent) > 1 && !absent;
  if (has_links || std::filesystem::is_symlink(file.source, absent)) return false;
  for (const std::string& name : contents.NamesOf(file.published_id())) {
    LACUNA_ASSIGN(const rules::Coming coming, contents.ComingOf({name, file.published_id()}));
    if (coming.identity == IdentityOf(file)) return true;
  }
  return left_out == nullptr ? false : left_out->Remembers(file);
}

// The name under which the table took the file's bytes. Empty if it never did.
Result<std::string> RecordedName(rules::Contents& contents, const StagedFile& file,
                                 const rules::Place& place, const std::optional<Published>& last) {
  const Digest& id = file.published_id();
  for (const std::string& name : {last ? last->name : "", SecondName(file), file.entry.name}) {
    LACUNA_ASSIGN(const Fate fate, contents.OwnFate({name, id}, place));
    if (fate != Fate::kNew) return name;
  }
  if (file.entry.live_rows() == 0) return std::string();  // Such files all have the same bytes.
  LACUNA_ASSIGN(const rules::Twin twin, contents.Find({file.entry.name, id}, place));
  return twin.name;
}

}  // namespace

std::string SecondName(const StagedFile& file, std::string_view more) {
  constexpr size_t kIdDigits = 12;
  Path name = file.entry.name;
  return name.replace_filename(std::format("{}-{}{}{}", name.stem().native(),
                                           file.published_id().Hex().substr(0, kIdDigits), more,
                                           name.extension().native()));
}

Result<std::optional<Applied>> FindApplied(const format::Root& root, rules::Contents& contents,
                                           const StagedFile& file, LeftOut* left_out) {
  const Digest& id = file.published_id();
  LACUNA_ASSIGN(const std::optional<Published> last, contents.LastFrom(file.source));
  LACUNA_TRY(contents.Load({&id, 1}));
  const rules::Place place = rules::Place::Of(file.entry.partition, file.source);
  LACUNA_ASSIGN(const std::string name, RecordedName(contents, file, place, last));
  if (!name.empty() && last && last->id == id) return std::optional(Applied{{name, id}});

  // A rollback speaks of a path only until another file comes from there.
  const bool follows_other = last && last->id != id;
  LACUNA_ASSIGN(const uint64_t other_at, follows_other ? contents.CameAt(*last) : uint64_t{0});
  bool was_undone = false;
  if (!name.empty()) {
    LACUNA_ASSIGN(was_undone, contents.WasRepeatUndone(id, file.source, IdentityOf(file)));
  } else if (other_at <= format::LastPossibleRollback(root)) {
    LACUNA_ASSIGN(was_undone, contents.WasUndone(id, place));
  }
  if (was_undone && file.entry.live_rows() > 0)
    return std::optional(Applied{{file.entry.name, id}, true, true});

  // A file that came from its path since it was staged says nothing of this one.
  const bool is_written_again = follows_other && other_at <= file.seen_in.value_or(UINT64_MAX);
  if (name.empty() || is_written_again) return std::nullopt;
  if (left_out != nullptr && !last) {
    LACUNA_ASSIGN(const LeftOut::Passed then, left_out->PassedOverFor(file));
    LACUNA_ASSIGN(const uint64_t now, AppliedIn(root, contents, id));
    // That version may be of a dropped table, or have been rolled back.
    if (then.applied_in >= FirstVersion(root) && then.applied_in <= now) {
      const bool in_doubt = !then.is_untouched;
      return std::optional(
          Applied{.file = {name, id}, .other_path = in_doubt, .has_moved = in_doubt});
    }
  }
  LACUNA_ASSIGN(const bool has_moved, HasMoved(contents, file, left_out));
  return std::optional(Applied{.file = {name, id}, .other_path = true, .has_moved = has_moved});
}

Result<bool> MayBeNewThoughUndone(rules::Contents& contents, const StagedFile& file,
                                  LeftOut& left_out) {
  if (!file.intent.doubles) return false;
  LACUNA_ASSIGN(const bool is_other,
                contents.OnlyOthersWereUndone(file.published_id(), file.source, IdentityOf(file)));
  if (!is_other) return false;
  // One that was left out for the undone file's sake went with it.
  LACUNA_ASSIGN(const LeftOut::Passed passed, left_out.PassedOverFor(file));
  LACUNA_ASSIGN(const bool is_known, left_out.Remembers(file));
  return passed.applied_in == 0 && !is_known;
}

Result<const StagedFile*> FindWrittenAgain(rules::Contents& contents,
                                           std::span<const StagedFile> files, LeftOut& left_out) {
  const StagedFile* found = nullptr;
  for (const StagedFile& file : files) {
    if (!file.from_folder || file.entry.live_rows() == 0) continue;
    LACUNA_ASSIGN(const std::optional<Published> last, contents.LastFrom(file.source));
    if (!last || last->id != file.published_id()) continue;
    LACUNA_ASSIGN(const rules::Coming coming, contents.ComingOf(*last));
    if (!coming.identity || coming.identity == IdentityOf(file)) continue;
    LACUNA_ASSIGN(const LeftOut::Passed passed, left_out.PassedOverFor(file));
    if (!passed.is_untouched && std::exchange(found, &file) != nullptr) return nullptr;
  }
  return found;
}

Status NotePassedOver(Table& table, const format::Root& root, std::span<const StagedFile> files,
                      LeftOut& left_out) {
  LACUNA_ASSIGN(rules::Contents contents, rules::Contents::Open(root, table));
  LACUNA_ASSIGN(const StagedFile* const written_again, FindWrittenAgain(contents, files, left_out));
  for (const StagedFile& file : files) {
    LACUNA_ASSIGN(const auto applied, FindApplied(root, contents, file, &left_out));
    if (!applied || (!applied->other_path && &file != written_again)) continue;
    if (applied->was_undone) {
      LACUNA_ASSIGN(const bool may_be_new, MayBeNewThoughUndone(contents, file, left_out));
      if (may_be_new) left_out.Remember(file);
      continue;
    }
    const bool is_other_file = applied->other_path && !applied->has_moved;
    // It may be a new correction, which --append leaves out only for this run.
    if (is_other_file && file.intent.appends && !file.intent.doubles) continue;
    if (is_other_file) left_out.Remember(file);
    LACUNA_ASSIGN(const uint64_t version, AppliedIn(root, contents, file.published_id()));
    left_out.PassOver(file, version);
  }
  return {};
}

}  // namespace lacuna::publish
