#pragma once

#include "group/ports.h"

namespace relaymesh::group {

struct ShardReport {
  Record record;  ///< The latest that this member has heard of.
  bool is_served = false;
  /// Members whose copy is up to date, the holders included. Zero unless it is served.
  uint32_t copies = 0;
  /// Why it is not served, and what would help, or that it is served from a damaged copy. Otherwise empty.
  std::string problem;
  uint32_t wanted_copies = kCopies;
};

struct MemberReport {
  MemberId member = 0;
  std::string address;  ///< Empty if it is no longer listed.
  bool answers = false;
  bool has_caught_up = false;
  bool lacks_map = false;  ///< It answers, and has an earlier map than this member.
  uint64_t boot = 0;       ///< Random, for each start of one that answers.
  std::string problem;     ///< Why it leaves its shards to the others, if it does.
  std::string site;
  bool is_witness = false;
  bool has_leftovers = false;  ///< It answers, and keeps batches from before a takeover for the staff.
  bool has_failed = false;     ///< It answers, and takes no part until it is restarted.
};

/// One that is catching up still counts as lost (rule 13).
enum class SiteState : uint8_t { kUp, kCatchingUp, kLost };

struct SiteReport {
  std::string name;
  SiteState state = SiteState::kUp;
};

struct GroupReport {
  MemberId self = 0;
  /// What this member waits for before it takes part. Empty once it has caught up.
  std::string waits_for;
  /// As in `Register::Condition`.
  std::string register_problem;
  std::vector<MemberReport> members;
  std::array<ShardReport, kShards> shards;
  uint64_t terms_begun = 0;       ///< By this member, since it started.
  std::vector<SiteReport> sites;  ///< Empty unless a member names one.
  /// Why a group with sites might not survive the loss of one now. Otherwise empty.
  std::string site_problem;
  /// While there are any, the group does without the register.
  std::vector<MemberReport> left_behind;
};

/// One machine's part in its bank's group. Everything runs on the runtime's thread, and a `done` is called once,
/// never inside the call that took it, and never after the member is destroyed.
class Member {
 public:
  /// Refuses a list that `self` cannot found a group with.
  static Result<Directory> first_directory(MemberId self, const std::vector<Listing>& listings);
  /// Where on the founder's disk a shard's store may be put before `found`.
  static store::DiskPtr first_store(const store::DiskPtr& disk, ShardId shard);
  /// Makes a new group, blocking. `self` then holds every shard, and the others join as they start. Its terms
  /// count on from the time, so that they outrank whatever an earlier group has left on a disk or in the register.
  static Status found(const store::DiskPtr& disk, MemberId self, Directory directory, Random& random, WallTime now);

  /// One that this very process has founded cannot be an old disk, and nobody has anything to tell it. So it serves at
  /// once, and does not wait for the others as rule 5 has a restarted member do.
  enum class Origin : uint8_t { kUnknown, kJustFounded };
  /// Reads the disk, blocking. An empty one is a member that joins, or that has lost its disk. The host outlives the
  /// member, which closes every shard as it ends.
  static Result<std::unique_ptr<Member>> open(Runtime& runtime, store::DiskPtr disk, MemberId self, Network& network,
                                              Register& shared, Host& host, Origin origin = Origin::kUnknown);
  virtual ~Member() = default;

  virtual void on_message(MemberId from, const Buffer& message) = 0;
  /// A connection from that member has closed. It is taken for dead until it is heard again.
  virtual void on_hung_up(MemberId member) = 0;

  /// The traffic of each shard, by which the members share them out. All should be given the same.
  virtual void set_weights(const std::array<double, kShards>& weights) = 0;
  /// How many of the bank's relays answer it. Once another member has had more for a while, it owns no shard.
  virtual void set_reach(uint64_t relays) = 0;
  /// Which of them do not. A shard with a session that is cut off tries the members that have one of those.
  virtual void set_silent_relays(std::vector<NodeId> relays) = 0;
  /// A batch has begun to wait for a grant.
  virtual void ask_for_room() = 0;
  /// It only tells the others.
  virtual void set_map_version(uint64_t version) = 0;
  /// Hands every shard on, before a planned stop. `done` comes when this member holds none, or after a few seconds.
  virtual void drain(Task done) = 0;
  /// Not while it is empty, or hears another group and too few of its own. It then takes no change of members.
  [[nodiscard]] virtual bool knows_its_group() const = 0;
  /// Adds a member, changes it, or with `is_removed` removes it. One that is listed keeps its site unless another is
  /// named, and a witness stays one. One that is removed while it cannot be reached must never start again on its old
  /// disk.
  virtual void change_member(Listing wanted, std::function<void(Status)> done) = 0;
  /// Has the members that answer go on without the others, which the staff say are `stopped`. `done` comes once that is
  /// on this member's disk. The shards are served soon after.
  virtual void take_over(const Members& stopped, std::function<void(Status)> done) = 0;
  [[nodiscard]] virtual const Directory& directory() const = 0;

  /// Where a request for the shard should go now. Nothing while no member serves it.
  [[nodiscard]] virtual std::optional<MemberId> owner(ShardId shard) const = 0;
  /// It serves the shard, and hears its second holder, so `confirm_owner` is all but sure to say yes.
  [[nodiscard]] virtual bool serves_in_touch(ShardId shard) const = 0;
  /// Call it as each request arrives, and show nothing of the store before `true`: this member was still the owner
  /// after that moment (rule 2). It waits out a change of the second holder. `false` means that it is not the owner.
  virtual void confirm_owner(ShardId shard, std::function<void(bool)> done) = 0;

  /// Another member that could own the shard reaches more relays just now, or others that have yet to be tried. Or one
  /// may, but has only just started, fallen silent or lost its links.
  [[nodiscard]] virtual bool is_outreached(ShardId shard) const = 0;
  /// The newest store format that the member last said it reads. Until it is heard, the least that it must read.
  [[nodiscard]] virtual uint64_t store_format_of(MemberId member) const = 0;
  /// The least of that among the listed members.
  [[nodiscard]] virtual uint64_t common_store_format() const = 0;
  /// It has heard from its group, and no member has told of a later map.
  [[nodiscard]] virtual bool has_newest_map() const = 0;
  /// Of any shard's roster.
  [[nodiscard]] virtual bool hears_majority() const = 0;
  [[nodiscard]] virtual GroupReport report() const = 0;
};

}  // namespace relaymesh::group
