// The JSON type of the API, and the conversions of shared value types.
#pragma once

#include <nlohmann/json.hpp>

#include "base/config/text_values.h"
#include "format/manifest/transfer_id.h"

namespace obt {

using Json = nlohmann::ordered_json;

// Replaces bytes that are not UTF-8, which file names may contain.
inline std::string format_json(const Json& document) {
  return document.dump(-1, ' ', false, Json::error_handler_t::replace);
}

inline std::string format_api_time(WallTime time) {
  return format_time(std::chrono::floor<std::chrono::milliseconds>(time));
}

inline void to_json(Json& json, const TransferId& id) { json = to_string(id); }

}  // namespace obt

template <>
struct nlohmann::adl_serializer<obt::WallTime> {
  static void to_json(obt::Json& json, obt::WallTime time) { json = obt::format_api_time(time); }
  static void from_json(const obt::Json& json, obt::WallTime& time) {
    time = obt::parse_time(json.get<std::string>());
  }
};

template <typename T>
struct nlohmann::adl_serializer<std::optional<T>> {
  static void to_json(obt::Json& json, const std::optional<T>& value) {
    json = value ? obt::Json(*value) : obt::Json();
  }
};
