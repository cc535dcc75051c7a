#include <iostream>

#include "cli/commands.h"
#include "io/tls.h"
#include "node/hsm/token_keys.h"
#include "node/key_file.h"

namespace relaymesh::cli {
namespace {

using node::PrivateKeys;

constexpr size_t kMostImportedBytes = 64 * 1024;

void print_key(const crypto::PublicKey& key) { fmt::print("{}\n", to_hex(key)); }

void print_keys(const PrivateKeys& keys) {
  for (const crypto::Identity& key : keys) print_key(key.public_key());
}

Status add_new_key(const std::filesystem::path& place, bool wrapped) {
  if (node::is_token_uri(place) && !wrapped) return node::make_signing_key(place).map(print_key);
  if (!node::is_token_uri(place)) {
    if (wrapped) return fail("--wrapped needs a pkcs11: URI");
    RM_TRY(make_folder(("." / place).parent_path()));
  }
  Random random = Random::from_system();
  const crypto::Identity key = crypto::Identity::generate(random);
  RM_TRY(node::change_private_keys(place, [&](PrivateKeys& keys) {
    keys.push_back(key);
    return Status();
  }));
  print_key(key.public_key());
  return {};
}

Status show_keys(const std::filesystem::path& place) {
  if (!node::is_token_uri(place)) return node::read_private_keys(place).map(print_keys);
  RM_ASSIGN(const auto found, node::read_either_key(place));
  if (const auto* text = std::get_if<std::string>(&found))
    return node::parse_private_keys(*text, place).map(print_keys);
  print_key(std::get<crypto::PublicKey>(found));
  return {};
}

Status forget_key(const std::filesystem::path& place, const std::string& public_key) {
  const auto unwanted = node::parse_public_key(public_key);
  return node::change_private_keys(place, [&](PrivateKeys& keys) -> Status {
    if (std::erase_if(keys, [&](const crypto::Identity& key) { return key.public_key() == unwanted; }) == 0) {
      return fail("{0} has no such key; `relaymesh key show {0}` lists them", place.string());
    }
    if (keys.empty()) return fail("that is the only key in {}; make its successor first", place.string());
    return {};
  });
}

Status import_keys(const std::string& uri) {
  if (!node::is_token_uri(uri))
    return fail("name the token's place with a pkcs11: URI, and give the key on standard input");
  std::string text(kMostImportedBytes, '\0');
  text.resize(std::cin.read(text.data(), std::ssize(text)).gcount());
  if (!std::cin.eof()) return fail("the input is too long for a key");
  const auto is_pem = [](const std::string& key) { return key.find(" PRIVATE KEY-----") != std::string::npos; };
  if (is_pem(text)) {
    if (text.find("ENCRYPTED") != std::string::npos)
      return fail("the key has a passphrase; pass it through `openssl pkey`");
    if (!io::is_private_key(text)) return fail("the key is cut short or damaged, so nothing was imported");
    return node::change_wrapped_keys(uri, [&](const std::string& old) -> Result<std::string> {
      if (!old.empty() && !is_pem(old)) return fail("a node's keys have that name; give the TLS key another object=");
      return text;
    });
  }
  RM_ASSIGN(const PrivateKeys imported, node::parse_private_keys(text, "standard input"));
  RM_TRY(node::change_private_keys(uri, [&](PrivateKeys& keys) {
    for (const crypto::Identity& key : imported) {
      if (std::ranges::count(keys, key.public_key(), &crypto::Identity::public_key) == 0) keys.push_back(key);
    }
    return Status();
  }));
  print_keys(imported);
  return {};
}

}  // namespace

void add_key(CLI::App& app) {
  CLI::App& key = *app.add_subcommand("key", "Make and manage a node's or the operator's private keys");
  key.require_subcommand(1);
  key.footer(
      "Only public halves are ever printed.\n\n"
      "Examples:\n"
      "  relaymesh key new /var/lib/relaymesh/relay/node.key\n"
      "  relaymesh key new operator.key > operator.pub\n"
      "  relaymesh key new --wrapped 'pkcs11:token=bank;object=node?pin-source=/etc/relaymesh/pin'");
  const auto path = std::make_shared<std::string>();
  const auto add = [&](const char* name, const char* description) -> CLI::App& {
    CLI::App& command = *key.add_subcommand(name, description);
    command.add_option("FILE", *path, "The private key file, or a pkcs11: URI")->required();
    return command;
  };
  CLI::App& making = add("new", "Add a key to the file, or make the file, and print the public half");
  const CLI::Option* wrapped = making.add_flag("--wrapped")
                                   ->description(
                                       "Make a node's key, which the token wraps. Without this, it is an operator's, "
                                       "which never leaves the token");
  on_run(making, [path, wrapped] { return add_new_key(*path, wrapped->count() > 0); });
  on_run(add("import", "Have a token wrap a node's key file or a PEM key for TLS, from standard input"),
         [path] { return import_keys(*path); });
  on_run(add("show", "Print the public halves, oldest first"), [path] { return show_keys(*path); });

  CLI::App& forget = add("forget", "Destroy a key that the map no longer accepts");
  const auto public_key = std::make_shared<std::string>();
  forget.add_option("PUBLIC_KEY", *public_key, "Its public half")->required();
  on_run(forget, [path, public_key] { return forget_key(*path, *public_key); });
}

}  // namespace relaymesh::cli
