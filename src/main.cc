#include "cli/run.h"

int main(int argc, char** argv) { return relaymesh::cli::run(argc, argv); }
