#pragma once

#include <map>

#include "group/election/pledges.h"
#include "group/election/sites.h"
#include "group/messages.h"
#include "group/ports.h"

namespace relaymesh::group {

inline constexpr Duration kHeartbeatInterval = 100ms;
inline constexpr Duration kLeastPatience = 400ms;
inline constexpr Duration kMostPatience = 800ms;
inline constexpr int kSlowerBy = 4;
/// A slower second holder would be given up, since one step of a commit can take it twice as long.
inline constexpr Duration kLongestSave = 1500ms;
/// By then the others have measured their disks and said so. If those are full too, a move could not save its term.
inline constexpr Duration kWaitForOthersToFill = 300ms;

/// What a member last heard from another.
struct Acquaintance {
  Heartbeat said;
  Instant heard;
  bool has_hung_up = false;
  bool is_given_up = false;  ///< Until its next heartbeat.
  /// The longest recent time between two of its messages. It fades.
  Duration longest_gap{};
  /// The size of its disk, when it last took a shipment from here.
  uint64_t disk_bytes = UINT64_MAX;
  /// All the copies that it should hold and lacks would fit on its disk.
  bool has_room = true;

  /// It is taken for dead after this silence, which is longer while either machine is too busy to be punctual.
  [[nodiscard]] Duration patience() const { return std::clamp(3 * longest_gap, kLeastPatience, kMostPatience); }
};

/// What the shards of one member share.
class MemberContext {
 public:
  MemberContext(Runtime& runtime, const store::DiskPtr& disk, Pledges pledges, Network& network, Register& shared,
                Host& host, const std::function<void(const Error&)>& on_failure, Task on_news)
      : runtime(runtime),
        disk(disk),
        self(pledges.self),
        book(runtime, disk, std::move(pledges), on_failure),
        network(network),
        shared(shared),
        host(host),
        on_failure(on_failure),
        on_news(std::move(on_news)) {}

  [[nodiscard]] Instant now() const { return runtime.now(); }
  /// Runs the task soon, unless the member has ended.
  void post(Task task) { runtime.schedule(now(), guard(std::move(task))); }
  Task guard(Task task) { return lifetime_.guard(std::move(task)); }
  void send(MemberId to, const Message& message) { network.send(to, encode(message)); }

