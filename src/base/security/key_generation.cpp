#include "base/security/key_generation.h"

#include <sodium/randombytes.h>

#include <algorithm>
#include <utility>

#include "base/core/error.h"
#include "base/core/file_operations.h"
#include "base/platform/posix_file_system.h"
#include "base/security/certificates.h"

namespace obt {
namespace {

using std::filesystem::perms;

// In a smaller fleet every list has every node, so enabling crosslinks needs no new files.
constexpr std::size_t kMaximumNodeCountForCompleteLists = 128;

enum class ListUpdate { kAll, kMissing };

KeySeed draw_secret() {
  KeySeed secret;
  randombytes_buf(secret.data(), secret.size());
  return secret;
}

std::string format_public_keys(NodeId node, const std::vector<KeyRecord>& secrets) {
  std::string text;
  for (const KeyRecord& secret : secrets) {
    const bool is_public = secret.state == KeyState::kRetired;
    text += format_key_record(
        {node, secret.state, is_public ? secret.key : KeyPair(secret.key).get_public_key()});
  }
  return text;
}

// For a member that has generated its active key itself.
std::string format_rotated_keys(const FleetMember& member) {
  std::string text;
  for (const PublicKey& key : member.identity.keys)
    text +=
        format_key_record({member.identity.id, text.empty() ? KeyState::kActive : KeyState::kStaged, key});
  for (const PublicKey& key : member.details.retired_keys)
    text += format_key_record({member.identity.id, KeyState::kRetired, key});
  return text;
}

class KeyDirectory {
 public:
  explicit KeyDirectory(const ClusterConfig& cluster) : cluster_(cluster) {}

  // On a deployed node, which has only its own directory, new keys for all others would cut it off.
  void check_completeness() {
    const auto present_node = std::ranges::find_if(cluster_.nodes, [&](auto& node) { return has_key(node); });
    if (present_node == cluster_.nodes.end()) return;
    const Path path = get_key_paths(cluster_, *present_node).public_keys;
    if (!has_content(path)) return;
    std::size_t missing_count = 0;
    for (const KeyRecord& record : read_key_records(path)) {
      const NodeConfig* node = cluster_.find_node(record.node);
      if (node && record.state == KeyState::kActive && !has_key(*node)) ++missing_count;
    }
    const std::size_t listed_count =
        missing_count + std::ranges::count_if(cluster_.nodes, [&](auto& node) { return has_key(node); });
    if (2 * missing_count <= listed_count) return;
    throw Error(ErrorCode::kInvalidArgument,
                "{} lacks the secret keys of {} of the {} nodes that already have keys; run `obt keygen` on "
                "the complete key directory, or delete this one to replace every key",
                cluster_.key_directory.string(), missing_count, listed_count);
  }

  // Returns whether the node got a new key.
  bool create_missing_secrets(const NodeConfig& node) {
    const Path token_path = get_key_paths(cluster_, node).api_token;
    if (file_system_.create_directory(token_path.parent_path())) {
      std::filesystem::permissions(token_path.parent_path(), perms::owner_all);
    }
    if (!has_content(token_path)) write_private_file(token_path, format_hex(draw_secret()) + "\n");
    if (has_key(node)) return false;
    write_secret_keys(node, {{node.id, KeyState::kActive, draw_secret()}});
    return true;
  }

  // Pushes that only stations hold may need any earlier key, so a gateway's copy replaces a lost original.
  void ensure_payload_keys() {
    const Path path = get_payload_keys_path(cluster_);
    if (has_content(path)) return;
    std::vector<KeyRecord> records;
    for (const NodeConfig& node : cluster_.nodes) {
      const Path copy_path = get_key_paths(cluster_, node).payload_keys;
      if (records.empty() && has_content(copy_path)) records = read_secret_keys(copy_path);
    }
    if (records.empty()) records = {{kPayloadKeyOwner, KeyState::kActive, draw_secret()}};
    write_private_file(path, format_key_records(records));
  }

