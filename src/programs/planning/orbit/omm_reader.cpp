// Reads orbit mean-elements messages. All four encodings have the same keys.
#include <nlohmann/json.hpp>
#include <pugixml.hpp>
#include <sstream>

#include "base/config/csv_table.h"
#include "base/config/text_values.h"
#include "programs/planning/orbit/orbit_file.h"

namespace obt {
namespace {

using OmmRecord = std::map<std::string, std::string>;  // By normalized key.

struct NumericKey {
  std::string_view name;
  double ElementSet::*member;
  ElementRange range;
};

constexpr auto kNumericKeys = std::to_array<NumericKey>({
    {"MEAN_MOTION", &ElementSet::revolutions_per_day, kMeanMotionRange},
    {"ECCENTRICITY", &ElementSet::eccentricity, {0, 0.9999999}},
    {"INCLINATION", &ElementSet::inclination_degrees, kInclinationRange},
    {"RA_OF_ASC_NODE", &ElementSet::ascending_node_degrees, kAngleRange},
    {"ARG_OF_PERICENTER", &ElementSet::perigee_argument_degrees, kAngleRange},
    {"MEAN_ANOMALY", &ElementSet::mean_anomaly_degrees, kAngleRange},
    {"BSTAR", &ElementSet::drag_term, {-100, 100, "1/ER"}},
});
constexpr auto kTextKeys =
    std::to_array<std::string_view>({"OBJECT_NAME", "NORAD_CAT_ID", "EPOCH", "MEAN_ELEMENT_THEORY",
                                     "REF_FRAME", "TIME_SYSTEM", "CENTER_NAME", "EPHEMERIS_TYPE"});

void add_value(OmmRecord& record, std::string_view key, std::string_view value) {
  if (value = trim_whitespace(value); !value.empty()) record[normalize_column(key)] = value;
}

bool has_key(const OmmRecord& record, std::string_view key) { return record.contains(normalize_column(key)); }

auto parse_value(const OmmRecord& record, std::string_view key, const auto& parse) {
  if (!has_key(record, key)) throw Error(ErrorCode::kInvalidArgument, "{} is missing", key);
  try {
    return parse(record.at(normalize_column(key)));
  } catch (const Error& error) {
    throw Error(ErrorCode::kInvalidArgument, "{}: {}", key, error.what());
  }
}

void validate_metadata(const OmmRecord& record) {
  const auto check_choice = [&](std::string_view key, const std::vector<std::string_view>& choices) {
    if (has_key(record, key))
      parse_value(record, key, [&](std::string_view text) { return parse_choice(text, choices); });
  };
  if (has_key(record, "EPHEMERIS_TYPE")) parse_value(record, "EPHEMERIS_TYPE", validate_ephemeris_type);
  check_choice("MEAN_ELEMENT_THEORY", {"sgp4", "sgp/sgp4"});
  check_choice("REF_FRAME", {"teme"});
  check_choice("TIME_SYSTEM", {"utc"});
  check_choice("CENTER_NAME", {"earth"});
}

// A table with an empty field in the column may have been saved with "25544.0".
std::uint32_t parse_catalog_number(std::string_view text) {
  constexpr std::string_view kZeroFraction = ".0";
  if (text.ends_with(kZeroFraction)) text.remove_suffix(kZeroFraction.size());
  return parse_integer<std::uint32_t>(text);
}

ElementSet parse_record(const OmmRecord& record) {
  validate_metadata(record);
  ElementSet elements{.epoch = parse_value(record, "EPOCH", parse_time)};
  if (has_key(record, "OBJECT_NAME")) elements.name = parse_value(record, "OBJECT_NAME", std::identity());
  if (has_key(record, "NORAD_CAT_ID") || elements.name.empty())
    elements.catalog_number = parse_value(record, "NORAD_CAT_ID", parse_catalog_number);
  for (const NumericKey& key : kNumericKeys) {
    elements.*key.member = parse_value(record, key.name, [&](std::string_view text) {
      // In KVN, a unit in brackets may follow the number.
      return parse_bounded_number(text.substr(0, text.find('[')), key.range.minimum, key.range.maximum,
                                  key.range.unit);
    });
  }
  return elements;
}

std::vector<OmmRecord> read_json_records(const TextSource& source) {
  std::vector<OmmRecord> records;
  std::istringstream stream{std::string(*source.text)};
  try {
    for (nlohmann::json document; !(stream >> std::ws).eof();) {
      stream >> document;
      if (!document.is_array()) document = nlohmann::json::array({std::move(document)});
      for (const nlohmann::json& object : document) {
        OmmRecord& record = records.emplace_back();
        for (const auto& [key, value] : object.items()) {
          if (value.is_string()) add_value(record, key, value.get<std::string>());
          if (value.is_number()) add_value(record, key, fmt::format("{}", value.get<double>()));
        }
      }
    }
  } catch (const nlohmann::json::exception& error) {
    throw Error(ErrorCode::kInvalidArgument, "{}: invalid JSON: {}", source.path.string(), error.what());
  }
  return records;
}

std::vector<OmmRecord> read_xml_records(const TextSource& source) {
  pugi::xml_document document;
  const pugi::xml_parse_result result = document.load_buffer(source.text->data(), source.text->size(),
                                                             pugi::parse_default, pugi::encoding_utf8);
  if (!result)
    throw Error(ErrorCode::kInvalidArgument, "{}: invalid XML at byte {}: {}", source.path.string(),
                result.offset, result.description());
  std::vector<OmmRecord> records;
  for (const pugi::xpath_node& message : document.select_nodes("//*[local-name()='omm']")) {
    OmmRecord& record = records.emplace_back();
    for (const pugi::xpath_node& element : message.node().select_nodes(".//*")) {
      const std::string_view name = element.node().name();
      add_value(record, name.substr(name.find(':') + 1), element.node().child_value());
    }
  }
  return records;
}

// A key that repeats starts the next message.
std::vector<OmmRecord> read_kvn_records(const TextSource& source) {
  std::vector<OmmRecord> records;
  read_text_lines(source, [&](std::string_view line, std::size_t) {
    const std::size_t equals_index = line.find('=');
    const std::string key = normalize_column(line.substr(0, equals_index));
    if (equals_index == line.npos || key.starts_with("comment")) return;
    if (records.empty() || records.back().contains(key)) records.emplace_back();
    add_value(records.back(), key, line.substr(equals_index + 1));
  });
  return records;
}

std::vector<ElementSet> read_csv_elements(const TextSource& source) {
  std::vector<ElementSet> element_sets;
  read_csv_table(source, {"EPOCH", "MEAN_MOTION"}, [&](const CsvRow& row) {
    OmmRecord record;
    for (const std::string_view key : kTextKeys) add_value(record, key, row.get_text(key));
    for (const NumericKey& key : kNumericKeys) {
      std::string text(row.get_text(key.name));
      std::ranges::replace(text, ',', '.');  // No element reaches 1,000, so a comma is a decimal comma.
      add_value(record, key.name, text);
    }
    element_sets.push_back(parse_record(record));
  });
  return element_sets;
}

// The text after the last occurrence of a key that every OMM has.
std::optional<std::string_view> find_text_after_key(std::string_view text) {
  constexpr std::string_view kKey = "eccentricity";
  const std::size_t index = to_lower_case(text).rfind(kKey);
  if (index == text.npos) return std::nullopt;
  return trim_whitespace(text.substr(index + kKey.size()));
}

}  // namespace

bool is_omm_text(std::string_view text) {
  // A bulletin may explain the fields of its TLEs in prose, which lacks these two keys.
  const std::string letters = normalize_column(text);
  const bool has_omm_key =
      letters.find("raofascnode") != letters.npos || letters.find("argofpericenter") != letters.npos;
  return find_text_after_key(text) && (has_omm_key || text.find("\n2 ") == text.npos);
}

std::vector<ElementSet> read_omm_text(const TextSource& source) {
  const std::string_view text = trim_whitespace(*source.text);
  const std::string_view text_after_key = find_text_after_key(text).value_or("");
  std::vector<OmmRecord> records;
  if (text.starts_with('<')) {
    records = read_xml_records(source);
  } else if (text.starts_with('[') || text.starts_with('{') || text_after_key.starts_with("\":")) {
    records = read_json_records(source);
  } else if (text_after_key.starts_with('=')) {
    records = read_kvn_records(source);
  } else {
    return read_csv_elements(source);
  }
  std::vector<ElementSet> element_sets;
  try {
    std::ranges::transform(records, std::back_inserter(element_sets), parse_record);
  } catch (const Error& error) {
    throw Error(ErrorCode::kInvalidArgument, "{}: element set {}: {}", source.path.string(),
                element_sets.size() + 1, error.what());
  }
  return element_sets;
}

}  // namespace obt
