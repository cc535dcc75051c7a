#pragma once

#include "http/multipart.h"
#include "lab/banks/bank_context.h"

namespace relaymesh::lab {

/// Plays the receiving bank for one channel: reads the inbox in order, compares every byte, and collects.
class Collector {
 public:
  Collector(const BankContext& context, const Channel& channel);

  /// Calls back once it has read this far. At the end of the trace it first looks for more, which would be duplicates.
  void finish(uint64_t through_seq, Task done);
  /// Adds what it has seen so far.
  void write_to(Record& record) const;

 private:
  [[nodiscard]] bool at_end_of_trace() const { return next_seq_ > batches_.size(); }
  void read_next();
  Status take_piece(const io::HttpResponse& head, ByteView piece);
  Status begin_batch(const io::HttpHeaders& headers);
  Status compare(ByteView piece);
  Status end_batch();
  void on_answer(const Result<io::HttpResponse>& answer);
  void collect();

  BankContext context_;
  Channel channel_;
  const std::vector<BatchIndex>& batches_ = context_.workload.by_channel.at(channel_);
  std::string inbox_;
  std::vector<Reading> readings_;
  uint64_t next_seq_ = 1;
  std::string chain_;
  /// The number and chain of the last batch that was there to read.
  std::pair<uint64_t, std::string> read_;
  uint64_t through_seq_ = 0;
  Task on_finished_;
  /// Only the last question counts.
  uint64_t questions_ = 0;
  /// The gateway has said that it lacks the next entry, though asked after the last receipt.
  bool denied_ = false;

  /// Of the answer that is coming in, and its present batch.
  std::optional<io::MultipartReader> parts_;
  std::string batch_chain_;
  Reading reading_;
  std::optional<Payload> expected_;
  uint64_t read_bytes_ = 0;

  Timer read_timer_;
  Timer collect_timer_;
};

}  // namespace relaymesh::lab
