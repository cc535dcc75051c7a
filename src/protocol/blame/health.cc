#include "protocol/blame/health.h"

#include <utility>

namespace relaymesh::protocol {
namespace {

constexpr Duration kHoldAfterOutage = 500ms;
constexpr Duration kHoldAfterLoss = 2s;
constexpr Duration kHoldAfterSlowness = 2s;
constexpr Duration kLongestHold = 60s;
constexpr Duration kForgetAfter = 30s;
/// Slowness counts when it is seen twice, this far apart.
constexpr Duration kSlowLeastGap = 100ms;
constexpr Duration kSlowMostGap = 3s;
/// Longer than any message that a bank sent before it went down is likely to be on its way.
constexpr Duration kProofOfLife = 300ms;
/// A stalled process answers within this, so only a failure that outlasts it can name a relay.
constexpr Duration kNameAfter = 2500ms;
/// After a bank has answered late, silence on its links is put down to the bank.
constexpr Duration kSluggishFor = 5s;
/// Relays that have just become overloaded need this long to show it by a late answer.
constexpr Duration kSilenceToRefuse = 1200ms;
/// TCP doubles its wait between retransmissions, so a link can stay silent after an outage for as long as that lasted,
/// and its first wait more. One that is silent for 10 s is redialled.
constexpr Duration kFirstRetransmission = 400ms;
constexpr Duration kLongestReturn = 4s;
constexpr Duration kSilenceUnderLag = 20s;
/// Links fail together if each was tested within this.
constexpr Duration kFresh = 700ms;
constexpr Duration kLongestLull = 10s;

// For each strike, and at most, in units of a session's usual cost.
constexpr double kLinkSurcharge = 0.1;
constexpr double kMostLinkSurcharge = 0.3;
constexpr double kRelaySurcharge = 0.03;
constexpr double kMostRelaySurcharge = 0.5;

bool is_outage(LinkFault fault) { return fault == LinkFault::kDown || fault == LinkFault::kSilent; }

template <typename Map>
size_t size_at(const Map& map, NodeId node) {
  const auto found = map.find(node);
  return found == map.end() ? 0 : found->second.size();
}

}  // namespace

Health::Health(Runtime& runtime, const Keyring& keyring, Task changed)
    : runtime_(runtime), keyring_(keyring), changed_(std::move(changed)), lag_(runtime), expiry_timer_(runtime, [this] {
        expire();
      }) {
  on_new_map();
}

void Health::on_new_map() {
  most_bad_ = 1;
  for (const network::Session& session : keyring_.network().sessions()) most_bad_ = std::max(most_bad_, session.z);
  std::erase_if(doubts_, [&](auto& entry) { return !keyring_.network().find_link(entry.first.from, entry.first.to); });
  update();
}

bool Health::fail(LinkEnds link, LinkFault fault, Instant as_of) {
  if (!keyring_.network().find_link(link.from, link.to)) return false;
  // A node that is itself stalled has not read the answers yet.
  if (fault == LinkFault::kSilent && lag_.own() > kLagging && !is_failing(link)) return false;
  const auto sluggish = sluggish_until_.find(link.to);
  if (fault == LinkFault::kSilent && sluggish != sluggish_until_.end() && runtime_.now() < sluggish->second)
    return false;
  Doubt& doubt = doubts_[link];
  if (as_of <= doubt.tested) return false;
  const bool news = !doubt.failing;
  const bool site_may_be_down = keyring_.is_site(link.to) && is_outage(fault);
  doubt.awaits_site = site_may_be_down && (news || doubt.awaits_site);
  doubt.tested_before = news ? Instant() : doubt.tested;
  doubt.tested = as_of;
  doubt.fault = fault;
  doubt.proved_wrong = !is_outage(fault) || (!news && doubt.proved_wrong);
  ++failed_tests_;
  if (news) lag_.wake();
  if (news) {
    doubt.failing = true;
    doubt.since = runtime_.now();
    doubt.returning_until.reset();
    ++doubt.strikes;
  }
  if (!is_lagging()) note_spells();
  update();
  return news;
}

void Health::pass(LinkEnds link, Instant as_of) {
  const auto found = doubts_.find(link);
  if (found == doubts_.end() || as_of <= found->second.tested) return;
  Doubt& doubt = found->second;
  doubt.tested = as_of;
  if (!doubt.failing) return;
  if (doubt.closes()) hold(doubt, is_outage(doubt.fault) ? kHoldAfterOutage : kHoldAfterLoss);
  doubt.failing = false;
  update();
}

void Health::hold(Doubt& doubt, Duration first_time) {
  doubt.held_until = runtime_.now() + std::min(first_time * (1 << std::min(doubt.strikes - 1, 8U)), kLongestHold);
  expiry_timer_.set_by(doubt.held_until);
}

void Health::slow(LinkEnds link) {
  if (is_lagging() || !keyring_.network().find_link(link.from, link.to)) return;
  Doubt& doubt = doubts_[link];
  const Duration gap = runtime_.now() - doubt.slowed;
  if (doubt.failing || gap < kSlowLeastGap) return;
  doubt.slowed = runtime_.now();
  expiry_timer_.set_within(kForgetAfter);
  if (gap > kSlowMostGap) return;
  ++doubt.strikes;
  hold(doubt, kHoldAfterSlowness);
  update();
}

void Health::answered_late(LinkEnds link) {
  if (keyring_.is_site(link.to)) sluggish_until_[link.to] = runtime_.now() + kSluggishFor;
  const auto found = doubts_.find(link);
  if (found == doubts_.end() || !found->second.failing || found->second.fault != LinkFault::kSilent) return;
  found->second.failing = false;
  --found->second.strikes;
  slow(link);
  update();
}

void Health::lagged(LinkEnds link, Duration lag) {
  lag_.add(link, lag);
  // What this gateway was itself late in reading says nothing of the other end.
  slow_nodes_.on_answer(keyring_.network(), link, link.from == keyring_.self() ? lag - lag_.own() : lag,
                        runtime_.now());
}

Duration Health::lag_on(std::span<const wire::Route> routes, uint32_t z) const {
  if (slow_nodes_.is_calm()) return lag();
  std::vector<NodeId> nodes;
  for (const wire::Route& route : routes) nodes.insert(nodes.end(), route.begin(), route.end());
  return std::max(lag(), slow_nodes_.lag_at(keyring_.network(), nodes, z, runtime_.now()));
}

bool Health::may_be_slow(LinkEnds link, const Doubt& doubt) const {
  if (!is_outage(doubt.fault) || doubt.tested >= doubt.since + kSilenceUnderLag) return false;
  if (is_lagging()) return true;
  const auto was_slow = [&](NodeId node) { return slow_nodes_.was_slow_since(node, doubt.since); };
  // Neighbours often share a machine, and the furthest behind is not heard at all.
  const auto seems_starved = [&](NodeId end) {
    return was_slow(end) || std::ranges::count_if(keyring_.network().neighbours(end), was_slow) > most_bad_;
  };
  return doubt.fault == LinkFault::kSilent && (seems_starved(link.from) || seems_starved(link.to));
}

void Health::heard_from(NodeId site) {
  const Instant now = runtime_.now();
  const auto [entry, is_first] = heard_.try_emplace(site);
  Word& word = entry->second;
  const Duration unheard = is_first ? kLongestReturn : now - word.last;
  word = {now, std::max(word.returning_until, now + std::min(unheard + kFirstRetransmission, kLongestReturn))};
  bool proved = false;
  for (auto& [link, doubt] : links_into(doubts_, site)) {
    if (!doubt.returning_until) doubt.returning_until = word.returning_until;
    if (!doubt.failing || !doubt.awaits_site || now < doubt.since + kProofOfLife) continue;
    doubt.awaits_site = false;
    proved = true;
  }
  if (proved) update();
}

void Health::excuse_links_to(NodeId site) {
  bool excused = false;
  for (auto& [link, doubt] : links_into(doubts_, site)) {
    if (!is_outage(doubt.fault)) continue;
    doubt = {.tested = runtime_.now()};
    excused = true;
  }
  if (excused) update();
}

bool Health::Doubt::is_young() const {
  if (is_outage(fault) && returning_until && tested < *returning_until) return true;
  return fault == LinkFault::kSilent && tested < since + kSilenceToRefuse;
}

bool Health::wants_word_from(NodeId site) const {
  return std::ranges::any_of(links_into(doubts_, site),
                             [](const auto& entry) { return entry.second.failing && entry.second.awaits_site; });
}

Health::Neighbours Health::accusers(const Filter& counts) const {
  Neighbours found;
  for (const auto& [link, doubt] : doubts_) {
    if (!counts(link, doubt)) continue;
    if (keyring_.network().is_relay(link.from)) found[link.from].insert(link.to);
    if (keyring_.network().is_relay(link.to)) found[link.to].insert(link.from);
  }
  return found;
}

std::set<NodeId> Health::implicated(const Filter& counts, const Filter& discredits) const {
  const Neighbours all = accusers(discredits);

  std::set<NodeId> relays;
  for (const auto& [relay, others] : accusers(counts)) {
    const size_t many = std::max<size_t>(most_bad_, others.size() / 2);
    const auto is_credible = [&](NodeId accuser) { return size_at(all, accuser) <= many; };
    if (std::ranges::count_if(others, is_credible) > most_bad_) relays.insert(relay);
  }
  return relays;
}

planner::Conditions Health::closures(const Filter& counts) const {
  const Filter counted = [&](LinkEnds link, const Doubt& doubt) { return doubt.closes() && counts(link, doubt); };
  planner::Conditions conditions{implicated(counted, closes)};
  if (refusing_) {
    // Otherwise a neighbour that finds a second relay dead loses its say, and the first reopens on no good news.
    const auto unexplained = [&closed = conditions.closed_relays](Filter filter) {
      return [&closed, filter = std::move(filter)](LinkEnds link, const Doubt& doubt) {
        return !closed.contains(link.from) && !closed.contains(link.to) && filter(link, doubt);
      };
    };
    conditions.closed_relays.merge(implicated(unexplained(counted), unexplained(closes)));
  }
  for (const auto& [link, doubt] : doubts_) {
    if (counted(link, doubt)) conditions.closed_links.insert(*keyring_.network().find_link(link.from, link.to));
  }
  return conditions;
}

planner::Conditions Health::closures_confirmed_since(Instant since, Outages outages) const {
  return closures([&](LinkEnds link, const Doubt& doubt) {
    const auto heard = heard_.find(link.to);
    const bool site_lives = heard != heard_.end() && heard->second.last > since + kProofOfLife;
    if (outages == Outages::kLasting && doubt.is_young()) return false;
    return doubt.tested_before >= since && !may_be_slow(link, doubt) &&
           (!keyring_.is_site(link.to) || !is_outage(doubt.fault) || site_lives);
  });
}

void Health::set_refusing(bool refusing) {
  if (std::exchange(refusing_, refusing) != refusing) update();
}

void Health::update() {
  digest_.stale = true;
  expiry_timer_.set_within(kForgetAfter);
  changed_();
}

void Health::expire() {
  const Instant now = runtime_.now();
  std::erase_if(doubts_, [&](const auto& entry) {
    const Doubt& doubt = entry.second;
    return !doubt.failing && now >= std::max({doubt.held_until, doubt.slowed, doubt.tested}) + kForgetAfter;
  });
  for (const auto& [link, doubt] : doubts_)
    expiry_timer_.set_by(doubt.held_until > now ? doubt.held_until : now + kForgetAfter);
  digest_.stale = true;
  changed_();
}

const Health::Digest& Health::digest() const {
  if (!std::exchange(digest_.stale, false)) return digest_;
  const Filter weighs = [now = runtime_.now()](LinkEnds, const Doubt& doubt) { return doubt.weighs(now); };
  const Neighbours doubted = accusers(weighs);
  planner::Conditions conditions = closures([](LinkEnds, const Doubt&) { return true; });
  for (const auto& [link, doubt] : doubts_) {
    if (!weighs(link, doubt)) continue;
    conditions.link_surcharges[*keyring_.network().find_link(link.from, link.to)] =
        std::min(kLinkSurcharge * doubt.strikes, kMostLinkSurcharge);
    for (const auto& [end, other] : {std::pair(link.from, link.to), std::pair(link.to, link.from)}) {
      if (!doubted.contains(end) || size_at(doubted, end) < size_at(doubted, other)) continue;
      double& surcharge = conditions.relay_surcharges[end];
      surcharge = std::min(surcharge + kRelaySurcharge * doubt.strikes, kMostRelaySurcharge);
    }
  }
  if (conditions != digest_.conditions) digest_ = {std::move(conditions), digest_.version + 1, false};
  return digest_;
}

bool Health::is_failing(LinkEnds link) const {
  const auto found = doubts_.find(link);
  return found != doubts_.end() && found->second.failing;
}

bool Health::was_only_silent(LinkEnds link) const {
  const auto found = doubts_.find(link);
  return found != doubts_.end() && found->second.fault == LinkFault::kSilent && !found->second.proved_wrong;
}

std::vector<LinkEnds> Health::failing_links() const {
  std::vector<LinkEnds> links;
  for (const auto& [link, doubt] : doubts_) {
    if (doubt.failing) links.push_back(link);
  }
  return links;
}

std::vector<NodeId> Health::ends_in_question(LinkEnds link) const {
  const auto found = doubts_.find(link);
  if (found == doubts_.end() || !found->second.closes()) return {};
  const Neighbours failing = accusers(closes);
  std::vector<NodeId> ends;
  for (const auto& [end, other] : {std::pair(link.from, link.to), std::pair(link.to, link.from)}) {
    if (failing.contains(end) && size_at(failing, end) >= size_at(failing, other) &&
        !conditions().closed_relays.contains(end)) {
      ends.push_back(end);
    }
  }
  return ends;
}

void Health::note_spells() {
  const Instant now = runtime_.now();
  std::erase_if(spells_, [&](const auto& entry) { return now - entry.second.last > kLongestLull; });
  const auto is_fresh = [&](LinkEnds, const Doubt& doubt) { return doubt.closes() && now - doubt.tested < kFresh; };
  for (NodeId relay : implicated(is_fresh, [&](LinkEnds, const Doubt& doubt) { return doubt.weighs(now); })) {
    spells_.try_emplace(relay, Spell{now}).first->second.last = now;
  }
}

std::set<NodeId> Health::suspects() const {
  const auto has_lasted = [this](LinkEnds link, const Doubt& doubt) {
    return doubt.closes() && doubt.tested >= doubt.since + kNameAfter && !may_be_slow(link, doubt);
  };
  std::set<NodeId> relays = implicated(has_lasted, closes);
  // An erratic relay lets each link pass now and then, so it is the spell that must last.
  const Neighbours wronged =
      accusers([](LinkEnds, const Doubt& doubt) { return doubt.closes() && doubt.proved_wrong; });
  for (const auto& [relay, spell] : spells_) {
    if (spell.last - spell.first >= kNameAfter && wronged.contains(relay)) relays.insert(relay);
  }
  return relays;
}

HealthReport Health::report() const {
  HealthReport report;
  for (const auto& [link, doubt] : doubts_) {
    if (doubt.closes()) report.failing_links.push_back({link.from, link.to, doubt.fault, runtime_.now() - doubt.since});
  }
  for (NodeId relay : suspects()) {
    Suspect& suspect = report.suspects.emplace_back(Suspect{relay});
    std::ranges::copy_if(report.failing_links, std::back_inserter(suspect.evidence),
                         [&](const LinkEvidence& link) { return link.from == relay || link.to == relay; });
  }
  return report;
}

}  // namespace relaymesh::protocol
