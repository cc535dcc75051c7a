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
  /// It shows only one route. But batches that were accepted have waited for it already, so no check holds them again.
  void on_handshake() { connected_ = session_.context.now(); }
  /// Acknowledgements that come by z+1 routes are as good as a check.
  void on_heard(Instant by_enough_routes);
  /// The failures that have ended may have hidden others, so nothing that was known before counts.
  void on_doubt_ended();
  /// Whether a new batch must wait for its answer.
  [[nodiscard]] bool is_awaited() const { return session_.check_due && session_.context.now() >= due_; }
  /// Whether a check or traffic has shown the routes lately enough to accept a batch on.
  [[nodiscard]] bool is_fresh() const;
  /// The last one ran out of time, and now the peer has been unheard for longer than a broken cut may go unnoticed, or
  /// tests are about to decide on one.
  [[nodiscard]] bool gave_up_too_soon() const;
  /// More than z failures seem to break the cut, and tests may yet bear that out.
  [[nodiscard]] bool awaits_tests() const;
  /// Something is to be sent. Unless a check has ended lately, one begins. New batches wait for it in any case.
  void before_sending(bool holds_backlog = true);
  /// Whether no check will be good then, if traffic last showed the routes at `shown`.
  [[nodiscard]] bool lapses_by(Instant when, Instant shown) const;
  /// When a check last began for something to be sent.
  [[nodiscard]] Instant began() const { return began_; }
  /// Called when that hold ends.
  Task on_ended = [] {};

 private:
  /// Traces of disjoint routes.
  struct Attempt {
    Instant began;
    size_t needed = 0;
    std::vector<wire::Route> answered;
    std::vector<wire::Route> unanswered;
    size_t failed = 0;
    size_t explained = 0;  ///< By those below.
    /// When it began. A last link that is only suspect is not among them, since the standing does not count it.
    std::set<LinkId> closed;
  };

  /// Traces its unanswered routes, unless too many traces are out.
  bool launch(const std::shared_ptr<Attempt>& attempt);
  void try_spares();
  void on_result(Attempt& attempt, const wire::Route& route, std::span<const Verdict> verdicts);
  void try_again();
  void end_if_overdue();
  void end();

  Outbound& session_;
  Task review_routes_;
  Instant passed_;
  Instant began_;
  Instant ended_;
  Instant connected_;
  Instant doubted_;          ///< When the last doubt ended.
  Instant due_;              ///< From when new batches wait for the check, while it lasts.
  bool has_left_ = false;    ///< Its newest attempt.
  bool has_answer_ = false;  ///< By any route, which z relays cannot prevent.
  Duration lag_{};           ///< The mesh's greatest during the check, for which its traces may still be waiting.
  bool is_repeated_ = false;
  Instant limit_;
  std::shared_ptr<Attempt> newest_;
  Timer timer_;
  Timer spares_timer_;
  Timer limit_timer_;
  Lifetime lifetime_;
};

}  // namespace relaymesh::protocol
