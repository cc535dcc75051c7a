#include <future>

#include "admin/incident_file.h"
#include "cli/run.h"
#include "coordinator/fixture.h"
#include "support/virtual_time.h"

namespace relaymesh::coordinator {
namespace {

using ::testing::AllOf;
using ::testing::HasSubstr;
using ::testing::Not;

/// Oak's only relay is accused, and the next map gives its id to elm.
struct IncidentsTest : CoordinatorTest {
  void SetUp() override {
    start();
    gateway.emplace(loop, east);
    gateway->endpoint.findings.suspects = {{kOak, {{kEast, kOak, protocol::LinkFault::kCorrupt}}}};
    ASSERT_TRUE(until([&] {
      const auto paths = list_files(settings.data_dir / "incidents", ".incidents");
      return paths && !paths->empty() && file_size(paths->front()) > 0;
    }));
    gateway->endpoint.findings.suspects.clear();
    network::Map next = map(2);
    std::vector<network::Node> nodes = next.network.nodes();
    nodes[index(kOak)].carrier = "elm";
    next.network = network::Network(nodes, next.network.links(), next.network.sessions());
    ASSERT_TRUE(publish(sign(next)));
  }

  /// What `verify` makes of the carrier's export.
  std::string evidence(const std::string& carrier) {
    const std::filesystem::path file = folder.path() / "exported";
    std::vector<std::string> words{"relaymesh", "incidents", "export", "--carrier", carrier, "-o", file};
    words.insert(words.end(), {"--coordinator", east.coordinator.urls[0], "--operator-key", east.operator_key_file,
                               "--token-file", write("token", kOperatorToken)});
    words.insert(words.end(), {"--from", first_day, "--to", node::to_text(node::day_of(loop.wall_time()))});
    std::vector<char*> argv(words.size());
    std::ranges::transform(words, argv.begin(), [](std::string& word) { return word.data(); });
    // It blocks, and the coordinator is on this thread.
    auto status = std::async(std::launch::async, [&] { return cli::run(static_cast<int>(argv.size()), argv.data()); });
    while (status.wait_for(0s) != std::future_status::ready) io::run_for(loop, 10ms);
    if (status.get() != 0) return "refused";
    return admin::verify_incident_file(read_file(file, 1 << 20).value(),
                                       network::OperatorKeys::only(operator_key.public_key()))
        .value();
  }

  std::optional<Gateway> gateway;
  std::string first_day = node::to_text(node::day_of(loop.wall_time()));
};

TEST_F(IncidentsTest, EvidenceStaysWithTheCarrierOfItsTime) {
  EXPECT_THAT(evidence("oak"), HasSubstr(",oak-1,oak,east,"));
  EXPECT_THAT(evidence("elm"), AllOf(HasSubstr("carrier"), Not(HasSubstr("oak-1"))));
  EXPECT_EQ(evidence("oak\u202f"), evidence("oak"));
  EXPECT_EQ(evidence("Oak"), "refused");
}

TEST_F(IncidentsTest, TheDashboardsHistoryStaysWithTheCarrierOfItsTime) {
  EXPECT_THAT(text("/v1/nodes/oak-1"), HasSubstr(R"("history":{"relay":"oak-1","carrier":"oak")"));
  service.reset();
  start();
  EXPECT_THAT(text("/v1/nodes/oak-1"), HasSubstr(R"("history":{"relay":"oak-1","carrier":"oak")"));
}

TEST_F(IncidentsTest, AFailureThatBeganBeforeIsNotSignedAgainstTheNextCarrier) {
  ASSERT_TRUE(until([&] { return gateway->endpoint.map->version == 2; }));
  gateway->endpoint.findings.suspects = {
      {kOak, {{kEast, kOak, protocol::LinkFault::kLost, 1h}, {kOak, kWest, protocol::LinkFault::kSilent}}}};
  const std::string history = R"("history":{"relay":"oak-1","carrier":"elm")";
  ASSERT_TRUE(until([&] { return text("/v1/nodes/oak-1").find(history) != std::string::npos; }));
  EXPECT_THAT(text("/v1/nodes/oak-1"), HasSubstr(history + R"(,"banks":["east"],"faults":["silent"])"));
}

TEST_F(IncidentsTest, NoRelayAnswersForAThiefsThatHadItsPlace) {
  const std::filesystem::path day = list_files(settings.data_dir / "incidents", ".incidents")->front();
  const Bytes accusations = Writer().blob(from_hex(as_text(read_file(day, 1 << 20).value()).substr(1)).value()).take();
  network::Map undone = map(3);
  std::vector<network::Node> nodes = undone.network.nodes();
  nodes[index(kOak)].name = "honest";
  undone.network = network::Network(nodes, undone.network.links(), undone.network.sessions());
  auto incidents = admin::IncidentExport::start(Buffer::copy_of(network::sign_map(undone, operator_key)),
                                                network::OperatorKeys::only(operator_key.public_key()), {},
                                                [](uint64_t) { return std::optional<Buffer>(); })
                       .value();
  EXPECT_TRUE(incidents.add_day(accusations));
  EXPECT_EQ(incidents.size(), 0);
}

TEST_F(IncidentsTest, NoCarrierIsNamedWithoutTheMapOfThatTime) {
  std::filesystem::remove(node::archived_map_path(settings, 1));
  EXPECT_THAT(evidence("elm"), HasSubstr(",oak-1,,east,"));
}

TEST(IncidentLog, KeepsSeparateSpellsOfAccusationsApart) {
  using Mesh = testing::EnrolledNetwork;
  const Mesh mesh;
  testing::VirtualTime time;
  const node::NodeSettings settings = mesh.settings_of(Mesh::kEast);
  const network::Map map = mesh.map(1);
  const StatusBoard board(time.now());
  IncidentLog log(time, settings, map);
  const WallTime start = time.wall_time();
  for (const Duration gap : {0min, 1min, 1min, 30min, 1min}) {
    time.run_for(gap);
    const protocol::Suspect suspect{Mesh::kOak, {{Mesh::kEast, Mesh::kOak, protocol::LinkFault::kDown}}};
    const Bytes body = encode(node::Accusation{time.wall_time(), 1, suspect}, map.network);
    log.take(Mesh::kEast, {node::sign_report(node::ReportKind::kAccusation, body, Mesh::kEast, mesh.key(Mesh::kEast))},
             map, board);
  }
  const std::map<WallTime, WallTime> spells{{start, start + 2min}, {start + 32min, start + 33min}};
  EXPECT_EQ(log.recent(map.network).at(Mesh::kOak).spells, spells);
}

struct OutageOfTheAccused : ::testing::Test, testing::EnrolledNetwork {
  void oak_is(NodeState state, Duration duration) {
    MeshHealth health;
    health.states.assign(current.network.nodes().size(), NodeState::kUp);
    health.states[index(kOak)] = state;
    for (Duration passed{}; passed < duration; passed += 2s) {
      time.run_for(2s);
      log.note_outages(health);
    }
  }

