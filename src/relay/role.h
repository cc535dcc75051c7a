#pragma once

#include <filesystem>

#include "base/result.h"
#include "link/links.h"
#include "protocol/relay.h"

namespace relaymesh::relay {

using CoreFactory =
    std::function<std::unique_ptr<protocol::Relay>(Runtime&, wire::Links&, network::MapPtr, network::Credentials)>;

/// The parts that a program which embeds a relay may wrap.
struct Parts {
  CoreFactory make_core = protocol::Relay::create;
  io::ShaperSource shaper;
};

/// Runs a relay on the loop, from its settings file, until it has drained after SIGINT or SIGTERM, or gets a second.
Status run(io::EventLoop& loop, const std::filesystem::path& settings_file, const Parts& parts = {});

}  // namespace relaymesh::relay
