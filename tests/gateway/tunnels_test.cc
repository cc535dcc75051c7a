#include "gateway/forwarding/tunnels.h"

#include <gtest/gtest.h>

#include "io/run_until.h"
#include "support/virtual_time.h"

namespace relaymesh::gateway {
namespace {

/// One of two members.
struct End final : group::Network {
  End(Runtime& runtime, group::MemberId self, std::function<void(Admitted)> serve)
      : runtime(runtime), self(self), tunnels(runtime, *this, std::move(serve)) {}

  void set_members(const std::vector<group::Listing>&) override {}
  [[nodiscard]] Duration wait_to_send(group::MemberId) const override { return {}; }
  void send(group::MemberId, group::Parcel message) override {
    const Buffer bytes = flatten(message.pieces);
    EXPECT_LE(bytes.size(), group::kMaxMessageBytes);
    runtime.schedule(runtime.now() + 1ms, [this, bytes] { other->tunnels.on_message(self, bytes.slice(1)); });
  }

  Runtime& runtime;
  group::MemberId self;
  Tunnels tunnels;
  End* other = nullptr;
};

TEST(Tunnels, CarryAnAnswerThatIsLargerThanAnyMessage) {
  testing::VirtualTime time(1);
  const Buffer list = io::noise(group::kMaxMessageBytes + 1, 1);
  End asked(time, 1, nullptr);
  End owner(time, 2, [&](const Admitted& request) { request.exchange->respond({.status = 200, .body = list}); });
  asked.other = &owner;
  owner.other = &asked;

  std::vector<Buffer> pieces;
  io::StreamedBody rest;
  const auto take = [&](const io::HttpResponse& head, const std::optional<io::StreamedBody>& body) {
    EXPECT_EQ(head.status, 200);
    pieces = {head.body};
    rest = body.value_or(io::StreamedBody{});
  };
  const auto exchange = std::make_shared<io::RelayedExchange>(
      time, io::HttpRequest{.method = "GET", .path = {"v1", "forks", "b"}}, io::RelayedExchange::Client{nullptr, take});
  asked.tunnels.forward(2, {exchange, std::make_shared<node::Admission>()});
  ASSERT_TRUE(time.run_until([&] { return !pieces.empty(); }, 1min));
  while (size_of(pieces) < rest.bytes) {
    rest.next([&](const Result<Buffer>& piece) { pieces.push_back(piece.value()); });
    ASSERT_TRUE(time.run_until([&, before = size_of(pieces)] { return size_of(pieces) > before; }, 1min));
  }
  EXPECT_TRUE(std::ranges::equal(flatten(pieces).view(), list.view()));
}

}  // namespace
}  // namespace relaymesh::gateway
