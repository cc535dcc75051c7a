#pragma once

#include "gateway/call.h"

// One function for each operation.

namespace relaymesh::gateway {

// outbox.cc
void put_batch(const Call& call, NodeId to, const std::string& id);
void get_receipt(const Call& call, NodeId to, const std::string& id);

// inbox.cc
void get_batch(const Call& call, NodeId from, const std::string& seq);
void list_batches(const Call& call, NodeId from);
void mark_collected(const Call& call, NodeId from);

// forks.cc
void get_fork(const Call& call, NodeId to);
void resolve_fork(const Call& call, NodeId to);

}  // namespace relaymesh::gateway
