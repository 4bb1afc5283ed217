// Writes a JSON object as text without building a tree, for responses that list thousands of transfers.
// journal/http-api.md has the gain.
#pragma once

#include "api/json.h"
#include "format/content/bulk_file.h"

namespace obt {

class JsonWriter {
 public:
  // `name` must need no escaping.
  void add_field(std::string_view name, const auto& value) {
    append_name(name);
    append_value(value);
  }

  std::string get_text() const { return text_ + '}'; }
  // Writes the object with one more field: an array whose elements are created as they are written.
  void write_with_array(std::string_view name, std::size_t element_count,
                        const std::function<JsonWriter(std::size_t index)>& create_element,
                        const ByteSink& sink) const;

 private:
  void append_name(std::string_view name) {
    text_.append(text_.size() > 1 ? ",\"" : "\"").append(name).append("\":");
  }
  template <typename T>
  void append_value(const T& value) {
    if constexpr (std::is_convertible_v<T, std::string_view>) {
      append_string(value);
    } else {
      fmt::format_to(std::back_inserter(text_), "{}", value);  // An integer or a bool.
    }
  }
  template <typename T>
  void append_value(const std::optional<T>& value) {
    if (value) return append_value(*value);
    text_ += "null";
  }
  void append_value(const Json& value) { text_ += format_json(value); }
  void append_value(const JsonWriter& object) { text_.append(object.text_) += '}'; }
  void append_value(const TransferId& id) { append_string(to_string(id)); }
  void append_value(WallTime time) { append_string(format_api_time(time)); }
  void append_value(const std::vector<JsonWriter>& objects);
  void append_string(std::string_view text);

  std::string text_ = "{";
};

}  // namespace obt
