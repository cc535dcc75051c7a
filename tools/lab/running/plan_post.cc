#include "lab/running/plan_post.h"

#include <arpa/inet.h>
#include <sys/socket.h>

#include <algorithm>

#include "lab/slots.h"

namespace relaymesh::lab {
namespace {

constexpr Duration kRepeatEvery = 1s;
constexpr size_t kMostDatagramBytes = 65'536;

const sockaddr* generic(const sockaddr_in& address) { return reinterpret_cast<const sockaddr*>(&address); }

}  // namespace

Result<std::unique_ptr<PlanPost>> PlanPost::open(io::EventLoop& loop, const network::Network& network,
                                                 const MeshOptions& options, Saboteur& saboteur) {
  const auto port = static_cast<uint16_t>(options.first_port + index(coordinator_slot(network)));
  std::vector<sockaddr_in> hosts;
  for (const std::string& host : options.hosts) {
    sockaddr_in& address = hosts.emplace_back(sockaddr_in{.sin_family = AF_INET, .sin_port = htons(port)});
    if (inet_pton(AF_INET, host.c_str(), &address.sin_addr) != 1) return fail("'{}' is not an IPv4 address", host);
  }
  Descriptor socket(::socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0));
  if (bind(socket.get(), generic(hosts[options.host]), sizeof(sockaddr_in)) != 0)
    return cannot("listen on", fmt::format("{}:{}", options.hosts[options.host], port));
  hosts.erase(hosts.begin() + options.host);
  return std::unique_ptr<PlanPost>(new PlanPost(loop, network, saboteur, std::move(socket), std::move(hosts)));
}

PlanPost::PlanPost(io::EventLoop& loop, const network::Network& network, Saboteur& saboteur, Descriptor socket,
                   std::vector<sockaddr_in> others)
    : network_(network),
      saboteur_(saboteur),
      socket_(std::move(socket)),
      others_(std::move(others)),
      watch_(loop, socket_.get(), [this](bool, bool) { hear(); }),
      timer_(loop, [this] { repeat(); }) {
  watch_.want(true, false);
  repeat();
}

void PlanPost::on_view(const SessionView& view) {
  const auto followed = followed_.find(view.session);
  if (followed != followed_.end() && !view.plan.links.empty()) post(followed->second.emplace(view));
}

void PlanPost::post(const SessionView& view) const {
  const std::string text = encode(Observations{.views = {view}});
  for (const sockaddr_in& host : others_)
    sendto(socket_.get(), text.data(), text.size(), 0, generic(host), sizeof host);
}

void PlanPost::repeat() {
  timer_.set_after(kRepeatEvery);
  for (const auto& [session, view] : followed_) {
    if (view) post(*view);
  }
}

void PlanPost::hear() {
  std::string text(kMostDatagramBytes, 0);
  sockaddr_in from{};
  socklen_t from_size = sizeof from;
  const ssize_t size =
      recvfrom(socket_.get(), text.data(), text.size(), 0, reinterpret_cast<sockaddr*>(&from), &from_size);
  const auto is_sender = [&](const sockaddr_in& host) {
    return host.sin_addr.s_addr == from.sin_addr.s_addr && host.sin_port == from.sin_port;
  };
  if (size <= 0 || std::ranges::none_of(others_, is_sender)) return;
  const auto is_on_map = [&](const planner::PlanLink& link) {
    return network_.has(link.from) && network_.has(link.to);
  };
  const Observations notes = decode_observations(std::string_view(text).substr(0, size)).value_or(Observations());
  for (const SessionView& view : notes.views) {
    if (followed_.contains(view.session) && std::ranges::all_of(view.plan.links, is_on_map))
      saboteur_.on_plan(view.session, view.plan);
  }
}

}  // namespace relaymesh::lab
