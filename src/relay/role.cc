#include "relay/role.h"

#include <csignal>

#include "io/log.h"
#include "io/warm_heap.h"
#include "node/api.h"
#include "node/membership.h"

namespace relaymesh::relay {

Status run(io::EventLoop& loop, const std::filesystem::path& settings_file, const Parts& parts) {
  RM_ASSIGN(node::SettingsFile file, node::SettingsFile::load(settings_file));
  const node::NodeSettings settings = node::read_node_settings(file, "127.0.0.1:7412");
  RM_TRY(file.finish());

  const io::WarmHeap heap(loop);
  RM_ASSIGN(const auto membership, node::Membership::open(loop, settings, network::NodeKind::kRelay));
  RM_ASSIGN(const auto links, io::TcpLinks::listen(loop, {settings.listen, parts.wrap_stream, settings.link_threads},
                                                   membership->map(), membership->credentials()));
  const auto core = parts.make_core(loop, *links, membership->map(), membership->credentials());
  membership->on_change([&] {
    core->set_map(membership->map(), membership->credentials());
    links->set_map(membership->map(), membership->credentials());
  });

  const auto write_metrics = [&](io::Metrics& metrics) {
    membership->write_metrics(metrics);
    node::write_link_metrics(metrics, *membership->map(), core->counters(), links->statistics());
  };
  RM_ASSIGN(const auto api, node::serve_api(loop, settings.api, {.write_metrics = write_metrics}));

  links->start(*core);
  loop.on_signals({SIGHUP}, [&] { membership->reload(); });
  if (settings.link_threads == 0) loop.gather_input_when_busy();
  loop.stop_on_termination();
  io::log_info("relay_started",
               {{"name", settings.name}, {"api", api->address()}, {"map", membership->map()->version}});
  loop.run();
  return {};
}

}  // namespace relaymesh::relay
