#pragma once

#include <map>
#include <set>

#include "group/ledger.h"
#include "group/member.h"
#include "group/messages.h"
#include "support/simulated_disk.h"
#include "support/virtual_process.h"

namespace relaymesh::testing {

/// With no address, its removal.
inline group::Listing listing(group::MemberId id, const std::optional<std::string>& address) {
  return {id, address.value_or(""), !address};
}

/// A member for each letter, which is its site. `w` is a witness, and `-` names none.
std::vector<group::Listing> layout(std::string_view sites);

/// What a member that has ended has left, as its next start would see it. It is only to be read.
store::DiskPtr replayed(SimulatedDisk& disk);

/// The real members of one group on virtual time, each shard a Ledger. It judges all that any member confirms or shows.
class VirtualGroup {
 public:
  class Process;
  using RegisterValues = std::map<std::string, Bytes>;

  /// Members 1 to `count` have started, and the first has founded the group, `age` ago.
  VirtualGroup(group::MemberId count, uint64_t seed, bool verbose = false, Duration age = {});
  VirtualGroup(const std::vector<group::Listing>& listings, uint64_t seed, bool verbose = false, Duration age = {});
  ~VirtualGroup();

  /// Does nothing to one that is alive.
  void start(group::MemberId id, group::Member::Origin origin = group::Member::Origin::kUnknown);
  /// A power loss drops unsynced writes, and closes no connection.
  void kill(group::MemberId id, bool loses_power = false);
  void set_paused(group::MemberId id, bool is_paused);
  void set_disk_hangs(group::MemberId id, bool hangs);
  /// The longest that each of its disk jobs waits, until it restarts.
  void set_disk_delay(group::MemberId id, Duration delay, Duration least = {});
  void cut(group::MemberId from, group::MemberId to, bool is_cut);
  /// From the other members both ways, and from the register.
  void isolate(group::MemberId id, bool is_cut);
  /// As `VirtualProcess::clock_creep`, for every member, now and later.
  void set_clock_creep(Duration creep);
  /// Loses what is on its way.
  void reset(group::MemberId from, group::MemberId to) { ++connections_[{from, to}].resets; }

  /// Asks that member, if it runs, as a client would. Nothing may come of it.
  void append(group::MemberId id, group::ShardId shard);
  void read(group::MemberId id, group::ShardId shard);
  /// Appends and reads at every member, on the first few shards, every 20 ms.
  void run_traffic(Duration duration);
  /// Every listed member has caught up, and each shard is served by them with all its copies. `members` are those
  /// listed.
  [[nodiscard]] bool is_whole(const group::Members& members) const;
  bool run_until_whole(const group::Members& members, Duration limit = 30s);
  /// Runs traffic until the member has answered. Empty if it has taken the change.
  std::string refusal_of_change(group::MemberId asked, group::MemberId id, const std::optional<std::string>& address) {
    return refusal_of_change(asked, listing(id, address));
  }
  std::string refusal_of_change(group::MemberId asked, group::Listing wanted);
  /// The same for a takeover. From then on only the members of its era are judged. Unless it `loses_nothing`, each
  /// shard may go back once, to what it is next shown to hold.
  std::string refusal_of_takeover(group::MemberId asked, const group::Members& stopped, bool loses_nothing = true);
  /// Entries that were confirmed in an earlier era, and are neither in their shard nor among any member's leftovers.
  [[nodiscard]] std::set<uint64_t> dropped() const;

  /// Null unless it is alive.
  [[nodiscard]] group::Member* member(group::MemberId id) const;
  /// Of a shard that the member owns.
  [[nodiscard]] store::DiskPtr disk_of_store(group::MemberId id, group::ShardId shard) const;
  Bytes& briefing(group::MemberId id, group::ShardId shard);
  SimulatedDisk& disk(group::MemberId id);
  [[nodiscard]] size_t confirmed(group::ShardId shard) const { return confirmed_[shard].size(); }
  template <typename... Args>
  void note(fmt::format_string<Args...> format, Args&&... args) const {
    if (verbose_)
      fmt::print("{:9.4f} {}\n", to_seconds(time.now() - began_), fmt::format(format, std::forward<Args>(args)...));
  }

  static constexpr group::ShardId kBusyShards = 4;
  /// What each member reaches as it starts.
  static constexpr uint64_t kRelays = 3;

