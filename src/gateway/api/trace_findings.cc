#include "gateway/api/trace_findings.h"

#include "gateway/api/views.h"
#include "gateway/causes.h"

namespace relaymesh::gateway {
namespace {

using custody::Namesake;

std::string when_accepted(const Namesake& one) {
  if (const auto& time = one.batch.details.accepted_at) return ", accepted at " + custody::to_text(*time);
  return one.stored_at ? ", stored at " + custody::to_text(*one.stored_at) : "";
}

custody::Outcome<custody::SentBatch> find_by_id(const Gateway& gateway, const Session& session, std::string_view id) {
  const custody::Custody& custody = gateway.custody(session.channel);
  if (session.side == custody::Side::kOutbox) return custody.find_sent(session.channel, id);
  return custody.find_received(session.channel, id).map([](const auto& batch) { return custody::SentBatch{batch}; });
}

bool cannot_tell(const custody::Refusal& refusal) {
  using enum custody::Refusal::Code;
  return refusal.code == kCatchingUp || refusal.code == kForked || refusal.code == kDiskFailed;
}

class FindingsWriter {
 public:
  FindingsWriter(const Gateway& gateway, const Session& session, const custody::Sought& sought,
                 custody::Namesakes found)
      : gateway_(gateway),
        channel_(session.channel),
        is_sent_(session.side == custody::Side::kOutbox),
        sought_(sought),
        found_(std::move(found)),
        findings_{.session = session} {}

  TraceFindings run(std::optional<custody::Refusal> doubt) && {
    findings_.unsure = doubt ? std::move(doubt) : doubt_about(gateway_, findings_.session, sought_);
    if (sought_.property.empty()) add_exact_match();
    if (!found_.batches.empty()) findings_.latest_id = found_.batches.front().batch.id;
    for (const Namesake& one : found_.batches) {
      if (add(one)) continue;
      findings_.warnings.push_back(fmt::format("its disk has {}, which may have changed since", summary_of(one)));
      break;
    }
    if (is_sent_) add_absent_files();
    add_gaps();
    return std::move(findings_);
  }

 private:
  [[nodiscard]] std::string way() const {
    return fmt::format("{} {}", is_sent_ ? "to" : "from", gateway_.names_of(channel_).label());
  }
  [[nodiscard]] std::string summary_of(const Namesake& one) const {
    return fmt::format("batch {} {}, {:?}{}", one.batch.seq, way(), one.batch.id, when_accepted(one));
  }

  /// An index finds it, however soon the search ended.
  void add_exact_match() {
    const auto exact = find_by_id(gateway_, findings_.session, sought_.text);
    const auto is_listed = [&](const Namesake& one) { return one.batch.chain == exact->batch.chain; };
    if (!exact || std::ranges::any_of(found_.batches, is_listed)) return;
    const auto is_older = [&](const Namesake& one) { return one.batch.seq < exact->batch.seq; };
    found_.batches.insert(std::ranges::find_if(found_.batches, is_older), {exact->batch});
  }

  /// False if the gateway cannot vouch for it, and so must show no older one in its place.
  bool add(const Namesake& one) {
    if (one.place != Namesake::Place::kBook) {
      const auto is_it = [&](const custody::DroppedBatch& dropped) { return dropped.batch.chain == one.batch.chain; };
      if (std::ranges::none_of(found_.dropped, is_it)) add_forgotten(one);
      return true;
    }
    const auto known = find_by_id(gateway_, findings_.session, one.batch.id);
    if (!known && cannot_tell(known.error())) {
      findings_.unsure = known.error();
      return false;
    }
    custody::Custody& custody = gateway_.custody(channel_);
    if (!is_sent_) {
      const custody::InboxStats inbox = custody.inbox_stats(channel_);
      if (one.batch.seq > inbox.last_seq) return true;
      boost::json::object view = batch_view(one.batch);
      view["state"] = one.batch.seq <= inbox.collected_seq ? "collected" : "receipted";
      const bool knows_collection = custody.collection(channel_) && one.batch.seq > inbox.awaited_seq;
      show(one, std::move(view), received_batch_cause(gateway_, channel_, one.batch, knows_collection));
    } else if (known && known->batch.chain == one.batch.chain) {
      boost::json::object view = sent_view(*known);
      view["sent_bytes"] = sent_bytes(custody.outbox_stats(channel_), *known);
      if (known->state == custody::SentBatch::State::kPending && !found_.peer_answered) view["delivery"] = "unknown";
      show(one, std::move(view), sent_batch_cause(gateway_, channel_, *known, found_.peer_answered));
    } else if (one.batch.seq <= custody.outbox_stats(channel_).collected_seq) {
      add_forgotten(one);
    }
    return true;
  }

  void add_forgotten(const Namesake& one) {
    boost::json::object view = batch_view(one.batch);
    view["state"] = "receipted";
    show(one, std::move(view),
         forgotten_batch_cause(gateway_, channel_, is_sent_, one.place == Namesake::Place::kFormerChain));
  }

