#include "planner/recoding/trail.h"

#include "base/codec_parts.h"
#include "crypto/hash.h"
#include "planner/advice_codec.h"
#include "planner/recoding/optimum.h"

namespace relaymesh::planner::recoding {
namespace {

/// No plan that is tried puts this many shares on a link, so more room than that changes nothing.
constexpr double kBoundlessShare = 4;
constexpr size_t kAny = SIZE_MAX;
constexpr size_t kSidesInAByte = 4;

}  // namespace

void Trail::write_links(Writer& out, std::span<const LinkId> links) const {
  write_list(out, links, [&](Writer& to, LinkId link) {
    to.varint(index(terrain_.tail(link))).varint(index(terrain_.head(link)));
  });
}

/// A link that the map has lost is a fault of `in`.
std::vector<LinkId> Trail::read_links(Reader& in) const {
  return read_list(in, kAny, [&](Reader& from) {
    const NodeId tail = read_node(from);
    const std::optional<LinkId> link = terrain_.network().find_link(tail, read_node(from));
    from.require(link.has_value());
    return link.value_or(LinkId{});
  });
}

void Trail::note_round(const Subgraph& graph, std::span<const PricedCut> cuts, std::span<const Detour> detours) {
  write_links(rounds_, graph.links());
  write_list(rounds_, cuts, [&](Writer& out, const PricedCut& priced) {
    write_list(out.real(priced.value), priced.cut->failed, [](Writer& to, Unit unit) { to.varint(unit); });
    Bytes sides((graph.nodes().size() + kSidesInAByte - 1) / kSidesInAByte);
    for (size_t vertex = 0; vertex < graph.nodes().size(); ++vertex) {
      const auto side = static_cast<uint8_t>(priced.cut->sides[index(graph.nodes()[vertex])]);
      sides[vertex / kSidesInAByte] |= side << 2 * (vertex % kSidesInAByte);
    }
    out.blob(sides);
  });
  write_list(rounds_, detours, [&](Writer& out, const Detour& detour) {
    write_links(out, detour);
    taken_.insert(taken_.end(), detour.begin(), detour.end());
  });
}

bool Trail::brings_the_same_detours(Reader& rounds) const {
  const std::vector<LinkId> links = read_links(rounds);
  if (!rounds.ok()) return false;
  const Subgraph graph(terrain_, links);
  std::vector<Cut> cuts(rounds.count(kAny));
  std::vector<PricedCut> priced;
  for (Cut& cut : cuts) {
    priced.push_back({rounds.real(), &cut});
    cut.failed = read_list(rounds, kAny, [](Reader& in) { return static_cast<Unit>(in.varint()); });
    const ByteView sides = rounds.blob(rounds.remaining());
    if (sides.size() * kSidesInAByte < graph.nodes().size()) return false;
    cut.sides.resize(terrain_.node_count());
    for (size_t vertex = 0; vertex < graph.nodes().size(); ++vertex) {
      cut.sides[index(graph.nodes()[vertex])] =
          static_cast<Side>(sides[vertex / kSidesInAByte] >> 2 * (vertex % kSidesInAByte) & 3);
    }
  }
  const std::vector<Detour> detours = read_list(rounds, kAny, [&](Reader& in) { return read_links(in); });
  return rounds.ok() && next_detours(terrain_, graph, priced) == detours;
}

/// All that the LP and the rounding read. Between the optimum's nodes they may take up any link.
Bytes Trail::facts_of(std::vector<LinkId> taken, const Shares& optimum) const {
  const network::Network& network = terrain_.network();
  const std::vector<LinkId> at_start = shares_of(network, stripes_).links;
  taken.insert(taken.end(), at_start.begin(), at_start.end());
  const Subgraph used(terrain_, optimum.links);
  for (const NodeId node : used.nodes()) {
    std::ranges::copy_if(network.links_from(node), std::back_inserter(taken),
                         [&](LinkId link) { return std::ranges::count(used.nodes(), terrain_.head(link)) > 0; });
  }
  Writer out;
  write_plan(out, stripes_);
  out.varint(terrain_.z()).varint(terrain_.carriers_fail() ? 1 : 0);
  out.varint(effort_.patience_rounds).real(effort_.least_saving).varint(effort_.rounds).varint(effort_.work);
  write_links(out, taken);
  for (const LinkId link : taken) {
    const NodeId tail = terrain_.tail(link);
    const double boundless = kBoundlessShare * static_cast<double>(network.links_from(tail).size());
    out.real(terrain_.price(link)).real(network.link(link).price_per_gb);
    out.real(std::min(terrain_.room(link), kBoundlessShare)).real(std::min(terrain_.room(tail), boundless));
    out.varint(terrain_.unit(terrain_.head(link)));
  }
  return to_bytes(crypto::sha256(out.view()));
}

Bytes Trail::seal(const Finding& finding) const {
  Writer out;
  write_links(out, taken_);
  write_links(out, finding.optimum.links);
  out.blob(facts_of(taken_, finding.optimum)).blob(rounds_.view());
  for (const double amount : finding.optimum.amounts) out.real(amount);
  write_list(out, finding.plans, write_plan);
  return to_bytes(out.view());
}

std::optional<Finding> Trail::retrace(ByteView sealed) const {
  Reader in(sealed);
  std::vector<LinkId> taken = read_links(in);
  Finding finding{{read_links(in)}};
  const ByteView facts = in.blob(in.remaining());
  if (!in.ok() || !std::ranges::equal(facts, facts_of(std::move(taken), finding.optimum))) return std::nullopt;
  for (Reader rounds(in.blob(in.remaining())); rounds.remaining() > 0;) {
    if (terrain_.stopped() || !brings_the_same_detours(rounds)) return std::nullopt;
  }
  finding.optimum.amounts.resize(finding.optimum.links.size());
  for (double& amount : finding.optimum.amounts) amount = in.real();
  finding.plans = read_list(in, kAny, read_plan);
  return in.finished() ? std::optional(std::move(finding)) : std::nullopt;
}

}  // namespace relaymesh::planner::recoding
