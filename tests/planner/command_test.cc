#include <gmock/gmock.h>

#include <boost/json/parse.hpp>
#include <fstream>
#include <random>

#include "base/files.h"
#include "cli/run.h"
#include "network/spelling.h"
#include "support/scratch_folder.h"

namespace relaymesh::cli {
namespace {

namespace json = boost::json;
using ::testing::AllOf;
using ::testing::HasSubstr;
using ::testing::Not;

/// Three routes, at $0.02, $0.02 and $0.03 a GB. The first two are oak's. Only one relay reaches the third bank.
class PlanCommand : public ::testing::Test {
 protected:
  PlanCommand() {
    std::ofstream(folder_.path() / "nodes.csv")
        << "id,kind,carrier,region,capacity_mbps\neast,site,,,1000\nwest,site,,,1000\nisle,site,,,1000\n"
           "oak-1,relay,oak,,1000\noak-2,relay,oak,,1000\n<b>&elm,relay,elm,,1000\n";
    std::ofstream(folder_.path() / "links.csv")
        << "from,to,price_per_gb,capacity_mbps,latency_ms\neast,oak-1,0.01,100,1\noak-1,west,0.01,100,1\n"
           "east,oak-2,0.01,100,1\noak-2,west,0.01,100,1\neast,<b>&elm,0.01,100,1\n<b>&elm,west,0.02,100,1\n"
           "oak-1,isle,0.01,100,1\n";
    std::ofstream(folder_.path() / "sessions.csv") << "from,to,mbps,z\neast,west,10,1\neast,isle,10,1\n";
  }

  /// What it printed, to either stream.
  std::string plan(std::vector<std::string> words, int expected_status = 0) {
    words.insert(words.begin(), {"relaymesh", "plan", folder_.path()});
    std::vector<char*> argv(words.size());
    std::ranges::transform(words, argv.begin(), [](std::string& word) { return word.data(); });
    ::testing::internal::CaptureStdout();
    ::testing::internal::CaptureStderr();
    const int status = run(static_cast<int>(argv.size()), argv.data());
    std::string printed = ::testing::internal::GetCapturedStdout() + ::testing::internal::GetCapturedStderr();
    EXPECT_EQ(status, expected_status) << printed;
    return printed;
  }

