#include "base/deference.h"

#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <ctime>
#include <filesystem>
#include <format>
#include <fstream>
#include <string>
#include <thread>
#include <utility>

#include "base/executor.h"
#include "base/parallel.h"

namespace lacuna {
namespace {

using namespace std::chrono_literals;

constexpr Duration kLookInterval = 50ms;
// Bulk work starves if it has less than the first part of the cores, though it waits for the second
// part of one.
constexpr double kFedShare = 0.6;
constexpr double kHungryShare = 0.5;
// Each trial on a busy machine costs bulk work up to three looks, so trials come ever more seldom.
constexpr Duration kPauseMin = 250ms;
constexpr Duration kPauseMax = 16s;
constexpr Duration kSectionsRecentFor = 250ms;

bool SetPolicy(pid_t thread, int policy) {
  const sched_param none{};
  return ::sched_setscheduler(thread, policy, &none) == 0;
}

// Capabilities, limits and system call filters all have a say, so a thread tries it.
bool CanLeaveIdlePriority() {
  if (::sched_getscheduler(0) != SCHED_OTHER || ::access("/proc/self/schedstat", R_OK) != 0)
    return false;
  bool can = false;
  try {
    std::jthread([&] { can = SetPolicy(0, SCHED_IDLE) && SetPolicy(0, SCHED_OTHER); }).join();
  } catch (const std::system_error& /*no_thread*/) {
    return false;
  }
  return can;
}

std::vector<pid_t> ThreadsOf(pid_t process) {
  std::vector<pid_t> threads;
  std::error_code gone;
  for (std::filesystem::directory_iterator entry(std::format("/proc/{}/task", process), gone), end;
       !gone && entry != end; entry.increment(gone)) {
    threads.push_back(std::stoi(entry->path().filename()));
  }
  return threads;
}

// A new thread has the priority of the one that started it, so this goes on until it finds none.
void SetPolicyOfProcess(pid_t process, int policy) {
  for (bool changed = true; std::exchange(changed, false);) {
    for (const pid_t thread : ThreadsOf(process)) {
      if (::sched_getscheduler(thread) != policy && SetPolicy(thread, policy)) changed = true;
    }
  }
}

Duration ProcessorTimeOf(pid_t process) {
  clockid_t clock{};
  timespec time{};
  if (::clock_getcpuclockid(process, &clock) != 0 || ::clock_gettime(clock, &time) != 0) return {};
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

bool IsRunnable(pid_t thread) {
  std::string line;
  std::getline(std::ifstream(std::format("/proc/{0}/task/{0}/stat", thread)), line);
  return line.substr(line.rfind(')') + 1).starts_with(" R");
}

template <typename Times>
Times TimesOf(pid_t thread) {
  int64_t ran = 0;
  int64_t waited = 0;
  std::ifstream(std::format("/proc/{0}/task/{0}/schedstat", thread)) >> ran >> waited;
  return {std::chrono::nanoseconds(ran), std::chrono::nanoseconds(waited)};
}

pid_t OwnThread() {
  thread_local const pid_t thread = ::gettid();
  return thread;
}

}  // namespace

void Starvation::Note(const Look& look, Deadline now) {
  const double span = Seconds(look.span);
  const bool starves = Seconds(look.waited) >= kHungryShare * span &&
                       Seconds(look.ran) < kFedShare * static_cast<double>(cores_) * span;
  // Threads also wait when they have just woken on the same core, so one look is not enough.
  if (!std::exchange(starved_, starves) || !starves) return;
  starved_ = false;
  const bool is_again = now < resumes_at_ + (2 * kPauseMin);
  pause_ = is_again ? std::clamp(2 * pause_, kPauseMin, kPauseMax) : kPauseMin;
  resumes_at_ = now + pause_;
}

Deference::Deference() : cores_(CoreCount()), starvation_(cores_) {}

Deference& Deference::OfProcess() {
  static auto* const deference = new Deference;  // NOLINT(*-owning-memory): threads outlive main()
  return *deference;
}

void Deference::DeferUntil(Deadline end) {
  static const bool possible = CanLeaveIdlePriority();
  if (!possible) return;
  const MutexLock lock(mutex_);
  end_ = std::max(end_, end);
  if (!std::exchange(watched_, true)) RunInBackground([this] { Watch(); });
}

void Deference::SetBulkProcesses(std::vector<pid_t> processes) {
  const MutexLock lock(mutex_);
  if (std::exchange(bulk_processes_, std::move(processes)) != bulk_processes_) ApplyLocked();
}

bool Deference::has_bulk_sections() const {
  return Clock::now() - kSectionsRecentFor < section_began_.load();
}

bool Deference::Enter() {
  section_began_ = Clock::now();
  const size_t sections = ++sections_;
  if (!deferring_) return false;
  const MutexLock lock(mutex_);
  // One core that is free, or has only idle work, is enough.
  if (!deferring_ || (idle_processes_.empty() && sections < cores_)) return false;
  idle_threads_.insert(OwnThread());
  if (!watched_threads_.contains(OwnThread()))
    watched_threads_[OwnThread()] = TimesOf<Times>(OwnThread());
  return true;
}

void Deference::Leave() {
  const MutexLock lock(mutex_);
  idle_threads_.erase(OwnThread());
}

void Deference::Watch() {
  MutexLock lock(mutex_);
  // A section that began just as deference ended may still have to be given its priority back.
  while (Clock::now() < end_ || !idle_threads_.empty()) {
    const Starvation::Look look = LookLocked();
    const Deadline now = Clock::now();
    if (deferring_) starvation_.Note(look, now);
    deferring_ = now < end_ && starvation_.MayDefer(now);
    ApplyLocked();
    lock.unlock();
    std::this_thread::sleep_for(kLookInterval);
    lock.lock();
  }
  watched_ = deferring_ = false;
  ApplyLocked();
}

Starvation::Look Deference::LookLocked() {
  const Deadline now = Clock::now();
  Starvation::Look look{.span = now - std::exchange(looked_at_, now)};
  for (const auto& [process, before] : process_times_)
    look.ran += std::max(Duration(), ProcessorTimeOf(process) - before);
  for (const auto& [thread, before] : watched_threads_) {
    const auto times = TimesOf<Times>(thread);
    // The kernel counts a wait only once it has ended.
    const bool still_waits = times.ran == before.ran && IsRunnable(thread);
    look.waited += still_waits ? look.span : std::max(Duration(), times.waited - before.waited);
  }
  process_times_ = {{::getpid(), ProcessorTimeOf(::getpid())}};
  watched_threads_.clear();
  for (const pid_t thread : idle_threads_) watched_threads_[thread] = TimesOf<Times>(thread);
  return look;
}

void Deference::ApplyLocked() {
  const std::vector<pid_t> before =
      std::exchange(idle_processes_, deferring_ ? bulk_processes_ : std::vector<pid_t>());
  for (const pid_t process : before) {
    if (std::ranges::count(idle_processes_, process) == 0) SetPolicyOfProcess(process, SCHED_OTHER);
  }
  for (const pid_t process : idle_processes_) {
    if (std::ranges::count(before, process) == 0) SetPolicyOfProcess(process, SCHED_IDLE);
    if (!process_times_.try_emplace(process, ProcessorTimeOf(process)).second) continue;
    for (const pid_t thread : ThreadsOf(process)) watched_threads_[thread] = TimesOf<Times>(thread);
  }
  if (deferring_) return;
  for (const pid_t thread : idle_threads_) SetPolicy(thread, SCHED_OTHER);
}

BulkSection::BulkSection(bool is_bulk) : is_bulk_(is_bulk) {
  is_idle_ = is_bulk && Deference::OfProcess().Enter();
  if (is_idle_) SetPolicy(0, SCHED_IDLE);
}

BulkSection::~BulkSection() {
  if (is_bulk_) --Deference::OfProcess().sections_;
  if (!is_idle_) return;
  SetPolicy(0, SCHED_OTHER);
  Deference::OfProcess().Leave();
}

}  // namespace lacuna
