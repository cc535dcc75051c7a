#include "custody/receipts/receipt_run.h"

#include "base/codec_parts.h"

namespace relaymesh::custody {
namespace {

constexpr uint64_t kCollectionsTag = 1;
constexpr uint64_t kFirstHeadsTag = 2;
constexpr uint64_t kStoppedTag = 3;

/// The batches that came under one signed head.
struct Span {
  uint64_t last = 0;
  /// That head. The proof leads to a later one if a key was revoked.
  SignedHead first_head;
  /// It starts after the last batch.
  Receipt proof;
  /// The stopped batches from there to the proof's head, and perhaps some before. Null if there are none.
  std::shared_ptr<const StoppedRanges> onward;
};

void write_head(Writer& writer, const SignedHead& head) {
  write_signatures(writer.varint(head.seq).varint(head.sent ? 0 : 1), head);
}

SignedHead read_head(Reader& reader) {
  const uint64_t seq = reader.varint(kMaxSeq);
  return read_signatures(reader, seq, reader.varint(1) == 1);
}

void write_proof(Writer& writer, const Receipt& receipt) {
  write_head(writer, {receipt.head_seq, receipt.stored, receipt.sent});
  // The steps that make the batch's own link follow from the chain.
  const auto onward = std::ranges::find(receipt.proof, false, &ProofStep::on_left);
  write_list(writer.raw(receipt.other_links), std::span(onward, receipt.proof.end()),
             [](Writer& out, const ProofStep& step) { out.varint(step.on_left ? 1 : 0).raw(step.hash); });
}

/// Its proof starts at the link of the batch that it was written for.
Receipt read_proof(Reader& reader) {
  const SignedHead head = read_head(reader);
  Receipt receipt{.head_seq = head.seq, .other_links = reader.array<32>(), .stored = head.stored, .sent = head.sent};
  receipt.proof = read_list(reader, reader.remaining(), [](Reader& in) {
    return ProofStep{in.varint(1) == 1, in.array<32>()};
  });
  return receipt;
}

/// `stopped` are the chain's. `previous` is the receipt before this one in its page, if there is one.
Receipt receipt_of(const Chain& chain, const StoppedRanges& stopped, uint64_t seq, const Span& span,
                   const Receipt* previous) {
  Receipt receipt = span.proof;
  const Entry& entry = chain.at(seq);
  receipt.id = entry.label.id;
  receipt.name = entry.label.name;
  receipt.details = entry.label.details;
  receipt.seq = seq;
  receipt.bytes = entry.label.bytes;
  receipt.sha256 = entry.label.sha256;
  receipt.chain = entry.chain;
  receipt.earlier_stops = chain.stops(seq - 1);
  const size_t ranges = ranges_after(stopped, seq - 1) - ranges_after(stopped, span.last) +
                        (span.onward ? ranges_after(*span.onward, span.last) : 0);
  receipt.is_abridged = ranges > kMostRepeatedRanges && previous != nullptr && previous->seq < seq &&
                        previous->head_seq == receipt.head_seq && previous->stored == receipt.stored;
  receipt.stopped = clip(stopped, seq - 1, receipt.is_abridged ? seq : span.last);
  if (span.onward && !receipt.is_abridged) {
    for (const StoppedRange& range : clip(*span.onward, span.last)) extend(receipt.stopped, range);
  }
  const std::vector<ProofStep> first_steps = chain.prove(seq, span.last);
  receipt.proof.insert(receipt.proof.begin(), first_steps.begin(), first_steps.end());
  return receipt;
}

/// Reads all that follows a run's checkpoint, which is at `start`, and gives each batch to `take_label`.
template <typename TakeLabel>
std::vector<Span> read_spans(Reader& reader, uint64_t start, std::vector<Collection>& collections,
                             TakeLabel take_label) {
  std::vector<Span> spans;
  uint64_t last = start;
  while (const size_t count = reader.count(kMostRunEntries)) {
    for (size_t i = 0; i < count; ++i) {
      Label label = read_without_name(reader);
      label.name = reader.text(kMaxIdBytes);
      take_label(std::move(label));
    }
    const Receipt proof = read_proof(reader);
    spans.push_back({last += count, {proof.head_seq, proof.stored, proof.sent}, proof});
  }
  read_extensions(reader, [&](uint64_t tag, Reader& value) {
    while (tag == kCollectionsTag && value.ok() && value.remaining() > 0)
      collections.push_back({start + value.varint(kMostRunEntries), read_clock(value)});
    while (tag == kFirstHeadsTag && value.remaining() > 0 && value.require(value.ok() && !spans.empty())) {
      Span& span = spans[value.varint(spans.size() - 1)];
      span.first_head = read_head(value);
      span.proof.first_stored_at = span.first_head.stored.time;
    }
    while (tag == kStoppedTag && value.remaining() > 0 && value.require(value.ok() && !spans.empty())) {
      Span& span = spans[value.varint(spans.size() - 1)];
      span.onward = std::make_shared<StoppedRanges>(read_ranges(value, span.last, span.proof.head_seq));
    }
  });
  for (size_t i = 1; i < spans.size(); ++i) {
    if (!spans[i].onward && spans[i].proof.head_seq == spans[i - 1].proof.head_seq)
      spans[i].onward = spans[i - 1].onward;
  }
  return spans;
}

/// Where a run ends, and when its first and last receipts were filed.
struct RunExtent {
  uint64_t last = 0;
  SigningTime begins = SigningTime::max();
  SigningTime ends;
};

RunExtent read_run(Reader& reader, const Checkpoint& start, const RunQuery& query, std::vector<Receipt>& receipts) {
  const ReceiptFilter& filter = query.filter;
  const auto is_wanted = [sought = Sought(filter.id, filter.property)](const Label& label) {
    return sought.text.empty() || sought.matches(label);
  };
  std::vector<Label> labels;
  std::vector<Collection> collections;
  const std::vector<Span> spans =
      read_spans(reader, start.seq, collections, [&](Label label) { labels.push_back(std::move(label)); });
  if (spans.empty()) return {start.seq};
  const RunExtent extent{spans.back().last, spans.front().proof.filed_at(), spans.back().proof.filed_at()};
  // The hashes are most of the work.
  if (std::ranges::none_of(labels, is_wanted)) return extent;
  Chain chain(start);
  for (Label& label : labels) chain.append(std::move(label));
  const StoppedRanges stopped = chain.stopped(start.seq, chain.last());
  uint64_t before = start.seq;
  for (const Span& span : spans) {
    const uint64_t first = std::max(std::exchange(before, span.last), query.after) + 1;
    if (!filter.meets(span.proof.filed_at(), span.proof.filed_at())) continue;
    for (uint64_t seq = first; seq <= span.last && receipts.size() < query.most; ++seq) {
      if (!is_wanted(chain.at(seq).label)) continue;
      receipts.push_back(receipt_of(chain, stopped, seq, span, receipts.empty() ? nullptr : &receipts.back()));
    }
  }
  return extent;
}

}  // namespace

Read<ReceiptRun> make_run(const Book& book, const Notary& notary, uint64_t after, uint64_t through,
                          uint64_t signed_through) {
  ReceiptRun run{.last = after};
  Writer fields;
  RM_ASSIGN(const Checkpoint start, book.chain().checkpoint(after));
  write(fields, start);
  Writer first_heads;
  Writer stopped;
  // The last list that was written, which serves the later spans under its head too.
  StoppedRanges onward;
  uint64_t listed_head = 0;
  for (size_t span = 0; run.last < through; ++span) {
    RM_ASSIGN(const std::optional<SignedHead> head, book.head_over(run.last + 1));
    if (!head) break;
    RM_ASSIGN(const std::optional<Receipt> receipt, notary.bare_receipt(std::min(head->seq, through), signed_through));
    if (!receipt) break;
    if (receipt->first_stored_at) write_head(first_heads.varint(span), *head);
    fields.varint(receipt->seq - run.last);
    while (run.last < receipt->seq) {
      RM_ASSIGN(const EntryPtr entry, book.chain().at(++run.last));
      write_without_name(fields, entry->label);
      fields.text(entry->label.name);
    }
    write_proof(fields, *receipt);
    if (std::exchange(listed_head, receipt->head_seq) == receipt->head_seq) {
      // Earlier releases need each span to have its own.
      if (const size_t count = ranges_after(onward, run.last); count > 0 && count <= kMostRepeatedRanges)
        write_ranges(stopped.varint(span), clip(onward, run.last), run.last);
    } else {
      RM_ASSIGN(onward, book.chain().stopped(run.last, receipt->head_seq));
      if (!onward.empty()) write_ranges(stopped.varint(span), onward, run.last);
    }
    run.earliest = std::min(run.earliest, receipt->filed_at());
    run.latest = std::max(run.latest, receipt->filed_at());
  }
  fields.varint(0);
  // Only a receiver is ever asked for them.
  if (book.side() == Side::kInbox) {
    write_extension(fields, kCollectionsTag, [&](Writer& value) {
      for (const auto& [seq, at] : collections_within(book.collections(), after, run.last))
        value.varint(seq - after).varint(at.count());
    });
  }
  if (!first_heads.view().empty())
    write_extension(fields, kFirstHeadsTag, [&](Writer& value) { value.raw(first_heads.view()); });
  if (!stopped.view().empty()) write_extension(fields, kStoppedTag, [&](Writer& value) { value.raw(stopped.view()); });
  run.bytes = Writer().blob(fields.view()).take();
  return run;
}

std::optional<RunReceipts> read_runs(ByteView runs, uint64_t previous, const RunQuery& query) {
  RunReceipts read;
  RunExtent before{previous};
  Reader reader(runs);
  while (reader.remaining() > 0 && read.receipts.size() < query.most) {
    Reader fields(reader.blob(reader.remaining()));
    const Checkpoint start = read_checkpoint(fields);
    const RunExtent run = read_run(fields, start, query, read.receipts);
    if (start.seq > before.last && query.filter.meets(before.ends, run.begins)) read.lacks_through = start.seq;
    read.start = std::min(read.start, start.seq);
    before = run;
    reader.require(fields.ok());
  }
  if (!reader.ok()) return std::nullopt;
  return read;
}

RunNames read_names(ByteView runs) {
  RunNames names;
  std::vector<Chain>& chains = names.stretches;
  for (Reader reader(runs); reader.remaining() > 0;) {
    Reader fields(reader.blob(reader.remaining()));
    const Checkpoint start = read_checkpoint(fields);
    if (chains.empty() || chains.back().head(chains.back().last()) != start.head()) chains.emplace_back(start);
    const auto append = [&chain = chains.back()](Label label) { chain.append(std::move(label)); };
    for (const Span& span : read_spans(fields, start.seq, names.collections, append)) {
      if (span.first_head.seq == span.last) names.heads.push_back(span.first_head);
    }
    if (!reader.ok() || !fields.ok()) return {};
  }
  return names;
}

}  // namespace relaymesh::custody
