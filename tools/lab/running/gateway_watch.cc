#include "lab/running/gateway_watch.h"

namespace relaymesh::lab {
namespace {

constexpr Duration kLookEvery = 100ms;
/// Idle sessions get a look this often. That is less than a run waits for its last symbols.
constexpr Duration kLookAtAllEvery = 500ms;
/// So do the suspects, once they are this dear to work out.
constexpr size_t kManyFailingLinks = 32;
/// Long enough for all the sessions that one failure touches to change.
constexpr Duration kLookSoon = 5ms;
/// A look that is this late shows that the gateway's loop was not turning.
constexpr double kLapseMs = 200;

std::string_view hold_of(const protocol::SessionReport& report) {
  if (report.held_by != protocol::Hold::kNone) return protocol::name(report.held_by);
  return report.in_flight_bytes > 0 ? "in_flight" : "nothing_to_send";
}

}  // namespace

void add_sending(Activity& activity, Tap& tap) {
  for (const auto& [session, bytes] : tap.take_sending()) {
    activity.sending.push_back(session);
    activity.launched_bytes.push_back(bytes);
  }
}

GatewayWatch::GatewayWatch(Runtime& runtime, protocol::EndpointOwner& owner, Witness& witness, Tap* tap,
                           const network::Network& network, NodeId self)
    : runtime_(runtime),
      owner_(owner),
      witness_(witness),
      tap_(tap),
      network_(network),
      self_(self),
      process_(runtime.random().next()),
      timer_(runtime, [this] { look(); }) {}

void GatewayWatch::start(const protocol::Endpoint& endpoint) {
  endpoint_ = &endpoint;
  looked_ms_ = witness_.board().now_ms();
  timer_.set_within(kLookSoon);
}

void GatewayWatch::on_session_state(NodeId to, protocol::SessionState state) {
  timer_.set_within(kLookSoon);
  owner_.on_session_state(to, state);
}

void GatewayWatch::on_replanned(NodeId to, Duration took) {
  witness_.notes().replans.push_back({witness_.board().now_ms(), to_ms(took)});
  timer_.set_within(kLookSoon);
  owner_.on_replanned(to, took);
}

void GatewayWatch::on_displaced() {
  endpoint_ = nullptr;
  owner_.on_displaced();
}

void GatewayWatch::look() {
  if (displaced()) return;
  timer_.set_after(kLookEvery);
  const double now_ms = witness_.board().now_ms();
  Activity activity{std::max(std::exchange(looked_ms_, now_ms), 0.0), now_ms};
  if (tap_ != nullptr) add_sending(activity, *tap_);
  // Before the trace, relays on other hosts may not have started. A name that outlasts that counts afresh.
  if (activity.from_ms < kGraceMs && now_ms >= kGraceMs) suspects_.clear();
  const Instant now = runtime_.now();
  const bool is_whole = now >= looked_at_all_ + kLookAtAllEvery;
  if (is_whole) looked_at_all_ = now;
  const std::vector<protocol::SessionReport> reports =
      endpoint_->sessions_active_since(is_whole ? Instant::min() : looked_);
  looked_ = now;
  look_at_totals(reports, is_whole);
  bool has_news = false;
  for (const protocol::SessionReport& report : reports) has_news = look_at_session(report, activity) || has_news;
  if (!activity.sending.empty() || !activity.advancing.empty()) {
    witness_.notes().activity.push_back(std::move(activity));
    has_news = true;
  }
  if (is_whole || failing_links_ < kManyFailingLinks) look_at_suspects();
  if (has_news) witness_.flush();
}

bool GatewayWatch::look_at_session(const protocol::SessionReport& report, Activity& activity) {
  const auto session = find_session(network_, self_, report.to);
  if (!session) return false;
  Known& known = sessions_[*session];
  if (report.delivered_bytes > known.acknowledged_bytes) activity.advancing.push_back(*session);
  known.acknowledged_bytes = report.delivered_bytes;

  const auto note_hold = [&](double at_ms, std::string_view by) {
    if (std::exchange(known.held_by, by) != by) witness_.notes().holds.push_back({at_ms, *session, std::string(by)});
  };
  const double due_ms = activity.from_ms + to_ms(kLookEvery);
  if (activity.until_ms > due_ms + kLapseMs) note_hold(due_ms, "stopped_loop");
  note_hold(activity.until_ms, hold_of(report));

  if (known.view && known.view->state == report.state && known.view->plan == report.plan) return false;
  known.view = {activity.until_ms, *session, report.state, report.plan};
  witness_.notes().views.push_back(*known.view);
  return true;
}

void GatewayWatch::look_at_totals(const std::vector<protocol::SessionReport>& reports, bool are_all) {
  const auto end = [this](NodeId peer) {
    ended_.add(running_.extract(peer).mapped());
    if (const auto session = find_session(network_, self_, peer)) sessions_.erase(*session);
  };
  for (const protocol::SessionReport& report : reports) {
    if (report.bytes.total() < running_[report.to].bytes.total()) end(report.to);
    running_[report.to] = {.stream_bytes = report.stream_bytes,
                           .generations = report.generations,
                           .recoded_generations = report.recoded_generations,
                           .resent_generations = report.resent_generations,
                           .bytes = report.bytes,
                           .dollars = report.dollars};
  }
  if (are_all && running_.size() > reports.size()) {
    std::map<NodeId, GatewayTotals> gone = running_;
    for (const protocol::SessionReport& report : reports) gone.erase(report.to);
    for (const auto& [peer, counts] : gone) end(peer);
  }
  if (are_all) {
    undecodable_ = 0;
    for (const protocol::InboundReport& report : endpoint_->inbound()) undecodable_ += report.undecodable;
  }
  GatewayTotals totals{.process = process_, .before_trace = looked_ms_ < 0};
  for (const auto& [peer, counts] : running_) totals.add(counts);
  totals.add(ended_);
  totals.undecodable += undecodable_;
  const double mark = totals.bytes.total() + static_cast<double>(totals.undecodable);
  if (std::exchange(totals_mark_, mark) != mark) witness_.notes().totals.push_back(totals);
}

void GatewayWatch::look_at_suspects() {
  std::set<NodeId> suspects;
  const protocol::HealthReport health = endpoint_->health();
  failing_links_ = health.failing_links.size();
  for (const protocol::Suspect& suspect : health.suspects) {
    suspects.insert(suspect.relay);
    if (looked_ms_ < 0 || suspects_.contains(suspect.relay)) continue;
    witness_.notes().accusations.push_back({looked_ms_, suspect.relay});
  }
  suspects_ = std::move(suspects);
}

}  // namespace relaymesh::lab
