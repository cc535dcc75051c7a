#pragma once

#include "custody/context.h"
#include "custody/messages.h"
#include "protocol/channel.h"

namespace relaymesh::custody {

/// Writes an outbox's batches to one channel, as fast as it has room. Reading and compressing run ahead, side by
/// side, off the runtime's thread.
class StreamWriter {
 public:
  /// Carries on from where the receiver is.
  StreamWriter(Context& context, const Book& book, protocol::SendChannel& channel, const Progress& receiver,
               OutboxStats& stats);

  /// Batches through `seq` are synced, and may be sent.
  void allow(uint64_t seq);
  void pump();

 private:
  /// Records, and perhaps one chunk after them.
  struct Part {
    Writer records;
    std::optional<store::Extent> extent;
    /// Empty until it is read from the disk.
    store::Pieces chunk;
  };
  /// What is prepared in one go. It belongs to its job while there is one.
  struct Load {
    std::vector<Part> parts;
    store::Pieces stream;
    uint64_t saved_bytes = 0;
    Status status;

    void prepare(store::Disk& disk, bool compress);
  };
  struct Slot {
    std::shared_ptr<Load> load = std::make_shared<Load>();
    /// Keeps the chunks on the disk until they are read.
    std::vector<store::PayloadPtr> payloads;
    uint64_t bytes = 0;
    bool ready = false;
  };

  [[nodiscard]] bool has_more() const;
  void start_slot();
  Part next_part();
  Record next_record();
  void write_slot(const Slot& slot);
  [[nodiscard]] uint64_t bytes_to_come() const;

  Context& context_;
  const Book& book_;
  protocol::SendChannel& channel_;
  OutboxStats& stats_;

  uint64_t allowed_ = 0;
  /// The last batch that has been begun.
  uint64_t seq_;
  std::optional<uint64_t> collected_to_restore_;
  std::string previous_id_;
  /// Null between batches.
  store::PayloadPtr payload_;
  size_t next_chunk_ = 0;

  std::deque<Slot> slots_;
  uint64_t slot_bytes_ = 0;
  Lifetime lifetime_;
};

}  // namespace relaymesh::custody
