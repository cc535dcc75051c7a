#pragma once

#include <sys/inotify.h>
#include <unistd.h>

#include <array>

#include "base/descriptor.h"

namespace relaymesh::bank {

/// Empties the queue of an inotify instance that does not block.
template <typename Visit>
void for_each_event(const Descriptor& events, Visit visit) {
  alignas(inotify_event) std::array<char, 64 * 1024> block;
  for (ssize_t size = 0; (size = ::read(events.get(), block.data(), block.size())) > 0;) {
    for (const char* next = block.data(); next < block.data() + size;) {
      const auto& event = *reinterpret_cast<const inotify_event*>(next);
      next += sizeof(inotify_event) + event.len;
      visit(event);
    }
  }
}

}  // namespace relaymesh::bank
