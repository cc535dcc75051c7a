#pragma once

#include <string>
#include <string_view>

#include "base/ids.h"

// A session has an unnamed channel, whose name is empty, and those that the map lists for it.

namespace relaymesh {

/// Named ones, in one session.
inline constexpr size_t kMaxChannels = 16;
inline constexpr size_t kMaxChannelNameBytes = 32;
inline constexpr std::string_view kChannelNameRule =
    "up to 32 small letters, digits, - and _, with a letter or digit first";

/// Such a name is safe in a path, a URL and a shell, and means one folder on any file system.
bool is_channel_name(std::string_view text);

/// One channel of a bank's session with a peer, in either direction. A peer alone stands for its unnamed channel.
struct ChannelId {
  ChannelId(NodeId peer, std::string name = {}) : peer(peer), name(std::move(name)) {}

  NodeId peer;
  std::string name;

  auto operator<=>(const ChannelId&) const = default;
};

/// The same where the peer is known by its name.
struct PeerChannel {
  PeerChannel(std::string peer = {}, std::string channel = {}) : peer(std::move(peer)), channel(std::move(channel)) {}
  PeerChannel(const char* peer) : peer(peer) {}

  std::string peer;
  std::string channel;

  /// `PEER` or `PEER@CHANNEL`, as folders and messages name it.
  [[nodiscard]] std::string label() const { return channel.empty() ? peer : peer + "@" + channel; }
  /// As a command takes it.
  [[nodiscard]] std::string arguments() const { return channel.empty() ? peer : peer + " --channel " + channel; }
  /// For a label that is known not to be a bank's name, since that may have an `@` too.
  static PeerChannel from_label(std::string_view label);

  auto operator<=>(const PeerChannel&) const = default;
};

}  // namespace relaymesh
