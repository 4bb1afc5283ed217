// Converts the contact plans of other software to the rows of plan.csv.
#pragma once

#include "format/plan/plan_file.h"

namespace obt {

enum class ContactSelection { kBooked, kOffered, kRejected };  // kOffered includes the booked contacts.

struct ImportOptions {
  // These apply only where the file lacks the value.
  std::optional<BitRate> downlink;
  std::optional<BitRate> uplink;
  std::optional<WallTime> epoch;
  std::optional<std::string> default_node;
  std::optional<std::string> default_station;
  std::map<std::string, std::string> names;  // From the name in the file to the name in the plan.
  std::map<std::string, Role> roles;         // By either name. Other roles are inferred.
  ContactSelection selection = ContactSelection::kBooked;  // Of a provider's listing.
};

struct ImportResult {
  std::vector<PlanRow> rows;          // Sorted by start.
  std::vector<std::string> warnings;  // Everything that was skipped or assumed.
};

std::vector<std::string> list_import_formats();
// Throws kInvalidArgument with the file, the position in it and the cause.
ImportResult import_plan(const Path& path, const std::string& format, const ImportOptions& options);

}  // namespace obt
