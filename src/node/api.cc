#include "node/api.h"

#include "io/log.h"
#include "io/warm_heap.h"
#include "node/hsm/token_keys.h"

namespace relaymesh::node {

Result<std::unique_ptr<ApiServer>> ApiServer::listen(io::EventLoop& loop, Access& access, ApiRoutes routes) {
  RM_TRY(access.reload());
  const ApiSettings& settings = access.settings();
  RM_ASSIGN(const std::string key_text, unwrap_if_uri(settings.tls_key_file));
  const io::HttpServerOptions options{.listen = settings.listen,
                                      .certificate_file = settings.tls_certificate_file,
                                      .key_file = settings.tls_key_file,
                                      .key_text = key_text,
                                      .asks_for_certificates = !settings.client_ca_file.empty(),
                                      .threads = routes.threads,
                                      .other_loops = routes.other_loops};
  std::unique_ptr<ApiServer> server(new ApiServer(loop, access, std::move(routes)));
  RM_ASSIGN(server->http_, io::HttpServer::listen(loop, options, std::bind_front(&ApiServer::handle, server.get())));
  server->http_->set_diverter(server->routes_.make_diverter());
  return server;
}

ApiServer::ApiServer(Runtime& runtime, Access& access, ApiRoutes routes)
    : access_(access),
      routes_(std::move(routes)),
      unwrapper_(runtime, access.settings().tls_key_file, std::bind_front(&ApiServer::reload_certificate, this)) {}

void ApiServer::note_reload(const Status& loaded) {
  if (loaded) return;
  reload_failed_ = true;
  io::log_error("credentials_not_reloaded", {{"reason", loaded.error().message}});
}

void ApiServer::reload(const Status& others) {
  reload_failed_ = false;
  note_reload(others);
  note_reload(access_.reload());
  http_->set_diverter(routes_.make_diverter());
  // A 401 would promise that nothing has changed, and an upload may have been accepted.
  http_->hang_up_on(std::bind_front(&Access::was_withdrawn, &access_));
  is_token_uri(access_.settings().tls_key_file) ? unwrapper_.ask() : reload_certificate(std::string());
}

void ApiServer::reload_certificate(const Result<std::string>& key_text) {
  note_reload(key_text.and_then([this](const std::string& key) { return http_->reload_certificate(key); }));
  if (!reload_failed_) io::log_info("credentials_reloaded");
}

void ApiServer::handle(io::HttpExchangePtr exchange) {
  const io::HttpRequest& request = exchange->request();
  // Load balancers check with any of these.
  const bool asks = request.method == "GET" || request.method == "HEAD" || request.method == "OPTIONS";
  const std::string_view page = asks && request.path.size() == 1 ? request.path[0].c_str() : "";
  if (page == "healthz") {
    exchange->respond(io::HttpResponse::text(200, "text/plain", "ok\n"));
  } else if (page == "readyz") {
    const auto answer = [exchange](const Status& ready) {
      exchange->respond(ready ? io::HttpResponse::text(200, "text/plain", "ok\n")
                              : io::HttpResponse::error(503, "not_ready", ready.error().message));
    };
    if (routes_.ask_if_ready) return routes_.ask_if_ready(answer);
    answer(routes_.check_ready ? routes_.check_ready() : Status());
  } else if (page == "metrics") {
    const std::shared_ptr<Admission> admission = access_.admit(*exchange, {{kMetricsScope}});
    if (!admission) return;
    if (admission->reach) {
      access_.note_out_of_reach(exchange->request(), *admission, {});
      return exchange->respond(io::HttpResponse::error(
          403, "forbidden", "the metrics cover every peer and channel, so they need a token with no limit"));
    }
    auto answer = lifetime_.guard([this, exchange](io::Metrics gathered) {
      exchange->respond(io::HttpResponse::text(200, io::Metrics::kContentType, metrics(std::move(gathered))));
    });
    routes_.gather_metrics ? routes_.gather_metrics(answer) : answer(io::Metrics());
  } else if (routes_.handler) {
    routes_.handler(std::move(exchange));
  } else {
    exchange->respond(io::HttpResponse::error(404, "not_found", "this server has only /metrics, /healthz and /readyz"));
  }
}

std::string ApiServer::metrics(io::Metrics metrics) const {
  metrics.gauge("heap_bytes", kHeapHelp, io::heap_bytes_in_use());
  if (const std::optional<WallTime> expiry = http_->certificate_expiry()) {
    metrics.gauge("certificate_expiry_timestamp_seconds", "When the first of the certificates being served expires.",
                  to_seconds(expiry->time_since_epoch()));
  }
  metrics.gauge("credentials_reload_failed", "1 if the last reload left old tokens or an old certificate in use.",
                reload_failed_);
  metrics.counter("audit_lost_lines_total", "Lines that could not be written to the audit log.",
                  access_.audit().lost_lines());
  metrics.gauge("audit_last_line", "The number of the audit log's last line. It goes on through restarts.",
                access_.audit().written_lines());
  if (routes_.write_metrics) routes_.write_metrics(metrics);
  return metrics.text();
}

Status check_linked(const io::LinkStatistics& links) {
  if (links.up == 0) return fail("no neighbour is connected");
  return {};
}

static void write_link_measures(io::Metrics& metrics, std::string_view neighbour, const io::LinkReport& link) {
  const io::Metrics::Labels labels = {{"neighbour", neighbour}};
  const wire::LinkMeasures& measured = link.measures;
  metrics.counter("link_sent_ip_bytes_total", "IP bytes sent, as a carrier counts them.", measured.sent_ip_bytes,
                  labels);
  metrics.counter("link_repair_ip_bytes_total", "IP bytes sent again after a loss.", measured.repair_ip_bytes, labels);
  metrics.counter("link_own_drops_total", "Datagrams that found a buffer of this host full.", link.own_drops, labels);
  metrics.counter("link_false_datagrams_total", "Datagrams received with a false tag.", link.false_datagrams, labels);
  if (!measured.mbps) return;
  metrics.gauge("link_mbps", "The rate at which the link sends.", *measured.mbps, labels);
  metrics.gauge("link_map_mbps", "The link's capacity in the map.", link.map_mbps, labels);
  metrics.gauge("link_map_round_trip_seconds", "The round trip in the map.", to_seconds(link.map_round_trip), labels);
  if (measured.round_trip) {
    metrics.gauge("link_round_trip_seconds", "The measured round trip.", to_seconds(*measured.round_trip), labels);
  }
  metrics.gauge("link_loss_ratio", "The share of recent bytes that were sent again.", measured.loss.value_or(0),
                labels);
  metrics.gauge("link_mtu_bytes", "The largest IP packet that the link sends.", link.mtu, labels);
  metrics.gauge("link_differs_from_map", "Whether the link is much slower or narrower than the map says.",
                link.slower_than_map() || link.narrower_than_map() ? 1 : 0, labels);
}

void write_link_metrics(io::Metrics& metrics, const network::Map& map, const protocol::NodeCounters& counters,
                        const io::LinkStatistics& links) {
  for (const protocol::LinkCounters& link : counters.links) {
    const io::Metrics::Labels labels = {{"neighbour", map.network.node(link.neighbour).name}};
    metrics.gauge("link_up", "Whether the neighbour is connected.", link.up ? 1 : 0, labels);
    metrics.gauge("link_queued_bytes", "Bytes that wait for the link.", link.queued_bytes, labels);
    metrics.counter("link_sent_bytes_total", "Bytes of frames sent, by this node's own word.", link.sent_bytes, labels);
    metrics.counter("link_received_bytes_total", "Bytes of frames received.", link.received_bytes, labels);
    metrics.counter("link_rejected_bytes_total", "Bytes received that failed a check.", link.rejected_bytes, labels);
  }
  for (const auto& [reason, frames] : counters.dropped_frames) {
    metrics.counter("dropped_frames_total", "Frames dropped, by reason.", frames, {{"reason", reason}});
  }
  metrics.gauge("plans", "Plans installed.", counters.plans);
  metrics.counter("forwarded_bytes_total", "Bytes of symbols passed on as they came.", counters.forwarded_bytes);
  metrics.counter("recoded_bytes_total", "Bytes of symbols made by recoding.", counters.recoded_bytes);
  metrics.counter("missed_deadlines_total", "Generations mixed before every input was whole.",
                  counters.missed_deadlines);
  metrics.gauge("neighbours", "Neighbours in the map.", links.neighbours);
  metrics.gauge("neighbours_up", "Neighbours that are connected.", links.up);
  metrics.counter("link_connections_total", "Connections made with neighbours.", links.connections);
  metrics.counter("link_failed_handshakes_total", "Connections that failed to authenticate.", links.failed_handshakes);
  metrics.counter("link_malformed_frames_total", "Frames that closed their link.", links.malformed_frames);
  metrics.gauge("udp_blocked", "Whether no neighbour has answered for a while, not even by ICMP.",
                links.udp_blocked ? 1 : 0);
  metrics.gauge("udp_buffers_small", "Whether the kernel grants sockets less than the links ask for.",
                links.small_buffers ? 1 : 0);
  for (const io::LinkReport& link : links.links)
    write_link_measures(metrics, map.network.node(link.neighbour).name, link);
}

}  // namespace relaymesh::node
