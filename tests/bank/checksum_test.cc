#include "bank/folders/checksum.h"

#include <gmock/gmock.h>

#include <boost/algorithm/string/case_conv.hpp>
#include <fstream>

#include "support/scratch_folder.h"

namespace relaymesh::bank {
namespace {

using ::testing::HasSubstr;

class ChecksumTest : public ::testing::Test {
 protected:
  /// Or the error.
  std::string read(const std::string& text) {
    std::ofstream(scratch_.path() / "sum") << text;
    const Result<std::string> hash = read_checksum(scratch_.path() / "sum", "pay 1.xml");
    return hash ? *hash : hash.error().message;
  }

  ScratchFolder scratch_;
  std::string hash_ = "e2a85cd37b86ae0138d7da7690a8f4cfcfd89e53698e4753ac49aa242a8128c7";
  std::string other_ = std::string(64, 'b');
};

TEST_F(ChecksumTest, IsReadAsToolsAndPeopleWriteIt) {
  for (const char* form : {
           "{0}",
           "  {0}\t\n\n",
           "{0}  pay 1.xml\n",
           "{0} *pay 1.xml\r\n",
           "{0}  -\n",
           "{0}  /var/export/pay 1.xml.part\n",
           "{0}  {1}\n",
           "\\{0}  C:\\\\export\\\\pay 1.xml\n",
           "\xef\xbb\xbf{0}\r",
           "SHA256 (pay 1.xml) = {0}\n",
           "SHA2-256({1})= {0}\n",
           "SHA256 hash of pay 1.xml:\r\n{0}\r\nCertUtil: -hashfile command completed successfully.\r\n",
           "{1}  repay 1.xml\n{0}  ./pay 1.xml\n{1}  pay 1.xml.sha256\n",
       }) {
    for (const std::string& hash : {hash_, boost::to_upper_copy(hash_)})
      EXPECT_EQ(read(fmt::format(fmt::runtime(form), hash, other_)), hash_) << form;
  }
}

TEST_F(ChecksumTest, AnyOtherTextSaysWhatIsWrong) {
  for (const std::string& text : {std::string(), hash_.substr(1), hash_ + hash_, hash_.substr(32) + "  pay 1.xml"})
    EXPECT_THAT(read(text), HasSubstr("no word of 64")) << text;
  EXPECT_THAT(read(hash_ + "  pay 1.xml\n" + other_ + "  pay 1.xml\n"), HasSubstr("several hashes"));
  EXPECT_THAT(read(hash_ + "  a\n" + other_ + "  b\n"), HasSubstr("several hashes"));
  EXPECT_THAT(read({'\xff', '\xfe', 'e', '\0'}), HasSubstr("not UTF-8"));
  EXPECT_THAT(read(hash_ + std::string(100'000, '\n')), HasSubstr("limit"));
}

}  // namespace
}  // namespace relaymesh::bank
