#include "io/address.h"

#include <ifaddrs.h>
#include <netdb.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <cstring>

namespace relaymesh::io {

Result<HostPort> parse_host_port(std::string_view text) {
  const size_t colon = text.rfind(':');
  std::string_view host = text.substr(0, colon);
  const bool bracketed = host.starts_with('[') && host.ends_with(']');
  if (bracketed) host = host.substr(1, host.size() - 2);
  const std::string_view digits = colon == std::string_view::npos ? "" : text.substr(colon + 1);
  uint16_t port = 0;
  const auto [end, error] = std::from_chars(digits.begin(), digits.end(), port);
  if (host.empty() || error != std::errc() || end != digits.end() ||
      (!bracketed && host.find(':') != std::string_view::npos)) {
    return fail("\"{}\" is not an address: write host:port, such as 127.0.0.1:7400 or [::1]:7400", text);
  }
  return HostPort{std::string(host), port};
}

bool is_loopback(std::string_view address) {
  if (const auto parts = parse_host_port(address); parts && parts->host == "localhost") return true;
  const auto resolved = resolve(address, Lookup::kNumericOnly);
  if (!resolved) return false;
  const std::string text = resolved->front().text();
  return text.starts_with("127.") || text.starts_with("[::1]:");
}

SocketAddress SocketAddress::of(const sockaddr& address) {
  SocketAddress copy;
  copy.size = address.sa_family == AF_INET6 ? sizeof(sockaddr_in6) : sizeof(sockaddr_in);
  std::memcpy(&copy.storage, &address, copy.size);
  return copy;
}

std::string SocketAddress::text() const {
  std::array<char, NI_MAXHOST> host{};
  std::array<char, NI_MAXSERV> port{};
  getnameinfo(get(), size, host.data(), host.size(), port.data(), port.size(), NI_NUMERICHOST | NI_NUMERICSERV);
  if (storage.ss_family == AF_INET6) return fmt::format("[{}]:{}", host.data(), port.data());
  return fmt::format("{}:{}", host.data(), port.data());
}

ByteView SocketAddress::host() const {
  if (family() != AF_INET6)
    return {reinterpret_cast<const uint8_t*>(&reinterpret_cast<const sockaddr_in*>(get())->sin_addr), 4};
  const in6_addr& address = reinterpret_cast<const sockaddr_in6*>(get())->sin6_addr;
  return ByteView(address.s6_addr).last(IN6_IS_ADDR_V4MAPPED(&address) ? 4 : 16);
}

// Both families keep the port in the same place.
uint16_t SocketAddress::port() const { return ntohs(reinterpret_cast<const sockaddr_in*>(get())->sin_port); }

SocketAddress SocketAddress::with_port(uint16_t port) const {
  SocketAddress other = *this;
  reinterpret_cast<sockaddr_in*>(other.get())->sin_port = htons(port);
  return other;
}

bool SocketAddress::is_wildcard() const {
  return std::ranges::all_of(host(), [](uint8_t byte) { return byte == 0; });
}

bool SocketAddress::is_own() const {
  ifaddrs* interfaces = nullptr;
  if (getifaddrs(&interfaces) != 0) return false;
  bool found = false;
  for (const ifaddrs* each = interfaces; each != nullptr && !found; each = each->ifa_next)
    found = each->ifa_addr != nullptr && each->ifa_addr->sa_family == family() && same_host(of(*each->ifa_addr));
  freeifaddrs(interfaces);
  return found;
}

bool SocketAddress::same_host(const SocketAddress& other) const { return std::ranges::equal(host(), other.host()); }

Result<std::vector<SocketAddress>> resolve(std::string_view address, Lookup lookup) {
  RM_ASSIGN(const HostPort parts, parse_host_port(address));
  const addrinfo hints{.ai_flags = AI_NUMERICSERV | (lookup == Lookup::kNumericOnly ? AI_NUMERICHOST : 0),
                       .ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  if (const int error = getaddrinfo(parts.host.c_str(), std::to_string(parts.port).c_str(), &hints, &found)) {
    return fail("cannot find the host {}: {}", parts.host, gai_strerror(error));
  }
  std::vector<SocketAddress> addresses;
  for (const addrinfo* entry = found; entry != nullptr; entry = entry->ai_next)
    addresses.push_back(SocketAddress::of(*entry->ai_addr));
  freeaddrinfo(found);
  return addresses;
}

}  // namespace relaymesh::io
