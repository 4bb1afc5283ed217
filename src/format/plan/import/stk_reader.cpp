// Reads an STK access report, as text or CSV.
#include <boost/algorithm/string/classification.hpp>
#include <boost/algorithm/string/split.hpp>
#include <set>

#include "base/config/text_file.h"
#include "base/config/text_values.h"
#include "format/plan/import/visibility_table.h"

namespace obt {
namespace {

constexpr std::string_view kPairSeparator = "-to-";

struct StkObject {
  std::string name;
  std::optional<Role> role;  // From its class, if the report gives one.
};

// Accepts "From Satellite Alpha", "Satellite/Alpha/Transmitter/Downlink" and "Alpha".
StkObject parse_object(std::string_view text) {
  static const std::map<std::string, Role> roles = {
      {"satellite", Role::kOrbital}, {"facility", Role::kStation},      {"place", Role::kStation},
      {"target", Role::kStation},    {"groundvehicle", Role::kStation}, {"ship", Role::kStation}};
  std::vector<std::string> words;
  boost::split(words, text, boost::is_any_of(" /"));
  // A full path starts with /Application/STK/Scenario/NAME, and that name may be any text.
  constexpr std::string_view kScenarioClass = "scenario/";
  const std::size_t scenario_offset = ('/' + to_lower_case(text)).find('/' + std::string(kScenarioClass));
  const std::size_t start_offset =
      scenario_offset == text.npos ? 0 : text.find('/', scenario_offset + kScenarioClass.size());
  for (std::size_t index = 0, end_offset = 0; index + 1 < words.size(); ++index) {
    const std::size_t offset = std::exchange(end_offset, end_offset + words[index].size() + 1);
    const auto role = roles.find(to_lower_case(words[index]));
    if (role == roles.end() || offset < start_offset) continue;
    const std::string_view path = text.substr(end_offset);
    return {std::string(trim_whitespace(path.substr(0, path.find('/')))), role->second};
  }
  const std::string prefix = to_lower_case(words.front());
  if (words.size() > 1 && (prefix == "from" || prefix == "to")) text.remove_prefix(prefix.size());
  return {std::string(trim_whitespace(text))};
}

class StkReader {
 public:
  explicit StkReader(PlanBuilder& builder) : builder_(builder), table_(builder) {}

  void read_file(const Path& path) {
    read_text_lines(path, [this](std::string_view line, std::size_t) { handle_line(line); });
    table_.check_end_of_file(path);
  }

 private:
  void handle_line(std::string_view line) {
    if (const std::optional<VisibilityRow> row = table_.parse_line(line)) {
      if (row->from_object || row->to_object) return add_chain_row(*row);
      const bool is_new_table =
          std::exchange(resolved_header_count_, table_.get_header_count()) != table_.get_header_count();
      // After a repeated header, the access numbers continue.
      const std::string number(
          trim_report_line(line).substr(0, trim_report_line(line).find_first_not_of("0123456789")));
      const bool is_continued =
          row_count_ > 0 && table_.has_access_numbers() && number == std::to_string(row_count_ + 1);
      row_count_ = is_new_table && !is_continued ? 1 : row_count_ + 1;
      if (is_new_table && !is_continued && section_header_count_ != table_.get_header_count())
        select_unnamed_pair();
      if (node_.empty()) select_section_pair();
      return builder_.add_pass(node_, station_, row->start, row->end);
    }
    const std::string lower_case_line = to_lower_case(line);
    if (lower_case_line.find(kPairSeparator) == std::string::npos) return;
    line = trim_report_line(line);
    if (line.ends_with(':')) line.remove_suffix(1);
    if (line.find(':') != std::string_view::npos) {
      title_ = lower_case_line;
    } else {
      section_ = line;
      section_header_count_ = table_.get_header_count() + 1;
      node_.clear();
    }
  }

  // Each row of a chain's report names its own pair.
  void add_chain_row(const VisibilityRow& row) {
    StkObject node = parse_object(row.from_object.value_or(""));
    StkObject station = parse_object(row.to_object.value_or(""));
    if (node.name.empty() || station.name.empty())
      throw Error(ErrorCode::kInvalidArgument, "the row has no {} Object", node.name.empty() ? "From" : "To");
    const bool is_new_pair = chain_pairs_.emplace(node.name, station.name).second;
    if ((node.role && node.role == station.role) || !builder_.is_space_link(node.name, station.name)) {
      if (is_new_pair) {
        builder_.add_warning(
            fmt::format("skipped the rows of {} and {}, which are not an orbital node and a station",
                        node.name, station.name));
      }
      return;
    }
    std::optional<bool> is_ordered = builder_.is_first_orbital(node.name, station.name);
    if (node.role || station.role) is_ordered = node.role == Role::kOrbital || station.role == Role::kStation;
    if (!is_ordered.value_or(true)) std::swap(node, station);
    if (!is_ordered && is_new_pair) builder_.warn_of_assumed_roles(node.name, station.name);
    builder_.add_pass(node.name, station.name, row.start, row.end);
  }

  // The title lists the objects with their classes: "Facility-Kiruna-To-Satellite-Node07: Access Summary".
  bool is_listed_as_satellite(const std::string& name) const {
    return std::ranges::any_of(std::array{",", ":", "-"}, [&](const char* terminator) {
      return title_.find("satellite-" + to_lower_case(name) + terminator) != std::string::npos;
    });
  }

  void select_section_pair() {
    const std::size_t separator_index = to_lower_case(section_).find(kPairSeparator);
    station_ = section_.substr(0, separator_index);
    node_ = section_.substr(separator_index + kPairSeparator.size());
    if (node_.empty() || station_.empty() || !builder_.is_space_link(node_, station_)) {
      throw Error(ErrorCode::kInvalidArgument, "the section '{}' does not name an orbital node and a station",
                  section_);
    }
    std::optional<bool> is_ordered = builder_.is_first_orbital(node_, station_);
    if (!is_ordered && is_listed_as_satellite(node_) != is_listed_as_satellite(station_))
      is_ordered = is_listed_as_satellite(node_);
    if (!is_ordered.value_or(!to_lower_case(station_).starts_with("sat"))) std::swap(node_, station_);
    if (!is_ordered) builder_.warn_of_assumed_roles(node_, station_);
  }

  void select_unnamed_pair() {
    const std::string suffix = ++unnamed_pair_count_ == 1 ? "" : fmt::format("-{}", unnamed_pair_count_);
    node_ = "node" + suffix;
    station_ = "station" + suffix;
    if (suffix.empty() && section_.empty()) {
      node_ = builder_.find_default_name(Role::kOrbital).value_or(node_);
      station_ = builder_.find_default_name(Role::kStation).value_or(station_);
    }
    builder_.add_warning(fmt::format(
        "table {} does not name its pair, so it is imported as '{}' and '{}'; --map OLD=NEW renames them",
        table_.get_header_count(), builder_.map_name(node_), builder_.map_name(station_)));
  }

  PlanBuilder& builder_;
  VisibilityTable table_;
  std::string title_;    // In lower case.
  std::string section_;  // "A-To-B"
  std::string node_;     // Empty until the section's first row.
  std::string station_;
  std::set<std::pair<std::string, std::string>> chain_pairs_;
  std::size_t resolved_header_count_ = 0;
  std::size_t section_header_count_ = 0;  // A section names only the table that follows it.
  std::size_t row_count_ = 0;             // Of the current pair.
  std::size_t unnamed_pair_count_ = 0;
};

}  // namespace

void read_stk_report(const Path& path, PlanBuilder& builder) { StkReader(builder).read_file(path); }

}  // namespace obt
