#pragma once

#include <algorithm>
#include <boost/algorithm/string/erase.hpp>
#include <boost/algorithm/string/replace.hpp>
#include <string>

namespace relaymesh::network {

/// Pasted text as it looks: each of Unicode's spaces becomes the plain one, and those of no width go.
inline std::string with_plain_spaces(std::string_view text) {
  std::string plain(text);
  if (std::ranges::all_of(text, [](unsigned char c) { return c < 0x80; })) return plain;
  for (const char* space : {"\u00a0", "\u2000", "\u2001", "\u2002", "\u2003", "\u2004", "\u2005", "\u2006", "\u2007",
                            "\u2008", "\u2009", "\u200a", "\u202f", "\u205f", "\u3000"}) {
    boost::replace_all(plain, space, " ");
  }
  for (const char* unseen : {"\u200b", "\u2060", "\ufeff"}) boost::erase_all(plain, unseen);
  return plain;
}

}  // namespace relaymesh::network
