#pragma once

#include <boost/container/flat_map.hpp>
#include <map>
#include <set>

#include "protocol/reports.h"
#include "wire/trace.h"

namespace relaymesh::protocol {

using LinkSet = std::set<LinkEnds>;
/// Links that fail, each with the last moment at which it is known to have.
using Findings = std::map<LinkEnds, Instant>;

/// A link was first known to be out or wrong at `from`, and has not worked since. A test shows that it still was at
/// `until`. That is the earlier of the two until a second test has failed.
struct Proof {
  Instant from;
  Instant until;
};

enum class LinkState : uint8_t {
  kGood,
  kSuspect,    ///< The last link to a bank is out, and so may the bank be. It steers nothing until the bank is heard.
  kClosed,     ///< In no plan.
  kProbation,  ///< It failed or was slow lately, and costs more.
};

/// A test may meet an attacker that is just leaving, or a relay that stalls for a moment. The next ones show that.
inline constexpr Duration kPassingDoubt = 500ms;
/// A burst can hold up an honest link's answers for this long. A `503` is due within 3 s, so it waits no longer.
inline constexpr Duration kLongestQueue = 2s;
/// A process may get no processor for this long, so a shorter silence proves nothing.
inline constexpr Duration kLongestStall = 10s;
/// A machine that is short of processors may fall this far behind.
inline constexpr Duration kLongestBacklog = 20s;

inline bool is_outage(std::optional<LinkFault> fault) {
  return fault == LinkFault::kDown || fault == LinkFault::kSilent;
}

/// What a gateway holds against one link. It has two sources: its own tests, and what the link's ends report. Either
/// closes the link. A passed test opens it, but an end can take back only its own report. Tests are dated by when they
/// were sent.
class LinkRecord {
 public:
  explicit LinkRecord(bool ends_at_a_bank) : ends_at_a_bank_(ends_at_a_bank) {}

  /// Returns false if newer evidence is already in.
  bool on_failure(LinkFault fault, wire::NextLink seen, Instant sent, Instant now);
  /// A trace crossed it. That is a pass if its end had said that it was out, and otherwise only ends the proof of an
  /// outage. Returns whether its state may have changed.
  bool on_answer(Instant sent, Instant now);
  /// Returns whether anything has changed.
  bool on_pass(Instant sent, Instant now);
  /// It withdraws a silence. Returns whether there was one.
  bool on_late_answer(Duration lag, Instant now);
  bool withdraw_silence();
  void on_backlog(Instant now) { backed_up_until_ = now + kLongestBacklog; }
  /// Its sending end sees its backlog move. Returns whether that withdraws a proof.
  bool on_catching_up(Instant now);
  /// Something has come out of a backlog that its tests may be waiting in. Returns whether that withdraws a proof.
  bool on_progress();
  /// Slowness counts once it is seen twice. Returns whether it did.
  bool on_slowness(bool overflows, Instant now);
  void on_report(bool by_sending_end, bool is_down, Instant now);
  /// `asked` is when the trace left that it has answered, if any. Returns whether the link is now closed.
  bool on_bank_heard(Instant asked, Instant now);
  /// If it is suspect.
  void close(Instant now);
  /// The bank was down, which explains what tests have found.
  void excuse(Instant now);

