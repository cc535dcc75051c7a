#include <gtest/gtest.h>

#include "base/random.h"
#include "field/matrix.h"
#include "field/scalar.h"

namespace relaymesh::field {
namespace {

/// Long multiplication and division, sharing nothing with the tables.
uint8_t plain_multiply(unsigned a, unsigned b) {
  unsigned product = 0;
  for (int bit = 0; bit < 8; ++bit) product ^= (b >> bit & 1) * (a << bit);
  for (int bit = 14; bit >= 8; --bit) product ^= (product >> bit & 1) * (0x11bU << (bit - 8));
  return static_cast<uint8_t>(product);
}

TEST(Scalar, MatchesLongMultiplicationEverywhere) {
  for (unsigned a = 0; a < 256; ++a) {
    for (unsigned b = 0; b < 256; ++b) ASSERT_EQ(multiply(a, b), plain_multiply(a, b));
    ASSERT_EQ(plain_multiply(a, inverse(a)), a == 0 ? 0 : 1);
  }
}

class EachKernel : public testing::TestWithParam<const Kernels*> {
 protected:
  void SetUp() override { choose_kernels(*GetParam()); }
  void TearDown() override { choose_kernels(*supported_kernels().front()); }

  Bytes noise(size_t size) {
    Bytes bytes(size);
    random_.fill(bytes);
    return bytes;
  }

  Matrix random_matrix(size_t rows, size_t columns) {
    Matrix matrix(rows, columns);
    for (size_t r = 0; r < rows; ++r) random_.fill(matrix.row(r));
    return matrix;
  }

  static Matrix plain_product(const Matrix& a, const Matrix& b) {
    Matrix product(a.rows(), b.columns());
    for (size_t r = 0; r < a.rows(); ++r) {
      for (size_t i = 0; i < a.columns(); ++i) {
        const uint8_t weight = a.row(r)[i];
        const ByteView term = b.row(i);
        const MutableBytes sum = product.row(r);
        for (size_t c = 0; weight != 0 && c < sum.size(); ++c) sum[c] ^= multiply(weight, term[c]);
      }
    }
    return product;
  }

  /// Inputs end where their allocations do, and a guard byte lies on each side of an output.
  void check_combine(size_t outputs, size_t weighted, size_t bytes, bool with_addends = false) {
    const size_t inputs = weighted + (with_addends ? outputs : 0);
    Matrix weights(outputs, inputs);
    for (size_t r = 0; r < outputs; ++r) {
      random_.fill(weights.row(r).first(weighted));
      if (with_addends) weights.row(r)[weighted + r] = 1;
    }
    const Matrix data = random_matrix(inputs, bytes);
    std::vector<Bytes> sources;
    std::vector<Bytes> targets(outputs, Bytes(bytes + 2, 0xa5));
    std::vector<const uint8_t*> in(inputs);
    std::vector<uint8_t*> out(outputs);
    for (size_t c = 0; c < inputs; ++c) in[c] = sources.emplace_back(to_bytes(data.row(c))).data();
    for (size_t r = 0; r < outputs; ++r) out[r] = targets[r].data() + 1;
    Weights given = weights.weights();
    if (with_addends) given.addends = &in[weighted];
    kernels().combine(given, InputRows(in).first(weighted), out, bytes);
    const Matrix right = plain_product(weights, data);
    for (size_t r = 0; r < outputs; ++r) {
      ASSERT_TRUE(std::ranges::equal(ByteView(out[r], bytes), right.row(r)))
          << outputs << "x" << inputs << "x" << bytes;
      ASSERT_TRUE(targets[r].front() == 0xa5 && targets[r].back() == 0xa5);
    }
  }

