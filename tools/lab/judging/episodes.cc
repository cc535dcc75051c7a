#include "lab/judging/episodes.h"

#include <fmt/format.h>

#include <algorithm>

#include "lab/judging/notes.h"
#include "lab/judging/truth.h"

namespace relaymesh::lab {
namespace {

constexpr size_t kEpisodesOfEachKind = 10;

void add_holds(Episode& episode, const Notes<Hold>& holds) {
  const double until_ms = episode.from_ms + episode.ms;
  const auto held_ms =
      divide_time(holds.in_force(episode.session, episode.from_ms, until_ms), episode.from_ms, until_ms);
  episode.held_by_ms.assign(held_ms.begin(), held_ms.end());
  std::ranges::stable_sort(episode.held_by_ms, std::greater(), &std::pair<std::string, double>::second);
}

std::string place_of(const network::Network& network, const Spell& spell) {
  if (!spell.on_link) return network.node(static_cast<NodeId>(spell.place)).name;
  const network::Link& link = network.link(static_cast<LinkId>(spell.place));
  return fmt::format("{}>{}", network.node(link.from).name, network.node(link.to).name);
}

void add_faults(Episode& episode, const network::Network& network, const Notes<SessionView>& all_views,
                const Spells& spells) {
  const auto views = all_views.in_force(episode.session, episode.from_ms, episode.from_ms + episode.ms);
  for (size_t i = 1; i < views.size(); ++i) episode.plan_changes += views[i]->plan != views[i - 1]->plan ? 1 : 0;
  spells.any_during(episode.from_ms - kGraceMs, episode.from_ms + episode.ms, [&](const Spell& spell) {
    const auto is_touched = [&](const SessionView* view) { return touches(network, spell, view->plan); };
    if (episode.plan != nullptr ? touches(network, spell, *episode.plan) : std::ranges::any_of(views, is_touched))
      episode.faults.push_back(fmt::format("{} {} at {:.0f}", spell.name, place_of(network, spell), spell.from_ms));
    return false;
  });
}

}  // namespace

bool WorstEpisodes::would_keep(SessionIndex session, double ms) const {
  const auto kept = by_session_.find(session);
  return kept == by_session_.end() || ms > kept->second.ms;
}

void WorstEpisodes::offer(Episode episode) {
  if (const SessionIndex session = episode.session; would_keep(session, episode.ms))
    by_session_[session] = std::move(episode);
}

std::vector<Episode> WorstEpisodes::explain(const network::Network& network, const Record& record,
                                            const Spells& spells) const {
  std::vector<Episode> worst;
  worst.reserve(by_session_.size());
  for (const auto& [session, episode] : by_session_) worst.push_back(episode);
  std::ranges::stable_sort(worst, std::greater(), &Episode::ms);
  worst.resize(std::min(worst.size(), kEpisodesOfEachKind));
  const Notes holds(network, record.seen.holds);
  const Notes views(network, record.seen.views);
  for (Episode& episode : worst) {
    const network::Session& session = network.sessions()[episode.session];
    episode.sender = network.node(session.from).name;
    episode.receiver = network.node(session.to).name;
    add_holds(episode, holds);
    add_faults(episode, network, views, spells);
  }
  return worst;
}

std::string describe(const Episode& episode) {
  constexpr size_t kFaultsNamed = 3;
  std::string text =
      fmt::format("{}>{} for {:.0f} ms from {:.0f}", episode.sender, episode.receiver, episode.ms, episode.from_ms);
  if (!episode.what.empty()) text += ", " + episode.what;
  std::string_view joint = "; held by";
  for (const auto& [by, ms] : episode.held_by_ms)
    text += fmt::format("{} {} {:.0f}", std::exchange(joint, ","), by, ms);
  if (episode.plan_changes > 0) text += fmt::format("; {} new plans", episode.plan_changes);
  if (episode.faults.empty()) return text;
  const auto named = std::span(episode.faults).first(std::min(episode.faults.size(), kFaultsNamed));
  return text + fmt::format("; {} faults: {}", episode.faults.size(), fmt::join(named, ", "));
}

}  // namespace relaymesh::lab
