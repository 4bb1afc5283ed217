#include "api/web_pages.h"

#include <gmock/gmock.h>

namespace obt {
namespace {

TEST(WebPagesTest, ReportDataCannotEndItsScriptElement) {
  const std::string page = format_report_page({{"scenario", "</script><b>{x}"}});
  EXPECT_THAT(page, testing::HasSubstr(R"({"scenario":"\u003c/script>\u003cb>{x}"})"));
}

}  // namespace
}  // namespace obt
