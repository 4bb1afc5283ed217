#include "programs/cli/file_selector.h"

namespace obt {
namespace {

constexpr std::size_t kTransferIdLength = 32;

bool may_be_sequence(const std::string& component) {
  return component == "latest" || component.find_first_not_of("0123456789") == std::string::npos;
}

bool has_pulled_into_stream(ClientSession& session, const std::string& stream) {
  const QueryParameters query{{"stream", stream}, {"direction", "pull"}, {"limit", "1"}};
  try {
    return !session.client.get_json("/v1/status", query)["transfers"].empty();
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kUnauthorized) throw;
    return false;  // The token's prefixes exclude that stream.
  }
}

// inbox/ is also the inbox's root, which it denotes unless the node has pulled into a stream of that name.
// Throws if both readings of `selector` name a stream.
bool selects_inbox_stream(ClientSession& session, const Path& selector) {
  const Path normal_selector = selector.lexically_normal();
  std::vector<std::string> components(normal_selector.begin(), normal_selector.end());
  components.resize(3);
  if (session.node.role != Role::kOrbital || components[0] != "inbox" || !may_be_sequence(components[1]) ||
      !has_pulled_into_stream(session, "inbox"))
    return false;
  if (components[1].empty() || !may_be_sequence(components[2]) ||
      !has_pulled_into_stream(session, components[1]))
    return true;
  throw UsageError(fmt::format(
      "selector '{0}' is ambiguous: write 'inbox/{0}' for the stream \"inbox\", or '{1}' for the stream "
      "\"{2}\"",
      normal_selector.native(), normal_selector.lexically_relative("inbox").native(), components[1]));
}

// A selector that starts with the name of a node, or in an inbox of a stream, has one meaning in every
// working directory.
bool is_relative_path(const ClientSession& session, const Path& root, const Path& selector) {
  if (selector.empty()) return false;
  const Path first = *selector.begin();
  if (first == "." || first == "..") return true;
  const auto has_name = [&](const NodeConfig& node) {
    return session.node.role != Role::kOrbital && to_lower_case(node.name) == to_lower_case(first.native());
  };
  std::error_code error;
  return exists(first, error) && !exists(root / first, error) &&
         std::ranges::none_of(session.cluster.nodes, has_name);
}

// Removes the part up to objects/ or inbox/ from a URL, a path on this machine, or a path within the store.
Path remove_root(ClientSession& session, const std::string& selector) {
  if (selects_inbox_stream(session, selector)) return selector;
  const Path root = session.node.role == Role::kOrbital ? session.node.data_directory / "inbox"
                                                        : Path(session.cluster.archive.store) / "objects";
  std::vector<Path> paths{selector, root.parent_path() / selector};
  if (is_relative_path(session, root, selector)) paths.push_back(std::filesystem::current_path() / selector);
  for (const Path& path : paths) {
    Path remainder = path.lexically_normal().lexically_relative(root);
    if (!selector.empty() && !remainder.empty() && *remainder.begin() != "..") return remainder;
  }
  return selector;
}

}  // namespace

bool is_transfer_id(std::string_view text) {
  return text.size() == kTransferIdLength && text.find_first_not_of("0123456789abcdefABCDEF") == text.npos;
}

std::optional<QueryParameters> parse_group_selector(const ClientSession& session,
                                                    const std::string& selector) {
  const auto hides_groups = [](const NodeConfig& node) {
    return to_lower_case(node.name) + '/' == kGroupPrefix;
  };
  if (!(selector + '/').starts_with(kGroupPrefix) || std::ranges::any_of(session.cluster.nodes, hides_groups))
    return std::nullopt;
  if (session.node.role != Role::kArchive) {
    // An inbox may have a stream with that name, which a sequence number follows.
    const std::string rest = selector.substr(std::min(selector.size(), kGroupPrefix.size()));
    const std::string component = rest.substr(0, rest.find('/'));
    if (component == "latest" || component.find_first_not_of("0123456789") == component.npos)
      return std::nullopt;
    throw UsageError(
        fmt::format("selector '{}' names a group, which only an archive node knows, and {} is "
                    "none: pass --node with an archive node",
                    selector, session.node.name));
  }
  constexpr std::array kComponentNames = {"group", "step", "rank"};
  QueryParameters query;
  for (const Path& component : Path(selector.substr(std::min(selector.size(), kGroupPrefix.size())))) {
    if (component.empty()) continue;
    if (query.size() == kComponentNames.size() || component == "/" || selector.find("//") != selector.npos)
      throw UsageError(fmt::format("selector '{}' is not of the form groups/GROUP/STEP/RANK", selector));
    query.emplace(kComponentNames.at(query.size()), component);
  }
  if (query.contains("step") && !parse_step_selector(query["step"]))
    throw UsageError(fmt::format("selector '{}': STEP must be latest, NUMBER or NUMBER@RUN_ID", selector));
  if (query.contains("rank"))
    query["rank"] = std::to_string(parse_option("RANK", query["rank"], parse_integer<std::uint32_t>));
  return query;
}

