// The steps that single and batched submissions share.
#pragma once

#include "api/handlers.h"
#include "format/manifest/hash_chain.h"

namespace obt {

// Parses `parameters`, and checks them against the token's stream prefixes. In orbit, the idempotency key
// becomes the stored one.
Submission read_submission(const ApiCall& call, const QueryParameters& parameters, Direction direction);
PushStart begin_push(const ApiCall& call, const Submission& submission);
void cancel_push_on_error(const ApiCall& call, const std::shared_ptr<PushWriter>& writer,
                          const std::function<void()>& write_content);
// Throws for a restore that names no push. For a keyed ground request, it sets shard_sha256.
void prepare_pull(const ApiCall& call, Submission& submission, NodeId destination);
NodeId get_pull_destination(const ApiCall& call);

// These throw kAlreadyExists if `status` is another transfer that has the submission's idempotency key.
void check_push_reply(const TransferStatus& status, const Submission& submission,
                      const std::optional<Sha256Digest>& sha256);
void check_pull_reply(const TransferStatus& status, const Submission& submission);

// Throws kStorageExhausted if the records of these pulls would take the reserve of an orbital node's journal.
void require_record_space(const ApiCall& call, std::size_t pull_count);

}  // namespace obt
