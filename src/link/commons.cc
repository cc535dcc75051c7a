#include "link/commons.h"

#include "link/core/handshake.h"

namespace relaymesh::io {
namespace {

/// For a link whose capacity the map does not give.
constexpr double kUnknownMbps = 10'000;

/// A link that the map has one way only carries acknowledgements back, on the same terms.
network::Link rented(const network::Network& network, NodeId one, NodeId other) {
  const std::optional<LinkId> there = network.link_between(one, other);
  const std::optional<LinkId> id = there ? there : network.link_between(other, one);
  network::Link link = id ? network.link(*id) : network::Link{};
  if (link.capacity_mbps <= 0) link.capacity_mbps = kUnknownMbps;
  return link;
}

}  // namespace

LinkTerms LinkCommons::terms(NodeId neighbour) const {
  const network::Link out = rented(map().network, self(), neighbour);
  const network::Link in = rented(map().network, neighbour, self());
  const Duration round_trip = from_ms(out.latency_ms + in.latency_ms);
  return {.mbps = out.capacity_mbps,
          .incoming_mbps = in.capacity_mbps,
          .round_trip = round_trip,
          .own_window_bytes = LinkTerms::window_for(in.capacity_mbps, round_trip),
          .peer_window_bytes = LinkTerms::window_for(out.capacity_mbps, round_trip),
          .leads = self() < neighbour,
          .phase = Duration(incarnation % 10'000'000),
          // Members compare how many relays each reaches, so an idle one must not notice a loss long after a busy one.
          .is_watchful = options.member != 0};
}

const crypto::Key* LinkCommons::secret_of(NodeId neighbour, ByteView handshake) {
  for (const crypto::Key& secret : keyring.secrets(neighbour)) {
    if (Handshake::is_authentic(handshake, secret)) return &secret;
  }
  return nullptr;
}

}  // namespace relaymesh::io
