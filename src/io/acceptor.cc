#include "io/acceptor.h"

#include <netinet/in.h>
#include <sys/resource.h>

#include <cstring>

#include "io/log.h"

namespace relaymesh::io {
namespace {

/// A request that waits here for a second is overtaken by its successor, which is then refused.
constexpr int kMostAcceptsInATurn = 512;

/// If it is not valid, `errno` says why.
Descriptor open_listening(const SocketAddress& local, bool ipv6_only = false) {
  Descriptor socket(::socket(local.family(), SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  const int on = 1;
  const bool listens = socket.valid() && setsockopt(socket.get(), SOL_SOCKET, SO_REUSEADDR, &on, sizeof on) == 0 &&
                       (!ipv6_only || setsockopt(socket.get(), IPPROTO_IPV6, IPV6_V6ONLY, &on, sizeof on) == 0) &&
                       bind(socket.get(), local.get(), local.size) == 0 && listen(socket.get(), SOMAXCONN) == 0;
  return listens ? std::move(socket) : Descriptor();
}

}  // namespace

void raise_descriptor_limit() {
  rlimit limit{};
  if (getrlimit(RLIMIT_NOFILE, &limit) != 0) return;
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

Result<std::unique_ptr<Acceptor>> Acceptor::listen(EventLoop& loop, std::string_view address) {
  RM_ASSIGN(const auto addresses, resolve(address, Lookup::kNames));
  raise_descriptor_limit();
  const SocketAddress& local = addresses.front();
  Descriptor socket = open_listening(local);
  if (!socket.valid()) {
    return fail("cannot listen on {}: {}. Check that the address is this machine's, and that the port is free", address,
                std::strerror(errno));
  }
  auto acceptor = std::make_unique<Acceptor>(loop, std::move(socket));
  if (local.family() == AF_INET && local.is_wildcard()) {
    RM_ASSIGN(const auto any, resolve("[::]:0", Lookup::kNumericOnly));
    Descriptor twin = open_listening(any.front().with_port(acceptor->local().port()), true);
    if (twin.valid()) acceptor->twin_ = std::make_unique<Acceptor>(loop, std::move(twin));
  }
  return acceptor;
}

Acceptor::Acceptor(EventLoop& loop, Descriptor socket)
    : socket_(std::move(socket)),
      watch_(loop, socket_.get(), [this](bool, bool) { accept_some(); }),
      pause_(loop, [this] { watch_.want(true, false); }) {}

void Acceptor::start(Callback on_connection) {
  on_connection_ = std::move(on_connection);
  watch_.want(true, false);
  if (twin_) twin_->start([this](Descriptor socket) { on_connection_(std::move(socket)); });
}

SocketAddress Acceptor::local() const {
  SocketAddress local;
  getsockname(socket_.get(), local.get(), &local.size);
  return local;
}

std::string Acceptor::address() const { return local().text(); }

void Acceptor::accept_some() {
  for (int i = 0; i < kMostAcceptsInATurn; ++i) {
    Descriptor socket(accept4(socket_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
    if (socket.valid()) {
      on_connection_(std::move(socket));
      continue;
    }
    if (errno == EMFILE || errno == ENFILE || errno == ENOBUFS || errno == ENOMEM) {
      log_error("accept_failed", {{"reason", std::strerror(errno)}, {"address", address()}});
      watch_.want(false, false);
      pause_.set_after(100ms);
    }
    return;
  }
}

}  // namespace relaymesh::io
