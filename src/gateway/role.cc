#include "gateway/role.h"

#include <csignal>

#include "gateway/api/api.h"
#include "io/log.h"
#include "io/warm_heap.h"

namespace relaymesh::gateway {
namespace {

/// After a member has handed its peers on, for the requests that it has passed to their owners.
constexpr Duration kLastRequestsTime = 3s;

void stop_once_quiet(io::EventLoop& loop, const Api& api, Instant deadline) {
  // The answers need a moment to leave, too.
  loop.schedule(loop.now() + 20ms, [&loop, &api, deadline, was_quiet = api.is_quiet()] {
    (was_quiet && api.is_quiet()) || loop.now() >= deadline ? loop.stop() : stop_once_quiet(loop, api, deadline);
  });
}

/// A misspelt key would leave its channel with the usual compression, which may reveal more.
void report_stray_keys(const node::Membership& membership, const custody::CompressionChoice& choice, bool is_outbound) {
  auto strays = choice.exceptions;
  const network::Network& network = membership.map()->network;
  for (const network::Session& session : network.sessions()) {
    if (strays.empty()) return;
    if ((is_outbound ? session.from : session.to) != membership.credentials().self) continue;
    const std::string& peer = network.node(is_outbound ? session.to : session.from).name;
    std::vector<std::string> channels = session.channels;
    channels.emplace_back();
    for (const std::string& channel : channels) {
      for (const std::string& key : {fmt::format("{}@{}", peer, channel), "@" + channel, peer}) strays.erase(key);
    }
  }
  for (const auto& [key, compression] : strays) {
    io::log_error("setting_fits_no_channel",
                  {{"setting", is_outbound ? "batches.compression_to" : "batches.accepted_compression_from"},
                   {"key", key},
                   {"action", "correct or remove it: the map has no such peer or channel, so it has no effect"}});
  }
}

Status serve(io::EventLoop& loop, const Settings& settings, Control& control) {
  const Gateway& gateway = control.front();
  Api api(control, settings.node.api);
  RM_TRY(api.listen());

  loop.on_signals({SIGINT, SIGTERM}, [&] {
    api.on_stopping();
    if (gateway.group() == nullptr) return loop.stop();
    gateway.group()->drain([&] { stop_once_quiet(loop, api, loop.now() + kLastRequestsTime); });
  });
  loop.on_signals({SIGHUP}, [&] {
    control.membership().reload();
    api.server().reload();
  });
  const auto check_keys = [&membership = control.membership(), &batches = settings.batches] {
    report_stray_keys(membership, batches.compression, true);
    report_stray_keys(membership, batches.accepted_compression, false);
  };
  check_keys();
  control.membership().on_change(check_keys);
  RM_TRY(control.workers().start());
  io::log_info("gateway_started", {{"name", settings.node.name},
                                   {"api", api.server().address()},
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
