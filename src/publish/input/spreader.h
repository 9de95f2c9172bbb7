// Tells the origins of each staged file, so that followers can start on it before the commit.
#pragma once

#include <condition_variable>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <stop_token>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/executor.h"
#include "base/hash.h"
#include "base/mutex.h"
#include "format/footer.h"
#include "net/tier.h"
#include "publish/input/input_files.h"
#include "publish/input/staged_file.h"

namespace lacuna::net {
class NoticeLink;
}  // namespace lacuna::net

namespace lacuna::publish {

// The names of the first local file of each schema, and of those whose footers can't be read.
std::set<std::string> FirstOfEachSchema(std::span<const InputFile> inputs, size_t jobs);

// Thread-safe. It works in the background, and no failure of its own fails the publish.
class Spreader {
 public:
  struct Options {
    // What the commit will remove, so that hosts can tell a rewrite of their rows from new ones.
    std::vector<Digest> replaces;
    bool replaces_all = false;
    // Hosts hear of no file until the files of these names have passed their checks.
    std::set<std::string> doubtful;
    // Whether a file is new to the table. After an error, hosts hear of no more. It is called from
    // several threads.
    std::function<Result<bool>(const StagedFile&)> check;
    Duration hold{};  // See Hold().
  };

  // The leaves to upload first.
  struct Front {
    std::vector<uint32_t> leaves;
    bool suffices = false;  // Followers want nothing else.
  };
  enum class Part : uint8_t { kFront, kWanted, kUnwanted };

  Spreader(net::Tier& tier, std::string table, Options options);
  Spreader(const Spreader&) = delete;
  Spreader& operator=(const Spreader&) = delete;
  // Ends the spread, after the commit or instead of it. It waits only briefly for the origins.
  ~Spreader();

  // Checks the file, and says whether to Add() it.
  bool Admit(const StagedFile& file);
  // For an input that has turned out to need no upload.
  void PassOver(const std::string& name);
  Front ChooseFront(const format::Footer& footer);
  // Files that upload side by side all arrive at the end, when it is too late to spread them. So
  // what followers want waits for a turn, which lasts until the result is destroyed, and fronts go
  // before all else.
  std::shared_ptr<void> AwaitUploadTurn(Part part, uint64_t bytes, uint64_t total_bytes);
  // The file is on the origins, or with `leaves` its front is.
  void Add(const format::FileEntry& file, std::vector<uint32_t> leaves = {});
  // Waits, for as long as Options::hold, until the followers have what they want of the files.
  // Returns how many still don't.
  uint64_t Hold();
  // Hosts erase what they have fetched unless this or LeaveOpen() is called.
  void Committed(uint64_t version);
  // Another command will commit, so the spread lasts until the table's next commit, or an hour.
  void LeaveOpen();

 private:
  struct State;

  // The one part of the state that is thread-safe by itself.
  net::NoticeLink& link() const LACUNA_UNCHECKED;
  void AnnounceLocked() LACUNA_REQUIRES(mutex_);
  void Run(const std::stop_token& stop);
  void Tell(const net::Address& origin, size_t place, const std::stop_token& stop);

  const std::function<Result<bool>(const StagedFile&)> check_;
  const Duration hold_;
  const Deadline heard_by_;  // of what the followers want
  Mutex mutex_;
  std::condition_variable_any changed_;
  const std::unique_ptr<State> state_ LACUNA_PT_GUARDED_BY(mutex_);
  std::optional<BackgroundJob> job_;
};

}  // namespace lacuna::publish
