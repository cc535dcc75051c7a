#include "protocol/blame/health.h"

#include <boost/range/algorithm_ext/erase.hpp>
#include <boost/range/iterator_range_core.hpp>
#include <utility>

#include "planner/failure_units.h"
#include "protocol/blame/test_routes.h"

namespace relaymesh::protocol {
namespace {

/// A bank that goes unheard for this long has been absent.
constexpr Duration kLastingSilence = 1100ms;

constexpr int kManyBanks = 50;
constexpr Duration kLeisureForEachBank = 10ms;
/// Tests that are much further apart prove nothing.
constexpr Duration kMostLeisure = 3s;

/// Evidence comes in bursts, and no state changes by itself this soon after it.
constexpr Duration kTidyAfter = 100ms;

// For each strike, and at most, in units of a session's usual cost.
constexpr double kLinkSurcharge = 0.1;
constexpr double kMostLinkSurcharge = 0.3;
constexpr double kRelaySurcharge = 0.03;
constexpr double kMostRelaySurcharge = 0.5;
/// Where the trouble has been over for some seconds. A detour may then cost a few percent at most.
constexpr double kMildLinkSurcharge = 0.01;
constexpr double kMildRelaySurcharge = 0.02;
/// A link that would shed surplus is worth almost any detour. A liar gains nothing by it that dropping would not give
/// it.
constexpr double kNarrowLinkSurcharge = 20;

double surcharge_of(const LinkRecord& record, Instant now) {
  if (!record.is_grave(now)) return kMildLinkSurcharge;
  return record.is_too_narrow() ? kNarrowLinkSurcharge
                                : std::min(kLinkSurcharge * record.strikes(), kMostLinkSurcharge);
}

network::FailureUnit widest_unit(const network::Network& network, NodeId sender) {
  network::FailureUnit unit = network::FailureUnit::kRelay;
  for (const network::Session& session : network.sessions()) {
    if (session.from == sender) unit = std::max(unit, session.unit);
  }
  return unit;
}

auto links_into(auto& records, NodeId node) {
  return boost::make_iterator_range(records.lower_bound({NodeId{0}, node}),
                                    records.upper_bound({NodeId{UINT16_MAX}, node}));
}

}  // namespace

Health::Health(Runtime& runtime, const Keyring& keyring, Task changed)
    : runtime_(runtime),
      keyring_(keyring),
      changed_(std::move(changed)),
      pulse_(runtime),
      expiry_timer_(runtime, [this] { expire(); }) {
  on_new_map();
}

void Health::on_new_map() {
  const auto banks = std::ranges::count(keyring_.network().nodes(), network::NodeKind::kSite, &network::Node::kind);
  leisure_ = banks < kManyBanks ? Duration{} : std::min(banks * kLeisureForEachBank, kMostLeisure);
  most_bad_ = 1;
  for (const network::Session& session : keyring_.network().sessions()) most_bad_ = std::max(most_bad_, session.z);
  fates_.on_new_map(keyring_.network());
  unit_of_ = planner::failure_unit_of(keyring_.network(), widest_unit(keyring_.network(), keyring_.self()));
  suspects_.on_new_map(unit_of_);
  boost::remove_erase_if(records_, [&](auto& entry) {
    return !is_in_service(entry.first) ||
           (entry.second.fails_tests() && !peer_that_may_test(keyring_.network(), keyring_.self(), entry.first));
  });
  on_change();
}

bool Health::is_in_service(LinkEnds link) const {
  const auto has_a_key = [&](NodeId end) { return !keyring_.map()->enrolment(end).keys.empty(); };
  return keyring_.network().find_link(link.from, link.to) && has_a_key(link.from) && has_a_key(link.to);
}

LinkRecord* Health::record_of(LinkEnds link) {
  if (!is_in_service(link)) return nullptr;
  expiry_timer_.set_within(kTidyAfter);
  return &records_.try_emplace(link, keyring_.is_site(link.to)).first->second;
}

const LinkRecord* Health::find(LinkEnds link) const {
  const auto found = records_.find(link);
  return found == records_.end() ? nullptr : &found->second;
}

bool Health::has_record_into(NodeId node) const { return !links_into(records_, node).empty(); }

bool Health::has_record_at(NodeId node) const {
  return std::ranges::any_of(records_, [&](auto& entry) { return entry.first.from == node || entry.first.to == node; });
}

bool Health::is_failing(LinkEnds link) const {
  const LinkRecord* record = find(link);
  return record != nullptr && record->is_failing();
}

planner::Conditions Health::failing_both_ways() const {
  const network::Network& network = keyring_.network();
  planner::Conditions failing;
  for (const auto& [link, record] : records_) {
    if (!record.is_failing()) continue;
    for (const auto id : {network.find_link(link.from, link.to), network.find_link(link.to, link.from)}) {
      if (id) failing.closed_links.insert(*id);
    }
  }
  return failing;
}

size_t Health::failing_neighbours(NodeId node) const {
  return std::ranges::count_if(keyring_.network().neighbours(node), [&](NodeId other) {
    return is_failing({node, other}) || is_failing({other, node});
  });
}

bool Health::is_late_at_worst(NodeId relay) const {
  const Instant now = runtime_.now();
  bool has_been_late = is_congested();
  for (const auto& [link, record] : records_) {
    if (link.from != relay && link.to != relay) continue;
    if (record.state(now) == LinkState::kClosed && !record.is_newly_silent(now)) return false;
    has_been_late = has_been_late || record.has_been_late(now);
  }
  return has_been_late && !draining_.contains(relay);
}

bool Health::is_new_outage(LinkEnds link) const {
  const auto is_another = [&](const auto& entry) {
    return entry.first != link && entry.second.unacknowledged_tests() > 0;
  };
  return find(link)->unacknowledged_tests() == 1 &&
         (keyring_.is_site(link.to) || std::ranges::none_of(links_into(records_, link.to), is_another));
}

bool Health::fail(LinkEnds link, LinkFault fault, Instant sent, wire::NextLink seen) {
  LinkRecord* record = record_of(link);
  if (record == nullptr) return false;
  const bool repeats = record->fails_tests() && record->fault() == fault && sent >= record->failing_since();
  if (!record->on_failure(fault, seen, sent, runtime_.now())) return false;
  // A bank that acknowledges on this link, and has answered the same question by another, is not the one at fault.
  const auto bank = banks_.find(link.to);
  if (fault == LinkFault::kSilent && seen == wire::NextLink::kUp && bank != banks_.end() &&
      bank->second.asked >= sent - 1ms && !is_congested())
    record->close(runtime_.now());
  pulse_.set_running(true);
  suspects_.on_failure(*keyring_.map(), records_, most_bad_, runtime_.now());
  repeats ? on_evidence() : on_change();
  return true;
}

void Health::answered(LinkEnds link, Instant sent, bool lagged_beyond) {
  const auto found = records_.find(link);
  if (found == records_.end()) return;
  if (found->second.is_failing()) expiry_timer_.set_within(kTidyAfter);
  const bool was_broken = found->second.is_broken();
  const bool has_changed = found->second.on_answer(sent, runtime_.now());
  const bool was_blameless = lagged_beyond && found->second.unacknowledged_tests() == 0;
  if ((was_blameless && found->second.withdraw_silence()) || has_changed) return on_change();
  if (was_broken && !found->second.is_broken()) on_evidence();
}

bool Health::is_behind(NodeId bank) const {
  const size_t late = std::ranges::count_if(links_into(records_, bank), [now = runtime_.now()](const auto& entry) {
    return entry.second.has_been_late(now);
  });
  return 2 * late > keyring_.network().links_to(bank).size();
}

const Congestion& Health::congestion_to(NodeId peer) const {
  return lag() > 0s && !is_behind(peer) ? relays_congestion_ : congestion_;
}

void Health::decoded_in_time() {
  congestion_.on_prompt_generation();
  relays_congestion_.on_prompt_generation();
}

void Health::overdue(NodeId peer, Duration late_by) {
  congestion_.on_overdue_generation(late_by, runtime_.now());
  if (!is_behind(peer)) relays_congestion_.on_overdue_generation(late_by, runtime_.now());
}

void Health::decoded_late(NodeId peer, Duration late_by) {
  congestion_.on_late_generation(late_by, runtime_.now());
  if (!is_behind(peer)) relays_congestion_.on_late_generation(late_by, runtime_.now());
  if (late_by <= kLongestQueue) return;
  bool has_withdrawn = false;
  for (auto& [link, record] : records_) has_withdrawn = record.on_progress() || has_withdrawn;
  if (has_withdrawn) on_evidence();
}

void Health::pass(LinkEnds link, Instant sent) {
  if (find(link) != nullptr && record_of(link)->on_pass(sent, runtime_.now())) on_change();
}

void Health::crossed(NodeId relay, Instant sent) {
  crossed_[relay] = std::max(crossed_[relay], sent);
  if (digest_.stale) return;
  const auto names_it = [&](const SharedFates::Guess& guess) {
    return std::ranges::binary_search(guess.relays, relay);
  };
  if (conditions().closed_relays.contains(relay) || std::ranges::any_of(guesses(), names_it)) on_change();
}

void Health::slow(LinkEnds link, bool overflows) {
  // When more than z relays are about as slow, another plan would only be dearer.
  if (!overflows && (is_congested() || unexplained_lags().beyond_z > lag(link) / 3)) return;
  if (LinkRecord* record = record_of(link); record != nullptr && record->on_slowness(overflows, runtime_.now()))
    on_change();
}

Duration Health::lag(LinkEnds link) const {
  const LinkRecord* record = find(link);
  return record != nullptr ? record->lag(runtime_.now()) : Duration{};
}

std::vector<LinkEnds> Health::lagging_links() const {
  std::vector<LinkEnds> links;
  const Instant now = runtime_.now();
  for (const auto& [link, record] : records_) {
    if (record.lag(now) > 0s) links.push_back(link);
  }
  return links;
}

Congestion::Lags Health::unexplained_lags(bool counts_banks) const {
  std::vector<std::pair<Duration, LinkEnds>> late;
  const Instant now = runtime_.now();
  for (const auto& [link, record] : records_) {
    if (const Duration by = record.lag(now); by > 0s) late.emplace_back(by, link);
  }
  std::optional<NodeId> to;
  bool is_left_out = false;
  std::erase_if(late, [&](const auto& entry) {
    if (std::exchange(to, entry.second.to) != entry.second.to)
      is_left_out = !counts_banks && keyring_.is_site(*to) && is_behind(*to);
    return is_left_out;
  });
  std::ranges::sort(late, std::greater());
  // In an overload hundreds of links are late, and z relays explain only the first few.
  std::vector<LinkId> latest_first;
  size_t explained = 0;
  while (explained == latest_first.size() && explained < late.size()) {
    for (const auto& [by, link] : std::span(late).first(std::min(2 * explained + 8, late.size())).subspan(explained))
      latest_first.push_back(*keyring_.network().find_link(link.from, link.to));
    explained = planner::links_within_z(keyring_.network(), unit_of_, latest_first, most_bad_);
  }
  if (explained == late.size()) return {};
  const Duration most = late[explained].first;
  // Either end of a link can make it late, so only links that share no relay need a culprit each.
  std::set<NodeId> blamed;
  std::vector<Duration> lags;
  for (const auto& [by, link] : late) {
    if (lags.size() > 2 * size_t{most_bad_}) break;
    if (blamed.contains(link.from) || blamed.contains(link.to)) continue;
    lags.push_back(std::min(by, most));
    for (const NodeId end : {link.from, link.to}) {
      if (!keyring_.is_site(end)) blamed.insert(end);
    }
  }
  lags.resize(2 * most_bad_ + 1);
  return {lags[most_bad_], lags.back()};
}

void Health::answered_late(LinkEnds link, Duration lag) {
  if (LinkRecord* record = record_of(link); record != nullptr && record->on_late_answer(lag, runtime_.now()))
    on_change();
  congestion_.on_late_answer(unexplained_lags(), runtime_.now());
  relays_congestion_.on_late_answer(unexplained_lags(false), runtime_.now());
}

void Health::backed_up(LinkEnds link) {
  if (LinkRecord* record = record_of(link)) record->on_backlog(runtime_.now());
}

void Health::catching_up(LinkEnds link) {
  if (LinkRecord* record = record_of(link); record != nullptr && record->on_catching_up(runtime_.now())) on_evidence();
}

void Health::on_report(NodeId reporter, NodeId neighbour, bool is_down) {
  for (const LinkEnds link : {LinkEnds{reporter, neighbour}, LinkEnds{neighbour, reporter}}) {
    // Its plans start here, and end at a peer.
    const bool is_ours =
        (!keyring_.is_site(link.from) || link.from == keyring_.self()) &&
        (!keyring_.is_site(link.to) || keyring_.network().find_session(keyring_.self(), link.to) != nullptr);
    if (LinkRecord* record = is_ours ? record_of(link) : nullptr)
      record->on_report(link.from == reporter, is_down, runtime_.now());
  }
  on_change();
}

void Health::on_draining(NodeId relay, bool is_draining) {
  is_draining ? void(draining_.insert(relay)) : void(draining_.erase(relay));
  on_change();
}

bool Health::has_been_absent(NodeId bank, Instant since) const {
  const auto found = banks_.find(bank);
  return found == banks_.end() || found->second.returned > since ||
         runtime_.now() - found->second.heard >= kLastingSilence;
}

Instant Health::last_heard(NodeId bank) const {
  const auto found = banks_.find(bank);
  return found == banks_.end() ? Instant::min() : found->second.heard;
}

Instant Health::last_alive(NodeId bank) const {
  const auto found = banks_.find(bank);
  return found == banks_.end() ? Instant::min() : found->second.asked;
}

void Health::heard_from(NodeId bank, Instant asked) {
  if (has_been_absent(bank, runtime_.now())) banks_[bank].returned = runtime_.now();
  banks_[bank].heard = runtime_.now();
  banks_[bank].asked = std::max(banks_[bank].asked, asked);
  bool has_closed = false;
  for (auto& [link, record] : links_into(records_, bank))
    has_closed = record.on_bank_heard(asked, runtime_.now()) || has_closed;
  if (has_closed) on_change();
}

void Health::excuse_links_to(NodeId bank) {
  const auto links = links_into(records_, bank);
  for (auto& [link, record] : links) record.excuse(runtime_.now());
  if (!links.empty()) on_change();
}

std::vector<NodeId> Health::witnesses_of_absence(NodeId bank, Instant since) const {
  std::vector<NodeId> relays;
  for (const auto& [link, record] : links_into(records_, bank)) {
    if (record.is_seen_out(since)) relays.push_back(link.from);
  }
  return relays;
}

bool Health::wants_to_hear_from(NodeId bank) const {
  return std::ranges::any_of(links_into(records_, bank), [&](const auto& entry) {
    return entry.second.state(runtime_.now()) == LinkState::kSuspect;
  });
}

bool Health::wants_answer_from(NodeId bank) const {
  return std::ranges::any_of(links_into(records_, bank),
                             [](const auto& entry) { return entry.second.may_have_lost_its_bank(); });
}

std::vector<NodeId> Health::banks_to_hear_from() const {
  std::vector<NodeId> banks;
  const Instant now = runtime_.now();
  for (const auto& [link, record] : records_) {
    if (keyring_.is_site(link.to) && record.state(now) == LinkState::kSuspect) banks.push_back(link.to);
  }
  return banks;
}

Findings Health::breaks(Instant answered_since) const {
  Findings findings;
  for (const auto& [link, record] : records_) {
    if (record.is_broken() || record.broke() >= answered_since)
      findings.emplace_hint(findings.end(), link, record.broke());
  }
  return findings;
}

Findings Health::tested() const {
  Findings findings = breaks();
  const Instant now = runtime_.now();
  std::erase_if(findings, [&](auto& entry) { return find(entry.first)->state(now) != LinkState::kClosed; });
  return findings;
}

std::map<LinkEnds, Proof> Health::proved() const {
  std::map<LinkEnds, Proof> proofs;
  for (const auto& [link, failed] : tested()) {
    std::optional<Proof> proof = find(link)->proved();
    if (!proof) continue;
    // Its own link may be down only because it has not dialled since a pause.
    if (link.from == keyring_.self() && proof->until < awake_since())
      proof->until = std::min(proof->until, pulse_.paused_at());
    proofs[link] = *proof;
  }
  return proofs;
}

void Health::on_change() {
  digest_.stale = true;
  on_evidence();
}

void Health::on_evidence() {
  ++evidence_version_;
  changed_();
}

void Health::expire() {
  const Instant now = runtime_.now();
  boost::remove_erase_if(records_, [&](const auto& entry) { return entry.second.is_forgotten(now); });
  size_t in_doubt = 0;
  size_t grave = 0;
  bool any_fails = false;
  for (const auto& [link, record] : records_) {
    expiry_timer_.set_by(record.next_change(now));
    in_doubt += record.state(now) >= LinkState::kClosed ? 1 : 0;
    grave += record.state(now) >= LinkState::kClosed && record.is_grave(now) ? 1 : 0;
    any_fails = any_fails || record.is_failing();
  }
  pulse_.set_running(any_fails);
  if (!digest_.stale && (in_doubt != digest_.conditions.link_surcharges.size() || grave != digest_.grave_links))
    on_change();
}

const Health::Digest& Health::digest() const {
  if (!std::exchange(digest_.stale, false)) return digest_;
  const Instant now = runtime_.now();
  size_t grave_links = 0;
  std::vector<SharedFates::Guess> guesses = fates_.guesses(records_, crossed_, now);
  std::set<NodeId> fallen;
  for (const SharedFates::Guess& guess : guesses) {
    // An attacker on the move leaves one more than z.
    if (guess.failures > most_bad_ + 1) fallen.insert(guess.relays.begin(), guess.relays.end());
  }
  std::vector<bool> has_fallen(keyring_.network().nodes().size());
  for (const NodeId relay : fallen) has_fallen[index(relay)] = true;
  // A link of a carrier or a region that has failed says nothing against its other end.
  const auto weighs = [&](LinkEnds link, const LinkRecord& record) {
    return !has_fallen[index(link.from)] && !has_fallen[index(link.to)] && record.state(now) >= LinkState::kClosed;
  };
  const LinkFilter closes = [&](LinkEnds link, const LinkRecord& record) {
    return record.state(now) == LinkState::kClosed && weighs(link, record);
  };
  std::vector<size_t> troubles(has_fallen.size());
  for (const auto& [relay, others] : troubled_neighbours(*keyring_.map(), records_, weighs))
    troubles[index(relay)] = others.size();
  planner::Conditions conditions{culprits(*keyring_.map(), records_, closes, crossed_, most_bad_)};
  for (const auto& [link, record] : records_) {
    if (record.state(now) < LinkState::kClosed) continue;
    const LinkId id = *keyring_.network().find_link(link.from, link.to);
    if (record.state(now) == LinkState::kClosed) conditions.closed_links.insert(id);
    conditions.link_surcharges[id] = surcharge_of(record, now);
    grave_links += record.is_grave(now) ? 1 : 0;
    if (!weighs(link, record)) continue;
    // The end that has more trouble elsewhere costs more too.
    for (const auto& [end, other] : {std::pair(link.from, link.to), std::pair(link.to, link.from)}) {
      if (troubles[index(end)] == 0 || troubles[index(end)] < troubles[index(other)]) continue;
      double& surcharge = conditions.relay_surcharges[end];
      surcharge = record.is_grave(now) ? std::min(surcharge + kRelaySurcharge * record.strikes(), kMostRelaySurcharge)
                                       : std::max(surcharge, kMildRelaySurcharge);
    }
  }
  conditions.closed_relays.insert(draining_.begin(), draining_.end());
  conditions.closed_relays.merge(fallen);
  if (conditions != digest_.conditions) digest_ = {std::move(conditions), digest_.version + 1, false};
  digest_.grave_links = grave_links;
  digest_.guesses = std::move(guesses);
  return digest_;
}

HealthReport Health::report() const {
  const Instant now = runtime_.now();
  HealthReport report;
  for (const auto& [link, record] : records_) {
    if (record.state(now) == LinkState::kClosed)
      report.failing_links.push_back({link.from, link.to, record.fault(), now - record.failing_since()});
  }
  if (report.failing_links.empty()) return report;
  for (NodeId relay :
       suspects_.named(*keyring_.map(), records_, most_bad_, pulse_.awake_since(), is_congested(), now)) {
    Suspect& suspect = report.suspects.emplace_back(Suspect{relay});
    for (LinkEvidence link : report.failing_links) {
      if (link.from != relay && link.to != relay) continue;
      link.fault = records_.at({link.from, link.to}).gravest_fault();
      suspect.evidence.push_back(link);
    }
  }
  return report;
}

}  // namespace relaymesh::protocol
