#pragma once

#include <string>

#include "support/scratch_folder.h"

namespace relaymesh {

/// A new key and its certificate for `localhost`, in one PEM file.
class CertificateFile {
 public:
  CertificateFile();

  [[nodiscard]] std::string path() const { return folder_.path() / "localhost.pem"; }

 private:
  ScratchFolder folder_;
};

}  // namespace relaymesh
