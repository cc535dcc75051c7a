#include "group/virtual_group.h"

#include <utility>
#include "group/election/pledges.h"
#include "store/replay.h"

#include "group/messages.h"

namespace relaymesh::testing {

using group::MemberId;
using group::ShardId;

namespace {

/// Cuts a heartbeat off where one of 0.4.1 ends.
Buffer as_too_old(Buffer message) {
  while (message.view().front() == group::Heartbeat::kKind) {
    const std::optional<group::Message> parsed = group::parse_message(message);
    if (parsed && std::get<group::Heartbeat>(*parsed).is_too_old) break;
    message = message.slice(0, message.size() - 1);
  }
  return message;
}

}  // namespace

class VirtualGroup::Process final : public VirtualProcess, group::Network, group::Register, group::Host {
 public:
  Process(VirtualGroup& group, MemberId id, group::Member::Origin origin)
      : VirtualProcess(group.time, 1), group_(group), id_(id) {
    disk_delay = group.disk_delay;
    clock_creep = group.clock_creep_;
    auto opened = group.disk(id).mount_with_log(group::pledges_fence()).and_then([&](store::DiskPtr disk) {
      return group::Member::open(*this, std::move(disk), id, *this, *this, *this, origin);
    });
    if (!opened) {
      group.violate(fmt::format("durability: member {} cannot start: {}", id, opened.error().message));
      return;
    }
    member = std::move(*opened);
    std::array<double, group::kShards> weights{};
    std::fill_n(weights.begin(), kBusyShards, 1);
    member->set_weights(weights);
    member->set_reach(kRelays);
  }

  void end() {
    die();
    member.reset();
  }

  /// As a gateway treats a request.
  void with_ledger(ShardId shard, const std::function<void(Ledger&)>& use) {
    post([=, this] {
      if (!member || member->owner(shard) != id_) return;
      member->confirm_owner(shard, [=, this](bool is_owner) {
        if (is_owner) use(*ledgers_.at(shard));
      });
    });
  }

  void post(Task task) override { VirtualProcess::post(std::move(task)); }

  void offload(Work kind, Task job, Task done) override {
    if (kind == Work::kDisk && group_.disk_rates.contains(id_)) {
      line_.emplace_back(std::move(job), std::move(done));
      return line_.size() == 1 ? run_next_in_line() : void();
    }
    if (!group_.sync_times.contains(id_)) return VirtualProcess::offload(kind, std::move(job), std::move(done));
    const auto took = std::make_shared<Duration>();
    const auto timed = [this, took, sync_time = group_.sync_times.at(id_), job = std::move(job)] {
      const SimulatedDisk& disk = group_.disk(id_);
      const uint64_t before = disk.syncs() + disk.syncs_of_names();
      job();
      *took = sync_time * static_cast<int64_t>(disk.syncs() + disk.syncs_of_names() - before);
    };
    VirtualProcess::offload(kind, timed, [this, took, done = std::move(done)] { schedule(now() + *took, done); });
  }

  std::unique_ptr<group::Member> member;
  std::map<ShardId, std::weak_ptr<store::Disk>> store_disks;
  /// Each store starts with the one that it is given.
  std::map<ShardId, Bytes> briefings;

 private:
  void run_next_in_line() {
    const auto took = std::make_shared<Duration>();
    const auto timed = [this, took] {
      const auto before = static_cast<double>(group_.disk(id_).used_bytes());
      line_.front().first();
      const double added = std::max(0.0, static_cast<double>(group_.disk(id_).used_bytes()) - before);
      *took = from_seconds(added / 1e6 / group_.disk_rates.at(id_));
    };
    const Task end = [this] {
      const Task done = std::move(line_.front().second);
      line_.pop_front();
      if (!line_.empty()) run_next_in_line();
      done();
    };
    VirtualProcess::offload(Work::kDisk, timed, [this, took, end] { schedule(now() + *took, end); });
  }

