#include <gmock/gmock.h>

#include "protocol/hand_mesh.h"
#include "protocol/receiving/responder.h"
#include "protocol/small_mesh.h"

namespace relaymesh::testing {
namespace {

using protocol::SessionState;
using ::testing::HasSubstr;

class Responding : public ::testing::Test {
 protected:
  protocol::Offer offer(uint64_t incarnation) {
    return {sender.exchange.context.keyring, receiver.id, {wire::Incarnation{incarnation}}, mesh.time.random()};
  }

  VirtualMesh mesh{small_network()};
  HandNode sender{mesh, small_session(1).from};
  HandNode receiver{mesh, small_session(1).to};
  protocol::Responder responder{receiver.exchange.context, sender.id, wire::Incarnation{1}};
  const wire::Route honest{receiver.id, NodeId{10}, sender.id};
  const wire::Route hostile{receiver.id, NodeId{11}, sender.id};
};

TEST_F(Responding, NoNumberOfOldHellosCrowdsOutTheRealOne) {
  const protocol::Offer real = offer(1000);
  const auto epoch = real.accept(sender.exchange.context.keyring, responder.answer(real.hello(), honest)->welcome);
  int answered = 0;
  for (uint64_t old = 1; old <= 200; ++old) {
    answered += responder.answer(offer(old).hello(), hostile) != nullptr ? 1 : 0;
    mesh.time.run_for(20ms);
  }
  EXPECT_LT(answered, 40) << "the work that they cause is bounded";
  EXPECT_GT(answered, 16);
  EXPECT_EQ(responder.answer(real.hello(), honest)->epoch.id(), epoch.value().id());
}

TEST_F(Responding, AnAnswerFromBeforeAConfirmationCanNeverBeConfirmed) {
  const protocol::Offer held_back = offer(1);
  const uint32_t before = responder.answer(held_back.hello(), honest)->epoch.id();
  const protocol::Epoch confirmed = responder.answer(offer(2).hello(), honest)->epoch;
  responder.confirm(confirmed, std::nullopt);
  EXPECT_NE(responder.answer(held_back.hello(), honest)->epoch.id(), before);
}

TEST_F(Responding, OnlyAGatewaysOwnKeyProvesThatItWasReplaced) {
  const protocol::Keyring& own = sender.exchange.context.keyring;
  const wire::Incarnation old{1};
  const wire::Incarnation fresh{2};
  EXPECT_TRUE(is_proven(own, {old, sign_succession(own, fresh, old).value()}));
  EXPECT_FALSE(is_proven(own, {fresh, sign_succession(own, fresh, old).value()}));
  EXPECT_FALSE(is_proven(own, {old, sign_succession(receiver.exchange.context.keyring, fresh, old).value()}));
  EXPECT_FALSE(sign_succession(own, fresh, fresh)) << "a peer could have it sign its own end";
}

class Handshake : public ::testing::Test {
 protected:
  StreamMesh mesh{small_network(), small_session(1)};
};

TEST_F(Handshake, WakesOfIncarnationsThatAreLongGoneNeitherKeepItDownNorPutOffTheNext) {
  protocol::Keyring receiver(mesh.mesh.map(), mesh.mesh.credentials(mesh.session.to));
  const NodeId relay = mesh.mesh.network().neighbours(mesh.session.from).front();
  protocol::OwnClock clock(mesh.mesh.time);
  uint64_t replayed = 0;
  int ticks_down = 0;
  // As a relay's replay is, once the sender has forgotten that start of its peer.
  const Task replay_a_wake = [&] {
    ticks_down += mesh.channel() == nullptr ? 1 : 0;
    wire::Envelope envelope{wire::Cargo::kMessage,
                            {mesh.session.to, relay, mesh.session.from},
                            {clock.read(), ++replayed},
                            {},
                            wire::encode(wire::Message(wire::Wake{wire::Incarnation{replayed}}))};
    envelope.macs.resize(2);
    protocol::write_macs(receiver, envelope);
    envelope.macs.erase(envelope.macs.begin());
    mesh.sender().endpoint->on_frame(relay, wire::join(wire::encode(envelope)));
  };
  mesh.run_traffic(20s, 1, replay_a_wake);
  EXPECT_GT(ticks_down, 0) << "none was believed, so this shows nothing";
  EXPECT_LT(ticks_down, 100);

  mesh.kill(mesh.session.to);
  mesh.start(mesh.session.to);
  mesh.offer(1000);
  const uint64_t offered = mesh.offered_bytes;
  mesh.run_traffic(3s, 0, replay_a_wake);
  EXPECT_EQ(mesh.delivered_bytes, offered);
}

/// The sender has started again, and has been welcomed. The receiver reads nothing from now on.
class Unconfirmed : public Handshake {
 protected:
  Unconfirmed() {
    mesh.kill(mesh.session.from);
    mesh.start(mesh.session.from);
    mesh.mesh.on_send = [this](const VirtualNode& from, NodeId, const wire::Frame& frame) {
      const wire::ParsedFrame parsed = wire::parse_frame(wire::join(frame)).value();
      const auto* envelope = std::get_if<wire::Envelope>(&parsed);
      if (from.id() != mesh.session.from || envelope == nullptr || envelope->cargo != wire::Cargo::kMessage) return;
      is_confirming = std::holds_alternative<wire::Confirm>(wire::parse_message(envelope->body).value());
    };
    EXPECT_TRUE(mesh.mesh.time.run_until([&] { return is_confirming; }, 5s));
    mesh.receiver().node.pause();
  }

