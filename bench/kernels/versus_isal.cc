// Usage: bench_versus_isal LIBISAL.so...
// GB/s of output for recoding and decoding, with set-up, inversion and allocation, beside each ISA-L named.
// Each ISA-L runs twice: on the path that it picks for this processor, and on the one that it has for AVX2 alone.
#include <dlfcn.h>
#include <fmt/core.h>

#include "coding/decoder.h"
#include "coding/recoder.h"
#include "coding/rows.h"
#include "timing.h"

namespace relaymesh::bench {
namespace {

using coding::Symbols;

class Isal {
 public:
  Isal(const char* path, const char* encoder)
      : library_(dlopen(path, RTLD_NOW | RTLD_LOCAL | RTLD_DEEPBIND)), encode_(find<Encode>(encoder)) {}

  void recode(const Symbols& input, size_t outputs, Random& random) const {
    const Buffer weights = noise(outputs * input.count, random);
    apply(weights.view(), outputs, {input.coefficients.view(), input.payload.view()});
  }

  void decode(const Symbols& input) const {
    Bytes matrix = to_bytes(input.coefficients.view());
    Bytes inverse(matrix.size());
    find<int(uint8_t*, uint8_t*, int)>("gf_invert_matrix")(matrix.data(), inverse.data(),
                                                           static_cast<int>(input.count));
    apply(inverse, input.count, {input.payload.view()});
  }

 private:
  template <typename Function>
  Function* find(const char* name) const {
    void* function = library_ != nullptr ? dlsym(library_, name) : nullptr;
    if (function == nullptr) throw std::runtime_error(dlerror());
    return reinterpret_cast<Function*>(function);
  }

  void apply(ByteView weights, size_t outputs, std::initializer_list<ByteView> parts) const {
    constexpr size_t kTableBytes = 32;
    const size_t inputs = weights.size() / outputs;
    Buffer tables = Buffer::allocate(weights.size() * kTableBytes);
    init_tables_(static_cast<int>(inputs), static_cast<int>(outputs), weights.data(), tables.writable().data());
    for (ByteView part : parts) {
      const size_t bytes = part.size() / inputs;
      Buffer result = Buffer::allocate(outputs * bytes);
      coding::RowList<const uint8_t> in;
      coding::RowList<uint8_t> out;
      coding::append_rows(in, part, inputs);
      coding::append_rows(out, result.writable(), outputs);
      encode_(static_cast<int>(bytes), static_cast<int>(inputs), static_cast<int>(outputs), tables.data(), in.data(),
              out.data());
    }
  }

  using InitTables = void(int, int, const uint8_t*, uint8_t*);
  using Encode = void(int, int, int, const uint8_t*, const uint8_t**, uint8_t**);
  void* library_;
  InitTables* init_tables_ = find<InitTables>("ec_init_tables");
  Encode* encode_;
};

struct Shape {
  uint32_t source_symbols;
  uint32_t inputs;
  uint32_t outputs;  ///< Zero to decode.
  uint32_t symbol_bytes;
};

constexpr Shape kShapes[] = {{12, 7, 7, 10923},   {24, 14, 12, 21846}, {32, 32, 32, 16384}, {48, 25, 28, 5462},
                             {48, 25, 28, 21846}, {96, 49, 54, 21846}, {3, 3, 0, 43691},    {12, 12, 0, 10923},
                             {32, 32, 0, 16384},  {48, 48, 0, 5462},   {48, 48, 0, 21846},  {96, 96, 0, 21846}};

void compare(const Shape& shape, const std::vector<Isal>& libraries, Random& random) {
  Symbols input{.geometry = {shape.source_symbols, shape.symbol_bytes},
                .count = shape.inputs,
                .payload = noise(size_t{shape.inputs} * shape.symbol_bytes, random)};
  while (coding::rank({&input, 1}) < shape.inputs)
    input.coefficients = noise(size_t{shape.inputs} * shape.source_symbols, random);
  const bool decoding = shape.outputs == 0;
  const std::vector<coding::Output> outputs{{shape.outputs / 2}, {shape.outputs - shape.outputs / 2}};

  std::vector<std::function<void()>> jobs;
  for (const field::Kernels* kernels : field::supported_kernels()) {
    jobs.emplace_back([&, kernels] {
      field::choose_kernels(*kernels);
      RM_CHECK(decoding ? coding::decode({&input, 1}).has_value()
                        : !coding::recode({&input, 1}, outputs, random).empty());
    });
  }
  for (const Isal& isal : libraries) {
    jobs.emplace_back([&] { decoding ? isal.decode(input) : isal.recode(input, shape.outputs, random); });
  }
  const uint32_t rows = decoding ? shape.inputs : shape.outputs;
  fmt::print("{} {:2} -> {:2} x {:5} B", decoding ? "decode" : "recode", shape.inputs, rows, shape.symbol_bytes);
  for (const double seconds : median_seconds(jobs)) fmt::print("{:10.2f}", rows * shape.symbol_bytes / seconds / 1e9);
  fmt::print("\n");
}

}  // namespace
}  // namespace relaymesh::bench

int main(int argc, char** argv) {
  using namespace relaymesh;
  std::vector<bench::Isal> libraries;
  for (const char* path : std::span(argv + 1, argv + argc)) {
    for (const char* encoder : {"ec_encode_data", "ec_encode_data_avx2"}) libraries.emplace_back(path, encoder);
  }
  Random random = Random::from_seed(1);
  fmt::print("{:25}", "GB/s of output");
  for (const field::Kernels* kernels : field::supported_kernels()) fmt::print("{:>10}", kernels->name);
  for (int i = 1; i < argc; ++i) fmt::print("   ISA-L {}  its avx2", i);
  fmt::print("\n");
  for (const bench::Shape& shape : bench::kShapes) bench::compare(shape, libraries, random);
}
