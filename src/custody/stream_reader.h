#pragma once

#include "custody/intake.h"
#include "custody/messages.h"
#include "protocol/channel.h"

namespace relaymesh::custody {

/// Reads one channel's stream, and puts its batches' bytes in the store. It takes bytes only as fast as they can
/// be stored, which holds the sender back.
class StreamReader {
 public:
  struct Arrival {
    Record record;
    // For a BatchRecord.
    crypto::Digest sha256{};
    store::PayloadPtr payload;
  };

  /// `deliver` gets each whole record in order, and says whether it makes sense.
  StreamReader(Context& context, Book& book, protocol::ReceiveChannel& channel, InboxStats& stats,
               std::function<bool(Arrival)> deliver);

  void add(Buffer bytes);
  /// Carries on, if there is room again.
  void advance();

 private:
  struct Pending {
    Record record;
    std::unique_ptr<Reservation> room;
    std::unique_ptr<Intake> intake;
  };

  [[nodiscard]] bool may_read();
  /// Each returns whether it got anywhere.
  bool read_record();
  bool read_chunk_header();
  bool read_chunk();

  /// Parses the front of the stream, where the longest sound input is `most_bytes`. Nothing is dropped.
  /// Returns the bytes used, or zero if more must come or the stream is refused.
  size_t peek(size_t most_bytes, const std::function<void(Reader&)>& parse);
  Buffer take(size_t most_bytes);
  void drop(size_t bytes);
  void deliver_whole();
  void refuse_stream();

  Context& context_;
  Book& book_;
  protocol::ReceiveChannel& channel_;
  InboxStats& stats_;
  std::function<bool(Arrival)> deliver_;

  std::deque<Buffer> unread_;
  size_t consumed_bytes_ = 0;
  std::string previous_id_;
  std::deque<Pending> pending_;

  // Of the last pending batch.
  uint64_t batch_bytes_left_ = 0;
  size_t chunk_bytes_ = 0;
  /// As it is on the stream.
  size_t chunk_bytes_left_ = 0;
  std::optional<store::Pieces> frame_;

  bool awaits_store_ = false;
  bool refused_ = false;
  Lifetime lifetime_;
};

}  // namespace relaymesh::custody
