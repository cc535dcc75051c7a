#pragma once

#include <system_error>
#include <thread>

#include "base/result.h"

namespace relaymesh {

/// Fails if the system has no thread to give, which a node must outlive.
template <typename Body>
Result<std::jthread> start_thread(std::string_view purpose, Body body) {
  try {
    return std::jthread(std::move(body));
  } catch (const std::system_error& error) {
    return fail("cannot start a thread for {}: {}", purpose, error.what());
  }
}

}  // namespace relaymesh
