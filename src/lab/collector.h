#pragma once

#include "lab/bank_context.h"

namespace relaymesh::lab {

/// Plays the receiving bank for one session: reads the inbox in order, compares every byte, and collects.
class Collector {
 public:
  Collector(const BankContext& context, SessionIndex session);

  [[nodiscard]] bool at_end_of_trace() const { return next_seq_ > context_.workload.by_session[session_].size(); }
  /// From the end of the trace, reads on for as long as the inbox has more, which would be duplicates.
  void read_the_rest(Task done);
  /// Adds what it has seen so far.
  void write_to(Record& record) const { append(record.readings, readings_); }

 private:
  void read_next();
  void compare(const io::HttpResponse& head, ByteView piece);
  void on_answer(const Result<io::HttpResponse>& answer);
  void collect();

  BankContext context_;
  SessionIndex session_;
  std::string inbox_;
  std::vector<Reading> readings_;
  uint64_t next_seq_ = 1;
  std::string chain_;
  Task on_rest_read_;

  /// Of the answer that is coming in.
  Reading reading_;
  std::optional<Payload> expected_;
  uint64_t read_bytes_ = 0;

  Timer read_timer_;
  Timer collect_timer_;
};

}  // namespace relaymesh::lab
