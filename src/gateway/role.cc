#include "gateway/role.h"

#include <csignal>

#include "gateway/api/api.h"
#include "gateway/api/metrics.h"
#include "io/log.h"
#include "io/warm_heap.h"
#include "node/api.h"

namespace relaymesh::gateway {
namespace {

constexpr size_t kApiThreads = 2;
/// After a member has handed its peers on, for the requests that it has passed to their owners.
constexpr Duration kLastRequestsTime = 3s;

void stop_once_quiet(io::EventLoop& loop, const Api& api, Instant deadline) {
  // The answers need a moment to leave, too.
  loop.schedule(loop.now() + 20ms, [&loop, &api, deadline, was_quiet = api.is_quiet()] {
    (was_quiet && api.is_quiet()) || loop.now() >= deadline ? loop.stop() : stop_once_quiet(loop, api, deadline);
  });
}

Status serve(io::EventLoop& loop, const Settings& settings, Gateway& gateway) {
  Api api(gateway, settings.node.api);
  node::ApiRoutes routes{.write_metrics = [&](io::Metrics& metrics) { write_metrics(metrics, api.state()); },
                         .handler = [&](io::HttpExchangePtr exchange) { api.handle(std::move(exchange)); },
                         .check_ready = [&] { return gateway.check_ready(); },
                         .threads = kApiThreads};
  RM_ASSIGN(const auto server, node::ApiServer::listen(loop, api.access(), std::move(routes)));

  loop.on_signals({SIGINT, SIGTERM}, [&] {
    api.on_stopping();
    if (gateway.group() == nullptr) return loop.stop();
    gateway.group()->drain([&] { stop_once_quiet(loop, api, loop.now() + kLastRequestsTime); });
  });
  loop.on_signals({SIGHUP}, [&] {
    gateway.membership().reload();
    server->reload();
  });
  io::log_info("gateway_started",
               {{"name", settings.node.name}, {"api", server->address()}, {"map_version", gateway.map().version}});
  loop.run();
  return gateway.failure();
}

}  // namespace

Status run(io::EventLoop& loop, const std::filesystem::path& settings_file, const Parts& parts) {
  RM_ASSIGN(const Settings settings, load_settings(settings_file));
  const io::WarmHeap heap(loop, io::WarmHeap::Threads::kMany);
  RM_ASSIGN(const auto gateway, Gateway::start(loop, settings, parts));
  Status served = serve(loop, settings, *gateway);
  gateway->stop();
  return served;
}

}  // namespace relaymesh::gateway
