#pragma once

namespace relaymesh {

[[noreturn]] void check_failed(const char* condition, const char* file, int line);

}  // namespace relaymesh

/// Asserts on our own bugs, in every build. Never for a peer's bytes or a user's file.
#define RM_CHECK(condition) ((condition) ? void() : ::relaymesh::check_failed(#condition, __FILE__, __LINE__))
