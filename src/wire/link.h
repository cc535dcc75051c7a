#pragma once

#include "base/buffer.h"
#include "base/ids.h"

namespace relaymesh::wire {

inline constexpr size_t kMaxFrameBytes = 4 * 1024 * 1024;

/// One message to a neighbour: `head`, then `body`. It arrives as one buffer. The body is sealed and tagged
/// payload, so a link neither copies it nor protects it again: it may arrive changed, though never in length.
struct Frame {
  Bytes head;
  Buffer body;

  [[nodiscard]] size_t size() const { return head.size() + body.size(); }
};

/// What a link adds to each frame, near enough to price a plan and keep the ledger.
inline constexpr size_t kLinkOverheadBytes = 11;

enum class LinkLoss : uint8_t {
  kClosed,
  /// The neighbour says that a newer process has connected under this node's key.
  kSuperseded,
};

/// Authenticated, ordered connections to every neighbour in the map, kept open by whoever implements this.
/// No call here calls the listener before it returns.
class Links {
 public:
  virtual ~Links() = default;

  /// Whether a frame sent now would leave soon. After a "no", `on_writable` follows unless the link goes down.
  [[nodiscard]] virtual bool writable(NodeId neighbour) = 0;
  /// Always takes the frame, and drops it if the link is down.
  virtual void send(NodeId neighbour, Frame frame) = 0;
  /// Drops the connection after a malformed frame. `on_link_down` follows, and a new connection later.
  virtual void close(NodeId neighbour, std::string_view reason) = 0;
};

/// A protocol core, as its links see it. For each neighbour, up and down alternate.
class LinkListener {
 public:
  virtual ~LinkListener() = default;

  virtual void on_link_up(NodeId neighbour) = 0;
  virtual void on_link_down(NodeId neighbour, LinkLoss loss) = 0;
  virtual void on_frame(NodeId neighbour, Buffer frame) = 0;
  virtual void on_writable(NodeId neighbour) = 0;
};

}  // namespace relaymesh::wire
