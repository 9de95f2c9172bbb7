#include "host/follow/follower.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <condition_variable>
#include <deque>
#include <map>
#include <set>
#include <thread>
#include <utility>

#include "base/mutex.h"
#include "base/text.h"
#include "format/new_table.h"
#include "host/follow/saved_habits.h"
#include "host/follow/statement_runner.h"
#include "host/follow/table_follower.h"

namespace lacuna::host::follow {
namespace {

// A host listens for a table from its second fill until this long after the last: a long weekend.
constexpr std::chrono::hours kInterest{4 * 24};
constexpr size_t kNotedChunksMax = size_t{1} << 20U;
constexpr size_t kStatementsMax = 256;
constexpr size_t kStatementNameBytesMax = 256;
// A crash forgets what was learnt in this time. By its end, the query that taught it has synced.
constexpr Duration kSaveDelay = std::chrono::seconds(5);

// What one fill read of one table.
struct Note {
  RootPtr root;
  std::vector<ChunksRead> reads;
  bool stated = false;
  std::vector<format::FileChunks> lacking;  // when a statement's fill began
};

Note NoteOf(mirror::Mirror& mirror, const RootPtr& root, std::span<const format::FileChunks> needs,
            mirror::Purpose purpose) {
  Note note{.root = root, .stated = purpose != mirror::Purpose::kQuery};
  for (const format::FileChunks& file : needs) {
    if (file.table != root->table) continue;
    note.reads.push_back({file.footer->id(), file.chunks});
    if (note.stated) note.lacking.push_back(Lacking(mirror, file));
  }
  return note;
}

class ThreadedFollower final : public Follower {
 public:
  ThreadedFollower(FileSystem& file_system, mirror::Mirror& mirror, fill::Filler& filler,
                   Notices& notices, stream::Inbox& inbox, FollowerOptions options,
                   std::vector<Statement> statements)
      : file_system_(file_system),
        options_(std::move(options)),
        spread_list_(file_system, options_.habits_file.parent_path() / "spread", mirror),
        means_{mirror,
               spread_list_,
               filler,
               notices,
               inbox,
               options_,
               stop_.get_token(),
               [this] { Wake(); }},
        statements_(std::move(statements)),
        habit_file_(file_system, options_.habits_file) {}
  ThreadedFollower(const ThreadedFollower&) = delete;
  ThreadedFollower& operator=(const ThreadedFollower&) = delete;
  ~ThreadedFollower() override { Stop(); }

  void Start() override {
    if (!options_.enabled) return;
    means_.notices.SetFollower([this] { Wake(); });
    thread_ = std::jthread([this] { Run(); });
  }

  void Stop() override {
    means_.notices.SetFollower(nullptr);
    stop_.request_stop();
    thread_ = {};
  }

  void Observe(std::span<const RootPtr> roots, std::span<const format::FileChunks> needs,
               mirror::Purpose purpose) override {
    if (!options_.enabled) return;
    for (const RootPtr& root : roots) {
      Note note = NoteOf(means_.mirror, root, needs, purpose);
      const MutexLock lock(mutex_);
      if (note.reads.empty() || noted_chunks_ >= kNotedChunksMax) continue;
      for (const ChunksRead& read : note.reads) noted_chunks_ += read.chunks.size() + 1;
      notes_.push_back(std::move(note));
      WakeLocked();
    }
  }

  void Forget(const std::string& table) override {
    const MutexLock lock(mutex_);
    std::erase_if(notes_, [&](const Note& note) { return note.root->table == table; });
    to_forget_.insert(table);
    WakeLocked();
  }

