#include "node/coordinator_link.h"

#include "io/log.h"
#include "node/advice_keeper.h"
#include "node/gateway_ledger.h"
#include "node/long_poll.h"

namespace relaymesh::node {
namespace {

/// What a crash can lose of the ledger.
constexpr Duration kCountEvery = 1s;
constexpr Duration kReportEvery = 2s;

std::unique_ptr<io::HttpClient> client_for(io::EventLoop& loop, const CoordinatorAddress& address) {
  if (address.url.empty()) return nullptr;
  auto client = io::HttpClient::create(loop, client_options(address));
  if (!client) io::log_error("coordinator_unusable", {{"reason", client.error().message}});
  return client ? std::move(*client) : nullptr;
}

class Link final : public CoordinatorLink {
 public:
  Link(io::EventLoop& loop, Membership& membership, protocol::Endpoint& endpoint,
       std::function<std::vector<Backlog>()> backlogs)
      : membership_(membership),
        endpoint_(endpoint),
        backlogs_(std::move(backlogs)),
        billing_map_(membership.map()),
        client_(client_for(loop, membership.settings().coordinator)),
        advice_(loop, membership, endpoint, [this] { report_timer_.set_within(0s); }),
        ledger_(loop, membership, client_.get()),
        count_timer_(loop, [this] { count(); }),
        report_timer_(loop, [this] { report(); }) {
    membership.on_change(lifetime_.guard([this] {
      count();
      billing_map_ = membership_.map();
      advice_.on_map_changed();
    }));
    count_timer_.set_after(kCountEvery);
    if (!client_) return;
    report_timer_.set_after(0s);
    const std::string path = "/v1/advice/" + io::percent_encode(membership.settings().name);
    poll_.emplace(
        loop, *client_,
        LongPoll::Subject{.name = "advice",
                          .target = [this, path] { return fmt::format("{}?after={}", path, advice_.offered_tag()); },
                          .take = [this](Buffer bytes) { return advice_.offer(std::move(bytes)); }});
  }

  ~Link() override { count(); }

  void write_metrics(io::Metrics& metrics) const override {
    metrics.counter("refused_advice_total", "Advice from the coordinator that was malformed or failed certification.",
                    advice_.refusals() + (poll_ ? poll_->refusals() : 0));
    metrics.gauge("unposted_ledger_pages", "Ledger pages that the coordinator has yet to store.",
                  ledger_.unposted_pages());
  }

 private:
  void count() {
    // The newer map prices what the older one cannot: the first bytes to a node that has just joined.
    std::vector<protocol::LinkUsage> usage = endpoint_.take_usage();
    const bool priced = std::ranges::all_of(usage, [this](const protocol::LinkUsage& used) {
      return billing_map_->network.link_between(used.from, used.to).has_value();
    });
    ledger_.record(priced ? billing_map_->network : membership_.map()->network, usage);
    count_timer_.set_after(kCountEvery);
  }

  [[nodiscard]] GatewayStatus status() const {
    std::map<NodeId, Backlog> backlogs;
    for (const Backlog& backlog : backlogs_()) backlogs[backlog.to] = backlog;
    GatewayStatus status{.map_version = membership_.map()->version,
                         .advice_tag = advice_.gone_through_tag(),
                         .health = endpoint_.health()};
    for (protocol::SessionReport& session : endpoint_.sessions()) {
      status.sessions.push_back({.backlog = backlogs.try_emplace(session.to, Backlog{session.to}).first->second,
                                 .state = session.state,
                                 .standing_by = session.standing_by,
                                 .cut = std::move(session.cut),
                                 .plan = std::move(session.plan),
                                 .stream_bytes = session.stream_bytes,
                                 .resent_generations = session.resent_generations,
                                 .dollars = session.dollars.total()});
    }
    return status;
  }

  void report() {
    if (!client_ || reporting_) return;
    reporting_ = true;
    const network::Credentials& own = membership_.credentials();
    const Bytes report = sign_report(ReportKind::kStatus, encode(status()), own.self, own.current(*membership_.map()));
    client_->call({.method = "POST", .target = "/v1/status", .body = Buffer::copy_of(report), .patience = 15s},
                  [this](Result<io::HttpResponse> response) { on_reported(std::move(response)); });
  }

  /// The coordinator answers with a name for its run. A new run may have lost its disk.
  void on_reported(Result<io::HttpResponse> response) {
    reporting_ = false;
    report_timer_.set_within(kReportEvery);
    if (!response) return;
    const Result<Buffer> run = successful_body(std::move(response));
    if (!run) return io::log_warning("status_refused", {{"reason", run.error().message}});
    if (const crypto::Digest name = crypto::sha256(run->view()); name != coordinator_run_) {
      coordinator_run_ = name;
      ledger_.forget_what_was_posted();
    }
    ledger_.post();
  }

  Membership& membership_;
  protocol::Endpoint& endpoint_;
  std::function<std::vector<Backlog>()> backlogs_;
  /// The map that the uncounted bytes were sent under.
  network::MapPtr billing_map_;
  std::unique_ptr<io::HttpClient> client_;
  AdviceKeeper advice_;
  GatewayLedger ledger_;
  std::optional<LongPoll> poll_;
  bool reporting_ = false;
  crypto::Digest coordinator_run_{};
  Timer count_timer_;
  Timer report_timer_;
  Lifetime lifetime_;
};

}  // namespace

std::unique_ptr<CoordinatorLink> CoordinatorLink::create(io::EventLoop& loop, Membership& membership,
                                                         protocol::Endpoint& endpoint,
                                                         std::function<std::vector<Backlog>()> backlogs) {
  return std::make_unique<Link>(loop, membership, endpoint, std::move(backlogs));
}

}  // namespace relaymesh::node
