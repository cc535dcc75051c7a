#pragma once

#include "gateway/api/call.h"

// One function for each operation.

namespace relaymesh::gateway {

// outbox.cc
void put_batch(const Call& call, const ChannelId& to, const std::string& id);
void get_receipt(const Call& call, const ChannelId& to, const std::string& id);
void withdraw_batch(const Call& call, const ChannelId& to, const std::string& id);
void get_receipts(const Call& call, const ChannelId& to);
void list_sent(const Call& call, const ChannelId& to);
void look_up_sent(const Call& request, const ChannelId& to);

// submit_many.cc
void post_batches(const Call& call, const ChannelId& to);

// download.cc
void get_batch(const Call& call, const ChannelId& from, const std::string& seq);
void get_batches(const Call& call, const ChannelId& from, const std::string& seq);

// inbox.cc
void list_batches(const Call& call, const ChannelId& from);
void get_proof(const Call& call, const ChannelId& from, const std::string& seq);
void get_collected(const Call& call, const ChannelId& from);
void mark_collected(const Call& call, const ChannelId& from);

// all_inboxes.cc
void list_all_batches(const Call& call);

// archive.cc
void get_archive(const Call& call);
void get_archive_page(const Call& call, const ChannelId& channel, const std::string& direction);

// members.cc
void get_group(const Call& call);
void get_self(const Call& call);
void put_group(const Call& call);
void post_takeover(const Call& request);
void put_member(const Call& call);
void delete_member(const Call& call);

// trace.cc
/// Adds what the hot folders have said of later files of that name.
void add_later_files(const Call& call, const ChannelId& to, const std::string& name, boost::json::object& view);
void trace_batch(const Call& call, const ChannelId& channel, const std::string& id);

// statements.cc
void state_sent(const Call& call, const ChannelId& to);
void state_received(const Call& call, const ChannelId& from);

// forks.cc
void get_fork(const Call& call, const ChannelId& to);
void resolve_fork(const Call& call, const ChannelId& to);

}  // namespace relaymesh::gateway
