// The link's core on honest paths, good and bad, in virtual time.

#include <fmt/core.h>
#include <gtest/gtest.h>

#include "io/run_until.h"
#include "link/core/handshake.h"
#include "links/two_ends.h"

namespace relaymesh::io {
namespace {

TEST(Connection, CarriesFramesOfEverySizeInOrderThroughLossDuplicatesAndReordering) {
  TwoEnds link;
  for (Way& way : link.ways) way = {.loss = 0.05, .duplicates = 0.05, .reordered = 0.05};
  for (const size_t size : {1UL, 2UL, 127UL, 128UL, 1457UL, 1458UL, 1459UL, 16'384UL, 65'530UL, wire::kMaxFrameBytes}) {
    for (int i = 0; i < 2; ++i) link.send(size);
    ASSERT_TRUE(link.drain()) << size;
  }
  for (int i = 0; i < 3000; ++i) {
    link.send(1 + link.random.below(5000));
    link.run(Duration(link.random.below(300)));
  }
  EXPECT_TRUE(link.drain());
}

TEST(Connection, SendsAColdBurstAtTheRentedRate) {
  TwoEnds link(1000, 40ms);
  link.run(60s);
  const Instant began = link.now;
  link.send(2'000'000);
  ASSERT_TRUE(link.drain());
  EXPECT_LT(link.now - began, 40ms + 19ms);
  EXPECT_EQ(link.measures().repair_ip_bytes, 0);
}

TEST(Connection, SendsWholeTrainsThoughEachSendTakesTime) {
  TwoEnds link(1000, 1ms);
  link.run(1s);
  link.send(2'000'000);
  size_t sends = 0;
  for (const Instant until = link.now + 20ms; link.now < until; link.now += 15us) {
    if (link.end(0).poll(link.now).value_or(Datagrams{}).bytes.size() > 1000) ++sends;
  }
  EXPECT_NEAR(sends, 2e6 / 64e3, 4);
}

TEST(Connection, NeedsNoInputUntilAFrameCanBeWholeOrItHasAHole) {
  TwoEnds link;
  link.run(1s);
  link.send(300'000);
  link.run(20ms + 100us);
  const Instant needed = link.end(1).needs_input_at();
  EXPECT_GT(needed, link.now + 2ms);
  link.run(needed - link.now);
  EXPECT_EQ(link.arrived_frames, 0);
  link.run(200us);
  EXPECT_EQ(link.arrived_frames, 1);
  EXPECT_LE(link.end(1).needs_input_at(), link.now);

  link.ways[0].tamper = [count = 0](Bytes&) mutable { return ++count != 3; };
  link.send(300'000);
  link.run(20ms + 100us);
  EXPECT_LE(link.end(1).needs_input_at(), link.now);
}

TEST(Connection, SendsALazyAcknowledgementWithDataThatGoesTheSameWay) {
  TwoEnds link;
  link.run(1s);
  link.send(100);
  link.run(30ms);
  ASSERT_EQ(link.arrived_frames, 1);
  link.end(1).send({Bytes(100)});
  while (link.end(1).poll(link.now)) continue;
  EXPECT_GT(link.end(1).wake_at(), link.now + 250ms);
}

TEST(Connection, CostsWhatPlansArePricedFor) {
  for (const size_t frame_bytes : {3000, 20'000, 300'000}) {
    TwoEnds link;
    link.run(3s, frame_bytes * 8e-6 * 150, frame_bytes);
    ASSERT_TRUE(link.drain());
    EXPECT_NEAR(link.bill() * link.sent_bytes / link.modelled_bytes, 1, 0.01) << frame_bytes;
    EXPECT_EQ(link.measures().sent_ip_bytes, link.ways[0].ip_bytes);
  }
}

TEST(Connection, FillsALongLinkThatLosesOnePercent) {
  TwoEnds link(200, 118ms);
  for (Way& way : link.ways) way.loss = 0.01;
  link.run(1s, 1e5);
  EXPECT_GT(link.carried_mbps(5s), 175);
  ASSERT_TRUE(link.drain());
  EXPECT_LT(link.bill(), 1.045);
  EXPECT_NEAR(link.measures().loss.value_or(0), 0.01, 0.004);
  EXPECT_NEAR(to_ms(link.measures().round_trip.value_or(0s)), 236, 4);
}

TEST(Connection, RepairsALostTailAndIsQuickerAtItOnceItHasLostOne) {
  TwoEnds link;
  for (const Duration ack_delay : {250ms, 20ms}) {
    link.run(1s);
    link.ways[0].loss = 1;
    const Instant began = link.now;
    link.send(1000);
    link.run(1ms);
    link.ways[0].loss = 0;
    ASSERT_TRUE(link.drain());
    // Its acknowledgement is overdue, the ping finds the hole, and the repair crosses.
    EXPECT_LT(link.now - began, 50ms + ack_delay + 40ms + 20ms + 5ms);
  }
}

TEST(Connection, AcknowledgesRarelyWhileNothingIsLost) {
  TwoEnds link;
  link.run(10s, 10, 20'000);
  EXPECT_LT(link.ways[1].bytes_by_ms.size(), 60);
}

TEST(Connection, LearnsHowLateDatagramsComeAndRepairsNoneOfThem) {
  TwoEnds link(200);
  link.ways[0].reordered = 0.02;
  link.run(500ms, 100);
  const uint64_t while_learning = link.measures().repair_ip_bytes;
  link.run(2s, 100);
  EXPECT_EQ(link.measures().repair_ip_bytes, while_learning);
}

TEST(Connection, FallsBackToWhatANarrowLinkDeliversAndRecoversWhenItWidens) {
  TwoEnds link(400);
  link.ways[0].mbps = 100;
  link.run(1s, 1e5);
  EXPECT_GT(link.carried_mbps(4s), 90);
  EXPECT_NEAR(link.measures().mbps.value_or(0), 100, 15);
  ASSERT_TRUE(link.drain());
  EXPECT_LT(link.bill(), 1.09);
  link.ways[0].mbps = 400;
  link.run(1500ms, 1e5);
  EXPECT_GT(link.carried_mbps(500ms), 370);
}

/// The burst is over before any of it is answered, so only repairs can show how narrow the path is.
TEST(Connection, DeliversOneBurstOverAPathAHundredTimesNarrowerThanRented) {
  for (const size_t mtu : {1500, 9000, 65535}) {
    for (const Duration latency : {1ms, 10ms, 100ms}) {
      SCOPED_TRACE(fmt::format("packets of {}, {} ms", mtu, to_ms(latency)));
      TwoEnds link(1000, latency);
      link.ways[0] = {.latency = latency, .mbps = 8, .queue = 25ms, .mtu = mtu};
      link.end(0).set_mtu(mtu);
      link.run(1s);
      for (int frame = 0; frame < 4; ++frame) link.send(250'000);
      EXPECT_TRUE(link.drain(5s));
      EXPECT_FALSE(link.end(0).ending());
      EXPECT_LT(link.measures().mbps.value_or(1000), 100);
    }
  }
}

/// As when all of a bank's uplinks take a burst at once, and its own network card is far narrower than they are.
TEST(Connection, LastsThroughShortBurstsThatEachOverflowANarrowQueue) {
  for (const size_t mtu : {1500, 65535}) {
    TwoEnds link(1000, 1ms);
    link.end(0).set_mtu(mtu);
    for (int burst = 0; burst < 600; ++burst) {
      link.ways[0].mbps = burst % 3 == 0 ? 140 : 28;
      link.ways[0].queue = 10ms;
      link.ways[0].mtu = mtu;
      if (link.end(0).writable()) link.send(20'000 + link.random.below(300'000));
      link.run(100ms);
      ASSERT_FALSE(link.end(0).ending()) << burst;
    }
    EXPECT_TRUE(link.drain(1s));
    EXPECT_GT(link.arrived_frames, 570);
    EXPECT_LT(link.bill(), 1.15);
  }
}

TEST(Connection, PaysLittleToAPolicerAtATenthOfTheRentedRate) {
  TwoEnds link(500);
  link.ways[0] = {.mbps = 50, .queue = 5ms, .polices = true};
  link.run(2s, 1e5);
  EXPECT_GT(link.carried_mbps(20s), 40);
  ASSERT_TRUE(link.drain());
  EXPECT_LT(link.bill(), 1.12);
  EXPECT_TRUE(link.end(0).policed());
  // A burst of 3 ms, and that millisecond's own.
  for (const auto& [ms, bytes] : link.ways[0].bytes_by_ms) ASSERT_LT(bytes, 500e6 / 8 * 0.0041);
}

TEST(Connection, KeepsItsRateAndItsDatagramsAtFifteenPercentLoss) {
  TwoEnds link(100);
  for (Way& way : link.ways) way.loss = 0.15;
  link.run(1s, 1e5);
  for (int second = 0; second < 10; ++second) {
    link.run(1s, 1e5);
    EXPECT_EQ(link.end(0).mtu().datagram_bytes(), 1472);
    EXPECT_TRUE(link.end(0).mtu().segments());
  }
  EXPECT_GT(link.carried_mbps(5s), 65);
  EXPECT_TRUE(link.drain());
}

TEST(Connection, GoesOnWhenEvenSafeDatagramsSilentlyVanish) {
  for (const size_t mtu : {576, 1000}) {
    TwoEnds link(200);
    link.run(500ms, 5);
    link.ways[0].mtu = mtu;
    link.run(3s, 5);
    EXPECT_TRUE(link.drain(200ms));
    link.ways[0].mtu = 1500;
    link.run(10s, 5);
    EXPECT_EQ(link.end(0).mtu().datagram_bytes(), 1472);
  }
}

TEST(Connection, GoesOnOverAnyPathThatCarriesAGreeting) {
  const size_t greeting_bytes = Handshake{.step = Handshake::Step::kHello}.encode({}).bytes.size();
  for (const size_t mtu : {greeting_bytes + kIpv4UdpBytes, size_t{552}}) {
    TwoEnds link(200);
    link.run(500ms, 5);
    link.ways[0].mtu = link.ways[1].mtu = mtu;
    link.ways[0].loss = 0.02;
    link.run(5s, 5);
    EXPECT_TRUE(link.drain()) << mtu;
    link.ways[0].mtu = link.ways[1].mtu = 1500;
    link.run(20s, 5);
    EXPECT_EQ(link.end(0).mtu().datagram_bytes(), 1472);
  }
}

TEST(Connection, FindsTheNewSizeWhenLargeDatagramsSilentlyVanish) {
  for (const double mbps : {0.5, 100.0}) {
    TwoEnds link(200);
    link.run(500ms, mbps);
    link.ways[0].mtu = 1280;
    link.run(1s, mbps);
    EXPECT_TRUE(link.drain(200ms));
    EXPECT_EQ(link.end(0).mtu().datagram_bytes(), 1280 - kIpv4UdpBytes);
    EXPECT_TRUE(link.end(0).mtu().segments());
    link.ways[0].mtu = 1500;
    link.run(5s, mbps);
    EXPECT_EQ(link.end(0).mtu().datagram_bytes(), 1472);
  }
}

TEST(Connection, GoesOnOneByOneWhenTrainsSilentlyVanish) {
  TwoEnds link(200);
  link.run(500ms, 100);
  link.ways[0].loses_trains = true;
  link.run(1500ms, 100);
  EXPECT_TRUE(link.drain(200ms));
  EXPECT_EQ(link.end(0).mtu().datagram_bytes(), 1472);
  EXPECT_FALSE(link.end(0).mtu().segments());
  link.run(3s, 5);
  EXPECT_TRUE(link.end(0).mtu().blames_segmenting());
  link.ways[0].loses_trains = false;
  link.run(6s, 5);
  EXPECT_TRUE(link.end(0).mtu().segments());
}

TEST(Connection, SendsTrainsAgainAsSoonAsABlackHoleHasMended) {
  for (const size_t mtu : {300, 1280}) {
    TwoEnds link(200, 5ms);
    link.run(500ms, 20);
    link.ways[0].mtu = mtu;
    link.run(4s, 20);
    ASSERT_LT(link.end(0).mtu().datagram_bytes(), mtu);
    link.ways[0].mtu = 1500;
    for (int ms = 0; ms < 5000 && link.end(0).mtu().datagram_bytes() < 1472; ms += 20) link.run(20ms, 20);
    EXPECT_FALSE(link.end(0).mtu().blames_segmenting());
    link.run(100ms, 20);
    EXPECT_EQ(link.end(0).mtu().datagram_bytes(), 1472);
    EXPECT_TRUE(link.end(0).mtu().segments());
  }
}

TEST(Connection, IsNeverQuietForLongAndCostsLittleWhenIdle) {
  TwoEnds link;
  link.run(300s);
  for (const Way& way : link.ways) {
    int64_t last = way.bytes_by_ms.begin()->first;
    for (const auto& [ms, bytes] : way.bytes_by_ms) EXPECT_LT(ms - std::exchange(last, ms), 7000);
    EXPECT_GT(last, link.now.time_since_epoch() / 1ms - 7000);
    EXPECT_LT(way.ip_bytes, 300 * 50);
  }
}

TEST(Connection, LosesNothingInACutOfSecondsAndResumesAtOnce) {
  TwoEnds link(200);
  link.run(500ms, 100);
  for (Way& way : link.ways) way.loss = 1;
  link.run(1200ms, 100);
  EXPECT_TRUE(link.end(0).silent(link.now));
  link.run(7s, 100);
  for (Way& way : link.ways) way.loss = 0;
  EXPECT_TRUE(link.drain(700ms));
  EXPECT_FALSE(link.end(0).silent(link.now));
  EXPECT_NEAR(link.measures().mbps.value_or(0), 200, 1);
}

TEST(Connection, HasRepairsLeftAfterSecondsInWhichOnlySmallDatagramsPass) {
  TwoEnds link(150, 2ms);
  link.run(500ms, 10);
  link.ways[0].tamper = [](const Bytes& datagram) { return datagram.size() < 200; };
  link.send(250'000);
  link.run(1500ms);
  link.ways[0].tamper = nullptr;
  EXPECT_TRUE(link.drain(300ms));
  EXPECT_LT(link.measures().repair_ip_bytes, 5'000'000);
}

TEST(Connection, StartsAtItsRateThoughTheOneBeforeSpentAllRepairs) {
  TwoEnds fresh(1000, 5ms);
  EXPECT_GT(fresh.carried_mbps(1s), 500);
  TwoEnds link(1000, 5ms);
  link.spend_all_repairs();
  EXPECT_GT(link.carried_mbps(1s), 500);
}

TEST(Connection, LastsOnANarrowPathThoughTheOneBeforeSpentAllRepairs) {
  for (const Duration latency : {1ms, 40ms}) {
    TwoEnds link(1000, latency);
    link.ways[0] = {.latency = latency, .mbps = 50, .queue = 10ms};
    link.spend_all_repairs();
    link.run(6s, 1e5);
    EXPECT_TRUE(link.drain()) << to_ms(latency);
    EXPECT_FALSE(link.end(0).ending()) << to_ms(latency);
  }
}

TEST(Connection, IsSoonBackAtItsRateWhenAPathStopsDroppingMostOfItsData) {
  for (const double passed : {0.0, 0.02, 0.1, 0.4}) {
    for (const Duration spell : {30ms, 300ms, 1000ms, 3000ms}) {
      TwoEnds link(150, 5ms);
      link.run(500ms, 50);
      link.ways[0].tamper = [&](const Bytes& datagram) {
        return datagram.size() < 200 || link.random.fraction() < passed;
      };
      link.run(spell, 50);
      link.ways[0].tamper = nullptr;
      link.run(350ms, 50);
      EXPECT_GT(link.measures().mbps.value_or(0), 140) << passed << " for " << to_ms(spell);
      EXPECT_TRUE(link.drain(600ms)) << passed << " for " << to_ms(spell);
    }
  }
}

TEST(Connection, KeepsItsRateThroughABriefSpellOfHeavyLossOnALongPath) {
  TwoEnds link(200, 118ms);
  link.run(1s, 1e5);
  link.ways[0].loss = 0.7;
  link.run(30ms, 1e5);
  link.ways[0].loss = 0;
  link.run(330ms, 1e5);
  EXPECT_GT(link.measures().mbps.value_or(0), 190);
}

TEST(Connection, ANodeThatIsSlowToTakeFramesHoldsTheSenderBackAndLosesNothing) {
  for (const Duration latency : {1ms, 118ms}) {
    TwoEnds link(400, latency);
    link.taken_mbps = 100;
    link.ways[1].loss = 0.2;
    link.run(2s, 1e5);
    EXPECT_NEAR(link.carried_mbps(4s), 100, 3);
    EXPECT_LT(link.sent_bytes - link.arrived_bytes, 5e6 + 1.25 * 50e6 * to_seconds(2 * latency));
    EXPECT_EQ(link.measures().repair_ip_bytes, 0);
    EXPECT_FALSE(link.end(0).silent(link.now));
    EXPECT_TRUE(link.drain());
  }
}

TEST(Connection, AsksForNoRepairAgainThatMayLieUnreadInItsOwnSocket) {
  TwoEnds link(1000, 1ms);
  link.run(1s, 10);
  link.ways[0].tamper = [count = 0](Bytes&) mutable { return ++count > 100; };
  link.send(200'000);
  link.run(2500us);
  const Instant fell_behind = link.now;
  link.ways[0].latency = 100ms;
  for (int ms = 0; ms < 400; ++ms) {
    link.end(1).set_read_until(std::max(fell_behind, link.now - 99ms));
    link.run(1ms);
  }
  EXPECT_EQ(link.arrived_frames, link.sent_frames);
  EXPECT_LT(link.measures().repair_ip_bytes, 1.1 * 100 * 1500);
}

TEST(Connection, JudgesNoSilenceByWhatItHasYetToRead) {
  TwoEnds link;
  link.run(1s);
  link.end(0).set_read_until(link.now);
  link.ways[1].loss = 1;
  link.send(1000);
  link.run(3s);
  EXPECT_FALSE(link.end(0).silent(link.now));
  link.end(0).set_read_until(Instant::max());
  EXPECT_TRUE(link.end(0).silent(link.now));
}

TEST(Connection, FindsACutAsSoonAfterASlowSpellAsBefore) {
  TwoEnds link(100, 5ms);
  link.run(1s, 1);
  link.ways[0].latency = 1500ms;
  link.run(4s, 1);
  link.run(4s);
  ASSERT_GT(link.measures().round_trip.value_or(0s), 1s);
  link.ways[0].loss = 1;
  link.send(100);
  link.run(1500ms);
  EXPECT_TRUE(link.end(0).silent(link.now));
}

TEST(Connection, DoesNotTakeItsOwnPauseForTheOthersSilence) {
  TwoEnds link;
  link.send(1000);
  link.run(1ms);
  link.now += 30s;
  for (int ms = 0; ms < 1000; ++ms, link.run(1ms)) ASSERT_FALSE(link.end(0).silent(link.now));
  EXPECT_TRUE(link.drain() && !link.end(0).ending());
}

TEST(Connection, DoesNotTakeItsOwnPauseForAStall) {
  TwoEnds link;
  link.run(1s);
  std::vector<Bytes> unread;
  link.ways[1].tamper = [&](Bytes& datagram) {
    unread.push_back(datagram);
    return false;
  };
  link.send(1000);
  while (unread.empty()) link.run(1ms);
  link.send(1000);
  std::ignore = link.end(0).poll(link.now);
  const Instant paused = link.now;
  link.end(0).set_read_until(paused);
  link.now += 18s;
  std::ignore = link.end(0).poll(link.now);
  for (const Bytes& datagram : unread) ASSERT_TRUE(link.end(0).receive(datagram, paused));
  std::ignore = link.end(0).poll(link.now);
  EXPECT_FALSE(link.end(0).ending());
}

TEST(Connection, EndsAtBothEndsWhenEitherDirectionStaysDark) {
  for (size_t dark = 0; dark < 2; ++dark) {
    TwoEnds link;
    link.run(1s);
    link.ways[dark].loss = 1;
    link.run(25s);
    EXPECT_FALSE(link.end(0).ending() || link.end(1).ending()) << "what they hold is still of use";
    link.run(20s);
    EXPECT_TRUE(link.end(0).ending() && link.end(1).ending());
  }
}

TEST(Connection, BelievesIcmpOnlyWhenItsPingsGoUnanswered) {
  TwoEnds link;
  const auto refuse_for = [&](Duration time) {
    for (const Instant until = link.now + time; link.now < until; link.run(5ms)) link.end(0).on_refused(link.now);
  };
  refuse_for(3s);
  EXPECT_FALSE(link.end(0).ending());
  link.ways[0].loss = 1;
  refuse_for(200ms);
  EXPECT_TRUE(link.end(0).ending());
}

TEST(Connection, CountsDatagramsWithAFalseTag) {
  TwoEnds link;
  uint64_t flipped = 0;
  link.ways[0].tamper = [&](Bytes& datagram) {
    if (link.random.below(20) > 0) return true;
    datagram.back() ^= 1;
    ++flipped;
    return true;
  };
  link.run(1s, 10);
  link.run(1s);
  EXPECT_GT(flipped, 20);
  EXPECT_EQ(link.account(1).false_datagrams, flipped);
  EXPECT_EQ(link.account(0).false_datagrams, 0);
}

TEST(Connection, OpensOnlyWhatWasSealedForThatPlaceInTheStream) {
  PacketCipher cipher(TwoEnds::kKeys[0]);
  const Bytes text(100, 7);
  const ByteView view = text;
  Bytes datagram(text.size() + kPacketOverheadBytes);
  Bytes out(text.size());
  for (const uint64_t edge : {uint64_t{1} << 29, uint64_t{1} << 36, uint64_t{1} << 40, uint64_t{5} << 50}) {
    for (const uint64_t offset : {edge - 50, edge + 50}) {
      cipher.seal({0, offset}, {&view, 1}, datagram);
      for (const uint64_t expected : {offset - (200 << 20), offset + (200 << 20)}) {
        EXPECT_TRUE(cipher.open(read_packet_head(datagram, expected, 0).value_or(PacketHead{}), datagram, out));
        EXPECT_EQ(out, text);
      }
      for (const int bits : {29, 36, 40}) {
        const uint64_t later = offset + (uint64_t{1} << bits);
        EXPECT_FALSE(cipher.open(read_packet_head(datagram, later, 0).value_or(PacketHead{}), datagram, out));
      }
    }
  }
}

/// Two ends with one key and one state are a process that was resumed twice from a memory snapshot.
TEST(PacketCipher, SealsATrainAcrossSeamsAndAChangeOfKey) {
  PacketCipher cipher(crypto::Key{1});
  const Buffer text = noise(3500, 1);
  const std::array pieces{text.view().first(7), text.view().subspan(7, 1993), text.view().subspan(2000)};
  const uint64_t first = (uint64_t{1} << 36) - 1500;
  const Datagrams train{Buffer::allocate(3500 + 4 * kPacketOverheadBytes), 1000 + kPacketOverheadBytes};
  cipher.seal_train({0, first}, pieces, train.each, Buffer(train.bytes).writable());
  for (size_t i = 0; i < 4; ++i) {
    Bytes opened(train.at(i).size() - kPacketOverheadBytes);
    ASSERT_TRUE(cipher.open({0, first + 1000 * i}, train.at(i).view(), opened)) << i;
    EXPECT_EQ(opened, to_bytes(text.view().subspan(1000 * i, opened.size())));
  }
}

TEST(Connection, TwoCopiesOfOneEndShareNoKeyStream) {
  std::array<Bytes, 2> sealed;
  for (const uint8_t copy : {0, 1}) {
    TwoEnds link;
    link.run(1s);
    Bytes frame(1000, 0xff);
    frame.back() = copy;
    link.end(0).send({frame});
    sealed[copy] = to_bytes(link.end(0).poll(link.now).value_or(Datagrams{}).bytes.view());
    ASSERT_GT(sealed[copy].size(), frame.size());
  }
  size_t same = 0;
  for (size_t i = 0; i < sealed[0].size(); ++i) same += sealed[0][i] == sealed[1][i] ? 1 : 0;
  EXPECT_LT(same, 30);
}

TEST(ReceiveWindow, CutsNoMoreTinyFramesThanItsMemoryAllowsAndLosesNone) {
  ReceiveWindow window(1 << 20);
  const Buffer frames = Buffer::copy_of(Bytes(1024, 1));
  for (Range next{0, 1024}; window.wants(next); next = {next.end, next.end + 1024}) window.add(next, frames, false, {});
  EXPECT_LT(window.whole(), 1'200'000);
  uint64_t taken = 0;
  while (!window.take_frame().empty()) ++taken;
  EXPECT_EQ(2 * taken, window.whole());
  EXPECT_EQ(window.backlog_bytes(), 0);
}

TEST(ReceiveWindow, AsksAgainSoonThoughItsRoundTripIsFromABadSpell) {
  Instant now(1000s);
  RoundTrip round_trip(5ms);
  for (const Duration sample : {5ms, 1500ms, 1500ms, 1500ms}) round_trip.add(sample, now);
  ReceiveWindow window(1 << 20);
  window.expect(1000, now);
  for (int asks = 0; asks < 5; ++asks) {
    ASSERT_LT(window.ask_at() - now, 500ms);
    now = window.ask_at();
    EXPECT_EQ(window.ask(now, round_trip).size(), 1);
  }
}

}  // namespace
}  // namespace relaymesh::io
