#pragma once

#include "base/descriptor.h"
#include "network/map.h"

namespace relaymesh {

/// Holds a loopback port for TCP and UDP: a server can listen there, and no other program is given it.
class ReservedPort {
 public:
  ReservedPort();

  [[nodiscard]] const std::string& address() const { return address_; }

 private:
  Descriptor socket_;
  std::string address_;
};

/// Gives each node of a network a key and a loopback port.
struct LoopbackMap {
  explicit LoopbackMap(network::Network network);

  [[nodiscard]] network::MapPtr snapshot() const { return std::make_shared<network::Map>(map); }
  [[nodiscard]] network::Credentials credentials(NodeId id) const { return {id, {keys[index(id)]}}; }

  network::Map map;
  std::vector<crypto::Identity> keys;
  std::vector<ReservedPort> ports;
};

}  // namespace relaymesh
