#pragma once

#include "custody/lone_stores.h"
#include "gateway/group.h"
#include "gateway/reporting/coordinator_link.h"
#include "group/founding/founding.h"
#include "node/key_spreader.h"

namespace relaymesh::gateway {

/// What a gateway's process has once, however many workers serve its peers: the map, the links, the link to the
/// coordinator and any group. Used on the control loop.
class Control {
 public:
  /// The workers' threads are still to be started.
  static Result<std::unique_ptr<Control>> open(io::EventLoop& loop, const Settings& settings, const Parts& parts);
  ~Control();
  /// Once the loop has ended and nothing uses the gateway. Leaves the relays and the group, so that nobody waits
  /// on it, and then blocks to post the ledger's last page.
  void stop();

  /// The control loop's view. It serves no peer if the workers are apart.
  [[nodiscard]] Gateway& front() { return front_; }
  [[nodiscard]] Workers& workers() { return workers_; }
  [[nodiscard]] size_t worker_of(NodeId peer) const;
  /// Those whose stores a worker has, by the time that it hears of anything that it is told now.
  [[nodiscard]] Shards served() const { return group_ ? group_->served() : Shards().set(); }
  [[nodiscard]] bool serves(NodeId peer) const { return served()[group::shard_of(peer)]; }
  [[nodiscard]] node::Membership& membership() const { return *membership_; }
  /// Those that it runs by, which have no group until it is a member.
  [[nodiscard]] const Settings& settings() const { return settings_; }

  // These are until it is displaced.
  [[nodiscard]] const io::UdpLinks& links() const { return *links_; }
  [[nodiscard]] const node::CoordinatorLink& coordinator() const { return *coordinator_; }
  [[nodiscard]] protocol::NodeCounters switch_counters() const {
    return switch_ ? switch_->counters() : protocol::NodeCounters();
  }

  /// Tells why requests should go elsewhere, or wait, if they should.
  void check_ready(std::function<void(Status)> reply);

  // These are for a lone gateway.
  [[nodiscard]] const std::shared_ptr<const custody::Placement>& placement() const { return placement_; }
  [[nodiscard]] const store::DiskPtr& lone_disk() const { return lone_disk_; }
  /// As in `custody::Custody`, for all its stores.
  void hold_space(Task held);
  void release_space();
  /// Blocks. Nothing may be using the stores, which are closed, copied a last time and replaced by the draft. A failure
  /// stops the loop, and is kept. The next start is then a lone gateway's or a member's, with nothing lost.
  Status become_member(const node::GroupSettings& group, node::GroupDraft& draft);
  [[nodiscard]] const Status& failure() const { return failure_; }

 private:
  /// What `Gateway::Ties` tell, as a worker's thread last heard it.
  struct Surroundings {
    bool has_heard_neighbours = false;
    bool hears_no_relay = false;
    std::chrono::seconds coordinator_clock_ahead{};
    bool reaches_no_coordinator = false;
    bool has_newest_map = false;
    Shards outreached;
    uint64_t common_store_format = 0;
    std::vector<std::string> group_problems;

    bool operator==(const Surroundings&) const = default;
  };

  Control(io::EventLoop& loop, Settings settings, Parts parts, std::unique_ptr<node::Membership> membership);

  [[nodiscard]] Gateway::Ties ties();
  Status open_lone_stores(store::DiskPtr disk);
  [[nodiscard]] size_t wanted_workers() const;
  void add_workers(size_t count);
  Status join_group(store::DiskPtr disk, group::Member::Origin origin);
  Status start_as_founder(const node::GroupSettings& group, node::GroupDraft& draft);
  Status start_transport();
  void start_endpoints(wire::Links& links);
  void start_coordinator_link();
  void start_links();
  void stop_transport();
  void claim_peers();
  void apply_peers();
  void apply_map();
  void describe(node::NodeStatus& status) const;
  void tell_of_links();
  /// Adds what it knows of the group.
  void tell_workers(Surroundings now);
  void measure_files();
  void step_down();

  io::EventLoop& loop_;
  Settings settings_;
  Parts parts_;
  Status failure_;
  Instant started_ = loop_.now();
  Timer link_timer_{loop_, [this] { tell_of_links(); }};
  Timer file_timer_{loop_, [this] { measure_files(); }};
  std::unique_ptr<node::Membership> membership_;
  store::DiskPtr lone_disk_;
  std::shared_ptr<const custody::Placement> placement_;
  Gateway front_;
  Workers workers_{loop_, front_};
  protocol::WorkerOf worker_of_;
  Surroundings told_;
  /// Each is its worker's.
  std::deque<Surroundings> heard_;
  std::unique_ptr<Group> group_;
  std::unique_ptr<io::UdpLinks> links_;
  std::unique_ptr<protocol::Switch> switch_;  ///< For workers that are apart.
  std::unique_ptr<node::KeySpreader> spreader_;
  std::unique_ptr<node::CoordinatorLink> coordinator_;
  bool has_started_links_ = false;
  bool is_stepping_down_ = false;
  Lifetime lifetime_;
};

}  // namespace relaymesh::gateway
