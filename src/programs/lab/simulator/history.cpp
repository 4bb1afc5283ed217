#include "programs/lab/simulator/history.h"

#include <set>
#include <sstream>

#include "base/config/text_values.h"
#include "programs/lab/simulator/history_fields.h"

namespace obt {
namespace {

constexpr std::string_view kNoValue = "none";

// Formats `value` / 10^digit_count without rounding.
std::string format_decimal(std::int64_t value, int digit_count) {
  std::string text = fmt::format("{:0{}}", std::abs(value), digit_count + 1);
  text.insert(text.size() - digit_count, ".");
  text.erase(text.find_last_not_of('0') + 1);
  if (text.ends_with('.')) text.pop_back();
  return value < 0 ? "-" + text : text;
}

std::int64_t parse_decimal(std::string_view text, std::size_t digit_count) {
  const std::size_t point_index = std::min(text.find('.'), text.size());
  const std::string_view fraction = text.substr(std::min(point_index + 1, text.size()));
  const std::string digits = fmt::format("{}{:0<{}}", text.substr(0, point_index), fraction, digit_count);
  std::int64_t value = 0;
  const auto [end, error] = std::from_chars(digits.data(), digits.data() + digits.size(), value);
  if (text.empty() || fraction.size() > digit_count || error != std::errc() || *end != '\0') {
    throw Error(ErrorCode::kInvalidArgument, "'{}' is not a number with at most {} decimal digits", text,
                digit_count);
  }
  return value;
}

// Appends the fields that it visits to a record.
class FieldWriter {
 public:
  FieldWriter(const Scenario& scenario, HistoryRecord& record) : scenario_(scenario), record_(record) {}

  void operator()(std::string_view name, const auto& value) {
    record_.fields.emplace_back(name, format_value(value));
  }

 private:
  template <typename T>
  std::string format_value(const T& value) const {
    if constexpr (std::is_enum_v<T>) {
      return std::string(get_enum_names(value).at(static_cast<std::size_t>(value)));
    } else {
      return fmt::format("{}", value);
    }
  }
  template <typename T>
  std::string format_value(const std::optional<T>& value) const {
    return value ? format_value(*value) : std::string(kNoValue);
  }
  static std::string format_value(Duration value) { return format_decimal(value.count(), 9); }
  static std::string format_value(BitRate value) {
    return format_decimal(static_cast<std::int64_t>(value.bits_per_second), 6);
  }
  static std::string format_value(RowField value) { return std::to_string(value.index + 1); }
  std::string format_value(NodeField value) const {
    return value.id == kNoNode ? std::string(kNoValue) : scenario_.get_node(value.id).name;
  }

  const Scenario& scenario_;
  HistoryRecord& record_;
};

// Builds a case from records. A node or a transfer must precede the records that refer to it.
class HistoryReader {
 public:
  void add_record(const HistoryRecord& record) {
    values_ = {record.fields.begin(), record.fields.end()};
    if (values_.size() < record.fields.size())
      throw Error(ErrorCode::kInvalidArgument, "a `{}` record repeats a field", record.type);
    if (record.type == kTransferRecordType) add_row_label();
    bool is_known_type = false;
    visit_record_lists(result_, [&](std::string_view type, auto& target) {
      if (type != record.type) return;
      is_known_type = true;
      visit_fields(add_element(target), *this);
    });
    if (!is_known_type) throw Error(ErrorCode::kInvalidArgument, "unknown record type '{}'", record.type);
    if (!values_.empty()) {
      throw Error(ErrorCode::kInvalidArgument, "a `{}` record has no field '{}'", record.type,
                  values_.begin()->first);
    }
  }

  template <typename T>
  void operator()(std::string_view name, T&& value) {
    const auto entry = values_.extract(std::string(name));
    try {
      if (entry) parse_value(entry.mapped(), value);
    } catch (const Error& error) {
      throw Error(ErrorCode::kInvalidArgument, "{}: {}", name, error.what());
    }
    if constexpr (std::is_same_v<T, NodeField>) {
      if (value.id == kNoNode && !value.is_optional)
        throw Error(ErrorCode::kInvalidArgument, "the field '{}' must name a node", name);
    }
  }

  SimulationCase finish_case() {
    Scenario& scenario = result_.scenario;
    for (const Role role : {Role::kOrbital, Role::kStation, Role::kArchive}) {
      if (list_nodes(scenario, role).empty())
        throw Error(ErrorCode::kInvalidArgument, "the history has no node with role={}", to_string(role));
    }
    std::ranges::stable_sort(scenario.events, {}, &ScenarioEvent::time);
    for (const ScenarioEvent& event : scenario.events) {
      if (event.action == EventAction::kLoadPlan) scenario.replacement_plans.try_emplace(event.plan_file);
    }
    scenario.name = fmt::format("seed-{}", scenario.seed);
    return std::move(result_);
  }

 private:
  void add_row_label() {
    const std::size_t row_index = result_.scenario.transfers.size();
    const auto entry = values_.extract(std::string(kRowFieldName));
    const std::string label = entry ? entry.mapped() : std::to_string(row_index + 1);
    if (!row_indexes_.emplace(label, row_index).second)
      throw Error(ErrorCode::kInvalidArgument, "two transfers have row={}", label);
  }

