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
/// Senders whose traffic meets an outage blame some sound links too, in its first moments.
constexpr int64_t kMisjudgedWithin = 4;
/// One in so many of a carrier's or a region's relays is a large part of it.
constexpr size_t kNotableShare = 3;
constexpr size_t kMostNamesInAnEpisode = 3;
constexpr size_t kMostEpisodes = 1000;
constexpr std::array<std::string_view, 2> kFamilyKinds{"carrier", "region"};

using Spells = std::vector<const Spell*>;
/// A place in `kFamilyKinds`, and the carrier's or region's name.
using Family = std::pair<size_t, std::string_view>;

struct Share {
  const Wait* wait = nullptr;
  /// Or else only the part that fell within the episode.
  bool is_whole = true;
};

struct Episode : TimeSpan {
  std::string_view kind;
  std::string what;
  std::set<std::string> nodes;
  std::vector<Share> waits;
  std::optional<Family> family;
  bool is_accusation = false;
  std::set<std::string> related;  ///< Relays and links whose failures it explains, beside those that `what` counts.
};

/// Whether it rests on what banks found in their traffic. That comes late, and lingers.
bool is_accusation(const Spell& spell) { return spell.state == "suspect" || spell.state == "failing"; }

std::set<Family> families_of(const Spell& spell) {
  std::set<Family> families;
  for (const Spell::End& end : spell.ends) {
    for (size_t kind = 0; kind < kFamilyKinds.size(); ++kind) {
      if (!end.families.at(kind).empty()) families.emplace(kind, end.families.at(kind));
    }
  }
  return families;
}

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
  episode.is_accusation = is_accusation(*spells.front());
  for (const Spell* spell : spells) {
    widen(episode, *spell);
    episode.nodes.insert(spell->name);
  }
  const int64_t together = std::ranges::min(spells, {}, &Spell::end)->end - spells.back()->start;
  if (episode.end - episode.start - together > std::min(together, kNoticedTogether))
    episode.what += fmt::format(" (together for {})", length_text(together));
  return episode;
}

/// So many nodes at least are at fault. The links of one node count once.
size_t count_apart(const Spells& spells) {
  std::set<std::string_view> met;
  size_t count = 0;
  for (const Spell* spell : spells) {
    if (std::ranges::any_of(spell->ends, [&](const Spell::End& end) { return met.contains(end.node); })) continue;
    for (const Spell::End& end : spell->ends) met.insert(end.node);
    ++count;
  }
  return count;
}

/// Whether these spells of one family stand out among all that were under way. In a failure of the whole mesh, some
/// families lose a large part by chance.
bool stand_out(const Spells& members, size_t family_size, size_t under_way) {
  const size_t count = members.size();
  if (2 * count > under_way && count_apart(members) > kMostNamesInAnEpisode) return true;
  return family_size > 0 && count > 1 && kNotableShare * count >= family_size &&
         (kNotableShare * count >= under_way ||
          kNotableShare * (family_size - std::min(count, family_size)) <= family_size);
}

void take_out(Spells& spells, const Spells& taken) {
  const std::set<const Spell*> gone(taken.begin(), taken.end());
  std::erase_if(spells, [&](const Spell* spell) { return gone.contains(spell); });
}

/// Takes the largest failure of one carrier or region out of a burst.
std::optional<Episode> take_family(Spells& burst) {
  std::map<Family, Spells> families;
  for (const Spell* spell : burst) {
    for (const Family& family : families_of(*spell)) families[family].push_back(spell);
  }
  const size_t under_way = at_worst(burst).size();
  Family largest;
  Spells taken;
  for (const auto& [family, all] : families) {
    Spells members = at_worst(all);
    if (members.size() <= taken.size() || !stand_out(members, all.front()->family_sizes.at(family.first), under_way))
      continue;
    largest = family;
    taken = std::move(members);
  }
  if (taken.empty()) return std::nullopt;
  take_out(burst, taken);
  const Spell& first = *taken.front();
  const std::string_view kind = kFamilyKinds.at(largest.first);
  const std::string of_all = first.kind == "relays" ? fmt::format(" of {}", first.family_sizes.at(largest.first)) : "";
  Episode episode = episode_of(
      kind, fmt::format("{} {}: {}{} {} {}", kind, largest.second, taken.size(), of_all, first.kind, first.state),
      taken);
  episode.family = largest;
  return episode;
}

