// What each compression saves and costs on one thread: for the lab's payloads, or for the files that are named, which
// are then one stream's batches.

#include <fmt/core.h>

#include <ctime>

#include "base/files.h"
#include "base/random.h"
#include "custody/compression/frames.h"
#include "custody/compression/markup.h"
#include "lab/banks/sample_xml.h"
#include "store/segments.h"

namespace relaymesh {
namespace {

constexpr size_t kTotalBytes = 100'000'000;

double cpu_seconds() { return static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

void measure(std::string_view name, const std::vector<Buffer>& batches, bool is_full) {
  std::vector<std::pair<Buffer, size_t>> sent;
  custody::markup::Packer packer;
  const double start = cpu_seconds();
  for (const Buffer& batch : batches) {
    const bool is_xml = !is_full && custody::markup::begins_as_xml({&batch, 1});
    for (size_t at = 0; at < batch.size(); at += store::kChunkBytes) {
      const std::array chunk{batch.slice(at, std::min(store::kChunkBytes, batch.size() - at))};
      std::optional<Buffer> frame;
      if (is_xml) frame = packer.pack(chunk, at == 0);
      if (is_full && custody::looks_compressible(chunk)) frame = custody::pack(chunk);
      sent.emplace_back(frame.value_or(chunk[0]), chunk[0].size());
    }
  }
  const double packed = cpu_seconds();
  Buffer dictionary;
  double sent_bytes = 0;
  for (const auto& [frame, size] : sent) {
    if (frame.size() < size) RM_CHECK(custody::unpack({&frame, 1}, size, dictionary));
    sent_bytes += static_cast<double>(frame.size());
  }
  const auto bytes = static_cast<double>(size_of(batches));
  fmt::print("{:24} {:7} {:8.2f} {:10.2f} {:12.2f}\n", name, is_full ? "full" : "markup", bytes / sent_bytes,
             bytes / 1e9 / (packed - start), bytes / 1e9 / (cpu_seconds() - packed));
}

void measure(std::string_view name, const std::vector<Buffer>& batches) {
  for (const bool is_full : {false, true}) measure(name, batches, is_full);
}

void measure_made(std::string_view name, const std::function<std::string(uint64_t)>& make) {
  std::vector<Buffer> batches;
  for (size_t bytes = 0; bytes < kTotalBytes; bytes += batches.back().size())
    batches.push_back(Buffer::copy_of(as_bytes(make(batches.size()))));
  measure(name, batches);
}

void run(std::span<char*> files) {
  fmt::print("batches                  kind     smaller  pack GB/s  unpack GB/s\n");
  std::vector<Buffer> batches;
  for (const char* file : files) batches.push_back(Buffer::copy_of(read_file(file, kTotalBytes).value()));
  if (!batches.empty()) return measure("files", batches);
  using enum lab::XmlStyle;
  for (const auto& [name, style] :
       {std::pair("unindented", kUnindented), {"indented", kIndented}, {"signed", kSigned}}) {
    for (const size_t transfers : {1, 10, 5000}) {
      measure_made(fmt::format("{} {}", transfers, name),
                   [&, style = style](uint64_t seed) { return lab::sample_transfers(seed, transfers, style); });
    }
  }
  measure_made("random, 3 kB",
               [](uint64_t seed) { return std::string(as_text(Random::from_seed(seed).array<3000>())); });
}

}  // namespace
}  // namespace relaymesh

int main(int argc, char** argv) { relaymesh::run(std::span(argv, argc).subspan(1)); }
