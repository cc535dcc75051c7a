#include <set>

#include "base/base64.h"
#include "custody/receipts/bundle.h"
#include "gateway/api/handlers.h"
#include "gateway/api/reports.h"
#include "gateway/forwarding/tunnels.h"
#include "ledger/days.h"
#include "network/final_statement.h"

namespace relaymesh::gateway {
namespace {

using Code = custody::Refusal::Code;

std::string parameter(const Call& call, std::string_view name) {
  return std::string(call.request().parameter(name).value_or(""));
}

/// From `ERA.SEQ`.
custody::Outcome<custody::ReceiptCursor> parse_cursor(std::string_view text) {
  if (text.empty()) return {};
  const size_t dot = text.find('.');
  const auto era = parse_seq(text.substr(0, dot), "");
  const auto seq = parse_seq(text.substr(dot + 1), "");
  if (dot == std::string_view::npos || !era || !seq)
    return custody::refuse(Code::kInvalid, "after must be the `next` of the page before");
  return custody::ReceiptCursor{*era, *seq};
}

custody::Outcome<custody::ReceiptFilter> filter_of(const custody::BundleScope& scope) {
  custody::ReceiptFilter filter{.id = scope.id};
  const std::optional<node::Day> first = node::parse_day(scope.first_day);
  const std::optional<node::Day> last = node::parse_day(scope.last_day);
  if ((!first && !scope.first_day.empty()) || (!last && !scope.last_day.empty()))
    return custody::refuse(Code::kInvalid, "write a day as YYYY-MM-DD");
  if (first && last && *first > *last) return custody::refuse(Code::kInvalid, "the period starts after it ends");
  if (first) filter.from = *first;
  if (last) filter.until = *last + std::chrono::days(1);
  return filter;
}

/// The ends of a channel's session, the sender first.
std::pair<NodeId, NodeId> ends_with(const Gateway& gateway, NodeId peer, bool sent) {
  return sent ? std::pair(gateway.self(), peer) : std::pair(peer, gateway.self());
}

/// The channels that this disk has, and those that have left the map, of which an old disk may know nothing.
std::set<std::string> channels_ever(const Gateway& gateway, NodeId peer, bool sent) {
  const std::vector<std::string> held =
      gateway.custody(peer).named_channels(peer, sent ? custody::Side::kOutbox : custody::Side::kInbox);
  std::set<std::string> names(held.begin(), held.end());
  if (std::ranges::count(sent ? gateway.stores().outbox_peers() : gateway.stores().inbox_peers(), peer) > 0)
    names.emplace();
  for (const network::Tombstone& ended : gateway.map().tombstones) {
    if (std::pair(ended.from, ended.to) == ends_with(gateway, peer, sent)) names.insert(ended.channel);
  }
  return names;
}

/// A disk may be an old one until it has compared chains. Once the channel has left the map it never will, and only a
/// final statement can show that it has all.
bool may_lack_receipts(const Gateway& gateway, const ChannelId& channel, bool sent) {
  const custody::Custody& custody = gateway.custody(channel);
  if (!(sent ? custody.outbox_stats(channel).catching_up : custody.inbox_stats(channel).catching_up)) return false;
  if (sent ? gateway.sends_to(channel) : gateway.receives_from(channel)) return true;
  const auto [from, to] = ends_with(gateway, channel.peer, sent);
  const auto ends = network::tombstones_of(gateway.map(), from, to, channel.name);
  if (ends.empty()) return true;
  const uint64_t held = sent ? custody.outbox_stats(channel).receipted_seq : custody.inbox_stats(channel).last_seq;
  // An outcome that the sender never confirmed is left out.
  if (const auto last = custody.proof(channel, held);
      !sent && !last && last.error().code == custody::Refusal::Code::kCatchingUp)
    return true;
  const std::vector<network::FinalStatement> statements = network::genuine_statements(gateway.map(), ends.back());
  return statements.empty() || std::ranges::any_of(statements, [&](const auto& one) { return one.last > held; });
}

}  // namespace

void get_archive(const Call& call) {
  const Gateway& gateway = call.gateway();
  // The bundle covers this map's banks, and their pages may come from members that are sure of a later one.
  if (!gateway.ties().has_newest_map()) return call.exchange().respond(no_owner());
  if (!gateway.map().salted_planning_digest) {
    return call.refuse_as_invalid("this map cannot be shown without its prices: ask the operator for the next version");
  }
  call.answer(200, ArchiveReport{gateway.name_of(gateway.self()),
                                 to_base64(call.api().control.membership().signed_keys().view())}
                       .view());
}

void get_archive_page(const Call& call, const ChannelId& channel, const std::string& direction) {
  custody::Seal seal{
      .scope = {parameter(call, "id"), parameter(call, "first_day"), parameter(call, "last_day"), channel.name},
      .peer = call.gateway().name_of(channel.peer),
      .sent = direction == "sent",
      .after = parameter(call, "after")};
  const Bytes bundle = from_hex(parameter(call, "bundle")).value_or(Bytes());
  if (bundle.size() != seal.bundle.size()) return call.refuse_as_invalid("bundle must be the SHA-256 of its header");
  std::ranges::copy(bundle, seal.bundle.begin());
  // With no channel named, the pages go through them all, and a cursor in a named one starts with `CHANNEL:`.
  const size_t colon = channel.name.empty() ? seal.after.find(':') : std::string::npos;
  const ChannelId current(channel.peer, colon == std::string::npos ? channel.name : seal.after.substr(0, colon));
  const auto after = parse_cursor(std::string_view(seal.after).substr(colon + 1));
  if (!after) return call.refuse(after.error());
  const auto filter = filter_of(seal.scope);
  if (!filter) return call.refuse(filter.error());
  const Gateway& gateway = call.gateway();
  const std::set<std::string> names = channels_ever(gateway, channel.peer, seal.sent);
  seal.catching_up =
      gateway.awaits_map() || (names.contains(current.name) && may_lack_receipts(gateway, current, seal.sent));
  if (const auto later = names.upper_bound(current.name); channel.name.empty() && later != names.end())
    seal.next = *later + ":";

  const bool is_unknown = !gateway.awaits_map() && !channel.name.empty() && !names.contains(channel.name);
  const auto answer = [call, seal, is_unknown, prefix = seal.after.substr(0, colon + 1)](
                          const custody::Outcome<custody::ReceiptPage>& page) mutable {
    if (!page) return call.refuse(page.error());
    seal.catching_up |= page->has_gap;
    if (page->next) seal.next = fmt::format("{}{}.{}", prefix, page->next->era, page->next->seq);
    const crypto::Identity& key = call.gateway().charter().credentials.current(call.gateway().map());
    call.answer(200, {{"lines", custody::bundle_page(page->receipts, seal, key)},
                      {"receipts", std::ranges::count(page->receipts, custody::Fate::kStored, &custody::Receipt::fate)},
                      {"next", seal.next},
                      {"by_name", true},
                      {"unknown_channel", is_unknown},
                      {"may_lack_some", seal.catching_up}});
  };
  call.gateway().custody(channel).all_receipts(current, seal.sent, *after, *filter, answer);
}

}  // namespace relaymesh::gateway
