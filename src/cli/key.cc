#include "cli/commands.h"
#include "node/key_file.h"

namespace relaymesh::cli {
namespace {

Status add_new_key(const std::filesystem::path& path) {
  RM_TRY(make_folder(("." / path).parent_path()));
  RM_ASSIGN(const Descriptor turn, node::lock_folder_of(path));
  std::vector<crypto::Identity> keys;
  if (std::error_code error; std::filesystem::exists(path, error)) {
    RM_ASSIGN(keys, node::read_private_keys(path));
  }
  Random random = Random::from_system();
  keys.push_back(crypto::Identity::generate(random));
  RM_TRY(node::write_private_keys(path, keys));
  fmt::print("{}\n", to_hex(keys.back().public_key()));
  return {};
}

Status show_keys(const std::filesystem::path& path) {
  RM_ASSIGN(const auto keys, node::read_private_keys(path));
  for (const crypto::Identity& key : keys) fmt::print("{}\n", to_hex(key.public_key()));
  return {};
}

Status forget_key(const std::filesystem::path& path, const std::string& public_key) {
  RM_ASSIGN(const Descriptor turn, node::lock_folder_of(path));
  RM_ASSIGN(auto keys, node::read_private_keys(path));
  const auto unwanted = node::parse_public_key(public_key);
  if (std::erase_if(keys, [&](const crypto::Identity& key) { return key.public_key() == unwanted; }) == 0) {
    return fail("{0} has no such key; `relaymesh key show {0}` lists them", path.string());
  }
  if (keys.empty()) return fail("that is the only key in {}; make its successor first", path.string());
  return node::write_private_keys(path, keys);
}

}  // namespace

void add_key(CLI::App& app) {
  CLI::App& key = *app.add_subcommand("key", "Make and manage a node's or the operator's private keys");
  key.require_subcommand(1);
  key.footer(
      "Only public halves are ever printed.\n\n"
      "Examples:\n"
      "  relaymesh key new /var/lib/relaymesh/relay/node.key\n"
      "  relaymesh key new operator.key > operator.pub");
  const auto path = std::make_shared<std::string>();
  const auto add = [&](const char* name, const char* description) -> CLI::App& {
    CLI::App& command = *key.add_subcommand(name, description);
    command.add_option("FILE", *path, "The private key file")->required();
    return command;
  };
  on_run(add("new", "Add a key to the file, or make the file, and print the public half"),
         [path] { return add_new_key(*path); });
  on_run(add("show", "Print the public halves, oldest first"), [path] { return show_keys(*path); });

  CLI::App& forget = add("forget", "Destroy a key that the map no longer accepts");
  const auto public_key = std::make_shared<std::string>();
  forget.add_option("PUBLIC_KEY", *public_key, "Its public half")->required();
  on_run(forget, [path, public_key] { return forget_key(*path, *public_key); });
}

}  // namespace relaymesh::cli
