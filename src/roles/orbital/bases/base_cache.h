// An orbital node's copies of the checkpoints that it pushed or pulled. The base of a stream's next push is
// its newest visible copy that a gateway has confirmed to this process. A copy takes reserved storage only
// while a pending transfer needs it; otherwise it is removed when storage is short.
#pragma once

#include "archive/shards/pulled_bases.h"
#include "archive/status/catalog.h"
#include "base/security/api_tokens.h"
#include "custody/ledger/storage_budget.h"
#include "format/manifest/base_key.h"
#include "roles/orbital/bases/base_policy.h"
#include "roles/orbital/push/push_writer.h"

namespace obt {

class BaseCache final : private StorageCache {
 public:
  // encoder_thread_count is 0 in simulation.
  BaseCache(NodeContext& context, FileSystem& file_system, Ledger& ledger, StorageBudget& storage,
            const Catalog& catalog, int encoder_thread_count);

  // Sets the base that the content may use. Returns nullopt if the node does not compress. unreserved_bytes
  // is how much storage the payload may still need, if that is known.
  std::optional<EncodingPlan> begin_upload(Manifest& manifest, const ApiToken& token,
                                           std::optional<std::uint64_t> unreserved_bytes);
  // Keeps the upload's copy if it can become a base, and says so in the content. The last two
  // parameters are those of BasePolicy::record_checkpoint().
  void commit_upload(Manifest& manifest, std::vector<IndexedBlock> index,
                     const std::optional<BaseFile>& offered_base, std::uint64_t saved_bytes);
  void release_transfer(const TransferId& id);
  void mark_visible(const TransferId& id, std::uint64_t sequence);

  // The copies of earlier processes need a BaseConfirmation: the disk may have been rolled back to a base
  // that the archive has deleted.
  bool has_unconfirmed_copies() const;
  std::vector<BaseKey> list_unconfirmed_bases() const;  // The visible ones.
  void apply_confirmation(const BaseKey& key, bool is_retained);
  bool may_use_base(const BaseKey& key) const;  // In a running upload or a later one.
  void retire_base(const TransferId& id);       // No further push uses the copy of push `id`.
  // The archive has the stream's files up to `key`, so their copies are removed once they are superseded.
  void mark_archived(const BaseKey& key);

  // The archive has lost this base, so no further push uses it. Keeps its copy until transfer supply_id is
  // released, and returns the copy's path. Returns nullopt if there is no copy.
  std::optional<Path> begin_supply(const TransferId& supply_id, const Content& content);
  void remove_corrupt_copy(const TransferId& supply_id);

  // In base_cache_pulls.cpp.
  std::vector<PulledBase> list_unconfirmed_pulls() const;
  std::vector<std::pair<HeldBase, Path>> list_held_copies() const;       // As the bases of pulls.
  std::optional<Path> find_copy_path(const Sha256Digest& sha256) const;  // Also of a pending push.

 private:
  static constexpr std::uint64_t kMinimumCopyBytes = 32 * kKibibyte;
  // Bases that pending transfers need may take a quarter of the storage, and all copies together half.
  static constexpr std::uint64_t kRequiredShareDivisor = 4;
  static constexpr std::uint64_t kTotalShareDivisor = 2;

  // A value of RecordTable::kBase.
  struct Record {
    TransferId id;
    std::uint64_t commit_number = 0;  // Orders the copies. 0 during the upload.
    std::string stream;
    BaseFile file;  // Its sequence is 0 until it is visible.
    // Of a pulled checkpoint: the name of its object. Its `stream` is kPulledBaseStream and the pull's
    // stream.
    std::string origin;

    bool is_pulled() const { return !origin.empty(); }
    OBT_FIELDS(id, commit_number, stream, file, origin)
  };
  enum class Usability { kUnconfirmed, kUsable, kUnusable };
  struct Copy : Record {
    std::shared_ptr<BaseCopy> files;
    bool is_durable = false;
    Usability usability = Usability::kUsable;  // A FinalNotice confirms a push of this process.
    std::size_t dependent_count = 0;
    bool is_retired = false;
    bool is_archived = false;

    bool is_ready() const { return file.sequence != 0 && is_durable && usability == Usability::kUsable; }
    bool may_be_used() const { return usability != Usability::kUnusable || dependent_count > 0; }
    std::uint64_t get_size_bytes() const {
      return commit_number == 0 ? files->get_written_bytes() : file.size_bytes;
    }
  };

  std::uint64_t get_stored_bytes() const override;
  std::uint64_t get_required_bytes() const override { return required_bytes_; }
  std::uint64_t get_releasing_bytes() const override { return releasing_bytes_; }
  void limit_disposable_bytes(std::uint64_t limit_bytes) override;

  void restore_copies(Ledger& ledger);
  void remove_unknown_files();
  std::vector<Copy*> list_committed_copies(const std::string& stream);  // The newest first.
  Copy* select_base(const Manifest& push, const ApiToken& token,
                    std::optional<std::uint64_t> unreserved_bytes);
  bool is_missing_from_archive(const Copy& copy) const;
  void make_durable(const Copy& copy, std::vector<IndexedBlock> index);
  void store_record(const Copy& copy);
  void add_dependent(const TransferId& id, Copy& base);
  void remove_dependent(const TransferId& id);
  void remove_superseded_copies(const std::string& stream);
  void retire_copy(Copy& copy);
  void retire_stream(const std::string& stream);
  void remove_copy(TransferId id);

  // In base_cache_pulls.cpp.
  void track_pull(const CustodyEntry& entry);
  void add_pulled_copy(const Manifest& request);
  void fill_pulled_copy(Copy& copy, const Path& visible_path);
  std::uint64_t allocate_pulled_number();
  Copy* select_pulled_base(const Manifest& push, const ApiToken& token, const Copy* own_base);
  void retire_replaced_base(const TransferId& push_id);
  bool may_use_pulled_base(const BaseKey& key) const;

  NodeContext& context_;
  FileSystem& file_system_;
  StorageBudget& storage_;
  const Catalog& catalog_;
  const int encoder_thread_count_;
  const Path directory_;
  BasePolicy policy_;
  std::map<TransferId, Copy> copies_;
  std::map<TransferId, TransferId> base_ids_;  // By the upload or pending push that depends on the base.
  std::set<TransferId> tracked_pull_ids_;      // They have had a copy, and are in the ledger.
  std::uint64_t pulled_number_count_ = 0;
  std::uint64_t required_bytes_ = 0;
  std::uint64_t releasing_bytes_ = 0;
  std::uint64_t last_commit_number_ = 0;
};

}  // namespace obt
