#pragma once

#include "custody/history/forgotten_names.h"
#include "custody/messages.h"

namespace relaymesh::custody {

/// So many batches in a row with no bytes to send back, such as stopped ones, do not end a recall.
inline constexpr uint64_t kMostSkippedInRecall = 1024;

/// Gives a sender that lost its disk its names and bytes back. A small question draws a large answer, which this bank
/// reads from its disk and sends within its share of the links. So answers are paced, each peer
/// has one in hand at a time, and in an hour it can draw only a few times what it has here.
class Answerer {
 public:
  using Wanted = std::variant<NamesQuestion, BytesQuestion, SmallBatchesQuestion, StopsQuestion>;

  /// Batches through `durable` are synced.
  Answerer(StoreContext& context, const InboxBook& book, const uint64_t& durable);

  /// A question that finds too many waiting is dropped. Its asker repeats it.
  void ask(const Wanted& wanted, std::function<void(Bytes)> answer);
  void take_recall(const Recall& recall);
  [[nodiscard]] bool has_recall() const { return recall_.last > 0; }
  /// The one that is to send them back, or null.
  [[nodiscard]] StreamWriter* returner() const;
  /// Drops every question.
  void clear();

  struct Returned {
    ReturnedRecord record;
    store::PayloadPtr payload;
  };
  /// The latest recalled batch before `seq`, if the peer may draw more now.
  std::optional<Returned> take_recalled(uint64_t seq);

 private:
  struct Asked {
    Wanted wanted;
    std::function<void(Bytes)> answer;
  };
  struct Chunk {
    store::Extent extent;
    /// Empty until it is read.
    Buffer bytes;
  };

  void start_next();
  void answer_names(NamesQuestion question);
  void answer_stops(const StopsQuestion& question);
  void answer_piece(const BytesQuestion& question);
  void answer_small_batches(const SmallBatchesQuestion& question);
  /// Null unless the batch is synced, and its bytes can be found.
  [[nodiscard]] EntryPtr with_bytes(uint64_t seq) const;
  /// Leaves the chunks in `chunks_`.
  void read(std::vector<Chunk> chunks, Task done);
  void finish(Bytes answer);
  [[nodiscard]] bool is_overdrawn() const;
  /// With their properties.
  uint64_t bytes_of_names();
  void charge(uint64_t bytes);

  StoreContext& context_;
  const InboxBook& book_;
  const uint64_t& durable_;
  ForgottenNames forgotten_;

  /// The first is in hand.
  std::deque<Asked> queue_;
  /// Keeps the chunks on the disk while they are read.
  std::vector<store::PayloadPtr> being_read_;
  /// The last that were read, since a chunk has several pieces.
  std::vector<Chunk> chunks_;
  /// When all that the peer has drawn will have been paid for.
  Instant paid_at_;
  /// Of the slices that hold the names between these two numbers.
  uint64_t slice_bytes_ = 0;
  std::pair<uint64_t, uint64_t> measured_slices_;
  std::atomic<Instant> next_answer_at_;
  Recall recall_;
  Bytes ready_;
  Timer start_timer_;
  Timer send_timer_;
  Lifetime lifetime_;
};

}  // namespace relaymesh::custody
