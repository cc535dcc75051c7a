#include "custody/receipts/bundle.h"

#include <boost/json.hpp>

#include "base/base64.h"
#include "network/signed_map.h"

namespace relaymesh::custody {
namespace {

namespace json = boost::json;

constexpr int64_t kBundleVersion = 1;
constexpr std::string_view kSealPurpose = "relaymesh bundle page 1";
constexpr std::string_view kSealStart = R"({"seal":)";
constexpr size_t kMostRevocationsTold = 3;

Bytes sealed_bytes(const Seal& seal, const crypto::Digest& receipts) {
  Writer out;
  out.raw(seal.bundle).text(seal.scope.id).text(seal.scope.first_day).text(seal.scope.last_day).text(seal.peer);
  out.varint(seal.sent ? 1 : 0).text(seal.after).text(seal.next).varint(seal.catching_up ? 1 : 0);
  out.raw(receipts);
  if (!seal.scope.channel.empty()) out.text(seal.scope.channel);
  return out.take();
}

std::string seal_line(const Seal& seal, ByteView signature) {
  return json::serialize(json::object{{"seal", to_hex(signature)},
                                      {seal.sent ? "to" : "from", seal.peer},
                                      {"next", seal.next},
                                      {"catching_up", seal.catching_up}}) +
         "\n";
}

json::object object_in(const std::string& line) {
  json::error_code error;
  const json::value value = json::parse(line, error);
  return value.is_object() ? value.get_object() : json::object();
}

/// Empty if there is none, which a signature then shows up.
std::string text_in(json::object& object, std::string_view key) {
  return object[key].is_string() ? std::string(object[key].get_string()) : "";
}

class Verifier {
 public:
  Verifier(std::istream& lines, const std::function<void(const Receipt&)>& on_receipt)
      : lines_(lines), on_receipt_(on_receipt) {}

  Result<BundleReport> run(const network::OperatorKeys& operator_keys, const network::Map* later_map) {
    RM_TRY(read_header());
    RM_ASSIGN(const std::vector<std::string> peers, report_.header.peers());
    RM_TRY(choose_map(operator_keys, later_map));
    for (const std::string& peer : peers) {
      for (const bool sent : {true, false}) {
        if (const Status read = read_session(peer, sent); !read)
          return fail("line {}: {}", line_number_, read.error().message);
      }
    }
    if (next_line()) return fail("line {} follows the end of the bundle", line_number_);
    return std::move(report_);
  }

 private:
  /// As the gateway wrote it, whatever ends of lines the file has been given since.
  bool next_line() {
    while (std::getline(lines_, line_)) {
      if (++line_number_ == 1 && line_.starts_with("\xef\xbb\xbf")) line_.erase(0, 3);
      if (line_.ends_with('\r')) line_.pop_back();
      if (line_.empty()) continue;
      line_ += '\n';
      return true;
    }
    return false;
  }

  Status read_header() {
    json::object fields = next_line() ? object_in(line_) : json::object();
    if (!fields.contains("relaymesh_bundle")) return fail("this is not a file of `relaymesh bundle export`");
    if (fields["relaymesh_bundle"] != kBundleVersion)
      return fail("the bundle is of a later version: use a newer relaymesh");
    report_.header = {
        text_in(fields, "bank"),
        text_in(fields, "peer"),
        {text_in(fields, "id"), text_in(fields, "first_day"), text_in(fields, "last_day"), text_in(fields, "channel")},
        from_base64(text_in(fields, "map")).value_or(Bytes()),
        fields["by_name"] == true};
    header_digest_ = crypto::sha256(as_bytes(line_));
    return {};
  }

  Status choose_map(const network::OperatorKeys& operator_keys, const network::Map* later_map) {
    RM_ASSIGN(map_, network::inspect_map(report_.header.signed_map));
    if (later_map == nullptr) {
      if (const Status trusted = network::check_authority(map_, operator_keys); !trusted) {
        return fail(
            "{}. So its signers are not among the operator's keys that you gave, or are too few. If they were only "
            "retired, add them. If they were revoked, the map proves nothing: give the operator's newest with --map",
            trusted.error().message);
      }
    } else if (!map_.mesh.empty() && later_map->mesh != map_.mesh) {
      return fail("it is from the mesh {:?}, and --map is of {:?}", map_.mesh, later_map->mesh);
    } else if (later_map->version < map_.version && network::verify_map(report_.header.signed_map, operator_keys)) {
      return fail("it has version {} of the map, and --map is older: leave that out", map_.version);
    } else {
      map_ = *later_map;
    }
    report_.map_version = map_.version;
    report_.map_signed_at = map_.signed_at;
    forgiving_map_ = map_;
    for (network::Enrolment& enrolment : forgiving_map_.enrolments) enrolment.revocations.clear();
    return {};
  }

