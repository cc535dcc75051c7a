#include "group/storm.h"

#include <cmath>

#include "group/virtual_group.h"

namespace relaymesh::testing {
namespace {

using group::MemberId;

/// From this one on, members also ail while their processes run.
constexpr uint64_t kFirstAilingSeed = 1'000'000;
/// And from this one on, they are slow too.
constexpr uint64_t kFirstSlowSeed = 2'000'000;
/// And from this one on, they are in sites, which fail whole. Only every other seed has ailing and slow members.
constexpr uint64_t kFirstSitesSeed = 3'000'000;

std::string sites_for(uint64_t seed) {
  if (seed < kFirstSitesSeed) return std::string(3 + seed % 3, '-');  // NOLINT(modernize-return-braced-init-list)
  return std::array{"ababw", "ababw", "ababc", "abc", "abab"}[seed % 5];
}

class Storm {
 public:
  Storm(uint64_t seed, bool verbose) : sites_(sites_for(seed)), group_(layout(sites_), seed, verbose) {
    group_.set_clock_creep(seed % 2 * 2us);
    for (const group::Listing& first : layout(sites_)) listed_.insert(first.member);
    group_.most_delay = std::array{1ms, 5ms, 40ms}[random_.below(3)];
    group_.disk_delay = std::array{1ms, 10ms, 40ms}[random_.below(3)];
    group_.opening_time = std::array{0ms, 0ms, 1ms, 700ms}[seed / 30 % 4];
    for (const Fault fault : {&Storm::kill, &Storm::kill_all, &Storm::pause, &Storm::cut, &Storm::isolate,
                              &Storm::reset, &Storm::upset_register, &Storm::lose_disk, &Storm::lose_disk,
                              &Storm::fail_disk, &Storm::drain, &Storm::change_members}) {
      if (random_.below(2) == 0) kinds_.push_back(fault);
    }
    if (seed >= kFirstSitesSeed) {
      kinds_.insert(kinds_.end(), {&Storm::lose_site, &Storm::lose_disks_of_site});
      if (seed / 5 % 2 == 0) return;
    }
    if (seed >= kFirstAilingSeed)
      kinds_.insert(kinds_.end(), {&Storm::hang_disk, &Storm::fill_disk, &Storm::unlink, &Storm::meet_damage});
    if (seed >= kFirstSlowSeed) kinds_.insert(kinds_.end(), {&Storm::slow_disk, &Storm::slow_port});
  }

  std::optional<std::string> run() {
    // The founder's disk is the only one at first, so a run that starts in the storm loses none until it is whole.
    if (random_.below(4) != 0) group_.run_until_whole(listed_);
    const Duration mean_gap = 50ms + Duration(random_.below(1'500'000));
    for (const Instant end = group_.time.now() + 20s; group_.time.now() < end && !group_.violation;) {
      if (undos_.empty() && group_.is_whole(listed_)) may_lose_a_disk_ = true;
      (this->*kinds_[random_.below(kinds_.size())])();
      group_.run_traffic(Duration(random_.below(2 * mean_gap.count())));
    }
    group_.note("CALM");
    while (!undos_.empty()) undos_.extract(undos_.begin()).mapped()();
    group_.run_traffic(2s);
    const size_t confirmed = group_.confirmed(0);
    const bool is_whole = group_.run_until_whole(listed_, 60s);
    group_.run_traffic(3s);
    if (group_.violation) return group_.violation;
    return is_whole && group_.confirmed(0) > confirmed ? std::nullopt : std::optional("progress: " + describe());
  }

 private:
  using Fault = void (Storm::*)();

  MemberId any() { return *std::next(listed_.begin(), static_cast<ptrdiff_t>(random_.below(listed_.size()))); }

  void undo_later(Task undo, Duration most = 5s) {
    undos_[++undo_count_] = std::move(undo);
    const Duration after = from_ms(std::pow(to_ms(most), std::sqrt(random_.fraction())));
    group_.time.schedule(group_.time.now() + after, [this, id = undo_count_] {
      if (const auto due = undos_.extract(id)) due.mapped()();
    });
  }

