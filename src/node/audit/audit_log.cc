#include "node/audit/audit_log.h"

#include <fmt/format.h>

#include <boost/algorithm/string/replace.hpp>
#include <boost/json.hpp>

#include <mutex>

#include "base/utc_text.h"
#include "io/log.h"

namespace relaymesh::node {
namespace {

constexpr size_t kMostUnwrittenBytes = 16 * 1024 * 1024;
constexpr std::string_view kBeforeTime = R"({"time":")";
constexpr size_t kUsualLineBytes = 220;
constexpr Duration kSyncPatience = 2s;
constexpr Duration kRetryDelay = 1s;

}  // namespace

/// One visit to the files. It runs once, on a worker, or else where the log is destroyed.
struct AuditLog::Round {
  std::shared_ptr<AuditFiles> files;
  std::shared_ptr<const AuditAuthor> author;
  std::vector<AuditEntry> entries;
  uint64_t admitted_losses = 0;
  bool syncs = false;
  Status written;
  Status synced;
  std::once_flag once;

  [[nodiscard]] bool is_in_chain() const { return written && author->is_known; }

  void run() {
    std::call_once(once, [this] {
      if (!entries.empty()) written = files->append(entries, *author);
      if (syncs) synced = files->sync(*author);
    });
  }
};

void append_json_text(std::string& out, std::string_view text) {
  if (std::ranges::all_of(text, [](char c) { return c >= ' ' && c <= '~' && c != '"' && c != '\\'; }))
    return out.append(1, '"').append(text).push_back('"');
  std::string quoted = boost::json::serialize(boost::json::string_view(text));
  boost::json::error_code error;
  std::ignore = boost::json::parse(quoted, error);
  if (error)
    std::ranges::replace_if(
        quoted, [](unsigned char c) { return c >= 0x80; }, '?');
  // Some readers end a line at these.
  boost::replace_all(quoted, "\u0085", "\\u0085");
  boost::replace_all(quoted, "\u2028", "\\u2028");
  boost::replace_all(quoted, "\u2029", "\\u2029");
  out += quoted;
}

AuditLine::AuditLine(const AuditEvent& event) {
  text.reserve(kUsualLineBytes + event.path.size() + event.detail.size() + event.more.size());
  text.append(kBeforeTime).append(sizeof(UtcText), '"').push_back('"');
  append_json_text(text.append(R"(,"token":)"), event.token);
  append_json_text(text.append(R"(,"client":)"), event.client);
  append_json_text(text.append(R"(,"action":)"), event.action);
  append_json_text(text.append(R"(,"outcome":)"), event.outcome);
  text.append(R"(,"status":)").append(fmt::format_int(event.status).c_str());
  append_json_text(text.append(R"(,"method":)"), event.method);
  append_json_text(text.append(R"(,"path":)"), event.path);
  append_json_text(text.append(R"(,"detail":)"), event.detail);
  text.append(R"(,"map_version":)");
  if (event.through) rest = fmt::format(R"(,"through":{})", *event.through);
  if (event.through && event.fingerprint != 0) rest += fmt::format(R"(,"fingerprint":{})", event.fingerprint);
  rest += event.more;
}

AuditLog::AuditLog(Runtime& runtime, const AuditSettings& settings, AuditAuthor author, uint64_t map_version)
    : runtime_(runtime), author_(std::make_shared<AuditAuthor>(std::move(author))), map_version_(map_version) {
  if (settings.file.empty()) return;
  files_ = std::make_shared<AuditFiles>(settings, *author_);
  marks_ = files_->head().marks;
  written_lines_ = files_->head().place.line;
  if (files_->lost_its_head()) add({.action = kLostHeadAction, .outcome = "in_doubt"});
}

AuditLog::~AuditLog() {
  if (!round_ && unwritten_.empty() && !sync_timer_.armed() && awaiting_sync_.empty()) return;
  if (round_) round_->run();
  if (round_ && !round_->is_in_chain()) drop_marked_lines();
  const std::shared_ptr<Round> last = next_round();
  last->syncs = true;
  last->run();
}

void AuditLog::set_author(AuditAuthor author, uint64_t map_version) {
  author_ = std::make_shared<AuditAuthor>(std::move(author));
  map_version_ = map_version;
}

AuditEntry AuditLog::entry_of(AuditLine line) const {
  std::ranges::copy(utc_text(runtime_.wall_time()), line.text.begin() + kBeforeTime.size());
  line.text.append(fmt::format_int(map_version_).c_str()).append(line.rest);
  return {std::move(line.text)};
}

