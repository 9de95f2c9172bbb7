#include "publish/change/verdicts.h"

#include <algorithm>
#include <format>

#include "base/text.h"

namespace lacuna::publish {
namespace {

using rules::Fate;
using rules::Verdict;

constexpr size_t kDoublesNamedMax = 5;

template <typename... Values>
Error InDoubt(std::format_string<Values...> text, Values&&... values) {
  return Fail(Code::kConflict, Reason::kRowsInDoubt, "{}",
              std::format(text, std::forward<Values>(values)...));
}

Error NameInUse(const FileFacts& more) {
  LACUNA_CHECK(more.namesake.has_value());
  const auto& [name, named] = *more.namesake;
  if (more.has_other_values) {
    return Fail(Code::kConflict, Reason::kNameInUse,
                "the table already has a different file named '{0}', with other values from its "
                "folders. To keep both, give the folder above those as --base. Only if that one is "
                "to leave, give --replace {0}",
                name);
  }
  return Fail(
      Code::kConflict, Reason::kNameInUse,
      "the table already has a different file named '{0}'{1}; add `--replace {0}` to "
      "replace it, or `--remove {0} --append` to put this one last, or give it another name",
      name, named.absorbed ? ", merged into " + named.entry.name : "");
}

class Teller {
 public:
  Teller(const Change& change, const Terms& terms, const Facts& facts,
         std::span<const Verdict> verdicts)
      : typed_(change.typed), terms_(terms), facts_(facts), verdicts_(verdicts) {}

  void Refuse(Arrivals& arrivals) const {
    std::set<Verdict> told;
    for (size_t i = 0; i < verdicts_.size(); ++i) {
      const bool is_of_command = verdicts_[i] >= Verdict::kNewInRemovedFolder;
      if (!rules::Refuses(verdicts_[i]) || (is_of_command && !told.insert(verdicts_[i]).second))
        continue;
      arrivals.refused.emplace_back(facts_.files[i].file, RefusalOf(i));
    }
  }

  void Note(std::vector<std::string>& notes) const {
    std::map<std::string_view, std::vector<const FileFacts*>> removed;  // by what took them out
    size_t doubles = 0;
    for (size_t i = 0; i < verdicts_.size(); ++i) {
      const rules::File& file = facts_.command.files[i];
      if (verdicts_[i] == Verdict::kTake && file.leaves_by && !file.term && !file.empty &&
          !file.named && notes.size() < kDoublesNamedMax) {
        notes.push_back(std::format("taking {}, which has the bytes of the replaced '{}'",
                                    facts_.files[i].file->source.string(),
                                    facts_.files[i].twin.name));
      }
      if (verdicts_[i] != Verdict::kRecorded && verdicts_[i] != Verdict::kRepeated) continue;
      const FileFacts& more = facts_.files[i];
      const rules::Twin& twin = more.twin;
      const bool is_undone = twin.fate == Fate::kUndone;
      const bool is_gone = is_undone || twin.fate == Fate::kRemoved || twin.fate == Fate::kLeaves;
      if (verdicts_[i] == Verdict::kRecorded && is_gone) {
        removed[is_undone ? "a rollback" : "--remove"].push_back(&more);
      } else if (++doubles <= kDoublesNamedMax) {
        std::string& note = notes.emplace_back(
            std::format("leaving out {}, which has the same {} as '{}'", more.file->source.string(),
                        more.file->parts.empty() ? "bytes" : "rows", twin.name));
        if (twin.fate == Fate::kDeleted) note += ", whose rows --delete-where has deleted";
        if (!twin.successor.empty())
          note += std::format(", whose rows are now in '{}'", twin.successor);
      }
    }
    if (doubles > kDoublesNamedMax)
      notes.push_back(std::format("leaving out {} more such files", doubles - kDoublesNamedMax));
    if (doubles > 0)
      notes.emplace_back("to add its rows again, name a file itself with --allow-duplicates");
    for (const auto& [cause, files] : removed) {
      notes.push_back(std::format(
          "leaving out {}{}, which {} took out of the table; name a file itself to publish it "
          "again",
          files.front()->file->source.string(),
          files.size() == 1 ? "" : " and " + Count(files.size() - 1, "other file"), cause));
    }
  }

 private:
  // In the order in which they were given.
  std::vector<const StagedFile*> FilesWith(std::initializer_list<Verdict> verdicts) const {
    std::vector<const StagedFile*> files;
    for (size_t i = 0; i < verdicts_.size(); ++i) {
      if (std::ranges::count(verdicts, verdicts_[i]) > 0) files.push_back(facts_.files[i].file);
    }
    std::ranges::sort(files);
    return files;
  }

