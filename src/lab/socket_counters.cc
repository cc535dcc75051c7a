#include "lab/socket_counters.h"

#include <arpa/inet.h>
#include <linux/inet_diag.h>
#include <linux/rtnetlink.h>
#include <linux/sock_diag.h>
#include <linux/tcp.h>

#include <cstring>

namespace relaymesh::lab {
namespace {

constexpr std::string_view kName = "the kernel's socket counters";
/// ESTABLISHED, FIN_WAIT1, FIN_WAIT2, CLOSE_WAIT and LAST_ACK, as the kernel numbers them.
constexpr uint32_t kStatesWithData = 1U << 1 | 1U << 4 | 1U << 5 | 1U << 8 | 1U << 9;

/// What is missing reads as zero, as the newer fields do on an older kernel.
template <typename T>
T load(ByteView bytes) {
  T value{};
  std::memcpy(&value, bytes.data(), std::min(sizeof(T), bytes.size()));
  return value;
}

ByteView after(ByteView bytes, size_t size) { return bytes.subspan(std::min<size_t>(NLMSG_ALIGN(size), bytes.size())); }

}  // namespace

SocketCounters::SocketCounters(const std::string& host, const Layout& layout) : address_(inet_addr(host.c_str())) {
  for (const NodeId slot : layout.local_slots()) ports_.insert(htons(layout.berth(slot).link_port));
}

Result<uint64_t> SocketCounters::read() {
  const std::scoped_lock lock(mutex_);
  const struct {
    nlmsghdr header{sizeof(*this), SOCK_DIAG_BY_FAMILY, NLM_F_REQUEST | NLM_F_DUMP};
    inet_diag_req_v2 body{AF_INET, IPPROTO_TCP, 1U << (INET_DIAG_INFO - 1), 0, kStatesWithData};
  } request;
  const Descriptor kernel(socket(AF_NETLINK, SOCK_RAW | SOCK_CLOEXEC, NETLINK_SOCK_DIAG));
  if (!kernel.valid() || send(kernel.get(), &request, sizeof(request), 0) < 0) return cannot("ask for", kName);
  Bytes buffer(64 * 1024);
  while (true) {
    const ssize_t size = recv(kernel.get(), buffer.data(), buffer.size(), 0);
    if (size <= 0) return cannot("read", kName);
    for (ByteView rest(buffer.data(), size); !rest.empty();) {
      const auto header = load<nlmsghdr>(rest);
      if (header.nlmsg_type == NLMSG_DONE) return total_;
      if (header.nlmsg_type != SOCK_DIAG_BY_FAMILY) return fail("this kernel does not serve sock_diag for TCP");
      count(after(rest.first(header.nlmsg_len), sizeof(header)));
      rest = after(rest, header.nlmsg_len);
    }
  }
}

void SocketCounters::count(ByteView message) {
  const auto socket = load<inet_diag_msg>(message);
  if (socket.id.idiag_src[0] != address_ || !ports_.contains(socket.id.idiag_sport)) return;
  for (ByteView rest = after(message, sizeof(socket)); !rest.empty();) {
    const auto attribute = load<rtattr>(rest);
    if (attribute.rta_type == INET_DIAG_INFO) {
      const auto info = load<tcp_info>(after(rest.first(attribute.rta_len), sizeof(attribute)));
      const uint64_t bytes = info.tcpi_bytes_received + info.tcpi_bytes_sent - info.tcpi_bytes_retrans;
      uint64_t& counted = counted_[uint64_t{socket.id.idiag_cookie[1]} << 32 | socket.id.idiag_cookie[0]];
      total_ += bytes - std::exchange(counted, bytes);
    }
    rest = after(rest, attribute.rta_len);
  }
}

}  // namespace relaymesh::lab
