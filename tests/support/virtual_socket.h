#pragma once

#include "support/virtual_mesh.h"

namespace relaymesh::testing {

/// One end of a connection between two virtual processes.
class VirtualNode::Socket {
 public:
  Socket(VirtualNode& owner, VirtualNode& peer) : peer(peer), owner_(owner), mesh_(owner.mesh_) {
    const network::Link& link =
        mesh_.network().link(mesh_.network().link_between(owner.id(), peer.id()).value_or(LinkId{}));
    latency_ = from_ms(link.latency_ms);
    bytes_per_second_ = link.capacity_mbps * 1e6 / 8;
  }
  virtual ~Socket() = default;

  /// An empty frame closes the connection.
  virtual void write(Buffer frame) = 0;
  [[nodiscard]] virtual bool writable() = 0;
  /// What is in flight need not arrive.
  virtual void lose_frames() = 0;
  /// Something that held it back may have ended.
  virtual void wake() = 0;
  [[nodiscard]] virtual wire::LinkMeasures measures() const { return {}; }

  VirtualNode& peer;
  std::weak_ptr<Socket> other_end;

 protected:
  [[nodiscard]] bool is_open() const { return owner_.neighbours_[peer.id()].socket.get() == this; }
  [[nodiscard]] bool is_stalled() const {
    return peer.neighbours_[owner_.id()].reading_stalled || owner_.neighbours_[peer.id()].writing_stalled;
  }
  [[nodiscard]] double true_bytes_per_second() const {
    const auto width = mesh_.widths_.find({owner_.id(), peer.id()});
    return width == mesh_.widths_.end() ? bytes_per_second_ : bytes_per_second_ * width->second;
  }
  /// When these bytes, sent now, reach the other end.
  Instant carry(size_t bytes) {
    busy_until_ =
        std::max(busy_until_, mesh_.time.now()) + from_seconds(static_cast<double>(bytes) / true_bytes_per_second());
    const auto jitter = mesh_.jitter_.find({owner_.id(), peer.id()});
    if (jitter == mesh_.jitter_.end()) return busy_until_ + latency_;
    return busy_until_ + latency_ + Duration(mesh_.time.random().below(jitter->second.count() + 1));
  }
  void hand_over(const Buffer& frame, VirtualNode& from, VirtualNode& to) const {
    if (mesh_.on_arrival) mesh_.on_arrival(from.id(), frame);
    to.listener_->on_frame(from.id(), frame);
  }

  VirtualNode& owner_;
  VirtualMesh& mesh_;
  Duration latency_{};
  double bytes_per_second_ = 0;
  Instant busy_until_;
};

}  // namespace relaymesh::testing