  void show(const Namesake& one, boost::json::object view, Cause cause) {
    // An outbox's view leaves out an outcome that is not yet synced.
    const boost::json::value* outcome = view.if_contains("outcome");
    const bool is_stopped = outcome != nullptr;
    if (is_stopped) {
      const custody::Fate fate = *outcome == "void" ? custody::Fate::kVoid : custody::Fate::kInDoubt;
      const std::string& to = gateway_.name_of(is_sent_ ? channel_.peer : gateway_.self());
      view["state"] = name_of(fate);
      cause =
          fate == custody::Fate::kVoid
              ? Cause{"void", "", "if it is still wanted, the sender gives it a new id"}
              : Cause{"stopped_in_doubt", "", "look for it in the receiving bank's records before it is sent again"};
      cause.what = "it is " + custody::describe_stop(fate, to);
    }
    if (one.stored_at && !is_stopped && view["state"] != "pending")
      view["stored_at"] = custody::to_text(*one.stored_at);
    view["direction"] = is_sent_ ? "sent" : "received";
    view["cause"] = cause.code;
    view["explanation"] = cause.what;
    view["next_step"] = cause.next_step;
    const auto later = findings_.batches.empty() ? custody::SigningTime::max() : findings_.batches.back().time;
    const custody::SigningTime time = one.batch.details.accepted_at.value_or(one.stored_at.value_or(later));
    findings_.batches.push_back({std::min(time, later), in_channel(channel_.name, std::move(view)), summary_of(one)});
    if (one.place != Namesake::Place::kFormerChain) latest_seq_ = std::max(latest_seq_, one.batch.seq);
  }

  void add_absent_files() {
    using Code = custody::Refusal::Code;
    for (const auto& [batch, after] : found_.dropped) {
      const auto is_sent_again = [&dropped = batch, after = after](const Namesake& one) {
        return one.batch.seq > after && one.batch.sha256 == dropped.sha256 && one.batch.chain != dropped.chain;
      };
      if (std::ranges::any_of(found_.batches, is_sent_again)) continue;
      const std::string what = fmt::format(
          "batch {:?} {}{}, was dropped when a fork was resolved: ask that bank whether it had read it, and "
          "otherwise send it again",
          batch.id, way(), when_accepted({batch}));
      if (latest_seq_ <= after && !findings_.lost) {
        findings_.lost = {Code::kUnknownBatch, what};
        findings_.lost_at = batch.details.accepted_at.value_or(findings_.lost_at);
      } else {
        findings_.warnings.push_back(what);
      }
    }
    for (const custody::RefusedUpload& upload : found_.refused) {
      if (latest_seq_ > upload.after) continue;
      findings_.has_later_upload = true;
      findings_.warnings.push_back(fmt::format("a later upload {}, {:?}, was not accepted at {}: {}", way(), upload.id,
                                               custody::to_text(upload.at), upload.reason));
    }
    for (const std::string& id : found_.arriving) {
      if (std::ranges::any_of(found_.batches, [&](const Namesake& one) {
            return one.place == Namesake::Place::kBook && one.batch.id == id;
          })) {
        continue;
      }
      findings_.has_later_upload = true;
      findings_.warnings.push_back(
          fmt::format("a later upload {}, {:?}, is under way, and has not been accepted yet", way(), id));
    }
    // Out of the map, an outbox gives its batches even if it has forked.
    if (is_in_doubt()) {
      findings_.lost = {Code::kForked, fmt::format("batch {:?} {} is in doubt", sought_.text, way())};
      findings_.lost_at = custody::SigningTime::max();
    }
  }

  [[nodiscard]] bool is_in_doubt() const {
    const auto is_named = [&](const custody::Doubt& one) { return sought_.matches(one.batch); };
    for (uint64_t after = 0;;) {
      const auto page = gateway_.custody(channel_).fork_page(channel_, after, custody::kMaxPageBatches);
      if (!page || page->in_doubt.empty()) return false;
      if (std::ranges::any_of(page->in_doubt, is_named)) return true;
      after = page->in_doubt.back().batch.seq;
    }
  }

  void add_gaps() {
    std::vector<std::string>& warnings = findings_.warnings;
    if (!found_.shortfall.empty()) {
      warnings.push_back(
          fmt::format("older batches {} may be missing, since {}: `relaymesh bundle export --id` has all", way(),
                      found_.shortfall));
    }
    if (found_.lacks_through > latest_seq_) {
      warnings.push_back(fmt::format(
          "some batches {}, through number {}, may have neither name nor receipt here: ask that bank to trace it",
          way(), found_.lacks_through));
    }
    if (found_.unlisted_drops_through >= std::max<uint64_t>(latest_seq_, 1) && !findings_.lost) {
      warnings.push_back(fmt::format(
          "the resolution of a fork may have dropped a later file {}, and this gateway has no list of those: compare "
          "the times and hashes with this bank's own records",
          way()));
    }
  }

  const Gateway& gateway_;
  ChannelId channel_;
  bool is_sent_;
  const custody::Sought& sought_;
  custody::Namesakes found_;
  TraceFindings findings_;
  /// Of those that are shown.
  uint64_t latest_seq_ = 0;
};

}  // namespace

std::optional<custody::Refusal> doubt_about(const Gateway& gateway, const Session& session,
                                            const custody::Sought& sought) {
  const auto found = find_by_id(gateway, session, sought.property.empty() ? sought.text : "");
  return !found && cannot_tell(found.error()) ? std::optional(found.error()) : std::nullopt;
}

TraceFindings interpret(const Gateway& gateway, const Session& session, const custody::Sought& sought,
                        custody::Namesakes found, std::optional<custody::Refusal> doubt) {
  return FindingsWriter(gateway, session, sought, std::move(found)).run(std::move(doubt));
}

}  // namespace relaymesh::gateway
