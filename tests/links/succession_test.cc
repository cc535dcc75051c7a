// Which of two processes with one key keeps the links.

#include <gmock/gmock.h>

#include "links/link_mesh.h"

namespace relaymesh::io {
namespace {

using testing::IsEmpty;
using wire::LinkLoss;

TEST(Succession, AProcessThatComesBackIsSupersededAndItsReplacementNoticesNothing) {
  LinkMesh mesh(2);
  const auto old = mesh.start(kB);
  old->underlay.dark = old->underlay.deaf = true;
  run_for(mesh.loop, 2ms);
  // The relay never has a link with the old process, as if that had timed out or the relay had restarted.
  const auto relay = mesh.start(kA);
  const auto replacement = mesh.start(kB, {}, "127.0.0.1:0");
  ASSERT_TRUE(mesh.until([&] { return replacement->up[kA] && relay->up[kB]; }));

  old->underlay.dark = old->underlay.deaf = false;
  ASSERT_TRUE(mesh.until([&] { return !old->losses.empty() || !replacement->losses.empty(); }));
  EXPECT_THAT(old->losses, testing::ElementsAre(LinkLoss::kSuperseded));
  EXPECT_THAT(replacement->losses, IsEmpty());
  EXPECT_TRUE(mesh.carries(*relay, kB, *replacement));
}

TEST(Succession, AProcessThatComesBackIsSupersededWhileItStillHasItsOldLink) {
  LinkMesh mesh(2);
  const auto relay = mesh.start(kA);
  // It dials, so the relay's port stays open and no ICMP ends its link.
  const auto old = mesh.start(kB, {}, "127.0.0.1:0");
  ASSERT_TRUE(mesh.until([&] { return old->up[kA] && relay->up[kB]; }));
  ASSERT_TRUE(mesh.carries(*old, kA, *relay));
  old->underlay.dark = old->underlay.deaf = true;
  const auto replacement = mesh.start(kB, {}, "127.0.0.1:0");
  ASSERT_TRUE(mesh.until([&] { return replacement->up[kA] && old->silent[kA]; }));

  old->underlay.dark = old->underlay.deaf = false;
  ASSERT_TRUE(mesh.until([&] { return !old->losses.empty(); }));
  EXPECT_THAT(old->losses, testing::ElementsAre(LinkLoss::kSuperseded));
  EXPECT_TRUE(mesh.carries(*relay, kB, *replacement));
}

TEST(Succession, AnOlderProcessGetsTheLinkOnceTheNewerIsSilent) {
  LinkMesh mesh(2);
  const auto old = mesh.start(kB);
  old->underlay.dark = old->underlay.deaf = true;
  run_for(mesh.loop, 2ms);
  const auto relay = mesh.start(kA);
  const auto newer = mesh.start(kB, {}, "127.0.0.1:0");
  ASSERT_TRUE(mesh.until([&] { return newer->up[kA] && relay->up[kB]; }));

  newer->underlay.dark = newer->underlay.deaf = true;
  old->underlay.dark = old->underlay.deaf = false;
  EXPECT_TRUE(mesh.until([&] { return old->up[kA] && relay->up[kB] && !relay->losses.empty(); }));
  EXPECT_THAT(old->losses, testing::Not(testing::Contains(LinkLoss::kSuperseded)));
}

}  // namespace
}  // namespace relaymesh::io