  KeyPair ensure_fleet_key() {
    const Path path = get_fleet_secret_path(cluster_);
    if (!has_content(path)) {
      if (has_content(get_fleet_document_path(cluster_))) {
        throw Error(ErrorCode::kNotFound, "{} is missing, and the fleet accepts no other key: restore it",
                    path.string());
      }
      write_private_file(path, format_key_records({{kNoNode, KeyState::kActive, draw_secret()}}));
      commit_files();
    }
    return KeyPair(read_secret_keys(path).front().key);
  }

  void update_fleet_keys() {
    const std::string text =
        format_key_records({{kNoNode, KeyState::kActive, ensure_fleet_key().get_public_key()}});
    for (const NodeConfig& node : cluster_.nodes) update_file(get_key_paths(cluster_, node).fleet_key, text);
  }

  void edit_payload_keys(const std::function<bool(std::vector<KeyRecord>&)>& edit) {
    const Path path = get_payload_keys_path(cluster_);
    std::vector<KeyRecord> records = read_secret_keys(path);
    if (edit(records)) write_private_file(path, format_key_records(records));
  }

  void update_certificate(const NodeConfig& node) {
    const KeyPaths paths = get_key_paths(cluster_, node);
    const CertifiedKey authority = ensure_authority();
    const std::set<std::string> hosts = list_api_hosts(node);
    if (is_certificate_outdated({read_text(paths.api_certificate), read_text(paths.api_key)},
                                authority.certificate, hosts)) {
      const CertifiedKey server = issue_server_certificate(authority, hosts);
      write_private_file(paths.api_key, server.private_key);
      write_private_file(paths.api_certificate, server.certificate);
    }
    update_file(paths.api_authority, authority.certificate);
  }

  // Applies `edit` to the secret keys of every node. It returns whether it changed them.
  void edit_secret_keys(const std::function<bool(std::vector<KeyRecord>&)>& edit) {
    for (const NodeConfig& node : cluster_.nodes) {
      std::vector<KeyRecord> records = read_secret_keys(cluster_, node);
      if (edit(records)) write_secret_keys(node, records);
    }
    update_public_keys();
  }

  // Returns whether any node's list changed. Writes nothing unless every secret is readable.
  bool update_public_keys(ListUpdate update = ListUpdate::kAll) {
    commit_files();
    const FleetDocument document = read_fleet_document(cluster_);
    std::vector<std::string> issued_lines, current_lines;  // By the index of the node.
    std::set<NodeId> changed_ids;  // A node does not start with a list that has its key under another id.
    for (const NodeConfig& node : cluster_.nodes) {
      const std::vector<KeyRecord> secrets = read_secret_keys(cluster_, node);
      if (secrets.front().node != node.id) changed_ids.insert(node.id);
      issued_lines.push_back(format_public_keys(node.id, secrets));
      const FleetMember* member = document.find_member(node.id);
      const bool has_rotated = member != nullptr && !member->identity.is_removed &&
                               member->identity.keys != std::vector{member->details.issued_key} &&
                               secrets.size() == 1 &&
                               member->details.issued_key == KeyPair(secrets.front().key).get_public_key();
      current_lines.push_back(has_rotated ? format_rotated_keys(*member) : issued_lines.back());
    }
    ensure_payload_keys();
    commit_files();
    const std::vector<KeyRecord> payload_keys = read_secret_keys(get_payload_keys_path(cluster_));
    bool has_changed = false;
    for (const NodeConfig& node : cluster_.nodes) {
      if (node.role == Role::kArchive)
        has_changed |=
            update_file(get_key_paths(cluster_, node).payload_keys, format_key_records(payload_keys));
    }
    commit_files();  // A gateway refuses a list whose payload key it lacks.
    const std::string first_lines = format_key_records(
        {{kPayloadKeyOwner, KeyState::kActive, KeyPair(payload_keys.front().key).get_public_key()}});
    for (const NodeConfig& node : cluster_.nodes) {
      const Path path = get_key_paths(cluster_, node).public_keys;
      if (update == ListUpdate::kMissing && has_content(path) && !changed_ids.contains(node.id) &&
          !lists_lost_payload_key(path, payload_keys))
        continue;
      std::string text = first_lines;
      for (std::size_t index = 0; index < cluster_.nodes.size(); ++index) {
        const NodeConfig& peer = cluster_.nodes[index];
        if (cluster_.nodes.size() <= kMaximumNodeCountForCompleteLists ||
            needs_public_key(cluster_, node, peer))
          text += peer.id == node.id ? issued_lines[index] : current_lines[index];
      }
      has_changed |= update_file(path, text);
    }
    commit_files();
    return has_changed;
  }

