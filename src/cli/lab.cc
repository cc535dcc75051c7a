#include <unistd.h>

#include <filesystem>

#include "base/descriptor.h"
#include "cli/commands.h"

namespace relaymesh::cli {

Status become(std::string_view name, std::vector<std::string> words) {
  std::error_code error;
  const std::filesystem::path self = std::filesystem::read_symlink("/proc/self/exe", error);
  if (error) return fail("cannot find {} beside this program: /proc/self/exe: {}", name, error.message());
  std::string program = self.parent_path() / name;
  std::vector<char*> arguments{program.data()};
  for (std::string& word : words) arguments.push_back(word.data());
  arguments.push_back(nullptr);
  execv(program.c_str(), arguments.data());
  if (errno == ENOENT) return fail("{} is a program of its own, and is missing: build or install it", program);
  return cannot("start", program);
}

// The lab holds attackers, so it is a program of its own, which a bank need not install.
void add_lab(CLI::App& app) {
  CLI::App& lab = *app.add_subcommand("lab", kLabDescription);
  // All that follows is the lab's to read, `--help` too.
  lab.prefix_command()->set_help_flag();
  on_run(lab, [&lab] { return become("relaymesh-lab", lab.remaining()); });
}

}  // namespace relaymesh::cli
