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

/// How many versions in a row may have been skipped, or lost, between two maps that are kept.
constexpr int kMostAbsentVersions = 100;
/// No count is believed that would keep a link busy for a whole day at twice its capacity, or at this.
constexpr double kLeastCapacityMbps = 1e4;
/// For each bank and kind of fault.
constexpr size_t kMostSentences = 5;

void add(node::ByteCounts& sum, const node::ByteCounts& more) {
  sum = {sum.bytes + more.bytes, sum.rejected_bytes + more.rejected_bytes, sum.ip_bytes + more.ip_bytes};
}

/// Whether the page means a node that does not have that place in this network.
bool is_stranger(const node::LedgerPage& page, NodeId place, const network::Network& network) {
  const auto name = page.names.find(place);
  return !network.has(place) ||
         (name != page.names.end() && name->second != node::fingerprint_of_name(network.node(place).name));
}

/// Bills to no peer the bytes for such places, and believes nothing of them. Returns the payload that they had.
uint64_t forget_peers(node::LedgerPage& page, const std::function<bool(NodeId)>& is_unknown) {
  for (const auto& [link, counts] : std::exchange(page.lines, {})) {
    node::BilledLink known = link;
    if (known.peer && is_unknown(*known.peer)) known.peer.reset();
    add(page.lines[known], counts);
  }
  const auto is_of_unknown = [&](const auto& entry) { return is_unknown(entry.first); };
  uint64_t payload = 0;
  for (const auto& entry : page.payload_bytes) payload += is_of_unknown(entry) ? entry.second : 0;
  std::erase_if(page.payload_bytes, is_of_unknown);
  node::LastHeard& heard = page.last_heard;
  for (auto* times : {&heard.peers, &heard.runs, &heard.in_the_day, &heard.senders})
    std::erase_if(*times, is_of_unknown);
  std::erase_if(heard.earlier_runs, is_of_unknown);
  return payload;
}

/// For a page of a map that is not known, such as a thief's. Returns the bytes on links that nothing can name.
uint64_t forget_strangers(node::LedgerPage& page, const network::Network& network) {
  const auto is_unknown = [&](NodeId place) { return is_stranger(page, place, network); };
  uint64_t left_out = 0;
  for (const auto& line : std::exchange(page.lines, {})) {
    if (is_unknown(line.first.from) || is_unknown(line.first.to)) {
      left_out += line.second.bytes;
    } else {
      page.lines.insert(page.lines.end(), line);
    }
  }
  forget_peers(page, is_unknown);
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

/// Whom the page's gateway heard at work.
void note_sightings(NodeId bank, const node::LedgerPage& page, std::map<NodeId, BankPages>& banks) {
  const node::LastHeard& heard = page.last_heard;
  const auto note_run = [&](const auto& run) {
    // A run that began on an earlier day is looked for on the day on which it was heard.
    const WallTime time = std::max<WallTime>(run.second, page.day);
    banks[run.first].sightings.push_back({.time = time, .run_started = run.second});
  };
  std::ranges::for_each(heard.runs, note_run);
  std::ranges::for_each(heard.earlier_runs, note_run);
  for (const auto* times : {&heard.peers, &heard.in_the_day}) {
    for (const auto& [peer, time] : *times) banks[peer].sightings.push_back({.time = time});
  }
  for (const auto& [peer, time] : heard.senders) banks[peer].sightings.push_back({.time = time, .bytes_for = bank});
  const auto note_boot = [&](uint32_t member, uint64_t boot, WallTime time) {
    if (member == page.place.member) return;
    banks[bank].sightings.push_back(
        {.member = member, .time = time, .boot = boot != 0 ? std::optional(boot) : std::nullopt});
  };
  for (const auto& [member, time] : heard.members)
    note_boot(member, page.place.boots.contains(member) ? page.place.boots.at(member) : 0, time);
  for (const node::HeardBoot& earlier : heard.earlier_boots) note_boot(earlier.member, earlier.boot, earlier.until);
}

void add_mark(const node::LedgerPage& page, BankPages& bank) {
  BankPages::Mark& mark = bank.marks.emplace_back(BankPages::Mark{page.day, page.place});
  for (const auto& [link, counts] : page.lines) {
    if (link.peer) mark.peers.insert(*link.peer);
  }
  bank.sightings.push_back({.time = page.place.lost_disk_ran_at, .is_by_own_clock = true});
}

void widen(std::optional<Period>& period, Period more) {
  period = period ? Period{std::min(period->first, more.first), std::max(period->last, more.last)} : more;
}

/// Until when the bank may have had a key, in the versions that are absent between these two.
WallTime last_time_with_key(const network::Map* earlier, const network::Map& later, NodeId bank) {
  const network::Enrolment& now = later.enrolment(bank);
  if (!now.keys.empty()) return WallTime::max();
  const bool was_enrolled = earlier != nullptr && earlier->network.has(bank);
  const network::Enrolment before = was_enrolled ? earlier->enrolment(bank) : network::Enrolment();
  WallTime last;
  for (const auto* keys : {&before.keys, &now.former_keys}) {
    for (const crypto::PublicKey& key : *keys) {
      if (std::ranges::count(before.former_keys, key) > 0) continue;
      const network::Revocation* revoked = now.revocation(key);
      last = std::max(last, revoked != nullptr && revoked->time != WallTime() ? revoked->time : WallTime::max());
    }
  }
  return last;
}

std::string describe(const Gap& gap, double most_dollars) {
  const Period whole_days{node::day_of(gap.time.lower()), node::day_of(gap.time.upper()) - days(1)};
  const std::string time = whole_days.span() == gap.time
                               ? to_text(whole_days)
                               : node::to_text(gap.time.lower()) + " to " + node::to_text(gap.time.upper());
  return fmt::format("{} has no page for {}, which is ${:.4f} at most", gateway_called(gap.member), time, most_dollars);
}

void add_sentences(std::vector<std::string>& all, const std::string& bank, std::vector<std::string> sentences) {
  if (sentences.size() > kMostSentences) {
    sentences[kMostSentences - 1] = fmt::format("{} more such faults", sentences.size() - kMostSentences + 1);
    sentences.resize(kMostSentences);
  }
  for (const std::string& sentence : sentences) all.push_back(fmt::format("{}: {}", bank, sentence));
}

void add_coverage(Findings& findings, NodeId bank, const std::string& name, const Coverage& coverage) {
  std::vector<std::string> uncovered;
  for (const Gap& gap : coverage.gaps) {
    const double most_dollars = findings.unknown.add(bank, gap);
    if (gap.kind == Gap::Kind::kNoPage) uncovered.push_back(describe(gap, most_dollars));
  }
  add_sentences(findings.lacks, name, std::move(uncovered));
  add_sentences(findings.lacks, name, coverage.lost_pages);
  add_sentences(findings.notes, name, coverage.notes);
  findings.lacks_pages |= !coverage.lost_pages.empty();
}

}  // namespace

