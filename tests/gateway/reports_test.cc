#include "gateway/api/reports.h"

#include <gtest/gtest.h>

#include <boost/json/serialize.hpp>

namespace relaymesh::gateway {
namespace {

template <typename Kind>
Kind as_received(std::string_view collection, const Kind& report) {
  return std::get<Kind>(read_report(collection, boost::json::serialize(report.view())).value_or(Kind{}));
}

TEST(Reports, ABatchOfAPeerThatIsMovingIsListedOnce) {
  InboxReport sum{{InboxReport::batch("bravo", {.seq = 1, .id = "a", .sha256 = {7}, .name = "a.xml"})}, {"bravo"}};
  const InboxReport other{
      {sum.batches[0], InboxReport::batch("bravo", {.seq = 2}), InboxReport::batch("delta", {.seq = 1})},
      {"bravo", "delta"},
      {"echo"}};
  sum.add(as_received("inbox", other));
  EXPECT_EQ(sum.view(), other.view());
}

TEST(Reports, ABatchKeepsItsTimeOfAcceptanceBetweenMembers) {
  const custody::Details details{.accepted_at = custody::SigningTime(std::chrono::milliseconds(1'799'534'892'212))};
  const InboxReport owners{
      {InboxReport::batch("bravo", {.seq = 1, .details = details}), InboxReport::batch("bravo", {.seq = 2})},
      {"bravo"}};
  const InboxReport received = as_received("inbox", owners);
  ASSERT_EQ(received.batches.size(), 2);
  EXPECT_EQ(received.batches[0].view.at("accepted_at"), "2027-01-09T22:48:12.212Z");
  EXPECT_FALSE(received.batches[1].view.as_object().contains("accepted_at"));
  EXPECT_EQ(received.view(), owners.view());
}

TEST(Reports, ABatchKeepsAFieldOfALaterRelease) {
  InboxReport owners{{InboxReport::batch("bravo", {.seq = 1})}, {"bravo"}};
  owners.batches[0].view.as_object()["later"] = true;
  InboxReport sum;
  sum.add(as_received("inbox", owners));
  EXPECT_EQ(sum.view(), owners.view());
}

TEST(Reports, WhatOnlyThePeersOwnerKnowsIsKeptWhoeverAnswersFirst) {
  PeersReport sum{"alpha", {{.name = "bravo", .outbound = true, .keys = {"ab"}}}};
  const PeersReport owners{"alpha", {{"bravo", true, true, {"ab"}, true}}};
  sum.add(as_received("peers", owners));
  EXPECT_EQ(sum.view(), owners.view());
}

TEST(Reports, ASessionThatTheFirstMembersOlderMapLacksIsKept) {
  // A member of an earlier release gives no version.
  for (const auto& [first, second] : {std::pair<uint64_t, uint64_t>(1, 2), {0, 2}, {1, 0}, {0, 0}}) {
    PeersReport sum{"alpha", {{.name = "bravo", .inbound = true}}, false, first};
    PeersReport newer{"alpha", {{.name = "bravo", .outbound = true, .inbound = true}}, true, second};
    sum.add(as_received("peers", newer));
    if (first == 0) newer.map_version = 0;
    EXPECT_EQ(sum.view(), newer.view());
  }
}

TEST(Reports, ASessionThatOnlyAnotherMembersOlderMapHasIsLeftOut) {
  const PeersReport::Peer both_ways{.name = "bravo", .outbound = true, .inbound = true, .outbound_channels = {"pay"}};
  const PeersReport older{"alpha", {both_ways, {.name = "delta", .outbound = true}}, false, 1};
  const PeersReport newer{"alpha", {{.name = "bravo", .inbound = true}}, true, 2};
  for (auto [sum, other] : {std::pair(newer, older), {older, newer}}) {
    sum.add(as_received("peers", other));
    EXPECT_EQ(sum.view(), newer.view());
  }
}

TEST(Reports, AnyMembersDiskTroubleShowsAndSessionsAreInOrder) {
  const auto to = [](const char* peer) { return SessionsReport::session({{"to", peer}, {"z", 1}}); };
  SessionsReport sum{.gateway = "alpha", .problems = {"one"}, .sessions = {to("delta")}};
  const SessionsReport other{"alpha", 0, "no room", false, {"one", "two"}, {}, {to("bravo"), to("delta")}};
  sum.add(as_received("sessions", other));
  EXPECT_EQ(sum.view(), other.view());
}

TEST(Reports, AnAnswerOfAnotherShapeIsNoReport) {
  for (const char* text : {"", "[]", "{}", R"({"batches": [{}], "peers": []})", R"({"batches": [], "peers": 3})"})
    EXPECT_FALSE(read_report("inbox", text)) << text;
}

}  // namespace
}  // namespace relaymesh::gateway
