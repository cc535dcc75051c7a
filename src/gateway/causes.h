#pragma once

#include "gateway/gateway.h"

// Why batches wait, and what to do about it: one diagnosis for status, refusals, the log and `relaymesh trace`.

namespace relaymesh::gateway {

struct Cause {
  /// As docs/banks/commands.md lists them.
  std::string_view code;
  std::string what;
  std::string next_step;

  [[nodiscard]] std::string text() const { return fmt::format("{}: {}", what, next_step); }
};

/// Nothing if the session only needs time. The texts stay the same for as long as the cause does.
std::optional<Cause> outbound_cause(const Gateway& gateway, const protocol::SessionReport& report,
                                    const std::string& channel);
std::optional<Cause> inbound_cause(const Gateway& gateway, const protocol::InboundReport& report,
                                   const std::string& channel);
/// For how long nothing has shown that the sender runs.
Duration silence_of(const Gateway& gateway, const protocol::InboundReport& report);
/// Whether that is longer than an idle sender's would be.
bool is_silent(const Gateway& gateway, const protocol::InboundReport& report);
Cause cut_cause(const Gateway& gateway, const protocol::SessionReport& report);
/// If a later map, whose view this gateway lacks, no longer takes the session's terms.
std::optional<Cause> lapse_cause(const Gateway& gateway, NodeId peer);

/// The error code that a new batch would get, whatever its size. Empty if it would be taken.
std::string_view standing_refusal(const Gateway& gateway, const protocol::SessionReport& report,
                                  const std::string& channel);

/// Unless `knows_collection`, a batch may have been collected though this gateway does not have it so.
Cause sent_batch_cause(const Gateway& gateway, const ChannelId& to, const custody::SentBatch& sent,
                       bool knows_collection);
Cause received_batch_cause(const Gateway& gateway, const ChannelId& from, const custody::BatchInfo& batch,
                           bool knows_collection);
/// For one that has only its receipt left, which may be of a chain that the session has since left.
Cause forgotten_batch_cause(const Gateway& gateway, const ChannelId& channel, bool is_sent, bool is_of_former_chain);

std::optional<Cause> peer_clock_warning(const Gateway& gateway, NodeId peer);
/// What is wrong with the gateway as a whole.
std::vector<std::string> gateway_problems(const Gateway& gateway);

}  // namespace relaymesh::gateway
