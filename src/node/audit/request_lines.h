#pragma once

#include <deque>

#include "node/audit/audit_log.h"
#include "node/gate.h"

namespace relaymesh::node {

/// Writes the audit log's lines for the requests that one loop handles.
class RequestLines {
 public:
  RequestLines(Runtime& runtime, std::function<void(AuditLine)> add) : runtime_(runtime), add_(std::move(add)) {}

  /// Gives an admitted request a line when it is answered, and one before that if it is slow and may change something.
  /// With no action it has none.
  void follow(io::HttpExchange& exchange, std::shared_ptr<const Admission> admission, std::string_view action);
  /// Gives that earlier line to all that were admitted by then.
  void record_unanswered(Instant admitted_by);
  /// With no status, the line says that the request has begun.
  void record(const io::HttpRequest& request, const Admission& admission, std::string_view action,
              std::optional<int> status);

 private:
  /// A request that takes longer has a line before its answer, so that after a crash the log still says whose it was.
  static constexpr Duration kSlowAnswer = 250ms;

  struct Errand {
    const io::HttpRequest& request;
    std::shared_ptr<const Admission> admission;
    std::string_view action;
    bool is_answered = false;
  };

  Runtime& runtime_;
  std::function<void(AuditLine)> add_;
  /// Those that may change something, with when each was admitted.
  std::deque<std::pair<Instant, std::weak_ptr<Errand>>> unrecorded_;
  Timer unanswered_timer_{runtime_, [this] { record_unanswered(runtime_.now() - kSlowAnswer); }};
  Lifetime lifetime_;
};

}  // namespace relaymesh::node
