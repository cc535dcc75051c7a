#pragma once

#include "protocol/sending/outbound.h"

namespace relaymesh::protocol {

/// An idle session has no traffic to show a failure, so it traces its z+1 disjoint control routes. If they all answer,
/// the cut condition holds. Sessions take turns at that, and one whose turn is long past checks before it sends.
class RouteCheck {
 public:
  /// `review_routes` brings the routes and the standing up to date.
  RouteCheck(Outbound& session, Task review_routes);

  void trace();
  /// It counts as a check. Batches have waited for it already, as when a member has failed.
  void on_handshake() { passed_ = session_.context.now(); }
  /// Something is to be sent, and nothing is in flight. Unless the session has sent or passed a check lately, one
  /// begins.
  void before_sending();
  /// When that last happened.
  [[nodiscard]] Instant began() const { return began_; }
  /// Called when that hold ends early.
  Task on_passed = [] {};

 private:
  struct Round {
    Instant began;
    size_t routes = 0;
    size_t answered = 0;
    size_t explained = 0;  ///< By failures that were known before.
    size_t ended = 0;
  };

  void on_result(Round& round, const wire::Route& route, std::span<const Verdict> verdicts);
  void try_again();

  Outbound& session_;
  Task review_routes_;
  Instant passed_;
  Instant began_;
  Timer timer_;
  Lifetime lifetime_;
};

}  // namespace relaymesh::protocol
