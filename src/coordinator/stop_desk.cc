#include "coordinator/stop_desk.h"

#include "wire/limits.h"

namespace relaymesh::coordinator {
namespace {

constexpr int kMostPlansForAStop = 3;

/// Not if the sender is absent, or is of a release that takes no orders.
bool can_be_probed(const Overview& overview, const std::set<NodeId>& absent, const planner::Route& route) {
  const WatchedNode* sender = overview.board.last_heard(route.front());
  if (sender == nullptr || absent.contains(route.front()) || route.size() > wire::kMaxRouteNodes) return false;
  return std::ranges::none_of(sender->members, [&](const auto& entry) {
    const WatchedProcess& member = entry.second;
    return !member.status.probed && member.receivers.contains(route.back()) &&
           overview.now - member.heard < StatusBoard::kSilentAfter;
  });
}

}  // namespace

StopDesk::StopDesk(Runtime& runtime, Mesh mesh, StatusBoard& board, RollCall& roll_call, size_t threads)
    : runtime_(runtime),
      mesh_(std::move(mesh)),
      board_(board),
      roll_call_(roll_call),
      threads_(threads),
      probes_(runtime) {}

void StopDesk::ask(StopQuestion question, Reply reply) {
  call_the_roll(std::make_shared<Inquiry>(Inquiry{std::move(question), std::move(reply), mesh_.map()}));
}

bool StopDesk::has_its_map(const Inquiry& inquiry) const {
  if (inquiry.map == mesh_.map()) return true;
  inquiry.reply(fail("the map has just changed"));
  return false;
}

void StopDesk::call_the_roll(const InquiryPtr& inquiry) {
  roll_call_.ask(running_relays(mesh_.overview()), lifetime_.guard(std::bind_front(&StopDesk::plan, this, inquiry)));
}

void StopDesk::plan(const InquiryPtr& inquiry, const std::set<NodeId>& present) {
  if (!has_its_map(*inquiry)) return;
  const Overview now = mesh_.overview();
  if (const std::string why = why_not_known(now); !why.empty()) return inquiry->reply(fail("{}", why));
  std::vector<NodeId> unheard = running_relays(now);
  std::erase_if(unheard, [&](NodeId relay) { return present.contains(relay); });
  ++inquiry->plans;
  inquiry->troubles = troubles_to_outlast(now);
  inquiry->absent = absent_banks(now);
  // The job holds no reply, which must end on the loop.
  const auto answer = std::make_shared<Result<StopAnswer>>();
  runtime_.offload(
      Work::kDisk,
      [answer, map = inquiry->map, tier = mesh_.tier(), troubles = inquiry->troubles, unheard, absent = inquiry->absent,
       question = inquiry->question, threads = threads_, stop = stop_.get_token()] {
        *answer = judge_stop(*map, *tier, troubles, unheard, absent, question, threads, stop);
      },
      lifetime_.guard([this, inquiry, answer] {
        inquiry->answer = std::move(*answer);
        inquiry->answer ? probe(inquiry) : inquiry->reply(tl::unexpected(inquiry->answer.error()));
      }));
}

void StopDesk::probe(const InquiryPtr& inquiry) {
  if (!has_its_map(*inquiry)) return;
  const Overview now = mesh_.overview();
  std::set<planner::Route> routes = std::move(inquiry->answer->rests_on);
  std::erase_if(routes, [&](const auto& route) {
    return inquiry->probed.contains(route) || !can_be_probed(now, inquiry->absent, route);
  });
  probes_.ask(routes, std::bind_front(&StopDesk::weigh, this, inquiry, routes));
}

void StopDesk::weigh(const InquiryPtr& inquiry, const std::set<planner::Route>& asked,
                     const ProbeDesk::Findings& findings) {
  if (!has_its_map(*inquiry)) return;
  const network::Network& network = inquiry->map->network;
  const Overview now = mesh_.overview();
  std::string failure;
  std::optional<NodeId> silent;
  for (const planner::Route& route : asked) {
    const auto found = findings.find(route);
    if (found == findings.end()) {
      silent = route.front();
      continue;
    }
    if (found->second + 1 >= route.size()) {
      inquiry->probed.insert(route);
      continue;
    }
    const NodeId from = route[found->second];
    const NodeId to = route[found->second + 1];
    // The plan holds whether or not a known failure is real, and takes no relay from an absent bank.
    if (planner::is_closed(network, inquiry->troubles.front().for_sender(route.front()), from, to) ||
        inquiry->absent.contains(to))
      continue;
    if (to != route.back() || !now.health.has_failed(to)) board_.note_failure(route.front(), {from, to}, now.now);
    failure = fmt::format("a probe of {} was lost between {} and {}", network.node(route.front()).name,
                          network.node(from).name, network.node(to).name);
  }
  if (silent) return inquiry->reply(fail("{} has not probed its routes", network.node(*silent).name));
  if (failure.empty()) return inquiry->reply(std::move(inquiry->answer->json));
  inquiry->plans < kMostPlansForAStop ? call_the_roll(inquiry) : inquiry->reply(fail("{}", failure));
}

}  // namespace relaymesh::coordinator
