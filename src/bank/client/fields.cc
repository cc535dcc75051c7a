#include "bank/client/fields.h"

#include <boost/json/monotonic_resource.hpp>
#include <boost/json/parse.hpp>

namespace relaymesh::bank {
namespace {

namespace json = boost::json;

const json::value& member(const json::value& object, std::string_view pointer) {
  static const json::value missing;
  json::error_code error;
  const json::value* found = object.find_pointer(pointer, error);
  return found != nullptr ? *found : missing;
}

template <typename Number>
Number number_or_zero(const json::value& value) {
  json::error_code error;
  const auto number = value.to_number<Number>(error);
  return error ? 0 : number;
}

}  // namespace

json::value parse_json(std::string_view text) {
  json::error_code not_json;
  return json::parse(text, not_json, json::make_shared_resource<json::monotonic_resource>());
}

bool has(const json::value& object, std::string_view pointer) { return !member(object, pointer).is_null(); }

std::string text_at(const json::value& object, std::string_view pointer) {
  const json::string* text = member(object, pointer).if_string();
  return text != nullptr ? std::string(*text) : std::string();
}

uint64_t count_at(const json::value& object, std::string_view pointer) {
  return number_or_zero<uint64_t>(member(object, pointer));
}

double number_at(const json::value& object, std::string_view pointer) {
  return number_or_zero<double>(member(object, pointer));
}

bool flag_at(const json::value& object, std::string_view pointer) { return member(object, pointer) == true; }

const json::array& list_at(const json::value& object, std::string_view pointer) {
  static const json::array empty;
  const json::array* list = member(object, pointer).if_array();
  return list != nullptr ? *list : empty;
}

}  // namespace relaymesh::bank
