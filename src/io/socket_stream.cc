#include "io/socket_stream.h"

#include <linux/sockios.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/ioctl.h>

#include <array>
#include <cstring>

namespace relaymesh::io {
namespace {

/// Enough to make a system call worth its cost, and little enough to keep a fair queue above it fair.
constexpr size_t kGatherBytes = 256 * 1024;
constexpr size_t kMostSentPieces = 256;
constexpr size_t kMostReadPieces = 4;
/// An address that is silent for this long gives way to the name's next.
constexpr Duration kNextAddressAfter = 1500ms;

void set_option(const Descriptor& socket, int level, int name, int value) {
  setsockopt(socket.get(), level, name, &value, sizeof value);
}

bool would_block() { return errno == EAGAIN || errno == EINTR; }

}  // namespace

SocketStream::SocketStream(EventLoop& loop, Descriptor accepted, SocketOptions options)
    : loop_(loop), options_(options), connected_(true) {
  adopt(std::move(accepted));
}

SocketStream::SocketStream(EventLoop& loop, const std::string& address, SocketOptions options)
    : loop_(loop), options_(options) {
  lookup_.emplace(loop, address, [this](Result<std::vector<SocketAddress>> found) { dial(std::move(found)); });
}

void SocketStream::dial(Result<std::vector<SocketAddress>> addresses) {
  if (addresses) {
    untried_.assign(addresses->rbegin(), addresses->rend());
  } else {
    dial_error_ = addresses.error();
  }
  dial_next();
}

void SocketStream::dial_next() {
  while (!untried_.empty()) {
    const SocketAddress address = untried_.back();
    untried_.pop_back();
    Descriptor socket(::socket(address.storage.ss_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
    // Or the port that the kernel picks for this end could stop a node on this machine from listening there.
    if (socket.valid()) set_option(socket, SOL_SOCKET, SO_REUSEADDR, 1);
    if (socket.valid() && (connect(socket.get(), address.get(), address.size) == 0 || errno == EINPROGRESS)) {
      dial_error_.reset();
      adopt(std::move(socket));
      if (!untried_.empty()) next_address_.set_after(kNextAddressAfter);
      return;
    }
    dial_error_ = Error{std::strerror(errno)};
  }
  watch_.reset();
  report_dial_error();
}

void SocketStream::on_dial_ended() {
  next_address_.cancel();
  int error = 0;
  socklen_t size = sizeof error;
  getsockopt(socket_.get(), SOL_SOCKET, SO_ERROR, &error, &size);
  if (error != 0) {
    dial_error_ = Error{std::strerror(error)};
    dial_next();
    return;
  }
  connected_ = true;
  if (options_.urgency != Watch::Urgency::kUsual) watch(socket_);
  flush();
  notify_if_writable();
}

void SocketStream::report_dial_error() {
  loop_.post(lifetime_.guard([this] {
    if (reading_) listener_->on_readable();
  }));
}

void SocketStream::watch(const Descriptor& socket) {
  watch_.emplace(
      loop_, socket.get(), [this](bool readable, bool writable) { on_ready(readable, writable); },
      connected_ ? options_.urgency : Watch::Urgency::kUsual);
}

void SocketStream::adopt(Descriptor socket) {
  watch(socket);
  socket_ = std::move(socket);
  set_option(socket_, IPPROTO_TCP, TCP_NODELAY, 1);
  if (options_.most_unsent_bytes > 0) set_option(socket_, IPPROTO_TCP, TCP_NOTSENT_LOWAT, options_.most_unsent_bytes);
  if (options_.unacknowledged_for > 0s) {
    set_option(socket_, IPPROTO_TCP, TCP_USER_TIMEOUT, options_.unacknowledged_for / 1ms);
  }
  update_watch();
}

void SocketStream::set_listener(StreamListener& listener) {
  listener_ = &listener;
  set_reading(true);
}

void SocketStream::set_reading(bool on) {
  if (on && !reading_ && dial_error_) report_dial_error();
  reading_ = on;
  update_watch();
}

void SocketStream::update_watch() {
  if (watch_) watch_->want(connected_ && reading_, !connected_ || blocked_);
}

void SocketStream::on_ready(bool readable, bool writable) {
  if (!connected_) {
    on_dial_ended();
    return;
  }
  if (writable) {
    flush();
    notify_if_writable();
  }
  if (readable) listener_->on_readable();
}

Result<size_t> SocketStream::read(std::span<const MutableBytes> pieces) {
  if (dial_error_) return tl::unexpected(*dial_error_);
  if (!connected_) return 0;
  std::array<iovec, kMostReadPieces> vectors{};
  msghdr message{.msg_iov = vectors.data(), .msg_iovlen = std::min(pieces.size(), vectors.size())};
  for (size_t i = 0; i < message.msg_iovlen; ++i) vectors[i] = {pieces[i].data(), pieces[i].size()};
  const ssize_t bytes = recvmsg(socket_.get(), &message, 0);
  if (bytes > 0) return bytes;
  if (bytes < 0) return would_block() ? Result<size_t>(0) : fail("{}", std::strerror(errno));
  return fail("{}", send_error_ != 0 ? std::strerror(send_error_) : "closed by the other side");
}

void SocketStream::write(Buffer bytes) {
  if (bytes.empty() || send_error_ != 0) return;
  unsent_bytes_ += bytes.size();
  unsent_.push_back(std::move(bytes));
  if (blocked_ || std::exchange(flush_due_, true)) return;
  loop_.at_end_of_turn(lifetime_.guard([this] {
    flush_due_ = false;
    if (!blocked_) flush();
    notify_if_writable();
  }));
}

bool SocketStream::writable() {
  if (unsent_bytes_ >= kGatherBytes && !blocked_) flush();
  const bool room = unsent_bytes_ < kGatherBytes && !blocked_ && send_error_ == 0;
  owes_writable_ = owes_writable_ || !room;
  return room;
}

void SocketStream::notify_if_writable() {
  if (!owes_writable_ || blocked_ || !connected_ || send_error_ != 0) return;
  owes_writable_ = false;
  loop_.post(lifetime_.guard([this] { listener_->on_writable(); }));
}

void SocketStream::finish() {
  finishing_ = true;
  if (!blocked_) flush();
}

std::optional<Duration> SocketStream::stalled_for() const {
  int queued = 0;
  tcp_info info{};
  socklen_t size = sizeof info;
  if (ioctl(socket_.get(), SIOCOUTQ, &queued) != 0 || (queued == 0 && unsent_.empty()) ||
      getsockopt(socket_.get(), IPPROTO_TCP, TCP_INFO, &info, &size) != 0) {
    return std::nullopt;
  }
  // A reader that has stopped still acknowledges, and one that has gone is still sent to.
  return std::chrono::milliseconds(std::max(info.tcpi_last_data_sent, info.tcpi_last_ack_recv));
}

void SocketStream::flush() {
  if (!connected_) return;
  blocked_ = false;
  while (!unsent_.empty() && !blocked_) {
    std::array<iovec, kMostSentPieces> vectors;
    msghdr message{.msg_iov = vectors.data(), .msg_iovlen = std::min(unsent_.size(), vectors.size())};
    size_t offered = 0;
    for (size_t i = 0; i < message.msg_iovlen; ++i) {
      vectors[i] = {const_cast<uint8_t*>(unsent_[i].data()), unsent_[i].size()};
      offered += unsent_[i].size();
    }
    const ssize_t result = sendmsg(socket_.get(), &message, MSG_NOSIGNAL);
    if (result < 0 && !would_block()) {
      // The reader hears of it, after whatever the other side sent first.
      send_error_ = errno;
      forget_sent(unsent_bytes_);
      break;
    }
    const size_t sent = std::max<ssize_t>(result, 0);
    forget_sent(sent);
    blocked_ = sent < offered;
  }
  if (finishing_ && unsent_.empty()) shutdown(socket_.get(), SHUT_WR);
  update_watch();
}

void SocketStream::forget_sent(size_t bytes) {
  unsent_bytes_ -= bytes;
  auto piece = unsent_.begin();
  for (; piece != unsent_.end() && bytes >= piece->size(); ++piece) bytes -= piece->size();
  if (bytes > 0) *piece = piece->slice(bytes);
  unsent_.erase(unsent_.begin(), piece);
}

}  // namespace relaymesh::io