  VirtualTime time;
  RegisterValues register_values;
  /// If set before time runs, it opens the first shard's store in place of a Ledger. The result is let go of as the
  /// shard closes. That store is not judged, and takes no traffic.
  std::function<std::shared_ptr<void>(Runtime&, store::DiskPtr)> open_first_store;
  bool register_is_down = false;
  group::Members lack_a_register_node;
  bool hosts_are_busy = false;
  bool peers_are_cut_off = false;
  group::Members fit_for_first_shard;     ///< By the map, the relays of these can carry its sessions.
  group::Members cut_off_in_first_shard;  ///< A peer is, while one of these owns it.
  /// The peers refuse these members.
  group::Members fenced;
  /// What the first shard's store says that it holds.
  uint64_t backlog_bytes = 0;
  /// What the members' stores say of room, and what each shard's was last told.
  std::map<group::MemberId, store::RoomUse> room_uses;
  std::array<store::Yield, group::kShards> yields{};
  std::array<store::Grant, group::kShards> grants{};
  /// Otherwise a store that does not open is a violation.
  bool may_be_damaged = false;
  /// As if all had the same damage, in something that a store needs not to open.
  bool no_copy_verifies = false;
  /// Each says that it has met damage, until it is closed.
  std::set<std::pair<group::MemberId, group::ShardId>> failed_stores;
  Duration register_delay = 1ms;
  /// After which a call to one that is down fails.
  Duration register_patience = 500ms;
  Duration most_delay = 1ms;
  Duration disk_delay = 2ms;
  /// These members' disk jobs end this much later for each sync that they make.
  std::map<group::MemberId, Duration> sync_times;
  /// These members' disks do one job at a time, and take new bytes at so many MB/s.
  std::map<group::MemberId, double> disk_rates;
  /// Of each connection to or from these members. The prompt channel does not wait for it.
  std::map<group::MemberId, double> port_mbps;
  std::map<group::MemberId, Duration> added_delays;  ///< To all that they send or are sent.
  std::map<group::Channel, uint64_t> sent_bytes;
  std::function<void(group::MemberId to, const group::Message&)> on_sent;
  /// Told of the owner, at each confirmation.
  std::function<void(group::MemberId, group::ShardId)> on_confirmed;
  /// Their heartbeats end as those of 0.4.1 do.
  group::Members too_old;
  /// They read only store format 0, and the others 1 too.
  group::Members plain_readers;
  uint64_t store_format = 0;  ///< Of the first shard.
  /// By the last verification that left anything out.
  store::SegmentLengths last_unread;
  std::set<uint64_t> leftovers;
  std::function<void(group::MemberId, group::ShardId)> on_verified;
  Task before_next_opening;
  /// How long each store takes to read. At zero it opens within the call.
  Duration opening_time{};
  /// How long the first shard's store takes to verify.
  Duration first_store_check_time{};
  Task before_first_search_for_flaws;
  /// How often a store has given up bytes.
  size_t flaws_dropped = 0;
  bool leftovers_have_room = true;
  /// As rot in a batch does. A whole copy that is damaged can then still be set aside.
  bool rot_spares_journals = false;
  /// As a real store does, which reads no batch at its start.
  bool opens_despite_rot = false;
  /// The first wrong answer.
  std::optional<std::string> violation;
  /// For each shard, the longest time between two confirmations.
  std::array<Duration, group::kShards> longest_gap{};

 private:
  struct Connection {
    std::map<group::Channel, Instant> last_arrivals;
    /// When each message that waits was sent, and when it will leave.
    std::deque<std::pair<Instant, Instant>> unsent;
    uint64_t resets = 0;
    bool is_cut = false;
  };

  /// Without the messages that have left by now.
  Connection& connection(group::MemberId from, group::MemberId to);
  /// Returns when they will have left.
  Instant enqueue(group::MemberId from, group::MemberId to, size_t bytes);
  void carry(group::MemberId from, group::MemberId to, group::Channel channel, size_t bytes,
             std::function<void(group::Member&)> deliver);
  /// The entries may be shown, so they must agree with all that ever was, and hold at least `least` of them.
  void on_shown(group::MemberId id, group::ShardId shard, const std::vector<uint64_t>& entries, size_t least);
  std::string refusal_of(const std::function<void(std::function<void(Status)>)>& call);
  void violate(std::string what);

  bool verbose_;
  Duration clock_creep_{};
  Instant began_ = time.now();
  std::map<group::MemberId, SimulatedDisk> disks_;
  std::map<group::MemberId, Process*> running_;
  std::vector<std::unique_ptr<Process>> processes_;
  std::map<std::pair<group::MemberId, group::MemberId>, Connection> connections_;
  group::Members isolated_;
  std::array<std::vector<uint64_t>, group::kShards> confirmed_;
  std::array<Instant, group::kShards> last_confirmed_;
  uint64_t entries_ = 0;
  uint64_t era_ = 0;
  std::array<bool, group::kShards> may_go_back_{};
  std::set<uint64_t> of_earlier_eras_;
};

}  // namespace relaymesh::testing
