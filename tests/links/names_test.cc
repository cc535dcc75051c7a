// A name with two addresses, of which only the second answers.

#include <dlfcn.h>
#include <gtest/gtest.h>
#include <netdb.h>

#include <atomic>

#include "http/http_client.h"
#include "http/http_server.h"
#include "io/acceptor.h"
#include "io/socket_stream.h"
#include "link/udp_socket.h"
#include "links/link_mesh.h"

namespace {

constexpr std::string_view kName = "twice.invalid";
constexpr const char* kDeadHost = "127.0.0.2";
std::atomic<bool> resolver_is_down = false;

}  // namespace

/// Takes the C library's place in this program, and adds one name to those that it knows.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int getaddrinfo(const char* host, const char* port, const addrinfo* hints, addrinfo** found) {
  const auto real = reinterpret_cast<decltype(&getaddrinfo)>(dlsym(RTLD_NEXT, "getaddrinfo"));
  if (host == nullptr || host != kName || (hints->ai_flags & AI_NUMERICHOST) != 0)
    return real(host, port, hints, found);
  if (resolver_is_down) return EAI_AGAIN;
  const int error = real(kDeadHost, port, hints, found);
  return error != 0 ? error : real("127.0.0.1", port, hints, &(*found)->ai_next);
}

namespace relaymesh::io {
namespace {

std::string with_host(std::string_view host, const std::string& address) {
  return fmt::format("{}:{}", host, address_of(address).port());
}

TEST(ANamesSecondAddress, TakesALinkWhenTheFirstIsSilent) {
  LinkMesh mesh(2);
  const auto b = mesh.start(kB);
  std::string& address = mesh.map.enrolments[index(kB)].address;
  const auto silent = UdpSocket::listen(address_of(with_host(kDeadHost, address)), false).value();
  address = with_host(kName, address);
  // Not where the map has it, so only its own dialling can make the link.
  const auto a = mesh.start(kA, {}, "127.0.0.1:0");
  ASSERT_TRUE(mesh.until([&] { return a->up[kB] && b->up[kA]; }));
  char byte = 0;
  EXPECT_EQ(recv(silent->descriptor().get(), &byte, 1, MSG_DONTWAIT), 1) << "the first was never tried";
}

TEST(ANamesSecondAddress, IsKeptThroughANewMapWhileTheResolverIsDown) {
  LinkMesh mesh(2);
  auto b = mesh.start(kB);
  const std::string address = mesh.map.enrolment(kB).address;
  mesh.map.enrolments[index(kB)].address = with_host(kName, address);
  const auto a = mesh.start(kA, {}, "127.0.0.1:0");
  ASSERT_TRUE(mesh.until([&] { return a->up[kB] && b->up[kA]; }));
  b.reset();
  a->links->close(kB, "for the test");
  ASSERT_TRUE(mesh.until([&] { return !a->up[kB]; }));
  resolver_is_down = true;
  mesh.publish(*a, kA);
  b = mesh.start(kB, {}, address);
  EXPECT_TRUE(mesh.until([&] { return a->up[kB]; }));
  resolver_is_down = false;
}

TEST(ANamesSecondAddress, TakesAStreamWhenTheFirstRefuses) {
  EventLoop loop;
  const auto acceptor = Acceptor::listen(loop, "127.0.0.1:0").value();
  const SocketAddress dead = address_of(with_host(kDeadHost, acceptor->address()));
  const Descriptor refusing(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  ASSERT_EQ(bind(refusing.get(), dead.get(), dead.size), 0);
  bool called = false;
  acceptor->start([&](Descriptor) { called = true; });
  const SocketStream stream(loop, with_host(kName, acceptor->address()));
  EXPECT_TRUE(run_until(loop, [&] { return called; }));
}

TEST(ANamesSecondAddress, TakesAnHttpCallWhenTheFirstIsSilent) {
  EventLoop loop;
  const auto answer = [](const HttpExchangePtr& exchange) { exchange->respond({.status = 204}); };
  const auto server = HttpServer::listen(loop, {.listen = "127.0.0.1:0"}, answer).value();
  // A listener whose queue is full ignores whoever dials it.
  const SocketAddress dead = address_of(with_host(kDeadHost, server->address()));
  const Descriptor silent(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const Descriptor queued(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  ASSERT_EQ(bind(silent.get(), dead.get(), dead.size), 0);
  ASSERT_EQ(listen(silent.get(), 0), 0);
  ASSERT_EQ(connect(queued.get(), dead.get(), dead.size), 0);

  const auto client = HttpClient::create(loop, {.url = "http://" + with_host(kName, server->address())}).value();
  std::string outcome;
  client->call({.target = "/", .patience = 6s}, [&](const Result<HttpResponse>& response) {
    outcome = response ? std::to_string(response->status) : response.error().message;
  });
  ASSERT_TRUE(run_until(loop, [&] { return !outcome.empty(); }));
  EXPECT_EQ(outcome, "204");
}

}  // namespace
}  // namespace relaymesh::io
