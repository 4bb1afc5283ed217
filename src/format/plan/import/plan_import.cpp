#include "format/plan/import/plan_import.h"

#include "format/plan/import/plan_builder.h"

namespace obt {
namespace {

struct Format {
  std::string_view name;
  void (*read_file)(const Path&, PlanBuilder&);
};

constexpr auto kFormats = std::to_array<Format>({{"ion", read_ion_plan},
                                                 {"hdtn", read_hdtn_plan},
                                                 {"aws", read_aws_plan},
                                                 {"stk", read_stk_report},
                                                 {"gmat", read_gmat_report}});

}  // namespace

std::vector<std::string> list_import_formats() {
  std::vector<std::string> names(kFormats.size());
  std::ranges::transform(kFormats, names.begin(), &Format::name);
  return names;
}

ImportResult import_plan(const Path& path, const std::string& format, const ImportOptions& options) {
  const auto entry = std::ranges::find(kFormats, format, &Format::name);
  if (entry == kFormats.end()) throw Error(ErrorCode::kInvalidArgument, "unknown plan format '{}'", format);
  PlanBuilder builder(options);
  entry->read_file(path, builder);
  return builder.take_result();
}

}  // namespace obt
