#pragma once

#include "base/result.h"

namespace relaymesh::cli {

/// Runs the command line, and returns the exit status.
int run(int argc, char** argv);

/// Fails if anything printed so far could not be written. Every command ends with it.
Status flush_output();

}  // namespace relaymesh::cli