  void set_members(const std::vector<group::Listing>& others) override { called_ = others; }
  void send(MemberId to, group::Parcel message) override {
    RM_CHECK(size_of(message.pieces) <= group::kMaxMessageBytes);
    if (!alive() || std::ranges::count(called_, to, &group::Listing::member) == 0) return;
    if (group_.too_old.contains(id_)) message.pieces = {as_too_old(flatten(message.pieces))};
    if (group_.on_sent) group_.on_sent(to, group::parse_message(flatten(message.pieces)).value());
    group_.sent_bytes[message.channel] += size_of(message.pieces);
    group_.carry(
        id_, to, message.channel, size_of(message.pieces),
        [from = id_, bytes = flatten(message.pieces)](group::Member& other) { other.on_message(from, bytes); });
  }

  [[nodiscard]] Duration wait_to_send(MemberId to) const override {
    const auto& unsent = group_.connection(id_, to).unsent;
    return unsent.empty() ? Duration() : group_.time.now() - unsent.front().first;
  }

  [[nodiscard]] bool is_reachable() const { return !group_.register_is_down && !group_.isolated_.contains(id_); }
  [[nodiscard]] Condition condition() const override {
    return is_reachable() ? Condition{"", !group_.lack_a_register_node.contains(id_)} : Condition{"it does not answer"};
  }
  /// A call that fails may have had its effect, even late.
  template <typename T>
  void call_register(std::function<T()> effect, std::function<void(Result<T>)> done) {
    const auto time_out = [this, done] {
      schedule(now() + group_.register_patience, [done] { done(fail("the register does not answer")); });
    };
    if (!is_reachable()) return time_out();
    const Duration delay = group_.register_delay + Duration(random().below(5 * group_.most_delay.count()));
    group_.time.schedule(group_.time.now() + delay, [=, this] {
      const T result = effect();
      is_reachable() ? post([=] { done(result); }) : time_out();
    });
  }
  Value value_of(const std::string& key) const {
    return group_.register_values.contains(key) ? Value(group_.register_values.at(key)) : std::nullopt;
  }
  void get(std::string key, std::function<void(Result<Value>)> done) override {
    call_register<Value>([=, this] { return value_of(key); }, std::move(done));
  }
  void swap(std::string key, Value expected, Bytes value, std::function<void(Result<bool>)> done) override {
    call_register<bool>(
        [=, this] {
          if (value_of(key) != expected) return false;
          group_.register_values[key] = value;
          return true;
        },
        std::move(done));
  }

  [[nodiscard]] bool has_ledger(ShardId shard) const { return shard != 0 || !group_.open_first_store; }

