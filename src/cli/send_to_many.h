#pragma once

#include "cli/gateway_access.h"

namespace relaymesh::cli {

struct ManyOptions {
  /// Empty for every peer that has the channel.
  std::vector<std::string> peers;
  std::string channel;
  /// For how long nothing may move before it gives up.
  Duration patience{};
  bool no_wait = false;
  bool json = false;
};

/// `relaymesh send --all`. Each peer gets the files in this order, whatever becomes of the others.
Status send_to_many(const GatewayAccess& gateway, const std::vector<bank::Submission>& files,
                    const ManyOptions& options);

}  // namespace relaymesh::cli
