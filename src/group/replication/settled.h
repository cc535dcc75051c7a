#pragma once

#include "group/replication/log.h"
#include "group/types.h"
#include "store/segments.h"

// While a store is open, each of its segments is written once, in order, under a name that it never uses again. So two
// copies from one term agree on as much of a segment as both have synced, and after a power cut neither need read that.

namespace relaymesh::group {

/// What a follower has synced in a term.
struct Settled {
  Term term;
  store::SegmentLengths segments;
};

/// Keeps the lengths up with an operation. They tell how much of each segment its store will not write again.
void follow(store::SegmentLengths& written, const Operation& operation);
/// Zero unless it is a segment that they have.
uint64_t length_of(const store::SegmentLengths& lengths, const std::string& name);

// These block. `copy` has all of a copy's files, and `store` those of its store.

/// Empty if there is none. It names no more than the files hold.
Settled read_settled(store::Disk& copy, store::Disk& store);
/// The segments and their names must have been synced.
store::DiskStatus write_settled(store::Disk& copy, const Settled& settled);
store::DiskStatus forget_settled(store::Disk& copy);

}  // namespace relaymesh::group
