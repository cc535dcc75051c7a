#pragma once

#include <filesystem>

#include "base/result.h"
#include "group/ports.h"
#include "link/links.h"
#include "protocol/endpoint.h"

namespace relaymesh::gateway {

using EndpointFactory = std::function<std::unique_ptr<protocol::Endpoint>(
    io::EventLoop&, wire::Links&, protocol::EndpointOwner&, network::MapPtr, network::Credentials,
    protocol::EndpointOptions)>;

template <typename Part>
using Wrapper = std::function<std::unique_ptr<Part>(std::unique_ptr<Part>)>;

/// The parts that a program which embeds a gateway may wrap. The endpoints and the links are destroyed soon after the
/// first `on_displaced`.
struct Parts {
  /// Called for each worker, before its thread starts.
  EndpointFactory make_endpoint = protocol::Endpoint::create;
  io::ShaperSource shaper;
  /// Of a member. A wrapper keeps what it wraps.
  Wrapper<group::Network> wrap_members = std::identity();
  Wrapper<group::Register> wrap_register = std::identity();
  /// Gives what the frames of all workers are sent through, on the control loop.
  std::function<wire::Links&(wire::Links&, const network::MapPtr&, NodeId self)> wrap_links =
      [](wire::Links& links, const network::MapPtr&, NodeId) -> wire::Links& { return links; };
};

/// Runs a gateway on the loop, from its settings file, until SIGINT or SIGTERM, at which a member first hands its peers
/// on. If a newer process takes its place, it drops its links and refuses every request, but does not end: a supervisor
/// would restart it, and so displace the other in turn.
Status run(io::EventLoop& loop, const std::filesystem::path& settings_file, const Parts& parts = {});

}  // namespace relaymesh::gateway
