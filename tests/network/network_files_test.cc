#include "network/network_files.h"

#include <gmock/gmock.h>

#include <fstream>

#include "support/enrolled_network.h"

namespace relaymesh::network {
namespace {

using relaymesh::testing::fault_of;
using ::testing::HasSubstr;

/// Loads a small network after adding a row to one of its files.
Result<Network> load_with(const std::string& file, std::string_view row) {
  const ScratchFolder folder;
  std::ofstream(folder.path() / "nodes.csv") << "id,kind,carrier,region,capacity_mbps\n"
                                                "east,site,,york,100\nwest,Site,,bath,100\noak-1,relay,oak,york,50\n";
  std::ofstream(folder.path() / "links.csv") << "from,to,price_per_gb,capacity_mbps,latency_ms\n"
                                                "east,oak-1,0,10,0.5\noak-1,west,0.02,20,3\n";
  std::ofstream(folder.path() / "sessions.csv") << "from,to,mbps,z,unit,surplus\neast,west,2.5,1,,\n";
  std::ofstream(folder.path() / file, std::ios::app) << row;
  return load_network(folder.path());
}

TEST(NetworkFiles, LoadsEveryColumn) {
  const Network network = load_with("sessions.csv", "west,east,0,2.0,Carrier,standby").value();
  const NodeId relay = network.find_node("oak-1").value_or(NodeId{});
  EXPECT_TRUE(network.is_relay(relay));
  EXPECT_EQ(std::tie(network.node(relay).carrier, network.node(relay).region, network.node(relay).capacity_mbps),
            std::tuple("oak", "york", 50));
  const Link& link = network.links().at(1);
  EXPECT_EQ(std::tie(link.from, link.to, link.price_per_gb, link.capacity_mbps, link.latency_ms),
            std::tuple(relay, NodeId{1}, 0.02, 20, 3));
  const auto terms = [](const Session& of) { return std::tuple(of.mbps, of.z, of.unit, of.surplus); };
  EXPECT_EQ(terms(network.sessions().at(0)), std::tuple(2.5, 1U, FailureUnit::kRelay, Surplus::kFull));
  EXPECT_EQ(terms(network.sessions().at(1)), std::tuple(0, 2U, FailureUnit::kCarrier, Surplus::kStandby));
}

TEST(NetworkFiles, NamesTheFileLineAndCauseOfAFault) {
  for (const auto& [file, row, fault] : std::vector<std::array<std::string, 3>>{
           {"nodes.csv", "east,site,,,1", "nodes.csv, line 5: 'east' is already on line 2"},
           {"nodes.csv", ",site,,,1", "line 5: id is empty"},
           {"nodes.csv", "x,router,,,1", "kind is 'router'; it must be one of: site, relay"},
           {"nodes.csv", "x,relay,Oak,,1", "carrier is 'Oak', but 'oak' on line 4"},
           {"nodes.csv", "\"x\ny\",relay,,,1", "id holds a line break"},
           {"nodes.csv", std::string(129, 'x') + ",relay,,,1", "id is over 128 bytes"},
           {"links.csv", "east,OAK-1,1,1,1", "links.csv, line 4: to is 'OAK-1', which is not an id in nodes.csv"},
           {"links.csv", "east,oak-1,1,1,1", "east>oak-1 is already on line 2"},
           {"links.csv", "oak-1,oak-1,1,1,1", "from and to are both 'oak-1'"},
           {"links.csv", "west,oak-1,-0.1,1,1", "price_per_gb is -0.1"},
           {"sessions.csv", "west,oak-1,1,1", "sessions.csv, line 3: 'oak-1' is a relay"},
           {"sessions.csv", "west,east,1,1.5", "z is 1.5; it must be a whole number"},
           {"sessions.csv", "west,east,1,33", "z is 33; it must be from 0 to 32"},
           {"sessions.csv", "west,east,1,1,rack", "unit is 'rack'"},
       }) {
    EXPECT_THAT(fault_of(load_with(file, row)), HasSubstr(fault));
  }
}

TEST(NetworkFiles, RefusesCarriersThatDifferOnlyInPunctuation) {
  const auto fault_with = [](std::string_view first, std::string_view second) {
    return fault_of(load_with("nodes.csv", fmt::format("x,relay,\"{}\",,1\ny,relay,\"{}\",,1", first, second)));
  };
  for (const char* second : {"Trans\u2013Net", "Trans\u2011Net", "Trans\u2212Net", "Trans_Net", "Trans Net", "TransNet",
                             "Trans - Net", "Trans.Net,", "Trans-Net\u2122", "\uff34rans\uff0dNet"}) {
    EXPECT_THAT(fault_with("Trans-Net", second),
                HasSubstr(fmt::format("line 6: carrier is '{}', but 'Trans-Net' on line 5", second)));
  }
  for (const char* second : {"O\u2019Net", "O\u02bcNet", "O\u00b4Net", "O`Net"})
    EXPECT_THAT(fault_with("O'Net", second), HasSubstr("spell it one way"));
  EXPECT_THAT(fault_with("net-1-1", "net 1.1"), HasSubstr("spell it one way"));
  for (const auto& [first, second] : {std::pair("net-1-1", "net-11"), {"Net", "Net+"}, {"\u6771", "\u897f"}, {"", "-"}})
    EXPECT_EQ(fault_with(first, second), "no error");
}

TEST(NetworkFiles, NamesWhatIsMissing) {
  const ScratchFolder folder;
  EXPECT_THAT(fault_of(load_network(folder.path())), HasSubstr("nodes.csv: No such file"));
  EXPECT_THAT(fault_of(load_network(folder.path() / "absent")), HasSubstr("is not a folder"));
}

}  // namespace
}  // namespace relaymesh::network
