#pragma once

#include "adversary/bad_relay.h"
#include "protocol/endpoint.h"

namespace relaymesh::adversary {

/// An attacker in a real gateway, with the bank's keys. It stands between the transport and the layer above, and
/// writes to the links beside the transport. It outlives the transport.
class BadBank : public protocol::EndpointOwner {
 public:
  /// It starts honest. Its tactics keep to the map that it is given here.
  static std::unique_ptr<BadBank> create(Runtime& runtime, wire::Links& links, Underlay& underlay,
                                         protocol::EndpointOwner& honest, network::MapPtr map,
                                         network::Credentials credentials);

  /// Nothing, or a relay's misbehaviour, makes it honest again. So must it be before the links are destroyed.
  virtual void set_misbehaviour(std::optional<Misbehaviour> misbehaviour) = 0;
};

}  // namespace relaymesh::adversary
