#include "gateway/gateway.h"

#include "gateway/causes.h"
#include "gateway/lasting_files.h"
#include "gateway/reporting/holdings.h"
#include "gateway/reporting/ledger_members.h"
#include "group/network/group_proof_file.h"
#include "io/log.h"
#include "ledger/keeping/last_pages.h"
#include "node/api.h"
#include "node/report_names.h"
#include "node/reporter.h"

namespace relaymesh::gateway {
namespace {

void log_event(const custody::Event& event) {
  using enum custody::Event::Level;
  const auto log = event.level == kError ? io::log_error : event.level == kWarning ? io::log_warning : io::log_info;
  if (event.peer.empty()) return log(event.name, {{"reason", event.reason}});
  log(event.name, {{"peer", event.peer}, {"reason", event.reason}});
}

protocol::InboundReport report_of(NodeId from, const std::vector<protocol::InboundReport>& reports) {
  const auto found = std::ranges::lower_bound(reports, from, {}, &protocol::InboundReport::from);
  return found != reports.end() && found->from == from ? *found : protocol::InboundReport{.from = from};
}

/// A peer that has been called for this long is away, and must not keep the gateway from serving the others.
constexpr Duration kStartUpTime = 10s;
constexpr Duration kCauseInterval = 2s;
constexpr Duration kSpoolFullMemory = 10s;
constexpr Duration kLinkInterval = 200ms;
constexpr Duration kFileInterval = 1min;

}  // namespace

Result<std::unique_ptr<Gateway>> Gateway::start(io::EventLoop& loop, const Settings& settings, const Parts& parts) {
  std::unique_ptr<Gateway> gateway(new Gateway(loop, settings, parts));
  const std::filesystem::path& data_dir = settings.node.data_dir;
  RM_TRY(node::finish_founding(data_dir));
  group::MemberId& member = gateway->settings_.group.member;
  if (std::error_code error; member != 0 && std::filesystem::is_directory(data_dir / node::kLoneFolder, error)) {
    RM_TRY(node::check_may_serve_alone(settings.group.etcd, data_dir));
    io::log_warning("group_not_founded", {{"action", "it serves alone until `relaymesh group create` is run here"}});
    member = 0;
  }
  // The store's lock comes first, so that a second process on the same folder touches nothing.
  RM_ASSIGN(store::DiskPtr disk,
            store::open_directory(data_dir / (member != 0 ? node::kGroupFolder : node::kLoneFolder)));
  if (member == 0) RM_TRY(node::discard_draft(data_dir));
  RM_ASSIGN(gateway->membership_, node::Membership::open(loop, settings.node, network::NodeKind::kSite));
  node::Membership& membership = *gateway->membership_;
  if (member != settings.group.member) RM_TRY(node::check_no_member_calls(settings.group, membership));
  RM_TRY(gateway->start_stores(std::move(disk)));
  membership.on_change([self = gateway.get()] { self->apply_map(); });
  RM_TRY(gateway->start_transport());
  gateway->measure_files();
  return gateway;
}

// Each shard that closes would otherwise be told to a transport that is half destroyed.
Gateway::~Gateway() { stop_transport(); }

void Gateway::stop() {
  stop_transport();
  group_.reset();
  node::post_last_pages(settings_.node, map(), membership_->credentials());
}

void Gateway::stop_transport() {
  if (transport_) transport_->coordinator.reset();
  transport_.reset();
}

Status Gateway::start_stores(store::DiskPtr disk, group::Member::Origin origin) {
  if (settings_.group.member != 0) {
    const Group::Owner owner{std::bind_front(&Gateway::watch, this),
                             [this] { apply_peers(); },
                             [this] { start_links(); },
                             [this](NodeId to, protocol::SessionState state) {
                               return transport_ && sends_to(to) && transport_->endpoint->state(to) == state;
                             },
                             [this](NodeId to) { return transport_ && session(to).checking_routes; },
                             [this](NodeId to) { return transport_ ? session(to).aborts.last_cause : ""; }};
    RM_ASSIGN(group_, Group::start(loop_, settings_, parts_, std::move(disk), origin, *membership_, stores_, owner));
    return {};
  }
  lone_disk_ = std::move(disk);
  RM_ASSIGN(lone_custody_, custody::Custody::open(loop_, lone_disk_, membership_->map(), membership_->credentials(),
                                                  settings_.batches));
  watch(*lone_custody_);
  lone_custody_->set_isolation_test([this] { return transport_ && !transport_->links->any_up(); });
  stores_.add_whole(*lone_custody_);
  return {};
}

Status Gateway::become_member(const node::GroupSettings& group, node::GroupDraft& draft) {
  failure_ = start_as_founder(group, draft);
  if (failure_) return {};
  displaced_ = true;
  loop_.stop();
  return failure_;
}

Status Gateway::start_as_founder(const node::GroupSettings& group, node::GroupDraft& draft) {
  const custody::Briefing briefing = lone_custody_->briefing();
  stop_transport();
  stores_ = {};
  lone_custody_.reset();
  const auto copy = [&] { return draft.copy(*lone_disk_, map().network); };
  // The closed store's last job may still be writing what nobody was told of.
  RM_TRY(copy() ? Status() : copy());
  RM_TRY(draft.complete());
  RM_TRY(draft.put_in_place());
  lone_disk_.reset();
  settings_.group = group;
  RM_ASSIGN(store::DiskPtr disk, store::open_directory(settings_.node.data_dir / node::kGroupFolder));
  RM_TRY(start_stores(std::move(disk), group::Member::Origin::kJustFounded));
  group_->brief(briefing);
  return start_transport();
}

void Gateway::apply_peers() {
  if (!transport_ || !group_) return;
  if (transport_->coordinator) transport_->coordinator->count();
  transport_->endpoint->set_peers(group_->terms());
  loop_.post(lifetime_.guard([this] {
    if (on_stored) on_stored();
  }));
}

void Gateway::watch(custody::Custody& custody) {
  custody.on_event(log_event);
  custody.set_lasting_file_bytes(lasting_file_bytes_);
  custody.on_stored([this](NodeId) {
    if (on_stored) on_stored();
  });
}

Status Gateway::start_transport() {
  const network::MapPtr& map = membership_->map();
  const network::Credentials& credentials = membership_->credentials();
  transport_ = std::make_unique<Transport>();
  auto& [links, endpoint, coordinator, spreader, has_started_links] = *transport_;
  const io::LinkOptions options{settings_.node.listen,       parts_.shaper,
                                settings_.node.link_threads, settings_.node.udp_offload,
                                settings_.group.member,      node::open_group_proofs(loop_, settings_.node.data_dir)};
  RM_ASSIGN(links, io::UdpLinks::listen(loop_, options, map, credentials));
  protocol::EndpointOptions planning = settings_.planning;
  planning.member = settings_.group.member;
  endpoint = parts_.make_endpoint(loop_, *links, *this, map, credentials, planning);
  endpoint->on_checked = [this](NodeId to) { on_checked(to); };
  apply_peers();
  for (const node::Backlog& backlog : backlogs()) {
    if (backlog.pending_batches > 0) endpoint->start_now(backlog.to);
  }
  coordinator = node::CoordinatorLink::create(
      loop_, *membership_, *endpoint,
      {[this] { return backlogs(); }, [this](node::NodeStatus& status) { describe(status); }, settings_.group.member,
       [this] { return group_ ? members_with_pages(group_->report()) : node::Boots(); },
       links->started().value_or(WallTime()),
       [this] { return group_ ? listed_members(group_->report()) : std::set<uint32_t>(); }});
  cause_timer_.set_after(kCauseInterval);
  if (group_) link_timer_.set_after(kLinkInterval);
  spreader = std::make_unique<node::KeySpreader>(loop_, *membership_, *links, *endpoint, settings_.group.member);
  // Started before its group is made, a member would displace the lone gateway at their relays.
  if (!group_ || !group_->report().members.empty()) start_links();
  return {};
}

void Gateway::start_links() {
  if (transport_ && !std::exchange(transport_->has_started_links, true))
    transport_->links->start(*transport_->spreader);
}

void Gateway::tell_group_of_links() {
  if (!transport_) return;
  link_timer_.set_after(kLinkInterval);
  auto links = transport_->links->statistics();
  group_->member().set_reach(links.answering);
  group_->member().set_silent_relays(std::move(links.silent));
}

void Gateway::measure_files() {
  const auto bytes = std::make_shared<uint64_t>();
  const auto measure = [bytes, settings = settings_.node, folder = is_lone() ? node::kLoneFolder : node::kGroupFolder] {
    *bytes = lasting_file_bytes(settings, settings.data_dir / folder);
  };
  loop_.offload(Work::kDisk, measure, lifetime_.guard([this, bytes] {
    lasting_file_bytes_ = *bytes;
    for (custody::Custody* custody : stores_.all()) custody->set_lasting_file_bytes(*bytes);
    file_timer_.set_after(kFileInterval);
  }));
}

void Gateway::apply_map() {
  const network::MapPtr& map = membership_->map();
  const network::Credentials& credentials = membership_->credentials();
  if (group_) group_->apply_map();
  if (lone_custody_) lone_custody_->set_map(map, credentials);
  if (!transport_) return;
  transport_->endpoint->set_map(map, credentials);
  transport_->links->set_map(map, credentials);
  apply_peers();
}

Status Gateway::check_ready() const {
  if (transport() == nullptr) return fail("a newer process has taken this gateway's place");
  if (stores_.disk_stats().failure) return fail("the disk has failed");
  RM_TRY(node::check_linked(transport_->links->statistics()));
  if (group_) return group_->check_ready();
  size_t sessions = 0;
  size_t catching_up = 0;
  const auto count = [&](bool is_behind) {
    ++sessions;
    catching_up += is_behind ? 1 : 0;
  };
  for (const NodeId to : stores_.outbox_peers()) {
    if (sends_to(to)) count(custody(to).outbox_stats(to).catching_up);
  }
  for (const NodeId from : stores_.inbox_peers()) {
    if (receives_from(from)) count(custody(from).inbox_stats(from).catching_up);
  }
  const Instant called = std::max(started_, transport_->endpoint->calling_since().value_or(loop_.now()));
  if (catching_up > 0 && (catching_up == sessions || loop_.now() < called + kStartUpTime)) {
    return fail("it has yet to compare chains with its peers");
  }
  return {};
}

bool Gateway::knows_all_sessions() const {
  if (transport() == nullptr || transport_->spreader->is_waiting()) return false;
  return membership_->keys_version() <= map().version && (!group_ || group_->member().has_newest_map());
}

bool Gateway::may_have_returned(const ChannelId& channel, custody::Side side) const {
  return !(side == custody::Side::kOutbox ? sends_to(channel) : receives_from(channel)) && awaits_map();
}

bool Gateway::awaits_map() const {
  // A bank that has left has no relay to ask, and must still be able to empty its inboxes.
  return !map().enrolment(self()).has_left() && !knows_all_sessions();
}

std::chrono::seconds Gateway::coordinator_clock_ahead() const {
  for (const auto& coordinator : membership_->coordinators()) {
    if (const std::optional<WallTime> time = coordinator->time()) return protocol::clock_lead(*time, loop_.wall_time());
  }
  return 0s;
}

bool Gateway::is_closing(NodeId to) const {
  const network::Session* session = map().network.find_session(self(), to);
  return session != nullptr && session->closing;
}

std::vector<NodeId> Gateway::outbound_peers() const {
  std::vector<NodeId> peers = stores_.outbox_peers();
  std::erase_if(peers, [this](NodeId to) {
    const custody::OutboxStats outbox = custody(to).outbox_stats(to);
    return !sends_to(to) && outbox.collected_seq >= outbox.last_seq && channels(to, custody::Side::kOutbox).size() == 1;
  });
  return peers;
}

std::vector<NodeId> Gateway::inbound_peers() const {
  std::vector<NodeId> peers = stores_.inbox_peers();
  std::erase_if(peers, [this](NodeId from) {
    const custody::InboxStats inbox = custody(from).inbox_stats(from);
    return !receives_from(from) && inbox.collected_seq >= inbox.last_seq &&
           channels(from, custody::Side::kInbox).size() == 1;
  });
  return peers;
}

std::vector<ChannelId> Gateway::channels(NodeId peer, custody::Side side) const {
  const auto is_uncollected = [](const auto& stats) { return stats.collected_seq < stats.last_seq; };
  std::vector<ChannelId> all{peer};
  for (std::string& name : custody(peer).named_channels(peer, side)) {
    ChannelId channel(peer, std::move(name));
    if (side == custody::Side::kOutbox ? sends_to(channel) || is_uncollected(custody(peer).outbox_stats(channel))
                                       : receives_from(channel) || is_uncollected(custody(peer).inbox_stats(channel)))
      all.push_back(std::move(channel));
  }
  return all;
}

protocol::Intake Gateway::intake(NodeId to) {
  using enum protocol::Intake;
  if (transport() == nullptr || !sends_to(to)) return kOpen;
  transport()->endpoint->start_now(to);
  const protocol::Intake intake = transport()->endpoint->intake(to);
  // The bank may well have the routes that this member lacks, and the shard is about to move.
  const bool may_be_ours_alone = intake == kRefusing && group() != nullptr &&
                                 group()->member().is_outreached(group::shard_of(to)) && session(to).cut_has_failed;
  return may_be_ours_alone ? kChecking : intake;
}

protocol::SessionReport Gateway::session(NodeId to) const {
  return sends_to(to) ? transport_->endpoint->session(to) : protocol::SessionReport{.to = to};
}

std::vector<protocol::InboundReport> Gateway::inbound() const {
  const std::vector<protocol::InboundReport> live = transport_->endpoint->inbound();
  std::vector<protocol::InboundReport> all;
  for (const NodeId from : inbound_peers()) all.push_back(report_of(from, live));
  return all;
}

protocol::InboundReport Gateway::inbound(NodeId from) const { return report_of(from, transport_->endpoint->inbound()); }

std::string_view Gateway::state_name(const ChannelId& to) const {
  if (custody(to).outbox_stats(to).forked) return node::kForkedName;
  return sends_to(to) ? node::name_of(transport_->endpoint->state(to.peer)) : kRemovedName;
}

void Gateway::note_spool(const ChannelId& to, bool is_full) {
  is_full ? void(spool_full_at_[to] = loop_.now()) : void(spool_full_at_.erase(to));
}

bool Gateway::spool_is_full(const ChannelId& to) const {
  return spool_full_at_.contains(to) && loop_.now() < spool_full_at_.at(to) + kSpoolFullMemory;
}

node::Backlog Gateway::backlog(const ChannelId& to) const { return node::backlog_of(custody(to), to); }

std::vector<node::Backlog> Gateway::backlogs() const {
  std::vector<node::Backlog> all;
  for (const custody::Custody* custody : stores_.all())
    std::ranges::move(node::backlogs_of(*custody), std::back_inserter(all));
  for (node::Backlog& one : all) {
    if (one.pending_batches == 0 || sends_to({one.to, one.channel})) continue;
    one.is_held = true;
    one.problem = "batches wait for it to return to the map";
  }
  return all;
}

void Gateway::describe(node::NodeStatus& status) const {
  status.links = node::link_statuses(transport_->links->statistics());
  for (node::SessionStatus& session : status.sessions) {
    const auto is_full = [this](const ChannelId& to) { return spool_is_full(to); };
    const NodeId to = session.backlog.to;
    session.spool_is_full = stores_.serves(to) && std::ranges::any_of(channels(to, custody::Side::kOutbox), is_full);
    if (const std::optional<Cause> lapse = lapse_cause(*this, to)) {
      session.turns_away = true;
      session.backlog.problem = lapse->what;
    }
  }
  for (const custody::Custody* custody : stores_.all()) node::describe_store(status, *custody);
  if (!group_) return;
  const group::GroupReport report = group_->report();
  status.group = group_status(report);
  if (const auto problems = group_problems(report); status.problem.empty() && !problems.empty())
    status.problem = problems.front();
}

void Gateway::log_causes() {
  if (transport() == nullptr) return;
  cause_timer_.set_after(kCauseInterval);
  const auto note = [this](std::string_view direction, const ChannelId& channel, const std::optional<Cause>& cause) {
    const std::string text = cause ? cause->text() : "";
    if (std::exchange(logged_causes_[{direction, channel}], text) == text) return;
    if (!cause) return io::log_info("session_goes_on", {{direction, names_of(channel).label()}});
    io::log_warning("session_held", {{direction, names_of(channel).label()}, {"cause", cause->code}, {"reason", text}});
  };
  const auto note_clock = [this](NodeId peer, std::chrono::seconds ahead) {
    if (ahead == 0s && !logged_causes_.contains({"clock", peer})) return;
    const std::optional<Cause> warning = peer_clock_warning(*this, peer);
    const std::string text = warning ? warning->text() : "";
    if (std::exchange(logged_causes_[{"clock", peer}], text) != text && warning)
      io::log_warning("clocks_differ", {{"reason", text}});
  };
  for (const NodeId to : outbound_peers()) {
    const protocol::SessionReport report = session(to);
    for (const ChannelId& channel : channels(to, custody::Side::kOutbox))
      note("to", channel, outbound_cause(*this, report, channel.name));
    note_clock(to, report.peer_clock_ahead);
  }
  for (const protocol::InboundReport& report : inbound()) {
    for (const ChannelId& channel : channels(report.from, custody::Side::kInbox))
      note("from", channel, inbound_cause(*this, report, channel.name));
    note_clock(report.from, report.peer_clock_ahead);
  }
}

const Replans& Gateway::replans(NodeId to) const {
  static const Replans none;
  const auto found = replans_.find(to);
  return found != replans_.end() ? found->second : none;
}

void Gateway::on_session_state(NodeId to, protocol::SessionState state) {
  const auto log = state == protocol::SessionState::kProtected ? io::log_info : io::log_warning;
  log("session_state", {{"to", name_of(to)}, {"state", node::name_of(state)}});
}

void Gateway::on_replanned(NodeId to, Duration took) {
  Replans& replans = replans_[to];
  if (replans.recent.size() == Replans::kMaxRecent) replans.recent.pop_front();
  replans.recent.push_back(took);
  ++replans.count;
  replans.total += took;
}

void Gateway::on_displaced() {
  io::log_error("displaced", {{"reason", "a newer process, or a group, runs with this gateway's key"},
                              {"action", "stop this one, or stop the other and restart this one"}});
  displaced_ = true;
  for (custody::Custody* custody : stores_.all()) custody->displace();
  // Not inside the endpoint's own call.
  loop_.post(lifetime_.guard([this] {
    transport_.reset();
    if (group_) group_->drain([] {});
  }));
}

}  // namespace relaymesh::gateway
