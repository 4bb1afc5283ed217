// Numbers the names in a table from 0. Letter case is ignored, as in the cluster file.
#pragma once

#include <unordered_map>
#include <vector>

#include "base/config/text_values.h"

namespace obt {

class NameIndex {
 public:
  // Returns the index of the name, which may already have one.
  std::uint32_t add_name(std::string_view name) {
    const auto [entry, is_new] = indexes_.try_emplace(to_lower_case(name), names_.size());
    if (is_new) names_.emplace_back(name);
    return entry->second;
  }
  // For a table with one row for each name.
  void add_unique_name(std::string_view name) {
    if (to_lower_case(name) == "total")
      throw Error(ErrorCode::kInvalidArgument, "'{}' is a row of sums: remove it", name);
    if (find_index(name)) throw Error(ErrorCode::kInvalidArgument, "{} has two rows", name);
    add_name(name);
  }
  std::optional<std::uint32_t> find_index(std::string_view name) const {
    const auto entry = indexes_.find(to_lower_case(name));
    return entry == indexes_.end() ? std::nullopt : std::optional(entry->second);
  }
  const std::vector<std::string>& get_names() const { return names_; }

 private:
  std::vector<std::string> names_;
  std::unordered_map<std::string, std::uint32_t> indexes_;
};

}  // namespace obt
