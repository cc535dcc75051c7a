// Three whole gateways and a relay on one loop. Only the state of the sessions is the test's.

#include <gmock/gmock.h>

#include "gateway/api/api.h"
#include "http/relayed_exchange.h"
#include "io/run_until.h"
#include "node/key_file.h"
#include "protocol/relay.h"
#include "support/enrolled_network.h"
#include "support/loopback_map.h"

namespace relaymesh::gateway {
namespace {

using protocol::Intake;

constexpr NodeId kA{0};
constexpr NodeId kB{1};
constexpr NodeId kC{2};
constexpr NodeId kRelay{3};

/// A real doubt ends by itself within seconds, so only a time would show what it held up.
class DoubtingEndpoint final : public protocol::Endpoint {
 public:
  DoubtingEndpoint(std::unique_ptr<Endpoint> real, const std::map<NodeId, Intake>& doubted)
      : real_(std::move(real)), doubted_(doubted) {}

  Intake intake(NodeId to) override { return doubted_.contains(to) ? doubted_.at(to) : Intake::kOpen; }
  [[nodiscard]] protocol::SessionState state(NodeId) const override { return protocol::SessionState::kProtected; }

  void on_link_up(NodeId neighbour) override { real_->on_link_up(neighbour); }
  void on_link_down(NodeId neighbour, wire::LinkLoss loss) override { real_->on_link_down(neighbour, loss); }
  void on_frame(NodeId neighbour, Buffer frame) override { real_->on_frame(neighbour, std::move(frame)); }
  void on_writable(NodeId neighbour) override { real_->on_writable(neighbour); }
  void on_link_silent(NodeId neighbour, bool silent) override { real_->on_link_silent(neighbour, silent); }
  void set_map(network::MapPtr map, network::Credentials own) override {
    real_->set_map(std::move(map), std::move(own));
  }
  void set_peers(std::map<NodeId, uint64_t> terms) override { real_->set_peers(std::move(terms)); }
  Status advise(const planner::Advice& advice) override { return real_->advise(advice); }
  [[nodiscard]] protocol::SessionReport session(NodeId to) const override { return real_->session(to); }
  [[nodiscard]] std::vector<protocol::SessionReport> sessions() const override { return real_->sessions(); }
  [[nodiscard]] std::vector<protocol::InboundReport> inbound() const override { return real_->inbound(); }
  [[nodiscard]] protocol::HealthReport health() const override { return real_->health(); }
  [[nodiscard]] protocol::NodeCounters counters() const override { return real_->counters(); }
  void observe(protocol::SymbolsObserver observer) override { real_->observe(std::move(observer)); }
  std::vector<protocol::LinkUsage> take_usage() override { return real_->take_usage(); }