  void accuse() {
    const protocol::Suspect suspect{kOak, {{kEast, kOak, protocol::LinkFault::kLost}}};
    const Bytes body = encode(node::Accusation{time.wall_time(), 1, suspect}, current.network);
    log.take(kEast, {node::sign_report(node::ReportKind::kAccusation, body, kEast, key(kEast))}, current, board);
    ASSERT_TRUE(log.recent(current.network).contains(kOak));
  }

  [[nodiscard]] bool is_listed() const { return log.unexplained(current.network).contains(kOak); }

  testing::VirtualTime time;
  node::NodeSettings settings = settings_of(kEast);
  network::Map current = map(1);
  StatusBoard board{time.now()};
  IncidentLog log{time, settings, current};
};

TEST_F(OutageOfTheAccused, ExplainsWhatCameBeforeTheNewsOfIt) {
  oak_is(NodeState::kUp, 60s);
  accuse();
  oak_is(NodeState::kUp, 10s);
  oak_is(NodeState::kUnknown, 20s);
  oak_is(NodeState::kDown, 40s);
  accuse();
  oak_is(NodeState::kUp, 60s);
  EXPECT_FALSE(is_listed());
}

TEST_F(OutageOfTheAccused, DoesNotExplainWhatItDidBefore) {
  oak_is(NodeState::kUp, 60s);
  accuse();
  oak_is(NodeState::kUp, 20s);
  oak_is(NodeState::kDown, 20s);
  EXPECT_TRUE(is_listed());
}

TEST_F(OutageOfTheAccused, DoesNotExplainWhatItDidAfterItsReturn) {
  oak_is(NodeState::kDown, 20s);
  oak_is(NodeState::kUp, 20s);
  accuse();
  EXPECT_TRUE(is_listed());
}

TEST_F(OutageOfTheAccused, AndTheNextEachExplainTheirOwnAccusations) {
  for (int outage = 0; outage < 2; ++outage) {
    oak_is(NodeState::kUp, 46s);
    oak_is(NodeState::kDown, 4s);
    accuse();
    oak_is(NodeState::kDown, 30s);
  }
  oak_is(NodeState::kUp, 30s);
  EXPECT_FALSE(is_listed());
}

TEST_F(OutageOfTheAccused, IsNotJoinedToTheNext) {
  oak_is(NodeState::kDown, 4s);
  oak_is(NodeState::kUp, 70s);
  accuse();
  oak_is(NodeState::kUp, 70s);
  oak_is(NodeState::kDown, 4s);
  EXPECT_TRUE(is_listed());
}

}  // namespace
}  // namespace relaymesh::coordinator
