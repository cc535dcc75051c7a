#include <fmt/format.h>

#include "gateway/handlers.h"
#include "gateway/views.h"
#include "io/log.h"

namespace relaymesh::gateway {

namespace json = boost::json;

void get_fork(const Call& call, NodeId to) {
  call.answer(200, fork_view(call.gateway().name_of(to), call.gateway().custody(to).fork(to)));
}

void resolve_fork(const Call& request, NodeId to) {
  request.read_object([to](const Call& call, const json::object& body) {
    const json::value* given = body.if_contains("resend");
    const json::array* ids = given != nullptr ? given->if_array() : nullptr;
    if (ids == nullptr || body.size() != 1 || !std::ranges::all_of(*ids, &json::value::is_string)) {
      return call.refuse_as_invalid(
          R"(the body must be {"resend": [ID, ...]}; the batches that it leaves out are dropped)");
    }
    std::vector<std::string> resend;
    for (const json::value& id : *ids) resend.emplace_back(id.get_string());
    call.note(fmt::format("resend {}", fmt::join(resend, ", ")));
    call.gateway().custody(to).resolve(to, std::move(resend), [call, to, resent = ids->size()](const auto& done) {
      if (!done) return call.refuse(done.error());
      io::log_warning("fork_resolved", {{"to", call.gateway().name_of(to)}, {"resent", resent}});
      call.answer_no_content();
    });
  });
}

}  // namespace relaymesh::gateway
