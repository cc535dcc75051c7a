#include "lab/running/saboteur.h"

#include <algorithm>
#include <csignal>

#include "io/log.h"
#include "planner/thinnest_cut.h"

namespace relaymesh::lab {
namespace {

constexpr Duration kLeastTimeOnVictims = 1s;

Action ending_of(Action action) { return remedy(action).value_or(action); }

}  // namespace

Saboteur::Saboteur(Runtime& runtime, const network::Network& network, const Layout& layout, const Board& board,
                   Processes& processes, Task on_processes_changed)
    : runtime_(runtime),
      network_(network),
      layout_(layout),
      board_(board),
      processes_(processes),
      on_processes_changed_(std::move(on_processes_changed)),
      follow_timer_(runtime, [this] { follow_plans(); }) {}

Result<std::vector<NodeId>> Saboteur::apply(const Fault& fault) {
  if (const auto* cut = std::get_if<ThinnestCutOf>(&fault.target)) return pursue(fault, cut->session);
  if (const auto* link = std::get_if<LinkId>(&fault.target)) {
    set_switches(fault, board_.link(*link));
    note(fault, true, index(*link));
    return {};
  }
  const auto& slots = std::get<std::vector<NodeId>>(fault.target);
  RM_TRY(act(fault, slots));
  return slots;
}

Status Saboteur::act(const Fault& fault, std::span<const NodeId> slots) {
  const Action action = fault.action;
  for (const NodeId slot : slots) {
    set_switches(fault, board_.node(slot));
    note(fault, false, index(slot));
  }
  if (action == Action::kKill || action == Action::kWipe) processes_.kill(slots);
  for (const NodeId slot : slots) {
    if (layout_.berth(slot).local) RM_TRY(act_on_process(fault, slot));
  }
  if (ending_of(action) == Action::kStart) on_processes_changed_();
  return {};
}

Status Saboteur::act_on_process(const Fault& fault, NodeId slot) {
  const Berth& berth = layout_.berth(slot);
  if (fault.action == Action::kStart) RM_TRY(processes_.start(slot));
  if (fault.action == Action::kWipe) {
    std::error_code error;
    std::filesystem::remove_all(berth.data_dir(), error);
    if (error) return fail("cannot wipe {}: {}", berth.data_dir().string(), error.message());
  }
  if (ending_of(fault.action) == Action::kBehave) {
    // A node that is still starting reads the board by itself.
    if (has_links(berth.role) && board_.node(slot).stage != Stage::kStarting) processes_.signal(slot, SIGUSR1);
    return {};
  }
  // Nothing shapes the coordinator's HTTP, or etcd's. To its clients a frozen one is as silent as one that is cut off.
  const bool frozen =
      open_spells_.contains({false, index(slot), Action::kResume}) || (!has_links(berth.role) && board_.node(slot).cut);
  if (frozen || fault.action == Action::kResume || !has_links(berth.role)) {
    processes_.signal(slot, frozen ? SIGSTOP : SIGCONT);
  }
  return {};
}

void Saboteur::set_switches(const Fault& fault, Switches& switches) {
  if (ending_of(fault.action) == Action::kHeal) switches.cut = fault.action == Action::kCut;
  if (ending_of(fault.action) == Action::kBehave) switches.set_misbehaviour(fault.misbehaviour);
}

void Saboteur::note(const Fault& fault, bool on_link, uint32_t place) {
  const SpellKey key{on_link, place, ending_of(fault.action)};
  const bool begins = remedy(fault.action).has_value();
  if (const auto open = open_spells_.find(key); open != open_spells_.end()) {
    if (begins && spells_[open->second].name == fault.name()) return;
    end_spell(key);
  }
  if (!begins) return;
  if (remedy(fault.action) == Action::kStart) end_spell({on_link, place, Action::kResume});
  open_spells_[key] = spells_.size();
  spells_.push_back({on_link, place, std::string(fault.name()), !fault.misbehaviour, board_.now_ms()});
  if (on_link) return;
  const Berth& berth = layout_.berth(static_cast<NodeId>(place));
  spells_.back().place = index(berth.node);
  spells_.back().member = berth.member;
}

void Saboteur::end_spell(const SpellKey& key) {
  const auto open = open_spells_.extract(key);
  if (!open) return;
  spells_[open.mapped()].until_ms = board_.now_ms();
  const auto& [on_link, place, ending] = key;
  if (!on_link && ending == Action::kStart) prolong_while_starting(open.mapped(), static_cast<NodeId>(place));
}

void Saboteur::prolong_while_starting(size_t spell, NodeId slot) {
  constexpr Duration kLookEvery = 100ms;
  const auto look = [this, spell, slot] {
    if (!layout_.berth(slot).local || !processes_.running(slot) || board_.node(slot).stage != Stage::kStarting) return;
    spells_[spell].until_ms = board_.now_ms();
    prolong_while_starting(spell, slot);
  };
  runtime_.schedule(runtime_.now() + kLookEvery, lifetime_.guard(look));
}

void Saboteur::on_exit(NodeId slot) { note({Action::kKill}, false, index(slot)); }

std::vector<NodeId> Saboteur::pick_victims(SessionIndex session) const {
  const auto plan = plans_.find(session);
  if (plan == plans_.end()) return {};
  return planner::thinnest_cut(network_, network_.sessions()[session], plan->second).relays;
}

Result<std::vector<NodeId>> Saboteur::pursue(const Fault& fault, SessionIndex session) {
  const std::pair key{session, ending_of(fault.action)};
  Pursuit& pursuit = pursuits_[key];
  pursuit.fault = fault;
  if (remedy(fault.action)) {
    RM_TRY(move(pursuit, pick_victims(session)));
    return pursuit.victims;
  }
  const std::vector<NodeId> freed = pursuit.victims;
  RM_TRY(move(pursuit, {}));
  pursuits_.erase(key);
  return freed;
}

Status Saboteur::move(Pursuit& pursuit, std::vector<NodeId> victims) {
  const Action ending = ending_of(pursuit.fault.action);
  std::vector<NodeId> freed = std::exchange(pursuit.victims, std::move(victims));
  pursuit.picked_at = runtime_.now();
  pursuit.stale = false;
  for (const auto& [key, any] : pursuits_) {
    if (key.second != ending) continue;
    for (const NodeId victim : any.victims) std::erase(freed, victim);
  }
  RM_TRY(act({ending}, freed));
  return act(pursuit.fault, pursuit.victims);
}

void Saboteur::on_plan(SessionIndex session, const planner::Plan& plan) {
  // Victims stay while there is no plan at all.
  if (plan.links.empty() || std::exchange(plans_[session], plan) == plan) return;
  for (auto& [key, pursuit] : pursuits_) pursuit.stale |= key.first == session;
  follow_plans();
}

void Saboteur::follow_plans() {
  for (auto& [key, pursuit] : pursuits_) {
    if (!pursuit.stale) continue;
    if (const Instant due = pursuit.picked_at + kLeastTimeOnVictims; due > runtime_.now()) {
      follow_timer_.set_by(due);
    } else if (const Status moved = move(pursuit, pick_victims(key.first)); !moved) {
      io::log_error("fault_failed", {{"reason", moved.error().message}});
    }
  }
}

}  // namespace relaymesh::lab
