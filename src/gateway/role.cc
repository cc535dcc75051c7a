#include "gateway/role.h"

#include <csignal>

#include "gateway/api.h"
#include "gateway/metrics.h"
#include "io/log.h"
#include "io/warm_heap.h"
#include "node/api.h"

namespace relaymesh::gateway {
namespace {

constexpr size_t kApiThreads = 2;

}  // namespace

Status run(io::EventLoop& loop, const std::filesystem::path& settings_file, const Parts& parts) {
  RM_ASSIGN(const Settings settings, load_settings(settings_file));
  const io::WarmHeap heap(loop, io::WarmHeap::Threads::kMany);
  RM_ASSIGN(const auto gateway, Gateway::start(loop, settings, parts));

  Api api(*gateway, settings.node.api.token);
  node::ApiRoutes routes{
      .write_metrics = [&](io::Metrics& metrics) { write_metrics(metrics, *gateway, api.refusals()); },
      .handler = [&](io::HttpExchangePtr exchange) { api.handle(std::move(exchange)); },
      .threads = kApiThreads};
  RM_ASSIGN(const auto server, node::serve_api(loop, settings.node.api, std::move(routes)));

  loop.stop_on_termination();
  loop.on_signals({SIGHUP}, [&] { gateway->membership().reload(); });
  io::log_info("gateway_started",
               {{"name", settings.node.name}, {"api", server->address()}, {"map_version", gateway->map().version}});
  loop.run();
  return {};
}

}  // namespace relaymesh::gateway
