#include "admin/tombstones.h"

#include <gmock/gmock.h>

#include "base/files.h"
#include "network/authority.h"
#include "network/final_statement.h"
#include "network/signed_map.h"
#include "support/enrolled_network.h"

namespace relaymesh::admin {
namespace {

using network::Map;
using ::testing::ElementsAre;
using testing::fault_of;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

struct Tombstones : ::testing::Test, testing::EnrolledNetwork {
  /// With no channels, it has no session. As release 0.4.1 signs it, with no tombstone.
  [[nodiscard]] Map plain(uint64_t version, const std::optional<std::vector<std::string>>& channels) const {
    Map next = map(version);
    std::vector<network::Session> sessions;
    if (channels) sessions.push_back({.from = kEast, .to = kWest, .mbps = 1, .channels = *channels});
    next.network = network::Network(next.network.nodes(), next.network.links(), sessions);
    return next;
  }
  [[nodiscard]] Result<Map> follow(const Map& previous,
                                   const std::optional<std::vector<std::string>>& channels = std::nullopt) const {
    Map next = plain(previous.version + 1, channels);
    RM_TRY(add_tombstones(next, previous, folder.path()));
    return network::inspect_map(sign(next).view());
  }
  [[nodiscard]] std::string statement(uint64_t ended_by, uint64_t last, NodeId signer = kEast) const {
    const Map any = map(1);
    network::NamedStatement named{any.network.node(kEast).name,
                                  any.network.node(kWest).name,
                                  "",
                                  false,
                                  {.ended_by = ended_by, .last = last, .collected = last}};
    named.sign(key(signer), any.mesh);
    return to_json(named);
  }
  static std::vector<std::string> ends_of(const Map& map) {
    std::vector<std::string> ends;
    ends.reserve(map.tombstones.size());
    for (const network::Tombstone& one : map.tombstones) ends.push_back(fmt::format("{}:{}", one.channel, one.version));
    return ends;
  }

  std::vector<std::string> cards{"cards"};
  Map first = plain(1, cards);
};

TEST_F(Tombstones, EachChannelThatLeavesGetsOneThatStaysThoughItReturns) {
  const Map second = follow(first, std::vector<std::string>()).value();
  const Map third = follow(second, cards).value();
  const Map fourth = follow(third).value();
  EXPECT_THAT(ends_of(third), ElementsAre("cards:2"));
  EXPECT_THAT(ends_of(fourth), ElementsAre(":4", "cards:2", "cards:4"));
  EXPECT_THAT(list_tombstone_warnings(first, second), ElementsAre(HasSubstr("--channel cards")));
  EXPECT_THAT(list_tombstone_warnings(second, third), IsEmpty());
  EXPECT_TRUE(network::check_keeps_tombstones(third, fourth));
  EXPECT_THAT(fault_of(network::check_keeps_tombstones(fourth, plain(5, cards))), HasSubstr("drops the tombstone"));
}

TEST_F(Tombstones, OnlyTheTwoBanksOfASessionSeeItsTombstones) {
  std::ignore = write("east.json", statement(2, 7));
  const auto second = std::make_shared<const Map>(follow(first).value());
  const Buffer bytes = sign(*second);
  EXPECT_TRUE(network::check_nothing_is_hidden(bytes.view()));
  for (const NodeId node : {kEast, kWest, kOak, network::kOutsider}) {
    const Map view = network::inspect_map(network::MapViews(second, bytes).joined(node).view()).value();
    EXPECT_EQ(view.tombstones, node == kEast || node == kWest ? second->tombstones : decltype(view.tombstones)());
    EXPECT_TRUE(network::check_keeps_tombstones(*second, view));
  }
}

TEST_F(Tombstones, ASignerIsShownEachStatementThatComesOrGoes) {
  const Map bare = follow(first).value();
  std::ignore = write("b.json", statement(2, 7));
  std::ignore = write("a.json", statement(1, 3));
  const Map stated = follow(bare).value();
  EXPECT_THAT(list_tombstone_changes(bare, stated), ElementsAre(HasSubstr("ended at batch 7")));
  EXPECT_THAT(list_tombstone_changes(stated, follow(stated).value()), IsEmpty());
  EXPECT_THAT(list_tombstone_changes(stated, bare), ElementsAre(HasSubstr("DROPPED")));
}

TEST_F(Tombstones, ABadStatementIsRefusedWithItsFile) {
  std::string altered = statement(2, 7);
  altered.replace(altered.find(":7"), 2, ":6");
  const std::vector<std::pair<std::string, std::string>> files{{"", "not a JSON object"},
                                                               {"{}", "missing or malformed"},
                                                               {altered, "altered"},
                                                               {statement(2, 7, kWest), "altered"},
                                                               {statement(9, 7), "later map"}};
  for (const auto& [text, fault] : files) {
    std::ignore = write("east.json", text);
    EXPECT_THAT(fault_of(follow(first)), ::testing::AllOf(HasSubstr("east.json"), HasSubstr(fault)));
  }
}

TEST_F(Tombstones, EarlierMapsGiveOneToEachRemovalThatHasNone) {
  const std::vector<std::string> none;
  const std::vector<Map> kept{first, plain(2, none), plain(3, cards), plain(5, none), plain(6, std::nullopt)};
  std::ignore = write("east.json", statement(5, 7));
  EXPECT_THAT(fault_of(follow(kept.back())), HasSubstr("Put the earlier maps beside it"));
  for (const Map& old : kept)
    ASSERT_TRUE(replace_file(folder.path() / fmt::format("{}.map", old.version), sign(old).view()));
  const Map next = follow(kept.back()).value();
  EXPECT_THAT(ends_of(next), ElementsAre(":6", "cards:2", "cards:5"));
  EXPECT_EQ(list_tombstone_changes(kept.back(), next).size(), 3);
  EXPECT_EQ(follow(next).value().tombstones, next.tombstones);
}

}  // namespace
}  // namespace relaymesh::admin
