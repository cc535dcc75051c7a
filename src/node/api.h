#pragma once

#include "io/http_server.h"
#include "io/links.h"
#include "io/metrics.h"
#include "node/settings.h"
#include "protocol/relay.h"

namespace relaymesh::node {

struct ApiRoutes {
  std::function<void(io::Metrics&)> write_metrics;
  /// Takes every other request, and checks `admit` itself. If empty, they get 404.
  io::HttpHandler handler;
  /// As in `io::HttpServerOptions`.
  size_t threads = 0;
};

/// Serves `/healthz` to anyone, and `/metrics` to anyone on loopback or with the token.
Result<std::unique_ptr<io::HttpServer>> serve_api(io::EventLoop& loop, const ApiSettings& settings, ApiRoutes routes);

/// Whether the request bears the token. If not, answers 401. With no token, which only a loopback server may have,
/// the request must name a loopback host, so that a web page cannot reach the server through a name of its own.
bool admit(io::HttpExchange& exchange, std::string_view token);

/// The metrics that relays and gateways share, besides those of `Membership`.
void write_link_metrics(io::Metrics& metrics, const network::Map& map, const protocol::NodeCounters& counters,
                        const io::LinkStatistics& links);

}  // namespace relaymesh::node
