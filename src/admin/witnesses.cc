#include "admin/witnesses.h"

namespace relaymesh::admin {
namespace {

/// More than a coordinator keeps pages of a bank's day. So one of these has no page, and further ones add nothing.
constexpr size_t kMostStartsOfADay = 1024;

}  // namespace

void Witnesses::Testimony::add_earlier(uint64_t start, const Sighting& seen) {
  std::map<uint64_t, size_t>& starts = earlier_starts[{seen.member, node::day_of(seen.time)}];
  if (starts.size() == kMostStartsOfADay) return;
  const auto [entry, is_new] = starts.try_emplace(start, sightings.size());
  if (is_new) sightings.push_back(seen);
  sightings[entry->second].time = std::max(sightings[entry->second].time, seen.time);
}

void Witnesses::add(const CheckedPage& checked, bool is_of_lost_map) {
  const node::LedgerPage& page = checked.page;
  const node::LastHeard& heard = page.last_heard;
  const auto note = [&](NodeId bank, Sighting seen, std::optional<uint64_t> earlier_start = {}) {
    if (!newest_.has(bank) || newest_.is_relay(bank) || !period_.has(node::day_of(seen.time))) return;
    if (bank != checked.bank) seen.witness = checked.bank;
    Testimony& testimony = testimonies_[{checked.bank, bank, is_of_lost_map}];
    earlier_start ? testimony.add_earlier(*earlier_start, seen) : testimony.sightings.push_back(seen);
  };
  // A run that began on an earlier day is looked for on the day on which it was heard.
  const auto run = [&](WallTime started) {
    return Sighting{.time = std::max<WallTime>(started, page.day), .run_started = started};
  };
  for (const auto& [peer, started] : heard.runs) note(peer, run(started));
  for (const auto& [peer, started] : heard.earlier_runs) note(peer, run(started), started.time_since_epoch().count());
  for (const auto* times : {&heard.peers, &heard.in_the_day}) {
    for (const auto& [peer, time] : *times) note(peer, {.time = time});
  }
  for (const auto& [peer, time] : heard.senders) note(peer, {.time = time, .bytes_for = checked.bank});

  const auto start_of = [](uint32_t member, uint64_t boot, WallTime time) {
    return Sighting{.member = member, .time = time, .boot = boot != 0 ? std::optional(boot) : std::nullopt};
  };
  const node::Boots& boots = page.place.boots;
  for (const auto& [member, time] : heard.members) {
    if (member != page.place.member)
      note(checked.bank, start_of(member, boots.contains(member) ? boots.at(member) : 0, time));
  }
  for (const auto& [member, boot, until] : heard.earlier_boots) {
    if (member != page.place.member) note(checked.bank, start_of(member, boot, until), boot);
  }
}

void Witnesses::hand_over(std::span<const network::Map* const> maps, std::map<NodeId, BankPages>& banks) {
  for (const auto& [key, testimony] : std::exchange(testimonies_, {})) {
    const NodeId witness = std::get<0>(key);
    const NodeId bank = std::get<1>(key);
    const auto has_their_session = [&](const network::Map* map) {
      return map->network.find_session(witness, bank) != nullptr || map->network.find_session(bank, witness) != nullptr;
    };
    if (witness != bank && !std::get<bool>(key) && std::ranges::none_of(maps, has_their_session)) continue;
    std::vector<Sighting>& sightings = banks[bank].sightings;
    sightings.insert(sightings.end(), testimony.sightings.begin(), testimony.sightings.end());
  }
}

}  // namespace relaymesh::admin
