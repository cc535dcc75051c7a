#include "link/udp_socket.h"

#include <netinet/in.h>
#include <netinet/udp.h>

#include <array>
#include <cstring>

namespace relaymesh::io {
namespace {

constexpr size_t kBatch = 16;
/// Trains are read few at a time, so that each lands in memory that the last one has brought into the cache.
constexpr size_t kBatchOfTrains = 2;
/// The kernel may join datagrams into 64 KiB. The rest keeps the slots from sharing the same lines of cache.
constexpr size_t kSlotBytes = 65536 + 1536 + 64;
/// After this much, other sockets get their turn. It is more than a busy loop can work through, or its sockets would
/// fill.
constexpr size_t kMostSocketBytesInATurn = 2 << 20;
constexpr size_t kMostReadsInATurn = 96;
/// Anyone can flood the listening port, and no link that is up needs it.
constexpr size_t kMostListeningReadsInATurn = 12;
/// A timestamp older than this shows that the wall clock has stepped.
constexpr Duration kOldestArrival = 60s;

bool set_option(const Descriptor& socket, int level, int name, int value) {
  return setsockopt(socket.get(), level, name, &value, sizeof value) == 0;
}

tl::unexpected<Error> system_error() { return fail("{}", std::strerror(errno)); }

/// Room for the ancillary data of one message.
struct Ancillary {
  alignas(cmsghdr) std::array<uint8_t, 160> bytes;

  template <typename T>
  void attach(msghdr& message, int level, int type, const T& value) {
    bytes = {};
    message.msg_control = bytes.data();
    message.msg_controllen = CMSG_SPACE(sizeof value);
    cmsghdr* header = CMSG_FIRSTHDR(&message);
    *header = {.cmsg_len = CMSG_LEN(sizeof value), .cmsg_level = level, .cmsg_type = type};
    std::memcpy(CMSG_DATA(header), &value, sizeof value);
  }
};

template <typename T>
std::optional<T> ancillary(msghdr& message, int level, int type) {
  for (cmsghdr* header = CMSG_FIRSTHDR(&message); header != nullptr; header = CMSG_NXTHDR(&message, header)) {
    if (header->cmsg_level != level || header->cmsg_type != type) continue;
    T value;
    std::memcpy(&value, CMSG_DATA(header), sizeof value);
    return value;
  }
  return std::nullopt;
}

in_addr& host_v4(SocketAddress& address) { return reinterpret_cast<sockaddr_in*>(address.get())->sin_addr; }
in6_addr& host_v6(SocketAddress& address) { return reinterpret_cast<sockaddr_in6*>(address.get())->sin6_addr; }

/// One thread's room for a read. Only the pages that datagrams reach take memory.
struct Slots {
  Slots() {
    for (size_t i = 0; i < kBatch; ++i) vectors[i] = {&bytes.writable()[i * kSlotBytes], kSlotBytes};
    reset(kBatch);
  }
  void reset(size_t count) {
    for (size_t i = 0; i < count; ++i) {
      messages[i].msg_hdr = {.msg_name = peers[i].get(),
                             .msg_namelen = sizeof peers[i].storage,
                             .msg_iov = &vectors[i],
                             .msg_iovlen = 1,
                             .msg_control = notes[i].bytes.data(),
                             .msg_controllen = notes[i].bytes.size()};
    }
  }

