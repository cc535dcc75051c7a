#include "link/neighbour.h"

namespace relaymesh::io {
namespace {

constexpr size_t kMostRetiredIncarnations = 32;
/// Each link takes a socket and a window of memory.
constexpr size_t kMostMembersUp = 16;

}  // namespace

Neighbour::Neighbour(LinkCommons& commons, NodeId id)
    : commons_(commons), id_(id), account_(commons.terms(id)), lone_(add_keeper(0)) {
  lone_.set_dialling(true);
}

LinkKeeper& Neighbour::add_keeper(wire::Member member) {
  LinkKeeper::Owner& owner = *this;
  return *(keepers_[member] = std::make_unique<LinkKeeper>(commons_, id_, member, account_, owner));
}

void Neighbour::on_claim(wire::Member member, const Arrival& arrival, const Flow& flow) {
  lone_.take_back();
  if (const auto known = keepers_.find(member); known != keepers_.end())
    return known->second->on_arrival(arrival, flow);
  const bool is_sound = commons_.keyring.is_site(id_) && commons_.secret_of(id_, arrival.first()) != nullptr;
  // The lone keeper refuses it, and says why.
  (is_sound ? add_keeper(member) : lone_).on_arrival(arrival, flow);
}

bool Neighbour::try_take(const Arrival& arrival, const Flow& flow, TokenBucket& tries) {
  for (const auto& [member, keeper] : keepers_) {
    if (!keeper->is_at(flow.peer) || !tries.take(commons_.loop.now()) || !keeper->recognises(arrival.first())) continue;
    keeper->on_arrival(arrival, flow);
    return true;
  }
  return false;
}

void Neighbour::on_new_map() {
  for (const auto& [member, keeper] : keepers_) keeper->on_new_map();
}

void Neighbour::on_reading_changed() {
  for (const auto& [member, keeper] : keepers_) keeper->flush_soon();
}

void Neighbour::leave() {
  for (const auto& [member, keeper] : keepers_) keeper->dismiss("it has left the map", {});
}

bool Neighbour::up() const { return spokesman().in_touch(); }

bool Neighbour::writable(wire::Member member) {
  const auto keeper = keepers_.find(member);
  return keeper != keepers_.end() && keeper->second->writable();
}

bool Neighbour::any_writable() {
  return lone_.writable() || std::ranges::any_of(keepers_, [](const auto& entry) { return entry.second->writable(); });
}

void Neighbour::send(wire::Frame frame) {
  if (const auto keeper = keepers_.find(frame.member); keeper != keepers_.end()) keeper->second->send(std::move(frame));
}

void Neighbour::close(std::string_view reason) {
  for (const auto& [member, keeper] : keepers_) keeper->close(reason);
}

LinkReport Neighbour::report() {
  LinkReport report = spokesman().report();
  for (const auto& [member, keeper] : keepers_) report.own_drops += keeper->own_drops();
  return report;
}

LinkKeeper& Neighbour::spokesman() const {
  if (lone_.up()) return lone_;
  const auto up = std::ranges::find_if(keepers_, [](const auto& entry) { return entry.second->in_touch(); });
  return up == keepers_.end() ? lone_ : *up->second;
}

std::vector<LinkKeeper*> Neighbour::rivals(wire::Member member) const {
  std::vector<LinkKeeper*> found;
  for (const auto& [number, keeper] : keepers_) {
    if (keeper->up() && keeper->process().is_rival_of(member)) found.push_back(keeper.get());
  }
  return found;
}

Process Neighbour::standing(wire::Member member) const {
  const std::vector<LinkKeeper*> found = rivals(member);
  return found.empty() ? Process{} : found.front()->process();
}

LinkKeeper::Owner::Admission Neighbour::admit(const Process& process) {
  const std::vector<LinkKeeper*> found = rivals(process.member);
  if (found.empty()) return {.admitted = announced_ < kMostMembersUp};
  // Only while its successor answers. If that has gone, the old process is all there is.
  const auto successor = std::ranges::find_if(
      found, [&](const LinkKeeper* rival) { return !rival->silent() && rival->process().outranks(process); });
  if (successor == found.end()) return {.admitted = true};
  // A proof that is kept may be under a key that has since left the map.
  (*successor)->ask_for_succession(process);
  const auto retired = std::ranges::find(retired_, process.incarnation, &Retired::incarnation);
  return {.succession = retired != retired_.end() ? std::optional(retired->succession) : std::nullopt};
}

void Neighbour::retire(uint64_t incarnation, const crypto::Signature& succession) {
  std::erase_if(retired_, [&](const Retired& retired) { return retired.incarnation == incarnation; });
  retired_.push_back({incarnation, succession});
  if (retired_.size() > kMostRetiredIncarnations) retired_.pop_front();
}

void Neighbour::displace(wire::Member member, const Handshake& newcomer) {
  for (LinkKeeper* rival : rivals(member)) {
    const uint64_t incarnation = rival->process().incarnation;
    if (incarnation == newcomer.greeting.incarnation) {
      rival->dismiss("a new link replaces it", {});
      continue;
    }
    if (newcomer.succession) retire(incarnation, *newcomer.succession);
    rival->dismiss("a new process holds its key", {newcomer.succession});
  }
}

void Neighbour::on_up(wire::Member member) {
  if (member != 0) lone_.set_dialling(false);
  if (announced_++ == 0) commons_.listener->on_link_up(id_);
  if (member != 0) commons_.listener->on_member(id_, member, wire::MemberLink::kUp);
}

void Neighbour::on_down(wire::Member member, wire::LinkLoss loss) {
  if (member != 0) commons_.listener->on_member(id_, member, wire::MemberLink::kDown);
  if (--announced_ > 0) return;
  if (member != 0) lone_.set_dialling(true);
  commons_.listener->on_link_down(id_, loss);
}

void Neighbour::on_silent(wire::Member member, bool silent) {
  if (member == 0) return commons_.listener->on_link_silent(id_, silent);
  commons_.listener->on_member(id_, member, silent ? wire::MemberLink::kSilent : wire::MemberLink::kUp);
}

}  // namespace relaymesh::io
