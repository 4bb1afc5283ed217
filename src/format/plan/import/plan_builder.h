// What the readers of all formats share.
#pragma once

#include "format/plan/import/plan_import.h"

namespace obt {

// Node names in all arguments are those of the imported file.
class PlanBuilder {
 public:
  explicit PlanBuilder(const ImportOptions& options) : options_(options) {}

  // These throw kInvalidArgument, naming the command-line option, if the operator did not give the value.
  WallTime get_epoch() const;
  BitRate get_default_downlink() const;
  BitRate get_default_uplink() const;

  ContactSelection get_selection() const { return options_.selection; }
  std::string map_name(const std::string& name) const;
  std::optional<std::string> find_default_name(Role role) const;
  // False if the known roles exclude a link between an orbital node and a station.
  bool is_space_link(const std::string& first, const std::string& second) const;
  std::optional<bool> is_first_orbital(const std::string& first, const std::string& second) const;

  void add_row(PlanRow row);
  void add_pass(const std::string& node, const std::string& station, WallTime start, WallTime end,
                std::optional<Offer> offer = std::nullopt);  // At the default rates.
  void add_warning(std::string warning) { result_.warnings.push_back(std::move(warning)); }
  void warn_of_assumed_roles(const std::string& node, const std::string& station);
  ImportResult take_result();

 private:
  void warn_of_invalid_names();

  std::optional<Role> find_role(const std::string& name) const;

  const ImportOptions& options_;
  ImportResult result_;
};

struct TimeUnit {
  std::string_view name = "seconds";
  double seconds = 1;
};

// Adds the number `text` to `origin`. Throws kInvalidArgument if the sum is out of range.
WallTime parse_time_offset(WallTime origin, std::string_view text, TimeUnit unit = {});

void read_ion_plan(const Path& path, PlanBuilder& builder);
void read_hdtn_plan(const Path& path, PlanBuilder& builder);
void read_aws_plan(const Path& path, PlanBuilder& builder);
void read_stk_report(const Path& path, PlanBuilder& builder);
void read_gmat_report(const Path& path, PlanBuilder& builder);

}  // namespace obt