  template <typename Test>
  bool AnyFile(Test test) const {
    for (size_t i = 0; i < verdicts_.size(); ++i) {
      if (test(facts_.command.files[i], verdicts_[i])) return true;
    }
    return false;
  }

  Error RefusalOf(size_t i) const {
    const FileFacts& more = facts_.files[i];
    const rules::Twin& twin = more.twin;
    switch (verdicts_[i]) {
      case Verdict::kNameInUse:
        return NameInUse(more);
      case Verdict::kNameReserved:
        return InDoubt(
            "the table had another file of this name, whose rows a rewrite, a correction or an "
            "export put into files such as '{}'. If this one corrects it, take those rows out: "
            "`{}`. If it is new: "
            "`{}`",
            twin.successor,
            Alone(more).With("--allow-duplicates").With("--delete-where", "CONDITION").Text(),
            Alone(more).With("--allow-duplicates").Text());
      case Verdict::kPartlyThere:
        return InDoubt(
            "the table may have some of its rows, or another state of them, from '{}'{}. Leave it "
            "out, {}, or add all its rows: `{}`",
            twin.name, twin.successor.empty() ? "" : ", as in '" + twin.successor + "'",
            more.file->exported ? "publish the whole export with --replace-all"
                                : "give --replace for each file that has them",
            Alone(more).With("--allow-duplicates").Text());
      case Verdict::kMayBeNew:
        return InDoubt(
            "it has the same bytes as '{}', which was taken out, so it may be a copy of that or "
            "new "
            "data. To keep such files out: `{}`. To add this one: `{}`",
            twin.name, typed_.Without({"--copies"}).With("--copies", kSkipThem).Text(),
            (more.file->intent.doubles ? typed_.With("--copies", kTakeThem)
                                       : Alone(more).With("--allow-duplicates"))
                .Text());
      case Verdict::kLeavesGap:
        return InDoubt(
            "a rollback took it out, but skipping it would leave nothing in the place of what it "
            "replaces. Put the right file in its place, or bring this one back: `{}`",
            typed_.Without({"--rolled-back"}).With("--rolled-back", kTakeThem).Text());
      case Verdict::kWouldDouble:
        return InDoubt(
            "it has the same bytes as '{}', whose rows stay, so it would double those or leave "
            "nothing in the place of what is replaced; leave it out, or add --allow-duplicates",
            twin.name);
      case Verdict::kExportedTwice:
        return InDoubt(
            "it has the same bytes as '{}', and both come from a table, which may have had those "
            "rows twice; add --allow-duplicates to take both, or leave one out",
            twin.name);
      case Verdict::kMayComeBack:
        return MayComeBack(twin);
      case Verdict::kWasRolledBack:
        return WasRolledBack(typed_);
      case Verdict::kMayBeBackup:
        return InDoubt(
            "it has the bytes that '{}' had, so it may be a backup, or a growing file that was "
            "closed "
            "under this name. To keep such copies out: `{}`. To take them: `{}`",
            twin.name, typed_.With("--copies", kSkipThem).Text(),
            typed_.With("--copies", kTakeThem).Text());
      default:
        if (verdicts_[i] == Verdict::kTwoReadings && more.file->intent.appends &&
            !facts_.command.deletes) {
          return InDoubt("it is both named and removed. To take it out: `{}`. To move it: `{}`",
                         typed_.Without({"", "--base", "--append", "--before"}).Text(),
                         typed_.Replacing().Text());
        }
        return facts_.command.deletes ? BesideDeletion() : BesideRemoval(i);
    }
  }

  TypedCommand Alone(const FileFacts& more) const {
    return WithoutScope(typed_).Naming({&more.file, 1});
  }

  static TypedCommand WithoutScope(const TypedCommand& typed) {
    return typed.Without({"--remove", "--remove-list", "--replace", "--replace-list", "--based-on",
                          "--replace-all", "--delete-where", "--delete-keys", "--key-columns",
                          "--id", "--if-latest"});
  }

  // A file comes back if its own name is in the scope.
  TypedCommand BringingBack(TypedCommand typed, Verdict verdict) const {
    for (size_t i = 0; i < verdicts_.size(); ++i) {
      const rules::File& file = facts_.command.files[i];
      if (verdicts_[i] == verdict && !file.term && file.fate != Fate::kLeaves)
        typed.words.push_back({"--replace", facts_.files[i].file->entry.name});
    }
    return typed;
  }

