// A train that is taken as one, against the same datagrams one by one.

#include <gtest/gtest.h>

#include "links/two_ends.h"

namespace relaymesh::io {
namespace {

/// Loses, repeats or changes a few.
Bytes spoil(const Datagrams& train, Random& random) {
  Bytes bytes;
  for (size_t i = 0; i < train.count(); ++i) {
    Bytes datagram = to_bytes(train.at(i).view());
    const uint64_t fate = random.below(200);
    if (fate < 2) datagram[random.below(fate == 0 ? 4 : datagram.size())] ^= 1U << random.below(8);
    const int copies = fate == 2 ? 0 : fate == 3 && datagram.size() == train.each ? 2 : 1;
    for (int copy = 0; copy < copies; ++copy) bytes.insert(bytes.end(), datagram.begin(), datagram.end());
  }
  return bytes;
}

TEST(Train, GivesTheSameFramesAndAcknowledgementsAsItsDatagrams) {
  TwoEnds link;
  TwoEnds oracle;
  size_t calls = 0;
  size_t datagrams = 0;
  size_t frames = 0;
  for (Instant now = link.now; now < link.now + 4s; now += 1ms) {
    if (link.sent_frames < 300) link.send(1 + link.random.below(link.random.below(2) == 0 ? 3000 : 150'000));
    while (const std::optional<Datagrams> train = link.end(0).poll(now)) {
      const Bytes bytes = spoil(*train, link.random);
      for (Arrival rest{bytes, train->each, now}; !rest.bytes.empty(); ++calls) link.end(1).receive_from(rest);
      for (Arrival rest{bytes, train->each, now}; !rest.bytes.empty(); ++datagrams)
        oracle.end(1).receive(rest.take_first(), now);
    }
    for (; oracle.end(1).has_frames(); ++frames)
      ASSERT_TRUE(as_text(link.end(1).take_frame().view()) == as_text(oracle.end(1).take_frame().view()));
    while (const std::optional<Datagrams> answer = oracle.end(1).poll(now)) {
      ASSERT_EQ(as_text(link.end(1).poll(now).value_or(Datagrams{}).bytes.view()), as_text(answer->bytes.view()));
      link.end(0).receive(answer->bytes.view(), now);
    }
  }
  EXPECT_EQ(frames, 300);
  EXPECT_GT(oracle.end(1).false_datagrams(), 10);
  EXPECT_EQ(link.end(1).false_datagrams(), oracle.end(1).false_datagrams());
  EXPECT_LT(calls, datagrams / 3);
}

}  // namespace
}  // namespace relaymesh::io
