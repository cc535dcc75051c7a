#pragma once

#include "lab/bank_context.h"
#include "lab/layout.h"

namespace relaymesh::lab {

/// The clients of this host's gateways, on threads of their own. They play the trace by the board's clock.
class Banks {
 public:
  static Result<std::unique_ptr<Banks>> start(const Workload& workload, const Layout& layout, const Board& board,
                                              PayloadKind payload);
  ~Banks();

  [[nodiscard]] bool all_acknowledged() const { return progress_.acknowledged == to_submit_; }
  [[nodiscard]] bool all_read() const { return progress_.read >= to_read_; }
  [[nodiscard]] uint64_t read_count() const { return progress_.read; }

  /// Gives up on what is pending, and adds what the senders saw.
  void stop_submitting(Record& record);
  /// Looks for more in each inbox that has been read to the end of the trace.
  void read_the_rest();
  [[nodiscard]] bool rest_read() const { return reading_the_rest_ == 0; }
  void stop_reading(Record& record);

 private:
  struct Desk;
  Banks();
  Status open(Desk& desk, const Berth& gateway, size_t connections, const Workload& workload, const Board& board,
              PayloadKind payload);
  void close(bool sending, Record& record);

  Progress progress_;
  uint64_t to_submit_ = 0;
  uint64_t to_read_ = 0;
  std::atomic<size_t> reading_the_rest_ = 0;
  std::vector<std::unique_ptr<io::LoopThread>> threads_;
  std::vector<Desk> desks_;
};

}  // namespace relaymesh::lab
