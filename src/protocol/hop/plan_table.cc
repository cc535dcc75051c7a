#include "protocol/hop/plan_table.h"

#include <utility>

#include "base/codec.h"

namespace relaymesh::protocol {
namespace {

constexpr size_t kMaxPlansPerLink = 8192;
constexpr Duration kLongestSweepGap = wire::kPlanIdleTime / 4;
constexpr size_t kMaxFloors = 16384;

WallTime expiry_of(const wire::Plan& plan) { return WallTime(std::chrono::seconds(plan.expires_unix_s)); }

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

PlanTable::PlanTable(Context& context, Terminus* terminus)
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
  return install(signed_plan, hash, keyring.identity().public_key());
}

std::shared_ptr<InstalledPlan> PlanTable::install(const wire::SignedPlan& signed_plan, const crypto::Digest& hash,
                                                  const crypto::PublicKey& signer) {
  const wire::Plan& plan = signed_plan.plan;
  const wire::PlanId id = wire::id_of(hash);
  const Flow flow{plan.vertices.front(), plan.vertices.back()};
  const PlanFacts facts{id,
                        hash,
                        plan.nonce,
                        plan.epoch_tag,
                        flow,
                        plan.source_symbols,
                        plan.recoded,
                        wire::idle_time_of(plan),
                        wire::encode(signed_plan)};
  std::shared_ptr<InstalledPlan> installed(new InstalledPlan{facts, signer, expiry_of(plan)}, [this](auto* gone) {
    retire(*gone);
    delete gone;
  });
  uint64_t floor = 0;
  bool was_known = false;
  for (const auto& floors : floors_) {
    const auto found = floors.find(id);
    if (found == floors.end()) continue;
    floor = std::max(floor, found->second);
    was_known = true;
  }
  const auto reach = wire::reachable_vertices(plan);
  for (size_t vertex = 0; vertex < plan.vertices.size(); ++vertex) {
    if (plan.vertices[vertex] != context_.self()) continue;
    installed->stations.emplace_back(context_, installed->facts, plan, reach, vertex, floor, terminus_);
  }
  plans_[id] = installed;
  // A plan that is only replayed goes no further.
  if (!was_known) {
    for (Station& station : installed->stations) station.announce();
  }
  return installed;
}

void PlanTable::retire(const InstalledPlan& plan) {
  plans_.erase(plan.facts.id);
  if (plan.facts.flow.from == context_.self()) return;
  if (floors_[0].size() >= kMaxFloors / 2) floors_[1] = std::exchange(floors_[0], {});
  uint64_t& floor = floors_[0][plan.facts.id];
  for (const Station& station : plan.stations) floor = std::max(floor, station.ceiling());
}

bool PlanTable::fits_this_node(const wire::Plan& plan, NodeId neighbour) const {
  const NodeId self = context_.self();
  const auto enters_from_neighbour = [&](const wire::Edge& edge) {
    return plan.vertices[edge.from] == neighbour && plan.vertices[edge.to] == self;
  };
  const auto leaves = [&](const wire::Edge& edge) { return plan.vertices[edge.from] == self; };
  // Sites carry no one else's traffic.
  return context_.keyring.is_site(plan.vertices.front()) && std::ranges::any_of(plan.edges, enters_from_neighbour) &&
         !(context_.keyring.is_site(self) && std::ranges::any_of(plan.edges, leaves));
}

std::optional<crypto::PublicKey> PlanTable::signer_of(const wire::SignedPlan& signed_plan, const crypto::Digest& hash) {
  Keyring& keyring = context_.keyring;
  const std::vector<NodeId>& vertices = signed_plan.plan.vertices;
  const NodeId sender = vertices.front();
  const std::vector<crypto::PublicKey>& keys = keyring.map()->enrolment(sender).keys;
  // During a rotation only the signature tells which key it was.
  if (!signed_plan.vouchers.empty() && keys.size() == 1 && !keyring.secrets(sender).empty()) {
    const size_t place = std::find(vertices.begin() + 1, vertices.end(), keyring.self()) - vertices.begin();
    const wire::Voucher due = voucher(keyring, sender, wire::vouched_bytes(hash, signed_plan.signature));
    if (crypto::equal_secrets(signed_plan.vouchers[place - 1], due)) return keys.front();
  }
  return keyring.signing_key(sender, wire::kPlanPurpose, wire::signed_bytes(signed_plan.plan), signed_plan.signature);
}

void PlanTable::on_plan(NodeId neighbour, const wire::SignedPlan& signed_plan, size_t bytes) {
  const wire::Plan& plan = signed_plan.plan;
  const auto reject = [&](Drop reason) { context_.tally.reject(neighbour, bytes, reason); };
  if (!fits_this_node(plan, neighbour) || expiry_of(plan) < context_.runtime.wall_time()) return reject(Drop::kBadPlan);
  const crypto::Digest hash = wire::hash_of(plan);
  const wire::PlanId id = wire::id_of(hash);
  Sponsor& sponsor = sponsors_.obtain(neighbour);
  std::shared_ptr<InstalledPlan> installed;
  if (const auto known = plans_.find(id); known != plans_.end()) {
    installed = known->second.lock();
  } else {
    if (!sponsor.signature_checks.take(context_.now())) return reject(Drop::kOverBudget);
    const auto signer = signer_of(signed_plan, hash);
    if (!signer) return reject(Drop::kBadPlan);
    installed = install(signed_plan, hash, *signer);
  }
  for (Station& station : installed->stations) station.on_plan(neighbour);
  sponsor.holds[id] = {std::move(installed), context_.now()};
  if (sponsor.holds.size() > kMaxPlansPerLink) {
    sponsor.holds.erase(std::ranges::min_element(sponsor.holds, {}, [](auto& hold) { return hold.second.used; }));
  }
  sweep_timer_.set_within(std::min(wire::idle_time_of(plan), kLongestSweepGap));

  for (Early& early : std::exchange(sponsor.early, {})) {
    if (early.frame.plan != id) {
      sponsor.early.push_back(std::move(early));
      continue;
    }
    sponsor.early_bytes -= early.bytes;
    on_symbols(neighbour, early.frame, early.bytes);
  }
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
  station->on_symbols(frame, bytes);
}

void PlanTable::hold_early(NodeId neighbour, const wire::SymbolsFrame& frame, size_t bytes) {
  Sponsor& sponsor = sponsors_.obtain(neighbour);
  if (!sponsor.requests.take(context_.now())) return context_.tally.reject(neighbour, bytes, Drop::kUnknownPlan);
  context_.queues.send_control(neighbour, wire::encode(wire::PlanWanted{frame.plan}));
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
    erase_if(sponsor.holds, [&](const auto& entry) {
      const InstalledPlan& plan = *entry.second.plan;
      sweep_timer_.set_within(std::min(plan.facts.idle_time, kLongestSweepGap));
      return context_.now() - entry.second.used > plan.facts.idle_time || plan.expires < context_.runtime.wall_time() ||
             !context_.keyring.accepts(plan.facts.flow.from, plan.signer);
    });
  }
}

}  // namespace relaymesh::protocol
