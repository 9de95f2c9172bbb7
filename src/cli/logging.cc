#include "cli/logging.h"

#include <poll.h>
#include <spdlog/cfg/env.h>
#include <spdlog/pattern_formatter.h>
#include <spdlog/sinks/base_sink-inl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cerrno>
#include <climits>
#include <condition_variable>
#include <csignal>
#include <format>
#include <nlohmann/json.hpp>
#include <system_error>
#include <thread>

#include "base/mutex.h"

namespace lacuna::cli {
namespace {

constexpr std::chrono::milliseconds kPatience(200);

class QuotedMessage final : public spdlog::custom_flag_formatter {
 public:
  void format(const spdlog::details::log_msg& entry, const std::tm& /*time*/,
              spdlog::memory_buf_t& line) override {
    const nlohmann::json message = std::string(entry.payload.begin(), entry.payload.end());
    line.append(message.dump(-1, ' ', true, nlohmann::json::error_handler_t::replace));
  }
  std::unique_ptr<custom_flag_formatter> clone() const override {
    return std::make_unique<QuotedMessage>();
  }
};

// `poll` calls a file ready even while its disk hangs, so only another thread can wait for it.
// Thread-safe. It must never be destroyed, since its thread may be in a write that does not return.
class FileWriter {
 public:
  // Waits briefly until the line is written, so that it is in the log before whatever follows it.
  // Returns false if too much is waiting for the disk.
  bool Write(std::string_view line) {
    MutexLock lock(mutex_);
    if (waiting_.size() > kWaitingBytesMax) return false;
    const bool is_behind = !waiting_.empty();
    waiting_ += line;
    changed_.notify_all();
    const auto is_written = [&]() LACUNA_REQUIRES(mutex_) { return waiting_.empty(); };
    if (!is_behind) changed_.wait_for(lock.native(), kPatience, is_written);
    return true;
  }

  [[noreturn]] void Run() {
    MutexLock lock(mutex_);
    while (true) {
      changed_.wait(lock.native(), [&]() LACUNA_REQUIRES(mutex_) { return !waiting_.empty(); });
      const std::string lines = waiting_;
      lock.unlock();
      const ssize_t written = ::write(STDERR_FILENO, lines.data(), lines.size());
      // As on a full disk. The lines wait for room, as they would for a disk that hangs.
      if (written <= 0) std::this_thread::sleep_for(kPatience);
      lock.lock();
      if (written > 0) waiting_.erase(0, written);
      changed_.notify_all();
    }
  }

 private:
  static constexpr size_t kWaitingBytesMax = 1 << 20;

  Mutex mutex_;
  std::condition_variable changed_;
  std::string waiting_ LACUNA_GUARDED_BY(mutex_);
};

std::atomic<FileWriter*> file_writer = nullptr;

// A reader of the log that has stopped must not stop the program. Lines are then dropped, and
// counted.
class ImpatientSink final : public spdlog::sinks::base_sink<Mutex> {
 protected:
  void sink_it_(const spdlog::details::log_msg& entry) override {
    if (dropped_ > 0) {
      const std::string count = std::format("the log was not being read; lines lost: {}", dropped_);
      if (Write({entry.logger_name, spdlog::level::warn, count})) dropped_ = 0;
    }
    if (dropped_ > 0 || !Write(entry)) ++dropped_;
  }
  void flush_() override {}

 private:
  bool Write(const spdlog::details::log_msg& entry) {
    spdlog::memory_buf_t line;
    if (in_line_) line.push_back('\n');
    formatter_->format(entry, line);
    if (FileWriter* writer = file_writer) return writer->Write({line.data(), line.size()});
    for (std::string_view rest(line.data(), line.size()); !rest.empty();) {
      pollfd log{.fd = STDERR_FILENO, .events = POLLOUT};
      const int ready = ::poll(&log, 1, dropped_ > 0 ? 0 : static_cast<int>(kPatience.count()));
      // A pipe that is ready takes this much without blocking.
      const size_t size = std::min<size_t>(rest.size(), PIPE_BUF);
      const ssize_t written = ready > 0 ? ::write(STDERR_FILENO, rest.data(), size) : ready;
      if (written < 0 && errno == EINTR) continue;
      if (written <= 0) return false;
      rest.remove_prefix(written);
      in_line_ = !rest.empty();
    }
    return true;
  }

  uint64_t dropped_ = 0;
  bool in_line_ = false;
};

}  // namespace

void StartLogging() {
  auto formatter = std::make_unique<spdlog::pattern_formatter>(spdlog::pattern_time_type::utc);
  formatter->add_flag<QuotedMessage>('*').set_pattern(
      R"({"time":"%Y-%m-%dT%H:%M:%S.%fZ","level":"%l","message":%*})");
  spdlog::set_default_logger(spdlog::create<ImpatientSink>("lacuna"));
  spdlog::set_formatter(std::move(formatter));
  spdlog::cfg::load_env_levels("LACUNA_LOG");
}

void WriteLogFileInBackground() {
  struct stat log{};
  if (::fstat(STDERR_FILENO, &log) != 0 || !S_ISREG(log.st_mode)) return;
  // The thread inherits this mask, and so takes no signal that the daemon waits for.
  sigset_t all;
  sigset_t usual;
  sigfillset(&all);
  pthread_sigmask(SIG_SETMASK, &all, &usual);
  try {
    auto writer = std::make_unique<FileWriter>();
    std::thread(&FileWriter::Run, writer.get()).detach();
    file_writer = writer.release();
  } catch (const std::system_error& error) {
    spdlog::debug("the log has no thread of its own: {}", error.what());
  }
  pthread_sigmask(SIG_SETMASK, &usual, nullptr);
}

}  // namespace lacuna::cli
