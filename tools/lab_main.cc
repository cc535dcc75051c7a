#include "lab/commands.h"

int main(int argc, char** argv) { return relaymesh::lab::run_command(argc, argv); }
