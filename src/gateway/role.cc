#include "gateway/role.h"

#include <csignal>

#include "gateway/api/api.h"
#include "gateway/api/metrics.h"
#include "io/log.h"
#include "io/warm_heap.h"
#include "node/api.h"

namespace relaymesh::gateway {
namespace {

constexpr size_t kLeastApiThreads = 2;
/// After a member has handed its peers on, for the requests that it has passed to their owners.
constexpr Duration kLastRequestsTime = 3s;

void stop_once_quiet(io::EventLoop& loop, const Api& api, Instant deadline) {
  // The answers need a moment to leave, too.
  loop.schedule(loop.now() + 20ms, [&loop, &api, deadline, was_quiet = api.is_quiet()] {
    (was_quiet && api.is_quiet()) || loop.now() >= deadline ? loop.stop() : stop_once_quiet(loop, api, deadline);
  });
}

Status serve(io::EventLoop& loop, const Settings& settings, Control& control) {
  const Gateway& gateway = control.front();
  Api api(control, settings.node.api);
  node::ApiRoutes routes{.handler = [&](io::HttpExchangePtr exchange) { api.handle(std::move(exchange)); },
                         .threads = std::max(kLeastApiThreads, control.workers().count()),
                         .gather_metrics = std::bind_front(gather_metrics, std::ref(control)),
                         .ask_if_ready = std::bind_front(&Control::check_ready, &control)};
  RM_ASSIGN(const auto server, node::ApiServer::listen(loop, api.access(), std::move(routes)));

  loop.on_signals({SIGINT, SIGTERM}, [&] {
    api.on_stopping();
    if (gateway.group() == nullptr) return loop.stop();
    gateway.group()->drain([&] { stop_once_quiet(loop, api, loop.now() + kLastRequestsTime); });
  });
  loop.on_signals({SIGHUP}, [&] {
    control.membership().reload();
    server->reload();
  });
  RM_TRY(control.workers().start());
  io::log_info("gateway_started", {{"name", settings.node.name},
                                   {"api", server->address()},
                                   {"map_version", gateway.map().version},
                                   {"workers", control.workers().count()}});
  loop.run();
  return control.failure();
}

}  // namespace

Status run(io::EventLoop& loop, const std::filesystem::path& settings_file, const Parts& parts) {
  RM_ASSIGN(const Settings settings, load_settings(settings_file));
  const io::WarmHeap heap(loop, io::WarmHeap::Threads::kMany);
  RM_ASSIGN(const auto control, Control::open(loop, settings, parts));
  Status served = serve(loop, settings, *control);
  control->stop();
  return served;
}

}  // namespace relaymesh::gateway
