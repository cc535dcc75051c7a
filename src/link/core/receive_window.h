#pragma once

#include <map>

#include "link/core/frame_cutter.h"
#include "link/core/packet.h"
#include "link/core/round_trip.h"
#include "wire/link.h"

namespace relaymesh::io {

/// Puts the incoming stream in order, keeps its frames until they are taken, and decides when to ask for each hole. Its
/// memory is bounded by a multiple of `window_bytes`, whatever the sender does.
class ReceiveWindow {
 public:
  explicit ReceiveWindow(uint64_t window_bytes, size_t most_frame_bytes = wire::kMaxFrameBytes)
      : window_bytes_(window_bytes), cutter_(most_frame_bytes) {}

  [[nodiscard]] uint64_t whole() const { return holes_.empty() ? newest_ : holes_.begin()->first; }
  [[nodiscard]] uint64_t newest() const { return newest_; }
  /// About how much of what is whole waits to be taken.
  [[nodiscard]] uint64_t backlog_bytes() const { return std::min(whole(), whole() - cut_ + cutter_.waiting_bytes()); }
  [[nodiscard]] bool malformed() const { return cutter_.malformed(); }
  /// How much more must come before a frame can be whole. Nothing if there is a hole, since a repair may be enough.
  [[nodiscard]] size_t awaited_bytes() const { return holes_.empty() ? cutter_.missing_bytes() : 0; }

  /// Whether any of these bytes are missing, and there is room for them.
  [[nodiscard]] bool wants(Range range) const;
  /// Where wanted bytes can be written with no later copy, or empty. It goes on for as many of the stream's next bytes
  /// as are wanted and can join them. Junk there does no harm.
  [[nodiscard]] MutableBytes room_for(Range range);
  /// Takes wanted bytes, from `bytes` or, if that is empty, from that room.
  void add(Range range, const Buffer& bytes, bool is_repair, Instant now);
  /// The next frame. Empty if none is whole.
  Buffer take_frame();
  /// The sender has sent this much.
  void expect(uint64_t end, Instant now);

  /// No later than the time at which a hole should next be asked for.
  [[nodiscard]] Instant ask_at() const { return holes_.empty() ? Instant::max() : ask_at_; }
  /// The holes to ask for now, if each is given so much longer.
  std::vector<Range> ask(Instant now, const RoundTrip& round_trip, Duration grace = {});

 private:
  struct Hole {
    uint64_t end = 0;
    Instant since;
    Instant due;
    uint32_t asked = 0;
  };

  /// Nothing past this is taken.
  [[nodiscard]] uint64_t limit() const;
  void add_in_place(Range range);
  void note_late(Duration by, Instant now);
  void fill_holes(Range range, const Buffer& bytes, bool is_repair, Instant now);
  /// The part was missing, and lies within `range`, which the bytes are of.
  void keep(Range part, Range range, const Buffer& bytes);
  [[nodiscard]] bool may_cut(uint64_t begin) const;
  void cut_early();

  uint64_t window_bytes_;
  uint64_t cut_ = 0;  ///< The cutter has had all before this.
  uint64_t newest_ = 0;
  // Together these cover all from `cut_` to `newest_`, by where each begins.
  std::map<uint64_t, Hole> holes_;
  std::map<uint64_t, Buffer> early_;
  Buffer slab_;
  size_t slab_used_ = 0;
  /// How late a datagram has been seen to come, and when one last came nearly so late.
  Duration reordering_{};
  Instant reordered_at_;
  Instant ask_at_ = Instant::max();
  uint64_t last_hole_ = 0;  ///< Where the newest began.
  FrameCutter cutter_;
};

}  // namespace relaymesh::io
