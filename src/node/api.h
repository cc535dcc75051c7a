#pragma once

#include "http/http_server.h"
#include "io/metrics.h"
#include "link/links.h"
#include "node/access.h"
#include "node/hsm/unwrapper.h"
#include "protocol/relay.h"

namespace relaymesh::node {

inline constexpr std::string_view kHeapHelp = "Memory allocated and not yet freed.";

struct ApiRoutes {
  std::function<void(io::Metrics&)> write_metrics;
  /// Takes every other request, and asks the `Access` itself. If empty, they get 404.
  io::HttpHandler handler;
  /// Why the role cannot do its work now, if it cannot. Anyone may read the reason.
  std::function<Status()> check_ready;
  /// As in `io::HttpServerOptions`.
  size_t threads = 0;
  std::vector<io::EventLoop*> other_loops;
  /// Asked again whenever the tokens may have changed.
  std::function<io::HttpDiverter()> make_diverter = [] { return nullptr; };
  /// A role that must ask other loops has these in place of `write_metrics` and `check_ready`.
  std::function<void(std::function<void(io::Metrics)>)> gather_metrics;
  std::function<void(std::function<void(Status)>)> ask_if_ready;
};

/// Serves `/healthz` and `/readyz` to anyone, `/metrics` to its scope, and a role's own routes.
class ApiServer {
 public:
  static Result<std::unique_ptr<ApiServer>> listen(io::EventLoop& loop, Access& access, ApiRoutes routes);

  [[nodiscard]] std::string address() const { return http_->address(); }
  /// Reads the tokens and the certificate again, for SIGHUP. What is unusable is logged, and its predecessor stays.
  /// `others` is how the role's own credentials fared.
  void reload(const Status& others = {});
  [[nodiscard]] io::HttpServer& http() const { return *http_; }

 private:
  ApiServer(Runtime& runtime, Access& access, ApiRoutes routes);
  void note_reload(const Status& loaded);
  void reload_certificate(const Result<std::string>& key_text);
  void handle(io::HttpExchangePtr exchange);
  [[nodiscard]] std::string metrics(io::Metrics metrics) const;

  Access& access_;
  ApiRoutes routes_;
  Unwrapper unwrapper_;
  bool reload_failed_ = false;
  std::unique_ptr<io::HttpServer> http_;
  Lifetime lifetime_;
};

/// What relays and gateways need before they can carry anything.
Status check_linked(const io::LinkStatistics& links);

/// The metrics that relays and gateways share, besides those of `Membership`.
void write_link_metrics(io::Metrics& metrics, const network::Map& map, const protocol::NodeCounters& counters,
                        const io::LinkStatistics& links);

}  // namespace relaymesh::node
