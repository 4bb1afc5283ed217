#include "format/plan/plan_limits.h"

#include "format/plan/crosslink_plan.h"
#include "format/plan/plan_encoding.h"

namespace obt {
namespace {

void check_plan_limit(const Path& path, std::uint64_t count, std::uint64_t limit, std::string_view unit) {
  if (count <= limit) return;
  throw Error(ErrorCode::kInvalidArgument, "{} has {} {}; the limit is {}: load a shorter period",
              path.string(), count, unit, limit);
}

// Returns read_table() of the text.
auto read_limited_table(const TextSource& source, const auto& read_table) {
  if (!source.text && std::filesystem::is_regular_file(source.path))
    check_plan_limit(source.path, std::filesystem::file_size(source.path), kMaximumPlanTextBytes, "bytes");
  const std::string file_text = source.text ? "" : read_text_file(source.path);
  const std::string_view text = source.text.value_or(file_text);
  check_plan_limit(source.path, std::ranges::count(text, '\n'), kMaximumPlanLineCount, "lines");
  return read_table(TextSource(source.path, text));
}

}  // namespace

ContactPlan read_loadable_plan(const TextSource& source, const std::optional<TextSource>& crosslink_source,
                               const ClusterConfig& cluster, EmptyPlanPolicy policy,
                               const std::function<void()>& release_text) {
  if (crosslink_source && !cluster.has_crosslinks()) {
    throw Error(ErrorCode::kInvalidArgument,
                "{} cannot be loaded, because the cluster file lacks the key crosslink_plan, without which "
                "no node relays",
                crosslink_source->path.string());
  }
  std::vector<Contact> contacts =
      read_limited_table(source, [&](const TextSource& text) { return read_plan_contacts(text, cluster); });
  RelayPlan relay_plan;
  if (crosslink_source) {
    const auto read_crosslinks = [&](const TextSource& text) { return read_crosslink_file(text, cluster); };
    relay_plan = {read_limited_table(*crosslink_source, read_crosslinks), /*is_loaded=*/true};
  }
  release_text();
  ContactPlan plan(0, std::move(contacts), std::move(relay_plan));
  check_plan_limit(source.path, encode_plan(plan).size(), kMaximumEncodedPlanBytes, "bytes when encoded");
  if (plan.get_contacts().empty() && policy == EmptyPlanPolicy::kRefuse) {
    throw Error(ErrorCode::kInvalidArgument,
                "{} has no contacts, so it would erase the fleet's plan; --allow-empty (allow_empty=true in "
                "the API) confirms that",
                source.path.string());
  }
  return plan;
}

}  // namespace obt
