#pragma once

#include "gateway/workers.h"
#include "node/audit/request_lines.h"

namespace relaymesh::gateway {

/// Makes the audit log's lines for the requests that come straight to one worker, and passes each turn's to the control
/// loop. It is made and destroyed while the workers' threads do not run.
class WorkerAudit {
 public:
  /// `add` runs on the control loop.
  WorkerAudit(Workers& workers, io::EventLoop& loop, std::function<void(std::vector<node::AuditLine>&)> add)
      : workers_(workers), loop_(loop), add_(std::move(add)) {}
  WorkerAudit(const WorkerAudit&) = delete;
  WorkerAudit& operator=(const WorkerAudit&) = delete;
  ~WorkerAudit() { add_(gathered_); }

  node::RequestLines& lines() { return lines_; }

 private:
  void gather(node::AuditLine line) {
    gathered_.push_back(std::move(line));
    if (gathered_.size() > 1) return;
    loop_.at_end_of_turn(lifetime_.guard(
        [this] { workers_.tell_control([this, lines = std::exchange(gathered_, {})]() mutable { add_(lines); }); }));
  }

  Workers& workers_;
  io::EventLoop& loop_;
  const std::function<void(std::vector<node::AuditLine>&)> add_;
  std::vector<node::AuditLine> gathered_;
  node::RequestLines lines_{loop_, [this](node::AuditLine line) { gather(std::move(line)); }};
  Lifetime lifetime_;
};

}  // namespace relaymesh::gateway
