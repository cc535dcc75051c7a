#include "lab/judging/journey.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

namespace relaymesh::lab {

std::vector<Journey> Journey::all_in(const network::Network& network, const Record& record) {
  std::vector<Journey> journeys;
  std::map<uint64_t, size_t> by_sample;
  for (const Launch& launch : record.seen.launches) {
    if (by_sample.emplace(launch.sample, journeys.size()).second) journeys.push_back({network, record, launch});
  }
  const auto sort_out = [&](const auto& notes, auto take) {
    for (const auto& note : notes) {
      const auto found = by_sample.find(note.sample);
      if (found == by_sample.end()) continue;
      if (std::vector<Leg>& legs = journeys[found->second].legs_; note.edge < legs.size()) take(legs[note.edge], note);
    }
  };
  sort_out(record.seen.crossings, [](Leg& leg, const Crossing& crossing) {
    leg.symbols += crossing.symbols;
    leg.arrived_ms = std::max(leg.arrived_ms, std::optional(crossing.at_ms));
  });
  sort_out(record.seen.sightings, [](Leg& leg, const Sighting& sighting) {
    if (sighting.where == Whereabouts::kWritten) leg.written_ms = sighting.at_ms;
    leg.last_sighting = sighting;
  });
  sort_out(record.seen.seizures, [](Leg& leg, const Seizure&) { leg.seized = true; });
  sort_out(record.seen.strandings, [](Leg& leg, const Stranding& note) { leg.stranded_ms.push_back(note.at_ms); });
  for (Journey& journey : journeys) {
    // A top-up completes a link's share, and cannot make up for another's.
    for (size_t edge = 0; edge < journey.legs_.size(); ++edge) {
      if (!journey.is_short(edge)) journey.legs_[edge].symbols = journey.plan().edges[edge].symbols;
    }
  }
  return journeys;
}

std::optional<double> Journey::reached_ms(size_t vertex) const {
  if (vertex == 0) return launch_->at_ms;
  std::optional<double> last_ms;
  for (size_t edge = 0; edge < legs_.size(); ++edge) {
    if (plan().edges[edge].to == vertex) last_ms = std::max(last_ms, legs_[edge].arrived_ms);
  }
  return last_ms > kUntimed ? last_ms : std::nullopt;
}

std::optional<double> Journey::last_seen_ms(size_t edge) const {
  const std::optional<Sighting>& sighting = legs_[edge].last_sighting;
  return std::max(reached_ms(plan().edges[edge].from), sighting ? std::optional(sighting->at_ms) : std::nullopt);
}

std::optional<double> Journey::delay_ms() const {
  const std::optional<double> last_ms = reached_ms(plan().vertices.size() - 1);
  return last_ms ? std::optional(*last_ms - launch_->at_ms) : std::nullopt;
}

std::string Journey::name_of(size_t edge) const {
  return fmt::format("{}>{}", network_->node(from(edge)).name, network_->node(to(edge)).name);
}

bool Journey::has_short_input(size_t vertex) const {
  for (size_t edge = 0; edge < legs_.size(); ++edge) {
    if (plan().edges[edge].to == vertex && is_short(edge)) return true;
  }
  return false;
}

std::string Journey::describe_losses() const {
  std::vector<std::string> short_links;
  std::string causes;
  for (size_t vertex = 0; vertex + 1 < plan().vertices.size(); ++vertex) {
    for (size_t edge = 0; edge < legs_.size(); ++edge) {
      if (plan().edges[edge].from != vertex || !is_short(edge)) continue;
      short_links.push_back(fmt::format("{} {} of {}", name_of(edge), legs_[edge].symbols, plan().edges[edge].symbols));
      if (!has_short_input(vertex) || legs_[edge].symbols == 0) causes += describe_loss(edge);
    }
  }
  if (short_links.empty()) return "Every link carried what was planned";
  return fmt::format("Short links: {}{}", fmt::join(short_links, ", "), causes);
}

std::string Journey::describe_loss(size_t edge) const {
  const Leg& leg = legs_[edge];
  const std::optional<double> had_ms = reached_ms(plan().edges[edge].from);
  if (!had_ms) return {};
  std::string fate = "were not seen again";
  if (leg.seized) {
    fate = "fell to an attacker";
  } else if (!leg.stranded_ms.empty()) {
    fate = fmt::format("were waiting when the link closed at {:.0f} ms", leg.stranded_ms.back());
  } else if (leg.last_sighting) {
    const double at_ms = leg.last_sighting->at_ms;
    if (leg.last_sighting->where == Whereabouts::kDropped) {
      fate = fmt::format("were gone by {:.0f} ms, unsent{}", at_ms, describe_drops(edge, true, *had_ms, at_ms));
    } else if (leg.last_sighting->where == Whereabouts::kQueued) {
      fate = fmt::format("were last seen in its queue at {:.0f} ms", at_ms);
    } else {
      fate = fmt::format("were last seen on the link at {:.0f} ms{}", at_ms,
                         describe_drops(edge, false, at_ms, at_ms + kGraceMs));
    }
  }
  return fmt::format(". Those for {} were ready at {:.0f} ms, and {}", name_of(edge), *had_ms, fate);
}

std::string Journey::describe_drops(size_t edge, bool unsent, double from_ms, double until_ms) const {
  const NodeId node = unsent ? from(edge) : to(edge);
  std::set<std::string_view> reasons;
  for (const Drops& drops : record_->seen.drops) {
    if (unsent != (drops.reason == "shed" || drops.reason == "link_down")) continue;
    if (drops.node == node && drops.from_ms <= until_ms && drops.until_ms >= from_ms) reasons.insert(drops.reason);
  }
  if (reasons.empty()) return {};
  return fmt::format(", while {} dropped frames as {}", network_->node(node).name, fmt::join(reasons, " and "));
}

std::string Journey::describe_slowest_leg() const {
  double longest_ms = -kNever;
  std::string text;
  for (size_t edge = 0; edge < legs_.size(); ++edge) {
    const Leg& leg = legs_[edge];
    const std::optional<double> had_ms = reached_ms(plan().edges[edge].from);
    if (!had_ms || !leg.arrived_ms || *leg.arrived_ms - *had_ms <= longest_ms) continue;
    longest_ms = *leg.arrived_ms - *had_ms;
    const double written_ms = std::max(*had_ms, leg.written_ms.value_or(*had_ms));
    text = fmt::format("{:.0f} ms in the queue for {} and {:.0f} ms on that link", written_ms - *had_ms, name_of(edge),
                       *leg.arrived_ms - written_ms);
  }
  return text;
}

}  // namespace relaymesh::lab
