#include "node/api.h"

#include "io/address.h"
#include "io/warm_heap.h"

namespace relaymesh::node {
namespace {

bool names_loopback(const io::HttpRequest& request) {
  const std::string host(request.headers.find("Host").value_or(""));
  return io::is_loopback(io::parse_host_port(host) ? host : host + ":80");
}

}  // namespace

bool admit(io::HttpExchange& exchange, std::string_view token) {
  if (token.empty() ? names_loopback(exchange.request()) : exchange.request().bears(token)) return true;
  auto refusal = io::HttpResponse::error(
      401, "unauthorized",
      token.empty() ? "this server has no token, so address it as localhost"
                    : "the token is wrong or missing: send this server's own, as `Authorization: Bearer TOKEN`");
  refusal.headers.add("WWW-Authenticate", "Bearer");
  exchange.respond(std::move(refusal));
  return false;
}

Result<std::unique_ptr<io::HttpServer>> serve_api(io::EventLoop& loop, const ApiSettings& settings, ApiRoutes routes) {
  const io::HttpServerOptions options{.listen = settings.listen,
                                      .certificate_file = settings.tls_certificate_file,
                                      .key_file = settings.tls_key_file,
                                      .threads = routes.threads};
  const std::string metrics_token = io::is_loopback(settings.listen) ? "" : settings.token;
  return io::HttpServer::listen(
      loop, options, [routes = std::move(routes), metrics_token](io::HttpExchangePtr exchange) {
        const io::HttpRequest& request = exchange->request();
        const std::string_view page =
            request.method == "GET" && request.path.size() == 1 ? request.path[0].c_str() : "";
        if (page == "healthz") {
          exchange->respond(io::HttpResponse::text(200, "text/plain", "ok\n"));
        } else if (page == "metrics") {
          if (!admit(*exchange, metrics_token)) return;
          io::Metrics metrics;
          metrics.gauge("heap_bytes", "Memory allocated and not yet freed.", io::heap_bytes_in_use());
          routes.write_metrics(metrics);
          exchange->respond(io::HttpResponse::text(200, io::Metrics::kContentType, metrics.text()));
        } else if (routes.handler) {
          routes.handler(std::move(exchange));
        } else {
          exchange->respond(io::HttpResponse::error(404, "not_found", "this server has only /metrics and /healthz"));
        }
      });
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
}

}  // namespace relaymesh::node