  // No file appears before its content is durable, because a node may load it at once.
  void commit_files() {
    if (pending_paths_.empty()) return;
    const std::vector<Path> paths = std::exchange(pending_paths_, {});
    std::vector<Path> temporary_paths;
    std::ranges::transform(paths, std::back_inserter(temporary_paths), get_temporary_path);
    file_system_.sync_paths(temporary_paths, {});
    std::set<Path> directories{cluster_.key_directory};
    for (const Path& path : paths) {
      file_system_.rename_path(get_temporary_path(path), path, RenameMode::kReplace);
      directories.insert(path.parent_path());
    }
    file_system_.sync_paths(paths, std::vector(directories.begin(), directories.end()));
  }

 private:
  // An earlier release could leave a new file empty after a power loss.
  bool has_content(const Path& path) {
    return file_system_.get_status(path).value_or(FileStatus{}).size_bytes > 0;
  }
  bool has_key(const NodeConfig& node) { return has_content(get_key_paths(cluster_, node).secret_keys); }

  static bool lists_lost_payload_key(const Path& path, const std::vector<KeyRecord>& secrets) {
    const std::vector<KeyRecord> records = read_key_records(path);
    return !records.empty() && records.front().node == kPayloadKeyOwner &&
           std::ranges::none_of(secrets, [&](const KeyRecord& secret) {
             return KeyPair(secret.key).get_public_key() == records.front().key;
           });
  }

  std::string read_text(const Path& path) {
    return has_content(path) ? std::string(as_text(read_whole_file(file_system_, path))) : "";
  }

  // Returns whether the file had another content.
  bool update_file(const Path& path, const std::string& text) {
    if (read_text(path) == text) return false;
    write_private_file(path, text);
    return true;
  }

  CertifiedKey ensure_authority() {
    const Path certificate_path = get_authority_path(cluster_);
    const Path key_path = cluster_.key_directory / "api_ca_key.pem";
    if (!has_content(certificate_path)) {
      const CertifiedKey authority = create_certificate_authority();
      write_private_file(key_path, authority.private_key);
      commit_files();
      write_private_file(certificate_path, authority.certificate);
      commit_files();
      std::filesystem::permissions(certificate_path, perms::group_read | perms::others_read,
                                   std::filesystem::perm_options::add);
    }
    return {read_text(certificate_path), read_text(key_path)};
  }

  void write_secret_keys(const NodeConfig& node, const std::vector<KeyRecord>& records) {
    write_private_file(get_key_paths(cluster_, node).secret_keys, format_key_records(records));
  }

  static Path get_temporary_path(const Path& path) { return path.string() + ".tmp"; }

  // Takes effect with commit_files().
  void write_private_file(const Path& path, std::string_view text) {
    const Path temporary_path = get_temporary_path(path);
    PosixFileSystem private_file_system({.private_directory = path.parent_path()});
    private_file_system.remove_path(temporary_path);
    private_file_system.open_file(temporary_path, OpenMode::kCreateExclusive, CacheMode::kBuffered)
        ->write_at(0, as_bytes(text));
    pending_paths_.push_back(path);
  }

