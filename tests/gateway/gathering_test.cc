#include "gateway/forwarding/gathering.h"

#include <gtest/gtest.h>

#include <boost/json/serialize.hpp>

#include "gateway/api/call.h"
#include "gateway/api/reports.h"
#include "support/virtual_time.h"

namespace relaymesh::gateway {
namespace {

/// The first gets a batch at `stored_at`, the second gets none, and the third is paused but not yet missed.
struct ThreeMembers final : Members {
  ThreeMembers(Runtime& runtime, Instant stored_at) : runtime(runtime), stored_at(stored_at) {}

  [[nodiscard]] bool is_lone() const override { return false; }
  [[nodiscard]] std::vector<group::MemberId> answering() const override { return {1, 2, 3}; }
  [[nodiscard]] Instant patient_until() const override { return {}; }
  [[nodiscard]] NodeId bank() const override { return {}; }
  [[nodiscard]] const network::Network& network() const override { return map; }
  [[nodiscard]] bool knows_all_sessions() const override { return third_is_late_by.has_value(); }

  void send_to(group::MemberId member, const Admitted& request) override {
    if (request.exchange->request().path[1] == "sessions") {
      const SessionsReport report{.sessions = {SessionsReport::session({{"to", "served"}, {"z", 1}})}};
      return request.exchange->respond(io::HttpResponse::json(200, boost::json::serialize(report.view())));
    }
    if (member == 3 && !third_is_late_by) return unread.push_back(request);
    const Instant wait_ends = runtime.now() + parse_wait(request.exchange->request(), 0s).value() +
                              (member == 3 ? third_is_late_by.value_or(0s) : 0s);
    const bool has_news = member == 1 && stored_at <= wait_ends;
    InboxReport report = quiet;
    if (has_news) report.batches.push_back(InboxReport::batch("a", {.seq = 1, .id = "payments"}));
    runtime.schedule(has_news ? std::max(stored_at, runtime.now()) : wait_ends, [request, report] {
      request.exchange->respond(io::HttpResponse::json(200, boost::json::serialize(report.view())));
    });
  }

  Runtime& runtime;
  Instant stored_at;
  /// If it is set, the third is only slow.
  std::optional<Duration> third_is_late_by;
  InboxReport quiet;
  network::Network map;
  std::vector<Admitted> unread;
};

io::HttpResponse ask(testing::VirtualTime& time, const std::shared_ptr<Members>& members,
                     const io::HttpRequest& request) {
  const auto answer = std::make_shared<std::optional<io::HttpResponse>>();
  const Lifetime lifetime;
  const auto take = [answer](const io::HttpResponse& head, const auto& /*body*/) { *answer = head; };
  const auto exchange =
      std::make_shared<io::RelayedExchange>(time, request, io::RelayedExchange::Client{nullptr, take});
  gather(time, members, lifetime, {exchange, std::make_shared<node::Admission>()});
  time.run_until([&] { return answer->has_value(); }, 1min);
  return answer->value_or(io::HttpResponse{.status = 0});
}

io::HttpResponse poll_all(testing::VirtualTime& time, const std::shared_ptr<Members>& members, const char* wait) {
  io::HttpRequest poll{.method = "GET", .path = {"v1", "inbox"}};
  poll.query["wait"] = wait;
  return ask(time, members, poll);
}

TEST(Gathering, AListOfSessionsNamesThoseThatNoMemberReports) {
  testing::VirtualTime time(1);
  const auto members = std::make_shared<ThreeMembers>(time, time.now());
  const auto site = network::NodeKind::kSite;
  members->map = network::Network({{"self", site}, {"served", site}, {"orphan", site}}, {},
                                  {{.from = NodeId{0}, .to = NodeId{1}}, {.from = NodeId{0}, .to = NodeId{2}}});
  const io::HttpResponse answer = ask(time, members, {.method = "GET", .path = {"v1", "sessions"}});
  EXPECT_NE(answer.body_text().find("the sessions with orphan,"), std::string::npos) << answer.body_text();
}

TEST(Gathering, AnEmptyPollOfAllChannelsNeedsWordOfEveryChannel) {
  testing::VirtualTime time(1);
  const auto members = std::make_shared<ThreeMembers>(time, time.now() + 1h);
  const auto site = network::NodeKind::kSite;
  members->map =
      network::Network({{"self", site}, {"a", site}}, {}, {{.from = NodeId{1}, .to = NodeId{0}, .channels = {"pay"}}});
  members->third_is_late_by = 0s;
  members->quiet.peers = {"a"};
  io::HttpRequest poll{.method = "GET", .path = {"v1", "inbox"}};
  poll.query["channel"] = "*";
  EXPECT_EQ(ask(time, members, poll).status, 503);
  members->quiet.unconfirmed = {"a@pay"};
  EXPECT_EQ(ask(time, members, poll).status, 503);
  members->quiet = {};
  EXPECT_EQ(ask(time, members, poll).status, 503);
  members->quiet.peers = {"a", "a@pay"};
  EXPECT_EQ(ask(time, members, poll).status, 200);
}

TEST(Gathering, ASlowMemberDoesNotEndAShortPollWithWhatTheOthersHadAtItsStart) {
  testing::VirtualTime time(1);
  const auto members = std::make_shared<ThreeMembers>(time, time.now() + 100ms);
  members->third_is_late_by = 400ms;
  EXPECT_NE(poll_all(time, members, "0.3").body_text().find("payments"), std::string::npos);
}

TEST(Gathering, APausedMemberDoesNotDeafenALongPoll) {
  for (Duration quiet = 0s; quiet < 5s; quiet += 10ms) {
    SCOPED_TRACE(fmt::format("the batch comes after {} ms", to_ms(quiet)));
    testing::VirtualTime time(1);
    const auto members = std::make_shared<ThreeMembers>(time, time.now() + quiet);
    const io::HttpResponse answer = poll_all(time, members, "20");
    ASSERT_EQ(answer.status, 200);
    ASSERT_NE(answer.body_text().find("payments"), std::string::npos);
    ASSERT_LE(to_ms(time.now() - members->stored_at), 405);
  }
}

}  // namespace
}  // namespace relaymesh::gateway
