#include "base/check.h"

#include <cstdio>
#include <cstdlib>

namespace relaymesh {

void check_failed(const char* condition, const char* file, int line) {
  std::fprintf(stderr, "relaymesh: internal error at %s:%d: expected %s\n", file, line, condition);
  std::abort();
}

}  // namespace relaymesh
