#include "io/log.h"

#include <spdlog/logger.h>
#include <spdlog/sinks/stdout_sinks.h>

#include <algorithm>
#include <map>
#include <mutex>

#include "protocol/hop/token_bucket.h"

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
    logger_.log(level, "{}", line);
  }

 private:
  struct Event {
    protocol::TokenBucket limit{1, kBurstLines};
    uint64_t left_out = 0;
  };

  std::mutex mutex_;
  spdlog::logger logger_{"relaymesh", std::make_shared<spdlog::sinks::stderr_sink_st>()};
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