  Buffer bytes = Buffer::allocate(kBatch * kSlotBytes);
  std::array<mmsghdr, kBatch> messages{};
  std::array<iovec, kBatch> vectors{};
  std::array<SocketAddress, kBatch> peers;
  std::array<Ancillary, kBatch> notes{};
};

Slots& own_slots() {
  thread_local Slots slots;
  return slots;
}

}  // namespace

UdpSocket::UdpSocket(Descriptor socket, bool offload) : socket_(std::move(socket)), offload_(offload) {
  set_option(socket_, SOL_SOCKET, SO_RCVBUF, kWantedBufferBytes);
  set_option(socket_, SOL_SOCKET, SO_SNDBUF, kWantedBufferBytes);
  set_option(socket_, SOL_SOCKET, SO_TIMESTAMPNS, 1);
  set_option(socket_, SOL_SOCKET, SO_RXQ_OVFL, 1);
  // One lost fragment would lose the whole datagram, and firewalls drop fragments.
  set_option(socket_, IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_DO);
  set_option(socket_, IPPROTO_IPV6, IPV6_MTU_DISCOVER, IPV6_PMTUDISC_DO);
  set_option(socket_, IPPROTO_IPV6, IPV6_V6ONLY, 0);
  // A kernel that does not know the option would send all the datagrams as one.
  segments_ = offload && set_option(socket_, SOL_UDP, UDP_SEGMENT, 0);
  if (offload) set_option(socket_, SOL_UDP, UDP_GRO, 1);
}

Result<std::shared_ptr<UdpSocket>> UdpSocket::open(int family, bool offload) {
  Descriptor socket(::socket(family, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!socket.valid()) return system_error();
  return std::make_shared<UdpSocket>(std::move(socket), offload);
}

Result<std::shared_ptr<UdpSocket>> UdpSocket::listen(const SocketAddress& local, bool offload) {
  RM_ASSIGN(auto made, open(local.family(), offload));
  const Descriptor& socket = made->socket_;
  if (bind(socket.get(), local.get(), local.size) != 0) return system_error();
  // Only after the bind, so that this node's own flows can share the port and a second node cannot.
  set_option(socket, SOL_SOCKET, SO_REUSEPORT, 1);
  local.family() == AF_INET ? set_option(socket, IPPROTO_IP, IP_PKTINFO, 1)
                            : set_option(socket, IPPROTO_IPV6, IPV6_RECVPKTINFO, 1);
  getsockname(socket.get(), made->flow_.local.get(), &made->flow_.local.size);
  return made;
}

Result<std::shared_ptr<UdpSocket>> UdpSocket::dial(const SocketAddress& peer, const std::optional<SocketAddress>& from,
                                                   bool offload) {
  RM_ASSIGN(auto made, open(peer.family(), offload));
  if (from) {
    const SocketAddress local = from->with_port(0);
    if (bind(made->socket_.get(), local.get(), local.size) != 0) return system_error();
  }
  RM_TRY(made->connect(peer));
  return made;
}

Result<std::shared_ptr<UdpSocket>> UdpSocket::accept(const Flow& flow) const {
  RM_ASSIGN(auto made, open(flow.local.family(), offload_));
  set_option(made->socket_, SOL_SOCKET, SO_REUSEPORT, 1);
  if (bind(made->socket_.get(), flow.local.get(), flow.local.size) != 0) return system_error();
  RM_TRY(made->connect(flow.peer));
  made->listening_ = shared_from_this();
  return made;
}

Status UdpSocket::connect(const SocketAddress& peer) {
  if (::connect(socket_.get(), peer.get(), peer.size) != 0) return system_error();
  flow_.peer = peer;
  connected_ = true;
  // Without these, a send that this host's own queue drops seems to succeed.
  set_option(socket_, IPPROTO_IP, IP_RECVERR, 1);
  set_option(socket_, IPPROTO_IPV6, IPV6_RECVERR, 1);
  (void)mtu();
  getsockname(socket_.get(), flow_.local.get(), &flow_.local.size);
  return {};
}

int UdpSocket::option(int level, int name) const {
  int value = 0;
  socklen_t size = sizeof value;
  getsockopt(socket_.get(), level, name, &value, &size);
  return value;
}

size_t UdpSocket::mtu() const {
  const int known = flow_.peer.family() == AF_INET ? option(IPPROTO_IP, IP_MTU) : option(IPPROTO_IPV6, IPV6_MTU);
  if (known > 0) mtu_ = known;
  return mtu_;
}

size_t UdpSocket::receive_buffer_bytes() const { return option(SOL_SOCKET, SO_RCVBUF); }

size_t UdpSocket::send_buffer_bytes() const { return option(SOL_SOCKET, SO_SNDBUF); }

int UdpSocket::send_once(ByteView bytes, size_t each) {
  iovec vector{const_cast<uint8_t*>(bytes.data()), bytes.size()};
  msghdr message{.msg_iov = &vector, .msg_iovlen = 1};
  Ancillary note;
  if (each < bytes.size()) note.attach(message, SOL_UDP, UDP_SEGMENT, static_cast<uint16_t>(each));
  if (sendmsg(socket_.get(), &message, 0) >= 0) return 0;
  const int error = errno;
  if (error != ECONNREFUSED && error != EHOSTUNREACH && error != ENETUNREACH) return error;
  // That may be ICMP's word on an earlier datagram, and these have not left.
  note_error(error, 0);
  return sendmsg(socket_.get(), &message, 0) < 0 ? errno : 0;
}

void UdpSocket::send(const Datagrams& datagrams) {
  const bool is_train = datagrams.count() > 1 && segments_;
  if (is_train) {
    int error = send_once(datagrams.bytes.view(), datagrams.each);
    // Some kernels say this of segments that are too large.
    if (error == EINVAL && datagrams.each + ip_udp_bytes() > mtu()) error = EMSGSIZE;
    if (error != EINVAL && error != EIO) return note_error(error, datagrams.count());
  }
  for (size_t i = 0; i < datagrams.count(); ++i) {
    const int error = send_once(datagrams.at(i).view(), datagrams.each);
    note_error(error, 1);
    // A blackhole route refuses a train in the same words, but each datagram too.
    if (is_train && i == 0 && error == 0 && !has_refused_train_.exchange(true)) troubled_ = refuses_trains_ = true;
  }
}

void UdpSocket::note_error(int error, size_t datagrams) {
  if (error == 0) return;
  if (error == EAGAIN || error == ENOBUFS) {
    drops_ += datagrams;
    return;
  }
  // The kernel keeps a note of each such error too, and the socket is ready until they have all been read.
  msghdr note{};
  for (size_t i = 0; connected_ && i < kMostReadsInATurn && recvmsg(socket_.get(), &note, MSG_ERRQUEUE) >= 0;) ++i;
  error == EMSGSIZE ? void(too_large_ = true) : void(error_ = error);
  troubled_ = true;
}

UdpSocket::Trouble UdpSocket::take_trouble() {
  if (!troubled_ || !troubled_.exchange(false)) return {};
  return {error_.exchange(0), too_large_.exchange(false), refuses_trains_.exchange(false)};
}

void UdpSocket::reply(const Flow& flow, ByteView datagram) const {
  Flow ends = flow;
  iovec vector{const_cast<uint8_t*>(datagram.data()), datagram.size()};
  msghdr message{.msg_name = ends.peer.get(), .msg_namelen = ends.peer.size, .msg_iov = &vector, .msg_iovlen = 1};
  Ancillary note;
  if (ends.local.family() == AF_INET) {
    note.attach(message, IPPROTO_IP, IP_PKTINFO, in_pktinfo{.ipi_spec_dst = host_v4(ends.local)});
  } else {
    note.attach(message, IPPROTO_IPV6, IPV6_PKTINFO, in6_pktinfo{.ipi6_addr = host_v6(ends.local)});
  }
  sendmsg(socket_.get(), &message, 0);
}

const Buffer& UdpSocket::warm_room() { return own_slots().bytes; }

bool UdpSocket::read(const std::function<Instant()>& now, const Taker& take) {
  Slots& slots = own_slots();
  const std::unique_lock lock(reading_, std::try_to_lock);
  if (!lock) return false;
  Flow flow = flow_;
  size_t bytes = 0;
  size_t batch = connected_ ? kBatchOfTrains : kBatch;
  const size_t most_reads = connected_ ? kMostReadsInATurn : kMostListeningReadsInATurn;
  for (size_t reads = 0; reads < most_reads && bytes < kMostSocketBytesInATurn; ++reads) {
    const int count = recvmmsg(socket_.get(), slots.messages.data(), batch, 0, nullptr);
    if (count < 0) {
      const int error = errno;
      note_error(error == EAGAIN || error == EINTR ? 0 : error, 0);
      return error == EAGAIN;
    }
    const auto wall_time = std::chrono::system_clock::now().time_since_epoch();
    const Instant read_at = now();
    // Stamps are by the wall clock, so those that were made before it stepped forward seem older by the step.
    const Duration lead = std::chrono::duration_cast<Duration>(wall_time) - read_at.time_since_epoch();
    const Duration step = std::max(lead - lead_when_empty_.value_or(lead), Duration::zero());
    if (static_cast<size_t>(count) < batch) lead_when_empty_ = lead;
    for (int i = 0; i < count; ++i) {
      msghdr& message = slots.messages[i].msg_hdr;
      const size_t size = slots.messages[i].msg_len;
      Arrival arrival{{static_cast<uint8_t*>(message.msg_iov->iov_base), size}, size, read_at};
      if (const int each = ancillary<int>(message, SOL_UDP, UDP_GRO).value_or(0); each > 0) arrival.each = each;
      // The time spent in the socket is this host's, and must not be taken for a queue on the path.
      if (const auto stamp = ancillary<timespec>(message, SOL_SOCKET, SCM_TIMESTAMPNS)) {
        const auto age = std::chrono::duration_cast<Duration>(wall_time - stamp->tv_sec * 1s - stamp->tv_nsec * 1ns);
        if (age > step && age < kOldestArrival) arrival.time -= age - step;
      }
      if (const auto drops = ancillary<uint32_t>(message, SOL_SOCKET, SO_RXQ_OVFL)) {
        drops_ += *drops - std::exchange(kernel_drops_, *drops);
      }
      flow.peer = slots.peers[i];
      flow.peer.size = message.msg_namelen;
      if (const auto to = ancillary<in_pktinfo>(message, IPPROTO_IP, IP_PKTINFO)) host_v4(flow.local) = to->ipi_addr;
      if (const auto to = ancillary<in6_pktinfo>(message, IPPROTO_IPV6, IPV6_PKTINFO))
        host_v6(flow.local) = to->ipi6_addr;
      bytes += size;
      if (size > 0) take(arrival, flow);
    }
    slots.reset(count);
    if (static_cast<size_t>(count) < batch) return true;
    batch = slots.messages[0].msg_len + slots.messages[1].msg_len > kSlotBytes / 4 ? kBatchOfTrains : kBatch;
  }
  return false;
}

}  // namespace relaymesh::io
