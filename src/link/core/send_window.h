#pragma once

#include <deque>
#include <map>
#include <queue>

#include "link/core/packet.h"
#include "wire/link.h"

namespace relaymesh::io {

/// The outgoing stream from its first unacknowledged byte: what is in flight, what waits, and what was lost.
/// Frames are held as they were given, and cut into datagrams only as those leave.
class SendWindow {
 public:
  /// New bytes that left in one call.
  struct Train {
    Range range;
    Instant sent;
    uint64_t total_ip_bytes = 0;  ///< All that the link had sent by the end of it.
  };
  struct Repair {
    Range range;
    bool lost_before = false;  ///< An earlier repair of these bytes was lost too.
  };

  void push(wire::Frame frame);
  /// Adds views of the range, which is at or after `whole()`.
  void gather(Range range, std::vector<ByteView>& views) const;

  [[nodiscard]] uint64_t whole() const { return whole_; }
  /// The receiver knows of all before this, and will ask for what it lacks.
  [[nodiscard]] uint64_t seen() const { return seen_; }
  [[nodiscard]] uint64_t next() const { return next_; }
  [[nodiscard]] uint64_t unsent_bytes() const { return end_ - next_; }
  /// Of what is not yet whole, how much the receiver has asked for.
  [[nodiscard]] uint64_t asked_bytes() const { return asked_bytes_; }
  /// Each costs memory, however short it is.
  [[nodiscard]] size_t frames() const { return pieces_.size(); }
  /// When the first byte that is not yet `seen()` left.
  [[nodiscard]] std::optional<Instant> unseen_since() const;

  /// The train begins at `next()`.
  void note_sent(const Train& train);
  /// `whole <= newest <= next()`. Returns the train that `newest` lies in, if that is news.
  std::optional<Train> acknowledge(uint64_t whole, uint64_t newest);

  /// Queues what the holes cover, but for what is queued already or was sent again after `overdue`. Its work is
  /// bounded. Returns whether any had not been asked for before.
  bool request(std::span<const Range> holes, Instant overdue);
  /// The earliest bytes to send again.
  [[nodiscard]] std::optional<Repair> next_repair() const;
  /// They have left, up to `end`.
  void note_repaired(uint64_t end, Instant now);

 private:
  /// A frame, after its length.
  struct Piece {
    [[nodiscard]] std::array<ByteView, 3> parts() const {
      return {ByteView(length).first(length_bytes), head, body.view()};
    }

    uint64_t end = 0;
    std::array<uint8_t, 4> length{};
    uint8_t length_bytes = 0;
    Bytes head;
    Buffer body;
  };
  struct Loss {
    uint64_t end = 0;
    std::optional<Instant> repaired;
    Instant first_repaired;
    bool queued = false;
  };
  using Losses = std::map<uint64_t, Loss>;

  /// Returns the second part.
  Losses::iterator split(Losses::iterator loss, uint64_t at);
  void drop_stale_repairs();

  std::deque<Piece> pieces_;
  std::deque<Train> unseen_;
  Losses losses_;  ///< Disjoint, by where they begin.
  /// The ends of the queued losses. The lowest is never stale.
  std::priority_queue<uint64_t, std::vector<uint64_t>, std::greater<>> queue_;
  uint64_t asked_bytes_ = 0;
  uint64_t whole_ = 0;
  uint64_t seen_ = 0;
  uint64_t next_ = 0;
  uint64_t end_ = 0;
};

}  // namespace relaymesh::io
