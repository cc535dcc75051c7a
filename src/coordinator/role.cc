#include "coordinator/role.h"

#include <csignal>

#include "coordinator/service.h"
#include "io/log.h"
#include "node/api.h"

namespace relaymesh::coordinator {

Status run(io::EventLoop& loop, const std::filesystem::path& settings_file) {
  RM_ASSIGN(const Settings settings, load_settings(settings_file));
  RM_ASSIGN(node::SignedMap map, node::load_map(settings));
  Service service(loop, settings, std::move(map));
  RM_ASSIGN(const auto server,
            node::serve_api(loop, settings.api,
                            {.write_metrics = [&](io::Metrics& metrics) { service.write_metrics(metrics); },
                             .handler = [&](io::HttpExchangePtr exchange) { service.handle(exchange); }}));
  io::log_info("coordinator_started", {{"api", server->address()}});
  loop.on_signals({SIGHUP}, [&] { service.reload_map_file(); });
  loop.stop_on_termination();
  loop.run();
  return {};
}

}  // namespace relaymesh::coordinator
