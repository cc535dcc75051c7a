#include "cli/folder_choices.h"

#include <fnmatch.h>

#include <boost/json/serialize.hpp>

#include "bank/client/fields.h"
#include "bank/folders/sending_folder.h"
#include "base/files.h"

namespace relaymesh::cli {
namespace {

namespace fs = std::filesystem;
using enum bank::SendRule::Kind;
using enum bank::Collected;

/// Releases up to 0.3.3 made none.
constexpr std::string_view kLayoutFile = ".relaymesh-layout";
constexpr std::string_view kChoices = R"(is from an earlier release, whose rules are gone. Choose one of each:
When is a file sent?
  --require-checksum  once NAME.sha256 matches it. This is the safe one
  --require-ready     once NAME.ready follows it. A marker after a failed copy sends half a file
  --settle SECONDS    once it has been unchanged for that long. A writer that dies has half its file sent
When is a file collected?
  --collect done      once it is moved to done/PEER. This is the safe one
  --collect removed   once it leaves inbox/PEER. A mistaken `rm` collects unread files
For the unit relaymesh-folders, put them in /etc/relaymesh/folders.env: OPTIONS="--require-checksum --collect done")";

/// `[SCOPE=]VALUE`.
std::pair<std::string, std::string> split_scope(const std::string& text) {
  const size_t sign = text.rfind('=');
  if (sign == 0) throw CLI::ValidationError(text, "nothing stands before the =");
  if (sign == std::string::npos) return {"", text};
  return {text.substr(0, sign), text.substr(sign + 1)};
}

}  // namespace

void FolderChoices::add_options(CLI::App& command) {
  const auto add_flag = [&](const std::string& name, bank::SendRule::Kind kind, const std::string& help) {
    command.add_flag(name, help)->take_all()->each([this, name, kind](std::string files) {
      // `run` ends some words with a null, and CLI11 gives a bare flag as `true`.
      std::erase(files, '\0');
      if (files.empty()) throw CLI::ValidationError(name, "the value is empty");
      add_sending(files == "true" ? "" : files, {kind});
    });
  };
  add_flag("--require-checksum", kChecksum, "Send a file once NAME.sha256 matches it. The default");
  add_flag("--require-ready", kMarker, "Send it once NAME.ready follows it. A marker after a failed copy sends half");
  command.add_option("--settle", "Send it once it has been unchanged for this long. If its writer dies, half is sent")
      ->type_name("[FILES=]SECONDS")
      ->take_all()
      ->each([this](const std::string& value) { add_settling(value); });
  command
      .add_option("--collect",
                  "Collect a file once it is in done/PEER, the default, or once it is removed, as by a mistaken rm")
      ->type_name("[PEER=]done|removed")
      ->take_all()
      ->each([this](const std::string& value) { add_collecting(value); });
}

void FolderChoices::add_sending(const std::string& scope, bank::SendRule rule) {
  const size_t slash = scope.find('/');
  const size_t wildcard = scope.find_first_of("*?[");
  if (slash == std::string::npos) {
    const bool is_bare_word = wildcard == std::string::npos && !scope.empty();
    sending_.push_back({"", scope, rule, is_bare_word});
    if (is_bare_word) sending_.push_back({scope, "", rule});
  } else if (slash == 0 || wildcard < slash || slash != scope.rfind('/')) {
    throw CLI::ValidationError(scope, "give PEER, PATTERN or PEER/PATTERN");
  } else {
    sending_.push_back({scope.substr(0, slash), scope.substr(slash + 1), rule});
  }
  std::ranges::sort(sending_, {}, [](const Sending& one) {
    return std::tuple(one.peer.empty(), PeerChannel::from_label(one.peer).channel.empty(), one.pattern.empty(),
                      one.pattern.find_first_of("*?[") != std::string::npos, one.rule.kind, -one.rule.settle);
  });
}

