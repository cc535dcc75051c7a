#include "gateway/group.h"

#include "custody/recovery/damage.h"
#include "custody/recovery/store_check.h"
#include "gateway/leftovers.h"
#include "group/election/takeover.h"
#include "group/network/etcd_register.h"
#include "io/log.h"
#include "planner/routes.h"

namespace relaymesh::gateway {
namespace {

constexpr Duration kMapLookInterval = 200ms;
constexpr Duration kMapResendInterval = 5s;
constexpr Duration kLeftoversLookInterval = 1s;

}  // namespace

Result<std::unique_ptr<Group>> Group::start(io::EventLoop& loop, const Settings& settings, const Parts& parts,
                                            store::DiskPtr disk, group::Member::Origin origin,
                                            node::Membership& membership, Workers& workers, Owner owner) {
  std::unique_ptr<Group> made(new Group(loop, settings, membership, workers, std::move(owner)));
  Group& group = *made;
  RM_ASSIGN(auto network, node::MemberNetwork::listen(loop, settings.group, membership));
  RM_ASSIGN(auto etcd, node::EtcdRegister::create(loop, settings.group.etcd));
  node::MemberNetwork& connections = *network;
  group.network_ = parts.wrap_members(std::move(network));
  group.register_ = parts.wrap_register(std::move(etcd));
  RM_ASSIGN(group.member_,
            group::Member::open(loop, std::move(disk), group.self_, *group.network_, *group.register_, group, origin));

  const auto on_message = [&group](group::MemberId from, const Buffer& message) {
    if (!message.empty() && message.view().front() == kMapMessage)
      return group.membership_.take_view(Buffer::copy_of(message.view().subspan(1)));
    if (!message.empty() && message.view().front() == kAuditMessage) return group.on_audit_marks(message.slice(1));
    if (message.empty() || message.view().front() != kApiMessage) return group.member_->on_message(from, message);
    if (group.listener.on_message) group.listener.on_message(from, message.slice(1));
  };
  const auto on_hung_up = [&group](group::MemberId member) {
    group.member_->on_hung_up(member);
    if (group.listener.on_hung_up) group.listener.on_hung_up(member);
  };
  connections.start({on_message, on_hung_up});
  group.deal_ = group::deal_shards(group.member_->directory(), group.weights(), workers.count());
  group.apply_map();
  group.map_timer_.set_after(kMapLookInterval);
  group.look_for_leftovers();
  return made;
}

Group::Group(io::EventLoop& loop, const Settings& settings, node::Membership& membership, Workers& workers, Owner owner)
    : loop_(loop),
      membership_(membership),
      workers_(workers),
      owner_(std::move(owner)),
      self_(settings.group.member),
      options_(settings.batches),
      data_dir_(settings.node.data_dir) {
  options_.is_member = true;
  for (size_t worker = 0; worker < workers.count(); ++worker)
    crew_.push_back({std::make_unique<ShardStores>(workers.at(worker), budgets_, owner_for(worker))});
}

ShardStores::Owner Group::owner_for(size_t worker) {
  const auto on_job = [this](Opening opening, uint64_t number, Work kind, Task job, Bytes briefing) {
    workers_.tell_control([=, this, job = std::move(job), briefing = std::move(briefing)]() mutable {
      run_job(opening, number, kind, std::move(job), std::move(briefing));
    });
  };
  const auto on_summary = [this, worker](WorkerSummary summary) {
    workers_.tell_control([this, worker, summary = std::move(summary)]() mutable {
      crew_[worker].room_use = summary.room_use;
      for (ShardSummary& one : summary.shards) {
        if (Shard* shard = find(one.opening)) shard->summary = std::move(one);
      }
    });
  };
  // Stores close while there is no member, as it ends.
  return {on_job, on_summary,
          [this] { workers_.tell_control([this] { member_ ? member_->ask_for_room() : void(); }); }};
}

// The member closes its shards as it ends, which needs the rest of this.
Group::~Group() { member_.reset(); }

void Group::brief(const custody::Briefing& briefing) {
  for (auto& shard : shards_) shard.first_briefing = briefing;
}

std::vector<NodeId> Group::peers_in(group::ShardId shard) const {
  std::set<NodeId> peers;
  for (const network::Session& session : membership_.map()->network.sessions()) {
    if (const auto peer = peer_of(session); peer && group::shard_of(*peer) == shard) peers.insert(*peer);
  }
  return {peers.begin(), peers.end()};
}

std::array<double, group::kShards> Group::weights() const {
  std::array<double, group::kShards> weights{};
  for (const network::Session& session : membership_.map()->network.sessions()) {
    if (const auto peer = peer_of(session)) weights[group::shard_of(*peer)] += session.mbps;
  }
  return weights;
}

std::vector<group::ShardId> shards_carried_without(const network::Map& map, NodeId bank,
                                                   const std::vector<NodeId>& relays) {
  const planner::PricedGraph graph(map.network, planner::conditions_of(map));
  const planner::Conditions without{.closed_relays = {relays.begin(), relays.end()}};
  std::map<group::ShardId, bool> carries;
  for (const network::Session& session : map.network.sessions()) {
    if (session.from != bank) continue;
    bool& all = carries.try_emplace(group::shard_of(session.to), true).first->second;
    all = all && connectivity(*planner::SessionGraph(graph, session.policy), session, without, session.z + 1).units >
                     session.z;
  }
  std::vector<group::ShardId> shards;
  for (const auto& [shard, all] : carries) {
    if (all) shards.push_back(shard);
  }
  return shards;
}

std::vector<group::ShardId> Group::shards_carried_without(const std::vector<NodeId>& relays) {
  if (std::exchange(carried_without_, relays) != relays)
    carried_ = gateway::shards_carried_without(*membership_.map(), membership_.credentials().self, relays);
  return carried_;
}

void Group::apply_map() {
  carried_without_.reset();
  member_->set_weights(weights());
  member_->set_map_version(membership_.map()->version);
}

void Group::pass_map_on() {
  map_timer_.set_after(kMapLookInterval);
  for (group::ShardId shard = 0; shard < group::kShards; ++shard)
    shards_[shard].was_served |= member_->owner(shard).has_value();
  const Buffer& view = membership_.signed_view();
  if (view.size() >= group::kMaxMessageBytes) return;
  for (const group::MemberReport& other : member_->report().members) {
    if (!other.lacks_map) next_map_at_.erase(other.member);
    if (!other.lacks_map || loop_.now() < next_map_at_[other.member]) continue;
    next_map_at_[other.member] = loop_.now() + kMapResendInterval;
    network_->send(other.member, {group::kApiChannel, {Buffer::copy_of(std::array{kMapMessage}), view}});
  }
}

void Group::drain(Task done) {
  if (std::exchange(draining_, true)) return done();
  member_->drain(std::move(done));
}

std::map<NodeId, uint64_t> Group::terms() const {
  std::map<NodeId, uint64_t> terms;
  for (const network::Session& session : membership_.map()->network.sessions()) {
    const std::optional<NodeId> peer = peer_of(session);
    if (!peer) continue;
    if (const std::optional<uint64_t>& term = shards_[group::shard_of(*peer)].term) terms[*peer] = *term;
  }
  return terms;
}

Shards Group::served() const {
  Shards served;
  for (group::ShardId shard = 0; shard < group::kShards; ++shard) served[shard] = shards_[shard].term.has_value();
  return served;
}

group::GroupReport Group::report() const { return member_->report(); }

Status Group::check_ready() const {
  if (draining_) return fail("this member is stopping");
  if (const std::string waits_for = member_->report().waits_for; !waits_for.empty()) {
    return fail("this member has yet to catch up with its group");
  }
  if (!hears_majority()) return fail("this member is cut off from most of its group");
  size_t served = 0;
  for (group::ShardId shard = 0; shard < group::kShards; ++shard) served += member_->owner(shard) ? 1 : 0;
  has_been_whole_ = has_been_whole_ || served == group::kShards;
  // Later, the loss of one member must not make all the others unready until its shards have moved.
  if (served == 0 || !has_been_whole_) return fail("the group does not serve its peers");
  return {};
}

void Group::tell(group::ShardId shard, std::function<void(ShardStores&, Gateway&)> task) {
  workers_.tell(deal_[shard], [&stores = *crew_[deal_[shard]].stores, task = std::move(task)](Gateway& gateway) {
    task(stores, gateway);
  });
}

Group::Shard* Group::find(Opening opening) {
  Shard& shard = shards_[opening.shard];
  return shard.tenure != nullptr && shard.summary.opening.number == opening.number ? &shard : nullptr;
}

void Group::open(group::ShardId shard, Runtime& runtime, store::DiskPtr disk, ByteView briefing,
                 std::function<void(Status)> done) {
  const Opening opening{shard, ++last_opening_};
  shards_[shard].tenure = &runtime;
  shards_[shard].summary.opening = opening;
  custody::Briefing heard = std::exchange(shards_[shard].first_briefing, {});
  if (!briefing.empty()) heard = custody::decode_briefing(briefing);
  custody::Options options = options_;
  options.era = {group::era_at_peers(member_->directory()), member_->directory().era > 0};
  options.takes_over_live_store = shards_[shard].was_served || !briefing.empty();
  options.serves = [shard](NodeId peer) { return group::shard_of(peer) == shard; };
  options.latest_limit = [&limit = shards_[shard].limit] { return limit.load(); };
  const auto open = [=, &stores = *crew_[deal_[shard]].stores](Gateway&, Workers::Reply<Status> reply) {
    stores.open(opening, disk, options, heard, std::move(reply));
  };
  workers_.ask<Status>(deal_[shard], open, [this, opening, done = std::move(done)](const Status& opened) {
    if (find(opening) != nullptr) done(opened);
  });
}

void Group::run_job(Opening opening, uint64_t number, Work kind, Task job, Bytes briefing) {
  Shard* shard = find(opening);
  if (shard == nullptr) return;
  shard->summary.briefing = std::move(briefing);
  shard->tenure->offload(kind, std::move(job), [this, id = opening.shard, number] {
    tell(id, [=](ShardStores& stores, Gateway&) { stores.end_job(id, number); });
  });
}

void Group::look_at_stores() {
  for (size_t worker = 0; worker < crew_.size(); ++worker)
    workers_.tell(worker, [&stores = *crew_[worker].stores](Gateway&) { stores.summarise(); });
}

store::RoomUse Group::room_use() const {
  store::RoomUse use{.taken = custody::taken_bytes(*budgets_)};
  // What a worker has taken since its summary counts as unwritten.
  use.unwritten = use.taken;
  for (const auto& [stores, part] : crew_) {
    use.unwritten = use.unwritten + part.unwritten - part.taken;
    if (part.asked > 0 && (use.asked == 0 || part.asked < use.asked)) use.asked = part.asked;
    use.oversized = std::max(use.oversized, part.oversized);
  }
  return use;
}

void Group::set_grant(group::ShardId shard, const store::Grant& grant) {
  shards_[shard].limit = grant.limit;
  store::Grant own = grant;
  // A store sees only what its own worker's stores are giving back.
  for (group::ShardId other = 0; other < group::kShards; ++other)
    own.others_yield += deal_[other] != deal_[shard] ? shards_[other].summary.yield.returning : 0;
  tell(shard, [=](ShardStores& stores, Gateway&) { stores.set_grant(shard, own); });
}

void Group::verify(group::ShardId shard, store::DiskPtr disk, store::SegmentLengths unread,
                   std::function<void(Status)> done) {
  // Then the store is closed, and little is to be read.
  if (!unread.empty()) {
    const auto verified = std::make_shared<Status>();
    return loop_.offload(
        Work::kDisk, [verified, disk, unread = std::move(unread)] { *verified = custody::verify_store(*disk, unread); },
        [verified, done = std::move(done)] { done(*verified); });
  }
  const auto hold = [shard, &stores = *crew_[deal_[shard]].stores](Gateway&, const Workers::Reply<Status>& reply) {
    stores.hold_space(shard);
    reply({});
  };
  const auto release = [this, shard, done = std::move(done)](const Status& verified) {
    tell(shard, [=](ShardStores& stores, Gateway&) { stores.release_space(shard); });
    done(verified);
  };
  // Space that was already on its way out may go during the first reading. That cannot be waited for, since the
  // store's commits may be waiting for this.
  const auto read = [disk] { return custody::verify_store(*disk) ? Status() : custody::verify_store(*disk); };
  workers_.ask<Status>(deal_[shard], hold, [=, this](const Status&) { read_in_turn({read, release}); });
}

void Group::scrub(group::ShardId /*shard*/, store::DiskPtr disk, std::function<void(Status)> done) {
  scrub_on(std::make_shared<custody::Scrub>(std::move(disk)), done);
}

void Group::scrub_on(const std::shared_ptr<custody::Scrub>& scrub, const std::function<void(Status)>& done) {
  constexpr uint64_t kStepBytes = 1 << 20;
  static constexpr Duration kPause = 125ms;
  read_in_turn({[scrub] { return scrub->step(kStepBytes); },
                [=, this](const Status& sound) {
                  if (!sound || scrub->is_done()) return done(sound);
                  loop_.schedule(loop_.now() + kPause, lifetime_.guard([=, this] { scrub_on(scrub, done); }));
                }});
}

void Group::find_flaws(store::DiskPtr disk, std::function<void(group::Flaws)> done) {
  const auto flaws = std::make_shared<group::Flaws>();
  const auto find = [flaws, disk] {
    const custody::DamagedChunks damaged = custody::find_damaged_chunks(*disk);
    flaws->has_sound_records = damaged.has_sound_records;
    for (const store::Extent& extent : damaged.extents)
      flaws->chunks.push_back({store::segment_name(extent.segment), extent.offset, extent.size, extent.checksum});
    return Status();
  };
  read_in_turn({find, [flaws, done = std::move(done)](const Status&) { done(std::move(*flaws)); }});
}

void Group::drop_flaws(store::DiskPtr disk, std::function<void(Status)> done) {
  read_in_turn({[disk] { return custody::drop_damaged_bytes(*disk); }, std::move(done)});
}

void Group::keep_leftovers(store::DiskPtr disk, bool is_whole, std::function<void(Status)> done) {
  const auto has_any = std::make_shared<bool>();
  const auto keep = [=, data_dir = data_dir_] {
    return gateway::keep_leftovers(data_dir, *disk, is_whole).map([&] { *has_any = gateway::has_leftovers(data_dir); });
  };
  read_in_turn({keep, [this, has_any, done = std::move(done)](const Status& kept) {
                  has_leftovers_ |= *has_any;
                  leftovers_timer_.set_within(kLeftoversLookInterval);
                  done(kept);
                }});
}

void Group::look_for_leftovers() {
  read_in_turn({[data_dir = data_dir_] { return gateway::has_leftovers(data_dir) ? fail("there are some") : Status(); },
                [this](const Status& none) {
                  has_leftovers_ = !none;
                  if (has_leftovers_) leftovers_timer_.set_within(kLeftoversLookInterval);
                }});
}

void Group::read_in_turn(Reading reading) {
  readings_.push_back(std::move(reading));
  if (readings_.size() == 1) read_next();
}

void Group::read_next() {
  const auto outcome = std::make_shared<Status>();
  loop_.offload(
      Work::kDisk, [outcome, read = readings_.front().read] { *outcome = read(); }, lifetime_.guard([this, outcome] {
        const Reading ended = std::move(readings_.front());
        readings_.pop_front();
        if (!readings_.empty()) read_next();
        ended.done(*outcome);
      }));
}

void Group::on_serving(group::ShardId shard, const group::Term& term) {
  if (!std::exchange(shards_[shard].term, term.number)) shards_[shard].served_since = loop_.now();
  owner_.on_peers_changing();
  tell(shard, [shard, terms = terms()](ShardStores& stores, Gateway& gateway) {
    stores.serve(shard);
    gateway.set_peers(terms);
  });
}

void Group::close(group::ShardId shard) {
  if (listener.on_closing) listener.on_closing(shard);
  shards_[shard].term.reset();
  shards_[shard].tenure = nullptr;
  shards_[shard].summary = {};
  owner_.on_peers_changing();
  tell(shard, [shard, terms = terms()](ShardStores& stores, Gateway& gateway) {
    gateway.set_peers(terms);
    stores.close(shard);
  });
}

void Group::on_caught_up() {
  io::log_info("member_caught_up", {});
  owner_.on_caught_up();
}

void Group::on_owners_changed() {
  if (listener.on_owners_changed) listener.on_owners_changed();
}

void Group::on_event(std::string_view name, std::optional<group::ShardId> shard, const std::string& detail) {
  // The log would otherwise leave out the lines of the shards that matter.
  if (shard && peers_in(*shard).empty()) return;
  const auto log = name.ends_with("failed")                               ? io::log_error
                   : name.ends_with("impaired") || name.ends_with("lost") ? io::log_warning
                                                                          : io::log_info;
  shard ? log(name, {{"shard", int{*shard}}, {"detail", detail}}) : log(name, {{"detail", detail}});
}

std::vector<std::string> group_problems(const group::GroupReport& report) {
  std::vector<std::string> problems;
  if (!report.waits_for.empty())
    problems.push_back(fmt::format("member {} waits: {}", int{report.self}, report.waits_for));
  if (!report.register_problem.empty())
    problems.push_back((report.left_behind.empty() ? "no shard can change its owner: " : "") + report.register_problem);
  const auto* unserved = std::ranges::find(report.shards, false, &group::ShardReport::is_served);
  if (unserved != report.shards.end()) problems.push_back("some peers are not served: " + unserved->problem);
  for (const group::MemberReport& member : report.members) {
    if (!member.problem.empty())
      problems.push_back(fmt::format("member {} is impaired: {}", member.member, member.problem));
    if (member.has_leftovers)
      problems.push_back(fmt::format(
          "member {} has batches from before a takeover: run `relaymesh leftovers list` there", member.member));
  }
  if (!report.site_problem.empty()) problems.push_back("it may not survive the loss of a site: " + report.site_problem);
  return problems;
}

node::GroupStatus group_status(const group::GroupReport& report) {
  node::GroupStatus status{.member = report.self};
  for (const group::MemberReport& member : report.members) {
    if (member.address.empty()) continue;
    status.listed_members.push_back(member.member);
    if (member.answers) status.answering_members.push_back(member.member);
    status.caught_up_members += member.answers && member.has_caught_up ? 1 : 0;
  }
  for (const group::ShardReport& shard : report.shards) {
    status.unserved_shards += shard.is_served ? 0 : 1;
    status.shards_with_one_copy += shard.copies == 1 ? 1 : 0;
  }
  return status;
}

}  // namespace relaymesh::gateway
