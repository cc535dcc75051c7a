#pragma once

#include <filesystem>

namespace relaymesh::io {

/// How many this thread may run on.
size_t usable_processors();

/// The same, or the processors' worth of time that its control group of version 2 allows, if that is less.
size_t granted_processors(const std::filesystem::path& own_groups = "/proc/self/cgroup",
                          const std::filesystem::path& root = "/sys/fs/cgroup");

}  // namespace relaymesh::io
