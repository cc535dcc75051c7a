#include "gateway/causes.h"

#include <fmt/format.h>

namespace relaymesh::gateway {
namespace {

using protocol::SessionState;

/// With less than this ahead of it, a batch is simply on its way.
constexpr uint64_t kLargeBytes = 4'000'000;
/// An idle sender checks one of its sessions twice a second, and may have one with every bank.
constexpr Duration kLeastSuspectSilence = 10s;
constexpr Duration kSilencePerBank = 1s;

std::optional<Cause> disk_cause(const custody::DiskStats& disk) {
  if (disk.failure) {
    return Cause{"disk_failed", fmt::format("the disk has failed ({})", *disk.failure),
                 "repair it and restart the gateway, which confirms nothing until then"};
  }
  if (!disk.shortage) return std::nullopt;
  return Cause{"disk_short", fmt::format("the store has to wait ({})", *disk.shortage),
               "make room on this machine, and it carries on by itself"};
}

std::optional<Cause> clock_warning(std::string_view other, std::chrono::seconds ahead,
                                   std::string_view wrong = "the wrong clock") {
  if (ahead == 0s) return std::nullopt;
  const std::chrono::seconds apart = std::chrono::abs(ahead);
  const std::string amount = apart < 2h
                                 ? fmt::format("{} minutes", std::chrono::round<std::chrono::minutes>(apart).count())
                                 : fmt::format("{} hours", std::chrono::round<std::chrono::hours>(apart).count());
  return Cause{"clock",
               fmt::format("the clock at {} is {} {} this one", other, amount, ahead > 0s ? "ahead of" : "behind"),
               fmt::format("set {} right. It holds up no batch, but receipts have its time", wrong)};
}

Cause unheard_peer_cause(std::string_view peer) {
  return {"peer_down",
          fmt::format("the gateway of {} does not answer: nothing is heard from it, and whether it is down or cut off "
                      "is not known. Batches are stored here, and none is being sent",
                      peer),
          "ask that bank to start it or, if it runs, ask the operator about its relays"};
}

std::string_view describe(protocol::Hold hold) {
  using enum protocol::Hold;
  if (hold == kReceiver) return ", as fast as the other gateway stores";
  if (hold == kPace) return ", as fast as its links allow";
  if (hold == kWindow) return ", slowed since answers come late";
  return hold == kGateway ? ", in turn with this gateway's other sessions" : "";
}

}  // namespace

Cause cut_cause(const Gateway& gateway, const protocol::SessionReport& report) {
  std::vector<std::string> names;
  names.reserve(report.cut.size());
  for (const NodeId relay : report.cut) names.push_back(gateway.name_of(relay));
  for (const auto& [from, to] : report.cut_links) {
    names.push_back(fmt::format("the link {} > {}", gateway.name_of(from), gateway.name_of(to)));
  }
  std::string step = "ask the operator for more routes";
  if (!names.empty()) {
    step = report.cut_has_failed ? fmt::format("ask the operator to restore {}", fmt::join(names, ", "))
                                 : fmt::format("{}, for all cross {}", step, fmt::join(names, " or "));
  }
  if (gateway.ties().hears_no_relay())
    step = "check that this bank's line and firewalls pass UDP both ways, since no relay answers, or " + step;
  const network::Session* session = gateway.map().network.find_session(gateway.self(), report.to);
  const bool has_policy = session != nullptr && !session->policy.empty();
  if (has_policy) step += ", or to widen the session's `only` or `avoid`";
  return {
      report.checking_routes ? "checking_routes" : "cut",
      fmt::format("too few routes {}{} to carry {} Mbit/s to {} with z = {}",
                  has_policy ? "that the session's policy allows " : "",
                  report.checking_routes ? "pass their tests just now" : "work", session != nullptr ? session->mbps : 0,
                  gateway.name_of(report.to), session != nullptr ? session->z : 0),
      std::move(step)};
}

std::optional<Cause> lapse_cause(const Gateway& gateway, NodeId peer) {
  if (!gateway.map().entries.has_lapsed(gateway.self(), peer)) return std::nullopt;
  return Cause{"catching_up",
               fmt::format("map {} has ended the session to {} or given it new terms, and this gateway has only map {}",
                           gateway.charter().keys_version, gateway.name_of(peer), gateway.map().version),
               "restore its way to the coordinator"};
}

std::optional<Cause> outbound_cause(const Gateway& gateway, const protocol::SessionReport& report,
                                    const std::string& channel) {
  const ChannelId to(report.to, channel);
  const std::string& peer = gateway.name_of(report.to);
  const custody::Custody& custody = gateway.custody(to);
  const custody::OutboxStats outbox = custody.outbox_stats(to);
  if (auto cause = disk_cause(custody.disk_stats())) return cause;
  if (outbox.forked) {
    return Cause{"forked", "the two banks' chains disagree",
                 fmt::format("run `relaymesh fork list {}`", gateway.names_of(to).arguments())};
  }
  if (!gateway.sends_to(to)) {
    if (outbox.receipted_seq >= outbox.last_seq) return std::nullopt;
    return Cause{"removed", channel.empty() ? "the session has left the map" : "the channel has left the map",
                 "ask the operator to restore it, and its batches are then delivered"};
  }
  if (auto cause = lapse_cause(gateway, report.to)) return cause;
  if (report.state == SessionState::kInfeasible || report.checking_routes) return cut_cause(gateway, report);
  if (report.state == SessionState::kPeerDown) return unheard_peer_cause(peer);
  if (outbox.peer_full) {
    return Cause{"inbox_full", fmt::format("the inbox at {} is full", peer),
                 "ask that bank to collect its batches, or to see its `relaymesh status`"};
  }
  if (!outbox.problem.empty()) return Cause{"stream", outbox.problem, "see both gateways' logs"};
  if (report.state == SessionState::kDegraded && !report.connected && report.aborts.count > 0) {
    return Cause{"stream", report.aborts.last_cause, "see both gateways' logs"};
  }
  if (report.state == SessionState::kDegraded && report.held_by == protocol::Hold::kPeer && !outbox.catching_up)
    return unheard_peer_cause(peer);
  if (report.held_by == protocol::Hold::kCut) return cut_cause(gateway, report);
  return std::nullopt;
}

Duration silence_of(const Gateway& gateway, const protocol::InboundReport& report) {
  const custody::Custody& custody = gateway.custody(report.from);
  Instant heard = std::max(report.peer_heard.value_or(Instant::min()), custody.inbox_stats(report.from).heard_at);
  for (const std::string& name : custody.named_channels(report.from, custody::Side::kInbox))
    heard = std::max(heard, custody.inbox_stats({report.from, name}).heard_at);
  return gateway.runtime().now() - heard;
}

bool is_silent(const Gateway& gateway, const protocol::InboundReport& report) {
  const Duration silence = silence_of(gateway, report);
  if (silence < kLeastSuspectSilence) return false;
  const auto is_bank = [](const network::Node& node) { return node.kind != network::NodeKind::kRelay; };
  return silence >=
         kLeastSuspectSilence + std::ranges::count_if(gateway.map().network.nodes(), is_bank) * kSilencePerBank;
}

std::optional<Cause> inbound_cause(const Gateway& gateway, const protocol::InboundReport& report,
                                   const std::string& channel) {
  const ChannelId from(report.from, channel);
  const std::string& peer = gateway.name_of(report.from);
  const custody::Custody& custody = gateway.custody(from);
  const custody::InboxStats inbox = custody.inbox_stats(from);
  if (auto cause = disk_cause(custody.disk_stats())) return cause;
  if (inbox.awaited_seq > 0 && !inbox.forked) {
    return Cause{
        "stream",
        fmt::format(
            "this disk may be an old one, and nothing shows whether its batches from {} were collected on a later one",
            peer),
        fmt::format("start this bank's collector, or check and collect through batch {}", inbox.awaited_seq)};
  }
  if (inbox.awaited_seq > 0) {
    return Cause{"forked", fmt::format("this disk is from a backup too old for {} to compare", peer),
                 fmt::format("start this bank's collector, or collect through batch {}", inbox.awaited_seq)};
  }
  if (inbox.forked) {
    return Cause{"forked", "the two banks' chains disagree",
                 fmt::format("ask {} to run `relaymesh fork list {}`", peer,
                             gateway.names_of({gateway.self(), channel}).arguments())};
  }
  if (inbox.reader_forked) {
    return Cause{"forked", "this bank's collector has read batches that the chain no longer has",
                 "compare its files with the inbox, and then remove its cursor.json"};
  }
  if (!gateway.receives_from(from)) return std::nullopt;
  if (inbox.full_of_kept_names) {
    return Cause{"inbox_full", "the inbox is full of names",
                 "raise batches.max_names, or set batches.receipt_retention_seconds above 0"};
  }
  if (inbox.full) return Cause{"inbox_full", "the inbox is full", "collect the batches in it"};
  if (!inbox.problem.empty()) return Cause{"stream", inbox.problem, "see both gateways' logs"};
  if (!is_silent(gateway, report)) return std::nullopt;
  // The checks of a sender whose clock is out cannot be told from replays, so they do not count.
  const char* or_idle = report.peer_clock_ahead != 0s ? ", which may only be idle, since its clock is out" : "";
  return Cause{"peer_down", fmt::format("nothing is heard from the gateway of {}{}", peer, or_idle),
               "ask that bank whether it runs, and to see its `relaymesh status`"};
}

std::string_view standing_refusal(const Gateway& gateway, const protocol::SessionReport& report,
                                  const std::string& channel) {
  const ChannelId to(report.to, channel);
  const custody::Custody& custody = gateway.custody(to);
  const custody::OutboxStats outbox = custody.outbox_stats(to);
  if (custody.disk_stats().failure) return "disk_failed";
  if (!gateway.sends_to(to)) return channel.empty() ? "unknown_peer" : "unknown_channel";
  if (outbox.forked) return "forked";
  if (gateway.is_closing(report.to) && !outbox.catching_up) return "session_closing";
  if (lapse_cause(gateway, report.to)) return "catching_up";
  if (report.state == SessionState::kInfeasible) return "infeasible";
  if (report.checking_routes) return "checking_routes";
  return outbox.catching_up ? "catching_up" : "";
}

Cause sent_batch_cause(const Gateway& gateway, const ChannelId& to, const custody::SentBatch& sent,
                       bool knows_collection) {
  const std::string& peer = gateway.name_of(to.peer);
  if (sent.state == custody::SentBatch::State::kCollected) {
    return {"collected", fmt::format("{} has stored and collected it", peer), "ask that bank what it did with it"};
  }
  if (sent.state == custody::SentBatch::State::kReceipted && !knows_collection) {
    return {"collection_unknown",
            fmt::format(
                "{} has stored it. Whether it has collected it is not known, since {}", peer,
                gateway.sends_to(to) ? "its gateway does not answer" : "the map no longer has this session or channel"),
            "ask that bank to trace it"};
  }
  if (sent.state == custody::SentBatch::State::kReceipted) {
    return {"not_collected", fmt::format("{} has stored it, and has not collected it", peer),
            "ask that bank to collect it from its gateway"};
  }
  const protocol::SessionReport report = gateway.session(to.peer);
  if (auto cause = outbound_cause(gateway, report, to.name)) return *cause;
  const custody::Custody& custody = gateway.custody(to);
  const custody::OutboxStats outbox = custody.outbox_stats(to);
  if (outbox.catching_up) return {"catching_up", fmt::format("the gateway is comparing chains with {}", peer), "wait"};

  uint64_t bytes_ahead = 0;
  custody::BatchInfo largest;
  for (const auto& [batch, state] :
       custody.list_sent(to, outbox.receipted_seq).value_or(std::vector<custody::SentBatch>())) {
    if (batch.seq >= sent.batch.seq) break;
    bytes_ahead += batch.bytes;
    if (batch.bytes > largest.bytes) largest = batch;
  }
  if (bytes_ahead < kLargeBytes)
    return {"on_its_way", fmt::format("it is being sent{}", describe(report.held_by)), "wait"};
  return {
      "behind",
      fmt::format("it is behind {} earlier batches, of which the largest is {:?}, with {} bytes. They are being sent{}",
                  sent.batch.seq - outbox.receipted_seq - 1, largest.id, largest.bytes, describe(report.held_by)),
      "wait, since order is kept within a channel"};
}

Cause received_batch_cause(const Gateway& gateway, const ChannelId& from, const custody::BatchInfo& batch,
                           bool knows_collection) {
  const uint64_t collected = gateway.custody(from).inbox_stats(from).collected_seq;
  if (batch.seq <= collected) return {"collected", "this bank has collected it", "the audit log says who did"};
  if (!knows_collection) {
    return {"collection_unknown",
            "it is stored here. Whether this bank has collected it is not known, since this disk may be an old one",
            "see the collector's own records, or ask again once the sender has been heard"};
  }
  return {"not_collected",
          fmt::format("it is stored here, and this bank has collected only through batch {}", collected),
          fmt::format("run `relaymesh receive {}`, or with hot folders, move its files to done/{}",
                      gateway.names_of(from).arguments(), gateway.names_of(from).label())};
}

Cause forgotten_batch_cause(const Gateway& gateway, const ChannelId& channel, bool is_sent, bool is_of_former_chain) {
  const std::string stored = fmt::format("{} stored it, and only its receipt is still kept here",
                                         is_sent ? gateway.name_of(channel.peer) : "this gateway");
  if (is_of_former_chain) {
    return {"forgotten", stored + ". The session's numbers have since started again, so a fork may have dropped it",
            "see whether the receiving bank's own records have it. `relaymesh bundle export --id` saves the receipt"};
  }
  return {"forgotten", stored,
          "`relaymesh bundle export --id` saves that. Its id is forgotten, so sending it again would deliver it twice"};
}

std::optional<Cause> peer_clock_warning(const Gateway& gateway, NodeId peer) {
  std::chrono::seconds ahead = gateway.session(peer).peer_clock_ahead;
  if (ahead == 0s) ahead = gateway.inbound(peer).peer_clock_ahead;
  const bool is_outvoted =
      std::chrono::abs(ahead - gateway.ties().coordinator_clock_ahead()) < std::chrono::abs(ahead) / 10;
  return clock_warning(gateway.name_of(peer), ahead, is_outvoted ? "this machine's clock" : "the wrong clock");
}

std::vector<std::string> gateway_problems(const Gateway& gateway) {
  std::vector<std::string> problems;
  const custody::DiskStats disk = gateway.stores().disk_stats();
  if (const auto cause = disk_cause(disk)) problems.push_back(cause->text());
  if (const auto cause = clock_warning("the coordinator", gateway.ties().coordinator_clock_ahead()))
    problems.push_back(cause->text());
  if (!disk.durable) {
    problems.emplace_back(
        "the store is not durable, so a reboot loses batches that have receipts: put data_dir on a disk");
  }
  std::ranges::move(gateway.ties().group_problems(), std::back_inserter(problems));
  return problems;
}

}  // namespace relaymesh::gateway
