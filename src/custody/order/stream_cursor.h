// How far the log has decided one stream, and the guards for moving further.
#pragma once

#include "custody/order/chain_order.h"
#include "format/manifest/manifest.h"

namespace obt {

// The fields of a manifest that determine its order.
struct StreamEntry {
  TransferId id;
  ChainPosition position;
  ChainPosition start_position;
  std::optional<TransferId> predecessor_id;
  bool has_content = false;

  static StreamEntry from_manifest(const Manifest& manifest);
  ChainPosition get_previous_index() const { return {position.chain, position.index - 1}; }
  ChainPosition get_predecessor() const { return position.index > 1 ? get_previous_index() : start_position; }
};

// The last push of an ended chain that a survey found in a stream.
struct ChainEnd {
  TransferId id;
  ChainPosition position;

  OBT_FIELDS(id, position)
};

enum class ObstacleKind {
  kNone,
  kPredecessor,      // An earlier transfer is pending.
  kMissingManifest,  // An earlier transfer exists, and its manifest has not arrived.
  kUnlinkedChain,
  kSurvey,
};

struct Obstacle {
  ObstacleKind kind = ObstacleKind::kNone;
  std::optional<TransferId> id;  // Of the earlier transfer, if any manifest names it.
  ChainPosition position;        // Of a missing manifest.

  bool operator==(const Obstacle&) const = default;
};

struct StreamCursor {
  std::uint64_t last_sequence = 0;
  std::optional<TransferId> last_id;
  ChainPosition position;
  std::uint64_t ordinal = 0;         // Every chain with a lower ordinal has been passed.
  ChainPosition abandoned_through;   // An operator abandoned the undecided pushes of this chain up to here.
  std::vector<ChainEnd> chain_ends;  // The cursor stops at each of these.
  std::uint64_t reserved_count = 0;  // The last sequence numbers belong to files whose records are lost.
  // The cursor has left a chain whose link is lost for one that has ended, and that may be the older of them.
  bool follows_lost_link = false;

  // Whether a push at `other` can no longer get a sequence number.
  bool has_passed(const ChainOrder& chains, const ChainPosition& other) const;
  // What keeps the cursor from moving to `entry`, which has a position. A version 1 start position is not
  // checked.
  Obstacle find_obstacle(const ChainOrder& chains, const StreamEntry& entry) const;

  void add_chain_end(const ChainEnd& end);
  void reserve_sequences(std::uint64_t highest_sequence);
  void move_to(const ChainOrder& chains, const StreamEntry& entry, std::uint64_t sequence);
  // Moves to just before `entry`, whatever precedes it.
  void skip_to(const ChainOrder& chains, const StreamEntry& entry);
  void pass_push(const ChainOrder& chains, const ChainEnd& push);

  OBT_FIELDS(last_sequence, last_id, position, ordinal, abandoned_through, chain_ends, reserved_count,
             follows_lost_link)
  OBT_VERSION_1_FIELDS(last_sequence, last_id, kRetiredField<TransferId>,
                       kRetiredField<std::optional<TransferId>>)
};

StreamCursor decode_stream_cursor(ByteView stored_value);

}  // namespace obt
