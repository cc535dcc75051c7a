// What a neighbour with the link's keys, or anyone without them, can make an honest end do.

#include <gtest/gtest.h>

#include "links/two_ends.h"

namespace relaymesh::io {
namespace {

/// Rewrites the acknowledgements of end 1.
void lie(TwoEnds& link, std::function<void(Control&)> change) {
  link.ways[1].tamper = [change = std::move(change)](Bytes& datagram) {
    PacketCipher cipher(TwoEnds::kKeys[1]);
    const PacketHead head = read_packet_head(datagram, 0, 0).value_or(PacketHead{});
    Bytes text(datagram.size() - kPacketOverheadBytes);
    EXPECT_TRUE(cipher.open(head, datagram, text));
    Control control = Control::decode(text).value_or(Control{});
    change(control);
    text = control.encode();
    const ByteView view = text;
    datagram.resize(text.size() + kPacketOverheadBytes);
    cipher.seal(head, {&view, 1}, datagram);
    return true;
  };
}

Bytes sealed(PacketHead head, const Bytes& text) {
  const ByteView view = text;
  Bytes datagram(text.size() + kPacketOverheadBytes);
  PacketCipher(TwoEnds::kKeys[1]).seal(head, {&view, 1}, datagram);
  return datagram;
}

/// Offers a steady load for long enough that the one-time allowance of repairs is small beside it.
void expect_bounded(TwoEnds& link) {
  link.run(20s, 80);
  const double allowance = LinkAccount({.mbps = 100, .round_trip = 10ms}).repairs.level(link.now);
  EXPECT_LT(allowance, 10e6);
  EXPECT_LT(link.ways[0].ip_bytes, 1.2 * link.modelled_bytes + allowance + 20 * 16e3);
  if (!link.end(0).ending()) {
    EXPECT_LT(link.ways[0].ip_bytes, 1.25 * link.modelled_bytes);
  }
}

TEST(BadNeighbour, ThatAsksForEverythingAgainGetsAFifthOfIt) {
  for (const uint64_t lag : {100'000, 3'000'000}) {
    TwoEnds link(100, 5ms);
    lie(link, [&](Control& control) {
      control.whole -= std::min(control.whole, lag);
      control.holes = {{control.whole, control.newest}};
    });
    expect_bounded(link);
  }
}

TEST(BadNeighbour, ThatAsksForSingleBytesPaysForTheirHeaders) {
  TwoEnds link(100, 5ms);
  lie(link, [&](Control& control) {
    control.whole -= std::min<uint64_t>(control.whole, 1'000'000);
    control.holes.clear();
    for (uint64_t at = control.whole; at < control.newest && control.holes.size() < kMostHolesInAnAck;
         at += 2 + link.random.below(5000)) {
      control.holes.push_back({at, at + 1});
    }
  });
  expect_bounded(link);
}

TEST(BadNeighbour, ThatStaysJustWithinTheCapKeepsItsLinkAndCostsUnderAQuarterMore) {
  TwoEnds link(100, 5ms);
  uint64_t asked_to = 0;
  lie(link, [&](Control& control) {
    control.whole = std::exchange(asked_to, control.newest);
    control.holes = {{control.whole, control.whole + (control.newest - control.whole) / 5}};
    control.whole -= std::min<uint64_t>(control.whole, 500'000);
  });
  expect_bounded(link);
  EXPECT_FALSE(link.end(0).ending());
  EXPECT_GT(link.ways[0].ip_bytes, 1.15 * link.modelled_bytes);
}

TEST(BadNeighbour, ThatInventsTimesAndCountsNeverGetsMoreThanTheRentedRate) {
  TwoEnds link(100, 5ms);
  lie(link, [&](Control& control) {
    control.timing = {static_cast<uint32_t>(link.random.next()), Duration(link.random.below(100'000))};
    control.received_bytes = link.random.next();
    control.largest = link.random.below(60'000);
  });
  link.run(5s, 1e4);
  EXPECT_LT(link.ways[0].ip_bytes, 5 * 100e6 / 8);
  EXPECT_EQ(link.end(0).mtu().datagram_bytes(), 1472);
}

TEST(BadNeighbour, ThatAnswersAndTakesNothingIsGivenUp) {
  TwoEnds link(100, 5ms);
  lie(link, [](Control& control) { control.whole = 0; });
  link.run(20s, 80);
  EXPECT_TRUE(link.end(0).ending());
  EXPECT_LT(link.sent_bytes, 9e6);
}

TEST(BadNeighbour, ThatAcknowledgesWhatWasNeverSentIsMalformed) {
  TwoEnds link;
  lie(link, [](Control& control) { ++control.newest; });
  link.run(1s);
  EXPECT_TRUE(link.end(0).ending().value_or(Connection::Ending{}).malformed);
}

TEST(BadNeighbour, ThatFloodsPingsAndHolesGetsATrickleBack) {
  TwoEnds link;
  link.ways[1].loss = 1;
  for (uint64_t i = 1; i <= 20'000; ++i) {
    link.inject(0,
                sealed({kControlPacket, i}, Control{.received_bytes = static_cast<uint32_t>(i), .ping = 0}.encode()));
    link.inject(0, sealed({kPromptFlag, 200 * i}, {1}));
    link.run(500us);
  }
  EXPECT_LT(link.ways[0].ip_bytes, 128 * 1024 + 10 * 8500);
}

TEST(BadNeighbour, ThatSendsAnEmptyOrHugeFrameIsMalformed) {
  const auto too_much = static_cast<uint8_t>(0x81 + RecentHeads::kMostAddedBytes);
  for (const Bytes& length : {Bytes{0}, Bytes{too_much, 0x80, 0x80, 0x02}, Bytes(12, 0x80)}) {
    TwoEnds link;
    link.inject(0, sealed({0, 0}, length));
    EXPECT_TRUE(link.end(0).ending().value_or(Connection::Ending{}).malformed);
  }
}

TEST(Outsider, ThatReplaysAndForgesChangesNothing) {
  const auto bytes_sent = [](bool attacked) {
    TwoEnds link(100, 5ms);
    Random random = Random::from_seed(2);
    std::array<std::vector<Bytes>, 2> recorded;
    for (size_t from = 0; from < 2; ++from) {
      link.ways[from].tamper = [&, from](Bytes& datagram) {
        recorded[from].push_back(datagram);
        return true;
      };
    }
    for (int round = 0; round < 20; ++round) {
      link.run(100ms, 20);
      link.run(50ms);
      for (int i = 0; attacked && i < 600; ++i) {
        const size_t from = i % 2;
        Bytes datagram = recorded[from][random.below(recorded[from].size())];
        if (i % 3 == 1) datagram[random.below(i % 4 == 0 ? datagram.size() : 4)] ^= 1U << random.below(8);
        link.inject(i % 3 == 2 ? from : 1 - from, datagram);
      }
    }
    EXPECT_TRUE(link.drain());
    return link.ways[0].ip_bytes + link.ways[1].ip_bytes;
  };
  EXPECT_EQ(bytes_sent(true), bytes_sent(false));
}

}  // namespace
}  // namespace relaymesh::io
