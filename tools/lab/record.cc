#include "lab/record.h"

#include <algorithm>
#include <boost/describe.hpp>
#include <boost/json.hpp>

namespace relaymesh::planner {
BOOST_DESCRIBE_STRUCT(Stripe, (), (route, symbols))
BOOST_DESCRIBE_STRUCT(PlanLink, (), (from, to, symbols))
BOOST_DESCRIBE_STRUCT(Plan, (), (kind, source_symbols, links, stripes))
}  // namespace relaymesh::planner

namespace relaymesh::wire {
BOOST_DESCRIBE_STRUCT(Edge, (), (from, to, symbols))
BOOST_DESCRIBE_STRUCT(Plan, (), (source_symbols, recoded, vertices, edges))
}  // namespace relaymesh::wire

namespace relaymesh::protocol {
BOOST_DESCRIBE_STRUCT(BillParts, (), (payload, surplus, rounding, tags, framing, control, resends))
}  // namespace relaymesh::protocol

namespace relaymesh::lab {

BOOST_DESCRIBE_STRUCT(Spell, (), (on_link, place, name, total, from_ms, until_ms, member))
BOOST_DESCRIBE_STRUCT(SessionView, (), (at_ms, session, state, plan))
BOOST_DESCRIBE_STRUCT(Activity, (), (from_ms, until_ms, sending, advancing, launched_bytes))
BOOST_DESCRIBE_STRUCT(Hold, (), (at_ms, session, by))
BOOST_DESCRIBE_STRUCT(Drops, (), (from_ms, until_ms, node, reason, frames))
BOOST_DESCRIBE_STRUCT(GatewayTotals, (),
                      (process, before_trace, stream_bytes, generations, recoded_generations, resent_generations,
                       undecodable, bytes, dollars))
BOOST_DESCRIBE_STRUCT(Replan, (), (at_ms, took_ms))
BOOST_DESCRIBE_STRUCT(Accusation, (), (at_ms, relay))
BOOST_DESCRIBE_STRUCT(Launch, (), (at_ms, sample, session, plan, plan_since_ms))
BOOST_DESCRIBE_STRUCT(Crossing, (), (sample, edge, symbols, at_ms))
BOOST_DESCRIBE_STRUCT(Sighting, (), (at_ms, sample, edge, where))
BOOST_DESCRIBE_STRUCT(Seizure, (), (sample, edge))
BOOST_DESCRIBE_STRUCT(Stranding, (), (at_ms, sample, edge))
BOOST_DESCRIBE_STRUCT(Trespass, (), (session, relay, what, reporter))
BOOST_DESCRIBE_STRUCT(Observations, (),
                      (views, activity, totals, replans, accusations, launches, crossings, seizures, trespasses,
                       strandings, sightings, holds, drops))
BOOST_DESCRIBE_STRUCT(Submission, (), (batch, attempts, accepted, receipt_ms, receipt_seq, receipt_exact, soundness))
BOOST_DESCRIBE_STRUCT(Refusal, (), (session, asked_ms, answered_ms, in_doubt))
BOOST_DESCRIBE_STRUCT(Reading, (), (session, seq, batch, exact))
BOOST_DESCRIBE_STRUCT(Unread, (), (session, from_seq, channel))
BOOST_DESCRIBE_STRUCT(LinkTotals, (),
                      (bytes, rejected_bytes, recoded_bytes, repair_bytes, control_bytes, dollars, wire_bytes,
                       wire_dollars, junk_wire_bytes, junk_wire_dollars))
BOOST_DESCRIBE_STRUCT(MeterReading, (), (at_ms, wire_bytes, wire_dollars))
BOOST_DESCRIBE_STRUCT(Holdings, (), (processes, rss_mb, heap_mb, descriptors, disk_mb, ledger_mb))
BOOST_DESCRIBE_STRUCT(ResourceSample, (), (at_ms, relays, gateways, coordinator))
BOOST_DESCRIBE_STRUCT(RoleUsage, (), (cpu_seconds, peak_rss_mb))
BOOST_DESCRIBE_STRUCT(NodeLoad, (), (node, computing, sending, storing, queued, busiest_running, busiest_queued))
BOOST_DESCRIBE_STRUCT(HostLoad, (), (cores, user, kernel, awaiting_disk, stolen, nodes))
BOOST_DESCRIBE_STRUCT(HostTotals, (),
                      (host, processes, window_ms, closed_ms, links, kernel_bytes, relays, gateways,
                       honest_relay_peak_rss_mb, lab_cpu_seconds, idle_ms, idle_links, idle_cpu_seconds, resources,
                       crashes, meter_readings, closed_while_sending, load))
BOOST_DESCRIBE_STRUCT(Optimum, (), (feasible, per_gb, link_bytes))
BOOST_DESCRIBE_STRUCT(Setup, (), (workload_digest, hosts, compressible, copies, surplus, recoding, exact_optimum))
BOOST_DESCRIBE_STRUCT(Record, (), (setup, optima, hosts, spells, submissions, refusals, readings, seen, unread))

namespace {

namespace json = boost::json;

constexpr int64_t kFormatVersion = 2;

template <typename T>
using Members = boost::describe::describe_members<T, boost::describe::mod_public>;
template <typename T>
constexpr bool kIsVector = false;
template <typename T>
constexpr bool kIsVector<std::vector<T>> = true;

/// A record of an earlier release lacks the members after so many.
template <typename T>
constexpr size_t kFirstMembers = SIZE_MAX;
template <>
constexpr size_t kFirstMembers<Activity> = 4;
template <>
constexpr size_t kFirstMembers<Crossing> = 3;
template <>
constexpr size_t kFirstMembers<Trespass> = 3;
template <>
constexpr size_t kFirstMembers<Observations> = 9;
template <>
constexpr size_t kFirstMembers<HostTotals> = 17;
template <>
constexpr size_t kFirstMembers<Setup> = 5;
template <>
constexpr size_t kFirstMembers<Record> = 8;

/// A struct is the array of its members, which keeps a million batches small.
template <typename T>
json::value pack(const T& value) {
  if constexpr (std::is_enum_v<T>) {
    return static_cast<uint64_t>(value);
  } else if constexpr (std::is_same_v<T, std::optional<NodeId>>) {
    return value ? pack(*value) : json::value();
  } else if constexpr (kIsVector<T>) {
    json::array items;
    for (const auto& item : value) items.push_back(pack(item));
    return items;
  } else if constexpr (boost::describe::has_describe_members<T>::value) {
    json::array items;
    boost::mp11::mp_for_each<Members<T>>([&](auto member) { items.push_back(pack(value.*member.pointer)); });
    return items;
  } else {
    return json::value(value);
  }
}

template <typename T>
void unpack(const json::value& packed, T& value) {
  if constexpr (std::is_enum_v<T>) {
    value = static_cast<T>(packed.to_number<std::underlying_type_t<T>>());
  } else if constexpr (std::is_same_v<T, std::optional<NodeId>>) {
    if (!packed.is_null()) unpack(packed, value.emplace());
  } else if constexpr (kIsVector<T>) {
    for (const json::value& item : packed.as_array()) unpack(item, value.emplace_back());
  } else if constexpr (boost::describe::has_describe_members<T>::value) {
    size_t next = 0;
    boost::mp11::mp_for_each<Members<T>>([&](auto member) {
      if (next < kFirstMembers<T> || next < packed.as_array().size()) unpack(packed.at(next++), value.*member.pointer);
    });
  } else {
    value = json::value_to<T>(packed);
  }
}

template <typename T>
std::string encode_versioned(const T& value) {
  return json::serialize(json::object{{"lab_record", kFormatVersion}, {"body", pack(value)}});
}

template <typename T>
Result<T> decode_versioned(std::string_view text) {
  try {
    const json::value document = json::parse(text);
    if (document.at("lab_record") != kFormatVersion)
      return fail("it is not in version {} of the format", kFormatVersion);
    T value;
    unpack(document.at("body"), value);
    return value;
  } catch (const std::exception&) {
    return fail("it is not a whole record of `lab run --record`");
  }
}

/// Each host notes every fault, by its own clock.
std::vector<Spell> join_overlapping(std::vector<Spell> spells) {
  const auto kind = [](const Spell& spell) { return std::tie(spell.on_link, spell.place, spell.member, spell.name); };
  std::ranges::sort(spells, {},
                    [&](const Spell& spell) { return std::tuple_cat(kind(spell), std::tie(spell.from_ms)); });
  std::vector<Spell> joined;
  for (Spell& spell : spells) {
    if (!joined.empty() && kind(joined.back()) == kind(spell) && spell.from_ms <= joined.back().until_ms) {
      joined.back().until_ms = std::max(joined.back().until_ms, spell.until_ms);
    } else {
      joined.push_back(std::move(spell));
    }
  }
  return joined;
}

}  // namespace

void LinkTotals::add(const LinkTotals& other) {
  boost::mp11::mp_for_each<Members<LinkTotals>>([&](auto part) { this->*part.pointer += other.*part.pointer; });
}

void GatewayTotals::add(const GatewayTotals& other, int times) {
  for (const auto count : {&GatewayTotals::stream_bytes, &GatewayTotals::generations, &GatewayTotals::undecodable,
                           &GatewayTotals::recoded_generations, &GatewayTotals::resent_generations}) {
    this->*count += times * other.*count;
  }
  boost::mp11::mp_for_each<Members<protocol::BillParts>>([&](auto part) {
    bytes.*part.pointer += times * other.bytes.*part.pointer;
    dollars.*part.pointer += times * other.dollars.*part.pointer;
  });
}

void append(Observations& to, Observations from) {
  for (const GatewayTotals& newer : from.totals) {
    std::erase_if(to.totals, [&](const GatewayTotals& older) {
      return older.process == newer.process && older.before_trace == newer.before_trace;
    });
  }
  boost::mp11::mp_for_each<Members<Observations>>(
      [&](auto member) { append(to.*member.pointer, std::move(from.*member.pointer)); });
}

Result<Record> merge(std::vector<Record> parts) {
  if (parts.empty()) return fail("there are no records to merge");
  Record whole{.setup = parts.front().setup, .optima = parts.front().optima};
  for (Record& part : parts) {
    if (pack(part.setup) != pack(whole.setup)) return fail("the records are from different workloads or options");
    append(whole.hosts, std::move(part.hosts));
    append(whole.spells, std::move(part.spells));
    append(whole.submissions, std::move(part.submissions));
    append(whole.refusals, std::move(part.refusals));
    append(whole.readings, std::move(part.readings));
    append(whole.seen, std::move(part.seen));
    append(whole.unread, std::move(part.unread));
  }
  whole.spells = join_overlapping(std::move(whole.spells));
  std::ranges::sort(whole.hosts, {}, &HostTotals::host);
  for (uint32_t host = 0; host < whole.setup.hosts; ++host) {
    if (const auto count = std::ranges::count(whole.hosts, host, &HostTotals::host); count != 1) {
      return fail("the run had {} hosts, and host {} has {} records: give one for each", whole.setup.hosts, host,
                  count);
    }
  }
  return whole;
}

Status check_belongs(const Record& record, const Workload& workload) {
  if (record.setup.workload_digest != workload.digest()) return fail("it is the record of another workload");
  const network::Network& network = workload.network;
  const auto all = [](const auto& items, auto fits) { return std::ranges::all_of(items, fits); };
  const auto is_session = [&](SessionIndex session) { return session < network.sessions().size(); };
  const auto of_session = [&](const auto& item) { return is_session(item.session); };
  const auto is_node = [&](NodeId node) { return network.has(node); };
  const auto is_launch = [&](const Launch& launch) {
    const auto runs_forward = [&](const wire::Edge& edge) {
      return edge.from < edge.to && edge.to < launch.plan.vertices.size();
    };
    return of_session(launch) && launch.plan.vertices.size() > 1 && all(launch.plan.vertices, is_node) &&
           all(launch.plan.edges, runs_forward);
  };
  const size_t batches = workload.batches.size();
  const bool fits =
      record.optima.size() == network.sessions().size() && record.setup.surplus.size() == record.optima.size() &&
      !record.hosts.empty() && all(record.refusals, of_session) && all(record.seen.views, of_session) &&
      all(record.seen.launches, is_launch) && all(record.unread, of_session) &&
      all(record.spells, [&](const Spell& s) { return !s.on_link || s.place < network.links().size(); }) &&
      all(record.submissions, [&](const Submission& s) { return s.batch < batches; }) &&
      all(record.readings,
          [&](const Reading& r) { return of_session(r) && (r.batch < batches || r.batch == r.kUnknown); }) &&
      all(record.seen.activity,
          [&](const Activity& a) { return all(a.sending, is_session) && all(a.advancing, is_session); }) &&
      all(record.seen.trespasses, [&](const Trespass& t) { return of_session(t) && is_node(t.relay); }) &&
      all(record.seen.drops, [&](const Drops& d) { return is_node(d.node); }) &&
      all(record.hosts,
          [&](const HostTotals& h) { return all(h.load.nodes, [&](const NodeLoad& n) { return is_node(n.node); }); }) &&
      all(record.seen.accusations, [&](const Accusation& a) { return is_node(a.relay); });
  if (!fits) return fail("it is damaged: it names a session, node, link or batch that the workload lacks");
  return {};
}

std::string encode(const Observations& observations) { return encode_versioned(observations); }
Result<Observations> decode_observations(std::string_view text) { return decode_versioned<Observations>(text); }
std::string encode(const Record& record) { return encode_versioned(record); }
Result<Record> decode_record(std::string_view text) { return decode_versioned<Record>(text); }

}  // namespace relaymesh::lab