  ScratchFolder folder_;
};

TEST_F(PlanCommand, AnswersInJson) {
  const json::value answer = json::parse(plan({"--json"}));
  const json::value& planned = answer.at_pointer("/sessions/0");
  EXPECT_EQ(planned.at("status"), "feasible");
  EXPECT_EQ(planned.at("kind"), "stripes");
  EXPECT_EQ(planned.at("source_symbols"), 2);
  EXPECT_NEAR(planned.at("mbps").as_double(), 10, 1e-9);
  EXPECT_NEAR(planned.at("optimum_per_gb").as_double(), 0.035, 1e-6);
  EXPECT_NEAR(planned.at("optimum_link_bytes").as_double(), 3, 1e-6);
  EXPECT_THAT(planned.at("links").as_array(),
              ::testing::Contains(json::value{{"from", "<b>&elm"}, {"to", "west"}, {"symbols", 1}}));
  const json::value& refused = answer.at_pointer("/sessions/1");
  EXPECT_EQ(refused.at("status"), "infeasible");
  EXPECT_EQ(refused.at("reason"), "cut");
  EXPECT_EQ(refused.at("cut"), json::parse(R"(["oak-1"])"));
}

TEST_F(PlanCommand, ShowsRoutesCutAndCosts) {
  EXPECT_THAT(plan({}),
              AllOf(HasSubstr("east > oak-2 > west"), HasSubstr("without <b>&elm, 2 symbols arrive for every 2"),
                    HasSubstr("$0.03500/GB, 0.50 of three copies"), HasSubstr("lower bound of $0.03500/GB"),
                    HasSubstr("$0.03500/GB with z in relays, $0.05000/GB with z in carriers"),
                    HasSubstr("infeasible: losing oak-1 separates the banks")));
}

TEST_F(PlanCommand, AnswersWhatIf) {
  for (const char* lost : {"oak-2", "oak-2>west"}) {
    EXPECT_THAT(plan({"--without", lost}),
                HasSubstr("0 would become infeasible, and the rest would go from $0.03500/GB to $0.05000/GB"));
  }
  EXPECT_THAT(plan({"--without", "carrier:oak"}), HasSubstr("would become infeasible: losing <b>&elm"));
  EXPECT_THAT(plan({"--without", "oak-1", "--without", "oak-2"}), HasSubstr("1 would become infeasible"));
  EXPECT_THAT(plan({"--to", "west", "--z", "2"}), AllOf(HasSubstr("+100.00%"), Not(HasSubstr("isle"))));
  EXPECT_THAT(plan({"--unit", "carrier"}), AllOf(HasSubstr("z = 1 in carriers"), HasSubstr("+42.86%")));
  EXPECT_THAT(plan({"--from", "west", "--to", "east"}), HasSubstr("no route through relays joins the banks"));
}

TEST_F(PlanCommand, HeedsTheStatesOfItsRelays) {
  const auto enrol = [&](std::string_view rows) {
    std::ofstream(folder_.path() / "enrolments.csv") << "id,address,public_keys,state\n" << rows;
    return json::parse(plan({"--json"})).at_pointer("/sessions/0");
  };
  for (const char* rows : {"oak-2,,,revoked\n", "oak-2,,,draining\n"}) {
    EXPECT_NEAR(enrol(rows).at("planned_per_gb").as_double(), 0.05, 1e-9);
  }
  EXPECT_EQ(enrol("oak-1,,,revoked\noak-2,,,revoked\n").at("status"), "infeasible");
  EXPECT_EQ(enrol("oak-1,,,revoked\noak-2,,,draining\n").at("needs_draining"), json::parse(R"(["oak-2"])"));
  EXPECT_THAT(plan({}), HasSubstr("still needs the draining oak-2"));
}

TEST_F(PlanCommand, PricesAndSlowsAStandbySessionByItsOneRoute) {
  std::ofstream(folder_.path() / "sessions.csv") << "from,to,mbps,z,surplus\neast,west,150,1,standby\n";
  for (const char* sharing : {"--alone", "--threads=1"}) {
    const json::value answer = json::parse(plan({"--json", sharing}));
    EXPECT_NEAR(answer.at_pointer("/sessions/0/mbps").as_double(), 100, 1e-6);
    EXPECT_NEAR(answer.at_pointer("/sessions/0/running_per_gb").as_double(), 0.02, 1e-9);
    EXPECT_NEAR(answer.at_pointer("/totals/dollars_per_hour").as_double(), 45 * 0.02, 1e-6);
  }
}

TEST_F(PlanCommand, PricesAnInstantChannelOnRoutesThatSurviveOneRelayMore) {
  std::ofstream(folder_.path() / "sessions.csv") << "from,to,mbps,z,channels,instant\neast,west,10,1,pay,pay\n";
  const json::value instant = json::parse(plan({"--json"})).at_pointer("/sessions/0/instant");
  EXPECT_TRUE(instant.at("survives_one_more").as_bool());
  EXPECT_NEAR(instant.at("per_gb").as_double(), 0.07, 1e-9);
  EXPECT_THAT(plan({}), AllOf(HasSubstr("Instant cost  $0.07000/GB"), HasSubstr("a month more to keep the leases")));
  EXPECT_THAT(plan({"--z", "2"}), HasSubstr("no routes that survive one relay more"));
}

TEST_F(PlanCommand, GivesTheTimeToDecodeWithAndWithoutFailures) {
  std::ofstream(folder_.path() / "links.csv")
      << "from,to,price_per_gb,capacity_mbps,latency_ms\neast,oak-1,0.01,100,1\noak-1,west,0.01,100,2\n"
         "east,oak-2,0.01,100,3\noak-2,west,0.01,100,4\neast,<b>&elm,0.01,100,10\n<b>&elm,west,0.01,100,20\n";
  EXPECT_THAT(plan({"--to", "west"}), HasSubstr("within 7.0 ms, and 30.0 ms after any 1 failure"));
  const json::value copies = json::parse(plan({"--json", "--to", "west", "--z", "2"}));
  EXPECT_EQ(copies.at_pointer("/sessions/0/times_to_decode/0/usual_ms").to_number<double>(), 3);
  EXPECT_EQ(copies.at_pointer("/sessions/0/times_to_decode/0/worst_ms").to_number<double>(), 30);
}

TEST_F(PlanCommand, KeepsToMaxMsOrSaysWhyItCannot) {
  std::ofstream(folder_.path() / "links.csv")
      << "from,to,price_per_gb,capacity_mbps,latency_ms\neast,oak-1,0.01,100,1\noak-1,west,0.01,100,2\n"
         "east,oak-2,0.01,100,3\noak-2,west,0.02,100,4\neast,<b>&elm,0.01,100,10\n<b>&elm,west,0.01,100,20\n";
  const auto planned = [&](std::string_view mbps_and_bound) {
    std::ofstream(folder_.path() / "sessions.csv") << "from,to,z,mbps,max_ms\neast,west,1," << mbps_and_bound;
    return plan({});
  };
  EXPECT_THAT(planned("10,30"), AllOf(HasSubstr("Cost          $0.03500/GB"), Not(HasSubstr("max_ms"))));
  EXPECT_THAT(planned("10,29"),
              AllOf(HasSubstr("Cost          $0.05000/GB"), HasSubstr("and 7.0 ms after"), Not(HasSubstr("max_ms"))));
  EXPECT_THAT(planned("10,6"),
              HasSubstr("over its max_ms of 6: it needs 2 disjoint routes, and the quickest found take up to 7"));
  EXPECT_THAT(planned("150,29"), HasSubstr("routes of 7 ms exist"));
}

TEST_F(PlanCommand, WarnsOfAColumnThatItIgnoresAndRefusesOneThatMatters) {
  std::ofstream(folder_.path() / "sessions.csv") << "from,to,mbps,z,Owner\neast,west,10,1,Ann\n";
  EXPECT_THAT(plan({}), HasSubstr("sessions.csv: ignoring the column 'Owner'"));
  std::ofstream(folder_.path() / "sessions.csv") << "from,to,mbps,z,fails by\neast,west,10,1,carrier\n";
  EXPECT_THAT(plan({}, 1), HasSubstr("line 2: the column 'fails by' says 'carrier'"));
  std::ofstream(folder_.path() / "sessions.csv") << "from,to,mbps,z,avoid\neast,west,10,1,carrier:Oak\n";
  EXPECT_THAT(plan({}, 1), HasSubstr("line 2: avoid has 'carrier:Oak', which matches no relay"));
}

TEST_F(PlanCommand, RefusesAPolicyThatMissesARelayByLetterCase) {
  std::ofstream(folder_.path() / "nodes.csv", std::ios::app) << "x,relay,oak,moscow,100\ny,relay,oak,Moscow,100\n";
  std::ofstream(folder_.path() / "sessions.csv") << "from,to,mbps,z,avoid\neast,west,10,1,region:moscow\n";
  EXPECT_THAT(plan({}, 1), HasSubstr("line 2: avoid has 'region:moscow', which 'y' has in another letter case"));
}

TEST_F(PlanCommand, NoPolicyOrLossMissesARelayByTheShapeOfADash) {
  std::ofstream(folder_.path() / "nodes.csv")
      << "id,kind,carrier,region,capacity_mbps\neast,site,,,1000\nwest,site,,,1000\nisle,site,,,1000\n"
         "oak-1,relay,oak,us-east,1000\noak-2,relay,oak,us\u2013east,1000\n<b>&elm,relay,elm,paris,1000\n";
  EXPECT_EQ(json::parse(plan({"--json", "--without", "region:us-east"})).at_pointer("/sessions/0/status"),
            "infeasible");
  std::ofstream(folder_.path() / "sessions.csv") << "from,to,mbps,z,avoid\neast,west,10,1,region:us-east\n";
  EXPECT_THAT(plan({}, 1), HasSubstr("line 2: avoid has 'region:us-east', which 'oak-2' has in another"));
}

TEST_F(PlanCommand, ALossTakesItsRelaysInAnyLetterCase) {
  std::ofstream(folder_.path() / "nodes.csv")
      << "id,kind,carrier,region,capacity_mbps,tags\neast,site,,,1000,\nwest,site,,,1000,\nisle,site,,,1000,\n"
         "oak-1,relay,oak,london,1000,old\noak-2,relay,oak,London,1000,OLD\n<b>&elm,relay,elm,paris,1000,\n";
  for (const char* lost : {"region:london", "region:London", "tag:old"}) {
    EXPECT_EQ(json::parse(plan({"--json", "--without", lost})).at_pointer("/sessions/0/status"), "infeasible") << lost;
  }
  EXPECT_THAT(plan({"--each", "region"}), AllOf(HasSubstr("region:london"), Not(HasSubstr("region:London"))));
}

TEST_F(PlanCommand, ALossTakesItsRelaysInAnyLetterCaseBeyondAToZ) {
  std::ofstream(folder_.path() / "nodes.csv")
      << "id,kind,carrier,region,capacity_mbps\neast,site,,,1000\nwest,site,,,1000\nisle,site,,,1000\n"
         "oak-1,relay,oak,Zürich,1000\noak-2,relay,oak,ZÜRICH,1000\n<b>&elm,relay,elm,paris,1000\n";
  EXPECT_EQ(json::parse(plan({"--json", "--without", "region:Zürich"})).at_pointer("/sessions/0/status"), "infeasible");
  EXPECT_THAT(plan({"--each", "region"}), AllOf(HasSubstr("region:Zürich"), Not(HasSubstr("region:ZÜRICH"))));
  EXPECT_EQ(network::plain_spelling("Gießen Βόλος Zu\u0308rich"), network::plain_spelling("GIESSEN ΒΌΛΟΣ ZÜRICH"));
}

/// Two sessions of one bank at z = 1, behind uplinks of 100 Mbit/s.
class SharedUplinks : public PlanCommand {
 protected:
  json::array sessions(int uplinks, int mbps, std::string_view surplus) {
    std::string nodes = "id,kind,carrier,region,capacity_mbps\na,site,,,10000\nb,site,,,10000\nc,site,,,10000\n";
    std::string links = "from,to,price_per_gb,capacity_mbps,latency_ms\n";
    for (int relay = 0; relay < uplinks; ++relay) {
      nodes += fmt::format("r{},relay,,,10000\n", relay);
      links += fmt::format("a,r{0},0.0{1},100,1\nr{0},b,0.0{1},1000,1\nr{0},c,0.0{1},1000,1\n", relay, relay + 1);
    }
    std::ofstream(folder_.path() / "nodes.csv") << nodes;
    std::ofstream(folder_.path() / "links.csv") << links;
    std::ofstream(folder_.path() / "sessions.csv")
        << fmt::format("from,to,mbps,z,surplus\na,b,{0},1,{1}\na,c,{0},1,{1}\n", mbps, surplus);
    return json::parse(plan({"--json"})).at("sessions").as_array();
  }
  static double mbps_of(const json::value& session) { return session.at("mbps").to_number<double>(); }
};

TEST_F(SharedUplinks, ADrainingOneIsUsedRatherThanSlowTheSessions) {
  std::ofstream(folder_.path() / "enrolments.csv") << "id,address,public_keys,state\nr2,,,draining\n";
  for (const json::value& session : sessions(3, 90, "full")) EXPECT_EQ(mbps_of(session), 90);
  EXPECT_THAT(plan({}), HasSubstr("still needs the draining r2"));
  for (const json::value& session : sessions(3, 150, "full")) EXPECT_NEAR(mbps_of(session), 100, 5);
  for (const json::value& session : sessions(3, 50, "full")) EXPECT_EQ(mbps_of(session), 50);
  EXPECT_THAT(plan({}), Not(HasSubstr("still needs")));
}

TEST_F(SharedUplinks, ADrainingOneIsNotUsedToKeepHeadroomOrAUsualCountOfSymbols) {
  std::ofstream(folder_.path() / "enrolments.csv") << "id,address,public_keys,state\nr4,,,draining\n";
  sessions(5, 10, "full");
  for (const auto& [to_b, to_c] : {std::pair(94, 201), {78, 220}}) {
    std::ofstream(folder_.path() / "sessions.csv") << fmt::format("from,to,mbps,z\na,b,{},1\na,c,{},1\n", to_b, to_c);
    EXPECT_EQ(json::parse(plan({"--json"})).at_pointer("/totals/slowed"), 0);
    EXPECT_THAT(plan({}), Not(HasSubstr("still needs"))) << to_b;
  }
}

TEST_F(SharedUplinks, SessionsOnStandbyAreNotSlowedWhereBothFit) {
  for (const auto& [uplinks, mbps] : {std::pair(4, 90), {4, 70}, {4, 100}, {5, 95}, {3, 60}}) {
    for (const json::value& session : sessions(uplinks, mbps, "standby")) EXPECT_EQ(mbps_of(session), mbps) << uplinks;
  }
}

TEST_F(SharedUplinks, OnStandbyTheyGrowOnlyAsFarAsOneRouteCarries) {
  sessions(8, 50, "standby");
  EXPECT_NEAR(json::parse(plan({"--json", "--scale", "1"})).at_pointer("/first_slowing/scale").as_double(), 2, 0.1);
}

TEST_F(SharedUplinks, NoneIsSlowedWellBelowTheFigureOfScale) {
  sessions(5, 10, "full");
  std::ofstream(folder_.path() / "sessions.csv") << "from,to,mbps,z,surplus\na,b,10,2,standby\na,c,40,1,full\n";
  const double figure = json::parse(plan({"--json", "--scale", "1"})).at_pointer("/first_slowing/scale").as_double();
  const json::value below = json::parse(plan({"--json", "--scale", fmt::format("{:.2f}", 0.85 * figure)}));
  EXPECT_EQ(below.at_pointer("/totals/slowed"), 0);
}

TEST_F(SharedUplinks, TheFigureOfScaleHoldsAtEveryLowerScaleForRandomSessions) {
  std::mt19937 chance(1);
  for (int network = 0; network < 12; ++network) {
    sessions(4 + static_cast<int>(chance() % 3), 10, "full");
    std::string rows = "from,to,mbps,z,surplus\n";
    for (const char* to : {"b", "c"}) {
      const std::array drawn{chance(), chance(), chance()};
      rows +=
          fmt::format("a,{},{},{},{}\n", to, 5 + drawn[0] % 40, drawn[1] % 3, drawn[2] % 2 == 0 ? "full" : "standby");
    }
    std::ofstream(folder_.path() / "sessions.csv") << rows;
    const auto at = [&](double scale) {
      return json::parse(plan({"--json", "--no-recoding", "--scale", fmt::format("{}", scale)}));
    };
    const double figure = at(1).at_pointer("/first_slowing/scale").as_double();
    for (const double share : {0.7, 0.8, 0.85, 0.9, 0.955}) {
      const json::value below = at(share * figure);
      EXPECT_EQ(below.at_pointer("/totals/slowed"), 0) << rows << share;
      EXPECT_EQ(below.at_pointer("/totals/feasible"), 2) << rows << share;
    }
    EXPECT_EQ(at(50 * figure).at_pointer("/first_slowing/scale"), figure) << "the scale that is asked changes nothing";
  }
}

TEST_F(SharedUplinks, TheCheapestGoesToTheSessionWithTheLargerVolume) {
  sessions(2, 10, "full");
  for (const bool first_is_larger : {true, false}) {
    std::ofstream(folder_.path() / "sessions.csv")
        << fmt::format("from,to,mbps,z,gb_per_month\na,b,90,0,{}\na,c,90,0,{}\n", first_is_larger ? 9000 : 1000,
                       first_is_larger ? 1000 : 9000);
    const json::value totals = json::parse(plan({"--json"})).at("totals");
    EXPECT_EQ(totals.at("slowed"), 0);
    EXPECT_LE(totals.at("dollars_per_month").as_double(), 9000 * 0.02 + 1000 * 0.04 + 1e-6);
  }
}

TEST_F(SharedUplinks, ALossThatSlowsThemFurtherIsListed) {
  std::ofstream(folder_.path() / "enrolments.csv") << "id,address,public_keys,state\nr3,,,revoked\n";
  for (const json::value& session : sessions(4, 80, "full")) EXPECT_EQ(mbps_of(session), 80);
  std::ofstream(folder_.path() / "sessions.csv") << "from,to,mbps,z\na,b,155,0\na,c,155,0\n";
  const json::value answer = json::parse(plan({"--json", "--each", "carrier"}));
  EXPECT_EQ(answer.at_pointer("/totals/slowed"), 2);
  EXPECT_EQ(answer.at_pointer("/losses/0/slowed").as_array().size(), 2U);
  EXPECT_EQ(answer.at_pointer("/losses/3/slowed"), json::array());
}

TEST_F(PlanCommand, BreaksTiesAlikeInAnyOrderOfTheNodes) {
  std::ofstream(folder_.path() / "sessions.csv") << "from,to,mbps,z\neast,west,10,0\n";
  const json::value first = json::parse(plan({"--json"}));
  std::ofstream(folder_.path() / "nodes.csv")
      << "id,kind,carrier,region,capacity_mbps\noak-2,relay,oak,,1000\nwest,site,,,1000\nisle,site,,,1000\n"
         "<b>&elm,relay,elm,,1000\noak-1,relay,oak,,1000\neast,site,,,1000\n";
  EXPECT_EQ(json::parse(plan({"--json"})).at_pointer("/sessions/0/links"), first.at_pointer("/sessions/0/links"));
}

TEST_F(PlanCommand, LosesEachCarrierInTurn) {
  const json::value answer = json::parse(plan({"--json", "--each", "carrier"}));
  const json::value session = json::parse(R"([{"from": "east", "to": "west"}])");
  EXPECT_EQ(answer.at_pointer("/losses/0/without"), "carrier:elm");
  EXPECT_EQ(answer.at_pointer("/losses/0/stalled"), json::array());
  EXPECT_NEAR(answer.at_pointer("/losses/0/stripes_per_gb").as_double(), 0.04, 1e-9);
  EXPECT_EQ(answer.at_pointer("/losses/1/stalled"), session);
  EXPECT_EQ(answer.at_pointer("/losses/1/infeasible"), session);
  EXPECT_THAT(plan({"--each", "carrier"}), HasSubstr("1: east > west"));
}

TEST_F(PlanCommand, LosesARegionOrATag) {
  std::ofstream(folder_.path() / "nodes.csv")
      << "id,kind,carrier,region,capacity_mbps,tags\neast,site,,north,1000\nwest,site,,,1000\nisle,site,,,1000\n"
         "oak-1,relay,oak,north,1000,eu old\noak-2,relay,oak,,1000\n<b>&elm,relay,elm,,1000,eu\n";
  EXPECT_THAT(plan({"--without", "region:north"}),
              AllOf(HasSubstr("0 would become infeasible"), Not(HasSubstr("stall"))));
  EXPECT_THAT(plan({"--without", "tag:eu"}),
              AllOf(HasSubstr("1 would become infeasible"), HasSubstr("1 would stall at once")));
}

TEST_F(PlanCommand, ScalesTheRatesAndSaysWhatFillsFirst) {
  const json::value answer = json::parse(plan({"--json", "--scale", "8"}));
  EXPECT_NEAR(answer.at_pointer("/sessions/0/mbps").as_double(), 80, 1e-9);
  EXPECT_NEAR(answer.at_pointer("/fullest_links/0/share").as_double(), 0.4, 1e-9);
  EXPECT_NEAR(answer.at_pointer("/first_slowing/scale").as_double(), 20, 1e-3);
  EXPECT_THAT(plan({"--scale", "nan"}, 105), HasSubstr("give a number"));
}

TEST_F(PlanCommand, SuggestsWhatIsWorthItsFee) {
  std::ofstream(folder_.path() / "nodes.csv", std::ios::app) << "yew,relay,yew,,1000\nfir,relay,fir,,1000\n";
  std::ofstream(folder_.path() / "links.csv", std::ios::app) << "yew,west,0.01,100,1\nfir,west,0.01,100,1\n";
  std::ofstream(folder_.path() / "sessions.csv")
      << "from,to,mbps,z,gb_per_month\neast,west,10,1,3240\neast,isle,10,1,3240\n";
  const std::filesystem::path quotes = folder_.path() / "quotes.csv";
  std::ofstream(quotes) << "from,to,price_per_gb,capacity_mbps,latency_ms,dollars_per_month\neast,oak-1,0.01,100,1\n"
                           "east,fir,0,100,1,5000\neast,yew,0.01,100,1,1\nyew,east,0.01,100,1\noak-2,isle,0.01,100,1\n";
  const std::string printed = plan({"--json", "--suggest", "5", "--candidates", quotes});
  EXPECT_THAT(printed, HasSubstr("leaving out 1 candidates"));
  const json::array suggestions = json::parse(printed.substr(0, printed.find('\n'))).at("suggestions").as_array();
  ASSERT_EQ(suggestions.size(), 2);
  EXPECT_EQ(suggestions[0].at("to"), "isle");
  EXPECT_EQ(suggestions[0].at("makes_feasible"), 1);
  EXPECT_EQ(suggestions[1].at("to"), "yew");
  // From 0.07 over two routes' worth to 0.09 over three, on 3,240 GB a month.
  EXPECT_NEAR(suggestions[1].at("saves_per_gb").as_double(), 0.005 - 1.0 / 3240, 1e-6);
}

TEST_F(PlanCommand, SpendsACommitThatWouldOtherwiseBeWasted) {
  std::ofstream(folder_.path() / "sessions.csv") << "from,to,mbps,z,gb_per_month\neast,west,10,0,3240\n";
  const auto month = [&] { return json::parse(plan({"--json"})).at("totals").at("dollars_per_month").as_double(); };
  EXPECT_NEAR(month(), 3240 * 0.02, 1e-6);
  std::ofstream(folder_.path() / "contracts.csv") << "carrier,commit_dollars_per_month\nelm,$100\n";
  EXPECT_NEAR(month(), 100, 1e-6);
  const json::value answer = json::parse(plan({"--json"}));
  EXPECT_NEAR(answer.at_pointer("/sessions/0/optimum_per_gb").as_double(), 0.03, 1e-9)
      << "costs are at the true prices";
  EXPECT_LE(answer.at_pointer("/totals/stripes_bound_per_month").as_double(), 100 + 1e-6);
  std::ofstream(folder_.path() / "contracts.csv") << "carrier,commit_dollars_per_month\nelm,1\n";
  EXPECT_NEAR(month(), 3240 * 0.02 + 1, 1e-6);
  std::ofstream(folder_.path() / "contracts.csv") << "carrier,commit_dollars_per_month\nElm,100\n";
  EXPECT_THAT(plan({}, 1), HasSubstr("contracts.csv, line 2: carrier is 'Elm'"));
}

TEST_F(PlanCommand, MoneyFollowsTheVolumeAndCapacityTheRate) {
  const auto declare = [&](std::string_view volume) {
    std::ofstream(folder_.path() / "sessions.csv") << "from,to,mbps,z,gb_per_month\neast,west,80,1," << volume << "\n";
    return json::parse(plan({"--json"}));
  };
  for (const auto& [cell, gb, source] :
       {std::tuple("500", 500, "declared"), {"0", 0, "declared"}, {"", 1080, "assumed"}}) {
    const json::value answer = declare(cell);
    EXPECT_EQ(answer.at_pointer("/sessions/0/volume_from"), source);
    EXPECT_EQ(answer.at_pointer("/totals/volumes_from").at(source), 1);
    EXPECT_NEAR(answer.at_pointer("/totals/gb_per_month").as_double(), gb, 1e-9);
    EXPECT_NEAR(answer.at_pointer("/totals/dollars_per_month").as_double(), gb * 0.035, 1e-9);
    EXPECT_NEAR(answer.at_pointer("/fullest_links/0/mbps").as_double(), 40, 1e-9);
  }
  EXPECT_THAT(plan({}), HasSubstr("1 session ASSUMED to send at the declared rate for 1 hour a day"));
  declare("500");
  EXPECT_THAT(plan({"--scale", "2"}), AllOf(HasSubstr("which is 1000.0 GB"), Not(HasSubstr("ASSUMED"))));
  for (const char* header : {"gb_per_day", "TB/month", "volume"}) {
    std::ofstream(folder_.path() / "sessions.csv") << "from,to,mbps,z," << header << "\neast,west,80,1,5\n";
    EXPECT_THAT(plan({}, 1), HasSubstr("looks meant for gb_per_month"));
  }
}

TEST_F(PlanCommand, ACommitIsSpentByTheVolumeAndNotByThePeak) {
  std::ofstream(folder_.path() / "contracts.csv") << "carrier,commit_dollars_per_month\nelm,30\n";
  for (const auto& [gb, dollars] : {std::pair(1000, 30.0), {20'000, 20'000 * 0.02 + 30}}) {
    std::ofstream(folder_.path() / "sessions.csv") << "from,to,mbps,z,gb_per_month\neast,west,90,0," << gb << "\n";
    EXPECT_NEAR(json::parse(plan({"--json"})).at_pointer("/totals/dollars_per_month").as_double(), dollars, 1e-6);
  }
}

TEST_F(PlanCommand, NoLinkIsSaidToSaveWhatAMonthWouldNot) {
  std::ofstream(folder_.path() / "nodes.csv", std::ios::app) << "yew,relay,yew,,1000\n";
  std::ofstream(folder_.path() / "links.csv", std::ios::app) << "yew,west,0.005,100,1\n";
  const std::filesystem::path quotes = folder_.path() / "quotes.csv";
  std::ofstream(quotes) << "from,to,price_per_gb,capacity_mbps,latency_ms,dollars_per_month\neast,yew,0.005,100,1,50\n";
  const auto savings = [&](std::string_view volume) {
    std::ofstream(folder_.path() / "sessions.csv") << "from,to,mbps,z,gb_per_month\neast,west,90,0," << volume << "\n";
    std::vector<double> saved;
    const json::value answer = json::parse(plan({"--json", "--suggest", "1", "--candidates", quotes}));
    for (const json::value& one : answer.at("suggestions").as_array())
      saved.push_back(one.at("saves_per_month").as_double());
    return saved;
  };
  EXPECT_THAT(savings("8000"), ::testing::ElementsAre(::testing::DoubleNear(8000 * 0.01 - 50, 1e-6)));
  for (const char* volume : {"4000", ""}) EXPECT_THAT(savings(volume), ::testing::IsEmpty());
  std::ofstream(folder_.path() / "contracts.csv") << "carrier,commit_dollars_per_month\noak,500\n";
  EXPECT_THAT(savings("8000"), ::testing::IsEmpty()) << "oak is paid for that traffic in any case";
}

TEST_F(PlanCommand, PricesALinkFromTheSheet) {
  std::ofstream(folder_.path() / "nodes.csv") << "id,kind,carrier,region,capacity_mbps\neast,site,,e,1000\nwest,site,,"
                                                 "w,1000\noak-1,relay,oak,e,1000\nelm-1,relay,elm,e,1000\n";
  std::ofstream(folder_.path() / "links.csv") << "from,to,price_per_gb,capacity_mbps,latency_ms\neast,oak-1,0.5,100,"
                                                 "1\noak-1,west,,100,1\neast,elm-1,,100,1\nelm-1,west,,100,1\n";
  std::ofstream(folder_.path() / "sessions.csv") << "from,to,mbps,z\neast,west,10,1\n";
  const auto sheet = [&](std::string_view rows) {
    std::ofstream(folder_.path() / "prices.csv") << "carrier,from_region,to_region,price_per_gb\n" << rows;
  };
  sheet(",e,w,0.04\noak,w,e,0.02\n,e,e,0.001\n");
  EXPECT_NEAR(json::parse(plan({"--json"})).at_pointer("/totals/planned_per_gb").as_double(), 0.561, 1e-9);
  sheet(",e,w,0.04\n");
  EXPECT_THAT(plan({}, 1),
              HasSubstr("links.csv, line 4: the link has no price, and prices.csv has none of 'elm' from 'e' to 'e'"));
  sheet(",e,w,0.04\noak,e,W,1\n");
  EXPECT_THAT(plan({}, 1), HasSubstr("prices.csv, line 3: to_region is 'W'"));
}

TEST_F(PlanCommand, DrawsASessionWithItsNamesAsText) {
  const std::filesystem::path file = folder_.path() / "routes.svg";
  plan({"--from", "east", "--to", "west", "--svg", file});
  const std::string svg(as_text(read_file(file, 1'000'000).value()));
  EXPECT_THAT(svg, AllOf(HasSubstr(">oak-2<"), HasSubstr(">&#60;b&#62;&#38;elm<"), Not(HasSubstr("<b>"))));
  EXPECT_THAT(plan({"--from", "east", "--to", "isle", "--svg", file}, 1), HasSubstr("nothing to draw"));
}

TEST_F(PlanCommand, NamesABadArgument) {
  EXPECT_THAT(plan({"--from", "oak-1"}, 1), HasSubstr("'oak-1' is not a site"));
  EXPECT_THAT(plan({"--from", "east", "--to", "east"}, 1), HasSubstr("name two banks"));
  EXPECT_THAT(plan({"--without", "carrier:yew"}, 1), HasSubstr("carrier:yew: the network has no such thing"));
}

}  // namespace
}  // namespace relaymesh::cli
