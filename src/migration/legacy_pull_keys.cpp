#include "migration/legacy_pull_keys.h"

#include <set>

#include "base/config/text_values.h"
#include "format/manifest/hash_chain.h"

namespace obt {
namespace {

// The command hashed a key if it exceeded 256 bytes with its suffixes, and so never one of this length.
constexpr std::size_t kMaximumUnhashedKeyBytes = 62;

std::string format_digest(const std::string& text) { return format_hex(compute_sha256(as_bytes(text))); }

std::string format_key_suffix(const std::string& node_name, const std::string& shard_name) {
  return '/' + node_name + (shard_name.empty() ? "" : '/' + format_digest(shard_name));
}

void add_suffixed_keys(std::vector<std::string>& keys, const std::string& key, const std::string& suffix) {
  keys.push_back(key + suffix);
  if (key.size() > kMaximumUnhashedKeyBytes) keys.push_back(format_digest(key) + suffix);
}

}  // namespace

// `obt pull --to` sent KEY/NODE_NAME, and appended the digest of the shard's name in a data set. A gateway of
// 0.4.0 replaced NODE_NAME by the name of the node's pull log, or by @ID after a replacement.
std::vector<std::string> list_legacy_pull_keys(const std::string& key, NodeId destination,
                                               std::vector<std::string> node_names,
                                               const std::string& shard_name) {
  node_names.insert(node_names.begin(), fmt::format("@{}", destination));
  node_names.erase(std::ranges::unique(node_names).begin(), node_names.end());
  std::vector<std::string> keys;
  for (const std::string& node_name : node_names)
    add_suffixed_keys(keys, key, format_key_suffix(node_name, shard_name));
  keys.push_back(key);  // Other clients of the API sent no suffix.
  return keys;
}

std::vector<std::string> list_command_key_aliases(const std::string& key,
                                                  const std::vector<std::string>& node_names,
                                                  const std::string& shard_name) {
  std::vector<std::string> keys;
  for (const std::string& node_name : std::set(node_names.begin(), node_names.end())) {
    const std::string suffix = format_key_suffix(node_name, shard_name);
    add_suffixed_keys(keys, key, suffix);
    if (key.ends_with(suffix)) keys.push_back(key.substr(0, key.size() - suffix.size()));
  }
  return keys;
}

}  // namespace obt
