#include "protocol/hop/plan_table.h"

#include <utility>

#include "base/codec.h"
#include "protocol/hop/plan_check.h"

namespace relaymesh::protocol {
namespace {

constexpr size_t kLinkPlanBytes = 32 << 20;
constexpr size_t kBankPlanBytes = kLinkPlanBytes / 4;
/// A station with its first few generations, and what each of its edges adds.
constexpr size_t kStationBytes = 3 << 10;
constexpr size_t kEdgeBytes = 256;
constexpr size_t kMostRefusals = 8192;
constexpr Duration kRefusedFor = 250ms;
constexpr Duration kLongestSweepGap = wire::kPlanIdleTime / 4;

wire::Voucher voucher(Keyring& keyring, NodeId other, ByteView vouched) {
  const crypto::ShortMac mac = keyring.mac(other, vouched);
  return Reader(mac).array<sizeof(wire::Voucher)>();
}

}  // namespace

Station* InstalledPlan::station_with_input(uint16_t edge, NodeId neighbour) {
  const auto found = std::ranges::find_if(stations, [&](const Station& at) { return at.has_input(edge, neighbour); });
  return found == stations.end() ? nullptr : &*found;
}

Station* InstalledPlan::station_with_output(uint16_t edge, NodeId neighbour) {
  const auto found = std::ranges::find_if(stations, [&](const Station& at) { return at.has_output(edge, neighbour); });
  return found == stations.end() ? nullptr : &*found;
}

PlanTable::PlanTable(NodeContext& context, Terminus* terminus)
    : context_(context), terminus_(terminus), sweep_timer_(context.runtime, [this] { sweep(); }) {}

InstalledPlan* PlanTable::find(wire::PlanId id) const {
  const auto found = plans_.find(id);
  return found == plans_.end() ? nullptr : found->second.lock().get();
}

std::shared_ptr<InstalledPlan> PlanTable::install_own(const wire::Plan& plan) {
  Keyring& keyring = context_.keyring;
  const crypto::Digest hash = wire::hash_of(plan);
  wire::SignedPlan signed_plan{plan, keyring.identity().sign(wire::kPlanPurpose, wire::signed_bytes(plan))};
  const Bytes vouched = wire::vouched_bytes(hash, signed_plan.signature);
  for (NodeId node : std::span(plan.vertices).subspan(1))
    signed_plan.vouchers.push_back(voucher(keyring, node, vouched));
  const double declared_mbps = declared_mbps_of(*keyring.map(), plan, context_.self()).value_or(0);
  auto installed = install(signed_plan, hash, keyring.identity().public_key(), declared_mbps, 0);
  for (Station& station : installed->stations) station.announce();
  return installed;
}

std::shared_ptr<InstalledPlan> PlanTable::install(const wire::SignedPlan& signed_plan, const crypto::Digest& hash,
                                                  const crypto::PublicKey& signer, double declared_mbps,
                                                  uint64_t floor) {
  const wire::Plan& plan = signed_plan.plan;
  const wire::PlanId id = wire::id_of(hash);
  const PlanFacts facts{id,
                        hash,
                        plan.nonce,
                        plan.epoch_tag,
                        {plan.vertices.front(), plan.vertices.back(), declared_mbps},
                        plan.source_symbols,
                        plan.recoded,
                        wire::idle_time_of(plan),
                        wire::encode(signed_plan)};
  std::shared_ptr<InstalledPlan> installed(
      new InstalledPlan{facts, signer, {id, plan.issued, plan.lifetime}, facts.frame.size()}, [this](auto* gone) {
        retire(*gone);
        delete gone;
      });
  const auto reach = wire::reachable_vertices(plan);
  for (size_t vertex = 0; vertex < plan.vertices.size(); ++vertex) {
    if (plan.vertices[vertex] != context_.self()) continue;
    installed->stations.emplace_back(context_, installed->facts, plan, reach, vertex, floor, terminus_);
    const size_t edges = std::ranges::count(plan.edges, vertex, &wire::Edge::from) +
                         std::ranges::count(plan.edges, vertex, &wire::Edge::to);
    installed->memory_bytes += kStationBytes + edges * kEdgeBytes;
  }
  plans_[id] = installed;
  return installed;
}

void PlanTable::retire(const InstalledPlan& plan) {
  plans_.erase(plan.facts.id);
  if (plan.facts.flow.from == context_.self()) return;
  uint64_t floor = 0;
  for (const Station& station : plan.stations) floor = std::max(floor, station.ceiling());
  context_.replays.retire(plan.facts.flow.from, plan.tenure, floor);
}

std::optional<crypto::PublicKey> PlanTable::signer_of(const wire::SignedPlan& signed_plan, const crypto::Digest& hash) {
  Keyring& keyring = context_.keyring;
  const std::vector<NodeId>& vertices = signed_plan.plan.vertices;
  const NodeId sender = vertices.front();
  const std::vector<crypto::PublicKey>& keys = keyring.map()->enrolment(sender).keys;
  // During a rotation only the signature tells which key it was. A voucher can be guessed in time, so it does not vouch
  // for a date that would make all the sender's true messages seem old.
  if (!signed_plan.vouchers.empty() && keys.size() == 1 && !keyring.secrets(sender).empty() &&
      context_.replays.is_expected(sender, signed_plan.plan.issued)) {
    const size_t place = std::find(vertices.begin() + 1, vertices.end(), keyring.self()) - vertices.begin();
    const wire::Voucher due = voucher(keyring, sender, wire::vouched_bytes(hash, signed_plan.signature));
    if (crypto::equal_secrets(signed_plan.vouchers[place - 1], due)) return keys.front();
  }
  return keyring.signing_key(sender, wire::kPlanPurpose, wire::signed_bytes(signed_plan.plan), signed_plan.signature);
}

std::shared_ptr<InstalledPlan> PlanTable::admit(Sponsor& sponsor, const wire::SignedPlan& signed_plan,
                                                const crypto::Digest& hash, Drop& refusal) {
  const auto refuse = [&](Drop reason) {
    refusal = reason;
    return nullptr;
  };
  const wire::Plan& plan = signed_plan.plan;
  const NodeId bank = plan.vertices.front();
  if (!context_.keyring.is_site(bank)) return refuse(Drop::kBadPlan);
  if (!sponsor.signature_checks.take(context_.now(), bank)) return refuse(Drop::kOverBudget);
  if (!has_lawful_shape(context_.network(), plan, context_.self())) return refuse(Drop::kBadPlan);
  const auto signer = signer_of(signed_plan, hash);
  const auto declared_mbps = signer ? declared_mbps_of(*context_.keyring.map(), plan, context_.self()) : std::nullopt;
  if (!declared_mbps) return refuse(Drop::kBadPlan);
  const auto past = context_.replays.past_of(bank, {wire::id_of(hash), plan.issued, plan.lifetime});
  if (past.has_expired) return refuse(Drop::kBadPlan);
  auto installed = install(signed_plan, hash, *signer, *declared_mbps, past.floor.value_or(0));
  // A plan that is only replayed goes no further.
  if (!past.floor) {
    for (Station& station : installed->stations) station.announce();
  }
  return installed;
}

void PlanTable::hold(Sponsor& sponsor, std::shared_ptr<InstalledPlan> plan) {
  Hold& hold = sponsor.holds[plan->facts.id];
  size_t& banks_bytes = sponsor.held_bytes[plan->facts.flow.from];
  if (!hold.plan) {
    banks_bytes += plan->memory_bytes;
    sponsor.all_held_bytes += plan->memory_bytes;
  }
  hold = {std::move(plan), context_.now()};
  while (sponsor.all_held_bytes > kLinkPlanBytes || banks_bytes > kBankPlanBytes) {
    const auto most = std::ranges::max_element(sponsor.held_bytes, {}, [](auto& entry) { return entry.second; });
    const auto idlest = std::ranges::min_element(sponsor.holds, {}, [&](const auto& entry) {
      return entry.second.plan->facts.flow.from == most->first ? entry.second.used : Instant::max();
    });
    most->second -= idlest->second.plan->memory_bytes;
    sponsor.all_held_bytes -= idlest->second.plan->memory_bytes;
    sponsor.holds.erase(idlest);
  }
}

void PlanTable::release_if(Sponsor& sponsor, const std::function<bool(const Hold&)>& goes) {
  erase_if(sponsor.holds, [&](const auto& entry) {
    if (!goes(entry.second)) return false;
    sponsor.held_bytes[entry.second.plan->facts.flow.from] -= entry.second.plan->memory_bytes;
    sponsor.all_held_bytes -= entry.second.plan->memory_bytes;
    return true;
  });
}

void PlanTable::on_plan(NodeId neighbour, const wire::SignedPlan& signed_plan, size_t bytes) {
  const wire::Plan& plan = signed_plan.plan;
  const auto enters_here = [&](const wire::Edge& edge) {
    return plan.vertices[edge.from] == neighbour && plan.vertices[edge.to] == context_.self();
  };
  if (std::ranges::none_of(plan.edges, enters_here)) return context_.tally.reject(neighbour, bytes, Drop::kBadPlan);
  const crypto::Digest hash = wire::hash_of(plan);
  const wire::PlanId id = wire::id_of(hash);
  Sponsor& sponsor = sponsors_.obtain(neighbour);
  if (context_.keyring.is_site(plan.vertices.front()) && !context_.is_own(plan.vertices.front()))
    return void(take_early(sponsor, id));
  const auto known = plans_.find(id);
  Drop refusal{};
  auto installed = known != plans_.end() ? known->second.lock() : admit(sponsor, signed_plan, hash, refusal);
  if (!installed) {
    if (sponsor.refused.size() == kMostRefusals) sponsor.refused.clear();
    sponsor.refused[id] = context_.now();
    return context_.tally.reject(neighbour, bytes, refusal);
  }
  for (Station& station : installed->stations) station.on_plan(neighbour);
  hold(sponsor, std::move(installed));
  sweep_timer_.set_within(std::min(wire::idle_time_of(plan), kLongestSweepGap));
  for (const Early& early : take_early(sponsor, id)) on_symbols(neighbour, early.frame, early.bytes);
}

std::vector<PlanTable::Early> PlanTable::take_early(Sponsor& sponsor, wire::PlanId id) {
  std::vector<Early> taken;
  for (Early& early : std::exchange(sponsor.early, {})) {
    if (early.frame.plan != id) {
      sponsor.early.push_back(std::move(early));
      continue;
    }
    sponsor.early_bytes -= early.bytes;
    taken.push_back(std::move(early));
  }
  return taken;
}

void PlanTable::on_plan_wanted(NodeId neighbour, wire::PlanId id) {
  InstalledPlan* plan = find(id);
  if (plan == nullptr) return context_.tally.drop(Drop::kUnasked);
  for (Station& station : plan->stations) station.resend_plan_to(neighbour);
}

void PlanTable::on_symbols(NodeId neighbour, const wire::SymbolsFrame& frame, size_t bytes) {
  Sponsor& sponsor = sponsors_.obtain(neighbour);
  const auto hold = sponsor.holds.find(frame.plan);
  if (hold == sponsor.holds.end()) return hold_early(neighbour, frame, bytes);
  Station* station = hold->second.plan->station_with_input(frame.edge, neighbour);
  if (station == nullptr) return context_.tally.reject(neighbour, bytes, Drop::kMisrouted);
  hold->second.used = context_.now();
  hold->second.idle_time = hold->second.plan->facts.idle_time;
  station->on_symbols(frame, bytes);
}

void PlanTable::hold_early(NodeId neighbour, const wire::SymbolsFrame& frame, size_t bytes) {
  Sponsor& sponsor = sponsors_.obtain(neighbour);
  const auto refused = sponsor.refused.find(frame.plan);
  const bool was_refused = refused != sponsor.refused.end() && context_.now() - refused->second < kRefusedFor;
  if (was_refused || !sponsor.requests.take(context_.now()))
    return context_.tally.reject(neighbour, bytes, Drop::kUnknownPlan);
  context_.queues.send_to_each_member(neighbour, wire::encode(wire::PlanWanted{frame.plan}));
  sponsor.early.push_back({frame, bytes, context_.now()});
  sponsor.early_bytes += bytes;
  drop_early(neighbour, sponsor);
  sweep_timer_.set_within(2 * wire::kEarlySymbolsFor);
}

void PlanTable::drop_early(NodeId neighbour, Sponsor& sponsor) {
  while (!sponsor.early.empty() && (sponsor.early_bytes > wire::kMaxEarlyBytes ||
                                    context_.now() - sponsor.early.front().since > wire::kEarlySymbolsFor)) {
    context_.tally.reject(neighbour, sponsor.early.front().bytes, Drop::kUnknownPlan);
    sponsor.early_bytes -= sponsor.early.front().bytes;
    sponsor.early.pop_front();
  }
}

void PlanTable::sweep() {
  for (const NodeId neighbour : sponsors_.nodes()) {
    Sponsor& sponsor = *sponsors_.find(neighbour);
    drop_early(neighbour, sponsor);
    if (!sponsor.early.empty()) sweep_timer_.set_within(2 * wire::kEarlySymbolsFor);
    erase_if(sponsor.refused, [&](const auto& entry) { return context_.now() - entry.second > kRefusedFor; });
    release_if(sponsor, [&](const Hold& hold) {
      sweep_timer_.set_within(std::min(hold.plan->facts.idle_time, kLongestSweepGap));
      return context_.now() - hold.used > hold.idle_time;
    });
  }
}

void PlanTable::on_new_map() {
  for (const NodeId neighbour : sponsors_.nodes()) {
    Sponsor& sponsor = *sponsors_.find(neighbour);
    sponsor.refused.clear();
    release_if(sponsor, [&](const Hold& hold) {
      const PlanFacts& facts = hold.plan->facts;
      const wire::Plan plan = std::get<wire::SignedPlan>(wire::parse_frame(wire::join(facts.frame)).value()).plan;
      return !context_.keyring.accepts(facts.flow.from, hold.plan->signer) ||
             !declared_mbps_of(*context_.keyring.map(), plan, context_.self());
    });
  }
}

}  // namespace relaymesh::protocol
