#include "rules/judge.h"

#include <algorithm>
#include <functional>

#include "base/result.h"

namespace lacuna::rules {
namespace {

using enum Verdict;

bool IsHeld(Fate fate) { return fate == Fate::kStays || fate == Fate::kRewritten; }

bool IsUnrecorded(Fate fate) { return fate >= Fate::kUndone; }

bool Stands(const File& file) { return file.name == Name::kSame || IsHeld(file.own); }

class Judging {
 public:
  explicit Judging(const Command& command)
      : command_(command),
        filled_(command.terms.size()),
        has_recorded_(command.terms.size()),
        has_others_(command.terms.size()),
        standing_(HasStandingFiles(command)) {
    std::vector<bool> renamed(command.terms.size());
    for (const File& file : command.files) {
      is_listing_ = is_listing_ || (file.named && file.name == Name::kSame);
      has_news_ = has_news_ || (IsUnrecorded(file.fate) && file.name != Name::kSame);
      if (file.leaves_by && file.fate == Fate::kLeaves) renamed.at(*file.leaves_by) = true;
      if (!file.term) continue;
      filled_.at(*file.term) = true;
      if (!IsUnrecorded(file.fate)) has_recorded_[*file.term] = true;
      if (file.fate != Fate::kUndone) has_others_[*file.term] = true;
    }
    const auto all = [](const auto& items, auto test) { return std::ranges::all_of(items, test); };
    const auto is_in_term = [](const File& file) { return file.term.has_value(); };
    const auto is_renamed = [](const File& file) {
      return file.leaves_by && file.fate == Fate::kLeaves;
    };
    is_exact_ = (all(command.files, is_in_term) && all(filled_, std::identity())) ||
                (all(command.files, is_renamed) && all(renamed, std::identity()));
    for (size_t i = 0; i < filled_.size(); ++i) {
      gap_ = gap_ || !filled_[i];
      replaced_gap_ = replaced_gap_ || (!filled_[i] && !renamed[i] && command.terms[i].replaces);
    }
  }

  std::vector<Verdict> Run() && {
    for (const File& file : command_.files)
      verdicts_.push_back(BesideDeletion(file, UnlessAnother(file, Of(file))));
    return std::move(verdicts_);
  }

 private:
  // A shell's `*` names files that nobody has chosen, and some of those the table has.
  bool IsMeant(const File& file) const { return file.named && !is_listing_; }

  bool Replaces(std::optional<size_t> term) const { return term && command_.terms[*term].replaces; }

  bool OnlyRemoves(const File& file, std::optional<size_t> term) const {
    return term && !Replaces(term) && file.intent.is_stated();
  }

  // Whether the file is given in the place of others.
  bool Supplants(const File& file) const {
    return file.intent.replaces || (file.intent.rewrites && !file.intent.appends &&
                                    (!command_.terms.empty() || command_.replaces_all));
  }

  Verdict Of(const File& file) const {
    // JudgeUpsert has chosen it, and whatever it might double is deleted.
    if (file.intent.upserts)
      return file.name == Name::kSame || file.name == Name::kOther ? kNameInUse : kTake;
    if (file.name == Name::kSame) return kPresent;
    if (const std::optional<Verdict> verdict = AsRepeat(file)) return *verdict;
    if (file.name == Name::kOther) {
      if (file.fate == Fate::kUnsure) return kPartlyThere;
      const bool is_old = !IsUnrecorded(file.fate) && file.fate != Fate::kStays && !file.named;
      return is_old || IsHeld(file.own) ? kRecorded : kNameInUse;
    }
    if (IsUnrecorded(file.fate)) return AsNew(file);
    if (command_.replaces_all) return kTake;
    if (Replaces(file.term) && file.name == Name::kLeaving && file.fate != Fate::kStays)
      return kTake;
    if (file.fate == Fate::kUnsure) return file.intent.doubles ? kTake : kPartlyThere;
    if (IsHeld(file.fate) && file.own != Fate::kLeaves) return AsHeld(file);
    if (Replaces(file.term)) return TakeBack(file);
    if (file.intent.replaces) return AsReplacement(file);
    return file.intent.appends || command_.terms.empty() ? AsAddition(file) : AsUnstated(file);
  }