QueryParameters parse_selector(ClientSession& session, const std::string& selector, QueryParameters filters) {
  constexpr std::array kComponentNames = {"node", "stream", "sequence", "name"};
  std::size_t index = session.node.role == Role::kOrbital ? 1 : 0;
  QueryParameters components;
  for (const Path& component : remove_root(session, selector).relative_path()) {
    if (component.empty() || component == ".") continue;
    if (index < kComponentNames.size()) {
      components[kComponentNames.at(index++)] = component;
    } else if (session.node.role == Role::kOrbital) {
      components["name"] += '/' + component.native();
    } else {
      throw UsageError(fmt::format(
          "selector '{}' has components after NAME; `obt get --member` fetches a file of a directory",
          selector));
    }
  }
  for (const auto& [name, value] : components) {
    if (!filters[name].empty() && filters[name] != value)
      throw UsageError(fmt::format("selector '{}' contradicts --{} {}", selector, name, filters[name]));
    filters[name] = value;
  }
  return filters;
}

QueryParameters parse_stream_selector(ClientSession& session, const std::string& selector,
                                      QueryParameters filters) {
  if (const std::optional<QueryParameters> group = parse_group_selector(session, selector)) {
    if (group->empty() || group->contains("rank"))
      throw UsageError(fmt::format("selector '{}' must be groups/GROUP", selector));
    filters.insert(group->begin(), group->end());
    return filters;
  }
  QueryParameters query = parse_selector(session, selector, std::move(filters));
  if (query.contains("sequence"))
    throw UsageError(fmt::format("selector '{}' names one file; `obt rm` deletes it", selector));
  // "$NODE/$STREAM" with an unset variable must not widen the deletion.
  if (query["stream"].empty() && !selector.empty() && (!query.contains("node") || selector.ends_with('/'))) {
    throw UsageError(fmt::format(
        "selector '{}' names no stream: write NODE for all of a node's streams, or nothing for all",
        selector));
  }
  return query;
}

std::string resolve_transfer_id(ClientSession& session, const std::string& selector) {
  if (is_transfer_id(selector)) return selector;
  if (std::optional<QueryParameters> query = parse_group_selector(session, selector)) {
    const auto rank = query->extract("rank");
    if (!rank) throw UsageError(fmt::format("selector '{}' must be groups/GROUP/STEP/RANK", selector));
    query->emplace("usable", "true");
    const Json page = session.client.get_json("/v1/groups", *query);
    for (const Json& file : page["files"]) {
      if (file["group"]["rank"].dump() == rank.mapped()) return file["id"];
    }
    throw Error(ErrorCode::kNotFound, "'{}' selects no file: the step has {} ranks", selector,
                page["files"].size());
  }
  const Json files =
      session.client.get_json("/v1/files", parse_selector(session, selector, {{"limit", "2"}}))["files"];
  if (files.size() == 1) return files.front()["id"];
  throw Error(ErrorCode::kNotFound, "'{}' selects {} visible file on node {}", selector,
              files.empty() ? "no" : "more than one", session.node.name);
}

std::string get_file_name(const Json& file) {
  return remove_object_prefix(file["name"], file.value("prefix", "").size());
}

std::string format_selector(const Json& file) {
  if (file["state"] == "recovered") return file["path"];
  return fmt::format("{}{}/{:08}/{}{}",
                     file["direction"] == "push" ? file["node"].get<std::string>() + '/' : "",
                     file["stream"].get<std::string>(), file["sequence"].get<std::uint64_t>(),
                     get_file_name(file), file["is_directory"] == true ? "/" : "");
}

}  // namespace obt
