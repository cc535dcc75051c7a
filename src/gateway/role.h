#pragma once

#include <filesystem>

#include "base/result.h"
#include "group/ports.h"
#include "link/links.h"
#include "protocol/endpoint.h"

namespace relaymesh::gateway {

using EndpointFactory =
    std::function<std::unique_ptr<protocol::Endpoint>(Runtime&, wire::Links&, protocol::EndpointOwner&, network::MapPtr,
                                                      network::Credentials, protocol::EndpointOptions)>;

template <typename Part>
using Wrapper = std::function<std::unique_ptr<Part>(std::unique_ptr<Part>)>;

/// The parts that a program which embeds a gateway may wrap. The endpoint and the links are destroyed soon after
/// `on_displaced`.
struct Parts {
  EndpointFactory make_endpoint = protocol::Endpoint::create;
  io::ShaperSource shaper;
  /// Of a member. A wrapper keeps what it wraps.
  Wrapper<group::Network> wrap_members = std::identity();
  Wrapper<group::Register> wrap_register = std::identity();
};

/// Runs a gateway on the loop, from its settings file, until SIGINT or SIGTERM, at which a member first hands its peers
/// on. If a newer process takes its place, it drops its links and refuses every request, but does not end: a supervisor
/// would restart it, and so displace the other in turn.
Status run(io::EventLoop& loop, const std::filesystem::path& settings_file, const Parts& parts = {});

}  // namespace relaymesh::gateway