 private:
  std::unique_ptr<Endpoint> real_;
  const std::map<NodeId, Intake>& doubted_;
};

network::Network three_banks() {
  std::vector<network::Node> nodes;
  std::vector<network::Link> links;
  for (const NodeId bank : {kA, kB, kC}) {
    nodes.push_back({std::string(1, "abc"[index(bank)]), network::NodeKind::kSite, "", "london", 10'000});
    links.insert(links.end(), {{bank, kRelay, 0.01, 1000, 1}, {kRelay, bank, 0.01, 1000, 1}});
  }
  nodes.push_back({"relay", network::NodeKind::kRelay, "oak", "london", 10'000});
  return {std::move(nodes), std::move(links), {{kA, kB, 100, 0}, {kA, kC, 100, 0}}};
}

struct RunningRelay {
  RunningRelay(io::EventLoop& loop, const node::NodeSettings& settings)
      : membership(node::Membership::open(loop, settings, network::NodeKind::kRelay).value()),
        links(io::UdpLinks::listen(loop, {}, membership->map(), membership->credentials()).value()),
        core(protocol::Relay::create(loop, *links, membership->map(), membership->credentials())),
        spreader(loop, *membership, *links, *core) {
    links->start(spreader);
  }

  std::unique_ptr<node::Membership> membership;
  std::unique_ptr<io::UdpLinks> links;
  std::unique_ptr<protocol::Relay> core;
  node::KeySpreader spreader;
};

class LobbyTest : public ::testing::Test {
 protected:
  node::NodeSettings settings_of(NodeId id) {
    const std::string name = mesh_.map.network.node(id).name;
    node::NodeSettings settings{
        {.data_dir = files_.folder.path() / name,
         .operator_key_file = files_.write("operator.pub", to_hex(files_.operator_key.public_key())),
         .map_file = files_.write("map", as_text(files_.sign(mesh_.map).view()))},
        name,
        files_.folder.path() / (name + ".key")};
    EXPECT_TRUE(node::write_private_keys(settings.key_file, std::span(&mesh_.keys[index(id)], 1)));
    return settings;
  }

  void SetUp() override {
    const auto make_endpoint = [this](auto&&... arguments) -> std::unique_ptr<protocol::Endpoint> {
      return std::make_unique<DoubtingEndpoint>(protocol::Endpoint::create(arguments...), doubted_);
    };
    relay_ = std::make_unique<RunningRelay>(loop_, settings_of(kRelay));
    for (const NodeId id : {kA, kB, kC})
      gateways_.push_back(Control::open(loop_, {.node = settings_of(id)}, {.make_endpoint = make_endpoint}).value());
    const Gateway& sender = gateways_.front()->front();
    api_ =
        std::make_unique<Api>(*gateways_.front(), node::ApiSettings{.audit_file = files_.folder.path() / "audit.log"});
    ASSERT_TRUE(io::run_until(loop_, [&] {
      return std::ranges::none_of(std::array{kB, kC},
                                  [&](NodeId to) { return sender.custody(to).outbox_stats(to).catching_up; });
    }));
  }

  std::weak_ptr<io::RelayedExchange> put(const std::string& peer, const std::string& id, const Buffer& body,
                                         const std::string& wait = "0") {
    const auto read = [this, body, offset = std::make_shared<size_t>()](io::BodyWant want,
                                                                        const io::PartCallback& callback) {
      const Buffer part = body.slice(*offset, std::min(want.most_bytes, body.size() - *offset));
      *offset += part.size();
      read_bytes_ += part.size();
      loop_.post([=, last = *offset == body.size()] { callback(io::BodyPart{part, last}); });
    };
    const auto take = [this, peer](const io::HttpResponse& answer, const auto&) {
      statuses_[peer].push_back(answer.status);
    };
    io::HttpRequest request{
        .method = "PUT", .path = {"v1", "outbox", peer, id}, .query = {{"wait", wait}}, .content_length = body.size()};
    request.headers.add("Host", "127.0.0.1");
    request.headers.add("Content-Length", std::to_string(body.size()));
    const auto exchange =
        std::make_shared<io::RelayedExchange>(loop_, std::move(request), io::RelayedExchange::Client{read, take});
    api_->handle(exchange);
    return exchange;
  }

  std::map<NodeId, Intake> doubted_;
  std::map<std::string, std::vector<int>> statuses_;
  uint64_t read_bytes_ = 0;
  testing::EnrolledNetwork files_;
  LoopbackMap mesh_{three_banks()};
  io::EventLoop loop_;
  std::unique_ptr<RunningRelay> relay_;
  std::vector<std::unique_ptr<Control>> gateways_;
  std::unique_ptr<Api> api_;
};

TEST_F(LobbyTest, UploadsThatWaitForOneSessionHoldUpNoneToAnotherPeer) {
  const Buffer body = io::noise(1 << 20, 1);
  const size_t count = Turnstile::kTurnBytes / body.size() + 1;
  const auto is_accepted = ::testing::AnyOf(200, 202);
  doubted_ = {{kB, Intake::kWaiting}};
  for (size_t number = 0; number < count; ++number) put("b", std::to_string(number), body);
  ASSERT_TRUE(io::run_until(loop_, [&] { return read_bytes_ >= Turnstile::kTurnBytes || !statuses_.empty(); }));

  put("c", "x", body);
  ASSERT_TRUE(io::run_until(loop_, [&] { return !statuses_.empty(); }));
  EXPECT_THAT(statuses_["c"], ::testing::ElementsAre(is_accepted));
  EXPECT_THAT(statuses_["b"], ::testing::IsEmpty());

  doubted_.clear();
  ASSERT_TRUE(io::run_until(loop_, [&] { return statuses_["b"].size() == count; }));
  EXPECT_THAT(statuses_["b"], ::testing::Each(is_accepted));
}

TEST_F(LobbyTest, ABatchInDoubtIsTurnedAwayWhenItsOwnWaitEnds) {
  const Buffer body = io::noise(1000, 1);
  doubted_ = {{kB, Intake::kChecking}};
  put("b", "patient", body, "600");
  ASSERT_TRUE(io::run_until(loop_, [&] { return read_bytes_ == body.size(); }));
  put("b", "hasty", body);
  put("b", "brief", body, "0.05");
  ASSERT_TRUE(io::run_until(loop_, [&] { return statuses_["b"].size() == 2; }));
  EXPECT_EQ(read_bytes_, 2 * body.size()) << "one with no wait is not asked for its bytes";

  doubted_.clear();
  ASSERT_TRUE(io::run_until(loop_, [&] { return statuses_["b"].size() == 3; }));
  EXPECT_THAT(statuses_["b"], ::testing::ElementsAre(503, 503, 200));
  EXPECT_EQ(gateways_.front()->front().custody(kB).outbox_stats(kB).last_seq, 1U);
}

TEST_F(LobbyTest, ABatchInDoubtIsTurnedAwayWhenItsClientLeaves) {
  const Buffer body = io::noise(1000, 1);
  doubted_ = {{kB, Intake::kChecking}};
  const auto leaving = put("b", "left", body, "600");
  put("b", "before", body, "0.05");
  ASSERT_TRUE(io::run_until(loop_, [&] { return statuses_["b"].size() == 1; }));
  leaving.lock()->leave();
  ASSERT_TRUE(io::run_until(loop_, [&] { return statuses_["b"].size() == 2; }));
  EXPECT_THAT(statuses_["b"], ::testing::Each(503));
  EXPECT_EQ(gateways_.front()->front().custody(kB).outbox_stats(kB).last_seq, 0U);
}

TEST_F(LobbyTest, AGatewayThatLagsHoldsEvenABatchWithNoWaitThroughABriefDoubt) {
  loop_.post([&] {
    std::this_thread::sleep_for(200ms);
    doubted_ = {{kB, Intake::kChecking}};
    put("b", "hasty", io::noise(1000, 1));
    EXPECT_EQ(read_bytes_, 0U);
    doubted_.clear();
  });
  ASSERT_TRUE(io::run_until(loop_, [&] { return !statuses_.empty(); }));
  EXPECT_THAT(statuses_["b"], ::testing::ElementsAre(::testing::AnyOf(200, 202)));
}

TEST_F(LobbyTest, OneThatWaitsIsRefusedOnceTheCutIsProvedButOneThatWasAcceptedNeverIs) {
  const Buffer body = io::noise(1000, 1);
  const auto await_answers = [&](size_t count) {
    ASSERT_TRUE(io::run_until(loop_, [&] { return statuses_["b"].size() == count; }));
  };
  put("b", "old", body, "600");
  await_answers(1);
  doubted_ = {{kB, Intake::kChecking}};
  put("b", "new", body, "600");
  put("b", "old", body);
  await_answers(2);
  doubted_ = {{kB, Intake::kRefusing}};
  await_answers(3);
  EXPECT_THAT(statuses_["b"], ::testing::ElementsAre(200, 200, 422));
}

}  // namespace
}  // namespace relaymesh::gateway
