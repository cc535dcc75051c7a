#include "node/hsm/unwrapper.h"

#include "base/threads.h"
#include "node/hsm/token_keys.h"

namespace relaymesh::node {

static constexpr Duration kLookEvery = 50ms;

void Unwrapper::ask() {
  is_wanted_ = true;
  timer_.set_within(0s);
}

void Unwrapper::look() {
  if (answer_.valid() && answer_.wait_for(0s) == std::future_status::ready) take_(answer_.get());
  if (!answer_.valid() && std::exchange(is_wanted_, false)) {
    const auto promise = std::make_shared<std::promise<Result<std::string>>>();
    auto answer = promise->get_future();
    const Status started = start_loose_thread(
        "the token", [promise, uri = uri_] { promise->set_value(unwrap_keys(uri, Prompting::kNever)); });
    if (!started) return take_(tl::unexpected(started.error()));
    answer_ = std::move(answer);
  }
  if (answer_.valid()) timer_.set_within(kLookEvery);
}

}  // namespace relaymesh::node
