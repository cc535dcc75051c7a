#pragma once

#include "protocol/sending/draft.h"
#include "protocol/sending/outbound.h"

namespace relaymesh::protocol {

/// Resends one session's generations that more than z relays seem to hold up, long before `Recovery` would call them
/// lost. The gateway's `HedgePolicy` bounds what a wrong guess costs.
class Hedge {
 public:
  /// What is known of a flight that no acknowledgement has shown to be decoded.
  struct Signs {
    Instant last_ack;
    uint32_t lacking = 0;  ///< Symbols, if the receiver holds the rest.
    bool is_overtaken = false;
    bool is_explained = false;  ///< A failure has since taken the session off its plan.
  };

  explicit Hedge(Outbound& session) : session_(session), policy_(session.services.hedging) {}

  /// Of a generation's first sending.
  void on_arrival(Duration late_by);
  void on_needless_resend();

  [[nodiscard]] bool is_on() const { return session_.services.options.replanning && policy_.has_savings(); }
  [[nodiscard]] Instant suspect_from(const Flight& flight) const;
  [[nodiscard]] Instant lost_from(const Flight& flight) const;
  /// Whether a failure explains it, and it has been missing for longer than any lag of the mesh would. That is no
  /// guess, so it costs no savings.
  [[nodiscard]] bool is_lost(const Flight& flight, const Signs& signs) const;
  /// If so, pays for the resend, and says in the flight whether that should take `copies`.
  bool gives_up(Flight& flight, const Signs& signs);

  /// Whole copies on z+2 disjoint routes. While no one knows which relays are at fault, the session's own plan would
  /// most likely fail again. Null if too few routes work.
  Candidate* copies();

 private:
  [[nodiscard]] Instant missing_at(const Signs& signs) const;
  [[nodiscard]] Duration lateness_of(const Flight& flight) const {
    return flight.sent < late_until_ ? lateness_ : Duration{};
  }
  void make_copies();

  Outbound& session_;
  HedgePolicy& policy_;
  /// Of the last hedge since a needless resend. Only that is fined, or a bad receiver could stop other sessions' hedges
  /// at will.
  size_t hedged_bytes_ = 0;
  Duration lateness_{};  ///< The last that was seen, which holds for what is sent until `late_until_`.
  Instant late_until_;
  std::optional<Candidate> copies_;
  network::MapPtr map_;  ///< These two are of the last search for copies.
  uint64_t version_ = 0;
};

}  // namespace relaymesh::protocol
