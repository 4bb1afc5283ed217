#include "base/security/key_files.h"

#include <sodium.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <sstream>

#include "base/config/text_file.h"
#include "base/config/text_values.h"
#include "base/core/error.h"

namespace obt {
namespace {

constexpr std::string_view kFormatLine = "obt-keys 1";
constexpr std::array<std::string_view, 4> kStateNames = {"active", "staged", "previous", "retired"};
constexpr std::size_t kMinimumTokenLength = 16;

// The error omits the line, which may hold a secret.
KeyRecord parse_key_record(std::string_view line) {
  KeyRecord record;
  std::string state_name, digits;
  std::istringstream(std::string(line)) >> record.node >> state_name >> digits;
  const auto state = std::ranges::find(kStateNames, state_name);
  if (state == kStateNames.end() || digits.size() != 2 * record.key.size() ||
      !std::ranges::all_of(digits, [](unsigned char digit) { return std::isxdigit(digit); })) {
    throw Error(ErrorCode::kInvalidArgument, "expected a node id, a key state and 64 hexadecimal digits");
  }
  record.state = static_cast<KeyState>(state - kStateNames.begin());
  std::ranges::copy(parse_hex(digits), record.key.begin());
  return record;
}

std::vector<PublicKey> select_node_keys(const std::vector<KeyRecord>& records, bool is_retired, NodeId node) {
  std::vector<PublicKey> keys;
  for (const KeyRecord& record : std::ranges::equal_range(records, node, {}, &KeyRecord::node)) {
    if ((record.state == KeyState::kRetired) == is_retired) keys.push_back(record.key);
  }
  return keys;
}

// Keys from release 0.4.0 have no payload key.
std::vector<KeyPair> load_payload_keys(const Path& path, const std::vector<PublicKey>& public_keys) {
  std::vector<KeyPair> keys;
  std::error_code error;
  if (std::filesystem::exists(path, error) || error) {
    for (const KeyRecord& record : read_secret_keys(path)) keys.emplace_back(record.key);
  }
  if (!public_keys.empty() && std::ranges::count(keys, public_keys.front(), &KeyPair::get_public_key) == 0) {
    throw Error(
        ErrorCode::kInvalidArgument,
        "{} lacks payload key {}, with which orbital nodes encrypt; copy the node's whole key directory "
        "from where `obt keygen` ran",
        path.string(), format_hex(derive_key_id(public_keys.front())));
  }
  return keys;
}

}  // namespace

void check_private_file(const Path& path) {
  using std::filesystem::perms;
  std::error_code error;
  const perms permissions = std::filesystem::status(path, error).permissions();
  if (error == std::errc::no_such_file_or_directory) {
    throw Error(ErrorCode::kNotFound, "{} does not exist; create it with `obt keygen`", path.string());
  }
  if (error) throw Error(ErrorCode::kIo, "cannot read {}: {}", path.string(), error.message());
  if ((permissions & (perms::group_all | perms::others_all)) != perms::none) {
    throw Error(ErrorCode::kUnauthorized,
                "{0} has permissions {1:o}, so other users can access it; run `chmod 600 {0}`", path.string(),
                static_cast<unsigned>(permissions));
  }
}

Path get_authority_path(const ClusterConfig& cluster) { return cluster.key_directory / "api_ca.pem"; }

Path get_payload_keys_path(const ClusterConfig& cluster) { return cluster.key_directory / "payload_keys"; }

Path get_fleet_secret_path(const ClusterConfig& cluster) {
  return cluster.key_directory / "fleet_secret_key";
}

Path get_fleet_document_path(const ClusterConfig& cluster) {
  return cluster.key_directory / "fleet_document";
}

bool needs_public_key(const ClusterConfig& cluster, const NodeConfig& node, const NodeConfig& peer) {
  return node.role != Role::kOrbital || peer.role != Role::kOrbital || cluster.has_crosslinks() ||
         node.id == peer.id;
}

KeyPaths get_key_paths(const ClusterConfig& cluster, const NodeConfig& node) {
  const Path directory = cluster.key_directory / node.name;
  return {directory / "secret_keys",         directory / "public_keys", directory / "api_token",
          directory / "api_certificate.pem", directory / "api_key.pem", directory / "api_ca.pem",
          directory / "payload_keys",        directory / "fleet_key",   directory / "fleet_state"};
}

std::string format_key_record(const KeyRecord& record) {
  return fmt::format("{} {} {}\n", record.node, kStateNames.at(static_cast<std::size_t>(record.state)),
                     format_hex(record.key));
}

std::string format_key_records(const std::vector<KeyRecord>& records) {
  std::string text = fmt::format("{}\n", kFormatLine);
  for (const KeyRecord& record : records) text += format_key_record(record);
  return text;
}

std::vector<KeyRecord> read_key_records(const Path& path) {
  std::vector<KeyRecord> records;
  read_text_lines(path, [&](std::string_view line, std::size_t line_number) {
    line = trim_whitespace(line);
    if (line_number == 1 && line != kFormatLine) {
      throw Error(ErrorCode::kInvalidArgument, "expected the format line \"{}\"", kFormatLine);
    }
    if (line_number > 1 && !line.empty()) records.push_back(parse_key_record(line));
  });
  std::ranges::sort(records, {},
                    [](const KeyRecord& record) { return std::tie(record.node, record.state, record.key); });
  return records;
}

std::vector<KeyRecord> read_secret_keys(const ClusterConfig& cluster, const NodeConfig& node) {
  return read_secret_keys(get_key_paths(cluster, node).secret_keys);
}

std::vector<KeyRecord> read_secret_keys(const Path& path) {
  check_private_file(path);
  std::vector<KeyRecord> records = read_key_records(path);
  if (std::ranges::count(records, KeyState::kActive, &KeyRecord::state) != 1) {
    throw Error(ErrorCode::kInvalidArgument, "{} must hold exactly one active key", path.string());
  }
  return records;
}

KeyId compute_public_keys_id(const std::vector<KeyRecord>& records) {
  const std::string text = format_key_records(records);
  PublicKey digest;
  crypto_generichash(digest.data(), digest.size(), as_bytes(text).data(), text.size(), nullptr, 0);
  return derive_key_id(digest);
}

KeySet load_key_set(const ClusterConfig& cluster, const NodeConfig& node) {
  KeySet keys;
  for (const KeyRecord& record : read_secret_keys(cluster, node)) {
    if (record.state != KeyState::kRetired) keys.own_keys.emplace_back(record.key);
  }
  const Path path = get_key_paths(cluster, node).public_keys;
  const std::vector<KeyRecord> records = read_key_records(path);
  keys.list_public_keys = std::bind_front(select_node_keys, records, /*is_retired=*/false);
  keys.list_retired_keys = std::bind_front(select_node_keys, records, /*is_retired=*/true);
  keys.public_keys_id = compute_public_keys_id(records);
  if (std::ranges::count(keys.list_public_keys(node.id), keys.own_keys.front().get_public_key()) == 0) {
    throw Error(ErrorCode::kInvalidArgument,
                "{} does not list this secret key for node {} (id={}): the directory belongs to another "
                "node, or the id changed since `obt keygen`",
                path.string(), node.name, node.id);
  }
  const Path fleet_key_path = get_key_paths(cluster, node).fleet_key;
  if (std::error_code error; std::filesystem::exists(fleet_key_path, error)) {
    const std::vector<KeyRecord> fleet_keys = read_key_records(fleet_key_path);
    if (fleet_keys.size() != 1)
      throw Error(ErrorCode::kInvalidArgument, "{} must hold exactly one key", fleet_key_path.string());
    keys.fleet_key = fleet_keys.front().key;
  }
  if (node.role == Role::kArchive) {
    keys.payload_keys =
        load_payload_keys(get_key_paths(cluster, node).payload_keys, keys.list_public_keys(kPayloadKeyOwner));
  }
  return keys;
}

std::string load_api_token(const ClusterConfig& cluster, const NodeConfig& node) {
  const Path path = get_key_paths(cluster, node).api_token;
  check_private_file(path);
  std::string token(trim_whitespace(read_text_file(path)));
  if (token.size() < kMinimumTokenLength ||
      !std::ranges::all_of(token, [](unsigned char character) { return std::isgraph(character); })) {
    throw Error(ErrorCode::kInvalidArgument, "{} must hold one token of at least {} printable characters",
                path.string(), kMinimumTokenLength);
  }
  return token;
}

void restrict_fleet_state(const ClusterConfig& cluster, const NodeConfig& node) {
  using std::filesystem::perms;
  constexpr perms kSharedAccess = perms::group_all | perms::others_all;
  const Path path = get_key_paths(cluster, node).fleet_state;
  std::error_code error;
  if ((std::filesystem::status(path, error).permissions() & kSharedAccess) == perms::none || error) return;
  spdlog::warn("other users could access {}, so the node restricts it to its owner", path.string());
  std::filesystem::permissions(path, kSharedAccess, std::filesystem::perm_options::remove, error);
  check_private_file(path);
}

void sync_key_files(FileSystem& file_system, const ClusterConfig& cluster, const NodeConfig& node) {
  const KeyPaths paths = get_key_paths(cluster, node);
  try {
    for (const Path& path : {paths.secret_keys, paths.public_keys, paths.api_token, paths.api_certificate,
                             paths.api_key, paths.payload_keys, paths.fleet_key}) {
      if (file_system.get_status(path))
        file_system.open_file(path, OpenMode::kRead, CacheMode::kBuffered)->sync_data();
    }
    file_system.sync_directory(paths.secret_keys.parent_path());
    file_system.sync_directory(cluster.key_directory);
  } catch (const Error& error) {
    spdlog::warn("the key files may not be durable: {}", error.what());
  }
}

}  // namespace obt
