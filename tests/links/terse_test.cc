// What a link saves on small frames. All times are virtual.

#include <gtest/gtest.h>

#include "base/codec.h"
#include "links/two_ends.h"

namespace relaymesh::io {
namespace {

/// Like a receipt on one of a few routes: a head that hardly changes, a counter, and then what looks random.
Bytes small_frame(Random& random, uint8_t count) {
  Random route = Random::from_seed(random.below(12));
  return Writer().raw(route.array<26>()).fixed(count).raw(random.array<100>()).take();
}

/// Each end sends half of them. Gives the IP bytes for each frame of end 1.
double exchange_small_frames(TwoEnds& link, uint64_t most_gap_ms = 100) {
  std::vector<Bytes> sent;
  link.returned.emplace();
  while (sent.size() < 2000) {
    if (link.random.below(2) == 0) {
      link.send(1 + link.random.below(3000));
    } else {
      link.end(1).send({sent.emplace_back(small_frame(link.random, sent.size()))});
    }
    link.run(1ms * link.random.below(most_gap_ms));
  }
  link.run(3s);
  EXPECT_TRUE(link.drain());
  EXPECT_TRUE(link.returned == sent);
  return static_cast<double>(link.ways[1].ip_bytes) / static_cast<double>(sent.size());
}

TEST(TerseLink, BillsWhatTheLedgerCountsForSmallFrames) {
  for (const uint64_t most_gap_ms : {20, 100, 200}) {
    TwoEnds link(1000, 20ms);
    EXPECT_NEAR(exchange_small_frames(link, most_gap_ms) / wire::ip_bytes(127), 1, 0.02) << most_gap_ms;
  }
}

TEST(TerseLink, LosesNothingEitherWayThroughLossDuplicatesAndReordering) {
  for (const double loss : {0.002, 0.05}) {
    TwoEnds link(1000, 20ms);
    for (Way& way : link.ways) way = {.loss = loss, .duplicates = 0.1, .reordered = 0.1, .late = 150ms};
    exchange_small_frames(link);
    EXPECT_EQ(link.end(1).share_of_rented_rate(), 1);
  }
}

TEST(RecentHeads, RestoreEveryFrameHoweverItIsSplit) {
  Random random = Random::from_seed(1);
  RecentHeads sender;
  RecentHeads receiver;
  for (int frames = 0; frames < 20'000; ++frames) {
    Bytes bytes(random.below(50) == 0 ? 16'380 + random.below(8) : 1 + random.below(150));
    const uint64_t values = 1 + random.below(4);
    for (uint8_t& byte : bytes) byte = random.below(values);
    const Buffer whole = Buffer::copy_of(bytes);
    const size_t head = random.below(bytes.size() + 1);
    wire::Frame frame{to_bytes(whole.view().first(head)), whole.slice(head)};
    sender.abridge(frame);
    ASSERT_LE(frame.size(), bytes.size() + RecentHeads::kMostAddedBytes);
    const Buffer restored = receiver.restore(Buffer::copy_of(Writer().raw(frame.head).raw(frame.body.view()).view()));
    ASSERT_EQ(to_bytes(restored.view()), bytes);
  }
}

TEST(RecentHeads, RefuseWhatIsMalformed) {
  for (const Bytes& bytes : {Bytes{0}, Bytes{0, 0}, Bytes{0, 0x80}, Bytes{0, 4, 'a'}, Bytes(200, 0xff)})
    EXPECT_TRUE(RecentHeads().restore(Buffer::copy_of(bytes)).empty());
}

}  // namespace
}  // namespace relaymesh::io
