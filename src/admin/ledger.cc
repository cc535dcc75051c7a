#include "admin/ledger.h"

#include <fmt/format.h>

#include <set>

#include "admin/page_once.h"
#include "admin/page_terms.h"
#include "admin/payload_once.h"
#include "admin/witnesses.h"
#include "base/codec.h"
#include "group/types.h"
#include "http/http.h"
#include "network/signed_map.h"
#include "node/messages.h"

namespace relaymesh::admin {
namespace {

using node::Day;
using std::chrono::days;

/// How many versions in a row may have been skipped, or lost, between two maps that are kept.
constexpr int kMostAbsentVersions = 100;
/// How far before a period pages are looked for, to learn which map was then in use. Gateways keep them so long.
constexpr days kLookBackForMaps{100};
/// For each bank and kind of fault.
constexpr size_t kMostSentences = 5;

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

void add_coverage(Findings& findings, NodeId bank, const network::Network& network, const Coverage& coverage) {
  const std::string& name = network.node(bank).name;
  std::vector<std::string> uncovered;
  for (const Gap& gap : coverage.gaps) {
    const double most_dollars = findings.unknown.add(bank, gap);
    if (gap.kind == Gap::Kind::kNoPage) uncovered.push_back(describe(gap, most_dollars));
  }
  add_sentences(findings.lacks, name, std::move(uncovered));
  add_sentences(findings.lacks, name, coverage.lost_pages);
  add_sentences(findings.notes, name, coverage.notes);
  if (coverage.witnesses.empty()) return;
  const std::vector<NodeId> witnesses(coverage.witnesses.begin(), coverage.witnesses.end());
  findings.notes.push_back(fmt::format("{}: that it had a run with no page is the word of {}", name,
                                       fmt::join(network.names(witnesses), ", ")));
}

}  // namespace

struct Ledger::Reading {
  Period period;
  WallTime now;
  Witnesses witnesses;
  std::vector<NodeId> all_banks;
  std::map<NodeId, BankPages> banks;
  std::set<Day> days_with_pages;
  /// By version of a kept map: when a page first shows it in use, and when each bank's pages last do.
  std::map<uint64_t, WallTime> first_use;
  std::map<uint64_t, std::map<NodeId, WallTime>> last_use;
  Findings findings;

  void note_use(const CheckedPage& checked) {
    const node::PagePlace& place = checked.page.place;
    // Only a wrong clock puts a page before the signing of its map.
    if (checked.map == nullptr || place.counted_until + 1s <= checked.map->signed_at) return;
    WallTime& first = first_use.try_emplace(checked.map->version, WallTime::max()).first->second;
    first = std::min(first, std::max<WallTime>({place.counted_from, checked.page.day, checked.map->signed_at}));
    WallTime& last = last_use[checked.map->version][checked.bank];
    last = std::max(last, std::min(place.counted_until, whole_day(checked.page.day).upper()));
  }

  /// By when that map is known to have replaced the earlier ones.
  [[nodiscard]] WallTime published_by(const network::Map& map) const {
    if (map.signed_at < period.first - kLookBackForMaps) return map.signed_at;
    return first_use.contains(map.version) ? first_use.at(map.version) : WallTime::max();
  }