  void expect_a_new_hello_within(Duration limit) {
    EXPECT_TRUE(mesh.mesh.time.run_until([&] { return !is_confirming; }, limit));
    mesh.receiver().node.resume();
    mesh.offer(1000);
    EXPECT_TRUE(mesh.drain());
  }

  bool is_confirming = false;
};

TEST_F(Unconfirmed, AHandshakeIsBegunAgainInTheEnd) { expect_a_new_hello_within(15s); }

TEST_F(Unconfirmed, AHandshakeIsBegunAgainAtOnceUnderANewMapWhichMayRetireItsKey) {
  mesh.sender().endpoint->set_map(mesh.mesh.map(), mesh.mesh.credentials(mesh.session.from));
  expect_a_new_hello_within(100ms);
}

TEST_F(Handshake, AStreamThatTheReceiverRefusesStartsAfreshAndBothEndsSayWhy) {
  mesh.offer(100'000);
  ASSERT_TRUE(mesh.drain());
  mesh.receive_channel()->abort("a record is damaged\n");
  mesh.offer(100'000);
  EXPECT_TRUE(mesh.drain(3s));
  EXPECT_EQ(mesh.report().aborts.count, 1U);
  EXPECT_EQ(mesh.report().aborts.last_cause, "the receiver says: a record is damaged?");
  EXPECT_THAT(mesh.receiver().endpoint->inbound().at(0).aborts.last_cause, HasSubstr("damaged"));
  EXPECT_THAT(mesh.sender().states, ::testing::Contains(SessionState::kDegraded));
  EXPECT_EQ(mesh.report().state, SessionState::kProtected);
}

TEST_F(Handshake, ALastingFaultIsTriedLessAndLessOften) {
  for (Duration done{}; done < 120s; done += 10ms) {
    if (mesh.channel() != nullptr) mesh.channel()->abort("the spool is damaged");
    mesh.mesh.time.run_for(10ms);
  }
  EXPECT_THAT(mesh.report().aborts.count, ::testing::AllOf(::testing::Gt(5U), ::testing::Lt(15U)));
  EXPECT_EQ(mesh.report().state, SessionState::kDegraded);
  mesh.offer(100'000);
  EXPECT_TRUE(mesh.drain(35s));
}

TEST_F(Handshake, AReceiverThatKeepsStartingAfreshSpendsLittleOfItsSendersMoney) {
  const auto control_bytes_of = [&](int restarts, Duration gap) {
    const double before = mesh.report().bytes.control;
    for (int restart = 0; restart < restarts; ++restart) {
      mesh.kill(mesh.session.to);
      mesh.start(mesh.session.to);
      mesh.mesh.time.run_for(gap);
    }
    return mesh.report().bytes.control - before;
  };
  const double at_leisure = control_bytes_of(8, 5s);
  control_bytes_of(40, 1s);
  EXPECT_LT(control_bytes_of(40, 1s), 2.5 * at_leisure) << "in the same time, for five times the restarts";
  mesh.offer(100'000);
  EXPECT_TRUE(mesh.drain(6s));
}

TEST_F(Handshake, EachBankLearnsThatTheOthersClockIsOut) {
  EXPECT_EQ(mesh.report().peer_clock_ahead, 0s);
  mesh.kill(mesh.session.from);
  mesh.start(mesh.session.from);
  mesh.sender().node.wall_offset = -48h;
  mesh.mesh.time.run_for(5s);
  EXPECT_LT(std::chrono::abs(mesh.report().peer_clock_ahead - 48h), 5s);
  EXPECT_LT(std::chrono::abs(mesh.receiver().endpoint->inbound().at(0).peer_clock_ahead + 48h), 5s);
}

}  // namespace
}  // namespace relaymesh::testing