  Result<std::string> Follow(Statement statement, uint64_t all_sql_bytes_max) override {
    if (!options_.enabled) {
      return Fail(Code::kInvalid, Reason::kFollowingOff,
                  "this host has `follow = false`; remove that setting and restart it");
    }
    if (statement.name.size() > kStatementNameBytesMax || statement.tables.empty()) {
      return Fail(Code::kInvalid, Reason::kBadRequest,
                  "what is followed must read a table, and its name may have {} bytes",
                  kStatementNameBytesMax);
    }
    const MutexLock one_change(change_mutex_);
    std::vector<Statement> statements = Statements();
    const auto same = std::ranges::find_if(statements, [&](const Statement& other) {
      return other.user == statement.user &&
             (statement.name.empty() ? other.sql == statement.sql : other.name == statement.name);
    });
    if (same != statements.end()) {
      statement.name = same->name;
      statements.erase(same);
    }
    for (int number = 1; statement.name.empty(); ++number) {
      const std::string name = std::to_string(number);
      if (std::ranges::count(statements, name, &Statement::name) == 0) statement.name = name;
    }
    if (statements.size() == kStatementsMax) {
      return Fail(Code::kInvalid, Reason::kTooManyFollows,
                  "this host follows {} queries already; `lacuna unfollow` some", kStatementsMax);
    }
    statements.push_back(statement);
    uint64_t bytes = 0;
    for (const Statement& each : statements) bytes += each.sql.size();
    if (bytes > all_sql_bytes_max) {
      return Fail(Code::kInvalid, Reason::kTooManyFollows,
                  "this host may follow {} of SQL, and that would make it {}; shorten it, `lacuna "
                  "unfollow` some, or raise memory_limit",
                  FormatSize(all_sql_bytes_max), FormatSize(bytes));
    }
    LACUNA_TRY(Replace(std::move(statements)));
    return statement.name;
  }

  Result<Statement> Unfollow(const std::string& name, uint32_t user, bool anyones) override {
    const MutexLock one_change(change_mutex_);
    std::vector<Statement> statements = Statements();
    const auto named = [&](const Statement& of) { return of.name == name || of.sql == name; };
    auto found =
        std::ranges::find_if(statements, [&](auto& of) { return of.user == user && named(of); });
    if (found == statements.end() && anyones) found = std::ranges::find_if(statements, named);
    if (found == statements.end()) {
      return Fail(Code::kNotFound, Reason::kNoSuchFollow,
                  "nothing is followed as '{:.100}'; `lacuna status` lists the names",
                  Printable(name));
    }
    Statement gone = std::move(*found);
    statements.erase(found);
    LACUNA_TRY(Replace(std::move(statements)));
    return gone;
  }

  Status NoteTables(const Statement& statement, const std::vector<std::string>& tables) override {
    if (tables.empty() || std::ranges::is_permutation(tables, statement.tables)) return {};
    const MutexLock one_change(change_mutex_);
    std::vector<Statement> statements = Statements();
    const auto same = std::ranges::find(statements, statement);
    if (same == statements.end()) return {};
    same->tables = tables;
    return Replace(std::move(statements));
  }

  void RunStatementsAgain() override {
    const MutexLock lock(mutex_);
    run_again_ = true;
    WakeLocked();
  }

  Report report() const override {
    const MutexLock lock(mutex_);
    Report report{options_.enabled && (awake_ || working_), table_reports_, {}};
    for (const Statement& statement : statements_) {
      const auto problem = problems_.find(KeyOf(statement));
      report.statements.push_back({statement, problem == problems_.end() ? "" : problem->second});
    }
    return report;
  }

 private:
  struct Table {
    Table(const Means& means, const RootPtr& root) : follower(means, root) {}

    TableFollower follower;
    uint64_t fills = 0;
    // When `fetched` was last called.
    uint64_t told_version = 0;
    uint64_t told_bytes = 0;
    Deadline interest_ends = After(kInterest);
  };

  std::vector<Statement> Statements() const {
    const MutexLock lock(mutex_);
    return statements_;
  }

  Status Replace(std::vector<Statement> statements) {
    LACUNA_TRY(SaveStatements(file_system_, options_.statements_file, statements));
    const MutexLock lock(mutex_);
    statements_ = std::move(statements);
    problems_.clear();
    WakeLocked();
    return {};
  }

  void Wake() {
    const MutexLock lock(mutex_);
    WakeLocked();
  }

  void WakeLocked() LACUNA_REQUIRES(mutex_) {
    if (!std::exchange(awake_, true)) woken_.notify_one();
  }

  // The rest runs on the follower's thread.