  void crash(MemberId id) {
    group_.kill(id, random_.below(2) == 0);
    undo_later([this, id] { group_.start(id); });
  }
  void kill() { crash(any()); }
  void kill_all() {
    const bool spares_some = random_.below(4) != 0;
    for (const MemberId id : listed_) {
      if (!spares_some || random_.below(2) == 0) crash(id);
    }
  }
  void pause() {
    const MemberId id = any();
    group_.set_paused(id, true);
    undo_later([this, id] { group_.set_paused(id, false); });
  }
  void cut() {
    const std::pair ends{any(), any()};
    const bool both_ways = random_.below(2) == 0;
    const auto set = [=, this](bool is_cut) {
      group_.cut(ends.first, ends.second, is_cut);
      if (both_ways) group_.cut(ends.second, ends.first, is_cut);
    };
    set(true);
    undo_later([set] { set(false); });
  }
  void isolate() {
    const MemberId id = any();
    group_.isolate(id, true);
    undo_later([this, id] { group_.isolate(id, false); });
  }
  void reset() {
    const MemberId from = any();
    group_.reset(from, any());
  }

  void upset_register() {
    register_backups_.push_back(group_.register_values);
    if (random_.below(2) == 0) {
      group_.note("FAULT the register goes back");
      group_.register_values = register_backups_[random_.below(register_backups_.size())];
      return;
    }
    group_.note("FAULT the register is down");
    group_.register_is_down = true;
    undo_later([this] { group_.register_is_down = false; });
  }

  void back_up(MemberId id) {
    std::vector<SimulatedDisk::Image>& backups = backups_[id];
    if (backups.empty()) backups.emplace_back();
    backups.push_back(group_.disk(id).snapshot());
  }
  void restore(MemberId id) {
    crash(id);
    const size_t chosen = random_.below(backups_[id].size());
    group_.note("FAULT {} has backup {}", id, chosen);
    group_.disk(id).restore(backups_[id][chosen]);
  }

  void lose_disk() {
    const MemberId id = any();
    back_up(id);
    if (!may_lose_a_disk_ || random_.below(3) == 0) return;
    may_lose_a_disk_ = false;
    // So the newest backup lacks a little, and is of the same term, which is the hardest to tell from a true copy.
    group_.run_traffic(100ms);
    restore(id);
    // Most can go wrong while the others cannot say what they had.
    if (random_.below(2) == 0) kill_all();
  }

  group::Members any_site() {
    group::Members members;
    const char site = sites_[any() - 1];
    for (const MemberId id : listed_) {
      if (sites_[id - 1] == site) members.insert(id);
    }
    return members;
  }

  void lose_site() {
    const group::Members site = any_site();
    const uint64_t how = random_.below(3);
    const auto set = [=, this, all = listed_](bool is_lost) {
      for (const MemberId id : site) {
        if (how == 0) is_lost ? group_.kill(id, true) : group_.start(id);
        if (how == 1) group_.set_paused(id, is_lost);
        for (const MemberId other : all) {
          if (how != 2 || site.contains(other)) continue;
          group_.cut(id, other, is_lost);
          group_.cut(other, id, is_lost);
        }
      }
    };
    set(true);
    undo_later([set] { set(false); });
  }

  /// They are within the budget together while the group says that it can lose a site.
  void lose_disks_of_site() {
    const group::Members site = any_site();
    for (const MemberId id : site) back_up(id);
    group_.run_traffic(100ms);
    const auto is_sure = [&](MemberId id) { return group_.member(id)->report().site_problem.empty(); };
    if (!may_lose_a_disk_ || !group_.is_whole(listed_) || !std::ranges::all_of(listed_, is_sure)) return;
    may_lose_a_disk_ = false;
    for (const MemberId id : site) restore(id);
  }

  void fail_disk() {
    const MemberId id = any();
    group_.note("FAULT a disk call of {} will fail", id);
    random_.below(2) == 0 ? group_.disk(id).fail_write(random_.below(20))
                          : group_.disk(id).fail_sync(random_.below(20));
    undo_later([this, id] {
      group_.kill(id, true);
      group_.start(id);
    });
  }

