#include "custody/history/slice.h"

#include "base/codec_parts.h"
#include "store/checksum.h"
#include "store/parity.h"

namespace relaymesh::custody {
namespace {

/// A page's bytes are let go of together, so it stands for few. A larger batch has a page to itself.
constexpr uint64_t kMostPageHeldBytes = 4 * 1024 * 1024;
/// Large batches have many extents.
constexpr size_t kEnoughSliceBytes = 1024 * 1024;
/// Only long properties fill so many, and they must not make the cached pages large.
constexpr size_t kEnoughPageBytes = 128 * 1024;
constexpr size_t kCachedPages = 256;
constexpr uint64_t kExtraBytesTag = 1;

void add_ranges(Extents& ranges, std::span<const store::Extent> extents) {
  for (const store::Extent& extent : extents) {
    store::Extent* last = ranges.empty() ? nullptr : &ranges.back();
    if (last != nullptr && last->segment == extent.segment && last->offset + last->size == extent.offset) {
      last->size += extent.size;
    } else {
      ranges.push_back(extent);
    }
  }
}

void write_summary(Writer& writer, const PageSummary& page) {
  const PageInfo& info = page.info;
  writer.varint(info.after).varint(info.last_head).varint(info.sums.bytes).varint(info.sums.held_bytes);
  writer.fixed(info.checksum).varint(info.offset).varint(info.size);
  write_list(writer, page.keys, [](Writer& out, uint64_t key) { out.fixed<uint32_t>(key).fixed<uint8_t>(key >> 32); });
  write_list(writer, page.ranges, [](Writer& out, const store::Extent& range) {
    out.varint(range.segment).varint(range.offset).varint(range.size);
  });
  if (info.sums.extra_bytes > 0)
    write_extension(writer, kExtraBytesTag, [&](Writer& value) { value.varint(info.sums.extra_bytes); });
}

PageSummary read_summary(Reader& reader) {
  PageSummary page{.info = {.after = reader.varint(kMaxSeq),
                            .last_head = reader.varint(kMaxSeq),
                            .sums = {reader.varint(), reader.varint()},
                            .checksum = reader.fixed<uint64_t>(),
                            .offset = static_cast<uint32_t>(reader.varint(UINT32_MAX)),
                            .size = static_cast<uint32_t>(reader.varint(UINT32_MAX))}};
  page.keys.resize(reader.count(kMostPageEntries));
  for (uint64_t& key : page.keys) {
    key = reader.fixed<uint32_t>();
    key |= uint64_t{reader.fixed<uint8_t>()} << 32;
  }
  page.info.entries = page.info.kept = page.keys.size();
  page.ranges = read_list(reader, reader.remaining(), [](Reader& in) {
    store::Extent range{.segment = in.varint(), .offset = static_cast<uint32_t>(in.varint(store::kMaxSegmentBytes))};
    range.size = in.varint(store::kMaxSegmentBytes - range.offset);
    return range;
  });
  page.info.sums.disk_bytes = store::disk_bytes_of(page.ranges);
  read_extensions(reader, [&](uint64_t tag, Reader& value) {
    if (tag == kExtraBytesTag) page.info.sums.extra_bytes = value.varint();
  });
  return page;
}

void write_entry(Writer& writer, const Entry& entry) {
  write_without_name(writer, entry.label);
  write_payload(writer.text(entry.label.name), entry.payload);
}

Label read_label(Reader& reader) {
  Label label = read_without_name(reader);
  label.name = reader.text(kMaxIdBytes);
  return label;
}

/// Adds it to the chain with no bytes, and returns where those lie.
std::optional<Extents> read_entry(Reader& reader, Chain& chain) {
  return read_payload(reader, chain.append(read_label(reader)).label.bytes);
}

std::optional<Page> parse_page(ByteView bytes, const PageInfo& info, uint64_t expired,
                               const std::shared_ptr<store::Segments>& segments) {
  Reader reader(bytes);
  Page page{Chain(read_checkpoint(reader))};
  for (size_t i = 0; i < info.entries && reader.ok(); ++i) {
    const std::optional<Extents> extents = read_entry(reader, page.chain);
    if (extents) add_ranges(page.ranges, *extents);
    Entry& entry = page.chain.at(page.chain.last());
    if (info.holds && page.chain.last() > expired) entry.payload = hold(extents, segments);
  }
  page.heads = read_list(reader, reader.remaining(), [](Reader& in) {
    const uint64_t seq = in.varint(kMaxSeq);
    return read_signatures(in, seq, in.varint(1) == 1);
  });
  skip_extensions(reader);
  if (!reader.ok() || page.chain.base().seq != info.after) return std::nullopt;
  return page;
}

Status read_into(MutableBytes bytes, const Slice& slice, uint32_t offset) {
  for (const Stretch& stretch : stretches_of(slice, offset, bytes.size())) {
    RM_TRY(stretch.file->read(stretch.offset, bytes.first(stretch.size)));
    bytes = bytes.subspan(stretch.size);
  }
  return {};
}

/// A sector that cannot be read is damage like any other.
Bytes read_what_is_left(const Slice& slice) {
  Bytes whole(slice.bytes);
  for (size_t at = 0; at < whole.size(); at += store::kWidestRow)
    std::ignore = read_into(MutableBytes(whole).subspan(at, std::min(store::kWidestRow, whole.size() - at)), slice, at);
  return whole;
}

}  // namespace

Draft draft_slice(const Chain& chain, const std::deque<SignedHead>& heads, uint64_t through, size_t page_entries,
                  std::span<const Draft> earlier) {
  Draft draft;
  Writer pages;
  Writer summary;
  uint64_t seq = earlier.empty() ? chain.base().seq : earlier.back().slice.last;
  size_t next_head = 0;
  for (const Draft& one : earlier) next_head += one.heads;
  for (size_t count = 0; count < kMostSlicePages && seq < through && pages.view().size() < kEnoughSliceBytes; ++count) {
    PageSummary page{.info = {.after = seq, .offset = static_cast<uint32_t>(pages.view().size())}};
    Sums& sums = page.info.sums;
    write(pages, chain.checkpoint(seq));
    for (; seq < through && page.keys.size() < page_entries; ++seq) {
      const auto& [label, link, payload, leaf] = chain.at(seq + 1);
      if (payload && sums.held_bytes > 0 && sums.held_bytes + label.bytes > kMostPageHeldBytes) break;
      if (pages.view().size() - page.info.offset > kEnoughPageBytes && !label.details.more.empty()) break;
      write_entry(pages, chain.at(seq + 1));
      page.keys.push_back(IdIndex::key_of(label.id));
      sums.bytes += label.bytes;
      sums.extra_bytes += extra_bytes_of(label.details.more.size());
      if (!payload) continue;
      sums.held_bytes += label.bytes;
      add_ranges(page.ranges, payload->extents());
      draft.payloads.push_back(payload);
    }
    std::vector<SignedHead> own;
    // The newest head at or before any entry that stays in memory stays there too.
    const auto stays = [&](size_t i) {
      return i + 1 == heads.size() || heads[i].seq > seq || heads[i + 1].seq > through;
    };
    while (next_head < heads.size() && !stays(next_head)) own.push_back(heads[next_head++]);
    draft.heads += own.size();
    write_list(pages, own, [](Writer& out, const SignedHead& head) {
      write_signatures(out.varint(head.seq).varint(head.sent ? 0 : 1), head);
    });
    page.info.last_head = own.empty() ? 0 : own.back().seq;
    page.info.size = pages.view().size() - page.info.offset;
    page.info.checksum = store::checksum(pages.view().subspan(page.info.offset));
    Writer fields;
    write_summary(fields, page);
    summary.blob(fields.view());
  }
  draft.bytes = Buffer::copy_of(store::with_parity(pages.view(), summary.view()));
  draft.slice = {.last = seq,
                 .bytes = static_cast<uint32_t>(draft.bytes.size()),
                 .summary_bytes = static_cast<uint32_t>(summary.view().size()),
                 .summary_checksum = store::checksum(summary.view())};
  return draft;
}

std::optional<std::vector<PageSummary>> parse_summary(ByteView summary) {
  std::vector<PageSummary> pages;
  Reader reader(summary);
  while (reader.remaining() > 0) {
    Reader fields(reader.blob(reader.remaining()));
    pages.push_back(read_summary(fields));
    reader.require(fields.ok());
  }
  if (!reader.ok()) return std::nullopt;
  return pages;
}

Bytes draft_duplicate(const Chain& chain, uint64_t after, uint64_t through) {
  Writer writer;
  write(writer, chain.checkpoint(after));
  for (uint64_t seq = after + 1; seq <= through; ++seq) write_entry(writer, chain.at(seq));
  return writer.take();
}

std::optional<Chain> parse_duplicate(ByteView bytes, const std::shared_ptr<store::Segments>& segments) {
  Reader reader(bytes);
  Chain chain(read_checkpoint(reader));
  while (reader.ok() && reader.remaining() > 0) {
    const std::optional<Extents> extents = read_entry(reader, chain);
    chain.at(chain.last()).payload = hold(extents, segments);
  }
  if (!reader.ok()) return std::nullopt;
  return chain;
}

store::DiskStatus Shelf::open_files(Slice& slice,
                                    const std::function<store::DiskResult<store::FilePtr>(uint64_t)>& open) {
  for (const store::Extent& extent : slice.payload->extents()) {
    store::FilePtr file = files_[extent.segment].lock();
    if (!file) {
      RM_ASSIGN(file, open(extent.segment));
      std::erase_if(files_, [](const auto& item) { return item.second.expired(); });
      files_[extent.segment] = file;
    }
    slice.files.push_back(std::move(file));
  }
  return {};
}

store::DiskResult<std::vector<PageSummary>> Shelf::open_pages(store::Disk& disk, Slice& slice) {
  RM_TRY(open_files(slice, [&](uint64_t segment) { return disk.open_to_read(store::segment_name(segment)); }));
  RM_ASSIGN(const Bytes summary,
            read(slice, slice.bytes - slice.summary_bytes, slice.summary_bytes, slice.summary_checksum));
  std::vector<PageSummary> pages = parse_summary(summary).value_or(std::vector<PageSummary>());
  for (PageSummary& page : pages) {
    page.info.slice = &slice;
    page.info.holds = true;
  }
  return pages;
}

std::vector<Stretch> stretches_of(const Slice& slice, uint32_t offset, uint32_t size) {
  std::vector<Stretch> stretches;
  const uint64_t end = uint64_t{offset} + size;
  for (uint64_t at = offset; at < end && end <= slice.bytes; at += stretches.back().size) {
    const store::Extent& extent = slice.payload->extents()[at / store::kChunkBytes];
    const uint64_t skipped = at % store::kChunkBytes;
    stretches.push_back(
        {slice.files[at / store::kChunkBytes], extent.offset + skipped, std::min(end - at, extent.size - skipped)});
  }
  return stretches;
}

void read_ahead(Runtime& runtime, std::vector<Stretch> stretches, Task then) {
  if (stretches.empty()) return then();
  const auto read = [stretches = std::move(stretches)] {
    for (const Stretch& stretch : stretches) {
      Bytes bytes(stretch.size);
      // The read that counts will report a fault.
      std::ignore = stretch.file->read(stretch.offset, bytes);
    }
  };
  runtime.offload(Work::kDisk, read, std::move(then));
}

Result<Bytes> Shelf::read(const Slice& slice, uint32_t offset, uint32_t size, uint64_t checksum) {
  Bytes bytes(std::min(size, slice.bytes));
  const Status read = read_into(bytes, slice, offset);
  if (read && store::checksum(bytes) == checksum) return bytes;
  if (auto mended = store::mend_part(read_what_is_left(slice), offset, size, checksum)) return std::move(*mended);
  RM_TRY(read);
  const store::Extent& first = slice.payload->extents().front();
  return fail("the names that start at byte {} of {} are damaged", first.offset, store::segment_name(first.segment));
}

Read<Extents> Shelf::ranges(const PageInfo& info) {
  if (const std::shared_ptr<Page> cached = info.cached.lock()) return cached->ranges;
  const Result<Bytes> bytes = read(*info.slice, info.offset, info.size, info.checksum);
  Reader reader(bytes ? ByteView(*bytes) : ByteView());
  read_checkpoint(reader);
  Extents ranges;
  for (size_t i = 0; i < info.entries && reader.ok(); ++i) {
    if (const std::optional<Extents> extents = read_payload(reader, read_label(reader).bytes))
      add_ranges(ranges, *extents);
  }
  return reader.ok() ? Read<Extents>(std::move(ranges)) : report(bytes);
}

tl::unexpected<Unreadable> Shelf::report(const Result<Bytes>& page) const {
  const Unreadable error{page ? Error{"a page of names makes no sense"} : page.error()};
  on_failure_(error);
  return tl::unexpected(error);
}

Read<std::shared_ptr<Page>> Shelf::page(const PageInfo& info, uint64_t expired) {
  std::shared_ptr<Page> page = info.cached.lock();
  if (!page) {
    const Result<Bytes> bytes = read(*info.slice, info.offset, info.size, info.checksum);
    std::optional<Page> parsed = bytes ? parse_page(*bytes, info, expired, segments_) : std::nullopt;
    if (!parsed) return report(bytes);
    // Not one allocation with its count, which the weak pointer would keep.
    page = std::make_unique<Page>(std::move(*parsed));
    info.cached = page;
  }
  if (cache_.empty() || cache_.back() != page) cache_.push_back(page);
  if (cache_.size() > kCachedPages) cache_.pop_front();
  return page;
}

}  // namespace relaymesh::custody
