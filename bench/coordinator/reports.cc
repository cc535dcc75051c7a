// What a busy mesh's statuses and ledger pages cost a real coordinator, with no mesh running.
// Usage: reports_bench NETWORK FOLDER PORT PROGRAM..., which runs each program in turn.

#include <fmt/format.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include "base/files.h"
#include "http/http_client.h"
#include "network/network_files.h"
#include "network/signed_map.h"
#include "node/key_proof.h"
#include "node/messages.h"
#include "planner/stripes.h"

namespace relaymesh::node {
namespace {

/// Each is two seconds. Relays report in every fifth.
constexpr uint64_t kRounds = 14;
/// These include the first count of slack.
constexpr uint64_t kWarmRounds = 5;

struct Mesh {
  network::Map map;
  std::vector<crypto::Identity> keys;
  std::vector<planner::Plan> plans;
};

std::vector<io::HttpCall> round_of(const Mesh& mesh, uint64_t round, WallTime now) {
  const network::Network& network = mesh.map.network;
  std::vector<NodeStatus> statuses(network.nodes().size(), {"bench", 5, 1h + round * 2s, 1, mesh.map.root});
  std::vector<LedgerPage> pages(statuses.size(), {.day = day_of(now), .id = 1, .map_version = 1});
  for (size_t at = 0; at < mesh.plans.size(); ++at) {
    const network::Session& session = network.sessions()[at];
    statuses[index(session.from)].sessions.push_back(
        {.backlog = {session.to}, .plan = mesh.plans[at], .delivered_bytes = round * 10'000});
    statuses[index(session.to)].inboxes.push_back({session.from});
    for (const planner::PlanLink& link : mesh.plans[at].links) {
      for (const auto& [from, to] : {std::pair(link.from, link.to), std::pair(link.to, link.from)}) {
        const network::Link& terms = network.link(*network.link_between(from, to));
        pages[index(session.from)].lines[{from, to, terms.price_per_gb, carrier_of(network, terms), session.to}] = {
            (round + 1) * 10'000, 0, (round + 1) * 11'000};
      }
    }
  }
  std::vector<io::HttpCall> calls;
  for (size_t at = 0; at < statuses.size(); ++at) {
    const auto id = static_cast<NodeId>(at);
    const auto add = [&](const char* target, ReportKind kind, const Bytes& body) {
      calls.push_back(
          {.method = "POST", .target = target, .body = Buffer::copy_of(sign_report(kind, body, id, mesh.keys[at]))});
      calls.back().headers.add(std::string(kKeyProofHeader), prove_keys({&mesh.keys[at], 1}, now));
    };
    for (const NodeId neighbour : network.neighbours(id)) statuses[at].links.push_back({neighbour, true, false, 1.0});
    if (!network.is_relay(id) || at % 5 == round % 5) add("/v1/status", ReportKind::kStatus, encode(statuses[at]));
    pages[at].place = {.series = 1, .sequence = 1, .previous_day = day_of(now), .counted_until = now + round * 2s};
    if (!network.is_relay(id)) add("/v1/ledger", ReportKind::kLedgerPage, encode(pages[at]));
  }
  return calls;
}

double cpu_seconds_of(pid_t process) {
  clockid_t clock{};
  timespec time{};
  RM_CHECK(::clock_getcpuclockid(process, &clock) == 0 && ::clock_gettime(clock, &time) == 0);
  return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) / 1e9;
}

void measure(const Mesh& mesh, std::string program, const std::filesystem::path& folder, const std::string& port) {
  std::filesystem::remove_all(folder / "data" / "ledger");
  std::string role = "coordinator";
  std::string settings = folder / "coordinator.toml";
  const std::array<char*, 4> words{program.data(), role.data(), settings.data()};
  pid_t process = 0;
  RM_CHECK(::posix_spawn(&process, program.c_str(), nullptr, nullptr, words.data(), environ) == 0);
  const io::HttpClientOptions address{.url = "http://127.0.0.1:" + port};
  for (auto client = io::BlockingHttpClient::create(address).value();
       client.call({.target = "/v1/allocation?wait=60"}).value_or(io::HttpResponse{.status = 0}).status != 200;)
    ::sleep(1);

  io::EventLoop loop;
  const auto client = io::HttpClient::create(loop, address).value();
  double before = 0;
  for (uint64_t round = 0; round < kRounds; ++round) {
    if (round == kWarmRounds) before = cpu_seconds_of(process);
    const Instant began = loop.now();
    std::vector<io::HttpCall> calls = round_of(mesh, round, loop.wall_time());
    size_t left = calls.size();
    for (size_t at = 0; at < calls.size(); ++at) {
      loop.schedule(began + 2000ms * (at + 1) / calls.size(), [&, at] {
        client->call(calls[at], [&](const Result<io::HttpResponse>& answer) {
          RM_CHECK(answer && answer->status == 200);
          if (--left == 0) loop.stop();
        });
      });
    }
    loop.run();
  }
  fmt::print("{}: {:.2f} cores\n", program, (cpu_seconds_of(process) - before) / (2 * (kRounds - kWarmRounds)));
  ::kill(process, SIGTERM);
  ::waitpid(process, nullptr, 0);
}

Status run(std::span<char*> words) {
  if (words.size() < 4) return fail("give a network, a folder, a port and some programs");
  RM_ASSIGN(network::Network network, network::load_network(words[0]));
  const std::filesystem::path folder = words[1];
  Random random = Random::from_seed(1);
  const crypto::Identity signer = crypto::Identity::generate(random);
  Mesh mesh{{1, std::move(network)}};
  while (mesh.keys.size() < mesh.map.network.nodes().size()) {
    mesh.keys.push_back(crypto::Identity::generate(random));
    mesh.map.enrolments.push_back(
        {fmt::format("127.0.0.1:{}", 10'000 + mesh.keys.size()), {mesh.keys.back().public_key()}});
  }
  const Bytes signed_map = network::sign_map(mesh.map, signer);
  RM_ASSIGN(mesh.map, network::inspect_map(signed_map));
  const planner::PricedGraph graph(mesh.map.network);
  for (const network::Session& session : mesh.map.network.sessions())
    mesh.plans.push_back(planner::plan_stripes(graph, at_rate(session, 0)).value_or(planner::Plan()));
  RM_TRY(replace_file(folder / "map", signed_map));
  RM_TRY(replace_file(folder / "operator.pub", as_bytes(to_hex(signer.public_key()))));
  RM_TRY(replace_file(folder / "coordinator.toml",
                      as_bytes(fmt::format("data_dir = 'data'\noperator_key_file = 'operator.pub'\nmap_file = 'map'\n"
                                           "recoding = false\n[api]\nlisten = '127.0.0.1:{}'\n",
                                           words[2]))));
  for (const char* program : words.subspan(3)) measure(mesh, program, folder, words[2]);
  return {};
}

}  // namespace
}  // namespace relaymesh::node

int main(int argc, char** argv) {
  const relaymesh::Status status = relaymesh::node::run({argv + 1, argv + argc});
  if (!status) fmt::print(stderr, "{}\n", status.error().message);
  return status ? 0 : 1;
}
