#pragma once

#include "gateway/control.h"
#include "node/audit/audit_log.h"

namespace relaymesh::gateway {

/// Copies every accepted batch and every collection from the stores to the audit log. The stores are synced and the log
/// is not, so after a crash or a change of owner it goes on from the log's marks. A group's members share theirs.
class BatchAudit {
 public:
  BatchAudit(Control& control, node::AuditLog& log);

  void look_soon() { timer_.set_within(node::AuditLog::kWriteDelay); }
  void join(Group& group);

 private:
  struct Followed {
    custody::Extent extent;
    /// The log's mark, as of when it was last known to be of this store's batches.
    node::AuditMark checked;
    /// Alive while a page is being read.
    std::weak_ptr<char> reading;
  };

  struct Page;

  void look();
  void catch_up();
  void follow(const custody::Extent& extent);
  void renumber(const std::string& path, Followed& followed, uint64_t through);
  void read_page(const std::string& path, Followed& followed);
  void copy_page(const std::string& path, node::AuditMark from, const Page& page);
  void share_marks();
  void take_marks(ByteView message);

  Control& control_;
  const Gateway& gateway_ = control_.front();
  node::AuditLog& log_;
  bool log_is_new_;
  /// By the path that names the outbox or inbox.
  std::map<std::string, Followed, std::less<>> followed_;
  /// Alive while the workers are asked what has changed.
  std::weak_ptr<char> looking_;
  Timer timer_;
  Timer share_timer_;
  Lifetime lifetime_;
};

}  // namespace relaymesh::gateway