  void hang_disk() {
    const MemberId id = any();
    group_.set_disk_hangs(id, true);
    undo_later([this, id] { group_.set_disk_hangs(id, false); }, 30s);
  }
  void slow_disk() {
    const MemberId id = any();
    group_.set_disk_delay(id, 200ms + Duration(random_.below(4'000'000)));
    undo_later([this, id] { group_.set_disk_delay(id, group_.disk_delay); }, 30s);
  }
  void slow_port() {
    const MemberId id = any();
    group_.note("FAULT the port of {} is slow", id);
    group_.port_mbps[id] = 0.2 + random_.fraction();
    undo_later([this, id] { group_.port_mbps.erase(id); }, 30s);
  }
  void fill_disk() {
    const MemberId id = any();
    group_.note("FAULT the disk of {} is nearly full", id);
    group_.disk(id).set_capacity(32 << 20);
    undo_later([this, id] { group_.disk(id).set_capacity(uint64_t{1} << 40); }, 30s);
  }
  /// It counts as a lost disk.
  void meet_damage() {
    const MemberId id = any();
    if (group_.member(id) == nullptr || !std::exchange(may_lose_a_disk_, false)) return;
    group_.note("FAULT the stores of {} meet damage", id);
    for (group::ShardId shard = 0; shard < VirtualGroup::kBusyShards; ++shard) {
      if (group_.member(id)->owner(shard) == id) group_.failed_stores.insert({id, shard});
    }
    group_.run_traffic(150ms);
    group_.failed_stores.clear();
  }
  void unlink() {
    const auto set = [this, id = any()](bool is_linked) {
      if (group::Member* member = group_.member(id)) member->set_reach(is_linked ? VirtualGroup::kRelays : 0);
    };
    set(false);
    undo_later([set] { set(true); }, 30s);
  }

  void drain() {
    const MemberId id = any();
    if (group_.member(id) == nullptr) return;
    group_.note("FAULT {} drains", id);
    group_.member(id)->drain([] {});
    undo_later([this, id] {
      group_.kill(id);
      group_.start(id);
    });
  }

  /// The operator repeats the change until some member has taken it and the rest have heard.
  void change_members() {
    if (!std::exchange(may_lose_a_disk_, false)) return;
    const bool adds = std::ranges::count_if(listed_, [&](MemberId id) { return sites_[id - 1] != 'w'; }) == 3 ||
                      (listed_.size() < 6 && random_.below(2) == 0);
    if (adds) sites_.push_back(sites_[sites_.size() % 2]);
    const MemberId id = adds ? sites_.size() : any();
    group_.note("FAULT {} {}", id, adds ? "joins" : "is removed");
    adds ? void(listed_.insert(id)) : void(listed_.erase(id));
    group_.start(id);
    if (!adds && random_.below(2) == 0) group_.kill(id);
    insist(id, adds);
  }
  void insist(MemberId id, bool adds) {
    group::Member* asked = group_.member(any());
    if (asked != nullptr && !group_.is_whole(listed_)) {
      const auto members = asked->report().members;
      const auto found = std::ranges::find(members, id, &group::MemberReport::member);
      if (adds != (found != members.end() && !found->address.empty())) {
        asked->change_member(adds ? layout(sites_)[id - 1] : listing(id, std::nullopt), [](const Status&) {});
      }
    }
    group_.time.schedule(group_.time.now() + 300ms, [=, this] {
      if (adds == listed_.contains(id) && !group_.is_whole(listed_)) insist(id, adds);
    });
  }

  std::string describe() {
    for (const MemberId id : listed_) {
      const group::GroupReport report = group_.member(id)->report();
      if (!report.waits_for.empty()) return fmt::format("member {} waits for {}", id, report.waits_for);
      for (const group::ShardReport& shard : report.shards) {
        if (shard.is_served && shard.copies >= shard.wanted_copies && shard.record.roster == listed_) continue;
        return fmt::format("member {} sees shard {} at {} and {} of {} members, with {} copies: {}", id,
                           &shard - report.shards.data(), shard.record.owner, shard.record.second,
                           shard.record.roster.size(), shard.copies, shard.problem);
      }
    }
    return "nothing is confirmed";
  }

  std::string sites_;  ///< As for `layout`, with every member that was ever listed.
  VirtualGroup group_;
  Random& random_ = group_.time.random();
  group::Members listed_;
  std::vector<Fault> kinds_{&Storm::kill};
  /// One disk at a time may be old or empty, and a member that joins or is removed counts as one.
  bool may_lose_a_disk_ = false;
  std::map<MemberId, std::vector<SimulatedDisk::Image>> backups_;
  std::vector<VirtualGroup::RegisterValues> register_backups_{{}};
  std::map<uint64_t, Task> undos_;
  uint64_t undo_count_ = 0;
};

}  // namespace

std::optional<std::string> run_storm(uint64_t seed, bool verbose) { return Storm(seed, verbose).run(); }

}  // namespace relaymesh::testing