  void note_in_use(const network::Map& map) {
    if (std::ranges::count(findings.maps, &map) > 0) return;
    findings.maps.push_back(&map);
    findings.unknown.add_map(map.network);
  }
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

// Finds which map was in use as the period began, where the pages of the day before do not show the last one signed.
Status Ledger::look_back_for_maps(Reading& reading) {
  const network::Map* last_signed = &map();
  while (last_signed != nullptr && last_signed->signed_at >= reading.period.first) {
    RM_ASSIGN(last_signed, map_beside(last_signed->version, -1));
  }
  if (last_signed == nullptr || last_signed->version == 1) return {};
  const auto is_early = [&](const auto& use) { return use.second <= reading.period.first; };
  std::vector<std::string> of_another_period;
  for (days back{2}; back <= kLookBackForMaps && reading.published_by(*last_signed) > reading.period.first; ++back) {
    const bool is_before_signing = reading.period.first - back < node::day_of(last_signed->signed_at);
    if (is_before_signing && std::ranges::any_of(reading.first_use, is_early)) break;
    for (const NodeId bank : reading.all_banks) {
      RM_ASSIGN(const std::vector<CheckedPage> pages, pages_of(bank, reading.period.first - back, of_another_period));
      for (const CheckedPage& checked : pages) reading.note_use(checked);
    }
  }
  return {};
}

// A map may be signed long before it is published. So it may be in use from its signing until a page shows a later one,
// and for a bank also until its own last page under it. A version that is absent between two that were kept may have
// been lost, and not just skipped, so it is taken to give a session to every bank that could have had a key.
Status Ledger::find_time_in_session(Reading& reading) {
  const TimeSpan period = reading.period.span();
  if (boost::icl::is_empty(period)) return {};
  RM_TRY(look_back_for_maps(reading));
  const uint64_t oldest_named = reading.last_use.empty() ? map().version : reading.last_use.begin()->first;
  WallTime until = period.upper();
  for (const network::Map* current = &map(); current != nullptr;) {
    const WallTime since = std::max(current->signed_at, period.lower());
    if (since < until) reading.note_in_use(*current);
    std::map<NodeId, WallTime>& last_pages = reading.last_use[current->version];
    for (const network::Session& session : current->network.sessions()) {
      for (const NodeId bank : {session.from, session.to}) {
        if (!current->enrolment(bank).keys.empty())
          reading.banks[bank].in_session += TimeSpan(since, std::max(until, last_pages[bank]));
      }
    }
    // A map of format 1 has no date, so those before it may have lasted as long.
    if (current->signed_at != WallTime()) until = std::clamp(reading.published_by(*current), period.lower(), until);
    if (until == period.lower() && current->version <= oldest_named) break;
    RM_ASSIGN(const network::Map* earlier, map_beside(current->version, -1));
    const TimeSpan between(earlier != nullptr ? std::max(earlier->signed_at, period.lower()) : period.lower(), until);
    if ((earlier != nullptr ? earlier->version : 0) + 1 < current->version && !boost::icl::is_empty(between)) {
      reading.note_in_use(*current);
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
  if (page.place.member > group::kMaxMembers) return fail("no group has a member {}", page.place.member);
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
      sound = reprice(checked->page, bank, map().network, checked->map);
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
  const auto fetch = [&](Day day) { return pages_of(bank, day, of_another_period); };
  PageOnce page_once(reading.period.first, fetch);
  PayloadOnce payload_once(reading.period.first, fetch);
  for (Day day = reading.period.first; day <= reading.period.last; day += days(1)) {
    const size_t earlier_faults = faults.size();
    RM_ASSIGN(std::vector<CheckedPage> pages, pages_of(bank, day, faults));
    if (days_of_strangers_.contains({bank, day})) widen(of_a_stranger, {day, day});
    std::set<uint64_t> copies;
    for (CheckedPage& checked : pages) {
      RM_ASSIGN(const bool is_copy, page_once.trim(checked.page));
      if (!is_copy) continue;
      copies.insert(checked.page.id);
      if (const Day first = node::day_of(checked.page.place.counted_from);
          !node::is_plausible(first, node::day_of(reading.now)))
        faults.push_back(
            fmt::format("a wrong clock dated a page of {} on {}", node::to_text(day), node::to_text(first)));
    }
    if (faults.size() > earlier_faults) seen.spoilt += whole_day(day);
    RM_TRY(payload_once.trim(pages));
    for (CheckedPage& checked : pages) {
      const bool is_copy = copies.contains(checked.page.id);
      if (!is_copy) add_mark(checked.page, seen);
      RM_TRY(forget_unnamed_peers(checked));
      take(checked);
      if (checked.page.place.member != 0) reading.findings.members[name].insert(checked.page.place.member);
      if (!checked.verified) widen(unverified, {day, day});
      if (is_copy) continue;
      reading.days_with_pages.insert(day);
      reading.note_use(checked);
      if (checked.map != nullptr) reading.note_in_use(*checked.map);
      RM_ASSIGN(const network::Map* next, checked.map != nullptr ? map_beside(checked.map->version, 1) : nullptr);
      if (next != nullptr && next->signed_at != WallTime() && node::day_of(next->signed_at) + days(1) < day)
        widen(outdated, {day, day});
      const uint64_t version = checked.page.map_version;
      RM_ASSIGN(const network::Map* of_its_version, map_of(version));
      reading.witnesses.add(checked, of_its_version == nullptr && version != 0 && version < map().version);
    }
  }
  // A restart may span midnight.
  for (const Day day : {reading.period.first - days(1), reading.period.last + days(1)}) {
    RM_ASSIGN(const std::vector<CheckedPage> pages, pages_of(bank, day, of_another_period));
    for (const CheckedPage& checked : pages) {
      add_mark(checked.page, seen);
      reading.note_use(checked);
    }
  }

  add_sentences(reading.findings.lacks, name, std::move(faults));
  if (const std::set<Day>& earlier = page_once.earlier_days(); !earlier.empty()) {
    reading.findings.notes.push_back(
        fmt::format("{}: a wrong clock dated some of its pages on {} too, and the bill of that time has them", name,
                    to_text(Period{*earlier.begin(), *earlier.rbegin()})));
  }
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
  period.last = std::min(period.last, node::day_of(now) + node::kNewestPage);
  Reading reading{period, now, {map().network, period}};
  for (size_t place = 0; place < map().network.nodes().size(); ++place) {
    if (!map().network.is_relay(static_cast<NodeId>(place))) reading.all_banks.push_back(static_cast<NodeId>(place));
  }
  for (const NodeId bank : reading.all_banks) RM_TRY(read_bank(bank, reading, take));
  RM_TRY(find_time_in_session(reading));
  reading.witnesses.hand_over(reading.findings.maps, reading.banks);
  for (const NodeId bank : reading.all_banks) {
    BankPages& pages = reading.banks[bank];
    if (stops.contains(bank)) pages.stops = stops.at(bank);
    add_coverage(reading.findings, bank, map().network, check_coverage(pages, period, now));
  }
  if (!reading.findings.unknown.entries().empty()) reading.findings.notes.push_back(reading.findings.unknown.summary());
  reading.findings.days_with_pages = reading.days_with_pages.size();
  return std::move(reading.findings);
}

}  // namespace relaymesh::admin
