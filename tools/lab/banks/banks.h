#pragma once

#include "lab/banks/bank_context.h"
#include "lab/layout.h"

namespace relaymesh::lab {

/// The clients of this host's gateways, on threads of their own. They play the trace by the board's clock.
class Banks {
 public:
  static Result<std::unique_ptr<Banks>> start(const Script& script, const Layout& layout);
  ~Banks();

  [[nodiscard]] bool all_acknowledged() const { return progress_.acknowledged == to_submit_; }
  [[nodiscard]] uint64_t read_count() const { return progress_.read; }

  /// Gives up on what is pending, and adds what the senders saw.
  void stop_submitting(Record& record);
  /// Has each inbox read as far as the record has receipts, or to the end if its sender is on another host.
  void finish_reading(const Workload& workload, const Record& record);
  [[nodiscard]] bool finished_reading() const { return unfinished_inboxes_ == 0; }
  void stop_reading(Record& record);

 private:
  struct Duty;
  struct Desk;
  Banks();
  /// Deals one side's channels to as many desks as it takes for each to have about `desk_bytes` of work at most.
  void add_desks(NodeId bank, bool sending, std::vector<Duty> duties, double desk_bytes);
  Status open(Desk& desk, const Layout& layout, size_t connections, const Script& script);
  void close(bool sending, Record& record);

  Progress progress_;
  uint64_t to_submit_ = 0;
  std::atomic<size_t> unfinished_inboxes_ = 0;
  std::vector<std::unique_ptr<io::LoopThread>> threads_;
  std::vector<Desk> desks_;
};

}  // namespace relaymesh::lab
