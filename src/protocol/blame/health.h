#pragma once

#include <map>

#include "base/runtime.h"
#include "planner/conditions.h"
#include "protocol/blame/lag_gauge.h"
#include "protocol/blame/slow_nodes.h"
#include "protocol/hop/keyring.h"
#include "protocol/reports.h"
#include "wire/frames.h"

namespace relaymesh::protocol {

/// What one gateway believes of the mesh, shared by its sessions. Evidence is always against a link. A link that
/// fails now is closed, and one that failed or was slow lately only costs more.
class Health {
 public:
  /// `changed` is called after whatever may alter the conditions.
  Health(Runtime& runtime, const Keyring& keyring, Task changed);

  /// `as_of` is when the traffic that shows it was sent. Returns whether the link was not failing before.
  bool fail(LinkEnds link, LinkFault fault, Instant as_of);
  void pass(LinkEnds link, Instant as_of);
  void slow(LinkEnds link);
  /// A link that seemed silent did answer in the end.
  void answered_late(LinkEnds link);
  /// A link took this much longer than its round trip to answer.
  void lagged(LinkEnds link, Duration lag);
  /// Whether a probe or a trace may take this route now, which it then must.
  bool admit_test(std::span<const NodeId> route) { return slow_nodes_.admit_test(route, runtime_.now()); }
  /// Most sessions found their generations queued for this long.
  void on_queueing(Duration queued) { lag_.add_queueing(queued); }
  /// There is traffic, so lateness here matters.
  void on_traffic() { lag_.wake(); }
  /// How much longer than by the map any hop may take just now, through no fault of its own.
  [[nodiscard]] Duration lag() const { return lag_.lag(); }
  /// The same for a session with these routes, which is more if more than z relays near them are late.
  [[nodiscard]] Duration lag_on(std::span<const wire::Route> routes, uint32_t z) const;
  /// Silence then proves little, and work beyond the batches only makes things worse.
  [[nodiscard]] bool is_lagging() const { return lag() > kLagging; }
  /// What a probe or a trace takes from its budget.
  [[nodiscard]] size_t dearness() const { return is_lagging() ? 16 * (lag() / kLagging) : 1; }

  /// Silence on the last link to a bank is held against that link only once the bank is heard by another way.
  void heard_from(NodeId site);
  /// The bank itself was down, which explains that silence.
  void excuse_links_to(NodeId site);
  [[nodiscard]] bool wants_word_from(NodeId site) const;

  void on_new_map();
  /// Whether failures have made some session infeasible. Relays are then closed more readily, and tested more widely.
  void set_refusing(bool refusing);
  [[nodiscard]] bool is_refusing() const { return refusing_; }

  /// Moves only when the conditions do.
  [[nodiscard]] uint64_t version() const { return digest().version; }
  /// Moves whenever a failing link fails another test.
  [[nodiscard]] uint64_t failed_tests() const { return failed_tests_; }
  /// What to plan around. The surcharges are in units of the session's usual cost.
  [[nodiscard]] const planner::Conditions& conditions() const { return digest().conditions; }
  /// `kLasting` leaves out those that a stall, or a bank's return, could still explain.
  enum class Outages : uint8_t { kAll, kLasting };
  /// Only the links that have failed two tests since then.
  [[nodiscard]] planner::Conditions closures_confirmed_since(Instant since, Outages outages) const;

  [[nodiscard]] bool is_failing(LinkEnds link) const;
  [[nodiscard]] bool was_only_silent(LinkEnds link) const;
  [[nodiscard]] std::vector<LinkEnds> failing_links() const;
  /// The relays at this link's ends that are as likely as the other end to be the cause, and not yet closed.
  [[nodiscard]] std::vector<NodeId> ends_in_question(LinkEnds link) const;
  /// The most bad relays that any session in the map allows for.
  [[nodiscard]] uint32_t most_bad() const { return most_bad_; }
  [[nodiscard]] HealthReport report() const;

 private:
  static constexpr Duration kLagging = 60ms;

  struct Doubt {
    bool failing = false;
    bool awaits_site = false;
    bool proved_wrong = false;  ///< Symbols were lost or corrupt since it began to fail, which no slowness explains.
    LinkFault fault = LinkFault::kSlow;
    Instant since;
    Instant tested;  ///< The newest evidence, either way.
    Instant tested_before;
    Instant held_until;
    Instant slowed;
    /// Set once for each failure, since a bank that can speak but not hear seems to return again and again.
    std::optional<Instant> returning_until;
    uint32_t strikes = 0;

    [[nodiscard]] bool closes() const { return failing && !awaits_site; }
    [[nodiscard]] bool weighs(Instant now) const { return closes() || held_until > now; }
    [[nodiscard]] bool is_young() const;
  };
  /// From the first to the last moment at which more than z neighbours implicated a relay together.
  struct Spell {
    Instant first;
    Instant last;
  };
  /// A bank may have been cut off whenever it was not heard, and its links may then come back one by one.
  struct Word {
    Instant last;
    Instant returning_until;
  };
  using Filter = std::function<bool(LinkEnds, const Doubt&)>;
  static bool closes(LinkEnds /*link*/, const Doubt& doubt) { return doubt.closes(); }
  using Neighbours = std::map<NodeId, std::set<NodeId>>;
  /// What follows from the doubts. Evidence comes in bursts, so it is worked out only when asked for.
  struct Digest {
    planner::Conditions conditions;
    uint64_t version = 1;
    bool stale = true;
  };

  [[nodiscard]] Neighbours accusers(const Filter& counts) const;
  /// A neighbour's word does not count if, by `discredits`, it has trouble with many others.
  [[nodiscard]] std::set<NodeId> implicated(const Filter& counts, const Filter& discredits) const;
  [[nodiscard]] std::set<NodeId> suspects() const;
  void note_spells();
  [[nodiscard]] planner::Conditions closures(const Filter& counts) const;
  [[nodiscard]] bool may_be_slow(LinkEnds link, const Doubt& doubt) const;
  void hold(Doubt& doubt, Duration first_time);
  void update();
  void expire();
  const Digest& digest() const;

  Runtime& runtime_;
  const Keyring& keyring_;
  Task changed_;
  std::map<LinkEnds, Doubt> doubts_;
  std::unordered_map<NodeId, Word> heard_;
  std::unordered_map<NodeId, Instant> sluggish_until_;
  std::map<NodeId, Spell> spells_;
  LagGauge lag_;
  SlowNodes slow_nodes_;
  uint32_t most_bad_ = 1;
  uint64_t failed_tests_ = 0;
  bool refusing_ = false;
  mutable Digest digest_;
  Timer expiry_timer_;
};

}  // namespace relaymesh::protocol
