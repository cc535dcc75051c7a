#pragma once

#include <boost/json/value.hpp>
#include <string>

// Reads a member of a JSON object by its JSON pointer, such as `/backlog/bytes`. A member that is missing, or of
// another type, reads as zero or empty.

namespace relaymesh::bank {

/// Null unless it is JSON.
boost::json::value parse_json(std::string_view text);
bool has(const boost::json::value& object, std::string_view pointer);
std::string text_at(const boost::json::value& object, std::string_view pointer);
uint64_t count_at(const boost::json::value& object, std::string_view pointer);
double number_at(const boost::json::value& object, std::string_view pointer);
bool flag_at(const boost::json::value& object, std::string_view pointer);
const boost::json::array& list_at(const boost::json::value& object, std::string_view pointer);

}  // namespace relaymesh::bank
