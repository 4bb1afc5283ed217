#include "base/security/api_tokens.h"

#include <sodium.h>
#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "base/config/text_values.h"
#include "base/core/block_io.h"
#include "base/core/file_operations.h"
#include "base/platform/file_identity.h"
#include "base/security/stream_prefixes.h"

namespace obt {
namespace {

constexpr std::size_t kMaximumNameBytes = 64;
constexpr std::size_t kMaximumTokenCount = 1024;

void validate_token_name(std::string_view name) {
  const auto is_allowed = [](unsigned char character) {
    return std::isalnum(character) != 0 || std::string_view("._-@").find(character) != std::string_view::npos;
  };
  if (name.empty() || name.size() > kMaximumNameBytes || !std::ranges::all_of(name, is_allowed)) {
    throw Error(ErrorCode::kInvalidArgument,
                "token name '{}' must have 1 to {} letters, digits or characters of '._-@'",
                escape_text(name), kMaximumNameBytes);
  }
  if (name == kNodeTokenName)
    throw Error(
        ErrorCode::kInvalidArgument,
        "token '{}' is the file in the node's key directory; `obt keygen` replaces it once it is deleted",
        name);
}

std::string hash_secret(std::string_view secret) {
  std::array<std::uint8_t, crypto_hash_sha256_BYTES> digest{};
  crypto_hash_sha256(digest.data(), as_bytes(secret).data(), secret.size());
  return format_hex(digest);
}

const std::string& get_token_name(const std::pair<const std::string, ApiToken>& entry) {
  return entry.second.name;
}

// Once this file exists, a token file that names no inode is a backup from before the upgrade.
Path get_upgrade_marker_path(const Path& path) { return path.string() + ".upgraded"; }

// Durably replaces `path` by `document`, to which it adds the identity of the new inode.
void write_into_new_inode(FileSystem& file_system, const Path& path, nlohmann::json document) {
  const Path temporary_path = path.string() + ".tmp";
  file_system.remove_path(temporary_path);
  const auto file = file_system.open_file(temporary_path, OpenMode::kCreateExclusive, CacheMode::kBuffered);
  document["inode"] = read_inode_identity(temporary_path);
  file->write_at(0, encode_mirrored_file(as_bytes(document.dump())));
  file->sync_data();
  // A backup that consists of hard links would keep the former inode valid.
  const auto linked_file = file_system.get_status(path).value_or(FileStatus{}).link_count > 1
                               ? file_system.open_file(path, OpenMode::kReadWrite, CacheMode::kBuffered)
                               : nullptr;
  file_system.rename_path(temporary_path, path, RenameMode::kReplace);
  file_system.sync_directory(path.parent_path());
  if (linked_file) {
    linked_file->set_size(0);
    linked_file->sync_data();
  }
  if (file_system.get_status(get_upgrade_marker_path(path))) return;
  replace_file_durably(file_system, get_upgrade_marker_path(path), {});
}

}  // namespace

bool ApiToken::covers_stream(std::string_view stream) const { return covers_name(stream_prefixes, stream); }

TokenStore::TokenStore(FileSystem& file_system, Path path, LegacyFileCheck is_legacy_file_valid)
    : file_system_(file_system),
      path_(std::move(path)),
      is_legacy_file_valid_(std::move(is_legacy_file_valid)) {
  try {
    load_tokens();
  } catch (const Error& error) {
    spdlog::warn("named tokens are refused until their file can be read: {}", error.what());
  }
}

void TokenStore::load_tokens() {
  const std::scoped_lock lock(change_mutex_);
  if (is_loaded_) return;
  read_token_file();
  if (pending_restore_id_) apply_restore(*pending_restore_id_);
  is_loaded_ = true;
}

void TokenStore::check_tokens_are_loaded() const {
  if (!is_loaded_)
    throw Error(ErrorCode::kUnavailable, "the node has not been able to read {}", path_.string());
}

// No other thread reads tokens_ before is_loaded_ is set.
void TokenStore::read_token_file() {
  tokens_.clear();
  if (!file_system_.get_status(path_)) return;
  try {
    const Bytes content = read_mirrored_file(file_system_, path_);
    const auto document = nlohmann::json::parse(content);
    restore_id_ = document.value("restore_id", "");
    for (const nlohmann::json& entry : document.at("tokens")) {
      tokens_[entry.at("sha256")] = {
          entry.at("name"), parse_enum<TokenRole, kTokenRoleNames>(entry.at("role").get<std::string>()),
          entry.at("stream_prefixes"), parse_time(entry.at("creation_time").get<std::string>())};
    }
    const bool is_legacy_file = !document.contains("inode");
    if (is_legacy_file ? file_system_.get_status(get_upgrade_marker_path(path_)) ||
                             !is_legacy_file_valid_(path_, as_text(content))
                       : document.at("inode") != read_inode_identity(path_)) {
      revoke_loaded_tokens("copied_file");
    } else if (is_legacy_file) {
      try_save_tokens();
    }
  } catch (const std::exception& error) {
    if (const auto* known = dynamic_cast<const Error*>(&error); known && known->get_code() == ErrorCode::kIo)
      throw;
    tokens_.clear();
    spdlog::error("{} is damaged, so create the named tokens again: {}", path_.string(), error.what());
  }
}

std::string TokenStore::create_token(const ApiToken& token, const std::string& creator_name) {
  validate_token_name(token.name);
  check_tokens_are_loaded();
  const std::scoped_lock lock(change_mutex_);
  TokensByHash tokens = copy_tokens();
  if (creator_name != kNodeTokenName && std::ranges::count(tokens, creator_name, get_token_name) == 0)
    throw Error(ErrorCode::kUnauthorized, "token '{}' has been revoked", creator_name);
  if (std::ranges::count(tokens, token.name, get_token_name) > 0)
    throw Error(ErrorCode::kAlreadyExists, "token '{}' exists: revoke it first, or choose another name",
                token.name);
  if (tokens.size() >= kMaximumTokenCount)
    throw Error(ErrorCode::kInvalidArgument, "the node has reached its limit of {} tokens",
                kMaximumTokenCount);
  std::array<std::uint8_t, 32> random_bytes{};
  randombytes_buf(random_bytes.data(), random_bytes.size());
  std::string secret = format_hex(random_bytes);
  tokens[hash_secret(secret)] = token;
  save_tokens(std::move(tokens));
  if (fresh_names_.contains(creator_name)) fresh_names_.insert(token.name);
  return secret;
}

void TokenStore::revoke_restored_tokens(const std::string& restore_id) {
  const std::scoped_lock lock(change_mutex_);
  pending_restore_id_ = restore_id;
  if (is_loaded_) apply_restore(restore_id);
}

void TokenStore::apply_restore(const std::string& restore_id) {
  if (std::exchange(restore_id_, restore_id) != restore_id) revoke_loaded_tokens("old_disk");
}

void TokenStore::revoke_loaded_tokens(std::string_view cause) {
  {
    const std::scoped_lock tokens_lock(mutex_);
    std::erase_if(tokens_, [&](const auto& entry) {
      const bool is_restored = !fresh_names_.contains(entry.second.name);
      if (is_restored) spdlog::warn("event=token_revoked name={} cause={}", entry.second.name, cause);
      return is_restored;
    });
  }
  try_save_tokens();
}

void TokenStore::try_save_tokens() {
  try {
    save_tokens(copy_tokens());
  } catch (const Error& error) {
    spdlog::error("cannot update {}: {}", path_.string(), error.what());
  }
}

ApiToken TokenStore::revoke_token(const std::string& name) {
  validate_token_name(name);
  check_tokens_are_loaded();
  const std::scoped_lock lock(change_mutex_);
  TokensByHash tokens = copy_tokens();
  const auto entry = std::ranges::find(tokens, name, get_token_name);
  if (entry == tokens.end()) throw Error(ErrorCode::kNotFound, "this node has no token '{}'", name);
  ApiToken token = std::move(tokens.extract(entry).mapped());
  save_tokens(std::move(tokens));
  fresh_names_.erase(name);
  return token;
}

std::vector<ApiToken> TokenStore::list_tokens() const {
  check_tokens_are_loaded();
  std::vector<ApiToken> tokens;
  for (auto& [hash, token] : copy_tokens()) tokens.push_back(std::move(token));
  std::ranges::sort(tokens, {}, &ApiToken::name);
  return tokens;
}

std::optional<ApiToken> TokenStore::find_token(std::string_view secret) const {
  check_tokens_are_loaded();
  const std::string hash = hash_secret(secret);
  const std::scoped_lock lock(mutex_);
  return tokens_.contains(hash) ? std::optional(tokens_.at(hash)) : std::nullopt;
}

TokenStore::TokensByHash TokenStore::copy_tokens() const {
  const std::scoped_lock lock(mutex_);
  return tokens_;
}

void TokenStore::save_tokens(TokensByHash tokens) {
  nlohmann::json entries = nlohmann::json::array();
  for (const auto& [hash, token] : tokens) {
    entries.push_back({{"sha256", hash},
                       {"name", token.name},
                       {"role", to_string(token.role)},
                       {"stream_prefixes", token.stream_prefixes},
                       {"creation_time", format_time(token.creation_time)}});
  }
  write_into_new_inode(file_system_, path_, {{"tokens", entries}, {"restore_id", restore_id_}});
  const std::scoped_lock lock(mutex_);
  tokens_ = std::move(tokens);
}

}  // namespace obt
