#include "support/loopback_map.h"

#include "base/check.h"
#include "io/address.h"

namespace relaymesh {

ReservedPort::ReservedPort() : socket_(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0)) {
  // A UDP port cannot be held for another socket. So it is one that the kernel never hands out, and holding it for TCP
  // keeps other tests off it.
  constexpr uint16_t kPastEphemeralPorts = 61'000;
  const io::SocketAddress loopback = io::resolve("127.0.0.1:0", io::Lookup::kNumericOnly)->front();
  Random random = Random::from_system();
  io::SocketAddress local;
  for (int tries = 0;; ++tries) {
    RM_CHECK(tries < 10'000);
    local = loopback.with_port(kPastEphemeralPorts + random.below(65'536 - kPastEphemeralPorts));
    const Descriptor udp(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
    if (bind(udp.get(), local.get(), local.size) == 0 && bind(socket_.get(), local.get(), local.size) == 0) break;
  }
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