  /// Its last heartbeat, unless it was taken for dead at `as_of`.
  [[nodiscard]] const Heartbeat* heard(MemberId member) const {
    const auto other = others.find(member);
    if (other == others.end() || other->second.has_hung_up || other->second.is_given_up) return nullptr;
    return as_of - other->second.heard <= other->second.patience() + slack ? &other->second.said : nullptr;
  }
  /// Each hears the other.
  [[nodiscard]] bool is_in_touch(MemberId member) const {
    return heard(member) != nullptr && std::ranges::count(heard(member)->heard, self, &Life::member) > 0;
  }
  /// It has been silent for under half of that time, and hears this one. A second holder that is not prompt is replaced
  /// by a follower.
  [[nodiscard]] bool is_prompt(MemberId member) const {
    return is_in_touch(member) && as_of - others.at(member).heard <= others.at(member).patience() / 2 + slack;
  }
  /// It is alive, and has caught up.
  [[nodiscard]] bool takes_part(MemberId member) const {
    return member == self || (heard(member) != nullptr && heard(member)->has_caught_up);
  }
  [[nodiscard]] Health health_of(MemberId member) const {
    return member == self ? health : heard(member) != nullptr ? heard(member)->health : Health{};
  }
  [[nodiscard]] bool is_slow(MemberId member) const {
    return health_of(member).slowness != Slowness::kNone || faltering.contains(member);
  }
  [[nodiscard]] bool goes_last(MemberId member) const { return health_of(member).goes_last || is_slow(member); }
  /// As `PledgeBook::save_time`, or nothing for one that is not heard.
  [[nodiscard]] Duration last_save_of(MemberId member) const {
    return member == self ? book.save_time() : heard(member) != nullptr ? heard(member)->save_time : Duration();
  }
  /// What to allow for each write of its pledges. Nothing for a disk that does not answer.
  [[nodiscard]] Duration save_time_of(MemberId member) const {
    return takes_part(member) && !health_of(member).has_bad_disk() ? last_save_of(member) : Duration();
  }
  /// It takes part, and is neither removed nor about to stop.
  [[nodiscard]] bool is_willing(MemberId member) const {
    return takes_part(member) && listed.contains(member) &&
           !(member == self ? is_draining : heard(member)->is_draining);
  }
  /// Its disk would hold the others up, and two of them can do without it.
  [[nodiscard]] bool stands_aside(MemberId member) const {
    const auto is_fit = [=, this](MemberId other) {
      // Disks that turn very slow together all seem to hang, until their first votes are written.
      const bool is_as_slow = !health_of(member).is_full && last_save_of(other) > kLongestSave &&
                              kSlowerBy * last_save_of(other) > last_save_of(member);
      return is_willing(other) && !sites.is_witness(other) && !health_of(other).has_bad_disk() && !is_as_slow;
    };
    if (filled_at.contains(member) && as_of < filled_at.at(member) + kWaitForOthersToFill) return false;
    return health_of(member).has_bad_disk() && std::ranges::count_if(listed, is_fit) >= 2;
  }
  /// It should hold shards.
  [[nodiscard]] bool is_staying(MemberId member) const {
    return is_willing(member) && !sites.is_witness(member) && !stands_aside(member);
  }
  [[nodiscard]] bool works_in_another_site(MemberId member) const {
    return sites.are_apart(self, member) && is_staying(member) && is_in_touch(member);
  }
  /// The operator has removed it, and it does not answer, so it is like a member whose disk is lost.
  [[nodiscard]] bool is_gone(MemberId member) const { return !listed.contains(member) && heard(member) == nullptr; }

  [[nodiscard]] bool needs_register() const { return book.pledges.directory.needs_register(); }

  /// Of the others that hold copies, or will when they are back.
  [[nodiscard]] uint64_t smallest_disk_bytes() const {
    uint64_t least = UINT64_MAX;
    for (const auto& [member, other] : others) {
      if (listed.contains(member) && !sites.is_witness(member) && !other.said.health.is_full)
        least = std::min(least, other.disk_bytes);
    }
    return least;
  }

  Runtime& runtime;
  const store::DiskPtr disk;
  const MemberId self;
  PledgeBook book;
  Network& network;
  Register& shared;
  Host& host;
  /// The disk has failed. The member takes no more part, from the next turn of the loop on.
  const std::function<void(const Error&)> on_failure;
  /// Something has changed that the others should hear of at once.
  const Task on_news;

  std::map<MemberId, Acquaintance> others;
  /// When the last review began. Silence is judged by this, so that no member dies between two looks at it.
  Instant as_of;
  Duration slack{};  ///< As `Lag` gave it then. Every wait for another member is that much longer.
  std::vector<std::shared_ptr<void>> doomed;  ///< Copies whose files are being removed.
  size_t fills = 0;                           ///< Feeds that are making a whole copy.
  size_t due_in_another_site = 0;             ///< As `Shard::is_due_in_another_site`, when the last review began.
  Members listed;
  Sites sites;
  bool has_just_founded = false;
  bool is_draining = false;
  Health health;
  std::map<MemberId, Instant> filled_at;  ///< When each was last seen to turn full while it took part.
  Members faltering;                      ///< As `SlownessWatch::faltering`, at the last heartbeat.
  bool is_only_busy = false;              ///< As `SlownessWatch::is_only_busy`, then.
  /// It is unlinked, and by so much that its sessions are hardly of use. One relay's doing is no reason to hurry.
  bool is_stranded = false;
  uint64_t terms_begun = 0;

 private:
  Lifetime lifetime_;
};

}  // namespace relaymesh::group