void FolderChoices::add_settling(const std::string& value) {
  const auto [scope, number] = split_scope(value);
  double seconds = 0;
  const bool is_valid = CLI::detail::lexical_cast(number, seconds) && seconds >= 0.1 && seconds <= 86400;
  if (!is_valid) throw CLI::ValidationError(value, "give from 0.1 to 86400 seconds");
  add_sending(scope, {kSettle, from_seconds(seconds)});
}

void FolderChoices::add_collecting(const std::string& value) {
  const auto [peer, word] = split_scope(value);
  if (word != "done" && word != "removed") throw CLI::ValidationError(value, "choose done or removed");
  if (peer.find_first_of("/*?[") != std::string::npos) throw CLI::ValidationError(value, "give a peer, not a pattern");
  const bank::Collected when = word == "done" ? kOnceDone : kOnceRemoved;
  if (collecting_.emplace(peer, when).first->second != when) throw CLI::ValidationError(value, "choose only one");
}

bank::SendRule FolderChoices::send_rule(const fs::path& root, const PeerChannel& peer, const std::string& name) const {
  const auto found = std::ranges::find_if(sending_, [&](const Sending& one) {
    return (one.peer.empty() || one.peer == peer.label() || one.peer == peer.peer) &&
           (one.pattern.empty() || ::fnmatch(one.pattern.c_str(), name.c_str(), 0) == 0) &&
           (!one.may_be_peer || bank::is_absent(root / "sending" / name));
  });
  return found != sending_.end() ? found->rule : bank::SendRule();
}

bank::Collected FolderChoices::collect_rule(const PeerChannel& peer) const {
  const auto found = collecting_.find(collecting_.contains(peer.label()) ? peer.label()
                                      : collecting_.contains(peer.peer)  ? peer.peer
                                                                         : "");
  return found != collecting_.end() ? found->second : kOnceDone;
}

Result<bank::FolderRules> FolderChoices::rules_for(const fs::path& root) const {
  const fs::path path = root / kLayoutFile;
  const fs::path own = root / bank::kPrivateFolder;
  std::error_code absent;
  bool must_choose = fs::is_directory(own / "to", absent) || fs::is_directory(own / "from", absent);
  int64_t upgraded_ns = must_choose ? std::chrono::system_clock::now().time_since_epoch() / 1ns : 0;
  if (bank::stamp_of(path)) {
    RM_ASSIGN(const Bytes text, read_file(path, 4096));
    const boost::json::value layout = bank::parse_json(as_text(text));
    must_choose = bank::flag_at(layout, "/must_choose");
    upgraded_ns = static_cast<int64_t>(bank::count_at(layout, "/upgraded_ns"));
  }
  const bool has_chosen =
      collecting_.contains("") && !sending_.empty() && sending_.back().peer.empty() && sending_.back().pattern.empty();
  if (must_choose && !has_chosen) return fail("{} {}", root.string(), kChoices);
  // Once it has chosen the defaults, it is like a new root.
  if (std::ranges::all_of(sending_, [](const Sending& one) { return one.rule.kind == kChecksum; }) &&
      std::ranges::all_of(collecting_, [](const auto& one) { return one.second == kOnceDone; })) {
    must_choose = false;
  }

  const boost::json::value layout{{"must_choose", must_choose}, {"upgraded_ns", upgraded_ns}};
  const auto keep_layout = [path, text = boost::json::serialize(layout), is_saved = false]() mutable {
    if (!is_saved || bank::is_absent(path)) is_saved = replace_file(path, as_bytes(text)).has_value();
  };
  const auto sending = [this, root, upgraded_ns](const PeerChannel& peer) {
    return bank::DropRules{[this, root, peer](const std::string& name) { return send_rule(root, peer, name); },
                           upgraded_ns};
  };
  return bank::FolderRules{sending, [this](const PeerChannel& peer) { return collect_rule(peer); }, keep_layout};
}

}  // namespace relaymesh::cli
