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
    busy_until = std::max(busy_until, runtime.now()) + time_per_byte * static_cast<int64_t>(bytes.size());
    runtime.schedule(busy_until + delay, [this, bytes] { other->tunnels.on_message(self, bytes.slice(1)); });
  }

  Runtime& runtime;
  group::MemberId self;
  Tunnels tunnels;
  End* other = nullptr;
  Duration delay = 1ms;
  Duration time_per_byte{};
  Instant busy_until;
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

TEST(Tunnels, TellTheOwnerThatAnUploadsClientHasGoneAndStillBringItsAnswer) {
  testing::VirtualTime time(1);
  End asked(time, 1, nullptr);
  End owner(time, 2, [](const Admitted& request) {
    request.exchange->on_gone([request] { request.exchange->respond({.status = 202}); });
  });
  asked.other = &owner;
  owner.other = &asked;
  int status = 0;
  const auto take = [&](const io::HttpResponse& head, const auto& /*body*/) { status = head.status; };
  const auto exchange = std::make_shared<io::RelayedExchange>(time, io::HttpRequest{.method = "PUT"},
                                                              io::RelayedExchange::Client{nullptr, take});
  asked.tunnels.forward(2, {exchange, std::make_shared<node::Admission>()});
  exchange->leave();
  time.run_for(1s);
  EXPECT_EQ(status, 202);
}

/// A member forwards uploads whose bodies it has whole.
struct Forwarding {
  Forwarding() {
    asked.other = &owner;
    owner.other = &asked;
  }

  io::HttpExchangePtr upload(const Buffer& body) {
    const auto read = [this, rest = body](io::BodyWant want, const io::PartCallback& give) mutable {
      const Buffer part = rest.slice(0, std::min(rest.size(), want.most_bytes));
      rest = rest.slice(part.size());
      time.schedule(time.now(), [=, last = rest.empty()] { give(io::BodyPart{part, last}); });
    };
    const auto exchange = std::make_shared<io::RelayedExchange>(
        time, io::HttpRequest{.method = "PUT"}, io::RelayedExchange::Client{read, [](const auto&...) {}});
    asked.tunnels.forward(2, {exchange, std::make_shared<node::Admission>()});
    EXPECT_TRUE(time.run_until([&] { return served != nullptr; }, 1min));
    return std::exchange(served, nullptr);
  }

  io::BodyPart read(io::HttpExchange& exchange, io::BodyWant want) {
    std::vector<io::BodyPart> parts;
    exchange.read_part(want, [&](const Result<io::BodyPart>& part) { parts.push_back(part.value()); });
    time.run_until([&] { return !parts.empty(); }, 1min);
    return parts.at(0);
  }

  Buffer read_rest(io::HttpExchange& exchange, size_t part_bytes) {
    std::vector<Buffer> pieces;
    for (io::BodyPart part; !part.last; pieces.push_back(part.bytes)) {
      part = read(exchange, {part_bytes, 1});
      EXPECT_LE(part.bytes.size(), part_bytes);
    }
    return flatten(pieces);
  }

  testing::VirtualTime time{1};
  End asked{time, 1, nullptr};
  End owner{time, 2, [this](const Admitted& request) { served = request.exchange; }};
  io::HttpExchangePtr served;
};

TEST(Tunnels, KeepAReadsLimitWhileTheOtherMemberIsSilentAndLoseNoByte) {
  Forwarding members;
  const Buffer body = io::noise(10'000, 1);
  const io::HttpExchangePtr upload = members.upload(body);
  members.asked.delay = 2s;
  const Instant began = members.time.now();
  ASSERT_TRUE(members.read(*upload, {20'000, 20'000, 5ms}).bytes.empty());
  EXPECT_LT(members.time.now() - began, 200ms);
  EXPECT_TRUE(std::ranges::equal(members.read_rest(*upload, 4096).view(), body.view()));
}

TEST(Tunnels, ASlowMemberCutsOffNoUploadAndIsAskedForFewLateParts) {
  Forwarding members;
  const Buffer body = io::noise(4'000'000, 1);
  std::vector<io::HttpExchangePtr> uploads(17);
  for (auto& upload : uploads) upload = members.upload(body);
  members.asked.time_per_byte = 4us;
  for (const auto& upload : uploads) {
    const Instant began = members.time.now();
    members.read(*upload, {body.size(), body.size(), 5ms});
    EXPECT_EQ(members.time.now() == began, upload == uploads.back());
  }
  for (const auto& upload : uploads)
    EXPECT_TRUE(std::ranges::equal(members.read_rest(*upload, body.size()).view(), body.view()));
  EXPECT_FALSE(members.read(*members.upload(body), {100, 100, 5ms}).bytes.empty());
}

}  // namespace
}  // namespace relaymesh::gateway
