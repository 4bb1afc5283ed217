// The parameters of a user's push or pull.
#pragma once

#include "archive/status/transfer_status.h"

namespace obt {

class PushWriter;

struct Submission {
  std::string stream;
  std::string name;                  // The file name of a push, or the object name of a pull.
  std::uint32_t prefix_bytes = 0;    // As in Manifest.
  std::uint64_t prefetch_bytes = 0;  // As in Manifest.
  bool is_directory = false;
  std::vector<std::string> stream_prefixes;  // Of its token. Empty: every stream.
  std::optional<std::uint64_t> size_bytes;   // Of a push; nullopt for standard input.
  std::shared_ptr<bool> has_batch_failed;  // Shared by the items of a batch. Only the loop's thread uses it.
  std::optional<WallTime> deadline;
  InfeasiblePolicy if_infeasible = InfeasiblePolicy::kQueue;
  std::int32_t priority = 0;
  std::string idempotency_key;  // Empty: none.
  // Of a push. It is then admitted by its payload as that grows, and not by size_bytes in advance.
  bool is_compressible = false;
  bool may_compress = false;                // Like is_compressible, but only if size_bytes would be refused.
  std::uint32_t keep_latest = 0;            // Of a push: see StalePushes. 0: it supersedes nothing.
  std::optional<GroupMember> group_member;  // Of a push.
  std::string token_name;
  std::optional<Sha256Digest> shard_sha256;  // Of a keyed ground request: the shard's content, if it exists.

  // What a gateway forwards with a ground request, besides its manifest.
  OBT_FIELDS(stream, name, prefix_bytes, stream_prefixes, idempotency_key, shard_sha256)
  std::uint32_t kept_file_count = 0;  // As in Manifest.
};

struct Abandonment {
  Abandonment(const TransferId& transfer_id, std::string name = "")
      : id(transfer_id), token_name(std::move(name)) {}

  TransferId id;
  std::string token_name;
};

using StatusCallback = std::function<void(const TransferStatus&)>;
// Runs instead of a StatusCallback if it is unknown whether the request will take effect. It is safe to
// repeat.
using ErrorCallback = std::function<void(const Error&)>;
// A status instead of a writer means that the push is refused, or that its idempotency key is known.
using PushStart = std::variant<std::shared_ptr<PushWriter>, TransferStatus>;

}  // namespace obt
