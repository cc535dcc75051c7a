#include "lab/shaper.h"

namespace relaymesh::lab {

/// What the link layer owns, so that closing a connection does not recall the bytes that have left.
class Shaper::Handle final : public io::Stream {
 public:
  Handle(Shaper& shaper, std::unique_ptr<ShapedStream> stream) : shaper_(shaper), stream_(std::move(stream)) {}
  ~Handle() override { shaper_.linger(std::move(stream_)); }

  void set_listener(io::StreamListener& listener) override { stream_->set_listener(listener); }
  void set_reading(bool on) override { stream_->set_reading(on); }
  Result<size_t> read(std::span<const MutableBytes> pieces) override { return stream_->read(pieces); }
  void write(Buffer bytes) override { stream_->write(std::move(bytes)); }
  bool writable() override { return stream_->writable(); }

 private:
  Shaper& shaper_;
  std::unique_ptr<ShapedStream> stream_;
};

Shaper::Shaper(Runtime& runtime, const Board& board, const network::Network& network, NodeId self)
    : runtime_(runtime), uplinks_{Pacer(network.node(self).capacity_mbps)}, closing_timer_(runtime, [this] {
        closing_.erase(closing_.begin(), closing_.upper_bound(runtime_.now()));
        if (!closing_.empty()) closing_timer_.set(closing_.begin()->first);
      }) {
  for (const NodeId neighbour : network.neighbours(self)) {
    const auto outgoing = network.link_between(self, neighbour);
    const auto incoming = network.link_between(neighbour, self);
    if (!outgoing || !incoming) continue;
    const network::Link& link = network.link(*outgoing);
    paths_.obtain(neighbour, Path{.link_pacer = Pacer(link.capacity_mbps),
                                  .node = uplinks_,
                                  .latency = from_ms(link.latency_ms),
                                  .self = board.node(self),
                                  .neighbour = board.node(neighbour),
                                  .outgoing = board.link(*outgoing),
                                  .incoming = board.link(*incoming),
                                  .self_is_site = !network.is_relay(self),
                                  .neighbour_is_site = !network.is_relay(neighbour)});
  }
}

std::unique_ptr<io::Stream> Shaper::wrap(NodeId neighbour, std::unique_ptr<io::Stream> socket) {
  Path* path = paths_.find(neighbour);
  if (path == nullptr) return socket;
  return std::make_unique<Handle>(*this, std::make_unique<ShapedStream>(runtime_, *path, std::move(socket)));
}

void Shaper::linger(std::unique_ptr<ShapedStream> stream) {
  const Instant until = stream->abandon();
  closing_.emplace(until, std::move(stream));
  closing_timer_.set_by(until);
}

LinkSlot* Shaper::meters(NodeId neighbour) {
  Path* path = paths_.find(neighbour);
  return path == nullptr ? nullptr : &path->outgoing;
}

void Shaper::stall_reading(NodeId neighbour, bool stalled) {
  if (Path* path = paths_.find(neighbour)) path->reading_stalled = stalled;
}

void Shaper::stall_writing(NodeId neighbour, bool stalled) {
  if (Path* path = paths_.find(neighbour)) path->writing_stalled = stalled;
}

void Shaper::note_unplanned(NodeId neighbour, size_t bytes) {
  if (LinkSlot* slot = meters(neighbour)) slot->unplanned_bytes += bytes;
  unplanned_ = true;
}

}  // namespace relaymesh::lab
