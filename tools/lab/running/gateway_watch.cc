#include "lab/running/gateway_watch.h"

namespace relaymesh::lab {
namespace {

constexpr Duration kLookEvery = 100ms;
/// Long enough for all the sessions that one failure touches to change.
constexpr Duration kLookSoon = 5ms;
/// A look that is this late shows that the gateway's loop was not turning.
constexpr double kLapseMs = 200;

std::string_view hold_of(const protocol::SessionReport& report) {
  if (report.held_by != protocol::Hold::kNone) return protocol::name(report.held_by);
  return report.in_flight_bytes > 0 ? "in_flight" : "nothing_to_send";
}

}  // namespace

GatewayWatch::GatewayWatch(Runtime& runtime, protocol::EndpointOwner& owner, Witness& witness, Tap& tap,
                           const network::Network& network, NodeId self)
    : owner_(owner),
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
  for (const auto& [session, bytes] : tap_.take_sending()) {
    activity.sending.push_back(session);
    activity.launched_bytes.push_back(bytes);
  }
  // Before the trace, relays on other hosts may not have started. A name that outlasts that counts afresh.
  if (activity.from_ms < kGraceMs && now_ms >= kGraceMs) suspects_.clear();
  const std::vector<protocol::SessionReport> reports = endpoint_->sessions();
  for (const protocol::SessionReport& report : reports) look_at_session(report, activity);
  if (!activity.sending.empty() || !activity.advancing.empty()) {
    witness_.notes().activity.push_back(std::move(activity));
  }
  look_at_totals(reports);
  look_at_suspects();
}

void GatewayWatch::look_at_session(const protocol::SessionReport& report, Activity& activity) {
  const auto session = find_session(network_, self_, report.to);
  if (!session) return;
  Known& known = sessions_[*session];
  if (!running_.contains(report.to)) known = {};
  if (report.delivered_bytes > known.acknowledged_bytes) activity.advancing.push_back(*session);
  known.acknowledged_bytes = report.delivered_bytes;

  const auto note_hold = [&](double at_ms, std::string_view by) {
    if (std::exchange(known.held_by, by) != by) witness_.notes().holds.push_back({at_ms, *session, std::string(by)});
  };
  const double due_ms = activity.from_ms + to_ms(kLookEvery);
  if (activity.until_ms > due_ms + kLapseMs) note_hold(due_ms, "stopped_loop");
  note_hold(activity.until_ms, hold_of(report));

  if (known.view && known.view->state == report.state && known.view->plan == report.plan) return;
  known.view = {activity.until_ms, *session, report.state, report.plan};
  witness_.notes().views.push_back(*known.view);
  witness_.flush();
}

void GatewayWatch::look_at_totals(const std::vector<protocol::SessionReport>& reports) {
  GatewayTotals totals{.process = process_, .before_trace = looked_ms_ < 0};
  const std::map<NodeId, GatewayTotals> before = std::exchange(running_, {});
  for (const protocol::SessionReport& report : reports) {
    totals.add(running_[report.to] = {.stream_bytes = report.stream_bytes,
                                      .generations = report.generations,
                                      .recoded_generations = report.recoded_generations,
                                      .resent_generations = report.resent_generations,
                                      .bytes = report.bytes,
                                      .dollars = report.dollars});
  }
  for (const auto& [peer, counts] : before) {
    const auto now = running_.find(peer);
    if (now == running_.end() || now->second.bytes.total() < counts.bytes.total()) ended_.add(counts);
  }
  totals.add(ended_);
  for (const protocol::InboundReport& report : endpoint_->inbound()) totals.undecodable += report.undecodable;
  const double mark = totals.bytes.total() + static_cast<double>(totals.undecodable);
  if (std::exchange(totals_mark_, mark) != mark) witness_.notes().totals.push_back(totals);
}

void GatewayWatch::look_at_suspects() {
  std::set<NodeId> suspects;
  for (const protocol::Suspect& suspect : endpoint_->health().suspects) {
    suspects.insert(suspect.relay);
    if (looked_ms_ < 0 || suspects_.contains(suspect.relay)) continue;
    witness_.notes().accusations.push_back({looked_ms_, suspect.relay});
  }
  suspects_ = std::move(suspects);
}

}  // namespace relaymesh::lab