  Status read_session(const std::string& peer, bool sent) {
    const std::string& bank = report_.header.bank;
    BundleReport::Session session{.from = sent ? bank : peer, .to = sent ? peer : bank};
    Seal seal{header_digest_, report_.header.scope, peer, sent};
    for (std::optional<crypto::Sha256> page(std::in_place);;) {
      if (!next_line()) return fail("the bundle is cut short, in the receipts from {} to {}", session.from, session.to);
      if (!line_.starts_with(kSealStart)) {
        page->update(as_bytes(line_));
        RM_TRY(read_receipt(session));
        continue;
      }
      RM_TRY(read_seal(seal, page->finish()));
      session.catching_up |= seal.catching_up;
      if (seal.next.empty()) break;
      seal.after = seal.next;
      page.emplace();
    }
    if (session.is_worth_telling()) report_.sessions.push_back(std::move(session));
    return {};
  }

  Status read_receipt(BundleReport::Session& session) {
    RM_ASSIGN(const Receipt receipt, parse_receipt(line_));
    if (receipt.from != session.from || receipt.to != session.to)
      return fail("this receipt is out of place, among those from {} to {}", session.from, session.to);
    if (const Status sound = series_.verify_fate(receipt, map_); !sound) {
      RM_TRY(series_.verify_fate(receipt, forgiving_map_));
      note_revoked(sound.error().message);
    }
    if (receipt.channel != session.channel) {
      if (session.is_worth_telling()) report_.sessions.push_back(session);
      session = {.from = receipt.from, .to = receipt.to, .channel = receipt.channel};
    }
    if (session.receipts + session.stopped == 0) {
      session.first_seq = receipt.seq;
    } else if (receipt.seq != session.last_seq + 1) {
      ++session.breaks;
    }
    session.last_seq = receipt.seq;
    ++(is_stopped(receipt.fate()) ? session.stopped : session.receipts);
    if (!is_stopped(receipt.fate())) on_receipt_(receipt);
    return {};
  }

  Status read_seal(Seal& seal, const crypto::Digest& receipts) {
    json::object fields = object_in(line_);
    seal.next = text_in(fields, "next");
    seal.catching_up = fields["catching_up"] == true;
    const auto signature = Reader(from_hex(text_in(fields, "seal")).value_or(Bytes())).array<64>();
    const std::string& bank = report_.header.bank;
    const std::optional<NodeId> node = map_.network.find_node(bank);
    if (!node) return fail("the map does not list the bank {:?}", bank);
    const network::Enrolment& enrolment = map_.enrolment(*node);
    const Bytes message = sealed_bytes(seal, receipts);
    const bool is_intact = line_ == seal_line(seal, signature);
    for (const auto* keys : {&enrolment.keys, &enrolment.former_keys}) {
      for (const crypto::PublicKey& key : *keys) {
        if (!is_intact || !crypto::verify(key, kSealPurpose, message, signature)) continue;
        if (const network::Revocation* revocation = enrolment.revocation(key)) {
          note_revoked(fmt::format("{} sealed this page with a key that is revoked since version {} of the map", bank,
                                   revocation->map_version));
        }
        return {};
      }
    }
    return fail("{} did not seal this page: the header was altered, or lines were added, moved or taken out", bank);
  }

  void note_revoked(const std::string& what) {
    if (++report_.revoked <= kMostRevocationsTold)
      report_.revocations.push_back(fmt::format("line {}: {}", line_number_, what));
  }

  std::istream& lines_;
  const std::function<void(const Receipt&)>& on_receipt_;
  std::string line_;
  uint64_t line_number_ = 0;
  crypto::Digest header_digest_{};
  network::Map map_;
  /// Tells a signature under a revoked key from one that nobody made.
  network::Map forgiving_map_;
  ReceiptSeries series_;
  BundleReport report_;
};

}  // namespace

std::string BundleHeader::line() const {
  json::object fields{{"relaymesh_bundle", kBundleVersion},
                      {"bank", bank},
                      {"peer", peer},
                      {"id", scope.id},
                      {"first_day", scope.first_day},
                      {"last_day", scope.last_day},
                      {"map", to_base64(signed_map)}};
  if (!scope.channel.empty()) fields["channel"] = scope.channel;
  if (by_name) fields["by_name"] = true;
  return json::serialize(fields) + "\n";
}

Result<std::vector<std::string>> BundleHeader::peers() const {
  RM_ASSIGN(const network::Map map, network::inspect_map(signed_map));
  std::vector<std::string> names;
  for (const network::Node& node : map.network.nodes()) {
    if (node.kind != network::NodeKind::kRelay && node.name != bank && (peer.empty() || node.name == peer))
      names.push_back(node.name);
  }
  if (names.empty()) return fail("the map has no other bank spelt {:?}", peer);
  return names;
}

std::string bundle_page(std::span<const Receipt> receipts, const Seal& seal, const crypto::Identity& key) {
  std::string lines;
  for (const Receipt& receipt : receipts) lines.append(to_json(receipt)).append("\n");
  return lines + seal_line(seal, key.sign(kSealPurpose, sealed_bytes(seal, crypto::sha256(as_bytes(lines)))));
}

Result<BundleReport> verify_bundle(std::istream& lines, const network::OperatorKeys& operator_keys,
                                   const network::Map* later_map,
                                   const std::function<void(const Receipt&)>& on_receipt) {
  return Verifier(lines, on_receipt).run(operator_keys, later_map);
}

}  // namespace relaymesh::custody
