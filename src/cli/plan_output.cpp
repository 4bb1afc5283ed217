#include "cli/plan_output.h"

#include "config/text_values.h"

namespace obt {

Json describe_plan_rows(std::span<const PlanRow> rows) {
  Json contacts = Json::array();
  for (const PlanRow& row : rows) {
    contacts.push_back({{"node", row.node},
                        {"station", row.station},
                        {"start", format_time(row.start)},
                        {"end", format_time(row.end)},
                        {"downlink_mbps", row.downlink.to_mbps()},
                        {"uplink_mbps", row.uplink.to_mbps()}});
  }
  return contacts;
}

void print_plan_warnings(std::FILE* stream, std::span<const std::string> warnings) {
  constexpr std::size_t kMaximumCount = 20;
  for (const std::string& warning : warnings.first(std::min(warnings.size(), kMaximumCount)))
    fmt::print(stream, "warning: {}\n", warning);
  if (warnings.size() > kMaximumCount)
    fmt::print(stream, "{} more warnings; --json lists all\n", warnings.size() - kMaximumCount);
}

}  // namespace obt
