#include <cstdio>
#include <cstdlib>

#include "base/threads.h"
#include "cli/run.h"

int main(int argc, char** argv) {
  const int status = relaymesh::cli::run(argc, argv);
  // A token may be in the middle of a write.
  if (relaymesh::join_loose_threads(std::chrono::seconds(5))) return status;
  std::ignore = std::fflush(stdout);
  std::_Exit(status);
}
