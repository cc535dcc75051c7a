#pragma once

#include "base/result.h"
#include "network/network.h"

namespace relaymesh::lab {

/// The host of each slot, such that every host has about the same traffic. Regions stay together if that allows it.
/// Every host works out the same answer. A bank with members is where its first one is, and etcd is on host 0.
std::vector<uint32_t> place_on_hosts(const network::Network& network, size_t hosts, uint32_t members = 0);

/// The same with one host for each region, in the order of the nodes, so that hosts can stand where their regions do.
Result<std::vector<uint32_t>> place_by_region(const network::Network& network, size_t hosts);

}  // namespace relaymesh::lab
