#pragma once

#include "wire/frames.h"

// A node's signed word about its own links, and a gateway's request for it.

namespace relaymesh::wire {

/// Asks the last node of an envelope's route for news, until `kWatchLifetime` has passed.
struct Watch {
  uint64_t serial = 0;  ///< Rises within a boot.
  /// Otherwise the node answers only if it has something to say.
  bool wants_answer = false;
  std::vector<Route> routes;  ///< From the gateway. News takes each of them backwards.
};

/// A link that takes longer than the map says.
struct SlowLink {
  NodeId neighbour{};
  uint16_t round_trip_ms = 0;

  bool operator==(const SlowLink&) const = default;
};

/// All that a node has to say, so each replaces the last.
struct LinkState {
  Stamp stamp;
  bool draining = false;     ///< It has been told to stop, and forwards for a few seconds more.
  std::vector<NodeId> down;  ///< In ascending order.
  std::vector<SlowLink> slow;
  Bytes extensions;

  [[nodiscard]] bool is_empty() const { return !draining && down.empty() && slow.empty(); }
};

/// The top-ups that a relay has sent on one of its links, for one of a gateway's sessions, since it last told of them.
struct TopUps {
  NodeId peer{};
  NodeId neighbour{};
  uint32_t frames = 0;
  uint64_t bytes = 0;
};

/// One signature serves every watcher. The envelope's MAC binds it to the watch that it answers, by which the gateway
/// tells its age.
struct SignedLinkState {
  LinkState state;
  crypto::Signature signature{};
  uint64_t watch = 0;
  /// These two are for the one gateway, and only under the MAC. The serial tells copies apart, and rises within a boot.
  uint64_t top_ups_serial = 0;
  std::vector<TopUps> top_ups;
};

inline constexpr std::string_view kLinkStatePurpose = "relaymesh link state 1";
Bytes signed_bytes(const LinkState& state);

Bytes encode(const Watch& watch);
Bytes encode(const SignedLinkState& news);
std::optional<Watch> parse_watch(ByteView bytes);
std::optional<SignedLinkState> parse_link_state(ByteView bytes);

}  // namespace relaymesh::wire