  const ClusterConfig& cluster_;
  PosixFileSystem file_system_;
  std::vector<Path> pending_paths_;
};

bool has_staged_key(const std::vector<KeyRecord>& records) {
  return std::ranges::count(records, KeyState::kStaged, &KeyRecord::state) > 0;
}

bool stage_key(std::vector<KeyRecord>& records) {
  if (has_staged_key(records)) return false;
  records.push_back({records.front().node, KeyState::kStaged, draw_secret()});
  return true;
}

bool activate_staged_key(std::vector<KeyRecord>& records) {
  if (!has_staged_key(records)) return false;  // The payload key was created after the staging step.
  for (KeyRecord& record : records) {
    if (record.state == KeyState::kRetired) continue;
    record.state = record.state == KeyState::kStaged ? KeyState::kActive : KeyState::kPrevious;
  }
  return true;
}

}  // namespace

std::size_t generate_missing_keys(const ClusterConfig& cluster) {
  PosixFileSystem file_system;
  create_directories_durably(file_system, cluster.key_directory);
  KeyDirectory directory(cluster);
  directory.check_completeness();
  std::size_t created_count = 0;
  for (const NodeConfig& node : cluster.nodes) created_count += directory.create_missing_secrets(node);
  const bool has_document = file_system.get_status(get_fleet_document_path(cluster)).has_value();
  directory.update_public_keys(has_document ? ListUpdate::kMissing : ListUpdate::kAll);
  directory.update_fleet_keys();
  for (const NodeConfig& node : cluster.nodes) {
    if (node.serves_tls()) directory.update_certificate(node);
  }
  directory.commit_files();
  return created_count;
}

KeyPair ensure_fleet_key(const ClusterConfig& cluster) { return KeyDirectory(cluster).ensure_fleet_key(); }

IssuedKeys read_issued_keys(const ClusterConfig& cluster, const NodeConfig& node) {
  IssuedKeys issued;
  if (!PosixFileSystem().get_status(get_key_paths(cluster, node).secret_keys)) return issued;
  for (const KeyRecord& record : read_secret_keys(cluster, node)) {
    if (record.state == KeyState::kRetired) {
      issued.retired_keys.push_back(record.key);
    } else {
      issued.keys.emplace_back(record.key);
    }
  }
  return issued;
}

FleetDocument read_fleet_document(const ClusterConfig& cluster) {
  PosixFileSystem file_system;
  const Path path = get_fleet_document_path(cluster);
  try {
    return file_system.get_status(path) ? decode_fleet_document(read_whole_file(file_system, path))
                                        : FleetDocument();
  } catch (const Error& error) {
    throw Error(error.get_code(), "{}: {}. Delete it; `obt fleet apply` then continues from the node's copy",
                path.string(), error.what());
  }
}

void write_fleet_document(const ClusterConfig& cluster, const FleetDocument& document) {
  PosixFileSystem file_system;
  const Path path = get_fleet_document_path(cluster);
  if (document.header.version > 0)
    return replace_file_durably(file_system, path, encode_fleet_document(document));
  file_system.remove_path(path);
  file_system.sync_directory(cluster.key_directory);
}

RotationStep rotate_keys(const ClusterConfig& cluster, const DistributionChecker& check_distribution) {
  KeyDirectory directory(cluster);
  // Outdated public lists mean that staging was interrupted, so no node can have loaded its result.
  const bool is_staged =
      !directory.update_public_keys() && std::ranges::all_of(cluster.nodes, [&](const NodeConfig& node) {
        return has_staged_key(read_secret_keys(cluster, node));
      });
  if (is_staged && check_distribution) check_distribution(KeyState::kStaged);
  directory.edit_payload_keys(is_staged ? activate_staged_key : stage_key);
  directory.edit_secret_keys(is_staged ? activate_staged_key : stage_key);
  return is_staged ? RotationStep::kActivated : RotationStep::kStaged;
}

std::size_t retire_previous_keys(const ClusterConfig& cluster,
                                 const DistributionChecker& check_distribution) {
  std::size_t retired_count = 0;
  KeyDirectory directory(cluster);
  directory.update_public_keys();  // Fails on an incomplete directory before any key is deleted.
  const bool has_previous_key = std::ranges::any_of(cluster.nodes, [&](const NodeConfig& node) {
    return std::ranges::count(read_secret_keys(cluster, node), KeyState::kPrevious, &KeyRecord::state) > 0;
  });
  if (has_previous_key && check_distribution) check_distribution(KeyState::kActive);
  directory.edit_secret_keys([&](std::vector<KeyRecord>& records) {
    const std::size_t previous_count = retired_count;
    for (KeyRecord& record : records) {
      if (record.state != KeyState::kPrevious) continue;
      record = {record.node, KeyState::kRetired, KeyPair(record.key).get_public_key()};
      ++retired_count;
    }
    return retired_count > previous_count;
  });
  return retired_count;
}

}  // namespace obt
