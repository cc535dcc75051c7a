#include "gateway/control.h"

#include "base/threads.h"
#include "gateway/lasting_files.h"
#include "gateway/reporting/ledger_members.h"
#include "group/election/pledges.h"
#include "group/network/group_proof_file.h"
#include "io/log.h"
#include "io/processors.h"
#include "ledger/keeping/last_pages.h"
#include "node/api.h"
#include "node/reporter.h"
#include "protocol/budgets.h"
#include "store/replay.h"

namespace relaymesh::gateway {
namespace {

/// A peer that has been called for this long is away, and must not keep the gateway from serving the others.
constexpr Duration kStartUpTime = 10s;
constexpr Duration kLinkInterval = 200ms;
constexpr Duration kFileInterval = 1min;

/// The answer to a question that only needs to be done with.
struct Done {
  void add(Done /*other*/) {}
};

protocol::Post post_to(io::EventLoop& loop) { return std::bind_front(&io::EventLoop::post, &loop); }

Charter charter_of(const node::Membership& membership) {
  return {membership.map(), membership.credentials(), membership.keys_version()};
}

Result<store::DiskPtr> open_store_folder(const std::filesystem::path& data_dir, bool is_member) {
  RM_ASSIGN(store::DiskPtr disk,
            store::open_directory(data_dir / (is_member ? node::kGroupFolder : node::kLoneFolder)));
  return store::open_with_log(std::move(disk), is_member ? group::pledges_fence() : store::journal_fence());
}

}  // namespace

Result<std::unique_ptr<Control>> Control::open(io::EventLoop& loop, const Settings& settings, const Parts& parts) {
  Settings running = settings;
  const std::filesystem::path& data_dir = settings.node.data_dir;
  RM_TRY(node::finish_founding(data_dir));
  group::MemberId& member = running.group.member;
  if (std::error_code error; member != 0 && std::filesystem::is_directory(data_dir / node::kLoneFolder, error)) {
    RM_TRY(node::check_may_serve_alone(settings.group.etcd, data_dir));
    io::log_warning("group_not_founded", {{"action", "it serves alone until `relaymesh group create` is run here"}});
    member = 0;
  }
  // The store's lock comes first, so that a second process on the same folder touches nothing.
  RM_ASSIGN(store::DiskPtr disk, open_store_folder(data_dir, member != 0));
  if (member == 0) RM_TRY(node::discard_draft(data_dir));
  RM_ASSIGN(auto membership, node::Membership::open(loop, settings.node, network::NodeKind::kSite));
  if (member != settings.group.member) RM_TRY(node::check_no_member_calls(settings.group, *membership));
  std::unique_ptr<Control> control(new Control(loop, running, parts, std::move(membership)));
  if (member != 0) control->add_workers(control->wanted_workers());
  RM_TRY(member != 0 ? control->join_group(std::move(disk), group::Member::Origin::kUnknown)
                     : control->open_lone_stores(std::move(disk)));
  control->membership_->on_change([self = control.get()] { self->apply_map(); });
  RM_TRY(control->start_transport());
  control->measure_files();
  return control;
}

Control::Control(io::EventLoop& loop, Settings settings, Parts parts, std::unique_ptr<node::Membership> membership)
    : loop_(loop),
      settings_(std::move(settings)),
      parts_(std::move(parts)),
      membership_(std::move(membership)),
      front_(loop, settings_, charter_of(*membership_), ties()) {}

// Each shard that closes would otherwise be told to a transport that is half destroyed.
Control::~Control() {
  workers_.halt();
  stop_transport();
}

void Control::stop() {
  workers_.halt();
  stop_transport();
  group_.reset();
  front_.set_group(nullptr);
  node::post_last_pages(settings_.node, front_.map(), membership_->credentials());
}

Gateway::Ties Control::ties() {
  const auto clock_ahead = [this] {
    for (const auto& coordinator : membership_->coordinators()) {
      if (const auto time = coordinator->time()) return protocol::clock_lead(*time, loop_.wall_time());
    }
    return 0s;
  };
  // A relay that has stopped says so, or its host does by ICMP. Silence from all of them points to this end.
  const auto hears_no_relay = [this] {
    const io::LinkStatistics links = links_ ? links_->statistics() : io::LinkStatistics();
    return links.udp_blocked || (links.up > 0 && links.answering == 0);
  };
  return {[this] { return spreader_ && !spreader_->is_waiting(); },
          hears_no_relay,
          clock_ahead,
          [this] { return membership_->reaches_no_coordinator(); },
          [this] { return !group_ || group_->member().has_newest_map(); },
          [this](group::ShardId shard) { return group_ && group_->member().is_outreached(shard); },
          [this] { return group_ ? group_->member().common_store_format() : custody::kPlainLabels; },
          [this] { return group_ ? group_problems(group_->report()) : std::vector<std::string>(); },
          [this] { step_down(); }};
}

Status Control::open_lone_stores(store::DiskPtr disk) {
  lone_disk_ = std::move(disk);
  const std::shared_ptr<custody::Budgets> budgets = custody::make_budgets();
  RM_ASSIGN(auto stores, custody::LoneStores::load(loop_, lone_disk_, front_.map(), front_.self(), wanted_workers(),
                                                   *budgets, usable_processors()));
  if (!stores.why_unchanged().empty())
    io::log_warning("workers_unchanged", {{"workers", stores.count()}, {"reason", stores.why_unchanged()}});
  placement_ = stores.placement();
  worker_of_ = [placement = placement_](const network::Network& network, NodeId peer) {
    return network.has(peer) ? placement->store_of(network.node(peer).name) : 0;
  };
  add_workers(stores.count());
  for (size_t worker = 0; worker < stores.count(); ++worker) {
    Gateway& gateway = workers_.at(worker);
    custody::Options options = settings_.batches;
    options.commons = custody::make_commons(budgets, post_to(gateway.loop()));
    const auto serves = [&gateway, worker, of = worker_of_](NodeId peer) {
      return of(gateway.map().network, peer) == worker;
    };
    gateway.take_store(stores.open(worker, gateway.loop(), membership_->map(), membership_->credentials(), options),
                       stores.count() > 1 ? std::function(serves) : nullptr);
  }
  return {};
}

size_t Control::wanted_workers() const {
  return settings_.workers.value_or(
      default_workers(front_.map().network, front_.self(), io::granted_processors(), !front_.is_lone()));
}

void Control::add_workers(size_t count) {
  while (count > 1 && heard_.size() < count) {
    const Surroundings& heard = heard_.emplace_back();
    const Gateway::Ties copied{[&heard] { return heard.has_heard_neighbours; },
                               [&heard] { return heard.hears_no_relay; },
                               [&heard] { return heard.coordinator_clock_ahead; },
                               [&heard] { return heard.reaches_no_coordinator; },
                               [&heard] { return heard.has_newest_map; },
                               [&heard](group::ShardId shard) { return heard.outreached.test(shard); },
                               [&heard] { return heard.common_store_format; },
                               [&heard] { return heard.group_problems; },
                               [this] { workers_.tell_control([this] { step_down(); }); }};
    workers_.add([&](io::EventLoop& loop) {
      return std::make_unique<Gateway>(loop, settings_, charter_of(*membership_), copied);
    });
  }
}

size_t Control::worker_of(NodeId peer) const {
  return workers_.are_apart() ? worker_of_(front_.map().network, peer) : 0;
}

Status Control::join_group(store::DiskPtr disk, group::Member::Origin origin) {
  const Group::Owner owner{[this] { claim_peers(); }, [this] { start_links(); }, [this] { tell_workers(told_); }};
  RM_ASSIGN(group_, Group::start(loop_, settings_, parts_, std::move(disk), origin, *membership_, workers_, owner));
  worker_of_ = [deal = group_->deal()](const network::Network&, NodeId peer) { return deal[group::shard_of(peer)]; };
  front_.set_group(group_.get());
  return {};
}

void Control::hold_space(Task held) {
  workers_.ask_all<Done>(
      [](Gateway& gateway, const auto& reply) { gateway.lone_custody().hold_space([reply] { reply({}); }); },
      [held = std::move(held)](Done) { held(); });
}

void Control::release_space() {
  if (lone_disk_ && failure_) workers_.tell_all([](Gateway& gateway) { gateway.lone_custody().release_space(); });
}

Status Control::become_member(const node::GroupSettings& group, node::GroupDraft& draft) {
  failure_ = start_as_founder(group, draft);
  if (failure_) return {};
  front_.displace();
  loop_.stop();
  return failure_;
}

Status Control::start_as_founder(const node::GroupSettings& group, node::GroupDraft& draft) {
  workers_.halt();
  custody::Briefing briefing;
  workers_.tell_all([&](Gateway& gateway) {
    custody::Briefing part = gateway.lone_custody().briefing();
    briefing.outboxes.merge(part.outboxes);
    briefing.inboxes.merge(part.inboxes);
    briefing.label_formats.merge(part.label_formats);
  });
  stop_transport();
  workers_.tell_all([](Gateway& gateway) { gateway.take_store(nullptr, nullptr); });
  const auto copy = [&] { return draft.copy(*lone_disk_, front_.map().network); };
  // The closed store's last job may still be writing what nobody was told of.
  RM_TRY(copy() ? Status() : copy());
  RM_TRY(draft.complete());
  RM_TRY(draft.put_in_place());
  lone_disk_.reset();
  settings_.group = group;
  RM_ASSIGN(store::DiskPtr disk, open_store_folder(settings_.node.data_dir, true));
  RM_TRY(join_group(std::move(disk), group::Member::Origin::kJustFounded));
  group_->brief(briefing);
  RM_TRY(start_transport());
  return workers_.start();
}

Status Control::start_transport() {
  const network::MapPtr& map = membership_->map();
  const network::Credentials& credentials = membership_->credentials();
  const io::LinkOptions options{settings_.node.listen,       parts_.shaper,
                                settings_.node.link_threads, settings_.node.udp_offload,
                                settings_.group.member,      node::open_group_proofs(loop_, settings_.node.data_dir)};
  RM_ASSIGN(links_, io::UdpLinks::listen(loop_, options, map, credentials));
  start_endpoints(parts_.wrap_links(*links_, map, credentials.self));
  apply_peers();
  workers_.tell_all(&Gateway::start_backlogs);
  start_coordinator_link();
  wire::LinkListener& core = switch_ ? static_cast<wire::LinkListener&>(*switch_) : front_.endpoint();
  spreader_ = std::make_unique<node::KeySpreader>(loop_, *membership_, *links_, core, settings_.group.member);
  if (workers_.are_apart()) spreader_->on_heard_enough = [this] { tell_of_links(); };
  if (group_ || workers_.are_apart()) tell_of_links();
  // Started before its group is made, a member would displace the lone gateway at their relays.
  if (!group_ || !group_->report().members.empty()) start_links();
  return {};
}

void Control::start_endpoints(wire::Links& links) {
  protocol::EndpointOptions options = settings_.planning;
  options.member = settings_.group.member;
  if (!workers_.are_apart())
    return front_.start_endpoint(parts_.make_endpoint, links, options, [this] { return links_->any_up(); });
  std::vector<protocol::Switch::Worker> loops;
  for (size_t worker = 0; worker < workers_.count(); ++worker)
    loops.push_back({&workers_.at(worker).loop(), post_to(workers_.at(worker).loop())});
  switch_ = std::make_unique<protocol::Switch>(loop_, post_to(loop_), links, loops, membership_->map(), front_.self(),
                                               worker_of_);
  workers_.set_switch(switch_.get());
  options.budgets = std::make_shared<protocol::Budgets>(options.member != 0);
  for (size_t worker = 0; worker < workers_.count(); ++worker) {
    protocol::Port& port = switch_->port(worker);
    options.port = &port;
    workers_.at(worker).start_endpoint(parts_.make_endpoint, port, options, [&port] { return port.any_up(); });
  }
}

void Control::start_coordinator_link() {
  const auto read = [this](node::Reading::Purpose purpose, std::function<void(node::Reading)> reply) {
    workers_.sum([purpose](Gateway& gateway) { return gateway.read(purpose); }, std::move(reply));
  };
  const auto advise = [this](const planner::Advice& advice, std::function<void(Status)> reply) {
    workers_.ask<Status>(
        worker_of(advice.to), [advice](Gateway& gateway, const auto& tell) { tell(gateway.endpoint().advise(advice)); },
        std::move(reply));
  };
  const auto probe = [this](const std::vector<wire::Route>& routes, std::function<void(protocol::ProbedRoutes)> reply) {
    workers_.ask_all<protocol::ProbedRoutes>(
        [routes](Gateway& gateway, const auto& tell) { gateway.endpoint().probe(routes, tell); }, std::move(reply));
  };
  coordinator_ = node::CoordinatorLink::create(
      loop_, *membership_,
      {read, [this] { workers_.settle(); }, advise, [this](node::NodeStatus& status) { describe(status); },
       settings_.group.member, [this] { return group_ ? members_with_pages(group_->report()) : node::Boots(); },
       links_->started().value_or(WallTime()),
       [this] { return group_ ? listed_members(group_->report()) : std::set<uint32_t>(); }, probe});
}

void Control::start_links() {
  if (spreader_ && !std::exchange(has_started_links_, true)) links_->start(*spreader_);
}

void Control::stop_transport() {
  link_timer_.cancel();
  coordinator_.reset();
  spreader_.reset();
  workers_.tell_all(&Gateway::stop_endpoint);
  workers_.settle();
  workers_.set_switch(nullptr);
  if (switch_) switch_->flush();
  switch_.reset();
  links_.reset();
  has_started_links_ = false;
}

void Control::claim_peers() {
  // A session's usage goes with it.
  if (coordinator_) coordinator_->count();
  if (switch_) switch_->claim({settings_.group.member, group_->terms()});
}

void Control::apply_peers() {
  if (!group_) return;
  claim_peers();
  workers_.tell_all([terms = group_->terms()](Gateway& gateway) { gateway.set_peers(terms); });
}

void Control::apply_map() {
  const Charter charter = charter_of(*membership_);
  front_.set_charter(charter);
  if (group_) group_->apply_map();
  workers_.tell_all([charter](Gateway& gateway) {
    gateway.set_charter(charter);
    gateway.apply_map();
  });
  if (!links_) return;
  if (switch_) switch_->set_map(charter.map);
  links_->set_map(charter.map, charter.credentials);
  apply_peers();
}

void Control::tell_of_links() {
  link_timer_.set_after(kLinkInterval);
  if (group_) {
    auto links = links_->statistics();
    group_->member().set_reach(links.answering);
    group_->member().set_silent_relays(std::move(links.silent));
  }
  if (!workers_.are_apart()) return;
  const Gateway::Ties& live = front_.ties();
  tell_workers({.has_heard_neighbours = live.has_heard_neighbours(),
                .hears_no_relay = live.hears_no_relay(),
                .coordinator_clock_ahead = live.coordinator_clock_ahead(),
                .reaches_no_coordinator = live.reaches_no_coordinator(),
                .group_problems = live.group_problems()});
}

void Control::tell_workers(Surroundings now) {
  if (!workers_.are_apart()) return;
  const Gateway::Ties& live = front_.ties();
  now.has_newest_map = live.has_newest_map();
  now.common_store_format = live.common_store_format();
  for (group::ShardId shard = 0; shard < group::kShards; ++shard) now.outreached[shard] = live.is_outreached(shard);
  if (std::exchange(told_, now) == now) return;
  for (size_t worker = 0; worker < workers_.count(); ++worker)
    workers_.tell(worker, [&heard = heard_[worker], now](Gateway&) { heard = now; });
}

void Control::measure_files() {
  const auto bytes = std::make_shared<uint64_t>();
  const auto measure = [bytes, settings = settings_.node, folder = group_ ? node::kGroupFolder : node::kLoneFolder] {
    *bytes = lasting_file_bytes(settings, settings.data_dir / folder);
  };
  loop_.offload(Work::kDisk, measure, lifetime_.guard([this, bytes] {
    const auto set = [bytes = *bytes](Gateway& gateway) { gateway.set_lasting_file_bytes(bytes); };
    if (workers_.are_apart()) set(front_);
    workers_.tell_all(set);
    file_timer_.set_after(kFileInterval);
  }));
}

void Control::check_ready(std::function<void(Status)> reply) {
  const auto judge = [this](const Readiness& all) -> Status {
    if (front_.is_displaced()) return fail("a newer process has taken this gateway's place");
    if (all.has_failed_disk) return fail("the disk has failed");
    RM_TRY(node::check_linked(links_->statistics()));
    if (group_) return group_->check_ready();
    const bool is_starting = loop_.now() < std::max(started_, all.calling_since) + kStartUpTime;
    if (all.catching_up > 0 && (all.catching_up == all.sessions || is_starting))
      return fail("it has yet to compare chains with its peers");
    return {};
  };
  workers_.sum(&Gateway::readiness, [judge, reply = std::move(reply)](const Readiness& all) { reply(judge(all)); });
}

void Control::describe(node::NodeStatus& status) const {
  status.links = node::link_statuses(links_->statistics());
  if (!group_) return;
  const group::GroupReport report = group_->report();
  status.group = group_status(report);
  if (const auto problems = group_problems(report); status.problem.empty() && !problems.empty())
    status.problem = problems.front();
}

void Control::step_down() {
  if (std::exchange(is_stepping_down_, true)) return;
  front_.displace();
  workers_.tell_all(&Gateway::displace);
  // Not inside an endpoint's own call.
  loop_.post(lifetime_.guard([this] {
    stop_transport();
    // Only now is it sure that no worker confirms anything more.
    io::log_error("displaced", {{"reason", "a newer process, or a group, runs with this gateway's key"},
                                {"action", "stop this one, or stop the other and restart this one"}});
    if (group_) group_->drain([] {});
  }));
}

}  // namespace relaymesh::gateway