  void open(ShardId shard, Runtime& runtime, store::DiskPtr disk, ByteView briefing,
            std::function<void(Status)> done) override {
    const Task read = [=, this, &runtime, briefing = to_bytes(briefing)] {
      done(open_now(shard, runtime, disk, briefing));
    };
    if (group_.opening_time == Duration()) return read();
    // A simulated process has one thread, so the store is read as the job ends.
    schedule(now() + group_.opening_time, openings_[shard].guard([&runtime, read] {
      runtime.offload(
          Work::kDisk, [] {}, read);
    }));
  }
  Status open_now(ShardId shard, Runtime& runtime, store::DiskPtr disk, ByteView briefing) {
    if (const Task task = std::exchange(group_.before_next_opening, nullptr)) task();
    briefings[shard] = to_bytes(briefing);
    store_disks[shard] = disk;
    if (!has_ledger(shard)) {
      first_store_ = group_.open_first_store(runtime, std::move(disk));
      return {};
    }
    auto ledger = Ledger::open(runtime, std::move(disk), group_.opens_despite_rot);
    if (!ledger && !group_.may_be_damaged && ledger.error().message.find("Input/output error") == std::string::npos) {
      group_.violate(fmt::format("durability: shard {} does not open: {}", shard, ledger.error().message));
    }
    RM_ASSIGN(ledgers_[shard], std::move(ledger));
    return {};
  }
  void on_serving(ShardId shard, const group::Term& /*term*/) override {
    // The transport would now send what the store holds.
    if (has_ledger(shard)) group_.on_shown(id_, shard, ledgers_.at(shard)->entries(), 0);
  }
  [[nodiscard]] bool is_busy(ShardId /*shard*/) const override { return group_.hosts_are_busy; }
  [[nodiscard]] Bytes briefing(ShardId shard) const override { return briefings.at(shard); }
  [[nodiscard]] bool has_cut_off_peer(ShardId shard) const override {
    return group_.peers_are_cut_off || (shard == 0 && group_.cut_off_in_first_shard.contains(id_));
  }
  [[nodiscard]] std::vector<ShardId> shards_carried_without(const std::vector<NodeId>& /*relays*/) override {
    return group_.fit_for_first_shard.contains(id_) ? std::vector<ShardId>{0} : std::vector<ShardId>();
  }
  [[nodiscard]] uint64_t store_format(ShardId shard) const override { return shard == 0 ? group_.store_format : 0; }
  [[nodiscard]] uint64_t newest_store_format() const override { return group_.plain_readers.contains(id_) ? 0 : 1; }
  [[nodiscard]] std::optional<uint64_t> fencing_era() const override {
    return group_.fenced.contains(id_) ? std::optional<uint64_t>(0) : std::nullopt;
  }
  [[nodiscard]] uint64_t batch_bytes(ShardId shard) const override { return shard == 0 ? group_.backlog_bytes : 0; }
  [[nodiscard]] store::RoomUse room_use() const override { return group_.room_uses[id_]; }
  [[nodiscard]] store::Yield yield(ShardId shard) const override { return group_.yields[shard]; }
  void set_grant(ShardId shard, const store::Grant& grant) override { group_.grants[shard] = grant; }
  void verify(ShardId shard, store::DiskPtr disk, store::SegmentLengths unread,
              std::function<void(Status)> done) override {
    if (!unread.empty()) group_.last_unread = std::move(unread);
    if (!has_ledger(shard)) return post([done] { done({}); });
    const auto verified = std::make_shared<Status>();
    offload(
        Work::kDisk, [=] { *verified = Ledger::read(*disk).map([](const auto&) {}); },
        [=, this] {
          if (group_.on_verified) group_.on_verified(id_, shard);
          const Task answer = [=, this] { done(group_.no_copy_verifies ? fail("it is damaged") : *verified); };
          const Duration delay = shard == 0 ? group_.first_store_check_time : Duration();
          delay > Duration() ? void(schedule(now() + delay, answer)) : answer();
        });
  }
  void scrub(ShardId shard, store::DiskPtr disk, std::function<void(Status)> done) override {
    post([=, this] { done(has_ledger(shard) ? Ledger::read(*disk).map([](const auto&) {}) : Status()); });
  }
  void find_flaws(store::DiskPtr disk, std::function<void(group::Flaws)> done) override {
    if (const Task task = std::exchange(group_.before_first_search_for_flaws, nullptr)) task();
    post([=] { done(Ledger::find_flaws(*disk)); });
  }
  void drop_flaws(store::DiskPtr disk, std::function<void(Status)> done) override {
    ++group_.flaws_dropped;
    post([=] { done(Ledger::drop_flaws(*disk)); });
  }
  void keep_leftovers(store::DiskPtr disk, bool is_whole, std::function<void(Status)> done) override {
    const auto entries = std::make_shared<Result<std::vector<uint64_t>>>();
    offload(
        Work::kDisk, [=] { *entries = Ledger::read(*disk); },
        [=, this] {
          if (!group_.leftovers_have_room) return done(fail("no room"));
          if (*entries) group_.leftovers.insert((*entries)->begin(), (*entries)->end());
          done(is_whole && !group_.rot_spares_journals ? entries->map([](const auto&) {}) : Status());
        });
  }
  [[nodiscard]] bool has_leftovers() const override { return false; }
  [[nodiscard]] Status condition(ShardId shard) const override {
    if (group_.failed_stores.contains({id_, shard})) return fail("a batch fails its checksum");
    return {};
  }
  void close(ShardId shard) override {
    openings_.erase(shard);
    ledgers_.erase(shard);
    if (shard == 0) first_store_.reset();
    group_.failed_stores.erase({id_, shard});
  }
  void on_caught_up() override { group_.note("member {} has caught up", id_); }
  void on_owners_changed() override {}
  void on_event(std::string_view name, std::optional<ShardId> shard, const std::string& detail) override {
    if (shard.value_or(0) < kBusyShards) group_.note("member {}: {} {}: {}", id_, name, shard.value_or(0), detail);
  }

