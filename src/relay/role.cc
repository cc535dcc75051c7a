#include "relay/role.h"

#include <csignal>
#include <utility>

#include "group/network/group_proof_file.h"
#include "io/log.h"
#include "io/warm_heap.h"
#include "node/api.h"
#include "node/audit/map_lines.h"
#include "node/key_spreader.h"
#include "node/reporter.h"
#include "relay/settings.h"

namespace relaymesh::relay {

Status run(io::EventLoop& loop, const std::filesystem::path& settings_file, const Parts& parts) {
  RM_ASSIGN(const node::NodeSettings settings, load_settings(settings_file));

  const io::WarmHeap heap(loop);
  RM_ASSIGN(const auto membership, node::Membership::open(loop, settings, network::NodeKind::kRelay));
  io::LinkOptions options{settings.listen, parts.shaper, settings.link_threads, settings.udp_offload};
  options.group_proofs = node::open_group_proofs(loop, settings.data_dir);
  RM_ASSIGN(const auto links, io::UdpLinks::listen(loop, options, membership->map(), membership->credentials()));
  const auto core = parts.make_core(loop, *links, membership->map(), membership->credentials());
  node::KeySpreader spreader(loop, *membership, *links, *core);
  membership->on_change([&] {
    core->set_map(membership->map(), membership->credentials());
    links->set_map(membership->map(), membership->credentials());
  });

  const auto describe = [&](node::NodeStatus& status) { status.links = node::link_statuses(links->statistics()); };
  node::Reporter reporter(loop, *membership, {node::Reporter::kRelayEvery, describe});

  const auto write_metrics = [&](io::Metrics& metrics) {
    membership->write_metrics(metrics);
    node::write_link_metrics(metrics, *membership->map(), core->counters(), links->statistics());
  };
  node::Access access(loop, settings.api, {}, node::audit_author(*membership), membership->map()->version);
  membership->on_change(
      [&] { access.audit().set_author(node::audit_author(*membership), membership->map()->version); });
  const auto check_ready = [&] { return node::check_linked(links->statistics()); };
  RM_ASSIGN(const auto api,
            node::ApiServer::listen(loop, access, {.write_metrics = write_metrics, .check_ready = check_ready}));

  links->start(spreader);
  loop.on_signals({SIGHUP}, [&] {
    membership->reload();
    api->reload();
  });
  if (settings.link_threads == 0 && !links->statistics().small_buffers) loop.gather_input_when_busy();
  bool draining = false;
  loop.on_signals({SIGINT, SIGTERM}, [&] {
    if (std::exchange(draining, true)) return loop.stop();
    io::log_info("relay_draining", {{"name", settings.name}});
    membership->stop_polling();
    core->drain([&] { loop.stop(); });
  });
  io::log_info("relay_started",
               {{"name", settings.name}, {"api", api->address()}, {"map", membership->map()->version}});
  loop.run();
  return {};
}

}  // namespace relaymesh::relay