  [[nodiscard]] LinkState state(Instant now) const;
  [[nodiscard]] bool is_failing() const { return fails_tests_ || is_reported(); }
  [[nodiscard]] bool fails_tests() const { return fails_tests_; }
  [[nodiscard]] bool is_reported() const { return reported_by_from_ || reported_by_to_; }
  [[nodiscard]] bool is_reported_by(bool sending_end) const {
    return sending_end ? reported_by_from_ : reported_by_to_;
  }
  [[nodiscard]] LinkFault fault() const { return fails_tests_ ? fault_ : LinkFault::kDown; }
  /// Symbols were lost or corrupt since it began to fail, which no slowness explains.
  [[nodiscard]] bool is_proved_wrong() const { return fails_tests_ && wrong_; }
  /// Its sending end says that it has no connection, or that the far end has long acknowledged nothing.
  [[nodiscard]] bool is_seen_out(Instant since = Instant::min()) const {
    return (reported_by_from_ && reported_ >= since) || (fails_tests_ && seen_out_ && failed_ >= since);
  }
  /// Its last test found it down while its bank's links may have been coming back one by one.
  [[nodiscard]] bool is_excused() const { return !wrong_ && fault_ == LinkFault::kDown && failed_ < excused_until_; }
  /// It was found down, and its bank has answered nothing that was asked since. Other word may be from before a death.
  [[nodiscard]] bool may_have_lost_its_bank() const { return fails_tests_ && down_ && !down_->bank_alive; }
  /// The worst since it began to fail. A forger spoils traces too, so its latest fault is most often a silence.
  [[nodiscard]] LinkFault gravest_fault() const { return is_proved_wrong() ? *wrong_ : fault(); }
  [[nodiscard]] Instant failing_since() const { return since_; }
  /// When its backlog was last said to move.
  [[nodiscard]] Instant moved() const { return moved_; }
  /// The last test that it failed.
  [[nodiscard]] Instant failed() const { return failed_; }
  /// When the last trace left that failed on it, even if a later one had passed by the time that was known.
  [[nodiscard]] Instant broke() const { return broke_; }
  /// Nothing that left since then has shown it to work.
  [[nodiscard]] bool is_broken() const { return fails_tests_ && (wrong_ || answered_ < broke_); }
  [[nodiscard]] bool has_failed_twice() const { return has_failed_twice_; }
  /// How many tests in a row have found that the far end acknowledges nothing.
  [[nodiscard]] uint32_t unacknowledged_tests() const { return fails_tests_ ? unacknowledged_tests_ : 0; }
  /// That it is out or wrong, and not just slow or still recovering.
  [[nodiscard]] std::optional<Proof> proved() const { return fails_tests_ ? proved_ : std::nullopt; }
  /// It has queued at the reserved rate for longer than bursts that meet would explain.
  [[nodiscard]] bool is_too_narrow() const { return overflows_ >= 2; }
  /// And it still does.
  [[nodiscard]] bool is_overflowing(Instant now) const;
  /// Whether it is worth a dear detour. The surplus covers a return of any older trouble.
  [[nodiscard]] bool is_grave(Instant now) const { return is_failing() || is_too_narrow() || now < grave_until_; }
  [[nodiscard]] uint32_t strikes() const { return strikes_; }
  /// How late it is answering, up to a cap. Zero soon after its last late answer.
  [[nodiscard]] Duration lag(Instant now) const;
  /// It has answered late, so its far end may be further behind still.
  [[nodiscard]] bool has_been_late(Instant now) const { return now < answered_late_ + kLongestBacklog; }
  /// Symbols have queued for it, so it may be too far behind for even a late answer to have come.
  [[nodiscard]] bool is_backed_up(Instant now) const { return now < backed_up_until_; }
  /// It has been silent only for as long as a backlog may take, and neither end has reported it.
  [[nodiscard]] bool is_newly_silent(Instant now) const;
  /// When its state next changes by itself, or it may be forgotten.
  [[nodiscard]] Instant next_change(Instant now) const;
  [[nodiscard]] bool is_forgotten(Instant now) const { return !is_failing() && next_change(now) <= now; }

 private:
  /// A run of tests that have found a link into a bank down.
  struct Down {
    Instant found;
    std::optional<Instant> bank_alive;  ///< The first later moment at which it is known to have been.
  };

  void begin_failing(Instant since, Instant now);
  /// Something has crossed it. Returns whether an outage had been proved.
  bool end_outage();
  void put_on_probation(Duration first_time, bool may_be_long, Instant now);

  bool ends_at_a_bank_;
  bool fails_tests_ = false;
  bool has_failed_twice_ = false;
  bool seen_out_ = false;  ///< In the last test that it failed, its sending end said that it was down or silent.
  bool reported_by_from_ = false;
  bool reported_by_to_ = false;
  std::optional<LinkFault> wrong_;
  LinkFault fault_ = LinkFault::kSlow;
  uint32_t strikes_ = 0;
  uint32_t unacknowledged_tests_ = 0;
  uint32_t overflows_ = 0;  ///< Sightings in a row.
  Instant since_;
  std::optional<Instant> awaits_bank_since_;
  Instant excused_until_;
  std::optional<Down> down_;
  std::optional<Instant> unanswered_since_;  ///< It has failed test after test since then, and nothing has crossed it.
  std::optional<Proof> proved_;
  Instant reported_;
  Instant tested_;  ///< The newest evidence, either way.
  Instant failed_;
  Instant broke_ = Instant::min();
  Instant answered_;
  Instant probation_until_;
  Instant grave_until_;
  Instant slowed_;
  Instant overflowed_;
  Instant answered_late_;
  Instant backed_up_until_;
  Instant moved_ = Instant::min();
  Duration lag_{};
};

/// They are walked far more often than one is added or removed, which moves the others.
using LinkRecords = boost::container::flat_map<LinkEnds, LinkRecord>;

}  // namespace relaymesh::protocol
