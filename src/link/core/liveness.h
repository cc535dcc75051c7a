#pragma once

#include <algorithm>
#include <optional>
#include <string_view>

#include "base/time.h"

namespace relaymesh::io {

/// Decides when to ask whether the neighbour is there, and when to give it up. It is there only if it shows that it
/// hears this end, so a path that works one way is silent at both.
class Liveness {
 public:
  /// `keepalive` is how long the link may be idle, give or take a tick of the node's `phase`.
  Liveness(Duration keepalive, Duration phase, Instant now) : keepalive_(keepalive), phase_(phase), heard_(now) {}

  /// Something was sent whose answer is overdue at this time.
  void expect(Instant overdue);
  /// Answers that came after this may wait unread in this end's own socket.
  void set_read_until(Instant time) { read_until_ = time; }
  void on_heard(Instant now) { heard_ = now; }
  /// The neighbour has had something from this end. `overdue` is for what it has yet to answer, if anything.
  void on_answer(std::optional<Instant> overdue, Instant now);
  /// ICMP says that nothing listens. Anyone can say that, so it only shortens the wait for an answer.
  void on_refused(Duration timeout, Instant now);
  void on_ping(Duration timeout, Instant now);

  [[nodiscard]] Duration unread_for(Instant now) const { return now - std::min(now, read_until_); }
  [[nodiscard]] Instant ping_at() const;
  [[nodiscard]] Duration silent_for(Instant now) const;
  /// Whether the link's owner should look for another way.
  [[nodiscard]] bool silent(Instant now) const;
  [[nodiscard]] bool refused(Instant now) const;
  /// Why the link is lost, if it is. That is only ever just after `ping_at()`.
  [[nodiscard]] std::optional<std::string_view> verdict(Instant now) const;

 private:
  Duration keepalive_;
  Duration phase_;
  Instant heard_;
  Instant read_until_ = Instant::max();
  std::optional<Instant> overdue_;
  Instant next_ping_;
  int pings_ = 0;
  int refusals_ = 0;
  Instant refusals_believed_;
};

}  // namespace relaymesh::io