  Error MayComeBack(const rules::Twin& twin) const {
    const auto taken = FilesWith({Verdict::kTake});
    TypedCommand without = typed_.Naming(taken);
    if (taken.empty() || terms_.all().empty()) {
      without = typed_.With("--append");
      for (TypedCommand::Word& word : without.words) {
        if (word.flag == "--replace") word.flag = "--remove";
        if (word.flag == "--replace-list") word.flag = "--remove-list";
      }
    }
    return InDoubt(
        "it has the same bytes as '{}', whose rows were taken out of the table. To keep such files "
        "out: `{}`. To bring them back: `{}`",
        twin.name, without.Text(), BringingBack(typed_, Verdict::kMayComeBack).Text());
  }

  Error BesideRemoval(size_t i) const {
    const auto is_refused_in = [&](std::optional<size_t> term) {
      return AnyFile([&](const rules::File& file, Verdict verdict) {
        return file.term == term && rules::Refuses(verdict);
      });
    };
    const auto is_new_in = [&](std::optional<size_t> term) {
      return term && AnyFile([&](const rules::File& file, Verdict /*verdict*/) {
               return file.term == term && file.fate == Fate::kNew;
             });
    };
    const TypedCommand plain = typed_.Without({"--append", "--before"});
    // A file that has changed under a removed name is a correction on either reading.
    bool corrects = false;
    TypedCommand removal = WithoutScope(plain).Without({"", "--base"});
    TypedCommand adding = plain.Replacing([&](const TypedCommand::Word& word) {
      const auto term = word.flag == "--remove" ? terms_.Of(word.value) : std::nullopt;
      if (!is_new_in(term)) return true;
      if (is_refused_in(term)) removal.words.push_back(word);
      corrects = true;
      return false;
    });
    if (!corrects) {
      adding = adding.With("--append");
    } else if (AnyFile([](const auto& file, Verdict verdict) {
                 return !file.term && rules::Refuses(verdict);
               })) {
      adding = adding.Naming(FilesWith({Verdict::kTake, Verdict::kNewInRemovedFolder}));
    }
    std::string leave = adding.Text();
    if (std::ranges::count(removal.words, "--remove", &TypedCommand::Word::flag) > 0)
      leave += " && " + removal.Text();

    TypedCommand replacing = BringingBack(plain.Replacing(), Verdict::kTwoReadings);
    if (AnyFile([](const auto& file, Verdict /*verdict*/) {
          return !file.term && file.fate == Fate::kLeaves;
        }))
      replacing = replacing.Without({"--copies"}).With("--copies", kTakeThem);
    const rules::Twin& twin = facts_.files[i].twin;
    const std::string why =
        verdicts_[i] == Verdict::kNewInRemovedFolder ? "it is new in a folder that --remove names"
        : twin.fate == Fate::kLeaves || facts_.command.files[i].own == Fate::kLeaves
            ? "it has the same bytes as a file that --remove names"
            : std::format("it has the same bytes as '{}', which was taken out", twin.name);
    return InDoubt(
        "{}, so the command can be read in two ways. To take the old rows out and add only what "
        "is new: `{}`. To put the given files in their place: `{}`",
        why, leave, replacing.Text());
  }

  Error BesideDeletion() const {
    const auto known = FilesWith({Verdict::kTwoReadings});
    const bool is_named = std::ranges::none_of(known, &StagedFile::from_folder);
    const TypedCommand deletion = typed_.Without({"", "--base", "--append", "--before"});
    const TypedCommand adding =
        is_named ? typed_.Naming(FilesWith({Verdict::kTake})) : typed_.With("--append");
    TypedCommand again =
        WithoutScope(typed_).Without({"--split-compacted"}).With("--split-compacted");
    for (const StagedFile* file : known) again.words.push_back({"--replace", file->entry.name});
    return Fail(
        Code::kConflict, Reason::kAlreadyPublished,
        "it was published already, and --delete-where might take its rows away. To "
        "delete, and add only what is new: `{}`. To have all its rows afterwards: `{} && {}`",
        adding.Text(), deletion.Text(), again.Text());
  }

  const TypedCommand& typed_;
  const Terms& terms_;
  const Facts& facts_;
  const std::span<const Verdict> verdicts_;
};

}  // namespace

Error WasRolledBack(const TypedCommand& typed, std::string_view end) {
  return InDoubt(
      "a rollback took it out of the table, and nothing tells whether it was bad or only went "
      "along. To keep such files out: `{}`. To bring them back: `{}`{}",
      typed.With("--rolled-back", kSkipThem).Text(), typed.With("--rolled-back", kTakeThem).Text(),
      end);
}

void TellVerdicts(const Change& change, const Terms& terms, const Facts& facts,
                  std::span<const Verdict> verdicts, Arrivals& arrivals) {
  const Teller teller(change, terms, facts, verdicts);
  teller.Refuse(arrivals);
  teller.Note(arrivals.notes);
}

}  // namespace lacuna::publish
