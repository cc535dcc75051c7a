#include <gtest/gtest.h>

#include "gateway/api/transfers.h"
#include "gateway/forwarding/replay.h"
#include "http/relayed_exchange.h"
#include "support/virtual_time.h"

namespace relaymesh::gateway {
namespace {

/// A request whose client sends only when it is told to.
struct Uploads : ::testing::Test {
  void send(std::string_view text, bool is_last) {
    ASSERT_TRUE(asked);
    std::exchange(asked, nullptr)(io::BodyPart{Buffer::copy_of(as_bytes(text)), is_last});
    time.run_for(1ms);
  }

  testing::VirtualTime time{1};
  io::PartCallback asked;
  io::HttpExchangePtr request = std::make_shared<io::RelayedExchange>(
      time, io::HttpRequest{.method = "PUT"},
      io::RelayedExchange::Client{[this](io::BodyWant, io::PartCallback callback) { asked = std::move(callback); },
                                  [](const auto& /*head*/, const auto& /*body*/) {}});
};

TEST_F(Uploads, EndWhenAnyoneAnswersTheirRequestEvenBeforeTheyBegin) {
  Transfers transfers(time);
  const auto begin = [&] {
    const auto upload = std::make_shared<Transfer>();
    transfers.add_upload(NodeId{}, upload, *request);
    time.run_for(1ms);
    return std::weak_ptr(upload);
  };
  const std::weak_ptr<Transfer> early = begin();
  EXPECT_FALSE(early.expired());
  request->respond({.status = 503});
  EXPECT_FALSE(early.expired()) << "the answer may have come from inside it";
  EXPECT_TRUE(begin().expired());
  EXPECT_TRUE(early.expired());
}

TEST_F(Uploads, ASecondOwnersReadKeepsItsOwnLimitWhileTheClientIsSilent) {
  Replay replay(time, request, std::make_shared<uint64_t>());
  std::vector<std::string> parts;
  const auto take = [&](const Result<io::BodyPart>& part) { parts.emplace_back(as_text(part.value().bytes.view())); };
  const auto read = [&](io::BodyWant want) {
    replay.read(want, take);
    time.run_for(10ms);
  };
  read({100, 1});
  send("start", false);
  read({100, 1});
  ASSERT_TRUE(replay.rewind());
  read({100, 100, 5ms});
  ASSERT_EQ(parts, (std::vector<std::string>{"start", "start"}));
  read({100, 1});
  send("end", true);
  EXPECT_EQ(parts, (std::vector<std::string>{"start", "start", "end"}));
}

TEST_F(Uploads, AWholeBodyMayComeThroughATunnelInSeveralParts) {
  std::string whole;
  request->read_whole_body(100, [&](const Buffer& body) { whole = as_text(body.view()); });
  send("one ", false);
  send("two", true);
  EXPECT_EQ(whole, "one two");
}

}  // namespace
}  // namespace relaymesh::gateway
