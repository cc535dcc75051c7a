// Usage: fuzz --target=NAME [--seed-into=FOLDER] [libFuzzer's options and folders]
// With no target, it lists them, each with the inputs of its short run.

#include <fmt/core.h>

#include <cstdlib>
#include <filesystem>

#include "base/check.h"
#include "base/files.h"
#include "fuzz/target.h"

namespace relaymesh::fuzz {
namespace {

Target chosen;

std::string_view option(std::span<char*> arguments, std::string_view prefix) {
  for (const std::string_view argument : arguments) {
    if (argument.starts_with(prefix)) return argument.substr(prefix.size());
  }
  return {};
}

void choose(std::span<char*> arguments) {
  const std::string_view name = option(arguments, "--target=");
  for (const auto& group :
       {mesh_targets(), custody_targets(), codec_targets(), file_targets(), socket_targets(), link_targets()}) {
    for (const Target& target : group) {
      if (name.empty()) fmt::print("{} {}\n", target.name, target.inputs);
      if (name == target.name) chosen = target;
    }
  }
  if (name.empty()) std::exit(0);
  if (chosen.run == nullptr) {
    fmt::print(stderr, "There is no target {}. Run with no options for the list.\n", name);
    std::exit(2);
  }
  const std::filesystem::path folder = option(arguments, "--seed-into=");
  if (folder.empty()) return;
  size_t number = 0;
  for (const Bytes& seed : chosen.seeds()) RM_CHECK(replace_file(folder / fmt::format("seed-{}", ++number), seed));
}

}  // namespace
}  // namespace relaymesh::fuzz

extern "C" int LLVMFuzzerInitialize(int* argc, char*** argv) {
  relaymesh::fuzz::choose({*argv, static_cast<size_t>(*argc)});
  return 0;
}

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  relaymesh::fuzz::chosen.run({data, size});
  return 0;
}
