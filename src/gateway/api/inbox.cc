#include "gateway/api/collector_lease.h"
#include "gateway/api/handlers.h"
#include "gateway/api/views.h"

namespace relaymesh::gateway {
namespace {

namespace json = boost::json;
using Code = custody::Refusal::Code;

struct Collection {
  uint64_t through = 0;
  custody::Cursor read;
  std::optional<custody::LeaseId> lease;
};

custody::Outcome<Collection> parse_collection(json::object body) {
  RM_ASSIGN(std::optional<custody::LeaseId> lease, extract_lease_id(body));
  const auto seq_at = [&](std::string_view name) -> std::optional<uint64_t> {
    json::error_code error;
    const uint64_t seq = body.contains(name) ? body.at(name).to_number<uint64_t>(error) : 0;
    return body.contains(name) && !error ? std::optional(seq) : std::nullopt;
  };
  const std::optional<uint64_t> through = seq_at("through");
  const json::value* chain = body.if_contains("chain");
  const std::optional<uint64_t> read = body.size() == 2 ? through : seq_at("read_through");
  if (!through || !read || *read < *through || chain == nullptr || !chain->is_string() || body.size() > 3) {
    return custody::refuse(Code::kInvalid, "{}",
                           R"(the body must be {"through": SEQ, "chain": CHAIN}, where CHAIN is the Chain header )"
                           R"(of the last batch that you read. Add "read_through": SEQ if that is a later batch)");
  }
  RM_ASSIGN(const crypto::Digest link, parse_chain(chain->get_string(), "chain"));
  return Collection{*through, custody::Cursor{*read, link}, std::move(lease)};
}

void collect_as_asked(const Call& call, const ChannelId& from, const Collection& asked) {
  const custody::Outcome<void> same = call.gateway().custody(from).check_read(from, asked.read);
  if (!same) return call.refuse(session_from(from), same.error());
  call.note(fmt::format("through {}", asked.through));
  call.gateway().custody(from).collect(from, asked.through, [call](const custody::Outcome<void>& done) {
    done ? call.answer_no_content() : call.refuse(done.error());
  });
}

}  // namespace

void list_batches(const Call& call, const ChannelId& from) {
  custody::Custody& custody = call.gateway().custody(from);
  const auto page = call.page<custody::BatchInfo>([&](uint64_t after) { return custody.list(from, after); },
                                                  [&](std::string_view id) { return custody.find_received(from, id); });
  if (!page) return call.refuse(page.error());

  json::array batches;
  for (const custody::BatchInfo& batch : *page) batches.push_back(batch_view(batch));
  const custody::InboxStats inbox = custody.inbox_stats(from);
  json::object answer{{"batches", std::move(batches)}, {"collected_through", inbox.collected_seq}};
  // It says "nothing newer", which an old disk cannot know. The page is still served, so that a full inbox can drain.
  if (inbox.catching_up) return call.answer(200, std::move(answer));
  if (!inbox.isolated) answer["stored_through"] = inbox.last_seq;
  call.answer_with_page(session_from(from), std::move(answer), "stored_through");
}

void get_proof(const Call& call, const ChannelId& from, const std::string& seq_text) {
  const auto receipt = parse_seq(seq_text, "the sequence number in the path").and_then([&](uint64_t seq) {
    return call.gateway().custody(from).proof(from, seq);
  });
  receipt ? call.answer_with(*receipt) : call.refuse(session_from(from), receipt.error());
}

void get_collected(const Call& call, const ChannelId& from) {
  if (call.gateway().may_have_returned(from, custody::Side::kInbox)) return call.refuse(old_map_refusal());
  custody::Custody& custody = call.gateway().custody(from);
  const custody::Outcome<custody::Cursor> last = custody.collection(from);
  if (!last) return call.refuse(last.error());
  json::object answer{{"through", last->seq}, {"chain", to_hex(last->link)}};
  if (const uint64_t awaited = custody.inbox_stats(from).awaited_seq; awaited > last->seq)
    answer["awaited_through"] = awaited;
  call.answer(200, std::move(answer));
}

void mark_collected(const Call& request, const ChannelId& from) {
  request.read_object([from](const Call& call, const json::object& body) {
    const custody::Outcome<Collection> asked = parse_collection(body);
    if (!asked) return call.refuse(asked.error());
    if (!asked->lease) return collect_as_asked(call, from, *asked);
    const auto go_on = [call, from, asked = *asked](const custody::Outcome<bool>& stands) {
      if (!stands) return call.refuse(stands.error());
      *stands ? collect_as_asked(call, from, asked) : refuse_lost_lease(call, from);
    };
    call.gateway().custody(from).collector_lease(from).before_collection(*asked->lease, go_on);
  });
}

}  // namespace relaymesh::gateway
