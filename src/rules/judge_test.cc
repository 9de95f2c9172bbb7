// Ordinary jobs on a made-up folder and table, against the books that their owner keeps.
#include "rules/judge.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <format>
#include <map>
#include <random>
#include <set>
#include <string>

namespace lacuna::rules {
namespace {

using Files = std::map<std::string, int>;  // the bytes under each name

bool Covers(const std::string& term, const std::string& name) {
  return term.ends_with('/') ? name.starts_with(term) : name == term;
}

struct Publish {
  Files given;
  bool named = false;
  std::vector<std::string> scope;
  Intent intent;
  bool takes_copies = false;
};

// It records each file that it took, as a real one does.
class Table {
 public:
  const Files& files() const { return files_; }

  // False if the command is refused.
  bool Run(const Publish& publish) {
    Command command;
    for (const std::string& term : publish.scope)
      command.terms.push_back({publish.intent.replaces, term.ends_with('/')});
    std::map<int, size_t> firsts;
    for (const auto& [name, bytes] : publish.given) {
      File& file = command.files.emplace_back(FactsOf(publish, name, bytes));
      if (publish.takes_copies && IsCopyOfScope(command, file)) file.own = file.fate;
      const auto [first, is_first] = firsts.emplace(bytes, command.files.size() - 1);
      if (!is_first) file.equal = {first->second};
    }
    const std::vector<Verdict> verdicts = Judge(command);
    if (std::ranges::any_of(verdicts, Refuses)) return false;
    std::erase_if(files_,
                  [&](const auto& file) { return TermOf(publish, file.first).has_value(); });
    auto verdict = verdicts.begin();
    for (const auto& file : publish.given) {
      if (*verdict++ != Verdict::kTake) continue;
      EXPECT_TRUE(files_.insert(file).second) << "two files are named " << file.first;
      record_.insert(file);
    }
    return true;
  }

 private:
  static std::optional<size_t> TermOf(const Publish& publish, const std::string& name) {
    for (size_t i = 0; i < publish.scope.size(); ++i) {
      if (Covers(publish.scope[i], name)) return i;
    }
    return std::nullopt;
  }

  File FactsOf(const Publish& publish, const std::string& name, int bytes) const {
    File file{.intent = publish.intent, .named = publish.named, .term = TermOf(publish, name)};
    if (const auto held = files_.find(name); held != files_.end())
      file.name = file.term ? Name::kLeaving : held->second == bytes ? Name::kSame : Name::kOther;
    for (const auto& [old_name, old_bytes] : record_) {
      if (old_bytes != bytes) continue;
      const bool is_there = files_.contains(old_name) && files_.at(old_name) == bytes;
      const std::optional<size_t> term = TermOf(publish, old_name);
      const Fate fate = !is_there ? Fate::kRemoved : term ? Fate::kLeaves : Fate::kStays;
      if (old_name == name) file.own = fate;
      if (fate == Fate::kLeaves) file.leaves_by = term;
      file.fate = std::min(file.fate, fate);
    }
    return file;
  }

  Files files_;
  std::set<std::pair<std::string, int>> record_;
};

class Month {
 public:
  explicit Month(unsigned seed) : random_(seed) {}

  void Step() {
    if (Days().size() < 2) return Grow();
    constexpr std::array kSteps = {&Month::Grow,      &Month::Roll,     &Month::Correct,
                                   &Month::Overwrite, &Month::Withdraw, &Month::CorrectAndUndo,
                                   &Month::Close};
    (this->*kSteps.at(random_() % kSteps.size()))();
  }

  int unstated_runs = 0;

 private:
  bool Coin() { return random_() % 2 == 0; }

  std::vector<std::string> Days() const {
    std::set<std::string> days;
    for (const auto& [name, bytes] : books_) days.insert(name.substr(0, name.find('/') + 1));
    return {days.begin(), days.end()};
  }

  std::string AnyName() {
    return std::next(books_.begin(),
                     std::ssize(books_) - 1 - static_cast<int>(random_() % books_.size()))
        ->first;
  }

  static Files Below(Files files, const std::string& term) {
    std::erase_if(files, [&](const auto& file) { return !Covers(term, file.first); });
    return files;
  }

  void Write(const std::string& name) { books_[name] = folder_[name] = ++serial_; }

  void NewDay() {
    const int day = ++serial_;
    for (const char* part : {"a", "b"}) Write(std::format("{:04}/{}", day, part));
  }

  void Forget(const std::string& term, bool deletes_files) {
    const auto is_it = [&](const auto& file) { return Covers(term, file.first); };
    std::erase_if(books_, is_it);
    if (deletes_files) std::erase_if(folder_, is_it);
  }

  // A stated command is never refused. Without its flag it does the same, or nothing.
  void Run(const Publish& publish) {
    Publish unstated = publish;
    unstated.intent = {};
    Table other = table_;
    const bool ran = other.Run(unstated);
    EXPECT_EQ(other.files(), ran ? books_ : table_.files());
    unstated_runs += ran && !publish.scope.empty() && !publish.given.empty() ? 1 : 0;
    EXPECT_TRUE(table_.Run(publish));
    EXPECT_EQ(table_.files(), books_);
  }

