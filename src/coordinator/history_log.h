#pragma once

#include <filesystem>

#include "coordinator/overview.h"
#include "ledger/days.h"

// A file for each day, with a JSON array on each line. docs/operators/coordinator.md has the format.

namespace relaymesh::coordinator {

/// Appends each change of a node's, a member's, a link's, a session's or the map's state. What it cannot write is a
/// gap.
class HistoryLog {
 public:
  static constexpr size_t kMostDayBytes = 32 * 1024 * 1024;
  static constexpr size_t kMostBytes = 8 * kMostDayBytes;

  HistoryLog(Runtime& runtime, std::filesystem::path folder) : runtime_(runtime), folder_(std::move(folder)) {}

  /// Call it every few seconds, since a time with no line counts as unseen.
  void note(const Overview& overview);

  /// A job that reads those days, in order. It blocks.
  [[nodiscard]] std::function<Result<std::string>()> reader(node::Day first, node::Day last) const;

 private:
  /// What the file says so far. It leaves out all that is well.
  struct Written {
    node::Day day;
    crypto::Digest map_root{};
    std::map<NodeId, std::string_view> nodes;
    /// The members and links that are down or failing, by kind and name.
    std::set<std::pair<std::string_view, std::string>> parts;
    /// With whether each keeps batches waiting.
    std::map<Ends, std::pair<SessionCondition, bool>> sessions;
  };

  void note_nodes(const Overview& overview, int64_t time, std::string& lines);
  void note_parts(const Overview& overview, int64_t time, std::string& lines);
  void note_sessions(const Overview& overview, int64_t time, std::string& lines);

  Runtime& runtime_;
  std::filesystem::path folder_;
  /// Nothing if the next lines must begin afresh.
  std::optional<Written> written_;
  /// The links that fail their tests though both ends run, with since when.
  std::map<Ends, Instant> failing_since_;
  Costs spent_;
  int64_t last_time_ = 0;
  Instant last_look_ = runtime_.now();
  Instant woke_ = Instant::min();
  bool is_writing_ = false;
  bool has_failed_ = false;
  Lifetime lifetime_;
};

}  // namespace relaymesh::coordinator
