#include <boost/json/parse.hpp>

#include "gateway/api/handlers.h"

namespace relaymesh::gateway {
namespace {

custody::Outcome<std::optional<uint64_t>> stated_last(const boost::json::object& body, custody::Side side) {
  if (body.empty()) return std::nullopt;
  const boost::json::value* given = body.size() == 1 ? body.if_contains("through") : nullptr;
  const auto last = static_cast<uint64_t>(given != nullptr && given->is_int64() ? given->get_int64() : -1);
  if (side == custody::Side::kInbox && last <= custody::kMaxSeq) return last;
  return custody::refuse(custody::Refusal::Code::kInvalid, "{}",
                         R"(the body must be {}, or for what was received {"through": SEQ} with its last batch)");
}

void give_statement(const Call& request, const ChannelId& channel, custody::Side side) {
  request.read_object([channel, side](const Call& call, const boost::json::object& body) {
    const custody::Outcome<std::optional<uint64_t>> through = stated_last(body, side);
    if (!through) return call.refuse(through.error());
    if (call.gateway().awaits_map()) return call.refuse(old_map_refusal());
    if (const std::optional<uint64_t> last = *through) call.note(fmt::format("through {}", *last));
    call.gateway().custody(channel).final_statement(
        channel, side, *through, [call](const custody::Outcome<std::string>& statement) {
          statement ? call.answer(200, boost::json::parse(*statement)) : call.refuse(statement.error());
        });
  });
}

}  // namespace

void state_sent(const Call& call, const ChannelId& to) { give_statement(call, to, custody::Side::kOutbox); }

void state_received(const Call& call, const ChannelId& from) { give_statement(call, from, custody::Side::kInbox); }

}  // namespace relaymesh::gateway
