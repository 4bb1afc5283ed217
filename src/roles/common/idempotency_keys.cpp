#include "roles/common/idempotency_keys.h"

#include "base/config/text_values.h"
#include "format/manifest/hash_chain.h"
#include "migration/legacy_pull_keys.h"

namespace obt {
namespace {

// The new keys of a token with prefixes belong to their stream, so that it neither sees nor takes those of
// other streams. A retry with any token looks in both scopes.
std::string format_stream_key(const Submission& submission, const std::string& key) {
  return fmt::format("@{}/{}", submission.stream, key);
}

std::string get_data_set_shard(const Submission& submission) {
  return submission.prefix_bytes > 0 ? submission.name : "";
}

// The current form comes first.
std::vector<std::string> list_key_forms(const Submission& submission,
                                        const std::optional<GroundDestination>& destination) {
  if (!destination) return {submission.idempotency_key};
  std::vector<std::string> keys = list_legacy_pull_keys(submission.idempotency_key, destination->id,
                                                        destination->names, get_data_set_shard(submission));
  keys.insert(keys.begin(), format_ground_request_key(submission, destination->id));
  Submission alias = submission;
  for (std::string& key : list_command_key_aliases(submission.idempotency_key, destination->names,
                                                   get_data_set_shard(submission))) {
    alias.idempotency_key = std::move(key);
    keys.push_back(format_ground_request_key(alias, destination->id));
  }
  return keys;
}

}  // namespace

std::string format_ground_request_key(const Submission& submission, NodeId destination) {
  const std::string shard = get_data_set_shard(submission);
  return fmt::format("to/{}/{}/{}", destination,
                     shard.empty() ? "" : format_hex(compute_sha256(as_bytes(shard))),
                     submission.idempotency_key);
}

std::string format_first_ground_key(const Submission& submission, NodeId destination) {
  const std::string key = format_ground_request_key(submission, destination);
  return submission.stream_prefixes.empty() ? key : format_stream_key(submission, key);
}

std::string format_replacement_key(const TransferId& replaced_id) {
  return "replaces/" + to_string(replaced_id);
}

std::string format_standby_key(const std::string& stream, const std::string& object,
                               const Sha256Digest& sha256, const TransferId& superseded_id) {
  const std::string text =
      fmt::format("{}/{}/{}/{}", stream, format_hex(sha256), to_string(superseded_id), object);
  return "standby-" + format_hex(compute_sha256(as_bytes(text)));
}

// A status moves from memory to the database, so they are searched in that order.
std::optional<TransferStatus> read_key_holder(const Catalog& catalog, const std::string& stored_key) {
  if (std::optional<TransferStatus> holder = catalog.find_by_idempotency_key(stored_key)) return holder;
  catalog.load_idempotency_key(stored_key);
  return catalog.find_by_idempotency_key(stored_key);
}

KeyResolution resolve_idempotency_key(const Catalog& catalog, const Submission& submission,
                                      const std::optional<GroundDestination>& destination) {
  const bool is_restricted = !submission.stream_prefixes.empty();
  const std::vector<std::string> forms = list_key_forms(submission, destination);
  KeyResolution resolution{.new_key =
                               is_restricted ? format_stream_key(submission, forms.front()) : forms.front()};
  const auto look_up_key = [&](const std::string& key) {
    std::optional<TransferStatus> holder = read_key_holder(catalog, key);
    if (holder && holder->state == TransferState::kRefused) holder.reset();
    if (!holder) resolution.unused_keys.insert(key);
    if (!holder || (destination && holder->orbital_node != destination->id) ||
        (is_restricted && holder->stream != submission.stream))
      return false;
    resolution.new_key = format_replacement_key(holder->id);
    resolution.transfer = std::move(holder);
    return true;
  };
  bool has_transfer = std::ranges::any_of(forms, [&](const std::string& key) {
    return look_up_key(format_stream_key(submission, key)) || look_up_key(key);
  });
  while (has_transfer) has_transfer = look_up_key(std::string(resolution.new_key));
  return resolution;
}

}  // namespace obt
