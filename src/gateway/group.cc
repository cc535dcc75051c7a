#include "gateway/group.h"

#include "custody/loaded_store.h"
#include "custody/recovery/damage.h"
#include "custody/recovery/store_check.h"
#include "gateway/leftovers.h"
#include "group/election/takeover.h"
#include "group/network/etcd_register.h"
#include "io/log.h"

namespace relaymesh::gateway {
namespace {

constexpr Duration kMapLookInterval = 200ms;
constexpr Duration kMapResendInterval = 5s;
constexpr Duration kLeftoversLookInterval = 1s;

}  // namespace

Result<std::unique_ptr<Group>> Group::start(io::EventLoop& loop, const Settings& settings, const Parts& parts,
                                            store::DiskPtr disk, group::Member::Origin origin,
                                            node::Membership& membership, Stores& stores, Owner owner) {
  std::unique_ptr<Group> made(new Group(loop, settings, membership, stores, std::move(owner)));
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
  group.apply_map();
  group.map_timer_.set_after(kMapLookInterval);
  group.look_for_leftovers();
  return made;
}

Group::Group(io::EventLoop& loop, const Settings& settings, node::Membership& membership, Stores& stores, Owner owner)
    : loop_(loop),
      membership_(membership),
      stores_(stores),
      owner_(std::move(owner)),
      self_(settings.group.member),
      options_(settings.batches),
      data_dir_(settings.node.data_dir) {
  // Stores open and close while there is no member: as it starts, and as it ends.
  options_.is_member = true;
  options_.commons = custody::make_commons([this] { member_ ? member_->ask_for_room() : void(); });
  options_.label_format = [this] { return member_ ? member_->common_store_format() : custody::kPlainLabels; };
}

// The member closes its shards as it ends, which needs the rest of this.
Group::~Group() { member_.reset(); }

void Group::brief(const custody::Briefing& briefing) {
  for (auto& shard : shards_) shard.first_briefing = briefing;
}

std::optional<NodeId> Group::peer_of(const network::Session& session) const {
  const NodeId bank = membership_.credentials().self;
  if (session.from != bank && session.to != bank) return std::nullopt;
  return session.from == bank ? session.to : session.from;
}

std::vector<NodeId> Group::peers_in(group::ShardId shard) const {
  std::set<NodeId> peers;
  for (const network::Session& session : membership_.map()->network.sessions()) {
    if (const auto peer = peer_of(session); peer && group::shard_of(*peer) == shard) peers.insert(*peer);
  }
  return {peers.begin(), peers.end()};
}

network::MapPtr Group::map_for(group::ShardId shard) const {
  const network::Map& whole = *membership_.map();
  std::vector<network::Session> sessions;
  for (const network::Session& session : whole.network.sessions()) {
    if (const auto peer = peer_of(session); peer && group::shard_of(*peer) == shard) sessions.push_back(session);
  }
  // A custody needs no links, which are most of a map.
  return std::make_shared<network::Map>(network::Map{.version = whole.version,
                                                     .network = {whole.network.nodes(), {}, std::move(sessions)},
                                                     .enrolments = whole.enrolments,
                                                     .mesh = whole.mesh,
                                                     .signed_at = whole.signed_at,
                                                     .wire_version = whole.wire_version,
                                                     .tombstones = whole.tombstones});
}

void Group::apply_map() {
  std::array<double, group::kShards> weights{};
  for (const network::Session& session : membership_.map()->network.sessions()) {
    if (const auto peer = peer_of(session)) weights[group::shard_of(*peer)] += session.mbps;
  }
  member_->set_weights(weights);
  member_->set_map_version(membership_.map()->version);
  for (group::ShardId shard = 0; shard < group::kShards; ++shard) {
    if (shards_[shard].custody) shards_[shard].custody->set_map(map_for(shard), membership_.credentials());
  }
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

void Group::open(group::ShardId shard, Runtime& runtime, store::DiskPtr disk, ByteView briefing,
                 std::function<void(Status)> done) {
  const custody::Briefing first_briefing = std::exchange(shards_[shard].first_briefing, {});
  options_.era = {group::era_at_peers(member_->directory()), member_->directory().era > 0};
  options_.takes_over_live_store = shards_[shard].was_served || !briefing.empty();
  options_.serves = [shard](NodeId peer) { return group::shard_of(peer) == shard; };
  const custody::Loader loader(runtime, membership_.map()->network.node(membership_.credentials().self).name, options_);
  const auto loaded = std::make_shared<Result<custody::LoadedStore>>(fail("it has not been read"));
  runtime.offload(
      Work::kDisk, [loaded, loader, disk = std::move(disk)] { *loaded = loader.load(disk); },
      [this, shard, &runtime, loaded, options = options_, done = std::move(done),
       heard = briefing.empty() ? first_briefing : custody::decode_briefing(briefing)] {
        if (!*loaded) return done(tl::unexpected(loaded->error()));
        std::unique_ptr<custody::Custody>& custody = shards_[shard].custody;
        custody =
            custody::open_loaded(runtime, std::move(**loaded), map_for(shard), membership_.credentials(), options);
        custody->take_briefing(heard);
        owner_.on_opened(*custody);
        if (shards_[shard].verifications > 0) custody->hold_space([] {});
        done({});
      });
}

Bytes Group::briefing(group::ShardId shard) const { return encode(shards_[shard].custody->briefing()); }

bool Group::has_cut_off_peer(group::ShardId shard) const {
  return std::ranges::any_of(shards_[shard].custody->outbox_peers(), [&](NodeId to) {
    return owner_.is_in_state(to, protocol::SessionState::kInfeasible) || owner_.is_checking_routes(to);
  });
}

bool Group::is_fenced() const {
  if (loop_.now() < next_look_for_fences_) return is_fenced_;
  next_look_for_fences_ = loop_.now() + 1s;
  const std::string cause = custody::fenced_cause(membership_.map()->network.node(membership_.credentials().self).name);
  return is_fenced_ = std::ranges::any_of(shards_, [&](const Shard& shard) {
           const auto refuses_to_take = [&](NodeId to) {
             // A session with several channels tells their outboxes of a refusal. Any other keeps the cause.
             return shard.custody->outbox_stats(to).problem.ends_with(cause) ||
                    owner_.last_abort_cause(to).ends_with(cause);
           };
           const auto refuses_to_give = [&](NodeId from) { return shard.custody->inbox_stats(from).problem == cause; };
           return shard.term && (std::ranges::any_of(shard.custody->outbox_peers(), refuses_to_take) ||
                                 std::ranges::any_of(shard.custody->inbox_peers(), refuses_to_give));
         });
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
  ++shards_[shard].verifications;
  if (shards_[shard].custody) shards_[shard].custody->hold_space([] {});
  // Space that was already on its way out may go during the first reading. That cannot be waited for, since the
  // store's commits may be waiting for this.
  read_in_turn({[disk] { return custody::verify_store(*disk) ? Status() : custody::verify_store(*disk); },
                [&shard = shards_[shard], done = std::move(done)](const Status& verified) {
                  if (--shard.verifications == 0 && shard.custody) shard.custody->release_space();
                  done(verified);
                }});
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

Status Group::condition(group::ShardId shard) const {
  if (const std::optional<std::string> failure = shards_[shard].custody->disk_stats().failure)
    return fail("{}", *failure);
  return {};
}

void Group::on_serving(group::ShardId shard, const group::Term& term) {
  if (!std::exchange(shards_[shard].term, term.number)) shards_[shard].served_since = loop_.now();
  stores_.set(shard, shards_[shard].custody.get());
  owner_.on_peers_changed();
}

void Group::close(group::ShardId shard) {
  if (listener.on_closing) listener.on_closing(shard);
  shards_[shard].term.reset();
  owner_.on_peers_changed();
  stores_.set(shard, nullptr);
  shards_[shard].custody.reset();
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
