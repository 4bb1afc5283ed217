// A node's named API tokens.
#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <mutex>
#include <set>

#include "base/core/file_system.h"
#include "base/core/units.h"

namespace obt {

enum class TokenRole { kRead, kSubmit, kAdmin };  // Each role includes those before it.
inline constexpr std::array<std::string_view, 3> kTokenRoleNames = {"read", "submit", "admin"};
inline constexpr const char* kNodeTokenName = "api_token";  // Of the token in the node's key directory.

constexpr std::string_view to_string(TokenRole role) {
  return kTokenRoleNames.at(static_cast<std::size_t>(role));
}

struct ApiToken {
  std::string name;
  TokenRole role = TokenRole::kRead;
  std::vector<std::string> stream_prefixes;  // Empty: every stream.
  WallTime creation_time;

  bool is_restricted() const { return !stream_prefixes.empty(); }
  bool covers_stream(std::string_view stream) const;
};

// Stores only the hashes of the secrets. Thread-safe. A change is durable when its method returns.
// Each change writes a new inode, and the file is valid only there, because a copy may predate a revocation.
class TokenStore {
 public:
  // Receives a file that names no inode, as releases up to 0.4.0 wrote, and says if its tokens are valid.
  using LegacyFileCheck = std::function<bool(const Path& path, std::string_view content)>;

  // A damaged or copied file is logged, and grants no access.
  TokenStore(FileSystem& file_system, Path path, LegacyFileCheck is_legacy_file_valid);

  // While the file is unavailable, it is not replaced, and the methods that need it throw kUnavailable.
  bool is_loaded() const { return is_loaded_; }
  void load_tokens();  // Repeats the constructor's read if that has failed.

  // Returns the secret. Throws kAlreadyExists, or kUnauthorized if the creator's token has been revoked.
  std::string create_token(const ApiToken& token, const std::string& creator_name = kNodeTokenName);
  // For a disk that has missed changes, and perhaps revocations. Once for each restore_id, it revokes every
  // token except those that the node's own token has created in this process, directly or through another.
  // If that cannot be saved, it is logged, and the next process must call this again.
  void revoke_restored_tokens(const std::string& restore_id);
  ApiToken revoke_token(const std::string& name);  // Throws kNotFound.
  std::vector<ApiToken> list_tokens() const;       // Sorted by name.
  std::optional<ApiToken> find_token(std::string_view secret) const;
  const Path& get_path() const { return path_; }

 private:
  using TokensByHash = std::map<std::string, ApiToken>;

  void read_token_file();
  void check_tokens_are_loaded() const;
  void apply_restore(const std::string& restore_id);
  TokensByHash copy_tokens() const;
  void revoke_loaded_tokens(std::string_view cause);
  void save_tokens(TokensByHash tokens);
  void try_save_tokens();  // Logs an error.

  FileSystem& file_system_;
  const Path path_;
  const LegacyFileCheck is_legacy_file_valid_;
  std::atomic<bool> is_loaded_ = false;
  std::mutex change_mutex_;   // Orders the changes, and is held during their I/O.
  mutable std::mutex mutex_;  // Guards tokens_.
  TokensByHash tokens_;
  // change_mutex_ guards these.
  std::string restore_id_;
  std::optional<std::string> pending_restore_id_;  // For load_tokens().
  std::set<std::string> fresh_names_{kNodeTokenName};
};

}  // namespace obt
