#include "support/loopback_map.h"

#include "base/check.h"
#include "io/address.h"

namespace relaymesh {

ReservedPort::ReservedPort() : socket_(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0)) {
  io::SocketAddress local = io::resolve("127.0.0.1:0", io::Lookup::kNumericOnly)->front();
  RM_CHECK(bind(socket_.get(), local.get(), local.size) == 0);
  RM_CHECK(getsockname(socket_.get(), local.get(), &local.size) == 0);
  const int on = 1;
  setsockopt(socket_.get(), SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
  address_ = local.text();
}

LoopbackMap::LoopbackMap(network::Network network)
    : map{.version = 1, .network = std::move(network)}, ports(map.network.nodes().size()) {
  Random random = Random::from_seed(1);
  for (const ReservedPort& port : ports) {
    keys.push_back(crypto::Identity::generate(random));
    map.enrolments.push_back({.address = port.address(), .keys = {keys.back().public_key()}});
  }
}

}  // namespace relaymesh
