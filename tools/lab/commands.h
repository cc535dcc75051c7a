#pragma once

namespace relaymesh::lab {

/// Runs the command line of `relaymesh-lab`, and returns the exit status.
int run_command(int argc, char** argv);

}  // namespace relaymesh::lab