struct Ledger::Reading {
  Period period;
  std::map<NodeId, BankPages> banks;
  std::set<Day> days_with_pages;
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

Result<const network::Map*> Ledger::map_of(const node::LedgerPage& page) {
  RM_ASSIGN(const network::Map* found, map_of(page.map_version));
  // A coordinator that lost the page's map may have taken another of that version.
  return found != nullptr && page.map_root.value_or(found->root) == found->root ? found : nullptr;
}

Result<const network::Map*> Ledger::map_beside(uint64_t version, int step) {
  for (int absent = 0; absent <= kMostAbsentVersions; ++absent) {
    RM_ASSIGN(const network::Map* found, map_of(version += step));
    if (found != nullptr || version == 0) return found;
  }
  return nullptr;
}

// A map is in force from its signing to that of the next one that was kept. A version that is absent between them may
// have been lost, and not just skipped, so it is taken to give a session to every bank that could have had a key.
Status Ledger::find_time_in_session(Reading& reading) {
  const TimeSpan period = reading.period.span();
  if (boost::icl::is_empty(period)) return {};
  WallTime until = period.upper();
  for (const network::Map* current = &map(); current != nullptr;) {
    const WallTime since = std::clamp(current->signed_at, period.lower(), until);
    if (since < until) reading.findings.unknown.add_map(current->network);
    for (const network::Session& session : current->network.sessions()) {
      for (const NodeId bank : {session.from, session.to}) {
        if (!current->enrolment(bank).keys.empty()) reading.banks[bank].in_session += TimeSpan(since, until);
      }
    }
    // A map of format 1 has no date, so those before it may have lasted as long.
    if (current->signed_at != WallTime()) until = since;
    if (until == period.lower()) break;
    RM_ASSIGN(const network::Map* earlier, map_beside(current->version, -1));
    const TimeSpan between(earlier != nullptr ? std::max(earlier->signed_at, period.lower()) : period.lower(), until);
    if ((earlier != nullptr ? earlier->version : 0) + 1 < current->version && !boost::icl::is_empty(between)) {
      reading.findings.unknown.add_map(current->network);
      reading.findings.unknown.add_lost_map();
      for (size_t place = 0; place < current->network.nodes().size(); ++place) {
        const auto bank = static_cast<NodeId>(place);
        reading.banks[bank].in_session += between & TimeSpan({}, last_time_with_key(earlier, *current, bank));
      }
    }
    current = earlier;
  }
  return {};
}

// A page from before 0.4.1 names only places. Those that no earlier map has may have been a thief's to give.
Status Ledger::forget_unnamed_peers(CheckedPage& checked) {
  if (checked.map != nullptr || !checked.page.names.empty() || checked.page.map_version == 0) return {};
  RM_ASSIGN(const network::Map* earlier, map_beside(std::min(checked.page.map_version, map().version + 1), -1));
  RM_ASSIGN(const network::Map* rival, map_of(checked.page.map_version));
  node::LastHeard heard = checked.page.last_heard;
  checked.payload_of_no_peer = forget_peers(checked.page, [&](NodeId place) {
    return place != checked.bank && (earlier == nullptr || !earlier->network.has(place));
  });
  // With no rival of its version, the map may just have been lost. Then the banks that it heard did run.
  if (rival == nullptr) checked.page.last_heard = std::move(heard);
  return {};
}

// Whether it may be by a bank that had this one's place in a thief's map. Nothing of this one's is missing for that.
Result<bool> Ledger::is_page_of_stranger(ByteView signed_page, NodeId bank) {
  const Result<node::Report> report = node::open_report(node::ReportKind::kLedgerPage, signed_page);
  if (!report || map().enrolment(bank).standing(report->signer) != network::KeyStanding::kUnknown) return false;
  const Result<node::LedgerPage> page = node::decode_ledger_page(report->body);
  if (!page || page->map_version == 0) return false;
  if (!page->names.empty()) return is_stranger(*page, bank, map().network);
  return map_of(*page).map([](const network::Map* its_map) { return its_map == nullptr; });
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
    RM_ASSIGN(const bool is_strangers, checked ? false : is_page_of_stranger(signed_page, bank));
    if (is_strangers) {
      days_of_strangers_.insert({bank, day});
      continue;
    }
    Status sound = checked.map([](const CheckedPage&) {});
    if (sound && !ids.insert(checked->page.id).second) sound = fail("it is there twice");
    if (sound) {
      RM_ASSIGN(checked->map, map_of(checked->page));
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
    for (CheckedPage& checked : pages) {
      add_mark(checked.page, seen);
      RM_TRY(forget_unnamed_peers(checked));
      take(checked);
      if (checked.page.place.member != 0) reading.findings.members[name].insert(checked.page.place.member);
      reading.days_with_pages.insert(day);
      if (!checked.verified) widen(unverified, {day, day});
      RM_ASSIGN(const network::Map* next, checked.map != nullptr ? map_beside(checked.map->version, 1) : nullptr);
      if (next != nullptr && next->signed_at != WallTime() && node::day_of(next->signed_at) + days(1) < day)
        widen(outdated, {day, day});
      note_sightings(bank, checked.page, reading.banks);
    }
  }
  // A restart may span midnight.
  for (const Day day : {reading.period.first - days(1), reading.period.last + days(1)}) {
    RM_ASSIGN(const std::vector<CheckedPage> pages, pages_of(bank, day, of_another_period));
    for (const CheckedPage& checked : pages) add_mark(checked.page, seen);
  }

  reading.findings.lacks_pages |= !faults.empty();
  add_sentences(reading.findings.lacks, name, std::move(faults));
  if (of_a_stranger) {
    reading.findings.notes.push_back(fmt::format(
        "{}: pages of {} are left out, since a key that was never its own signed them, under a map that was not kept",
        name, to_text(*of_a_stranger)));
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

Result<Findings> Ledger::read(Period period, WallTime now, const Take& take, const StopsByBank& stops) {
  Reading reading{{period.first, std::min(period.last, node::day_of(now) + node::kNewestPage)}};
  RM_TRY(find_time_in_session(reading));
  std::vector<NodeId> banks;
  for (size_t place = 0; place < map().network.nodes().size(); ++place) {
    if (!map().network.is_relay(static_cast<NodeId>(place))) banks.push_back(static_cast<NodeId>(place));
  }
  for (const NodeId bank : banks) RM_TRY(read_bank(bank, reading, take));
  for (const NodeId bank : banks) {
    BankPages& pages = reading.banks[bank];
    if (stops.contains(bank)) pages.stops = stops.at(bank);
    add_coverage(reading.findings, bank, map().network.node(bank).name, check_coverage(pages, reading.period, now));
  }
  if (!reading.findings.unknown.entries().empty()) reading.findings.notes.push_back(reading.findings.unknown.summary());
  reading.findings.days_with_pages = reading.days_with_pages.size();
  return std::move(reading.findings);
}

}  // namespace relaymesh::admin