  std::optional<Verdict> AsRepeat(const File& file) const {
    if (!file.equal || file.empty || file.intent.doubles) return std::nullopt;
    LACUNA_CHECK(file.equal->file < verdicts_.size());
    // The first may stay out for its name alone, and the second be taken.
    Verdict first = verdicts_[file.equal->file];
    for (size_t i = file.equal->file; first == kRecorded && i < verdicts_.size(); ++i) {
      const std::optional<Equal>& other = command_.files[i].equal;
      if (other && other->file == file.equal->file && verdicts_[i] == kTake) first = kTake;
    }
    if (file.equal->is_link)
      return first == kTake || first == kRepeated ? std::optional(kRepeated) : std::nullopt;
    if (first == kPresent && file.exported && file.equal->is_beside && file.own == Fate::kNew)
      return kExportedTwice;
    if (first != kTake || file.name == Name::kLeaving) return std::nullopt;
    if (file.intent.rewrites && Supplants(file)) return std::nullopt;
    return file.exported ? kExportedTwice : kRepeated;
  }

  Verdict AsNew(const File& file) const {
    const bool is_vouched =
        file.intent.doubles || file.empty || (file.intent.rewrites && Supplants(file));
    if (file.name == Name::kReserved && !is_vouched) return kNameReserved;
    const size_t term = file.term.value_or(0);
    if (OnlyRemoves(file, file.term) && command_.terms[term].is_folder && has_recorded_[term])
      return kNewInRemovedFolder;
    return file.fate == Fate::kUndone ? AsUndone(file) : kTake;
  }

  // A rollback takes good files along with the bad one, and all may still lie in a job's folder.
  Verdict AsUndone(const File& file) const {
    const bool fills_scope =
        file.term ? !OnlyRemoves(file, file.term) : Supplants(file) && replaced_gap_ && !standing_;
    if (file.own == Fate::kRemoved) {
      const bool is_new_in_folder =
          file.term && command_.terms[*file.term].is_folder && file.name != Name::kLeaving;
      return fills_scope && !(is_new_in_folder && has_others_[*file.term]) ? kLeavesGap : kRecorded;
    }
    return IsMeant(file) || fills_scope ? kTake : kWasRolledBack;
  }

  // The table keeps its rows.
  Verdict AsHeld(const File& file) const {
    const bool may_double = file.fate == Fate::kStays && file.own != Fate::kLeaves &&
                            !file.intent.rewrites && !file.intent.doubles;
    if (file.name == Name::kLeaving && !OnlyRemoves(file, file.term))
      return !may_double ? kTake : standing_ ? kRecorded : kWouldDouble;
    if (file.intent.doubles) {
      const bool was_taken_out = file.own != Fate::kNew && file.own != Fate::kStays;
      return was_taken_out && !IsMeant(file) ? kRecorded : kTake;
    }
    return Supplants(file) && !standing_ ? kWouldDouble : kRecorded;
  }

  // The rest are of rows that are gone or leaving, wholly or in part.
  Verdict AsAddition(const File& file) const {
    if (file.fate == Fate::kLeaves || file.own == Fate::kLeaves) {
      // With no other file, it may be meant to move.
      if (is_exact_ && IsMeant(file) && !command_.terms.empty()) return kTwoReadings;
      return command_.deletes && file.empty && has_news_ ? kTake : kRecorded;
    }
    const bool removes = command_.deletes || !command_.terms.empty();
    if (file.intent.appends && removes && !file.intent.doubles) return kRecorded;
    if (file.intent.doubles && IsMeant(file)) return kTake;
    if (file.fate == Fate::kDeleted)
      return file.intent.doubles && !file.intent.is_stated() ? kMayComeBack : kRecorded;
    const bool may_be_meant = IsMeant(file) || (file.named && !file.intent.is_stated());
    if (file.fate == Fate::kScattered) return may_be_meant ? kPartlyThere : kRecorded;
    if (IsMeant(file)) return kTake;
    return may_be_meant ? kMayComeBack : kRecorded;
  }

