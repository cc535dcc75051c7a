#include "coordinator/role.h"

#include <malloc.h>

#include <csignal>

#include "coordinator/service.h"
#include "io/log.h"
#include "node/api.h"
#include "node/hsm/token_keys.h"
#include "node/hsm/unwrapper.h"
#include "node/key_file.h"

namespace relaymesh::coordinator {
namespace {

constexpr int kMostKeptBytes = 256 * 1024;
constexpr int kLargestHeapBlockBytes = 8 * 1024 * 1024;
constexpr Duration kTrimEvery = 1min;

std::filesystem::path own_key_file(const Settings& settings) { return settings.data_dir / "audit.key"; }

node::AuditAuthor author_with(const Settings& settings, const node::PrivateKeys& keys) {
  node::AuditAuthor author{.key = keys.back()};
  for (const crypto::Identity& key : keys) author.other_keys.push_back(key.public_key());
  // It signed with this one before it had a `key_file`.
  for (const crypto::Identity& key : node::read_private_keys(own_key_file(settings)).value_or(node::PrivateKeys()))
    author.other_keys.push_back(key.public_key());
  return author;
}

Result<node::AuditAuthor> audit_author(const Settings& settings) {
  const std::filesystem::path file = settings.key_file.empty() ? own_key_file(settings) : settings.key_file;
  if (std::error_code error; !settings.key_file.empty() || std::filesystem::exists(file, error))
    return node::read_private_keys(file).map(std::bind_front(author_with, std::cref(settings)));
  Random random = Random::from_system();
  const crypto::Identity key = crypto::Identity::generate(random);
  const Status kept = node::write_private_keys(file, {&key, 1});
  if (kept) return node::AuditAuthor{.key = key};
  // A full disk must not keep the map from the nodes.
  io::log_error("write_failed", {{"reason", kept.error().message}});
  return node::AuditAuthor{.key = key, .unwritten_key_file = file};
}

/// The kept map, if `next` needs a newer wire than that. The nodes must then be heard first, as at any other time.
std::optional<node::SignedMap> map_to_wait_on(const Settings& settings, const network::Map& next) {
  Result<node::SignedMap> kept = node::kept_map_before(settings, next);
  if (!kept || network::wire_version_needed(next) <= network::wire_version_needed(*kept->map)) return std::nullopt;
  return std::move(*kept);
}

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
  RM_ASSIGN(node::AuditAuthor author, audit_author(settings));
  std::optional<node::SignedMap> kept = map_to_wait_on(settings, *map.map);
  if (kept) map = std::move(*kept);
  Service service(loop, settings, std::move(map), std::move(author));
  RM_TRY(service.follow_peers());
  RM_ASSIGN(const auto server,
            node::ApiServer::listen(loop, service.access(),
                                    {.write_metrics = [&](io::Metrics& metrics) { service.write_metrics(metrics); },
                                     .handler = [&](io::HttpExchangePtr exchange) { service.handle(exchange); }}));
  service.on_listening();
  if (kept) service.reload_map_file();
  const auto take_keys = [&](const Result<node::PrivateKeys>& keys) {
    if (keys) return service.set_audit_author(author_with(settings, *keys));
    io::log_error("key_file_unusable", {{"reason", keys.error().message}});
  };
  node::Unwrapper unwrapper(loop, settings.key_file, [&](const Result<std::string>& text) {
    take_keys(
        text.and_then([&](const std::string& keys) { return node::parse_private_keys(keys, settings.key_file); }));
  });
  loop.on_signals({SIGHUP}, [&] {
    if (node::is_token_uri(settings.key_file)) {
      unwrapper.ask();
    } else if (!settings.key_file.empty()) {
      take_keys(node::read_private_keys(settings.key_file));
    }
    service.reload_map_file();
    server->reload(service.reload_node_token());
  });
  loop.stop_on_termination();
  io::log_info("coordinator_started", {{"api", server->address()}});
  loop.run();
  return {};
}

}  // namespace relaymesh::coordinator
