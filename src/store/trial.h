#pragma once

#include <cstdlib>

namespace relaymesh::store {

/// Picks between ways of writing, for bench_store to compare. Zero unless the environment sets it.
inline int trial(const char* name) {
  const char* value = std::getenv(name);
  return value != nullptr ? std::atoi(value) : 0;
}

}  // namespace relaymesh::store
