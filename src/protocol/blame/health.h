#pragma once

#include "base/runtime.h"
#include "planner/conditions.h"
#include "protocol/blame/congestion.h"
#include "protocol/blame/culprits.h"
#include "protocol/blame/shared_fates.h"
#include "protocol/hop/keyring.h"
#include "protocol/pulse.h"

namespace relaymesh::protocol {

/// What one gateway believes of the mesh, shared by its sessions: a record for each link in doubt, and the closures
/// and prices that follow.
class Health {
 public:
  /// `changed` is called after whatever may alter the conditions.
  Health(Runtime& runtime, const Keyring& keyring, Task changed);
  virtual ~Health() = default;

  /// `sent` is when the traffic that shows it left. Returns whether that is the newest evidence on the link.
  virtual bool fail(LinkEnds link, LinkFault fault, Instant sent, wire::NextLink seen = wire::NextLink::kUp);
  /// With `lagged_beyond`, the answer came after its hop had given up, and a later link had delayed it.
  virtual void answered(LinkEnds link, Instant sent, bool lagged_beyond = false);
  virtual void pass(LinkEnds link, Instant sent);
  /// A generation went into the relay and out again whole.
  virtual void crossed(NodeId relay, Instant sent);
  /// It `overflows` if it queues even at the rate that is reserved on it.
  virtual void slow(LinkEnds link, bool overflows = false);
  /// An answer took this much longer across the link than it was allowed.
  virtual void answered_late(LinkEnds link, Duration lag);
  /// No answer has crossed it, and its sending end says that symbols queue for it. That only puts off a name.
  virtual void backed_up(LinkEnds link);
  /// Or that its backlog moves. Its silence so far then proves nothing, and names no one.
  virtual void catching_up(LinkEnds link);
  virtual void decoded_in_time();
  /// A generation was decoded this much later than z relays could have made it.
  virtual void decoded_late(NodeId peer, Duration late_by);
  /// The same of one that has not been so far.
  virtual void overdue(NodeId peer, Duration late_by);

  /// What a node says of its connection to a neighbour, or of itself. It steers plans, and refuses nothing.
  virtual void on_report(NodeId reporter, NodeId neighbour, bool is_down);
  virtual void on_draining(NodeId relay, bool is_draining);

  /// An outage of the last link to a bank is held against that link only once the bank is heard by another way.
  /// `asked` is when the trace left that it has answered, if any.
  virtual void heard_from(NodeId bank, Instant asked = {});
  /// Whether it has gone unheard in every way for a while, up to some moment since then. Bad relays may spoil every
  /// answer to a poll, and still let traces through.
  [[nodiscard]] bool has_been_absent(NodeId bank, Instant since) const;
  [[nodiscard]] Instant last_heard(NodeId bank) const;
  /// When the newest trace left that it has answered.
  [[nodiscard]] Instant last_alive(NodeId bank) const;
  /// The bank itself was down.
  virtual void excuse_links_to(NodeId bank);
  /// Those of its relays that say that it has gone, and have said so since then.
  [[nodiscard]] std::vector<NodeId> witnesses_of_absence(NodeId bank, Instant since = Instant::min()) const;
  [[nodiscard]] bool wants_to_hear_from(NodeId bank) const;
  /// Links into it are down, and only its answer to a new trace would show that it is not.
  [[nodiscard]] bool wants_answer_from(NodeId bank) const;
  [[nodiscard]] std::vector<NodeId> banks_to_hear_from() const;

  void on_new_map();

  /// Moves only when the conditions do.
  [[nodiscard]] uint64_t version() const { return digest().version; }
  /// Moves whenever what `tested` or `proved` gives may have.
  [[nodiscard]] uint64_t evidence_version() const { return evidence_version_; }
  /// What to plan around. The surcharges are in units of the session's usual cost.
  [[nodiscard]] const planner::Conditions& conditions() const { return digest().conditions; }
  /// Carriers and regions that may have failed as a whole.
  [[nodiscard]] const std::vector<SharedFates::Guess>& guesses() const { return digest().guesses; }
  /// The links on which this gateway's traces have failed, and that nothing has shown to work. With them go those that
  /// it has, if they failed since `answered_since`.
  [[nodiscard]] Findings breaks(Instant answered_since = Instant::max()) const;
  /// Those of them that are closed.
  [[nodiscard]] Findings tested() const;
  /// Those of these that are not merely slow.
  [[nodiscard]] std::map<LinkEnds, Proof> proved() const;

