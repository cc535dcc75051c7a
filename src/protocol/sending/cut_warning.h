#pragma once

#include "protocol/sending/outbound.h"

namespace relaymesh::protocol {

/// Either bank may see that too many of its own relays are out, sooner than any test can. That stops sending, but only
/// until the tests have had time to bear it out. They may never, and the session would then neither send nor refuse.
class CutWarning {
 public:
  void on_ack(const wire::Ack& ack, Instant now) {
    from_peer_until_ = ack.cut_off ? now + wire::kCutOffFor : Instant();
  }

  /// Asked whenever there is something to send.
  bool holds(const Outbound& session) {
    const Instant now = session.context.now();
    const Services& services = session.services;
    if (!services.options.replanning || (now >= from_peer_until_ && !services.uplinks.cut_off(session.book->session())))
      return false;
    if (session.book->falls_short() && outlasted_version_ == services.outlook.version()) return false;
    if (now > last_held_ + kApart) first_held_ = now;
    last_held_ = now;
    if (now < first_held_ + kLongestHold) return true;
    outlasted_version_ = services.outlook.version();
    return false;
  }

 private:
  static constexpr Duration kLongestHold = 5s;
  static constexpr Duration kApart = 1s;

  Instant from_peer_until_;
  Instant first_held_;
  Instant last_held_;
  /// The outlook's, when a warning last ran out. Tests have judged those failures, so they hold no more batches.
  std::optional<uint64_t> outlasted_version_;
};

}  // namespace relaymesh::protocol
