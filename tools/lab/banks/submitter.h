#pragma once

#include <boost/json/fwd.hpp>
#include <map>
#include <set>

#include "lab/banks/bank_context.h"
#include "lab/judging/receipts.h"

namespace relaymesh::lab {

/// The connections on which one bank's sessions may wait for receipts, beyond one each.
struct WaitingRoom {
  size_t places = 0;
  size_t taken = 0;
};

/// Plays the sending bank for one channel. Each batch goes out when it is due, whatever is pending, and names its
/// predecessor in `After`, so the order of submission is the trace's. After a failure it retries the oldest
/// batch alone, and sends the rest once that is accepted.
///
/// While few are due and there is room, each waits for its receipt on its own connection. Otherwise all that are due
/// go in one request, which returns once they are accepted, and one more request waits for the session's receipts.
class Submitter {
 public:
  Submitter(const BankContext& context, const Channel& channel, size_t most_calls, WaitingRoom& room,
            ReceiptChecker checker);

  /// Adds what it has seen so far.
  void write_to(Record& record) const;

 private:
  using Places = std::vector<size_t>;

  void pump();
  /// The first that is due, and those behind it that fit in its request.
  Places take_due();
  void put(const Places& places, Duration wait);
  [[nodiscard]] io::HttpCall request_for(size_t place) const;
  [[nodiscard]] io::HttpCall request_for(const Places& places) const;
  [[nodiscard]] uint64_t bytes_at(size_t place) const {
    return context_.workload.batches[submissions_[place].batch].bytes;
  }
  [[nodiscard]] bool may_wait() const;
  void on_answer(const Places& places, double asked_ms, const Result<io::HttpResponse>& answer);
  void on_verdict(size_t place, int status, double asked_ms, const boost::json::value& verdict);
  void on_receipt(size_t place, std::string_view body);
  void await_receipts();
  void on_receipts(const Result<io::HttpResponse>& answer);

  BankContext context_;
  Channel channel_;
  std::string peer_;
  size_t most_calls_;
  WaitingRoom& room_;
  ReceiptChecker checker_;
  std::vector<Submission> submissions_;
  std::vector<Refusal> refusals_;
  size_t due_ = 0;
  std::set<size_t> to_put_;
  /// The places of those that were accepted, by their numbers.
  std::multimap<uint64_t, size_t> to_await_;
  bool awaits_receipts_ = false;
  size_t calls_ = 0;
  size_t waiting_calls_ = 0;
  bool failing_ = false;
  int logged_status_ = 200;
  std::optional<size_t> on_trial_;
  Instant retry_at_;
  Timer timer_;
};

}  // namespace relaymesh::lab