  Random random_ = Random::from_seed(1);
};

TEST_P(EachKernel, CombinesAtEveryLength) {
  for (size_t bytes = 0; bytes <= 4300; ++bytes) check_combine(1 + bytes % 9, 1 + bytes % 5, bytes, bytes % 7 < 3);
}

TEST_P(EachKernel, CombinesInEveryShape) {
  for (size_t outputs = 1; outputs <= 26; ++outputs) {
    for (size_t inputs = 0; inputs <= 18; ++inputs) {
      for (const bool with_addends : {false, true})
        check_combine(outputs, inputs, 200 + random_.below(200), with_addends);
    }
  }
  check_combine(50, kMaxInputRows, 2100);
  check_combine(25, 6, 8300, true);
}

TEST_P(EachKernel, EliminatesAndTakesInnerProducts) {
  for (size_t bytes = kRowUnitBytes; bytes <= 6 * kRowUnitBytes; bytes += kRowUnitBytes) {
    for (size_t column = 0; column < bytes; ++column) {
      Bytes unscaled = noise(bytes);
      unscaled[column] |= 1;
      Bytes pivot = unscaled;
      const Bytes before = noise(3 * bytes);
      Bytes rows = before;
      kernels().eliminate(rows.data(), 3, pivot.data(), column, bytes);
      for (size_t i = 0; i < bytes; ++i) ASSERT_EQ(multiply(pivot[i], unscaled[column]), unscaled[i]);
      uint8_t sum = 0;
      for (size_t i = 0; i < rows.size(); ++i) {
        ASSERT_EQ(rows[i], before[i] ^ multiply(before[i - i % bytes + column], pivot[i % bytes]));
        if (i < bytes) sum ^= multiply(before[i], pivot[i]);
      }
      ASSERT_EQ(kernels().dot(before.data(), pivot.data(), bytes), sum);
    }
  }
}

TEST_P(EachKernel, WeighsBlocksOfAnyLengthUnderAnyNumberOfKeys) {
  if (kernels().weigh_blocks == nullptr) return;
  constexpr size_t kMostBytes = kBlockRows * kBlockLanes;
  for (const size_t count : {1, 2, 3, 4, 5, 6, 7, 31, 32, 33, 67}) {
    std::vector<BlockKey> keys(count);
    std::vector<const BlockKey*> listed;
    for (BlockKey& key : keys) {
      random_.fill({reinterpret_cast<uint8_t*>(&key), sizeof key});
      listed.push_back(&key);
    }
    const size_t most = count % 2 == 1 ? kMostBytes : 1 + random_.below(kMostBytes);
    std::vector<Bytes> blocks{noise(1), noise(most), noise(0), noise(most / 2)};
    for (size_t i = 0; i < 8; ++i) blocks.push_back(noise(random_.below(most)));
    Bytes right;
    for (const Bytes& block : blocks) {
      for (size_t i = 0; i < count * kBlockSums; ++i) {
        const BlockKey& key = keys[i / kBlockSums];
        const size_t t = i % kBlockSums;
        uint8_t& sum = right.emplace_back(0);
        for (size_t at = 0; at < block.size(); ++at) {
          sum ^= multiply(block[at], multiply(key.rows[t][at / kBlockLanes], key.lanes[t][at % kBlockLanes]));
        }
      }
    }
    Bytes sums(right.size());
    kernels().weigh_blocks(listed, std::vector<ByteView>(blocks.begin(), blocks.end()), sums.data());
    ASSERT_EQ(sums, right) << count;
  }
}

TEST_P(EachKernel, InvertsWhatHasFullRankAndNothingElse) {
  for (size_t size = 1; size <= 128; size += 1 + size / 8) {
    Matrix matrix = random_matrix(size, size);
    matrix.row(0)[0] = 0;
    const auto inverse = matrix.inverted();
    ASSERT_EQ(inverse.has_value(), Matrix(matrix).independent_rows().size() == size);
    if (!inverse) continue;
    const Matrix product = plain_product(*inverse, matrix);
    for (size_t r = 0; r < size; ++r) ASSERT_EQ(unit_column(product.row(r)), r);
    EXPECT_FALSE(plain_product(random_matrix(size, size - 1), random_matrix(size - 1, size)).inverted());
  }
}

TEST_P(EachKernel, FindsTheRowsThatAddSomethingNew) {
  Matrix mix(6, 3);
  for (const auto& [row, column] : {std::pair{1, 0}, {2, 0}, {3, 1}, {4, 0}, {4, 1}, {5, 2}})
    mix.row(row)[column] = row + 1;
  EXPECT_TRUE(std::ranges::equal(plain_product(mix, random_matrix(3, 70)).independent_rows(), std::array{1U, 3U, 5U}));
}

INSTANTIATE_TEST_SUITE_P(Supported, EachKernel, testing::ValuesIn(supported_kernels()),
                         [](const auto& each) { return std::string(each.param->name); });

}  // namespace
}  // namespace relaymesh::field