  void Run() {
    ResumeAfterRestart();
    StatementRunner runner(means_.notices, options_.fetch, [this] { Wake(); });
    for (Deadline save_at = Deadline::max(); !stop_.stop_requested();) {
      const std::map<StatementKey, Status> ended = runner.TakeEnded();
      TakeNotes();
      Settle(ended);
      Deadline next = means_.notices.AdvancePacedHeads();
      const Deadline retry_at = StepStatements(runner);
      bool fetching = runner.busy();
      for (auto& [name, table] : tables_) {
        const Deadline step_at = table.follower.Step();
        next = std::min(next, step_at);
        if (step_at > Clock::now() && !table.follower.fetching()) TellIfFetched(name, table);
        fetching = fetching || table.follower.fetching();
      }
      std::erase_if(tables_, [&](const auto& entry) {
        return entry.second.interest_ends < Clock::now() && !IsStated(entry.first);
      });
      if (const Status saved = spread_list_.Save(); !saved.ok()) {
        spdlog::info("can't save the list of spread files: {}", saved.error().message);
      }
      PublishReports();
      if (Clock::now() >= save_at) {
        SaveHabits();
        save_at = Deadline::max();
      } else {
        save_at = std::min(save_at, After(kSaveDelay));
      }
      MutexLock lock(mutex_);
      working_ = next != Deadline::max() || fetching;
      next = std::min({next, retry_at, save_at, After(kInterest)});
      woken_.wait_until(lock, means_.stop, next, [&]() LACUNA_REQUIRES(mutex_) { return awake_; });
      awake_ = false;
      working_ = true;
    }
    SaveHabits();
    tables_.clear();  // which ends their fills
  }

  // What is spread is fetched before there is a version with it.
  void TellIfFetched(const std::string& name, Table& table) const {
    const uint64_t version = table.follower.root().number;
    const uint64_t bytes = table.follower.usefulness().fetched_bytes();
    if (std::exchange(table.told_version, version) == version) return;
    if (std::exchange(table.told_bytes, bytes) != bytes) options_.fetched(name);
  }

  void SaveHabits() {
    SavedHabits habits;
    for (const auto& [name, table] : tables_) {
      std::string saved = table.follower.SaveHabits();
      if (!saved.empty()) habits[name] = {table.follower.root().token().root, std::move(saved)};
    }
    habit_file_.Save(std::move(habits));
  }

  // Even with no habit, what is hot is on the disk, and a rewrite may come tonight.
  void ResumeAfterRestart() {
    const SavedHabits habits = habit_file_.Load();
    const Result<std::vector<mirror::TableUsage>> held = means_.mirror.Tables();
    for (const mirror::Head& floor : means_.mirror.floor().List()) {
      const std::chrono::microseconds age(WallMicros() - floor.released_unix_us);
      const RootPtr root = means_.mirror.GetRoot(floor.token.table, floor.token.root);
      if (!root || age > kInterest) continue;
      // A table that was only listed has a floor too.
      const std::optional<Digest>& files = root->tree.files;
      if (!habits.contains(root->table) && held.ok() &&
          std::ranges::count(*held, root->table, &mirror::TableUsage::table) == 0 && files &&
          !means_.mirror.GetPage(root->table, *files))
        continue;
      if (const auto saved = habits.find(root->table); saved != habits.end()) {
        const RootPtr reached = means_.mirror.GetRoot(root->table, saved->second.root);
        if (reached &&
            !TableOf(reached).follower.RestoreHabits(saved->second.predictor, After(-age))) {
          tables_.erase(root->table);
        }
      }
      Table& table = TableOf(root);
      table.fills = 1;
      means_.notices.Follow(root->table, After(kInterest - age));
    }
  }

  Table& TableOf(const RootPtr& root) {
    const auto known = tables_.find(root->table);
    if (known != tables_.end()) {
      // A query may still name a version of an earlier table of this name.
      const format::Root& followed = known->second.follower.root();
      const bool later = root->number > followed.number || root->uuid != followed.uuid;
      if (later && !format::SameTable(followed, *root)) tables_.erase(known);
    }
    return tables_.try_emplace(root->table, means_, root).first->second;
  }

  bool IsStated(const std::string& table) const {
    return std::ranges::any_of(running_, [&](const Statement& statement) {
      return std::ranges::count(statement.tables, table) > 0;
    });
  }

  void TakeNotes() {
    MutexLock lock(mutex_);
    const std::deque<Note> notes = std::exchange(notes_, {});
    const std::set<std::string> to_forget = std::exchange(to_forget_, {});
    noted_chunks_ = 0;
    lock.unlock();
    for (const std::string& name : to_forget) {
      tables_.erase(name);
      if (!IsStated(name)) means_.notices.Follow(name, Deadline());
    }
    for (const Note& note : notes) {
      Table& table = TableOf(note.root);
      if (note.stated) {
        for (const format::FileChunks& file : note.lacking) {
          stated_fetches_.push_back(table.follower.usefulness().Fetching(file));
        }
        table.follower.Observe(note.root, note.reads, Predictor::Trust::kStated);
        continue;
      }
      table.interest_ends = After(kInterest);
      if (++table.fills > 1 && !IsStated(note.root->table)) {
        means_.notices.Follow(note.root->table, table.interest_ends);
      }
      table.follower.Observe(note.root, note.reads, Predictor::Trust::kLearned);
    }
  }

