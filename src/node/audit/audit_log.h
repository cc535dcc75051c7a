#pragma once

#include "base/runtime.h"
#include "node/audit/audit_files.h"

namespace relaymesh::node {

/// What every line has, besides its time and the map's version. One that no request caused has no token, client, status
/// or method.
struct AuditEvent {
  std::string_view token;
  std::string_view client;
  std::string_view action;
  std::string_view outcome = "done";
  int status = 0;
  std::string_view method;
  std::string_view path;
  std::string_view detail;
  /// Moves the mark of `path`.
  std::optional<uint64_t> through;
  uint64_t fingerprint = 0;
  /// More members of the line, as JSON, each after a comma.
  std::string_view more;
};

/// An event as text, but for what the log knows: its time and the map's version. Any thread can make one.
struct AuditLine {
  explicit AuditLine(const AuditEvent& event);

  /// With room for the time, and then the members that come before the version.
  std::string text;
  std::string rest;
};

/// Appends it in quotes.
void append_json_text(std::string& out, std::string_view text);

/// Chains, signs and writes lines a moment later and off the loop, and syncs them some seconds after that. A disk that
/// stalls or is full never holds up a request. It costs lines, which are counted, and takes back their marks, so that
/// whoever follows a mark adds those again.
class AuditLog {
 public:
  static constexpr Duration kWriteDelay = 100ms;
  static constexpr Duration kSyncDelay = 10s;

  /// Blocks to read the end of the log.
  AuditLog(Runtime& runtime, const AuditSettings& settings, AuditAuthor author, uint64_t map_version);
  AuditLog(const AuditLog&) = delete;
  AuditLog& operator=(const AuditLog&) = delete;
  /// Writes and syncs what is left.
  ~AuditLog();

  void set_author(AuditAuthor author, uint64_t map_version);
  void add(const AuditEvent& event);
  /// For one that moves no mark.
  void add(AuditLine line);
  /// For a rare change, which must not outlive its line. Runs the task once all lines are synced, or after 2 s.
  void when_synced(Task task);
  void sync_soon() {
    when_synced([] {});
  }

  /// With the lines that are not written yet.
  [[nodiscard]] std::optional<AuditMark> mark(std::string_view path) const;
  /// Moves it with no line, since another log has those.
  void set_mark(std::string_view path, AuditMark next);
  /// The task runs a moment after each write that fails, for a subject that nothing else looks at again.
  void on_marks_taken_back(Task task) { add_again_ = std::move(task); }
  [[nodiscard]] const AuditMarks& synced_marks() const { return synced_marks_; }
  /// Whether lines that can wait should.
  [[nodiscard]] bool is_behind() const;
  [[nodiscard]] uint64_t written_lines() const { return written_lines_; }
  [[nodiscard]] uint64_t lost_lines() const { return lost_lines_; }

 private:
  struct Round;

  [[nodiscard]] AuditEntry entry_of(AuditLine line) const;
  void append(AuditEntry entry);
  std::shared_ptr<Round> next_round();
  void flush();
  void stop_waiting();
  void drop_marked_lines();
  void on_flushed(Round& round);

  Runtime& runtime_;
  /// Null if nothing is logged. While a round is under way, it is that round's alone.
  std::shared_ptr<AuditFiles> files_;
  std::shared_ptr<const AuditAuthor> author_;
  uint64_t map_version_;
  std::vector<AuditEntry> unwritten_;
  size_t unwritten_bytes_ = 0;
  std::vector<Task> awaiting_sync_;
  std::shared_ptr<Round> round_;
  std::vector<Task> awaiting_round_;
  AuditMarks marks_;
  AuditMarks synced_marks_;
  Instant retry_at_;
  uint64_t written_lines_ = 0;
  uint64_t lost_lines_ = 0;
  /// Of those, how many a later line has told of.
  uint64_t admitted_losses_ = 0;
  Task add_again_ = [] {};
  Timer retry_timer_{runtime_, [this] { author_->is_known ? add_again_() : retry_timer_.set_after(kWriteDelay); }};
  Timer write_timer_{runtime_, [this] { flush(); }};
  Timer sync_timer_{runtime_, [this] { sync_soon(); }};
  Timer patience_timer_{runtime_, [this] { stop_waiting(); }};
  Lifetime lifetime_;
};

}  // namespace relaymesh::node
