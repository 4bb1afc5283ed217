// Reads the JSON formats: HDTN contact plans and the output of `aws groundstation list-contacts`.
#include <nlohmann/json.hpp>
#include <set>
#include <sstream>

#include "base/config/text_file.h"
#include "base/config/text_values.h"
#include "format/plan/import/one_way_contacts.h"

namespace obt {
namespace {

using nlohmann::json;

// An HDTN file does not say whether its times are relative. No plan starts 30 years after it is loaded.
constexpr double kMinimumUnixSeconds = 1e9;

// Copying and printing a value are recursive.
void check_nesting_depth(const json& value, int depth = 0) {
  constexpr int kMaximumDepth = 100;
  if (!value.is_structured()) return;
  if (depth == kMaximumDepth)
    throw Error(ErrorCode::kInvalidArgument, "values are nested more than {} levels deep", kMaximumDepth);
  for (const json& element : value) check_nesting_depth(element, depth + 1);
}

// Calls `handle_record` for each element of the array `key` of each document in the file, and returns the
// last document. `position` identifies the record; an error is rethrown with it.
json read_json_records(
    const Path& path, const std::string& key,
    const std::function<void(const json& record, const std::string& position)>& handle_record) {
  std::istringstream stream(read_text_file(path));
  std::string position;
  json document;
  try {
    do {
      position = path.string();
      stream >> document;
      check_nesting_depth(document);
      if (document.is_array()) document = {{key, std::move(document)}};  // As `--query KEY` prints it.
      if (!document.contains(key) || !document[key].is_array()) {
        throw Error(ErrorCode::kInvalidArgument, "expected an object with the array \"{}\"", key);
      }
      for (std::size_t index = 0; index < document[key].size(); ++index) {
        position = fmt::format("{}: {}[{}]", path.string(), key, index);
        handle_record(document[key][index], position);
      }
    } while (!(stream >> std::ws).eof());
  } catch (const json::parse_error& error) {
    const std::string_view message = error.what();  // It starts with the exception's id.
    throw Error(ErrorCode::kInvalidArgument, "{}: invalid JSON:{}", position,
                message.substr(message.find(']') + 1));
  } catch (const std::exception& error) {
    throw Error(ErrorCode::kInvalidArgument, "{}: {}", position, error.what());
  }
  return document;
}

bool has_value(const json& record, const std::string& key) {
  return record.contains(key) && !record[key].is_null();
}

std::string get_text(const json& record, const std::string& key) {
  if (!has_value(record, key) || record[key].is_structured() || record[key] == "") {
    throw Error(ErrorCode::kInvalidArgument, "\"{}\" is missing, or is not a string or a number", key);
  }
  if (record[key].is_number_float()) return fmt::format("{}", record[key].get<double>());
  if (!record[key].is_string()) return record[key].dump();
  return std::string(trim_whitespace(replace_no_break_spaces(record[key].get<std::string>())));
}

double get_number(const json& record, const std::string& key) { return parse_number(get_text(record, key)); }

BitRate get_hdtn_rate(const json& record) {
  const bool uses_mbps = !has_value(record, "rateBitsPerSec") && has_value(record, "rate");
  const BitRate rate = uses_mbps ? parse_rate(get_text(record, "rate"), kMegabitsPerSecond)
                                 : parse_rate(get_text(record, "rateBitsPerSec"), {"bit/s", 1});
  return rate == BitRate{} ? kUnspecifiedRate : rate;
}

WallTime get_aws_time(const json& record, const std::string& key) {
  const std::string text = get_text(record, key);
  return record[key].is_number() ? parse_time_offset(WallTime(), text) : parse_time(text);
}

// An ARN contains '/', which a node name cannot, so an unmapped satellite is named by the id at its end.
std::string get_aws_satellite(const json& record, const PlanBuilder& builder) {
  const std::string arn = get_text(record, "satelliteArn");
  return builder.map_name(arn) != arn ? arn : arn.substr(arn.rfind('/') + 1);
}

}  // namespace

void read_hdtn_plan(const Path& path, PlanBuilder& builder) {
  std::vector<OneWayContact> contacts;
  read_json_records(path, "contacts", [&](const json& record, const std::string& position) {
    const double start_seconds = get_number(record, "startTime");
    const WallTime origin = start_seconds >= kMinimumUnixSeconds ? WallTime() : builder.get_epoch();
    contacts.push_back({get_text(record, "source"), get_text(record, "dest"),
                        parse_time_offset(origin, get_text(record, "startTime")),
                        parse_time_offset(origin, get_text(record, "endTime")), get_hdtn_rate(record),
                        has_value(record, "contact")
                            ? fmt::format("{} (contact {})", position, get_text(record, "contact"))
                            : position});
  });
  add_one_way_contacts(builder, contacts);
}

void read_aws_plan(const Path& path, PlanBuilder& builder) {
  const std::map<ContactSelection, std::set<std::string>> selected_statuses = {
      {ContactSelection::kBooked, {"scheduled", "prepass", "pass"}},
      {ContactSelection::kOffered, {"available", "scheduling", "scheduled", "prepass", "pass"}},
      {ContactSelection::kRejected,
       {"failed_to_schedule", "aws_cancelled", "aws_failed", "cancelling", "cancelled"}}};
  std::map<std::string, PlanRow>
      bookings;  // By contactId: a later record replaces or withdraws an earlier one.
  std::map<std::string, std::size_t> skipped_counts;
  const json last_page = read_json_records(path, "contactList", [&](const json& record, const std::string&) {
    const std::string id = has_value(record, "contactId") ? get_text(record, "contactId") : record.dump();
    const std::string status = get_text(record, "contactStatus");
    if (selected_statuses.at(builder.get_selection()).contains(to_lower_case(status))) {
      bookings[id] = {get_aws_satellite(record, builder), get_text(record, "groundStation"),
                      get_aws_time(record, "startTime"), get_aws_time(record, "endTime")};
      if (builder.get_selection() != ContactSelection::kBooked)
        bookings[id].offer = {
            has_value(record, "contactId") ? id : "",
            builder.get_selection() == ContactSelection::kOffered && to_lower_case(status) != "available"};
      if (bookings[id].end <= bookings[id].start)
        throw make_interval_error(get_text(record, "startTime"), get_text(record, "endTime"));
    } else {
      bookings.erase(id);
      ++skipped_counts[status];
    }
  });
  for (const auto& [id, row] : bookings)
    builder.add_pass(row.node, row.station, row.start, row.end, row.offer);
  for (const auto& [status, count] : skipped_counts) {
    builder.add_warning(fmt::format("skipped {} contacts with the status {}{}", count, status,
                                    to_lower_case(status) == "available" ? "; --offers imports them" : ""));
  }
  if (has_value(last_page, "nextToken") || has_value(last_page, "NextToken")) {
    builder.add_warning(
        "the listing has a nextToken, so it is incomplete: append the remaining pages to the file");
  }
}

}  // namespace obt
