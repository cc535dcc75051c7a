#include <fmt/format.h>

#include <boost/json/value_to.hpp>

#include "gateway/api/handlers.h"
#include "gateway/api/views.h"
#include "io/log.h"

namespace relaymesh::gateway {

namespace json = boost::json;

namespace {

std::vector<std::string> resendable(const std::optional<custody::Fork>& fork) {
  std::vector<std::string> ids;
  if (!fork) return ids;
  for (const custody::Doubt& doubt : fork->in_doubt) {
    if (doubt.can_resend) ids.push_back(doubt.batch.id);
  }
  return ids;
}

}  // namespace

void get_fork(const Call& call, const ChannelId& to) {
  const std::optional<std::string_view> page = call.request().parameter("after");
  const custody::Outcome<uint64_t> after = parse_seq(page.value_or("0"), "after");
  if (!after) return call.refuse(after.error());
  const custody::Custody& custody = call.gateway().custody(to);
  const std::string peer(call.gateway().name_of(to.peer));
  if (custody.outbox_stats(to).catching_up) {
    return call.refuse({custody::Refusal::Code::kCatchingUp,
                        fmt::format("this gateway has not yet compared its chain with {}. Try again shortly", peer)});
  }
  call.answer(
      200, in_channel(
               to.name,
               fork_view(peer, custody.fork_page(to, *after, page ? custody::kMaxPageBatches : SIZE_MAX)).as_object()));
}

void resolve_fork(const Call& request, const ChannelId& to) {
  request.read_object([to](const Call& call, const json::object& body) {
    const json::value* given = body.size() == 1 ? body.if_contains("resend") : nullptr;
    const json::array* ids = given != nullptr ? given->if_array() : nullptr;
    const bool is_all = given != nullptr && *given == "all";
    if (!is_all && (ids == nullptr || !std::ranges::all_of(*ids, &json::value::is_string))) {
      return call.refuse_as_invalid(
          R"(the body must be {"resend": [ID, ...]} or {"resend": "all"}; the batches that it leaves out are dropped)");
    }
    custody::Custody& custody = call.gateway().custody(to);
    std::vector<std::string> resend =
        is_all ? resendable(custody.fork(to)) : json::value_to<std::vector<std::string>>(*given);
    const size_t resent = resend.size();
    call.note(is_all ? fmt::format("resend all {}", resent) : fmt::format("resend {}", fmt::join(resend, ", ")));
    custody.resolve(to, std::move(resend), [call, to, resent](const auto& done) {
      if (!done) return call.refuse(done.error());
      io::log_warning("fork_resolved", {{"to", call.gateway().names_of(to).label()}, {"resent", resent}});
      call.answer_no_content();
    });
  });
}

}  // namespace relaymesh::gateway
