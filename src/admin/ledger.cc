#include "admin/ledger.h"

#include <set>

#include "admin/payload_once.h"
#include "base/codec.h"
#include "http/http.h"
#include "network/signed_map.h"
#include "node/messages.h"
#include "planner/billing.h"

namespace relaymesh::admin {
namespace {

using node::Day;
using std::chrono::days;

/// How far past the period to look for the page that follows its last.
constexpr days kLookAhead{100};
/// How many versions in a row may have been skipped, or lost, between two maps that are kept.
constexpr int kMostAbsentVersions = 100;
/// No count is believed that would keep a link busy for a whole day at twice its capacity, or at this.
constexpr double kLeastCapacityMbps = 1e4;

void add(node::ByteCounts& sum, const node::ByteCounts& more) {
  sum = {sum.bytes + more.bytes, sum.rejected_bytes + more.rejected_bytes, sum.ip_bytes + more.ip_bytes};
}

/// Whether the page means a node that does not have that place in this network.
bool is_stranger(const node::LedgerPage& page, NodeId place, const network::Network& network) {
  const auto name = page.names.find(place);
  return !network.has(place) ||
         (name != page.names.end() && name->second != node::fingerprint_of_name(network.node(place).name));
}

/// Whether a bank that had this one's place, in a thief's map, posted it. Nothing of this one's is missing for that.
bool is_page_of_stranger(ByteView signed_page, NodeId bank, const network::Map& map) {
  const Result<node::Report> report = node::open_report(node::ReportKind::kLedgerPage, signed_page);
  if (!report || map.enrolment(bank).standing(report->signer) != network::KeyStanding::kUnknown) return false;
  const Result<node::LedgerPage> page = node::decode_ledger_page(report->body);
  return page && is_stranger(*page, bank, map.network);
}

/// For a page of a map that is not known, such as a thief's. Returns the bytes on links that nothing can name.
uint64_t forget_strangers(node::LedgerPage& page, const network::Network& network) {
  const auto is_unknown = [&](NodeId place) { return is_stranger(page, place, network); };
  uint64_t left_out = 0;
  for (const auto& [link, counts] : std::exchange(page.lines, {})) {
    if (is_unknown(link.from) || is_unknown(link.to)) {
      left_out += counts.bytes;
      continue;
    }
    node::BilledLink known = link;
    if (known.peer && is_unknown(*known.peer)) known.peer.reset();
    add(page.lines[known], counts);
  }
  const auto is_of_unknown = [&](const auto& entry) { return is_unknown(entry.first); };
  std::erase_if(page.payload_bytes, is_of_unknown);
  node::LastHeard& heard = page.last_heard;
  for (auto* times : {&heard.peers, &heard.runs, &heard.in_the_day, &heard.senders})
    std::erase_if(*times, is_of_unknown);
  return left_out;
}

/// Gives each line the terms of the map. Returns the reason if the page cannot be true.
Status reprice(node::LedgerPage& page, const network::Network& newest, const network::Map* map) {
  const network::Network& network = map != nullptr ? map->network : newest;
  decltype(page.lines) lines;
  for (const auto& [claimed, counts] : page.lines) {
    if (!network.has(std::max({claimed.from, claimed.to, claimed.peer.value_or(NodeId{})}))) {
      return fail("it names a node that is not in the map");
    }
    const std::optional<LinkId> id = network.link_between(claimed.from, claimed.to);
    const network::Link link = id ? network.link(*id) : network::Link{claimed.from, claimed.to};
    node::BilledLink terms = claimed;
    if (map != nullptr) terms = {link.from, link.to, link.price_per_gb, carrier_of(network, link), claimed.peer};
    const double most_bytes = 2 * std::max(link.capacity_mbps, kLeastCapacityMbps) * planner::kGbPerHourPerMbps * 24e9;
    node::ByteCounts& sum = lines[terms];
    const auto too_many = [&](uint64_t before, uint64_t more) {
      return static_cast<double>(before) + static_cast<double>(more) > std::min(most_bytes, 1e18);
    };
    if (too_many(sum.bytes, counts.bytes) || too_many(sum.ip_bytes, counts.ip_bytes) ||
        counts.rejected_bytes > counts.bytes) {
      return fail("it counts more than {}>{} could carry", network.node(link.from).name, network.node(link.to).name);
    }
    add(sum, counts);
  }
  if (!page.payload_bytes.empty() && !network.has(page.payload_bytes.rbegin()->first)) {
    return fail("it names a node that is not in the map");
  }
  page.lines = std::move(lines);
  return {};
}

void note_peers(NodeId bank, const node::LedgerPage& page, std::map<NodeId, BankPages>& banks) {
  for (const auto& [link, counts] : page.lines) {
    if (link.peer) banks[bank].peers_counted.insert({page.day, *link.peer});
  }
  for (const auto& [peer, bytes] : page.payload_bytes) {
    if (bytes > 0) banks[peer].seen_by_peers.insert(page.day);
  }
  for (const auto& [peer, time] : page.last_heard.peers) banks[peer].note_at_work(time);
  for (const auto& [peer, time] : page.last_heard.in_the_day) banks[peer].note_at_work(time);
  for (const auto& [peer, started] : page.last_heard.runs) banks[peer].note_run(started);
  for (const auto& [peer, time] : page.last_heard.senders) banks[peer].note_batches(bank, time);
}

void widen(std::optional<Period>& period, Period more) {
  period = period ? Period{std::min(period->first, more.first), std::max(period->last, more.last)} : more;
}

/// The day on which a version between the two took the bank's last key, if one did.
Day revoked_between(const network::Map& earlier, const network::Map* later, NodeId bank) {
  if (later == nullptr || !later->enrolment(bank).keys.empty() || later->enrolment(bank).revocations.empty())
    return Day::max();
  const network::Revocation last =
      std::ranges::max(later->enrolment(bank).revocations, {}, &network::Revocation::map_version);
  const bool is_between = earlier.version < last.map_version && last.map_version < later->version;
  return is_between && last.time != WallTime() ? node::day_of(last.time) : Day::max();
}

/// The first day of a page that names a version between the two. Before the pages are read, any may.
std::optional<Day> first_use_between(const Ledger::FirstUses* uses, const network::Map& earlier,
                                     const network::Map& later) {
  if (uses == nullptr) return earlier.version + 1 < later.version ? std::optional(Day::max()) : std::nullopt;
  std::optional<Day> first;
  for (const auto& [version, day] : *uses) {
    if (earlier.version < version && version < later.version) first = std::min(day, first.value_or(day));
  }
  return first;
}

}  // namespace

struct Ledger::Reading {
  Period period;
  Day today;
  std::map<NodeId, BankPages> banks;
  std::set<Day> days_with_pages;
  FirstUses first_uses;
  Findings findings;
};

Ledger::Ledger(Get get, network::Map newest)
    : get_(std::move(get)), earlier_keys_(network::keys_for_earlier_maps(newest)) {
  const uint64_t version = newest.version;
  maps_[version] = std::make_shared<network::Map>(std::move(newest));
}

Result<Ledger> Ledger::open(Get get, const network::OperatorKeys& operator_keys) {
  RM_ASSIGN(Result<Buffer> answer, get("/v1/map"));
  RM_ASSIGN(const Buffer signed_map, std::move(answer));
  Result<network::Map> map = network::verify_map(signed_map.view(), operator_keys);
  if (!map) return fail("the coordinator's map cannot be trusted: {}", map.error().message);
  if (map->view_of) return fail("the coordinator gave only one node's view of the map");
  return Ledger(std::move(get), std::move(*map));
}

Result<const network::Map*> Ledger::map_of(uint64_t version) {
  if (version == 0 || version > map().version) return nullptr;
  if (const auto known = maps_.find(version); known != maps_.end()) return known->second.get();
  RM_ASSIGN(const Result<Buffer> answer, get_(fmt::format("/v1/maps/{}", version)));
  Result<network::Map> old =
      answer.and_then([&](const Buffer& bytes) { return network::verify_map(bytes.view(), earlier_keys_); });
  const bool is_it = old && old->version == version && !old->view_of && network::check_succession(*old, map());
  return (maps_[version] = is_it ? std::make_shared<network::Map>(std::move(*old)) : nullptr).get();
}

Result<const network::Map*> Ledger::map_beside(const network::Map& one, int step) {
  uint64_t version = one.version;
  for (int absent = 0; absent <= kMostAbsentVersions; ++absent) {
    RM_ASSIGN(const network::Map* found, map_of(version += step));
    if (found != nullptr || version == 0) return found;
  }
  return nullptr;
}

// For each node, from the first to the last day of the period on which a map gave it a key and a session. A map that
// was kept stands for the lost ones before it. A version that is absent and was not in use was never published.
Result<std::vector<std::optional<Period>>> Ledger::days_in_session(Period period, const FirstUses* uses) {
  std::vector<std::optional<Period>> spans(map().network.nodes().size());
  const network::Map* later = nullptr;
  for (const network::Map* current = &map(); current != nullptr;) {
    Day since = node::day_of(current->signed_at);
    const network::Map* earlier = nullptr;
    bool follows_lost_ones = false;
    if (since >= period.first || current->signed_at == WallTime()) {
      RM_ASSIGN(earlier, map_beside(*current, -1));
      follows_lost_ones =
          earlier == nullptr ? current->version > 1 : first_use_between(uses, *earlier, *current).has_value();
      if (follows_lost_ones) since = earlier == nullptr ? period.first : node::day_of(earlier->signed_at);
    }
    Day until = Day::max();
    if (later != nullptr)
      until =
          std::min(node::day_of(later->signed_at), first_use_between(uses, *current, *later).value_or(until) - days(1));
    const Period in_force{std::max(since, period.first), std::min(until, period.last)};
    for (const network::Session& session : current->network.sessions()) {
      for (const NodeId bank : {session.from, session.to}) {
        const Period enrolled{in_force.first, std::min(in_force.last, revoked_between(*current, later, bank))};
        if (enrolled.first <= enrolled.last && !current->enrolment(bank).keys.empty())
          widen(spans[index(bank)], enrolled);
        // A revoked key posts nothing, so its pages stay lost with the maps that accepted it.
        for (const network::Revocation& revocation : current->enrolment(bank).revocations) {
          const Period accepted{in_force.first, std::min(node::day_of(revocation.time), in_force.last)};
          if (follows_lost_ones && accepted.first <= accepted.last) widen(spans[index(bank)], accepted);
        }
      }
    }
    later = std::exchange(current, earlier);
  }
  return spans;
}

Result<CheckedPage> Ledger::open_page(NodeId bank, Day day, ByteView signed_page) const {
  RM_ASSIGN(const node::Report report, node::open_report(node::ReportKind::kLedgerPage, signed_page));
  const network::KeyStanding standing = map().enrolment(bank).standing(report.signer);
  if (report.bank != bank || standing == network::KeyStanding::kUnknown) {
    return fail("it is signed by {}, which was never its bank's key", to_hex(report.signer));
  }
  RM_ASSIGN(node::LedgerPage page, node::decode_ledger_page(report.body));
  if (page.day != day) return fail("it is another day's");
  return CheckedPage{bank, std::move(page), nullptr, standing != network::KeyStanding::kRevoked};
}

Result<std::vector<CheckedPage>> Ledger::pages_of(NodeId bank, Day day, std::vector<std::string>& faults) {
  const std::string when = node::to_text(day);
  RM_ASSIGN(const Result<Buffer> answer,
            get_(fmt::format("/v1/ledger/{}?bank={}", when, io::percent_encode(map().network.node(bank).name))));
  std::vector<CheckedPage> pages;
  if (!answer) {
    faults.push_back(fmt::format("its pages of {} cannot be fetched: {}", when, answer.error().message));
    return pages;
  }
  std::set<uint64_t> ids;
  for (Reader in(answer->view()); in.ok() && !in.finished();) {
    const ByteView signed_page = in.blob(node::kMaxMessageBytes);
    Result<CheckedPage> checked = open_page(bank, day, signed_page);
    if (!checked && is_page_of_stranger(signed_page, bank, map())) {
      days_of_strangers_.insert({bank, day});
      continue;
    }
    Status sound = checked.map([](const CheckedPage&) {});
    if (sound && !ids.insert(checked->page.id).second) sound = fail("it is there twice");
    if (sound) {
      RM_ASSIGN(checked->map, map_of(checked->page.map_version));
      // A coordinator that lost the page's map may have taken another of that version.
      if (checked->map != nullptr && checked->page.map_root.value_or(checked->map->root) != checked->map->root)
        checked->map = nullptr;
      const bool is_of_another_map = checked->map == nullptr && checked->page.map_root;
      if (const uint64_t bytes = is_of_another_map ? forget_strangers(checked->page, map().network) : 0; bytes > 0)
        faults.push_back(
            fmt::format("{} bytes of {} are left out, since they crossed nodes that the map lacks", bytes, when));
      sound = reprice(checked->page, map().network, checked->map);
    }
    if (sound) {
      checked->verified = checked->verified && checked->map != nullptr;
      pages.push_back(std::move(*checked));
    } else {
      faults.push_back(fmt::format("a page of {} is left out, since {}", when, sound.error().message));
    }
  }
  return pages;
}

Status Ledger::read_bank(NodeId bank, Reading& reading, const Take& take) {
  const std::string& name = map().network.node(bank).name;
  BankPages& seen = reading.banks[bank];
  std::vector<std::string> faults;
  std::optional<Period> unverified;
  std::optional<Period> outdated;
  std::optional<Period> of_a_stranger;
  std::vector<std::string> of_another_period;
  PayloadOnce once(reading.period.first, [&](Day day) { return pages_of(bank, day, of_another_period); });
  for (Day day = reading.period.first; day <= reading.period.last; day += days(1)) {
    RM_ASSIGN(std::vector<CheckedPage> pages, pages_of(bank, day, faults));
    if (days_of_strangers_.contains({bank, day})) widen(of_a_stranger, {day, day});
    RM_TRY(once.trim(pages));
    for (const CheckedPage& checked : pages) {
      take(checked);
      if (checked.page.place.member != 0) reading.findings.members[name].insert(checked.page.place.member);
      seen.marks.push_back({day, checked.page.place});
      reading.days_with_pages.insert(day);
      if (!checked.verified) widen(unverified, {day, day});
      Day& first_use = reading.first_uses.try_emplace(checked.page.map_version, day).first->second;
      first_use = std::min(first_use, day);
      RM_ASSIGN(const network::Map* next, checked.map != nullptr ? map_beside(*checked.map, 1) : nullptr);
      if (next != nullptr && next->signed_at != WallTime() && node::day_of(next->signed_at) + days(1) < day)
        widen(outdated, {day, day});
      note_peers(bank, checked.page, reading.banks);
      seen.note_members(checked.page);
    }
  }
  // A gateway's next page tells what it had before, and for how long it was stopped.
  std::set<uint32_t> awaited;
  for (const BankPages::Mark& mark : seen.marks) {
    for (const auto& [member, since] : mark.place.members) awaited.insert(member);
  }
  bool has_next_pages = false;
  std::optional<WallTime> next_page_from;
  const Day furthest = std::min(reading.today, reading.period.last + kLookAhead);
  for (Day day = reading.period.last + days(1); day <= furthest && (seen.in_session || !seen.marks.empty());
       day += days(1)) {
    RM_ASSIGN(const std::vector<CheckedPage> pages, pages_of(bank, day, of_another_period));
    for (const CheckedPage& checked : pages) {
      // The peer that proves a lost disk may be away for any number of days.
      const WallTime lost = checked.page.place.lost_disk_ran_at;
      if (!next_page_from) next_page_from = std::max<WallTime>(day, checked.page.place.counted_from);
      if (lost < *next_page_from) seen.lost_disks.insert(lost);
      if (!has_next_pages) seen.marks.push_back({day, checked.page.place});
      awaited.erase(checked.page.place.member);
    }
    has_next_pages |= !pages.empty() && awaited.empty();
  }

  constexpr size_t kMostFaults = 5;
  if (faults.size() > kMostFaults) {
    faults[kMostFaults - 1] = fmt::format("{} more such faults", faults.size() - kMostFaults + 1);
    faults.resize(kMostFaults);
  }
  for (const std::string& fault : faults) reading.findings.lacks.push_back(fmt::format("{}: {}", name, fault));
  if (of_a_stranger) {
    reading.findings.notes.push_back(
        fmt::format("{}: pages of {} are left out, since another bank signed them from its place in the map", name,
                    to_text(*of_a_stranger)));
  }
  if (outdated) {
    reading.findings.notes.push_back(
        fmt::format("{}: pages of {} have the prices of a map that a newer one had followed for over a day", name,
                    to_text(*outdated)));
  }
  if (unverified) {
    reading.findings.notes.push_back(
        fmt::format("{}: pages of {} are unverified, since their map was not kept, the operator's key that signed it "
                    "is not in the key file, or a revoked key signed them",
                    name, to_text(*unverified)));
  }
  return {};
}

Result<Findings> Ledger::read(Period period, WallTime now, const Take& take) {
  const Day today = node::day_of(now);
  Reading reading{{period.first, std::min(period.last, today + node::kNewestPage)}, today};
  const Period past{period.first, std::min(period.last, today)};
  // Only the pages tell which absent maps were in use, so they are read as if all had been.
  RM_ASSIGN(auto spans, days_in_session(past, nullptr));
  for (size_t place = 0; place < spans.size(); ++place) {
    const auto bank = static_cast<NodeId>(place);
    if (map().network.is_relay(bank)) continue;
    reading.banks[bank].in_session = spans[place];
    RM_TRY(read_bank(bank, reading, take));
  }
  RM_ASSIGN(spans, days_in_session(past, &reading.first_uses));
  for (auto& [bank, pages] : reading.banks) {
    if (!map().network.has(bank) || map().network.is_relay(bank)) continue;
    pages.in_session = spans[index(bank)];
    const Findings gaps = find_gaps(pages, reading.period, now, reading.days_with_pages);
    const std::string& name = map().network.node(bank).name;
    for (const std::string& lack : gaps.lacks) reading.findings.lacks.push_back(fmt::format("{}: {}", name, lack));
    for (const std::string& note : gaps.notes) reading.findings.notes.push_back(fmt::format("{}: {}", name, note));
  }
  reading.findings.days_with_pages = reading.days_with_pages.size();
  return std::move(reading.findings);
}

}  // namespace relaymesh::admin
