#include "api/web_pages.h"

#include <boost/algorithm/string/replace.hpp>

namespace obt {
namespace {

// clang-format off
constexpr std::string_view kPageTemplate =
#include "embedded/page.html.inc"
;
constexpr std::string_view kStyle =
#include "embedded/style.css.inc"
;
constexpr std::string_view kComponentScript =
#include "embedded/components.js.inc"
#include "embedded/pass_view.js.inc"
#include "embedded/timeline.js.inc"
;
constexpr std::string_view kDashboardScript =
#include "embedded/transfer_view.js.inc"
#include "embedded/fleet_view.js.inc"
#include "embedded/dashboard.js.inc"
;
constexpr std::string_view kReportScript =
#include "embedded/report.js.inc"
;
constexpr std::string_view kOpenApiDescription =
#include "embedded/openapi.yaml.inc"
;
// clang-format on

std::string format_page(std::string_view script, const Json& data) {
  // Without "<", no text in the data can end its script element.
  const std::string data_text = boost::replace_all_copy(format_json(data), "<", "\\u003c");
  return fmt::format(fmt::runtime(kPageTemplate), fmt::arg("style", kStyle), fmt::arg("data", data_text),
                     fmt::arg("components", kComponentScript), fmt::arg("script", script));
}

}  // namespace

std::string format_dashboard_page() { return format_page(kDashboardScript, nullptr); }
std::string format_report_page(const Json& report) { return format_page(kReportScript, report); }
std::string_view get_openapi_description() { return kOpenApiDescription; }

}  // namespace obt