  static SimulationCase& add_element(SimulationCase& target) { return target; }
  template <typename T>
  static T& add_element(std::vector<T>& target) {
    return target.emplace_back();
  }
  template <typename T>
  static T& add_element(std::optional<T>& target) {
    if (target) throw Error(ErrorCode::kInvalidArgument, "a history has at most one record of this type");
    return target.emplace();
  }
  ScenarioContact& add_element(ReplacementPlans& target) {
    std::string name;
    (*this)(kPlanFieldName, name);
    return target[name].emplace_back();
  }

  template <typename T>
  void parse_value(const std::string& text, T& value) const {
    if constexpr (std::is_enum_v<T>) {
      value = static_cast<T>(parse_choice(text, get_enum_names(value)));
    } else {
      value = parse_integer<T>(text);
    }
  }
  template <typename T>
  void parse_value(const std::string& text, std::optional<T>& value) const {
    text == kNoValue ? value.reset() : parse_value(text, value.emplace());
  }
  static void parse_value(const std::string& text, std::string& value) { value = text; }
  static void parse_value(const std::string& text, double& value) { value = parse_number(text); }
  static void parse_value(const std::string& text, bool& value) {
    value = parse_choice(text, std::to_array<std::string_view>({"false", "true"})) == 1;
  }
  static void parse_value(const std::string& text, Duration& value) {
    value = Duration(parse_decimal(text, 9));
  }
  static void parse_value(const std::string& text, BitRate& value) {
    parse_mbps(text);  // Checks the range.
    value.bits_per_second = parse_decimal(text, 6);
  }
  void parse_value(const std::string& text, RowField& value) const {
    if (!row_indexes_.contains(text))
      throw Error(ErrorCode::kInvalidArgument, "no earlier transfer has row={}", text);
    value.index = row_indexes_.at(text);
  }
  void parse_value(const std::string& text, NodeField& value) const {
    const std::vector<ScenarioNode>& nodes = result_.scenario.nodes;
    const auto node = std::ranges::find(nodes, text, &ScenarioNode::name);
    if (node == nodes.end()) throw Error(ErrorCode::kInvalidArgument, "no earlier node has name={}", text);
    value.id = node - nodes.begin() + 1;
  }

  SimulationCase result_;
  std::map<std::string, std::size_t> row_indexes_;  // By label.
  std::map<std::string, std::string> values_;       // The unread fields of the current record.
};

// Builds the records of a case, without the fields that have their default values.
class HistoryWriter {
 public:
  HistoryWriter(const Scenario& scenario, History& history) : scenario_(scenario), history_(history) {}

  template <typename T>
  void operator()(std::string_view type, T& element) {
    HistoryRecord& record = history_.emplace_back(HistoryRecord{std::string(type)});
    if (type == kTransferRecordType) record.fields.emplace_back(kRowFieldName, std::to_string(++row_count_));
    visit_fields(element, FieldWriter(scenario_, record));
    HistoryRecord defaults;
    T default_element{};
    visit_fields(default_element, FieldWriter(scenario_, defaults));
    std::erase_if(record.fields, [&](const auto& field) {
      return std::ranges::count(kExplicitFieldNames, field.first) == 0 &&
             std::ranges::count(defaults.fields, field) > 0;
    });
  }
  template <typename T>
  void operator()(std::string_view type, std::vector<T>& elements) {
    for (T& element : elements) (*this)(type, element);
  }
  template <typename T>
  void operator()(std::string_view type, std::optional<T>& element) {
    if (element) (*this)(type, *element);
  }
  void operator()(std::string_view type, ReplacementPlans& plans) {
    for (auto& [name, plan] : plans) {
      for (ScenarioContact& contact : plan) {
        (*this)(type, contact);
        history_.back().fields.emplace(history_.back().fields.begin(), kPlanFieldName, name);
      }
    }
  }

 private:
  static constexpr auto kExplicitFieldNames = std::to_array<std::string_view>(
      {"type", "action", "role", "direction", "time", "start", kRowFieldName});

  const Scenario& scenario_;
  History& history_;
  std::size_t row_count_ = 0;
};

}  // namespace

History convert_to_history(const SimulationCase& simulation_case) {
  SimulationCase copy = simulation_case;  // The field visitors take mutable references.
  History history;
  visit_record_lists(copy, HistoryWriter(copy.scenario, history));
  return history;
}

SimulationCase convert_to_case(const History& history) {
  HistoryReader reader;
  for (const HistoryRecord& record : history) reader.add_record(record);
  return reader.finish_case();
}

std::string format_history(const History& history) {
  std::string text;
  for (const HistoryRecord& record : history) {
    text += record.type;
    for (const auto& [name, value] : record.fields) text += fmt::format(" {}={}", name, value);
    text += '\n';
  }
  return text;
}

SimulationCase read_history(const TextSource& source) {
  HistoryReader reader;
  read_text_lines(source, [&](std::string_view line, std::size_t) {
    std::istringstream words{std::string(line.substr(0, line.find('#')))};
    HistoryRecord record;
    if (!(words >> record.type)) return;
    for (std::string word; words >> word;) {
      const std::size_t separator_index = word.find('=');
      if (separator_index == std::string::npos)
        throw Error(ErrorCode::kInvalidArgument, "'{}' is not NAME=VALUE", word);
      record.fields.emplace_back(word.substr(0, separator_index), word.substr(separator_index + 1));
    }
    reader.add_record(record);
  });
  return reader.finish_case();
}

}  // namespace obt
