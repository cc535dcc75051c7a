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
    std::packaged_task<Result<std::string>()> task([uri = uri_] { return unwrap_keys(uri, Prompting::kNever); });
    auto answer = task.get_future();
    Result<std::jthread> thread = start_thread("the token", std::move(task));
    if (!thread) return take_(tl::unexpected(thread.error()));
    thread->detach();
    answer_ = std::move(answer);
  }
  if (answer_.valid()) timer_.set_within(kLookEvery);
}

}  // namespace relaymesh::node
