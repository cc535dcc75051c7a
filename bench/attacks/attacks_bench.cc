// Plays every misbehaviour on the thinnest cut of one session, on virtual time, and prints what it cost.

#include <CLI/CLI.hpp>

#include "network/network_files.h"
#include "support/attack_trial.h"

namespace relaymesh {
namespace {

std::string in_ms(std::optional<Duration> time) { return time ? fmt::format("{}", *time / 1ms) : "-"; }

void print_row(const network::Network& network, const network::Session& session, const testing::Attack& attack) {
  const testing::AttackOutcome outcome = testing::run_attack(network, session, attack);
  fmt::print("{:<15}{:>12}{:>8}{:>10}{:>12}{:>10}{:>7.3f}  {}{}{}\n", adversary::name(attack.misbehaviour),
             outcome.generations, outcome.resent, in_ms(outcome.longest_stall), in_ms(outcome.out_of_plan),
             in_ms(outcome.named), outcome.bill_ratio, outcome.delivered ? "" : "UNDELIVERED ",
             outcome.named_an_honest_relay ? "FRAMED " : "", outcome.refused_or_doubted ? "REFUSED" : "");
  std::fflush(stdout);
}

int run(int argc, char** argv) {
  CLI::App app("Plays every misbehaviour on the thinnest cut of one session.");
  std::string folder;
  std::array<std::string, 2> banks;
  std::vector<std::string> only;
  testing::Attack attack;
  double seconds = 20;
  bool standby = false;
  app.add_option("NETWORK", folder)->required();
  app.add_option("BANKS", banks, "The sender and the receiver")->required();
  app.add_option("--only", only, "Misbehaviours to play");
  app.add_option("--seconds", seconds);
  app.add_option("--mbps", attack.mbps);
  app.add_option("--seed", attack.seed);
  app.add_flag("--no-replanning{false}", attack.replanning);
  app.add_flag("--moving", attack.moving);
  app.add_flag("--standby", standby);
  CLI11_PARSE(app, argc, argv);

  const auto network = network::load_network(folder);
  const auto from = network ? network->find_node(banks[0]) : std::nullopt;
  const auto to = network ? network->find_node(banks[1]) : std::nullopt;
  if (!from || !to || network->find_session(*from, *to) == nullptr) {
    fmt::print(stderr, "{}\n", network ? "the network has no such session" : network.error().message);
    return 1;
  }
  network::Session session = *network->find_session(*from, *to);
  if (standby) session.surplus = network::Surplus::kStandby;
  attack.duration = from_seconds(seconds);
  fmt::print("z = {:<11} generations  resent  stall ms  out of plan  named ms   bill\n", session.z);
  for (std::string_view name : adversary::kMisbehaviourNames) {
    attack.misbehaviour = *adversary::parse_misbehaviour(name);
    if (only.empty() || std::ranges::count(only, name) > 0) print_row(*network, session, attack);
  }
  return 0;
}

}  // namespace
}  // namespace relaymesh

int main(int argc, char** argv) { return relaymesh::run(argc, argv); }