  /// Whether the map has the link, and has revoked neither end.
  [[nodiscard]] bool is_in_service(LinkEnds link) const;
  /// Null if nothing is held against it.
  [[nodiscard]] const LinkRecord* find(LinkEnds link) const;
  [[nodiscard]] bool has_record_into(NodeId node) const;
  [[nodiscard]] bool has_record_at(NodeId node) const;
  [[nodiscard]] bool is_failing(LinkEnds link) const;
  /// Every link that fails, suspect or closed, and the link back.
  [[nodiscard]] planner::Conditions failing_both_ways() const;
  [[nodiscard]] size_t failing_neighbours(NodeId node) const;
  /// Whether all that closes it, or any of its links, is a new silence, and it or the whole mesh has been answering
  /// late.
  [[nodiscard]] bool is_late_at_worst(NodeId relay) const;
  /// Whether its last test was the first to find that its far end acknowledges nothing, by any link.
  [[nodiscard]] bool is_new_outage(LinkEnds link) const;
  [[nodiscard]] Duration lag(LinkEnds link) const;
  [[nodiscard]] std::vector<LinkEnds> lagging_links() const;
  /// Of the mesh as a whole.
  [[nodiscard]] Duration lag() const { return congestion_.lag(runtime_.now()); }
  /// On the way to one peer. Other banks that are behind add nothing to it.
  [[nodiscard]] Duration lag_to(NodeId peer) const { return congestion_to(peer).lag(runtime_.now()); }
  [[nodiscard]] bool is_swamped_to(NodeId peer) const { return congestion_to(peer).is_swamped(runtime_.now()); }
  [[nodiscard]] bool is_congested_to(NodeId peer) const { return congestion_to(peer).is_on(runtime_.now()); }
  /// Sessions then trace and resend little too, though each loss then stalls them for seconds.
  [[nodiscard]] bool is_swamped() const { return congestion_.is_swamped(runtime_.now()); }
  /// At a lesser lag. The gateway then tests little, and neither names nor avoids a relay for being slow.
  [[nodiscard]] bool is_congested() const { return congestion_.is_on(runtime_.now()); }
  /// For traces: see `Congestion::heard_lag`.
  [[nodiscard]] Duration heard_lag() const { return congestion_.heard_lag(runtime_.now()); }
  /// What this gateway found before then may be from before a pause of its own.
  [[nodiscard]] Instant awake_since() const { return pulse_.awake_since(); }
  /// The most bad relays that any of the gateway's sessions allows for, and at least one.
  [[nodiscard]] uint32_t most_bad() const { return most_bad_; }
  /// How long a question to a bank can wait if no batch needs the answer. All the map's banks may be asking the same
  /// one, and would keep it behind. Zero on a small map.
  [[nodiscard]] Duration leisure() const { return leisure_; }
  [[nodiscard]] HealthReport report() const;

 private:
  /// What follows from the records. Evidence comes in bursts, so it is worked out only when asked for.
  struct Digest {
    planner::Conditions conditions;
    uint64_t version = 1;
    bool stale = true;
    size_t grave_links = 0;
    std::vector<SharedFates::Guess> guesses;
  };

  struct Presence {
    Instant heard;
    Instant returned;
    Instant asked;
  };

  /// Null if it is not in service.
  LinkRecord* record_of(LinkEnds link);
  [[nodiscard]] Congestion::Lags unexplained_lags(bool counts_banks = true) const;
  /// Whether most links into the bank have been answering late.
  [[nodiscard]] bool is_behind(NodeId bank) const;
  [[nodiscard]] const Congestion& congestion_to(NodeId peer) const;
  void on_change();
  /// The same, if the conditions cannot have changed.
  void on_evidence();
  void expire();
  const Digest& digest() const;

  Runtime& runtime_;
  const Keyring& keyring_;
  Task changed_;
  LinkRecords records_;
  std::map<NodeId, Instant> crossed_;
  std::map<NodeId, Presence> banks_;
  std::set<NodeId> draining_;
  Suspects suspects_;
  SharedFates fates_;
  Congestion congestion_;
  Congestion relays_congestion_;  ///< The same, without what banks that are behind explain.
  Pulse pulse_;
  uint32_t most_bad_ = 1;
  std::vector<NodeId> unit_of_;  ///< By carrier, if any of the gateway's sessions counts those.
  Duration leisure_{};
  uint64_t evidence_version_ = 0;
  mutable Digest digest_;
  Timer expiry_timer_;
};

}  // namespace relaymesh::protocol
