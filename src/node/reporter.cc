#include "node/reporter.h"

#include "io/log.h"
#include "node/messages.h"
#include "wire/limits.h"

namespace relaymesh::node {
namespace {

/// A link itself waits longer, in case its neighbour is only paused.
constexpr Duration kDownAfterSilence = 2s;

std::vector<bool> which_are_up(const std::vector<LinkStatus>& links) {
  std::vector<bool> up(links.size());
  std::transform(links.begin(), links.end(), up.begin(), [](const LinkStatus& link) { return link.up; });
  return up;
}

}  // namespace

std::vector<LinkStatus> link_statuses(const io::LinkStatistics& links) {
  std::vector<LinkStatus> statuses;
  for (const io::LinkReport& link : links.links) {
    const wire::LinkMeasures& measures = link.measures;
    const LinkStatus status{
        .neighbour = link.neighbour,
        .up = link.mtu > 0 && measures.silent_for < kDownAfterSilence,
        .differs_from_map = link.slower_than_map() || link.narrower_than_map(),
        .round_trip_ms = measures.round_trip ? std::optional(to_ms(*measures.round_trip)) : std::nullopt,
        .loss = measures.loss,
        .mbps = measures.mbps};
    // Of the links to a bank's members, one that is up stands for all.
    if (statuses.empty() || statuses.back().neighbour != link.neighbour) {
      statuses.push_back(status);
    } else if (!statuses.back().up) {
      statuses.back() = status;
    }
  }
  return statuses;
}

Reporter::Reporter(Runtime& runtime, Membership& membership, Subject subject)
    : runtime_(runtime),
      membership_(membership),
      subject_(std::move(subject)),
      started_(runtime.now()),
      link_timer_(runtime, [this] { look_at_links(); }) {
  for (size_t place = 0; place < membership.coordinators().size(); ++place) {
    lines_.push_back({.timer = std::make_unique<Timer>(runtime, [this, place] { report(place); })});
  }
  membership.on_change(lifetime_.guard([this] { hurry(); }));
  hurry();
  if (!lines_.empty() && subject_.every > kGatewayEvery) link_timer_.set_after(kGatewayEvery);
}

void Reporter::hurry() {
  for (Line& line : lines_) {
    line.hurried = true;
    if (!line.reporting) line.timer->set_after(0s);
  }
}

void Reporter::look_at_links() {
  NodeStatus status;
  subject_.describe(status);
  if (which_are_up(status.links) != reported_up_) hurry();
  link_timer_.set_after(kGatewayEvery);
}

void Reporter::report(size_t coordinator) {
  lines_[coordinator].reporting = true;
  lines_[coordinator].hurried = false;
  subject_.prepare(lifetime_.guard([this, coordinator] { post_status(coordinator); }));
}

void Reporter::post_status(size_t coordinator) {
  const network::Map& map = *membership_.map();
  NodeStatus status{RELAYMESH_VERSION, wire::kVersion, runtime_.now() - started_, map.version, map.root};
  subject_.describe(status);
  reported_up_ = which_are_up(status.links);
  const network::Credentials& own = membership_.credentials();
  const Bytes report = sign_report(ReportKind::kStatus, encode(status), own.self, own.current(map));
  membership_.coordinators()[coordinator]->call(
      {.method = "POST", .target = "/v1/status", .body = Buffer::copy_of(report), .patience = 15s},
      lifetime_.guard(std::bind_front(&Reporter::on_answer, this, coordinator)));
}

void Reporter::on_answer(size_t coordinator, Result<io::HttpResponse> response) {
  Line& line = lines_[coordinator];
  line.reporting = false;
  line.timer->set_after(line.hurried ? Duration{} : subject_.every);
  if (!response) return;
  const bool is_order = response->headers.find(kProbeOrderHeader).has_value();
  const Result<Buffer> run = successful_body(std::move(response));
  if (!run) return io::log_warning("status_refused", {{"reason", run.error().message}});
  if (is_order) {
    const Result<ProbeOrder> order = decode_probe_order(run->view());
    if (order) return subject_.probe(*order);
    return io::log_warning("coordinator_answer_refused", {{"for", "status"}, {"reason", order.error().message}});
  }
  if (subject_.answered) subject_.answered(coordinator, crypto::sha256(run->view()));
}

}  // namespace relaymesh::node