/// Takes out the most spells that were under way at one moment.
Episode take_by_name(Spells& burst) {
  const Spells taken = at_worst(burst);
  take_out(burst, taken);
  std::set<std::string> names;
  for (const Spell* spell : taken) names.insert(spell->name);
  const Spell& first = *taken.front();
  return episode_of(first.kind,
                    fmt::format("{}: {}", first.state == "silent" ? "not reporting" : first.state,
                                first_few({names.begin(), names.end()}, ", ")),
                    taken);
}

/// Each has spells of one kind and in one state that began together, in the order of their starts.
std::vector<Spells> bursts_in(const Spells& spells) {
  std::vector<Spells> bursts;
  std::map<std::pair<std::string_view, std::string_view>, size_t> latest;
  for (const Spell* spell : spells) {
    const int64_t together = spell->state == "suspect" ? kSuspectedTogether : kNoticedTogether;
    const auto [entry, is_first] = latest.try_emplace({spell->kind, spell->state});
    size_t& place = entry->second;
    if (is_first || spell->start - bursts[place].front()->start > 2 * together ||
        spell->start - bursts[place].back()->start > together) {
      place = bursts.size();
      bursts.emplace_back();
    }
    bursts[place].push_back(spell);
  }
  return bursts;
}

/// Whether a failure in the episode's family is a part of it. What fails in the middle of a long outage, or outlasts
/// it, is news. So is anything beside an episode of only a few relays.
bool covers(const Episode& episode, const TimeSpan& failure, bool is_accusation) {
  const int64_t lead = episode.is_accusation ? kSuspectedTogether : kNoticedTogether;
  if (episode.nodes.size() <= kMostNamesInAnEpisode || failure.start < episode.start - lead ||
      failure.start > episode.end + kNoticedTogether)
    return false;
  const bool has_outlasted =
      is_accusation ? failure.end > episode.end + kSuspectedTogether
                    : failure.end > episode.end + kNoticedTogether || (episode.has_ended && !failure.has_ended);
  const bool is_at_an_edge = failure.start <= episode.start + 2 * kNoticedTogether ||
                             (episode.has_ended && failure.start >= episode.end - kNoticedTogether);
  return !has_outlasted && (episode.is_accusation ? is_accusation : is_at_an_edge);
}

bool explains(const Episode& episode, const Spell& spell) {
  return covers(episode, spell, is_accusation(spell)) && families_of(spell).contains(episode.family.value());
}

/// The same for a link anywhere, which was blamed as the outage began and was soon cleared.
bool misled_about(const Episode& episode, const Spell& spell) {
  return spell.state == "failing" && !episode.is_accusation && covers(episode, spell, true) &&
         spell.start <= episode.start + kMisjudgedWithin && spell.end - spell.start <= kSuspectedTogether;
}

/// Moves each spell to the latest episode that it belongs to, if there is one.
void fold(std::vector<Episode>& episodes, Spells& spells, bool (*belongs)(const Episode&, const Spell&)) {
  std::erase_if(spells, [&](const Spell* spell) {
    const auto home = std::find_if(episodes.rbegin(), episodes.rend(), [&](auto& one) { return belongs(one, *spell); });
    if (home != episodes.rend() && !home->nodes.contains(spell->name)) home->related.insert(spell->name);
    return home != episodes.rend();
  });
}

/// Takes the failures of carriers and regions out of the spells that are of that kind and in that state.
void add_families(std::vector<Episode>& episodes, Spells& spells, std::string_view kind, std::string_view state) {
  Spells taken;
  for (const Spells& whole : bursts_in(spells)) {
    if (whole.front()->kind != kind || whole.front()->state != state) continue;
    Spells rest = whole;
    while (std::optional<Episode> next = take_family(rest)) {
      const auto home = std::ranges::find_if(episodes, [&](const Episode& episode) {
        const bool is_worse_later =
            next->nodes.size() > episode.nodes.size() && next->start > episode.start + 2 * kNoticedTogether;
        return episode.family == next->family && !is_worse_later && covers(episode, *next, next->is_accusation);
      });
      if (home == episodes.end()) {
        episodes.push_back(std::move(*next));
        continue;
      }
      if (home->is_accusation == next->is_accusation) widen(*home, *next);
      std::ranges::set_difference(next->nodes, home->nodes, std::inserter(home->related, home->related.end()));
    }
    std::ranges::set_difference(whole, rest, std::back_inserter(taken));
  }
  take_out(spells, taken);
}

