#include <gtest/gtest.h>

#include "planner/stripes.h"
#include "protocol/sending/pacer.h"
#include "protocol/sending/plan_book.h"
#include "protocol/small_mesh.h"

namespace relaymesh::testing {
namespace {

TEST(Reservation, ASessionThatFindsNoRoomElsewhereReturnsToItUnlessItFails) {
  const network::Session session = small_session(1);
  VirtualMesh mesh{small_network()};
  VirtualNode& node = mesh.spawn(session.from);
  const protocol::Keyring keyring{mesh.map(), mesh.credentials(session.from)};
  protocol::Health health{node, keyring, [] {}};
  protocol::Outlook outlook{keyring, health, true};
  protocol::PlanBook book{outlook, session, true};
  const auto is_on_its_reservation = [&] {
    outlook.refresh();
    book.review(node.now());
    return book.is_reserved(book.choose(1'000'000));
  };
  ASSERT_TRUE(is_on_its_reservation());

  const planner::Route route = book.choose(1'000'000).plan.stripes.front().route;
  const protocol::LinkEnds link{route[1], route[2]};
  for (int times = 0; times < 4; ++times) {
    mesh.time.run_for(200ms);
    health.slow(link);
  }
  EXPECT_FALSE(is_on_its_reservation());
  book.note_crowded_out(node.now());
  EXPECT_TRUE(is_on_its_reservation());
  health.fail(link, protocol::LinkFault::kLost, node.now());
  EXPECT_FALSE(is_on_its_reservation());
}

TEST(Reservation, GivesNoFloorToAPlanThatWasNotReserved) {
  const auto mbps_under_marks = [](bool has_room) {
    protocol::Pacer pacer;
    pacer.set_rates({.reserved_mbps = 40, .bottleneck_mbps = 80, .has_room = has_room});
    Instant now{1h};
    pacer.insist(now, false);
    for (int mark = 0; mark < 20; ++mark) pacer.on_congestion(now += 100ms);
    pacer.on_sent(1'000'000, now);
    return 8 / to_seconds(pacer.next_sending() - now);
  };
  EXPECT_NEAR(mbps_under_marks(true), 40, 1);
  EXPECT_LT(mbps_under_marks(false), 5);
}

}  // namespace
}  // namespace relaymesh::testing
