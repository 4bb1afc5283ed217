#include "format/plan/plan_limits.h"

namespace obt {

ContactPlan read_loadable_plan(const TextSource& source, const ClusterConfig& cluster,
                               EmptyPlanPolicy policy) {
  const auto check_limit = [&](std::uint64_t count, std::uint64_t limit, std::string_view unit) {
    if (count <= limit) return;
    throw Error(ErrorCode::kInvalidArgument, "{} has {} {}; the limit is {}: load a shorter period",
                source.path.string(), count, unit, limit);
  };
  if (!source.text && std::filesystem::is_regular_file(source.path))
    check_limit(std::filesystem::file_size(source.path), kMaximumPlanTextBytes, "bytes");
  const std::string file_text = source.text ? "" : read_text_file(source.path);
  const std::string_view text = source.text.value_or(file_text);
  check_limit(std::ranges::count(text, '\n'), kMaximumPlanLineCount, "lines");
  ContactPlan plan = read_plan_file({source.path, text}, cluster);
  check_limit(encode_plan(plan).size(), kMaximumEncodedPlanBytes, "bytes when encoded");
  if (plan.get_contacts().empty() && policy == EmptyPlanPolicy::kRefuse) {
    throw Error(ErrorCode::kInvalidArgument,
                "{} has no contacts, so it would erase the fleet's plan; --allow-empty (allow_empty=true in "
                "the API) confirms that",
                source.path.string());
  }
  return plan;
}

}  // namespace obt
