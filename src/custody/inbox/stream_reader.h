#pragma once

#include "custody/inbox/tail.h"
#include "custody/intake.h"
#include "protocol/channel.h"

namespace relaymesh::custody {

/// Reads one channel's stream into a tail, and puts its batches' bytes in the store. It takes bytes only as fast as
/// they can be stored, which holds the sender back.
class StreamReader {
 public:
  /// `on_taken` follows each record that the tail took, or tells the fault after which nothing more is read.
  StreamReader(StoreContext& context, InboxBook& book, Tail& tail, protocol::ReceiveChannel& channel,
               std::function<void(const Status&)> on_taken);

  static uint64_t most_run_weight(const Options& options);

  void add(Buffer bytes);
  /// Carries on, if there is room again.
  void advance();
  /// Reads nothing more. The book keeps what has come of a large batch.
  void stop();
  /// Whether it waits for room.
  [[nodiscard]] bool full() const { return full_; }
  [[nodiscard]] bool full_of_names() const { return full_ && lacks_names_; }
  /// As `disk_shortfall`, if it waits for that with nothing to collect. Otherwise zero.
  [[nodiscard]] uint64_t shortfall() const;
  /// Of the batch that it is within, which has room for all of them. Zero between batches.
  [[nodiscard]] uint64_t admitted_bytes() const { return batch_bytes_left_ > 0 ? batch_bytes_ : 0; }

 private:
  struct Pending {
    ArrivedRecord arrival;
    std::unique_ptr<Intake> intake;
    /// For a returned batch that is wanted.
    std::shared_ptr<Reservation> spool_room;
  };

  [[nodiscard]] bool may_read();
  /// For want of bytes. A group hears how large a batch has to wait with nothing to collect.
  void set_full(bool is_full);
  /// Each returns whether it got anywhere.
  bool read_record();
  bool begin_batch(const BatchRecord& batch, Pending& pending);
  void begin_returned(const ReturnedRecord& returned, Pending& pending);
  bool read_chunk_header();
  bool read_chunk();
  bool take_frame(store::Pieces frame, Intake& intake);

  /// Parses the front of the stream, where the longest sound input is `most_bytes`. Nothing is dropped.
  /// Returns the bytes used, or zero if more must come or the stream is refused.
  size_t peek(size_t most_bytes, const std::function<void(Reader&)>& parse);
  Buffer take(size_t most_bytes);
  void drop(size_t bytes);
  void deliver_whole();
  /// Gives the book the next batch's stored chunks, if there are so many new ones.
  void save_part(size_t least_new_chunks);
  /// Returns false.
  bool refuse_stream(const Status& fault);

  StoreContext& context_;
  InboxBook& book_;
  Tail& tail_;
  protocol::ReceiveChannel& channel_;
  std::function<void(const Status&)> on_taken_;

  std::deque<Buffer> unread_;
  size_t consumed_bytes_ = 0;
  /// Of the unread ones: the start of a record counts as consumed, or the sender's window could hold back its rest.
  size_t consumed_ahead_bytes_ = 0;
  RecordCodec codec_;
  Buffer dictionary_;
  /// Raised once a sender is reported to have used more.
  Compression accepted_ = context_.options.accepted_compression.of(book_.key().with);
  std::deque<Pending> pending_;
  uint64_t run_weight_ = 0;

  // Of the last pending batch.
  uint64_t batch_bytes_ = 0;
  uint64_t batch_bytes_left_ = 0;
  size_t chunk_bytes_ = 0;
  /// As it is on the stream.
  size_t chunk_bytes_left_ = 0;
  std::optional<store::Pieces> frame_;

  bool has_read_a_batch_ = false;
  bool awaits_store_ = false;
  bool full_ = false;
  bool lacks_names_ = false;
  bool stopped_ = false;
  Lifetime lifetime_;
};

}  // namespace relaymesh::custody
