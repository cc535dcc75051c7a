#include <gmock/gmock.h>

#include <boost/json/parse.hpp>
#include <fstream>

#include "base/files.h"
#include "cli/run.h"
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
