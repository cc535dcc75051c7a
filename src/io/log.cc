#include "io/log.h"

#include <poll.h>
#include <spdlog/details/null_mutex.h>
#include <spdlog/logger.h>
#include <spdlog/sinks/base_sink.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <map>
#include <mutex>

#include "base/token_bucket.h"

namespace relaymesh::io {
namespace {

constexpr double kBurstLines = 50;
constexpr size_t kMaxValueBytes = 1000;

/// Quoted and escaped unless it is one plain word, so that no value can forge a field or a line.
std::string field_text(std::string_view value) {
  value = value.substr(0, kMaxValueBytes);
  const auto plain = [](char c) { return c > ' ' && c < 0x7f && c != '"' && c != '=' && c != '\\'; };
  if (!value.empty() && std::ranges::all_of(value, plain)) return std::string(value);
  return fmt::format("{:?}", value);
}

/// Writes what fits now, and returns how much that was. A file is taken to have room.
size_t write_without_waiting(std::string_view text) {
  iovec vector{const_cast<char*>(text.data()), text.size()};
  struct stat kind {};
  const bool may_fill = fstat(STDERR_FILENO, &kind) == 0 && !S_ISREG(kind.st_mode);
  // The descriptor's own flags are shared with other processes, so they stay as they are.
  ssize_t written = pwritev2(STDERR_FILENO, &vector, 1, -1, may_fill ? RWF_NOWAIT : 0);
  if (written < 0 && errno != EAGAIN && errno != EPIPE) {
    // Terminals do not take that flag, nor do pipes before Linux 6.4.
    pollfd room{.fd = STDERR_FILENO, .events = POLLOUT};
    if (poll(&room, 1, 0) == 1) written = write(STDERR_FILENO, text.data(), std::min<size_t>(text.size(), PIPE_BUF));
  }
  return std::max<ssize_t>(written, 0);
}

/// Standard error, for a process that must outlive its reader: a line that finds no room is lost.
class ImpatientSink final : public spdlog::sinks::base_sink<spdlog::details::null_mutex> {
 public:
  ImpatientSink() { std::signal(SIGPIPE, SIG_IGN); }

  uint64_t lost_lines = 0;

 private:
  void sink_it_(const spdlog::details::log_msg& message) override {
    if (!rest_of_line_.empty()) rest_of_line_.erase(0, write_without_waiting(rest_of_line_));
    spdlog::memory_buf_t line;
    formatter_->format(message, line);
    const size_t written = rest_of_line_.empty() ? write_without_waiting({line.data(), line.size()}) : 0;
    lost_lines = written == 0 ? lost_lines + 1 : 0;
    if (written > 0) rest_of_line_.assign(line.data() + written, line.size() - written);
  }
  void flush_() override {}

  std::string rest_of_line_;
};

class Log {
 public:
  Log() { logger_.set_pattern("time=%Y-%m-%dT%H:%M:%S.%eZ level=%l %v", spdlog::pattern_time_type::utc); }

  void write(spdlog::level::level_enum level, std::string_view name, LogFields fields) {
    const std::lock_guard lock(mutex_);
    Event& event = events_[std::string(name)];
    if (!event.limit.take(std::chrono::time_point_cast<Duration>(std::chrono::steady_clock::now()))) {
      ++event.left_out;
      return;
    }
    std::string line = fmt::format("event={}", name);
    for (const LogField& field : fields) line += fmt::format(" {}={}", field.key, field_text(field.value));
    if (event.left_out > 0) line += fmt::format(" left_out={}", std::exchange(event.left_out, 0));
    if (sink_->lost_lines > 0) line += fmt::format(" lost_lines={}", sink_->lost_lines);
    logger_.log(level, "{}", line);
  }

 private:
  struct Event {
    TokenBucket limit{1, kBurstLines};
    uint64_t left_out = 0;
  };

  std::mutex mutex_;
  std::shared_ptr<ImpatientSink> sink_ = std::make_shared<ImpatientSink>();
  spdlog::logger logger_{"relaymesh", sink_};
  std::map<std::string, Event> events_;
};

Log& the_log() {
  static Log log;
  return log;
}

}  // namespace

void log_info(std::string_view event, LogFields fields) { the_log().write(spdlog::level::info, event, fields); }
void log_warning(std::string_view event, LogFields fields) { the_log().write(spdlog::level::warn, event, fields); }
void log_error(std::string_view event, LogFields fields) { the_log().write(spdlog::level::err, event, fields); }

}  // namespace relaymesh::io
