#include "custody/receipts/bundle.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <unistd.h>

#include <fstream>
#include <set>

#include "bank/client/fields.h"
#include "base/base64.h"
#include "base/files.h"
#include "base/too_old.h"
#include "cli/gateway_access.h"
#include "ledger/days.h"
#include "network/signed_map.h"
#include "node/operator_keys_file.h"

namespace relaymesh::cli {
namespace {

struct BundleOptions {
  GatewayAccess gateway;
  custody::BundleHeader header;
  std::string file;
  std::string operator_key_file;
  std::string map_file;
  std::string batch_file;
};

struct WrittenBundle {
  uint64_t receipts = 0;
  /// The peers of the pages whose seals say that they may lack some.
  std::set<std::string> unsure;
};

/// Keeps other exports from this draft, for as long as the descriptor lasts.
Result<Descriptor> lock_draft(const std::string& path) {
  Descriptor draft(::open(path.c_str(), O_WRONLY | O_CREAT | O_NOFOLLOW | O_CLOEXEC, 0666));
  if (!draft.valid()) return cannot("write", path);
  const bool is_taken = ::flock(draft.get(), LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK;
  // The other may have just ended, and given this file its final name.
  const auto inode = [](const std::optional<bank::FileStamp>& stamp) {
    return stamp.value_or(bank::FileStamp()).inode;
  };
  if (is_taken || inode(bank::stamp_of(draft)) != inode(bank::stamp_of(path)))
    return fail("another export is writing {}: wait for it, or choose another file", path);
  return draft;
}

Result<WrittenBundle> write_bundle(bank::Client& client, const custody::BundleHeader& header, const std::string& path) {
  RM_ASSIGN(const std::vector<std::string> peers, header.peers());
  RM_ASSIGN(const Descriptor file, bank::open_to_write(path));
  const std::string first_line = header.line();
  if (!write_all(file, as_bytes(first_line))) return cannot("write", path);
  const std::string query =
      fmt::format("bundle={}&id={}&first_day={}&last_day={}", to_hex(crypto::sha256(as_bytes(first_line))),
                  io::percent_encode(header.scope.id), io::percent_encode(header.scope.first_day),
                  io::percent_encode(header.scope.last_day));
  WrittenBundle written;
  bool knows_channel = false;
  for (const std::string& peer : peers) {
    for (const char* direction : {"sent", "received"}) {
      std::string after;
      do {
        const std::string target =
            bank::peer_path("archive", {peer, header.scope.channel},
                            fmt::format("/{}?{}&after={}", direction, query, io::percent_encode(after)));
        RM_ASSIGN(const boost::json::value page, client.get(target, "/lines"));
        if (header.by_name && !bank::flag_at(page, "/by_name")) return fail("the gateway {}", kTooOld);
        if (!write_all(file, as_bytes(bank::text_at(page, "/lines")))) return cannot("write", path);
        written.receipts += bank::count_at(page, "/receipts");
        knows_channel |= !bank::flag_at(page, "/unknown_channel");
        if (bank::flag_at(page, "/may_lack_some")) written.unsure.insert(peer);
        after = bank::text_at(page, "/next");
      } while (!after.empty());
    }
  }
  if (!knows_channel && written.receipts == 0) {
    return fail("this gateway knows of no channel {:?} with {}, now or in the past: check its spelling",
                header.scope.channel, header.peer.empty() ? "any bank" : header.peer);
  }
  if (::fsync(file.get()) != 0) return cannot("write", path);
  RM_TRY(bank::check_written(file, path));
  return written;
}

void print_unsearched_names(const custody::BundleHeader& header) {
  if (header.scope.id.empty() || header.by_name) return;
  fmt::print("Only ids were searched, as by release 0.4.1. Files named {:?} under other ids are not in it.\n",
             header.scope.id);
}

Status export_bundle(BundleOptions& options) {
  RM_ASSIGN(bank::Client client, options.gateway.client());
  RM_ASSIGN(const boost::json::value archive, client.get("/v1/archive", "/map"));
  options.header.bank = bank::text_at(archive, "/bank");
  options.header.signed_map = from_base64(bank::text_at(archive, "/map")).value_or(Bytes());
  const std::string partial = options.file + ".partial";
  RM_ASSIGN(const Descriptor lock, lock_draft(partial));
  options.header.by_name = !options.header.scope.id.empty();
  Result<WrittenBundle> written = write_bundle(client, options.header, partial);
  if (written && ::rename(partial.c_str(), options.file.c_str()) != 0) written = cannot("write", options.file);
  if (!written) {
    ::unlink(partial.c_str());
    return tl::unexpected(written.error());
  }
  fmt::print("Saved {} receipt{} as {}.\n", written->receipts, written->receipts == 1 ? "" : "s", options.file);
  if (!written->unsure.empty()) {
    fmt::print(
        "It may lack some with {}: the gateway has yet to catch up, or no longer holds them. Ask for that side's "
        "bundle too.\n",
        fmt::join(written->unsure, ", "));
  }
  return {};
}

void print_report(const custody::BundleReport& report) {
  const custody::BundleScope& scope = report.header.scope;
  const auto part = [](std::string_view words, const std::string& value) {
    return value.empty() ? "" : fmt::format(", {} {:?}", words, value);
  };
  fmt::print("The receipts that {} held{}{}{}{}{}:\n", report.header.bank, part("with", report.header.peer),
             part("in channel", scope.channel), part(report.header.by_name ? "named" : "with the id", scope.id),
             part("from", scope.first_day), part("through", scope.last_day));
  const std::string_view doubt =
      ". The gateway had yet to catch up, or no longer held all their receipts, so it may lack some";
  if (report.sessions.empty()) fmt::print("  None.\n");
  for (const custody::BundleReport::Session& session : report.sessions) {
    fmt::print("  {} to {}{}: {}", session.from, session.to, part("in channel", session.channel), session.receipts);
    if (session.receipts > 0) fmt::print(", from batch {} to {}", session.first_seq, session.last_seq);
    if (session.stopped > 0) fmt::print(". Void or in doubt, with no receipt: {}", session.stopped);
    if (session.breaks > 0 && scope.id.empty()) fmt::print(". Breaks in their numbers: {}", session.breaks);
    fmt::print("{}\n", session.catching_up ? doubt : "");
  }
  print_unsearched_names(report.header);
  fmt::print("Keys were judged by version {} of the map{}. Only a later one knows of later revocations.\n",
             report.map_version,
             report.map_signed_at == WallTime() ? "" : ", of " + node::to_text(report.map_signed_at));
}

std::string describe_time(const custody::Receipt& receipt) {
  if (!receipt.sent) return "";
  const auto& accepted_at = receipt.details.accepted_at;
  const std::string accepted = accepted_at ? ", accepted at " + custody::to_text(*accepted_at) : "";
  if (!receipt.first_stored_at) return accepted + ", stored at " + custody::to_text(receipt.stored.time);
  return accepted +
         fmt::format(", stored at {} by the exporting bank's word, and signed again at {} after a revocation",
                     custody::to_text(*receipt.first_stored_at), custody::to_text(receipt.stored.time));
}

Status verify_bundle_file(const BundleOptions& options) {
  RM_ASSIGN(const auto operator_keys, node::read_operator_keys(options.operator_key_file));
  std::optional<network::Map> later_map;
  if (!options.map_file.empty()) {
    RM_ASSIGN(const Bytes bytes, read_file(options.map_file, network::kMaxSignedMapBytes));
    Result<network::Map> map = network::verify_map(bytes, operator_keys);
    if (!map) return fail("{}: {}", options.map_file, map.error().message);
    later_map = std::move(*map);
  }
  std::optional<crypto::Digest> batch;
  if (!options.batch_file.empty()) {
    RM_ASSIGN(const bank::Content content, bank::hash_file(options.batch_file));
    batch = content.sha256;
  }
  std::ifstream lines(options.file, std::ios::binary);
  if (!lines) return cannot("read", options.file);
  std::string matches;
  const auto report =
      custody::verify_bundle(lines, operator_keys, later_map ? &*later_map : nullptr, [&](const auto& receipt) {
        if (receipt.sha256 != batch) return;
        matches +=
            fmt::format("{} is batch {} from {} to {}, named {:?}{}.\n", options.batch_file, receipt.seq, receipt.from,
                        PeerChannel(receipt.to, receipt.channel).label(), receipt.id, describe_time(receipt));
      });
  if (!report) return fail("{}: {}", options.file, report.error().message);
  print_report(*report);
  fmt::print("{}", matches);
  if (report->revoked > 0) {
    return fail("{} is unaltered, but a revoked key signed {} of its lines.\n{}", options.file, report->revoked,
                fmt::join(report->revocations, "\n"));
  }
  if (batch && matches.empty()) return fail("the bundle is genuine, but has no receipt for {}", options.batch_file);
  fmt::print("Valid.\n");
  return {};
}

}  // namespace

void add_bundle(CLI::App& app) {
  CLI::App& bundle = *app.add_subcommand("bundle", "Export a bank's receipts for an auditor, or verify such a file");
  bundle.require_subcommand(1);
  bundle.footer(
      "Examples:\n"
      "  relaymesh bundle export --from 2027-01-01 --to 2027-03-31 --output q1.bundle\n"
      "  relaymesh bundle verify q1.bundle --operator-key operator.pub --batch payments.xml");
  const auto options = std::make_shared<BundleOptions>();

  CLI::App& exporting = *bundle.add_subcommand("export", "Save receipts, with the keys that prove them and no price");
  exporting.add_option("-o,--output", options->file, "Where to write them")->required();
  exporting.add_option("--peer", options->header.peer, "Only those with this bank, in either direction");
  add_channel_option(exporting, options->header.scope.channel, "Only those of this channel");
  exporting.add_option("--id", options->header.scope.id, "Only those of batches with this id or file name");
  exporting.add_option("--from", options->header.scope.first_day, "The first day, as YYYY-MM-DD in UTC");
  exporting.add_option("--to", options->header.scope.last_day, "The last day");
  options->gateway.add_options(exporting);
  on_run(exporting, [options] { return export_bundle(*options); });

  CLI::App& verifying = *bundle.add_subcommand("verify", "Check such a file with no network");
  verifying.add_option("FILE", options->file, "What `export` wrote")->required();
  verifying.add_option("--operator-key", options->operator_key_file, "The file of the operator's public keys")
      ->envname("RELAYMESH_OPERATOR_KEY_FILE")
      ->required();
  verifying.add_option("--map", options->map_file, "A later signed map, which knows of later revocations");
  verifying.add_option("--batch", options->batch_file, "Also find the receipts for this file");
  verifying.footer("It exits with status 1 if the file was altered, or a revoked key signed any of it.");
  on_run(verifying, [options] { return verify_bundle_file(*options); });
}

}  // namespace relaymesh::cli
