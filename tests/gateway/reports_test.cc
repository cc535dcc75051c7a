#include "gateway/api/reports.h"

#include <gtest/gtest.h>

#include <boost/json/serialize.hpp>

#include "support/known_bug.h"

namespace relaymesh::gateway {
namespace {

template <typename Kind>
Kind as_received(std::string_view collection, const Kind& report) {
  return std::get<Kind>(read_report(collection, boost::json::serialize(report.view())).value_or(Kind{}));
}

TEST(Reports, ABatchOfAPeerThatIsMovingIsListedOnce) {
  InboxReport sum{{{"bravo", {.seq = 1, .id = "a", .sha256 = {7}, .name = "a.xml"}}}, {"bravo"}};
  const InboxReport other{{sum.batches[0], {"bravo", {.seq = 2}}, {"delta", {.seq = 1}}}, {"bravo", "delta"}, {"echo"}};
  sum.add(as_received("inbox", other));
  EXPECT_EQ(sum.view(), other.view());
}

TEST(Reports, WhatOnlyThePeersOwnerKnowsIsKeptWhoeverAnswersFirst) {
  PeersReport sum{"alpha", {{.name = "bravo", .outbound = true, .keys = {"ab"}}}};
  const PeersReport owners{"alpha", {{"bravo", true, true, {"ab"}, true}}};
  sum.add(as_received("peers", owners));
  EXPECT_EQ(sum.view(), owners.view());
}

TEST(Reports, AndSoIsASessionThatTheFirstMembersOlderMapLacks) {
  PeersReport sum{"alpha", {{.name = "bravo", .inbound = true}}};
  const PeersReport newer{"alpha", {{.name = "bravo", .outbound = true, .inbound = true}}, true};
  sum.add(as_received("peers", newer));
  EXPECT_EQ(sum.view(), newer.view());
}

TEST(Reports, ButNotOneThatOnlyAnotherMembersOlderMapHas) {
  PeersReport sum{"alpha", {{.name = "bravo", .inbound = true}}, true};
  const PeersReport older{"alpha", {{.name = "bravo", .outbound = true, .inbound = true}}};
  sum.add(as_received("peers", older));
  known_bug("still listed", [&] { EXPECT_FALSE(sum.peers.at(0).outbound) << "it is still listed"; });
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
