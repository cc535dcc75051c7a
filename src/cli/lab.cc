#include <unistd.h>

#include <filesystem>

#include "base/descriptor.h"
#include "cli/commands.h"

namespace relaymesh::cli {
namespace {

/// The lab holds attackers, so it is a program of its own, which a bank need not install.
Status start_lab(std::vector<std::string> words) {
  std::error_code error;
  const std::filesystem::path self = std::filesystem::read_symlink("/proc/self/exe", error);
  if (error) return fail("cannot find the lab beside this program: /proc/self/exe: {}", error.message());
  std::string program = self.parent_path() / "relaymesh-lab";
  std::vector<char*> arguments{program.data()};
  for (std::string& word : words) arguments.push_back(word.data());
  arguments.push_back(nullptr);
  execv(program.c_str(), arguments.data());
  if (errno == ENOENT) return fail("the lab is a program of its own, and {} is missing: build or install it", program);
  return cannot("start", program);
}

}  // namespace

void add_lab(CLI::App& app) {
  CLI::App& lab = *app.add_subcommand("lab", kLabDescription);
  // All that follows is the lab's to read, `--help` too.
  lab.prefix_command()->set_help_flag();
  on_run(lab, [&lab] { return start_lab(lab.remaining()); });
}

}  // namespace relaymesh::cli
