#include "custody/order/stream_cursor.h"

#include "base/core/rounding.h"
#include "base/wire/stored_value.h"

namespace obt {
namespace {

// For a chain whose link the store has lost: the highest ordinal from minimum_ordinal on that no chain has.
// Without such a gap it is the head's, which may be newer.
std::uint64_t estimate_lost_ordinal(const ChainOrder& chains, std::uint64_t minimum_ordinal) {
  const std::set<std::uint64_t> ordinals = chains.list_ordinals();
  for (std::uint64_t ordinal = chains.get_head().ordinal; ordinal > 0 && ordinal >= minimum_ordinal;
       --ordinal) {
    if (!ordinals.contains(ordinal)) return ordinal;
  }
  return chains.get_head().ordinal;
}

}  // namespace

StreamEntry StreamEntry::from_manifest(const Manifest& manifest) {
  if (manifest.direction == Direction::kPull) return {.id = manifest.id};
  return {manifest.id, manifest.order.position, manifest.order.start_position, manifest.order.predecessor,
          manifest.content.has_value()};
}

bool StreamCursor::has_passed(const ChainOrder& chains, const ChainPosition& other) const {
  if (chains.has_verdict(other.chain, ChainVerdict::kExclude)) return true;
  if (other.chain == position.chain) return other.index <= position.index;
  // After a loss of records, the cursor's chain may have been linked after the cursor entered it.
  const std::uint64_t current_ordinal = chains.find_ordinal(position.chain).value_or(ordinal);
  // A file whose record is lost may be of a conflicting chain.
  if (const Range conflicts = chains.get_conflicting_ordinals(other.chain);
      current_ordinal < conflicts.end && (current_ordinal >= conflicts.begin || reserved_count > 0))
    return true;
  return chains.find_ordinal(other.chain).value_or(current_ordinal) < current_ordinal;
}

Obstacle StreamCursor::find_obstacle(const ChainOrder& chains, const StreamEntry& entry) const {
  OBT_CHECK(entry.position);
  const std::optional<std::uint64_t> entry_ordinal = chains.find_ordinal(entry.position.chain);
  if (!entry_ordinal) return {ObstacleKind::kUnlinkedChain};
  if (position == entry.get_previous_index()) return {};

  const ChainPosition predecessor = entry.get_predecessor();
  if (predecessor.chain != kInitialChain && !has_passed(chains, predecessor)) {
    // The manifest that stands in for a lost push does not name its predecessor, but a survey may have.
    const auto end = std::ranges::find(chain_ends, predecessor, &ChainEnd::position);
    return {ObstacleKind::kMissingManifest,
            entry.predecessor_id || end == chain_ends.end() ? entry.predecessor_id : end->id, predecessor};
  }
  for (const ChainEnd& end : chain_ends) {
    if (chains.find_ordinal(end.position.chain) < entry_ordinal && !has_passed(chains, end.position))
      return {ObstacleKind::kMissingManifest, end.id, end.position};
  }
  return {chains.awaits_survey(entry.position.chain) ? ObstacleKind::kSurvey : ObstacleKind::kNone};
}

void StreamCursor::add_chain_end(const ChainEnd& end) {
  const auto known = std::ranges::find_if(
      chain_ends, [&](const ChainEnd& other) { return other.position.chain == end.position.chain; });
  if (known == chain_ends.end()) {
    chain_ends.push_back(end);
  } else if (known->position < end.position) {
    *known = end;
  }
}

void StreamCursor::reserve_sequences(std::uint64_t highest_sequence) {
  reserved_count += subtract_saturating(highest_sequence, last_sequence);
  last_sequence = std::max(last_sequence, highest_sequence);
}

void StreamCursor::move_to(const ChainOrder& chains, const StreamEntry& entry, std::uint64_t sequence) {
  last_sequence = std::max(last_sequence, sequence);
  reserved_count = last_sequence - sequence;
  last_id = entry.id;
  if (entry.position.chain == kInitialChain) return;
  follows_lost_link |= !chains.is_decided(position.chain) && chains.is_decided(entry.position.chain) &&
                       entry.get_predecessor().chain != position.chain;
  if (entry.position.chain == chains.get_head().chain) follows_lost_link = false;
  position = entry.position;
  const std::optional<std::uint64_t> linked_ordinal = chains.find_ordinal(position.chain);
  ordinal = linked_ordinal ? *linked_ordinal : estimate_lost_ordinal(chains, ordinal);
  std::erase_if(chain_ends, [&](const ChainEnd& end) { return has_passed(chains, end.position); });
}

// Each skipped index of the entry's chain consumes a sequence number, like any abandoned push.
void StreamCursor::skip_to(const ChainOrder& chains, const StreamEntry& entry) {
  abandoned_through = entry.get_previous_index();
  const std::uint64_t passed_count = position.chain == abandoned_through.chain ? position.index : 0;
  move_to(chains, {.position = abandoned_through},
          last_sequence + subtract_saturating(abandoned_through.index, passed_count));
  last_id = entry.predecessor_id;
}

// Unlike skip_to(), it abandons nothing: an earlier push that still arrives is recovered too.
void StreamCursor::pass_push(const ChainOrder& chains, const ChainEnd& push) {
  const std::uint64_t passed_count = position.chain == push.position.chain ? position.index : 0;
  move_to(chains, {.id = push.id, .position = push.position},
          last_sequence + subtract_saturating(push.position.index, passed_count));
}

// A version 1 value has one or two further fields, depending on the release.
StreamCursor decode_stream_cursor(ByteView stored_value) {
  if (!is_version_1_value(stored_value)) return decode_stored_value<StreamCursor>(stored_value);
  Decoder decoder(stored_value);
  StreamCursor cursor;
  decoder.read(cursor.last_sequence);
  decoder.read(cursor.last_id);
  return cursor;
}

}  // namespace obt
