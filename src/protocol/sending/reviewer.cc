#include "protocol/sending/reviewer.h"

namespace relaymesh::protocol {
namespace {

/// An idle session's state may lag this far. Its plans never do, since it reviews them before it sends.
constexpr Duration kIdleReviewDelay = 150ms;
/// How soon the tester hears what a review found that had to wait for its turn.
constexpr Duration kLateReviewDelay = 30ms;
/// A carrier that goes dark brings thousands of reports, and to take in each costs time for every link in doubt. So
/// beyond a few such links, reports are delayed and taken in together.
constexpr size_t kFewDoubts = 64;
constexpr Duration kWaitForEachDoubt = 40us;

}  // namespace

Reviewer::Reviewer(Services& services, Lookout& lookout, const Senders& senders)
    : services_(services),
      context_(services.exchange.context),
      lookout_(lookout),
      senders_(senders),
      busy_timer_(context_.runtime, [this] { take_in_health(); }),
      idle_timer_(context_.runtime, [this] { review_due(false); }),
      leisure_timer_(context_.runtime, [this] {
        due_.merge(std::exchange(at_leisure_, {}));
        review_due(false);
      }) {}

void Reviewer::on_health_changed() {
  if (!busy_timer_.armed()) learned_ = context_.now();
  busy_timer_.set_within(0ms);
}

void Reviewer::review(std::span<const NodeId> peers) {
  due_.insert(peers.begin(), peers.end());
  review_due(false);
}

bool Reviewer::may_be_brief(LinkEnds link) const {
  const LinkRecord* record = services_.health.find(link);
  return record != nullptr && record->fails_tests() && !record->is_reported() && !record->is_seen_out();
}

void Reviewer::concern(NodeId peer, bool can_wait) {
  const auto found = senders_.find(peer);
  const Duration leisure = can_wait && found != senders_.end() ? found->second->leisure() : Duration{};
  (leisure > 0s ? at_leisure_ : due_).insert(peer);
  if (leisure > 0s) leisure_timer_.set_within(leisure);
}

void Reviewer::take_in_health() {
  if (const Instant due = std::max(services_.planning.free_at(), rests_until_); context_.now() < due)
    return busy_timer_.set(due);
  services_.outlook.refresh();
  const planner::Conditions& doubts = services_.outlook.doubts();
  const auto many = static_cast<int>(std::max(doubts.link_surcharges.size(), kFewDoubts) - kFewDoubts);
  rests_until_ = context_.now() + many * kWaitForEachDoubt;
  const network::Network& network = context_.network();
  const auto is_brief = [&](LinkId id) { return may_be_brief({network.link(id).from, network.link(id).to}); };
  for (const NodeId relay : doubts.closed_relays) {
    if (closed_.closed_relays.contains(relay)) continue;
    const bool can_wait = std::ranges::any_of(network.links_to(relay), is_brief) ||
                          std::ranges::any_of(network.links_from(relay), is_brief);
    for (const NodeId peer : services_.concerns.crossing(relay)) concern(peer, can_wait);
  }
  for (const LinkId id : doubts.closed_links) {
    if (closed_.closed_links.contains(id)) continue;
    for (const NodeId peer : services_.concerns.crossing({network.link(id).from, network.link(id).to}))
      concern(peer, is_brief(id));
  }
  closed_.closed_relays = doubts.closed_relays;
  closed_.closed_links = doubts.closed_links;
  for (const NodeId bank : services_.health.banks_to_hear_from()) due_.insert(bank);
  idle_timer_.set_within(kIdleReviewDelay);
  review_due(true);
}

void Reviewer::review_due(bool only_busy) {
  due_.insert(services_.concerns.unsettled.begin(), services_.concerns.unsettled.end());
  for (const NodeId peer : only_busy ? due_ : std::exchange(due_, {})) {
    const auto found = senders_.find(peer);
    if (found != senders_.end() && (!only_busy || found->second->is_busy()))
      found->second->review(only_busy ? learned_ : context_.now());
  }
  tell_tester();
}

void Reviewer::tell_tester() {
  Lookout::Wanted wanted;
  bool is_urgent = false;
  for (const NodeId peer : std::exchange(services_.concerns.unsettled, {})) {
    const auto found = senders_.find(peer);
    if (found == senders_.end() || found->second->is_settled()) continue;
    services_.concerns.unsettled.insert(peer);
    if (found->second->awaits_its_turn()) idle_timer_.set_within(kLateReviewDelay);
    const CutAssessment& standing = found->second->standing();
    const auto ends_of = [&](LinkId id) {
      return LinkEnds{context_.network().link(id).from, context_.network().link(id).to};
    };
    const bool is_at_leisure = found->second->leisure() > 0s;
    const auto can_wait = [&](LinkId id) { return is_at_leisure && ends_of(id).to == peer; };
    const bool is_refused = standing.refuses(services_.health, context_.now());
    const auto want = [&](LinkId id, bool is_in_reach) {
      const Tester::Want own{peer, is_in_reach, is_refused};
      if (!can_wait(id)) wanted.try_emplace(ends_of(id), own).first->second.merge(own);
    };
    for (const LinkId id : standing.to_restore.closed_links) want(id, false);
    for (const LinkId id : standing.to_test) want(id, true);
    is_urgent = is_urgent || standing.exceeded_since;
  }
  lookout_.set_wanted(std::move(wanted), is_urgent);
}

}  // namespace relaymesh::protocol