void AuditLog::add(const AuditEvent& event) {
  if (!files_) return;
  if (!event.through) return add(AuditLine(event));
  AuditEntry entry = entry_of(AuditLine(event));
  entry.subject = event.path;
  marks_[entry.subject] = entry.mark = {*event.through, event.fingerprint};
  append(std::move(entry));
}

void AuditLog::add(AuditLine line) {
  if (!files_) return;
  unwritten_bytes_ > kMostUnwrittenBytes ? void(++lost_lines_) : append(entry_of(std::move(line)));
}

void AuditLog::append(AuditEntry entry) {
  unwritten_bytes_ += unwritten_.emplace_back(std::move(entry)).opening.size();
  write_timer_.set_within(unwritten_bytes_ < kMostUnwrittenBytes / 16 ? kWriteDelay : 0s);
}

void AuditLog::when_synced(Task task) {
  if (!files_) return task();
  const Task once = [waiting = std::make_shared<Task>(std::move(task))] {
    if (*waiting) std::exchange(*waiting, nullptr)();
  };
  awaiting_sync_.push_back(once);
  patience_timer_.set_within(kSyncPatience);
  write_timer_.set_within(0s);
}

void AuditLog::stop_waiting() {
  std::vector<Task> tasks = awaiting_round_;
  std::ranges::copy(awaiting_sync_, std::back_inserter(tasks));
  for (const Task& task : tasks) task();
}

std::optional<AuditMark> AuditLog::mark(std::string_view path) const {
  const auto found = marks_.find(path);
  return found != marks_.end() ? std::optional(found->second) : std::nullopt;
}

void AuditLog::set_mark(std::string_view path, AuditMark next) {
  if (is_behind() || mark(path) == next) return;
  marks_[unwritten_.emplace_back(AuditEntry{"", std::string(path), next}).subject] = next;
  unwritten_bytes_ += sizeof(AuditEntry) + path.size();
  write_timer_.set_within(kWriteDelay);
}

bool AuditLog::is_behind() const {
  return !files_ || !author_->is_known || unwritten_bytes_ > kMostUnwrittenBytes / 4 || runtime_.now() < retry_at_;
}

std::shared_ptr<AuditLog::Round> AuditLog::next_round() {
  auto round = std::make_shared<Round>();
  round->files = files_;
  round->author = author_;
  round->entries = std::exchange(unwritten_, {});
  unwritten_bytes_ = 0;
  round->admitted_losses = lost_lines_ - admitted_losses_;
  if (round->admitted_losses > 0) {
    round->entries.push_back(
        entry_of(AuditLine({.action = kLostLinesAction, .detail = std::to_string(round->admitted_losses)})));
  }
  round->syncs = !awaiting_sync_.empty();
  return round;
}

void AuditLog::flush() {
  if (round_) return;
  if (!awaiting_sync_.empty()) sync_timer_.cancel();
  round_ = next_round();
  awaiting_round_ = std::exchange(awaiting_sync_, {});
  runtime_.offload(
      Work::kDisk, [round = round_] { round->run(); },
      lifetime_.guard([this] { on_flushed(*std::exchange(round_, nullptr)); }));
}

/// They would follow a gap. Whoever follows the marks adds them all again.
void AuditLog::drop_marked_lines() {
  std::erase_if(unwritten_, [](const AuditEntry& entry) { return !entry.subject.empty(); });
  marks_ = files_->head().marks;
}

void AuditLog::on_flushed(Round& round) {
  written_lines_ = files_->head().place.line;
  if (round.written) {
    admitted_losses_ += round.admitted_losses;
  } else {
    lost_lines_ += std::ranges::count(round.entries, "", &AuditEntry::subject) - (round.admitted_losses > 0 ? 1 : 0);
    io::log_error("audit_lines_lost", {{"reason", round.written.error().message}});
  }
  if (!round.is_in_chain()) {
    drop_marked_lines();
    retry_at_ = runtime_.now() + kRetryDelay;
    retry_timer_.set_within(kRetryDelay);
  }
  if (round.syncs && round.synced) {
    synced_marks_ = files_->head().marks;
  } else {
    sync_timer_.set_within(kSyncDelay);
  }
  if (!unwritten_.empty() || !awaiting_sync_.empty()) write_timer_.set_within(write_timer_.armed() ? kWriteDelay : 0s);
  if (awaiting_sync_.empty()) patience_timer_.cancel();
  for (const Task& task : std::exchange(awaiting_round_, {})) task();
}

}  // namespace relaymesh::node
