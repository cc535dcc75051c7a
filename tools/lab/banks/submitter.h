#pragma once

#include <set>

#include "lab/banks/bank_context.h"
#include "lab/judging/receipts.h"

namespace relaymesh::lab {

/// The connections on which one bank's sessions may wait for receipts, beyond one each.
struct WaitingRoom {
  size_t places = 0;
  size_t taken = 0;
};

/// Plays the sending bank for one session. Each batch goes out when it is due, whatever is pending, and names its
/// predecessor in `After`, so the order of submission is the trace's. After a failure it retries the oldest
/// batch alone, and sends the rest once that is accepted.
///
/// A submission waits for its receipt if there is room. Otherwise it returns once accepted, and the receipt is fetched
/// later.
class Submitter {
 public:
  Submitter(const BankContext& context, SessionIndex session, size_t most_calls, WaitingRoom& room,
            ReceiptChecker checker);

  /// Adds what it has seen so far.
  void write_to(Record& record) const;

 private:
  void pump();
  void put(size_t place, Duration wait);
  [[nodiscard]] bool may_wait() const;
  void call(size_t place, Duration wait, io::HttpCall call);
  void on_answer(size_t place, double asked_ms, const Result<io::HttpResponse>& answer);
  void on_receipt(size_t place, std::string_view body);

  BankContext context_;
  SessionIndex session_;
  std::string outbox_;
  size_t most_calls_;
  WaitingRoom& room_;
  ReceiptChecker checker_;
  std::vector<Submission> submissions_;
  std::vector<Refusal> refusals_;
  size_t due_ = 0;
  std::set<size_t> to_put_;
  std::set<size_t> to_await_;
  size_t calls_ = 0;
  size_t waiting_calls_ = 0;
  bool failing_ = false;
  int logged_status_ = 200;
  std::optional<size_t> on_trial_;
  Instant retry_at_;
  Timer timer_;
};

}  // namespace relaymesh::lab