  void AdoptStatements(StatementRunner& runner) {
    {
      const MutexLock lock(mutex_);
      if (!std::exchange(run_again_, false) && statements_ == running_) return;
    }
    for (const Statement& statement : std::exchange(running_, Statements())) {
      for (const std::string& name : statement.tables) {
        const auto table = tables_.find(name);
        const bool queried = table != tables_.end() && table->second.fills > 1;
        means_.notices.Follow(name, queried ? table->second.interest_ends : Deadline());
      }
    }
    for (auto& [name, table] : tables_) table.follower.ForgetStated();
    runner.Adopt(running_);
    for (const Statement& statement : running_) {
      for (const std::string& name : statement.tables) means_.notices.Follow(name, Deadline::max());
    }
  }

  Deadline StepStatements(StatementRunner& runner) {
    AdoptStatements(runner);
    for (const Statement& statement : running_) {
      // It has read no chunk of such a table, so no commit should wait for it.
      for (const std::string& name : statement.tables) {
        if (!tables_.contains(name)) means_.notices.ReportAllDone(name);
      }
    }
    return runner.Step();
  }

  // Call it once the notes of those runs have been taken.
  void Settle(const std::map<StatementKey, Status>& ended) {
    if (ended.empty()) return;
    const bool all_ok = std::ranges::all_of(ended, [](auto& entry) { return entry.second.ok(); });
    for (const format::FileChunks& file : std::exchange(stated_fetches_, {})) {
      const auto table = tables_.find(file.table);
      if (all_ok || table == tables_.end()) continue;
      table->second.follower.usefulness().Failed(Lacking(means_.mirror, file));
    }
    const MutexLock lock(mutex_);
    for (const auto& [key, status] : ended) {
      problems_[key] = status.ok() ? "" : status.error().message;
    }
  }

  void PublishReports() {
    std::vector<TableReport> reports;
    for (auto& [name, table] : tables_) {
      TableReport report = table.follower.Report();
      if (!report.columns.empty() || report.bytes_fetched > 0) reports.push_back(std::move(report));
    }
    const MutexLock lock(mutex_);
    table_reports_ = std::move(reports);
  }

  FileSystem& file_system_;
  const FollowerOptions options_;
  std::stop_source stop_;
  mirror::SpreadList spread_list_;  // Only for the follower's thread.
  const Means means_;

  Mutex change_mutex_;  // held while the statements are saved
  mutable Mutex mutex_;
  std::condition_variable_any woken_;
  bool awake_ LACUNA_GUARDED_BY(mutex_) = false;
  bool working_ LACUNA_GUARDED_BY(mutex_) = true;
  std::deque<Note> notes_ LACUNA_GUARDED_BY(mutex_);
  size_t noted_chunks_ LACUNA_GUARDED_BY(mutex_) = 0;
  std::set<std::string> to_forget_ LACUNA_GUARDED_BY(mutex_);
  std::vector<Statement> statements_ LACUNA_GUARDED_BY(mutex_);
  bool run_again_ LACUNA_GUARDED_BY(mutex_) = false;
  std::map<StatementKey, std::string> problems_ LACUNA_GUARDED_BY(mutex_);
  std::vector<TableReport> table_reports_ LACUNA_GUARDED_BY(mutex_);

  // Only for the follower's thread.
  std::map<std::string, Table> tables_;
  std::vector<format::FileChunks> stated_fetches_;  // since a run last ended
  std::vector<Statement> running_;
  HabitFile habit_file_;
  std::jthread thread_;
};

}  // namespace

Result<std::unique_ptr<Follower>> Follower::Open(FileSystem& file_system, mirror::Mirror& mirror,
                                                 fill::Filler& filler, Notices& notices,
                                                 stream::Inbox& inbox, FollowerOptions options) {
  Result<std::vector<Statement>> statements = LoadStatements(file_system, options.statements_file);
  if (!statements.ok() && statements.error().code == Code::kCorrupt) {
    spdlog::warn("{}", statements.error().message);
    statements = std::vector<Statement>();
  }
  LACUNA_TRY(statements);
  return std::make_unique<ThreadedFollower>(file_system, mirror, filler, notices, inbox,
                                            std::move(options), *std::move(statements));
}

}  // namespace lacuna::host::follow
