#pragma once

#include "group/replication/copy.h"
#include "group/replication/fill.h"

namespace relaymesh::group {

/// Keeps one other member's copy up with the owner's. A copy that cannot go on from the log is made afresh: the files
/// are read a part at a time, and each part is shipped at its place among the operations. A member that has
/// an old copy is first sent each part's digest in the same way, and then only the parts that it lacks.
class Feed {
 public:
  struct Start {
    /// Where that member's copy can go on from. Without it, the log must be level with the recorder.
    std::optional<Place> from;
    bool is_serving = false;
    std::optional<Term> closed_since;  ///< As in `Shipment`.
  };

  Feed(MemberContext& context, const Topic& topic, Copy& source, std::shared_ptr<Recorder> recorder, MemberId to,
       const Start& start, Task on_part_read);
  Feed(const Feed&) = delete;
  Feed& operator=(const Feed&) = delete;
  ~Feed() { end_fill(); }

  /// Ships what the window allows of the operations before `end`. A copy that is being filled may get later ones.
  void pump(Position end, Position keep_from, Adoption wanted, bool source_is_in_doubt);
  /// Whether the operations before `end` can wait to share a shipment with later ones.
  [[nodiscard]] bool can_wait(Position end, Adoption wanted) const;
  /// Ships the briefing if it has changed.
  void brief();
  /// Shows the member whether it has missed anything, or asks again what it has applied and has room for.
  void nudge();
  void on_applied(const Applied& applied);

  [[nodiscard]] uint64_t id() const { return id_; }
  [[nodiscard]] const Applied& applied() const { return applied_; }
  [[nodiscard]] bool awaits_adoption() const { return awaits_adoption_; }
  /// The member has yet to say what need not be compared.
  [[nodiscard]] bool awaits_settled() const { return awaits_settled_; }
  /// True once, when a mending has found which parts differ.
  bool has_just_compared() {
    return applied_.is_mending && fill_.has_only_parts_left() && !std::exchange(has_compared_, true);
  }
  [[nodiscard]] const store::SegmentLengths& skipped() const { return fill_.skipped(); }
  /// The copy is whole, and no further behind than its window.
  [[nodiscard]] bool is_ready() const;
  /// It is ready, and has made up what it missed, or as much of that as it can while the store goes on writing.
  [[nodiscard]] bool has_closed_in() const { return has_closed_in_ && is_ready(); }
  /// The member is at work on a whole shipment of operations, or more.
  [[nodiscard]] bool is_loaded() const;
  /// The length of the operations that the member has yet to apply.
  [[nodiscard]] uint64_t lag() const;
  /// Of the member's disk, once it has applied them.
  [[nodiscard]] uint64_t free_bytes() const;
  /// For how long shipments have waited with no progress.
  [[nodiscard]] Duration stalled_for() const;
  [[nodiscard]] Duration filling_for() const { return awaits_adoption_ ? context_.now() - began_ : Duration(); }

 private:
  struct Reading {
    Fill::Read read;
    Recorder::Part part;
    std::optional<DigestComparison> comparison;
  };

  /// The member's way to where the log ended as it set out.
  struct Lap {
    Position end = 0;
    Instant began;
    Duration last_took = Duration::max();
  };

  void review_lap();
  void ship(Shipment shipment);
  void read(const Fill::Read& next);
  void ship_reading();
  void end_fill();
  [[nodiscard]] uint64_t unapplied_bytes() const;

  MemberContext& context_;
  const Topic& topic_;
  Copy& source_;
  std::shared_ptr<Recorder> recorder_;
  MemberId to_;
  Task on_part_read_;
  uint64_t id_;
  Position shipped_;
  uint64_t serial_ = 0;
  std::deque<uint64_t> unapplied_;  ///< The bytes of each shipment that waits.
  Applied applied_;
  Bytes briefing_;  ///< As last shipped.
  Instant began_ = context_.now();
  Instant progressed_;
  Instant last_shipped_;
  /// Of the last shipment with operations. A nudge must not put off those that wait.
  Instant last_carried_;
  std::optional<Lap> lap_;  ///< From its adoption on.
  bool has_closed_in_ = false;

  Fill fill_;
  std::shared_ptr<Reading> reading_;  ///< Until its place among the operations comes.
  DiskQueue reads_;
  bool awaits_adoption_;
  bool has_compared_ = false;
  bool awaits_settled_;
  /// The stamp that the copy was last told to take, which is none for a follower's.
  std::optional<Term> stamp_;
};

}  // namespace relaymesh::group
