#include "protocol/plans/meter.h"

#include <utility>

namespace relaymesh::protocol {
namespace {

constexpr size_t kMostNamedRoutes = 8192;
/// What relays' news may count for, for each message that is no session's. It is several times what they take.
constexpr size_t kNewsBytes = 4 << 10;
constexpr size_t kMostAnswerCredit = 1 << 20;
/// A relay's word may overtake the acknowledgement that has the promise.
constexpr uint64_t kTopUpsOnTrust = 16;

/// Sums over a plan's edges, each by some weight.
struct Sums {
  double symbols = 0;
  double tag_bytes = 0;
  double edges = 0;
};

struct Shape {
  double stream_bytes = 0;
  double symbol_bytes = 0;
  double frame_bytes = 0;

  double symbols_sent = 0;    ///< By the sender.
  double symbols_needed = 0;  ///< Across each cut.
};

void add(BillParts& parts, const Sums& sums, const Shape& shape, Meter::Use use) {
  const double symbols = sums.symbols * shape.symbol_bytes;
  const double framing = sums.edges * shape.frame_bytes;

  if (use != Meter::Use::kData) {
    (use == Meter::Use::kResend ? parts.resends : parts.control) += symbols + sums.tag_bytes + framing;
    return;
  }
  const double needed = shape.stream_bytes * sums.symbols / shape.symbols_needed;
  const double payload = std::min(needed, shape.stream_bytes * sums.symbols / shape.symbols_sent);
  parts.payload += payload;
  parts.surplus += needed - payload;
  parts.rounding += symbols - needed;
  parts.tags += sums.tag_bytes;
  parts.framing += framing;
}

}  // namespace

Meter::Meter(const Keyring& keyring, const Health& health) : keyring_(keyring), health_(health) {
  expect(keyring.self(), kMostAnswerCredit);
}

double Meter::count_link(NodeId peer, NodeId from, NodeId to, size_t bytes, bool rejected, size_t frames) {
  // A route may be older than the map.
  const auto link = keyring_.network().link_between(from, to);
  if (!link) return 0;
  const uint64_t key = uint64_t{index(peer)} << 32 | index(from) << 16 | index(to);
  LinkUsage& usage = usage_.try_emplace(key, LinkUsage{.from = from, .to = to, .peer = peer}).first->second;
  usage.bytes += bytes;
  usage.ip_bytes += frames * wire::ip_bytes(bytes / frames - wire::kLinkOverheadBytes);
  if (rejected) usage.rejected_bytes += bytes;
  return keyring_.network().link(*link).price_per_gb / 1e9;
}

void Meter::count_control(NodeId peer, NodeId from, NodeId to, size_t bytes) {
  bytes += wire::kLinkOverheadBytes;
  Account& account = accounts_[peer];
  account.bytes.control += static_cast<double>(bytes);
  account.dollars.control += static_cast<double>(bytes) * count_link(peer, from, to, bytes);
}

void Meter::count_plan(NodeId peer, const LivePlan& plan) {
  const wire::Plan& laid = plan.layout.plan;
  for (const wire::Edge& edge : laid.edges)
    count_control(peer, laid.vertices[edge.from], laid.vertices[edge.to], plan.installed->facts.frame.size());
}

void Meter::count_generation(NodeId peer, const LivePlan& plan, const wire::GenerationHeader& header,
                             size_t stream_bytes, Use use) {
  const wire::Plan& laid = plan.layout.plan;
  const size_t frame_bytes = wire::encode(wire::SymbolsFrame{.generation = header}).size() + wire::kLinkOverheadBytes;
  Shape shape{static_cast<double>(stream_bytes), static_cast<double>(header.geometry.symbol_bytes),
              static_cast<double>(frame_bytes)};
  shape.symbols_needed = laid.source_symbols;
  Sums bytes;
  Sums dollars;
  for (size_t number = 0; number < laid.edges.size(); ++number) {
    const wire::Edge& edge = laid.edges[number];
    const LinkEnds link{laid.vertices[edge.from], laid.vertices[edge.to]};
    // A mixer never sends more symbols than can be independent.
    const size_t symbols = laid.recoded && edge.from != 0 ? std::min(edge.symbols, laid.source_symbols) : edge.symbols;
    const size_t tag_bytes = symbols * (header.geometry.coefficient_bytes() + plan.tags[number] * coding::kTagBytes);
    const size_t total = symbols * header.geometry.symbol_bytes + tag_bytes + frame_bytes;
    const double price = count_link(peer, link.from, link.to, total, health_.is_failing(link));
    for (auto [sums, weight] : {std::pair(&bytes, 1.0), std::pair(&dollars, price)}) {
      sums->symbols += weight * static_cast<double>(symbols);
      sums->tag_bytes += weight * static_cast<double>(tag_bytes);
      sums->edges += weight;
    }
    if (edge.from == 0) shape.symbols_sent += edge.symbols;
    if (edge.from == 0 || !laid.recoded) continue;
    TopUpRoom& room = top_up_room_[peer].try_emplace(link, TopUpRoom{kTopUpsOnTrust}).first->second;
    room.bytes += wire::kMaxTopUps * total;
    room.largest_frame_bytes = std::max<uint64_t>(room.largest_frame_bytes, total);
  }
  add(accounts_[peer].bytes, bytes, shape, use);
  add(accounts_[peer].dollars, dollars, shape, use);
}

void Meter::on_promises(NodeId peer, uint64_t count) {
  for (auto& [link, room] : top_up_room_[peer])
    room.frames =
        std::min<uint64_t>(room.frames + wire::kMaxTopUps * std::min<uint64_t>(count, UINT32_MAX), UINT32_MAX);
}

void Meter::count_top_ups(NodeId relay, const wire::TopUps& sent) {
  const LinkEnds link{relay, sent.neighbour};
  const auto found = top_up_room_[sent.peer].find(link);
  if (found == top_up_room_[sent.peer].end()) return;
  TopUpRoom& room = found->second;
  const uint64_t frames = std::min<uint64_t>({sent.frames, room.frames, room.bytes / wire::kLinkOverheadBytes});
  if (frames == 0) return;
  const uint64_t overhead_bytes = frames * wire::kLinkOverheadBytes;
  const uint64_t most_bytes = std::min(room.bytes, frames * room.largest_frame_bytes);
  const uint64_t bytes = std::min(sent.bytes, most_bytes - overhead_bytes) + overhead_bytes;
  room.frames -= frames;
  room.bytes -= bytes;
  const double price = count_link(sent.peer, link.from, link.to, bytes, health_.is_failing(link), frames);
  accounts_[sent.peer].bytes.surplus += static_cast<double>(bytes);
  accounts_[sent.peer].dollars.surplus += static_cast<double>(bytes) * price;
  top_up_dollars_[sent.peer] += static_cast<double>(bytes) * price;
}

double Meter::take_top_up_dollars(NodeId peer) {
  const auto taken = top_up_dollars_.extract(peer);
  return taken ? taken.mapped() : 0;
}

void Meter::name_route(const wire::Route& route) {
  if (named_[0].size() == kMostNamedRoutes / 2) named_[1] = std::exchange(named_[0], {});
  named_[0].insert(route);
}

bool Meter::is_named(const wire::Route& route) const { return named_[0].contains(route) || named_[1].contains(route); }

void Meter::expect(NodeId peer, size_t bytes) {
  size_t& credit = answer_credit_[peer];
  credit = std::min(credit + bytes, kMostAnswerCredit);
}

void Meter::count_envelope(NodeId peer, const wire::Envelope& envelope) {
  const size_t bare_bytes = wire::encode(envelope).size() - envelope.macs.size() * sizeof(crypto::ShortMac);
  const wire::Route& route = envelope.route;
  if (route.front() == keyring_.self()) {
    name_route(route);
    if (peer == keyring_.self()) expect(peer, kNewsBytes);
  } else {
    const wire::Route outward(route.rbegin(), route.rend());
    size_t& credit = answer_credit_[peer];
    if (!is_named(outward) || envelope.body.size() > credit) return;
    name_route(outward);
    credit -= envelope.body.size();
  }
  for (size_t hop = 1; hop < route.size(); ++hop) {
    count_control(peer, route[hop - 1], route[hop], bare_bytes + (route.size() - hop) * sizeof(crypto::ShortMac));
  }
}

void Meter::count_trace_reply(NodeId peer, const wire::Route& route, const TraceResult& result) {
  const size_t layers = result.hops.size() - 1;
  const size_t head_bytes = wire::encode(wire::TraceReply{}).size();
  for (size_t hop = 1; hop <= layers; ++hop) {
    count_control(peer, route[hop], route[hop - 1], head_bytes + result.reply_bytes * (layers - hop + 1) / layers);
  }
}

Meter::Account Meter::account(NodeId peer) const {
  const auto found = accounts_.find(peer);
  return found == accounts_.end() ? Account{} : found->second;
}

std::map<NodeId, Meter::Account> Meter::take_accounts(const std::function<bool(NodeId peer)>& goes) {
  std::map<NodeId, Account> taken;
  std::erase_if(accounts_, [&](auto& entry) {
    return entry.first != keyring_.self() && goes(entry.first) && taken.insert(entry).second;
  });
  return taken;
}

void Meter::add_control(NodeId peer, const Account& spent) {
  accounts_[peer].bytes.control += spent.bytes.control;
  accounts_[peer].dollars.control += spent.dollars.control;
}

std::vector<LinkUsage> Meter::take_usage() {
  std::vector<LinkUsage> usage;
  for (const auto& [key, link] : usage_) usage.push_back(link);
  usage_.clear();
  return usage;
}

}  // namespace relaymesh::protocol