  Verdict AsReplacement(const File& file) const {
    if (OnlyRemoves(file, file.term) || OnlyRemoves(file, file.leaves_by)) return kRecorded;
    // With no other new file, one that has the scope's bytes has only been renamed.
    if (IsCopyOfScope(command_, file) && !IsMeant(file) && (!file.intent.rewrites || standing_) &&
        (file.fate != Fate::kLeaves || has_news_ || filled_[file.leaves_by.value_or(0)]))
      return file.fate == Fate::kLeaves ? kMayBeBackup : kMayComeBack;
    if (file.fate == Fate::kLeaves) return kTake;
    if (IsMeant(file) && (replaced_gap_ || file.intent.rewrites)) return TakeBack(file);
    // A job's folder has gone files lying in it. But one may be meant for a scope that nothing
    // fills.
    return replaced_gap_ || IsMeant(file) ? kMayComeBack : kRecorded;
  }

  // --remove beside files, with no flag that says how they belong together.
  Verdict AsUnstated(const File& file) const {
    const bool is_in_scope = file.term || file.fate == Fate::kLeaves;
    if (file.empty && is_in_scope) return kTake;
    if (is_exact_) return TakeBack(file);
    const bool has_room = (gap_ || file.intent.rewrites) && file.fate != Fate::kDeleted;
    if (IsMeant(file) && (is_in_scope || has_room)) return TakeBack(file);
    const bool may_fill = gap_ || file.named || (file.intent.rewrites && !standing_);
    return is_in_scope || (may_fill && !file.empty) ? kTwoReadings : AsAddition(file);
  }

  // The outputs of a rewrite have the rows that it read, whatever bytes they come to have.
  Verdict TakeBack(const File& file) const {
    const bool is_output = file.intent.rewrites && !standing_;
    const bool may_double = file.fate == Fate::kScattered && file.name != Name::kLeaving;
    return may_double && !is_output && !file.intent.doubles ? kPartlyThere : kTake;
  }

  // That a file was taken out says nothing of another with its bytes.
  static Verdict UnlessAnother(const File& file, Verdict verdict) {
    const bool is_gone = file.fate == Fate::kDeleted || file.fate == Fate::kRemoved;
    const bool stays_out =
        verdict == kRecorded ||
        (verdict == kMayComeBack && file.intent.doubles && !file.intent.is_stated());
    return stays_out && is_gone && file.own == Fate::kNew ? kMayBeNew : verdict;
  }

  // A file that is left out does not bring back the rows that the deletion takes.
  Verdict BesideDeletion(const File& file, Verdict verdict) const {
    const bool is_left_out = verdict == kPresent || verdict == kRecorded;
    if (!command_.deletes || !is_left_out || (file.empty && has_news_)) return verdict;
    return file.intent.appends && !IsMeant(file) ? verdict : kTwoReadings;
  }

  const Command& command_;
  std::vector<bool> filled_;        // By term: some file lies in it.
  std::vector<bool> has_recorded_;  // One with recorded bytes does.
  std::vector<bool> has_others_;    // One that no rollback took out does.
  const bool standing_;
  bool is_listing_ = false;
  bool has_news_ = false;
  bool is_exact_ = false;  // The files and the terms are one for the other, with none left over.
  bool gap_ = false;       // Some term is not filled.
  bool replaced_gap_ = false;  // One of --replace is not.
  std::vector<Verdict> verdicts_;
};

}  // namespace

bool HasStandingFiles(const Command& command) { return std::ranges::any_of(command.files, Stands); }

bool IsCopyOfScope(const Command& command, const File& file) {
  return !file.term && !file.empty && file.own == Fate::kNew && file.leaves_by &&
         command.terms[*file.leaves_by].replaces;
}

std::vector<Verdict> Judge(const Command& command) { return Judging(command).Run(); }

}  // namespace lacuna::rules
