// What compression saves on ISO 20022 XML, and what trying it costs on random bytes. One thread.

#include "custody/compression.h"

#include <fmt/core.h>

#include <ctime>

#include "base/random.h"
#include "lab/banks/sample_xml.h"
#include "store/segments.h"

namespace relaymesh {
namespace {

constexpr size_t kTotalBytes = 200'000'000;

double cpu_seconds() { return static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

std::vector<Buffer> make_chunks(bool xml, size_t batch_bytes) {
  Random random = Random::from_seed(batch_bytes);
  std::vector<Buffer> chunks;
  for (size_t made = 0; made < kTotalBytes; made += batch_bytes) {
    Buffer batch =
        xml ? Buffer::copy_of(as_bytes(lab::sample_xml(random.next(), batch_bytes))) : Buffer::allocate(batch_bytes);
    if (!xml) random.fill(batch.writable());
    for (size_t offset = 0; offset < batch_bytes; offset += store::kChunkBytes) {
      chunks.push_back(batch.slice(offset, std::min(store::kChunkBytes, batch_bytes - offset)));
    }
  }
  return chunks;
}

void measure(bool xml, size_t batch_bytes, bool probe) {
  const std::vector<Buffer> chunks = make_chunks(xml, batch_bytes);
  std::vector<Buffer> sent;
  sent.reserve(chunks.size());
  const double start = cpu_seconds();
  for (const Buffer& chunk : chunks) {
    const std::span pieces(&chunk, 1);
    sent.push_back(!probe || custody::looks_compressible(pieces) ? custody::pack(pieces).value_or(chunk) : chunk);
  }
  const double packed = cpu_seconds();
  for (size_t i = 0; i < chunks.size(); ++i) {
    if (sent[i].size() < chunks[i].size()) RM_CHECK(custody::unpack(std::span(&sent[i], 1), chunks[i].size()));
  }
  const double gigabytes = static_cast<double>(size_of(chunks)) / 1e9;
  fmt::print("{:7} {:9} {:6} {:8.2f} {:14.4f} {:16.4f}\n", xml ? "xml" : "random", batch_bytes, probe ? "yes" : "no",
             gigabytes * 1e9 / static_cast<double>(size_of(sent)), (packed - start) / gigabytes,
             (cpu_seconds() - packed) / gigabytes);
}

}  // namespace
}  // namespace relaymesh

int main() {
  fmt::print("payload     bytes probe   smaller  sender CPU-s/GB receiver CPU-s/GB\n");
  for (const size_t bytes : {3'000, 10'000, 30'000, 100'000, 1'000'000, 10'000'000})
    relaymesh::measure(true, bytes, true);
  for (const size_t bytes : {3'000, 100'000, 1'000'000}) {
    for (const bool probe : {true, false}) relaymesh::measure(false, bytes, probe);
  }
}
