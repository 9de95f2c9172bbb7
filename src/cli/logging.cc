#include "cli/logging.h"

#include <poll.h>
#include <spdlog/cfg/env.h>
#include <spdlog/pattern_formatter.h>
#include <spdlog/sinks/base_sink-inl.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <climits>
#include <format>
#include <nlohmann/json.hpp>

#include "base/mutex.h"

namespace lacuna::cli {
namespace {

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
  static constexpr int kPatienceMilliseconds = 200;

  bool Write(const spdlog::details::log_msg& entry) {
    spdlog::memory_buf_t line;
    if (in_line_) line.push_back('\n');
    formatter_->format(entry, line);
    for (std::string_view rest(line.data(), line.size()); !rest.empty();) {
      pollfd log{.fd = STDERR_FILENO, .events = POLLOUT};
      const int ready = ::poll(&log, 1, dropped_ > 0 ? 0 : kPatienceMilliseconds);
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

}  // namespace lacuna::cli
