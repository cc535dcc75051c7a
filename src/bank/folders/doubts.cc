#include "bank/folders/doubts.h"

#include "bank/folders/staging.h"

namespace relaymesh::bank {
namespace {

namespace fs = std::filesystem;
namespace icl = boost::icl;

constexpr char kSettlementMark = '!';

std::string_view word_for(Settlement settlement) { return settlement == Settlement::kDone ? "done" : "again"; }

}  // namespace

struct Doubts::Traces {
  std::optional<NumberedFile> staged;
  /// Its separator says how far the announcement had come.
  std::optional<NumberedFile> stand_in;
  std::optional<NumberedFile> handed_over;
  std::optional<NumberedFile> maybe_shown;
  std::vector<NumberedFile> settlements;
};

Result<std::map<uint64_t, Doubts::Traces>> Doubts::list_traces() const {
  RM_ASSIGN(const auto files, list_numbered(inbox_.own));
  std::map<uint64_t, Traces> traces;
  for (const NumberedFile& file : files) {
    if (file.separator == kStaged) traces[file.number].staged = file;
    if (file.separator == kMaybeAnnounced || (file.separator == kUnannounced && !traces[file.number].stand_in))
      traces[file.number].stand_in = file;
    if (file.separator == kHandedOver) traces[file.number].handed_over = file;
    if (file.separator == kMaybeShown) traces[file.number].maybe_shown = file;
    if (file.separator == kSettlementMark) traces[file.number].settlements.push_back(file);
  }
  return traces;
}

Status Doubts::review(const Cursor& cursor, const std::function<Status(Cursor)>& save) const {
  RM_ASSIGN(auto all, list_traces());
  Cursor next = cursor;
  // These go only once the cursor no longer needs them.
  std::vector<fs::path> spent;
  for (auto& [seq, traces] : all) {
    // A file that is still staged has not moved, and so was not announced.
    for (std::optional<NumberedFile>* marker : {&traces.stand_in, &traces.handed_over}) {
      if (traces.staged && *marker) RM_TRY(remove_file(std::exchange(*marker, std::nullopt)->path));
    }
    RM_ASSIGN(const bool is_doubted, raises_doubt(seq, traces, cursor));
    if (is_doubted) next.in_doubt += seq;
    // Once that is saved, the batch's next hand-over must not find this record.
    if (traces.handed_over && cursor.wants(seq)) spent.push_back(traces.handed_over->path);
    if (icl::contains(next.in_doubt, seq)) {
      // Or a restored cursor that has passed this batch would take its file for one that is yet to be shown.
      if (traces.staged && !traces.maybe_shown && traces.settlements.empty())
        std::ignore = open_to_write(with_separator(*traces.staged, kMaybeShown));
      if (traces.settlements.empty() || cursor.wants(seq)) continue;
      RM_TRY(carry_out(seq, traces, next));
    }
    for (const NumberedFile& settlement : traces.settlements) spent.push_back(settlement.path);
  }
  // The wait may be long, so the later files are left with the gateway, where no clean-up can lose them.
  for (const auto& [seq, traces] : all) {
    if (next.in_doubt.empty() || seq < icl::first(next.in_doubt) || icl::contains(next.in_doubt, seq)) continue;
    if (!traces.staged || is_absent(traces.staged->path)) continue;
    next.fetch_again(SeqSet(seq));
  }
  if (next != cursor) RM_TRY(save(std::move(next)));
  for (const fs::path& path : spent) RM_TRY(remove_file(path));
  // A settlement that outlived a loss of power would answer the next doubt about its batch.
  return spent.empty() ? Status() : sync_folder(inbox_.own);
}

Result<bool> Doubts::raises_doubt(uint64_t seq, const Traces& traces, const Cursor& cursor) const {
  if (traces.maybe_shown) return true;
  // The cursor has gone back, so the record may be of another chain's batch.
  if (traces.handed_over) return cursor.wants(seq);
  // By the cursor it was handed over, so its file is from a backup.
  if ((traces.staged || traces.stand_in) && !cursor.wants(seq) && !icl::contains(cursor.unshown, seq)) return true;
  if (!traces.stand_in) return false;
  if (traces.stand_in->separator == kMaybeAnnounced) return true;
  // An importer may have taken it, or a clean-up.
  return is_in_view(*traces.stand_in).map(std::logical_not());
}

Result<bool> Doubts::is_in_view(const NumberedFile& stand_in) const {
  RM_ASSIGN(const auto found, look_at(inbox_.view / numbered_name(stand_in.number, stand_in.name)));
  return found.has_value();
}

Status Doubts::carry_out(uint64_t seq, const Traces& traces, Cursor& next) const {
  // Of two members of the staff who disagree, neither is followed.
  if (traces.settlements.size() > 1) return {};
  next.in_doubt -= seq;
  if (traces.maybe_shown) RM_TRY(remove_file(traces.maybe_shown->path));
  const std::optional<NumberedFile>& file = traces.staged ? traces.staged : traces.stand_in;
  if (traces.settlements[0].name == word_for(Settlement::kDone)) {
    next.unshown -= seq;
    next.unread -= seq;
    return file ? remove_file(file->path) : Status();
  }
  RM_ASSIGN(const bool is_here, traces.stand_in ? is_in_view(*traces.stand_in) : traces.staged.has_value());
  if (!file || !is_here) {
    next.fetch_again(SeqSet(seq));
    return file ? remove_file(file->path) : Status();
  }
  next.unshown += seq;
  if (file->separator != kMaybeAnnounced) return {};
  RM_TRY(remove_file(with_separator(*file, kUnannounced)));
  return move_file(file->path, with_separator(*file, kUnannounced));
}

Status Doubts::reopen(const SeqSet& batches) const {
  RM_ASSIGN(const auto files, list_numbered(inbox_.own));
  for (const NumberedFile& file : files) {
    const bool is_again = (file.separator == kSettlementMark && file.name == word_for(Settlement::kAgain)) ||
                          (file.separator == kRequest && file.name == kFetchAgain);
    if (is_again && icl::contains(batches, file.number)) RM_TRY(remove_file(file.path));
  }
  return {};
}

Status Doubts::check(const Cursor& cursor, const PeerChannel& peer) const {
  if (cursor.in_doubt.empty()) return {};
  const uint64_t first = icl::first(cursor.in_doubt);
  if (first > cursor.seq || (!cursor.missing.empty() && icl::first(cursor.missing) <= first)) return {};
  const uint64_t others = icl::length(cursor.in_doubt) - 1;
  return fail(
      "the bank may have had {}{} already, so later files wait. Find out, and say so with `relaymesh files settle {} "
      "{} done FILE`, or with `again` if the bank lacks it",
      names_of(cursor.in_doubt, 1)[0],
      others > 0 ? fmt::format(" and {} more, through batch {},", others, icl::last(cursor.in_doubt)) : "",
      inbox_.root().string(), peer.arguments());
}

Result<SeqSet> Doubts::unsettled() const {
  // A settlement goes only after the cursor has it.
  RM_ASSIGN(const auto all, list_traces());
  RM_ASSIGN(const std::optional<Cursor> cursor, load_cursor(inbox_.cursor()));
  SeqSet batches = cursor.value_or(Cursor()).in_doubt;
  for (const auto& [seq, traces] : all) {
    if (!traces.settlements.empty()) batches -= seq;
  }
  return batches;
}

std::vector<std::string> Doubts::names_of(const SeqSet& batches, size_t most) const {
  auto all = list_traces().value_or(std::map<uint64_t, Traces>());
  std::vector<std::string> names;
  for (auto seq = icl::elements_begin(batches); seq != icl::elements_end(batches) && names.size() < most; ++seq) {
    const Traces& traces = all[*seq];
    const std::optional<NumberedFile>& file = traces.staged ? traces.staged : traces.stand_in;
    names.push_back(numbered_name(*seq, file ? file->name : ""));
  }
  return names;
}

Status Doubts::settle(const SeqSet& batches, Settlement settlement) const {
  for (auto seq = icl::elements_begin(batches); seq != icl::elements_end(batches); ++seq)
    RM_TRY(open_to_write(inbox_.own / numbered_name(*seq, word_for(settlement), kSettlementMark)));
  return sync_folder(inbox_.own);
}

}  // namespace relaymesh::bank
