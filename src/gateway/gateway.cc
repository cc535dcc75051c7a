#include "gateway/gateway.h"

#include "gateway/causes.h"
#include "gateway/reporting/holdings.h"
#include "io/log.h"
#include "node/report_names.h"
#include "protocol/port.h"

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

constexpr Duration kCauseInterval = 2s;
constexpr Duration kSpoolFullMemory = 10s;

}  // namespace

void Readiness::add(const Readiness& other) {
  has_failed_disk |= other.has_failed_disk;
  sessions += other.sessions;
  catching_up += other.catching_up;
  calling_since = std::max(calling_since, other.calling_since);
}

void Gateway::take_store(std::unique_ptr<custody::Custody> custody, std::function<bool(NodeId)> serves) {
  stores_ = {};
  lone_custody_ = std::move(custody);
  if (!lone_custody_) return;
  watch(*lone_custody_);
  stores_.add_lone(*lone_custody_, std::move(serves));
}

void Gateway::watch(custody::Custody& custody) {
  custody.on_event(log_event);
  custody.set_lasting_file_bytes(lasting_file_bytes_);
  custody.on_stored([this](NodeId) { on_stored(); });
}

void Gateway::set_lasting_file_bytes(uint64_t bytes) {
  lasting_file_bytes_ = bytes;
  for (custody::Custody* custody : stores_.all()) custody->set_lasting_file_bytes(bytes);
}

void Gateway::start_endpoint(const EndpointFactory& make, wire::Links& links, const protocol::EndpointOptions& options,
                             std::function<bool()> has_link) {
  endpoint_ = make(loop_, links, *this, charter_.map, charter_.credentials, options);
  endpoint_->on_checked = [this](NodeId to) { on_checked(to); };
  port_ = options.port;
  if (port_ != nullptr) port_->attach(endpoint_.get());
  if (lone_custody_)
    lone_custody_->set_isolation_test([this, has_link = std::move(has_link)] { return endpoint_ && !has_link(); });
  cause_timer_.set_after(kCauseInterval);
}

void Gateway::stop_endpoint() {
  endpoint_.reset();
  if (port_ != nullptr) std::exchange(port_, nullptr)->attach(nullptr);
}

void Gateway::start_backlogs() {
  for (const node::Backlog& backlog : backlogs()) {
    if (backlog.pending_batches > 0) endpoint_->start_now(backlog.to);
  }
}

void Gateway::apply_map() {
  if (lone_custody_) lone_custody_->set_map(charter_.map, charter_.credentials);
  on_map();
  if (endpoint_) endpoint_->set_map(charter_.map, charter_.credentials);
}

void Gateway::set_peers(const std::map<NodeId, uint64_t>& terms) {
  if (!endpoint_) return;
  endpoint_->set_peers(terms);
  stored_timer_.set_within(0s);
}

Readiness Gateway::readiness() const {
  if (is_displaced_) return {};
  Readiness own{.has_failed_disk = stores_.disk_stats().failure.has_value(),
                .calling_since = endpoint_->calling_since().value_or(loop_.now())};
  if (!is_lone()) return own;
  const auto count = [&](bool is_behind) {
    ++own.sessions;
    own.catching_up += is_behind ? 1 : 0;
  };
  for (const NodeId to : stores_.outbox_peers()) {
    if (sends_to(to)) count(custody(to).outbox_stats(to).catching_up);
  }
  for (const NodeId from : stores_.inbox_peers()) {
    if (receives_from(from)) count(custody(from).inbox_stats(from).catching_up);
  }
  return own;
}

bool Gateway::knows_all_sessions() const {
  if (is_displaced_ || !ties_.has_heard_neighbours()) return false;
  return charter_.keys_version <= map().version && ties_.has_newest_map();
}

bool Gateway::may_have_returned(const ChannelId& channel, custody::Side side) const {
  return !(side == custody::Side::kOutbox ? sends_to(channel) : receives_from(channel)) && awaits_map();
}

bool Gateway::awaits_map() const {
  // A bank that has left has no relay to ask, and must still be able to empty its inboxes.
  return !map().enrolment(self()).has_left() && !knows_all_sessions();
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
  if (is_displaced_ || !sends_to(to)) return kOpen;
  endpoint_->start_now(to);
  const protocol::Intake intake = endpoint_->intake(to);
  // The bank may well have the routes that this member lacks, and the shard is about to move.
  const bool may_be_ours_alone =
      intake == kRefusing && ties_.is_outreached(group::shard_of(to)) && session(to).cut_has_failed;
  return may_be_ours_alone ? kChecking : intake;
}

protocol::SessionReport Gateway::session(NodeId to) const {
  return sends_to(to) ? endpoint_->session(to) : protocol::SessionReport{.to = to};
}

std::vector<protocol::InboundReport> Gateway::inbound() const {
  const std::vector<protocol::InboundReport> live = endpoint_->inbound();
  std::vector<protocol::InboundReport> all;
  for (const NodeId from : inbound_peers()) all.push_back(report_of(from, live));
  return all;
}

protocol::InboundReport Gateway::inbound(NodeId from) const { return report_of(from, endpoint_->inbound()); }

std::string_view Gateway::state_name(const ChannelId& to) const {
  if (custody(to).outbox_stats(to).forked) return node::kForkedName;
  return sends_to(to) ? node::name_of(endpoint_->state(to.peer)) : kRemovedName;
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

node::Reading Gateway::read(node::Reading::Purpose purpose) {
  node::Reading reading{backlogs(), endpoint_->sessions(), endpoint_->health()};
  if (purpose == node::Reading::Purpose::kLedger) {
    reading.usage = endpoint_->take_usage();
    reading.inbound = endpoint_->inbound();
    return reading;
  }
  for (const node::Backlog& backlog : reading.backlogs) {
    if (spool_is_full({backlog.to, backlog.channel})) reading.full_spools.insert(backlog.to);
    if (const std::optional<Cause> lapse = lapse_cause(*this, backlog.to)) reading.lapses[backlog.to] = lapse->what;
  }
  for (const custody::Custody* custody : stores_.all()) node::describe_store(reading.stores, *custody);
  return reading;
}

void Gateway::log_causes() {
  if (is_displaced_) return;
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
  displace();
  ties_.on_displaced();
}

void Gateway::displace() {
  if (std::exchange(is_displaced_, true)) return;
  for (custody::Custody* custody : stores_.all()) custody->displace();
}

}  // namespace relaymesh::gateway