  void Grow() {
    NewDay();
    EXPECT_TRUE(table_.Run({folder_})) << "a growing folder needs no flag";
    Run({folder_});
  }

  void Roll() {
    const std::string oldest = Days().front();
    Forget(oldest, Coin());
    if (Coin()) NewDay();
    Run({folder_, Coin(), {oldest}, {.appends = true}});
  }

  void Correct() {
    const std::string name = AnyName();
    Write(name);
    if (Coin()) return Run({Below(folder_, name), true, {name}, {.replaces = true}});
    if (Coin()) NewDay();
    Run({folder_, false, {name}, {.replaces = true}});
  }

  void Overwrite() {
    const std::string day = Days().back();
    if (Coin()) Forget(day + "a", true);
    if (Coin() || Below(folder_, day).empty()) Write(day + "b");
    books_.merge(Below(folder_, day));
    Run({Coin() ? folder_ : Below(folder_, day), false, {day}, {.replaces = true}});
  }

  void Withdraw() {
    const std::string name = AnyName();
    Forget(name, Coin());
    Run({{}, false, {name}});
  }

  void CorrectAndUndo() {
    const std::string name = AnyName();
    const Files before = books_;
    Forget(name, false);
    books_["fixed"] = ++serial_;
    Run({Below(books_, "fixed"), Coin(), {name}, {.replaces = true}});
    Run({folder_});
    books_ = before;
    // A folder may have a gone file lying in it, so only its name brings one back.
    if (Coin())
      EXPECT_FALSE(table_.Run({Below(books_, name), false, {"fixed"}, {.replaces = true}}));
    Run({Below(books_, name), true, {"fixed"}, {.replaces = true}});
  }

  void Close() {
    const std::string open = AnyName();
    const std::string closed = std::format("{}.{}", open, ++serial_);
    books_[closed] = folder_[closed] = books_.at(open);
    Write(open);
    EXPECT_FALSE(table_.Run({folder_, false, {open}, {.replaces = true}})) << "it may be a backup";
    Run({folder_, false, {open}, {.replaces = true}, true});
  }

  std::mt19937 random_;
  int serial_ = 0;
  Files folder_;
  Files books_;
  Table table_;
};

TEST(Judge, OrdinaryJobsLeaveTheRowsOfTheirBooks) {
  int unstated_runs = 0;
  for (unsigned seed = 0; seed < 300 && !HasFailure(); ++seed) {
    SCOPED_TRACE(std::format("seed {}", seed));
    Month month(seed);
    for (int step = 0; step < 30 && !HasFailure(); ++step) month.Step();
    unstated_runs += month.unstated_runs;
  }
  EXPECT_GT(unstated_runs, 1000) << "a clear command needs no flag";
}

// Rules 3 and 4 of the manual, for every command that gives some of four names some of four bytes.
TEST(Judge, NoCommandDoublesBytesOrBringsBackAFoldersGoneFile) {
  constexpr int kGone = 3;
  Table start;
  ASSERT_TRUE(start.Run({{{"a", 1}, {"b", 2}, {"gone", kGone}}}));
  ASSERT_TRUE(start.Run({{}, false, {"gone"}}));
  const std::array<std::string, 4> names = {"a", "b", "gone", "new"};
  for (int choice = 0; choice < 5 * 5 * 5 * 5; ++choice) {
    Files given;
    for (int left = choice; const std::string& name : names) {
      if (left % 5 != 0) given[name] = left % 5;
      left /= 5;
    }
    for (const std::string& scope : names) {
      SCOPED_TRACE(std::format("files {}, --replace {}", choice, scope));
      Table table = start;
      if (!table.Run({given, false, {scope}, {.replaces = true}})) continue;
      std::set<int> seen;
      for (const auto& [name, bytes] : table.files()) {
        ASSERT_TRUE(seen.insert(bytes).second) << name << " doubles another";
        ASSERT_TRUE(bytes != kGone || name == scope) << name << " came back";
      }
    }
  }
}

TEST(Judge, ARewrittenFileStaysOutAndKeepsItsName) {
  const File input{.named = true, .fate = Fate::kRewritten, .own = Fate::kRewritten};
  const File in_part{.named = true, .fate = Fate::kScattered, .own = Fate::kScattered};
  EXPECT_EQ(Judge({.files = {input, in_part, {.name = Name::kReserved}}}),
            (std::vector{Verdict::kRecorded, Verdict::kPartlyThere, Verdict::kNameReserved}));
}

TEST(Judge, ADeletionTakesRowsOfAKnownFileOnlyWithAppend) {
  Command command{.deletes = true, .files = {{.name = Name::kSame}, {}}};
  EXPECT_EQ(Judge(command), (std::vector{Verdict::kTwoReadings, Verdict::kTake}));
  for (File& file : command.files) file.intent.appends = true;
  EXPECT_EQ(Judge(command), (std::vector{Verdict::kPresent, Verdict::kTake}));
}

}  // namespace
}  // namespace lacuna::rules