  VirtualGroup& group_;
  MemberId id_;
  std::deque<std::pair<Task, Task>> line_;  ///< Jobs for a disk that has a rate.
  std::vector<group::Listing> called_;
  std::map<ShardId, Lifetime> openings_;
  std::map<ShardId, std::unique_ptr<Ledger>> ledgers_;
  std::shared_ptr<void> first_store_;
};

std::vector<group::Listing> layout(std::string_view sites) {
  std::vector<group::Listing> listings;
  for (const char site : sites) {
    listings.push_back({.member = static_cast<MemberId>(listings.size() + 1),
                        .address = "anywhere",
                        .site = site == '-' ? "" : std::string(1, site),
                        .is_witness = site == 'w'});
  }
  return listings;
}

store::DiskPtr replayed(SimulatedDisk& disk) {
  return store::read_with_log(disk.mount(), group::pledges_fence()).value().disk;
}

VirtualGroup::VirtualGroup(MemberId count, uint64_t seed, bool verbose, Duration age)
    : VirtualGroup(layout(std::string(count, '-')), seed, verbose, age) {}

VirtualGroup::VirtualGroup(const std::vector<group::Listing>& listings, uint64_t seed, bool verbose, Duration age)
    : time(seed), verbose_(verbose) {
  const group::Directory directory = group::Member::first_directory(1, listings).value();
  RM_CHECK(group::Member::found(disk(1).mount(), 1, directory, time.random(), time.wall_time() - age).has_value());
  if (seed % 4 < 2) start(1, group::Member::Origin::kJustFounded);
  for (const group::Listing& listed : listings) start(listed.member);
  last_confirmed_.fill(time.now());
}

VirtualGroup::~VirtualGroup() {
  for (const auto& process : processes_) process->end();
}

SimulatedDisk& VirtualGroup::disk(MemberId id) {
  if (!disks_.contains(id)) disks_.emplace(id, time.random().next());
  return disks_.at(id);
}

group::Member* VirtualGroup::member(MemberId id) const {
  return running_.contains(id) ? running_.at(id)->member.get() : nullptr;
}

store::DiskPtr VirtualGroup::disk_of_store(MemberId id, ShardId shard) const {
  return running_.at(id)->store_disks.at(shard).lock();
}

Bytes& VirtualGroup::briefing(MemberId id, ShardId shard) { return running_.at(id)->briefings.at(shard); }

void VirtualGroup::start(MemberId id, group::Member::Origin origin) {
  if (running_.contains(id)) return;
  note("FAULT {} starts", id);
  disk(id).fail_write(UINT64_MAX);
  disk(id).fail_sync(UINT64_MAX);
  running_[id] = processes_.emplace_back(std::make_unique<Process>(*this, id, origin)).get();
}

void VirtualGroup::kill(MemberId id, bool loses_power) {
  if (!running_.contains(id)) return;
  note("FAULT {} {}", id, loses_power ? "loses power" : "is killed");
  // Either ends the process's access, so its destructors can tidy nothing.
  loses_power ? disk(id).lose_power() : void(disk(id).mount());
  running_.extract(id).mapped()->end();
  for (const auto& [other, process] : running_) {
    if (!loses_power)
      carry(id, other, group::kPromptChannel, 0, [id](group::Member& member) { member.on_hung_up(id); });
  }
}

void VirtualGroup::set_paused(MemberId id, bool is_paused) {
  note("FAULT {} {}", id, is_paused ? "is paused" : "resumes");
  if (running_.contains(id)) is_paused ? running_.at(id)->pause() : running_.at(id)->resume();
}

void VirtualGroup::set_disk_hangs(MemberId id, bool hangs) {
  note("FAULT {}'s disk {}", id, hangs ? "hangs" : "answers");
  if (running_.contains(id)) running_.at(id)->set_disk_hangs(hangs);
}

void VirtualGroup::set_disk_delay(MemberId id, Duration delay, Duration least) {
  note("FAULT {}'s disk takes up to {} ms", id, delay / 1ms);
  if (!running_.contains(id)) return;
  running_.at(id)->disk_delay = delay;
  running_.at(id)->least_disk_delay = least;
}

void VirtualGroup::cut(MemberId from, MemberId to, bool is_cut) {
  note("FAULT {}>{} is {}", from, to, is_cut ? "cut" : "healed");
  connections_[{from, to}].is_cut = is_cut;
}

void VirtualGroup::isolate(MemberId id, bool is_cut) {
  note("FAULT {} is {}", id, is_cut ? "cut off" : "back");
  is_cut ? void(isolated_.insert(id)) : void(isolated_.erase(id));
}

void VirtualGroup::set_clock_creep(Duration creep) {
  clock_creep_ = creep;
  for (const auto& process : processes_) process->clock_creep = creep;
}

VirtualGroup::Connection& VirtualGroup::connection(MemberId from, MemberId to) {
  Connection& found = connections_[{from, to}];
  while (!found.unsent.empty() && found.unsent.front().second <= time.now()) found.unsent.pop_front();
  return found;
}

Instant VirtualGroup::enqueue(MemberId from, MemberId to, size_t bytes) {
  const auto port = port_mbps.find(port_mbps.contains(from) ? from : to);
  if (port == port_mbps.end()) return time.now();
  auto& unsent = connection(from, to).unsent;
  const Instant begins = unsent.empty() ? time.now() : unsent.back().second;
  return unsent.emplace_back(time.now(), begins + from_seconds(8e-6 * static_cast<double>(bytes) / port->second))
      .second;
}

void VirtualGroup::carry(MemberId from, MemberId to, group::Channel channel, size_t bytes,
                         std::function<void(group::Member&)> deliver) {
  Connection& connection = connections_[{from, to}];
  if (connection.is_cut || isolated_.contains(from) || isolated_.contains(to)) return;
  Instant& last_arrival = connection.last_arrivals[channel];
  const Instant leaves = channel == group::kPromptChannel ? time.now() : enqueue(from, to, bytes);
  last_arrival = std::max(last_arrival, leaves + added_delays[from] + added_delays[to] + 50us +
                                            Duration(time.random().below(most_delay.count())));
  // It goes to whichever process runs by then.
  time.schedule(last_arrival, [=, this, &connection, resets = connection.resets] {
    if (connection.resets != resets || member(to) == nullptr) return;
    running_.at(to)->post([deliver, process = running_.at(to)] { deliver(*process->member); });
  });
}

void VirtualGroup::append(MemberId id, ShardId shard) {
  if (!running_.contains(id)) return;
  running_.at(id)->with_ledger(shard, [this, id, shard, entry = ++entries_](Ledger& ledger) {
    ledger.append(entry, [this, id, shard, &ledger](size_t /*place*/) {
      if (on_confirmed) on_confirmed(id, shard);
      longest_gap[shard] = std::max(longest_gap[shard], time.now() - std::exchange(last_confirmed_[shard], time.now()));
      on_shown(id, shard, ledger.entries(), 0);
    });
  });
}

void VirtualGroup::read(MemberId id, ShardId shard) {
  if (!running_.contains(id)) return;
  running_.at(id)->with_ledger(shard, [this, id, shard, least = confirmed(shard)](Ledger& ledger) {
    on_shown(id, shard, ledger.entries(), least);
  });
}

void VirtualGroup::on_shown(MemberId id, ShardId shard, const std::vector<uint64_t>& entries, size_t least) {
  std::vector<uint64_t>& known = confirmed_[shard];
  if (era_ > 0 && member(id)->directory().era < era_) return of_earlier_eras_.insert(entries.begin(), entries.end());
  if (std::exchange(may_go_back_[shard], false)) {
    of_earlier_eras_.insert(known.begin(), known.end());
    known.clear();
  }
  const auto [shown, was] = std::ranges::mismatch(entries, known);
  if (shown != entries.end() && was != known.end()) {
    violate(
        fmt::format("durability: entry {} of shard {} was confirmed, and is now another", was - known.begin(), shard));
  } else if (entries.size() < least) {
    violate(fmt::format("fence: shard {} shows {} entries, after {} were confirmed", shard, entries.size(), least));
  } else {
    known.insert(known.end(), shown, entries.end());
  }
}

void VirtualGroup::violate(std::string what) {
  if (!violation) violation = fmt::format("{} (at {:.3f} s)", std::move(what), to_seconds(time.now() - began_));
}

void VirtualGroup::run_traffic(Duration duration) {
  for (const Instant end = time.now() + duration; time.now() < end && !violation; time.run_for(20ms)) {
    for (const auto& [id, process] : running_) {
      for (ShardId shard = 0; shard < kBusyShards; ++shard)
        time.random().below(2) == 0 ? append(id, shard) : read(id, shard);
    }
  }
}

bool VirtualGroup::is_whole(const group::Members& members) const {
  return std::ranges::all_of(members, [&](MemberId id) {
    if (member(id) == nullptr || !running_.at(id)->running()) return false;
    const group::GroupReport report = member(id)->report();
    const auto is_up = [](const group::SiteReport& site) { return site.state == group::SiteState::kUp; };
    return report.waits_for.empty() && std::ranges::all_of(report.sites, is_up) &&
           std::ranges::all_of(report.shards, [&](const group::ShardReport& shard) {
             return shard.is_served && shard.copies >= shard.wanted_copies && shard.record.roster == members &&
                    shard.record.former == members;
           });
  });
}

std::string VirtualGroup::refusal_of_change(MemberId asked, group::Listing wanted) {
  return refusal_of([&](auto done) { member(asked)->change_member(std::move(wanted), std::move(done)); });
}

std::string VirtualGroup::refusal_of_takeover(MemberId asked, const group::Members& stopped, bool loses_nothing) {
  return refusal_of([&](auto done) {
    member(asked)->take_over(stopped, std::move(done));
    if (member(asked)->directory().era <= era_) return;
    note("FAULT {} takes over", asked);
    era_ = member(asked)->directory().era;
    if (!loses_nothing) may_go_back_.fill(true);
  });
}

std::set<uint64_t> VirtualGroup::dropped() const {
  std::set<uint64_t> entries = of_earlier_eras_;
  for (const uint64_t entry : leftovers) entries.erase(entry);
  for (const std::vector<uint64_t>& shard : confirmed_) {
    for (const uint64_t entry : shard) entries.erase(entry);
  }
  return entries;
}

std::string VirtualGroup::refusal_of(const std::function<void(std::function<void(Status)>)>& call) {
  const auto refusal = std::make_shared<std::optional<std::string>>();
  call([refusal](const Status& outcome) { *refusal = outcome ? "" : outcome.error().message; });
  for (const Instant end = time.now() + 10s; !*refusal && time.now() < end && !violation;) run_traffic(20ms);
  return refusal->value_or("no answer");
}

bool VirtualGroup::run_until_whole(const group::Members& members, Duration limit) {
  for (const Instant end = time.now() + limit; time.now() < end && !violation; run_traffic(100ms)) {
    if (is_whole(members)) return true;
  }
  return false;
}

}  // namespace relaymesh::testing
