// The part of an archive's copy that pending transfers need: bases, spilled chunks, restore references and
// the plan.
#pragma once

#include "archive/backup/file_copy.h"

namespace obt {

// The keys below which copy_transfer_state() writes and remove_obsolete_state() removes.
inline constexpr std::array kTransferStateKeys{"bases", "spill", "restores", "plans", "decommissioned"};

// All block and throw Error.
void copy_restore_references(StoreCopier& copier);
void copy_fleet_state(StoreCopier& copier);  // The plan, shard lists, restore references and decommissions.
void remove_superseded_plans(StoreCopier& copier);
void copy_transfer_state(StoreCopier& copier, const LogContents& logs, const ArchiveFileCopy& files,
                         CopyCursor& next_cursor);
// Removes from the destination the bases with these digests that the source lacks. Returns whether any
// existed.
bool remove_collected_bases(StoreCopier& copier, const std::set<Sha256Digest>& digests);
// Settles the loss of the damaged records outside the logs that fail a copy: plans and deletions of shards.
void remove_damaged_records(ObjectStore& store);
// Removes from the destination what the source lacks, if something that was copied supersedes it.
void remove_obsolete_state(StoreCopier& copier, const LogContents& logs, const ArchiveFileCopy& files,
                           CopyCursor& next_cursor);

}  // namespace obt