/// One outage shows as relays that are down, as links that are, and as accusations of both. The firmest names it.
std::vector<Episode> group_failures(const Past& past) {
  Spells spells;
  spells.reserve(past.spells.size());
  for (const Spell& spell : past.spells) spells.push_back(&spell);
  std::vector<Episode> episodes;
  add_families(episodes, spells, "relays", "down");
  add_families(episodes, spells, "links", "down");
  fold(episodes, spells, explains);
  add_families(episodes, spells, "relays", "suspect");
  add_families(episodes, spells, "links", "failing");
  fold(episodes, spells, explains);
  fold(episodes, spells, misled_about);
  for (Episode& episode : episodes) {
    if (const size_t more = episode.related.size(); more > 0)
      episode.what += fmt::format(", and {} related failure{}", more, more == 1 ? "" : "s");
    episode.nodes.merge(episode.related);
  }
  for (Spells& burst : bursts_in(spells)) {
    while (!burst.empty()) episodes.push_back(take_by_name(burst));
  }
  return episodes;
}

/// Each wait goes with the largest failure that began with it, or else with the latest that was under way. It may
/// take several to break a cut, so each other failure gets the part that fell in its time, unless that one replaced it.
void add_waits(std::vector<Episode>& episodes, const Past& past) {
  std::ranges::stable_sort(episodes, {}, [](const Episode& one) { return std::pair(one.start, one.is_accusation); });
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
      const Episode* home = std::ranges::max(under_way, {}, fit);
      const auto share = [&](Episode& episode) {
        const bool overlaps = episode.start < wait.end && episode.end > std::max(wait.start, home->start);
        if (&episode == home || overlaps) episode.waits.push_back({&wait, &episode == home});
      };
      for (Episode* episode : under_way) share(*episode);
      for (auto later = next; later != episodes.end() && later->start < wait.end; ++later) share(*later);
      continue;
    }
    if (unexplained.empty() || unexplained.back().end + kNoticedTogether < wait.start)
      unexplained.push_back({wait, "waits", "no node was seen to fail"});
    widen(unexplained.back(), wait);
    unexplained.back().waits.push_back({&wait});
    for (auto later = next; later != episodes.end() && later->start < wait.end; ++later)
      later->waits.push_back({&wait, false});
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
  for (const auto& [wait, is_whole] : episode.waits) {
    const int64_t from = is_whole ? wait->start : std::max(wait->start, episode.start);
    const int64_t until = is_whole ? wait->end : std::min(wait->end, episode.end);
    for (const uint32_t end : {wait->from, wait->to}) {
      Sufferer& bank = by_name[past.banks[end]];
      bank.sessions.emplace(wait->from, wait->to);
      bank.session_seconds += until - from;
      bank.seconds += std::max<int64_t>(until - std::max(from, bank.counted_until), 0);
      bank.counted_until = std::max(bank.counted_until, until);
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

bool is_failure(const Episode& episode) { return episode.kind != "map" && episode.kind != "gap"; }

/// The bill cannot be split among failures that overlap, so a row says if others have some of the same dollars.
std::string describe_cost(json::object& row, const Past& past, const Episode& episode, std::span<const Episode> all) {
  const auto total_at = [&](int64_t time) {
    const auto after = past.spent.upper_bound(time);
    return after == past.spent.begin() ? Past::Spending() : std::prev(after)->second;
  };
  const double billed = static_cast<double>(total_at(episode.end).first - total_at(episode.start).first) / 1e6;
  const double optimum = static_cast<double>(total_at(episode.end).second - total_at(episode.start).second) / 1e6;
  row["billed_dollars"] = billed;
  row["optimum_dollars"] = optimum;
  if (optimum == 0) return "";
  const bool is_shared = std::ranges::any_of(all, [&](const Episode& other) {
    return &other != &episode && is_failure(other) && other.start < episode.end && episode.start < other.end;
  });
  return fmt::format(" The mesh billed ${1:.{0}f}, against an optimum of ${2:.{0}f}.{3}", optimum < 1 ? 6 : 2, billed,
                     optimum, is_shared ? " Rows that overlap this one count some of the same dollars." : "");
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
    if (is_failure(episode)) {
      row["nodes"] = json::value_from(episode.nodes);
      const std::string waits = describe_waits(row, past, episode);
      const std::string cost = describe_cost(row, past, episode, episodes);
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
