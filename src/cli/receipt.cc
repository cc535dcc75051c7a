#include "custody/receipts/receipt.h"

#include <fstream>

#include "base/descriptor.h"
#include "base/files.h"
#include "cli/commands.h"
#include "network/signed_map.h"
#include "node/operator_keys_file.h"

namespace relaymesh::cli {
namespace {

constexpr size_t kMaxReceiptBytes = 1024 * 1024;

struct ReceiptOptions {
  std::string receipt_file;
  std::string map_file;
  std::string operator_key_file;
  std::string batch_file;
};

Status check_batch(const std::string& path, const custody::Receipt& receipt) {
  std::ifstream file(path, std::ios::binary);
  crypto::Sha256 sha256;
  for (std::string block(256 * 1024, '\0'); file;) {
    file.read(block.data(), block.size());
    sha256.update(as_bytes(block).first(file.gcount()));
  }
  if (!file.eof()) return cannot("read", path);
  if (sha256.finish() != receipt.sha256) return fail("the receipt is genuine, but {} is not the batch it names", path);
  return {};
}

Status verify_receipt(const ReceiptOptions& options) {
  const auto about = [](const std::string& path) {
    return [&path](const Error& error) { return Error{path + ": " + error.message}; };
  };
  RM_ASSIGN(const auto operator_keys, node::read_operator_keys(options.operator_key_file));
  RM_ASSIGN(const Bytes signed_map, read_file(options.map_file, network::kMaxSignedMapBytes));
  RM_ASSIGN(const network::Map map, network::verify_map(signed_map, operator_keys).map_error(about(options.map_file)));
  RM_ASSIGN(const Bytes text, read_file(options.receipt_file, kMaxReceiptBytes));
  RM_ASSIGN(const custody::Receipt receipt,
            custody::parse_receipt(as_text(text)).map_error(about(options.receipt_file)));
  RM_TRY(custody::verify(receipt, map).map_error(about(options.receipt_file)));
  if (!options.batch_file.empty()) RM_TRY(check_batch(options.batch_file, receipt));
  fmt::print("Valid: {} has stored batch {} from {}, named {:?}: {} bytes with SHA-256 {}.\n", receipt.to, receipt.seq,
             receipt.from, receipt.id, receipt.bytes, to_hex(receipt.sha256));
  if (!receipt.channel.empty()) fmt::print("It is in the channel {}.\n", receipt.channel);
  if (!receipt.name.empty()) fmt::print("Its file is named {:?}.\n", receipt.name);
  for (const auto& [name, value] : receipt.details.properties()) fmt::print("Its property {} is {:?}.\n", name, value);
  if (const auto time = receipt.details.expires_at())
    fmt::print("It was to be void unless it was stored by {}.\n", custody::to_text(*time));
  if (const auto& time = receipt.details.accepted_at) {
    fmt::print("The gateway of {} accepted it at {}, by its own clock.\n", receipt.from, custody::to_text(*time));
  } else {
    fmt::print("When it was accepted is not known, since a gateway on its way ran a release before 0.5.0.\n");
  }
  if (receipt.sent) {
    fmt::print("{} signed that it sent it at {}, and {} that it stored it at {}, each by its own clock.\n",
               receipt.from, custody::to_text(receipt.sent->time), receipt.to, custody::to_text(receipt.stored.time));
  } else {
    fmt::print("It is a receipt of version 1, which holds no time and no signature of {}.\n", receipt.from);
  }
  if (receipt.first_stored_at) {
    fmt::print("It says that it replaces one of {} under a revoked key. No signature covers that.\n",
               custody::to_text(*receipt.first_stored_at));
  }
  return {};
}

}  // namespace

void add_receipt(CLI::App& app) {
  CLI::App& receipt = *app.add_subcommand("receipt", "Work with receipts");
  receipt.require_subcommand(1);
  CLI::App& command = *receipt.add_subcommand("verify", "Check a receipt against a signed map, with no gateway");
  command.footer(
      "Any map since the receipt was made will do. It exits with status 1 unless the receipt is valid\n"
      "and no revoked key signed it. Use the newest map, since only that knows of every revocation.\n\n"
      "Example:\n"
      "  relaymesh receipt verify receipt.json --map mesh.map --operator-key operator.pub --batch payments.xml");
  const auto options = std::make_shared<ReceiptOptions>();
  command.add_option("RECEIPT", options->receipt_file, "The receipt's JSON")->required();
  command.add_option("--map", options->map_file, "The signed map")->required();
  command.add_option("--operator-key", options->operator_key_file, "The file of the operator's public keys")
      ->required();
  command.add_option("--batch", options->batch_file, "Also check that this file is the batch");
  on_run(command, [options] { return verify_receipt(*options); });
}

}  // namespace relaymesh::cli
