#include "custody/receipt_run.h"

#include "base/codec_parts.h"

namespace relaymesh::custody {
namespace {

constexpr uint64_t kCollectionsTag = 1;

void write_proof(Writer& writer, const Receipt& receipt) {
  write_signatures(writer.varint(receipt.head_seq).varint(receipt.sent ? 0 : 1), {0, receipt.stored, receipt.sent});
  // The steps that make the batch's own link follow from the chain.
  const auto onward = std::ranges::find(receipt.proof, false, &ProofStep::on_left);
  write_list(writer.raw(receipt.other_links), std::span(onward, receipt.proof.end()),
             [](Writer& out, const ProofStep& step) { out.varint(step.on_left ? 1 : 0).raw(step.hash); });
}

/// Its proof starts at the link of the batch that it was written for.
Receipt read_proof(Reader& reader) {
  const uint64_t seq = reader.varint(kMaxSeq);
  const SignedHead head = read_signatures(reader, seq, reader.varint(1) == 1);
  Receipt receipt{.head_seq = seq, .other_links = reader.array<32>(), .stored = head.stored, .sent = head.sent};
  receipt.proof = read_list(reader, reader.remaining(), [](Reader& in) {
    return ProofStep{in.varint(1) == 1, in.array<32>()};
  });
  return receipt;
}

Receipt receipt_of(const Chain& chain, uint64_t seq, Receipt receipt) {
  const Entry& entry = chain.at(seq);
  receipt.id = entry.label.id;
  receipt.name = entry.label.name;
  receipt.seq = seq;
  receipt.bytes = entry.label.bytes;
  receipt.sha256 = entry.label.sha256;
  receipt.chain = entry.chain;
  const std::vector<ProofStep> first_steps = chain.prove(seq, chain.last());
  receipt.proof.insert(receipt.proof.begin(), first_steps.begin(), first_steps.end());
  return receipt;
}

/// Adds the batches under one signed head to the chain. Returns their proof, or nothing at the end of the run.
std::optional<Receipt> read_span(Reader& reader, Chain& chain) {
  const size_t count = reader.count(kMostRunEntries);
  if (count == 0) return std::nullopt;
  for (size_t i = 0; i < count; ++i) {
    Label label = read_without_name(reader);
    label.name = reader.text(kMaxIdBytes);
    chain.append(std::move(label));
  }
  return read_proof(reader);
}

void read_run(Reader& reader, uint64_t after, const ReceiptFilter& filter, std::vector<Receipt>& receipts) {
  Chain chain(read_checkpoint(reader));
  for (uint64_t before = chain.last(); const std::optional<Receipt> span = read_span(reader, chain);
       before = chain.last()) {
    const uint64_t first = std::max(before, after) + 1;
    const Receipt& proof = *span;
    if (!filter.meets(proof.stored.time, proof.stored.time)) continue;
    for (uint64_t seq = first; seq <= chain.last() && receipts.size() < kMaxPageBatches; ++seq) {
      if (filter.id.empty() || chain.at(seq).label.id == filter.id) receipts.push_back(receipt_of(chain, seq, proof));
    }
  }
  skip_extensions(reader);
}

}  // namespace

ReceiptRun make_run(const Book& book, const Notary& notary, uint64_t after, uint64_t through, uint64_t signed_through) {
  ReceiptRun run{.last = after};
  Writer fields;
  write(fields, book.chain().checkpoint(after));
  while (run.last < through) {
    const SignedHead* head = book.head_over(run.last + 1);
    if (head == nullptr) break;
    const std::optional<Receipt> receipt = notary.receipt(std::min(head->seq, through), signed_through);
    if (!receipt) break;
    fields.varint(receipt->seq - run.last);
    while (run.last < receipt->seq) {
      const Label& label = book.chain().at(++run.last).label;
      write_without_name(fields, label);
      fields.text(label.name);
    }
    write_proof(fields, *receipt);
    run.earliest = std::min(run.earliest, receipt->stored.time);
    run.latest = std::max(run.latest, receipt->stored.time);
  }
  fields.varint(0);
  // Only a receiver is ever asked for them.
  if (book.side() == Side::kInbox) {
    write_extension(fields, kCollectionsTag, [&](Writer& value) {
      for (const auto& [seq, at] : collections_within(book.collections(), after, run.last))
        value.varint(seq - after).varint(at.count());
    });
  }
  run.bytes = Writer().blob(fields.view()).take();
  return run;
}

std::optional<std::vector<Receipt>> read_runs(ByteView runs, uint64_t after, const ReceiptFilter& filter) {
  std::vector<Receipt> receipts;
  Reader reader(runs);
  while (reader.remaining() > 0 && receipts.size() < kMaxPageBatches) {
    Reader fields(reader.blob(reader.remaining()));
    read_run(fields, after, filter, receipts);
    reader.require(fields.ok());
  }
  if (!reader.ok()) return std::nullopt;
  return receipts;
}

RunNames read_names(ByteView runs) {
  RunNames names;
  std::vector<Chain>& chains = names.stretches;
  for (Reader reader(runs); reader.remaining() > 0;) {
    Reader fields(reader.blob(reader.remaining()));
    const Checkpoint start = read_checkpoint(fields);
    if (chains.empty() || chains.back().head(chains.back().last()) != start.head()) chains.emplace_back(start);
    while (read_span(fields, chains.back())) continue;
    read_extensions(fields, [&](uint64_t tag, Reader& value) {
      while (tag == kCollectionsTag && value.ok() && value.remaining() > 0)
        names.collections.push_back({start.seq + value.varint(kMostRunEntries), read_clock(value)});
    });
    if (!reader.ok() || !fields.ok()) return {};
  }
  return names;
}

}  // namespace relaymesh::custody
