#include "lab/fault.h"

#include <gmock/gmock.h>

#include "lab/placement.h"
#include "lab/small_world.h"

namespace relaymesh::lab {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;

Target target_of(std::string_view text) { return parse_fault(three_paths(), "Cut", text, "").value().target; }

std::string error_of(std::string_view action, std::string_view target, std::string_view argument = "") {
  const Result<Fault> fault = parse_fault(three_paths(), action, target, argument);
  return fault ? "" : fault.error().message;
}

TEST(Fault, ReadsEveryKindOfTarget) {
  EXPECT_THAT(std::get<0>(target_of("r3")), ElementsAre(relay_id(3)));
  EXPECT_THAT(std::get<0>(target_of("coordinator")), ElementsAre(NodeId{5}));
  EXPECT_THAT(std::get<0>(target_of("carrier:oak")), ElementsAre(relay_id(1), relay_id(2)));
  EXPECT_EQ(std::get<LinkId>(target_of("r1>b")), LinkId{1});
  EXPECT_EQ(std::get<ThinnestCutOf>(target_of("thinnest-cut:a>b")).session, 0);
}

TEST(Fault, SaysWhatIsWrong) {
  EXPECT_THAT(error_of("explode", "r1"), HasSubstr("unknown action"));
  EXPECT_THAT(error_of("kill", "r9"), HasSubstr("unknown target"));
  EXPECT_THAT(error_of("cut", "a>b"), HasSubstr("no link"));
  EXPECT_THAT(error_of("cut", "thinnest-cut:b>a"), HasSubstr("no session"));
  EXPECT_THAT(error_of("cut", "carrier:yew"), HasSubstr("no relay"));
  EXPECT_THAT(error_of("kill", "a>r1"), HasSubstr("no process"));
  EXPECT_THAT(error_of("kill", "r1", "flip"), HasSubstr("no argument"));
  EXPECT_THAT(error_of("misbehave", "r1"), HasSubstr("unknown misbehaviour"));
}

TEST(Placement, KeepsRegionsTogetherUnlessAHostWouldBeEmpty) {
  EXPECT_THAT(place_on_hosts(three_paths(), 2), ElementsAre(1, 1, 0, 0, 0));
  EXPECT_THAT(place_on_hosts(three_paths(), 5), ::testing::UnorderedElementsAre(0, 1, 2, 3, 4));
}

}  // namespace
}  // namespace relaymesh::lab
