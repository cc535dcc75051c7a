#pragma once

#include <functional>
#include <system_error>
#include <thread>

#include "base/result.h"
#include "base/time.h"

namespace relaymesh {

/// How many this thread may run on.
size_t usable_processors();

/// Fails if the system has no thread to give, which a node must outlive.
template <typename Body>
Result<std::jthread> start_thread(std::string_view purpose, Body body) {
  try {
    return std::jthread(std::move(body));
  } catch (const std::system_error& error) {
    return fail("cannot start a thread for {}: {}", purpose, error.what());
  }
}

/// For a call that may never return, so that nothing waits for its thread.
Status start_loose_thread(std::string_view purpose, std::function<void()> body);
/// If some stay, the process must end without `exit`, which would tear down the libraries that those threads are in.
bool join_loose_threads(Duration patience);

}  // namespace relaymesh
