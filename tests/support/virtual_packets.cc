// The real link's core, over virtual packets that are lost, delayed, duplicated and reordered.

#include "link/core/connection.h"
#include "support/virtual_socket.h"

namespace relaymesh::testing {
namespace {

constexpr size_t kSocketBytes = 4 << 20;
/// A stalled link still passes acknowledgements and pings.
constexpr size_t kLargestChatterBytes = 200;
constexpr Duration kLongestQueue = 100ms;
constexpr Duration kLongestReordering = 5ms;
/// As on the real link, which then acknowledges before it goes on.
constexpr Duration kMostWorkInATurn = 500us;

}  // namespace

class VirtualNode::PacketSocket final : public Socket, public std::enable_shared_from_this<PacketSocket> {
 public:
  PacketSocket(VirtualNode& owner, VirtualNode& peer, const crypto::Key& secret)
      : Socket(owner, peer),
        connection_(terms(), key_of(secret, owner), key_of(secret, peer), account(), owner.now()) {}

  void write(Buffer frame) override {
    if (!frame.empty()) {
      connection_.send({.body = std::move(frame)});
      wake();
    } else if (owner_.alive()) {
      transmit(connection_.close(owner_.now()));
    } else if (const std::shared_ptr<PacketSocket> other = reader()) {
      other->port_closed_ = true;
    }
  }

  bool writable() override {
    wants_room_ = wants_room_ || !connection_.writable();
    return connection_.writable();
  }
  void lose_frames() override {}
  void wake() override { wake_at(owner_.now()); }
  [[nodiscard]] wire::LinkMeasures measures() const override { return connection_.measures(owner_.now()); }

 private:
  static crypto::Key key_of(const crypto::Key& secret, const VirtualNode& sender) {
    return crypto::derive_key(secret, std::to_string(index(sender.id())));
  }
  [[nodiscard]] io::LinkTerms terms() const {
    return {.mbps = bytes_per_second_ * 8 / 1e6, .round_trip = 2 * latency_, .leads = owner_.id() < peer.id()};
  }
  io::LinkAccount& account() {
    std::shared_ptr<io::LinkAccount>& kept = owner_.neighbours_.at(peer.id()).account;
    if (!kept) kept = std::make_shared<io::LinkAccount>(terms());
    return *kept;
  }

  void wake_at(Instant when) {
    if (wake_id_ != 0 && wake_time_ <= when) return;
    owner_.cancel(wake_id_);
    wake_time_ = when;
    wake_id_ = owner_.schedule(when, [self = shared_from_this()] { self->pump(); });
  }

  void pump() {
    wake_id_ = 0;
    for (const auto& [arrived, datagram] : std::exchange(unread_, {})) connection_.receive(datagram.view(), arrived);
    unread_bytes_ = 0;
    const Duration most_work = owner_.queued_work() + kMostWorkInATurn;
    while (is_open() && connection_.has_frames() && owner_.queued_work() < most_work)
      hand_over(connection_.take_frame(), peer, owner_);
    if (!is_open()) return;
    while (const std::optional<io::Datagrams> datagrams = connection_.poll(owner_.now())) transmit(*datagrams);
    const bool silent = connection_.silent(owner_.now());
    // A silent link dials, and so finds out if the other end has let it go.
    const bool abandoned = silent && !reader() && peer.running() && !mesh_.is_cut(owner_.id(), peer.id());
    if (connection_.ending() || abandoned) return owner_.drop_socket(peer.id());
    wake_at(connection_.has_frames() ? owner_.now() : connection_.wake_at());
    if (std::exchange(silent_, silent) != silent) owner_.listener_->on_link_silent(peer.id(), silent);
    if (is_open() && connection_.writable() && std::exchange(wants_room_, false))
      owner_.listener_->on_writable(peer.id());
  }

  [[nodiscard]] std::shared_ptr<PacketSocket> reader() const {
    const auto other = std::static_pointer_cast<PacketSocket>(other_end.lock());
    return other && other->is_open() ? other : nullptr;
  }

  void transmit(const io::Datagrams& datagrams) {
    const PacketFaults faults = mesh_.packets_.value_or(PacketFaults{});
    Random& random = mesh_.time.random();
    for (size_t i = 0; i < datagrams.count(); ++i) {
      const Buffer datagram = datagrams.at(i);
      if (mesh_.is_cut(owner_.id(), peer.id()) || busy_until_ - mesh_.time.now() > kLongestQueue) continue;
      last_arrival_ = std::max(last_arrival_, carry(datagram.size() + io::kIpv4UdpBytes));
      if (datagram.size() + io::kIpv4UdpBytes > faults.mtu) continue;
      if (random.fraction() < faults.loss || (is_stalled() && datagram.size() > kLargestChatterBytes)) continue;
      for (int copies = random.fraction() < faults.duplicates ? 2 : 1; copies > 0; --copies) {
        const Duration late(random.fraction() < faults.reordered ? random.below(kLongestReordering.count()) : 0);
        mesh_.time.schedule(last_arrival_ + late, [self = shared_from_this(), datagram] { self->arrive(datagram); });
      }
    }
  }

  void arrive(const Buffer& datagram) {
    if (const std::shared_ptr<PacketSocket> other = reader()) {
      if (other->unread_bytes_ > kSocketBytes) return;
      other->unread_bytes_ += datagram.size();
      other->unread_.emplace_back(peer.now(), datagram);
      other->wake();
    } else if (port_closed_ && !mesh_.is_cut(peer.id(), owner_.id())) {
      owner_.schedule(owner_.now() + latency_, [self = shared_from_this()] {
        self->connection_.on_refused(self->owner_.now());
        self->wake();
      });
    }
  }

  io::Connection connection_;
  std::vector<std::pair<Instant, Buffer>> unread_;
  size_t unread_bytes_ = 0;
  Instant last_arrival_;
  /// The other process has died, and its machine says so by ICMP.
  bool port_closed_ = false;
  bool wants_room_ = false;
  bool silent_ = false;
  TimerId wake_id_ = 0;
  Instant wake_time_;
};

std::array<std::shared_ptr<VirtualNode::Socket>, 2> VirtualNode::packet_sockets(VirtualNode& peer) {
  const crypto::Key secret = mesh_.time.random().array<32>();
  std::array<std::shared_ptr<Socket>, 2> sockets{std::make_shared<PacketSocket>(*this, peer, secret),
                                                 std::make_shared<PacketSocket>(peer, *this, secret)};
  for (const auto& socket : sockets) socket->wake();
  return sockets;
}

}  // namespace relaymesh::testing
