#pragma once

#include "cli/commands.h"
#include "node/settings.h"

namespace relaymesh::cli {

/// With which a command shows a client's certificate. `proof` outlives the command.
inline void add_certificate_options(CLI::App& command, node::ClientProof& proof, const std::string& group = "Options") {
  command.add_option("--certificate-file", proof.certificate_file, "A PEM certificate to show, instead of a token")
      ->envname("RELAYMESH_CERTIFICATE_FILE")
      ->type_name("FILE")
      ->group(group);
  command
      .add_option("--certificate-key", proof.key_file,
                  "Its key's file or pkcs11: URI, unless the key is in the same file")
      ->envname("RELAYMESH_CERTIFICATE_KEY")
      ->type_name("FILE")
      ->group(group);
}

}  // namespace relaymesh::cli
