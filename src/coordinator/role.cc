#include "coordinator/role.h"

#include <malloc.h>

#include <csignal>

#include "coordinator/service.h"
#include "io/log.h"
#include "node/api.h"

namespace relaymesh::coordinator {
namespace {

constexpr int kMostKeptBytes = 256 * 1024;
constexpr int kLargestHeapBlockBytes = 8 * 1024 * 1024;
constexpr Duration kTrimEvery = 1min;

}  // namespace

Status run(io::EventLoop& loop, const std::filesystem::path& settings_file) {
  RM_ASSIGN(const Settings settings, load_settings(settings_file));
  RM_ASSIGN(node::SignedMap map, node::load_map(settings));
  // Left to itself, glibc raises this after the planner's first large block, and each of the ledger's threads then
  // keeps its own peak for ever.
  ::mallopt(M_TRIM_THRESHOLD, kMostKeptBytes);
  ::mallopt(M_MMAP_THRESHOLD, kLargestHeapBlockBytes);
  Timer trim(loop, [&trim] {
    ::malloc_trim(0);
    trim.set_after(kTrimEvery);
  });
  trim.set_after(kTrimEvery);
  Service service(loop, settings, std::move(map));
  RM_TRY(service.follow_peers());
  RM_ASSIGN(const auto server,
            node::ApiServer::listen(loop, service.access(),
                                    {.write_metrics = [&](io::Metrics& metrics) { service.write_metrics(metrics); },
                                     .handler = [&](io::HttpExchangePtr exchange) { service.handle(exchange); }}));
  loop.on_signals({SIGHUP}, [&] {
    service.reload_map_file();
    service.reload_node_token();
    server->reload();
  });
  loop.stop_on_termination();
  io::log_info("coordinator_started", {{"api", server->address()}});
  loop.run();
  return {};
}

}  // namespace relaymesh::coordinator
