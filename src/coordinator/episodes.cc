#include "coordinator/episodes.h"

#include <fmt/format.h>

#include <boost/json.hpp>
#include <set>
#include <span>

#include "ledger/days.h"

namespace relaymesh::coordinator {
namespace {

namespace json = boost::json;

/// One failure is noticed at all its nodes within this time. Liars take longer to find.
constexpr int64_t kNoticedTogether = 12;
constexpr int64_t kSuspectedTogether = 60;
/// A carrier or a region is named once one in so many of its relays have failed together, and at least two.
constexpr size_t kNotableShare = 3;
constexpr size_t kMostNamesInAnEpisode = 3;
constexpr size_t kMostEpisodes = 1000;
constexpr std::array<std::string_view, 2> kFamilyKinds{"carrier", "region"};

using Spells = std::vector<const Spell*>;

struct Episode : TimeSpan {
  std::string_view kind;
  std::string what;
  std::set<std::string> nodes;
  std::vector<const Wait*> waits;
};

std::string first_few(const std::vector<std::string>& items, std::string_view between) {
  const size_t shown = std::min(items.size(), kMostNamesInAnEpisode);
  return fmt::format("{}{}", fmt::join(items.begin(), items.begin() + static_cast<ptrdiff_t>(shown), between),
                     shown < items.size() ? fmt::format(" and {} more", items.size() - shown) : "");
}

void widen(TimeSpan& span, const TimeSpan& other) {
  span = {std::min(span.start, other.start), std::max(span.end, other.end), span.has_ended && other.has_ended};
}

std::string length_text(int64_t seconds) {
  if (seconds < 120) return fmt::format("{} s", seconds);
  return seconds < 7200 ? fmt::format("{} min", seconds / 60)
                        : fmt::format("{} h {} min", seconds / 3600, seconds / 60 % 60);
}

/// The most spells that were under way at one moment.
Spells at_worst(const Spells& spells) {
  std::set<int64_t> moments;
  for (const Spell* spell : spells) moments.insert(spell->start);
  Spells most;
  for (const int64_t moment : moments) {
    Spells under_way = spells;
    std::erase_if(under_way, [&](const Spell* spell) {
      return moment < spell->start || (moment > spell->start && moment >= spell->end + (spell->has_ended ? 0 : 1));
    });
    if (under_way.size() > most.size()) most = std::move(under_way);
  }
  return most;
}

/// It lasts from the first failure to the last return, so it says if they were all out for much less.
Episode episode_of(std::string_view kind, std::string what, const Spells& spells) {
  Episode episode{*spells.front(), kind, std::move(what)};
  for (const Spell* spell : spells) {
    widen(episode, *spell);
    episode.nodes.insert(spell->name);
  }
  const int64_t together = std::ranges::min(spells, {}, &Spell::end)->end - spells.back()->start;
  if (episode.end - episode.start - together > std::min(together, kNoticedTogether))
    episode.what += fmt::format(" (together for {})", length_text(together));
  return episode;
}

/// The largest failure of one carrier or region, or else the most spells at one moment. It takes them out.
Episode take_episode(Spells& spells) {
  std::map<std::pair<size_t, Spell::Family>, Spells> families;
  for (const Spell* spell : spells) {
    for (size_t kind = 0; kind < kFamilyKinds.size(); ++kind) {
      if (!spell->families.at(kind).first.empty()) families[{kind, spell->families.at(kind)}].push_back(spell);
    }
  }
  const Spell& first = *spells.front();
  std::string_view kind = first.kind;
  std::string what;
  Spells taken;
  for (const auto& [family, all] : families) {
    const Spells members = at_worst(all);
    const auto& [name, relays] = family.second;
    if (members.size() <= std::max<size_t>(taken.size(), 1) || kNotableShare * members.size() < relays) continue;
    taken = members;
    kind = kFamilyKinds.at(family.first);
    what = fmt::format("{} {}: {} of {} relays {}", kind, name, members.size(), relays, first.state);
  }
  if (taken.empty()) {
    taken = at_worst(spells);
    std::set<std::string> names;
    for (const Spell* spell : taken) names.insert(spell->name);
    what = fmt::format("{}: {}", first.state == "silent" ? "not reporting" : first.state,
                       first_few({names.begin(), names.end()}, ", "));
  }
  std::erase_if(spells, [&](const Spell* spell) { return std::ranges::count(taken, spell) > 0; });
  return episode_of(kind, std::move(what), taken);
}

/// The spells are all of one kind and in one state, and in the order of their starts.
void add_burst(std::vector<Episode>& episodes, Spells spells) {
  while (!spells.empty()) episodes.push_back(take_episode(spells));
}

std::vector<Episode> group_failures(const Past& past) {
  std::vector<Episode> episodes;
  std::map<std::pair<std::string, std::string>, Spells> bursts;
  for (const Spell& spell : past.spells) {
    Spells& burst = bursts[{spell.kind, spell.state}];
    const int64_t together = spell.state == "suspect" ? kSuspectedTogether : kNoticedTogether;
    if (!burst.empty() && spell.start - burst.front()->start > 2 * together)
      add_burst(episodes, std::exchange(burst, {}));
    if (!burst.empty() && spell.start - burst.back()->start > together) add_burst(episodes, std::exchange(burst, {}));
    burst.push_back(&spell);
  }
  for (auto& [kind, burst] : bursts) add_burst(episodes, std::move(burst));
  return episodes;
}

/// Each wait goes with the largest failure that began with it, or else with the latest that was under way.
void add_waits(std::vector<Episode>& episodes, const Past& past) {
  std::ranges::stable_sort(episodes, {}, &Episode::start);
  std::vector<Episode> unexplained;
  std::vector<Episode*> under_way;
  auto next = episodes.begin();
  for (const Wait& wait : past.waits) {
    for (; next != episodes.end() && next->start <= wait.start + kNoticedTogether; ++next) under_way.push_back(&*next);
    std::erase_if(under_way, [&](const Episode* episode) { return episode->end + kNoticedTogether < wait.start; });
    const auto fit = [&](const Episode* episode) {
      const bool overlaps = episode->start <= wait.end && wait.start <= episode->end;
      const bool began_with_it = wait.start - episode->start <= kNoticedTogether;
      return std::tuple(overlaps, began_with_it ? episode->nodes.size() : 0, episode->start);
    };
    if (!under_way.empty()) {
      std::ranges::max(under_way, {}, fit)->waits.push_back(&wait);
      continue;
    }
    if (unexplained.empty() || unexplained.back().end + kNoticedTogether < wait.start)
      unexplained.push_back({wait, "waits", "no node was seen to fail"});
    widen(unexplained.back(), wait);
    unexplained.back().waits.push_back(&wait);
  }
  episodes.insert(episodes.end(), unexplained.begin(), unexplained.end());
}

/// A wait counts at both its banks. Those whose sessions waited longest in all come first.
std::string describe_waits(json::object& row, const Past& past, const Episode& episode) {
  struct Sufferer {
    std::set<std::pair<uint32_t, uint32_t>> sessions;
    int64_t session_seconds = 0;
    int64_t seconds = 0;
    int64_t counted_until = 0;
  };
  std::map<std::string_view, Sufferer> by_name;
  for (const Wait* wait : episode.waits) {
    for (const uint32_t end : {wait->from, wait->to}) {
      Sufferer& bank = by_name[past.banks[end]];
      bank.sessions.emplace(wait->from, wait->to);
      bank.session_seconds += wait->end - wait->start;
      bank.seconds += std::max<int64_t>(wait->end - std::max(wait->start, bank.counted_until), 0);
      bank.counted_until = std::max(bank.counted_until, wait->end);
    }
  }
  std::vector<std::pair<std::string_view, Sufferer>> banks(by_name.begin(), by_name.end());
  std::ranges::stable_sort(banks, std::greater(), [](const auto& bank) { return bank.second.session_seconds; });
  json::array& rows = row["waited"].emplace_array();
  std::vector<std::string> words;
  for (const auto& [name, bank] : banks) {
    const size_t sessions = bank.sessions.size();
    rows.push_back({{"bank", name}, {"sessions", sessions}, {"seconds", bank.seconds}});
    words.push_back(
        fmt::format("{} ({} session{}, {})", name, sessions, sessions == 1 ? "" : "s", length_text(bank.seconds)));
  }
  return banks.empty() ? "No bank was seen to wait." : fmt::format("Waited: {}.", first_few(words, ", "));
}

std::string describe_cost(json::object& row, const Past& past, const Episode& episode) {
  const auto total_at = [&](int64_t time) {
    const auto after = past.spent.upper_bound(time);
    return after == past.spent.begin() ? Past::Spending() : std::prev(after)->second;
  };
  const double billed = static_cast<double>(total_at(episode.end).first - total_at(episode.start).first) / 1e6;
  const double optimum = static_cast<double>(total_at(episode.end).second - total_at(episode.start).second) / 1e6;
  row["billed_dollars"] = billed;
  row["optimum_dollars"] = optimum;
  if (optimum == 0) return "";
  return fmt::format(" The mesh billed ${1:.{0}f}, against an optimum of ${2:.{0}f}.", optimum < 1 ? 6 : 2, billed,
                     optimum);
}

std::string time_text(int64_t time) { return node::to_text(WallTime(std::chrono::seconds(time))); }

}  // namespace

std::string episodes_json(const Past& past, TimeSpan period) {
  std::vector<Episode> episodes = group_failures(past);
  add_waits(episodes, past);
  for (const auto& [time, version] : past.new_maps)
    episodes.push_back({{time, time}, "map", fmt::format("map version {}", version)});
  for (const TimeSpan& gap : past.gaps) {
    const TimeSpan within{std::max(gap.start, period.start), std::min(gap.end, period.end)};
    if (within.start < within.end) episodes.push_back({within, "gap", "gap: the coordinator has no record"});
  }
  std::erase_if(episodes, [&](const Episode& one) { return one.end < period.start || one.start > period.end; });
  std::ranges::stable_sort(episodes, {}, &Episode::start);
  const size_t left_out = episodes.size() - std::min(episodes.size(), kMostEpisodes);
  json::array rows;
  for (const Episode& episode : std::span(episodes).subspan(left_out)) {
    json::object row{{"kind", episode.kind},
                     {"start", time_text(episode.start)},
                     {"end", time_text(episode.end)},
                     {"has_ended", episode.has_ended},
                     {"length", (episode.has_ended ? "" : "over ") + length_text(episode.end - episode.start)},
                     {"what", episode.what}};
    if (episode.kind != "map" && episode.kind != "gap") {
      row["nodes"] = json::value_from(episode.nodes);
      const std::string waits = describe_waits(row, past, episode);
      const std::string cost = describe_cost(row, past, episode);
      row["effect"] = waits + cost;
    }
    rows.push_back(std::move(row));
  }
  return json::serialize(json::object{{"from", time_text(period.start)},
                                      {"to", time_text(period.end)},
                                      {"earlier_episodes", left_out},
                                      {"episodes", std::move(rows)}});
}

}  // namespace relaymesh::coordinator
