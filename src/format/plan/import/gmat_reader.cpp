// Reads a GMAT ContactLocator report.
#include "base/config/text_file.h"
#include "base/config/text_values.h"
#include "format/plan/import/visibility_table.h"

namespace obt {
namespace {

class GmatReader {
 public:
  explicit GmatReader(PlanBuilder& builder) : builder_(builder), table_(builder) {}

  void read_file(const Path& path) {
    read_text_lines(path, std::bind_front(&GmatReader::handle_line, this));
    finish_sampled_passes();
    if (!has_event_count_) table_.check_end_of_file(path);
    if (!observer_.empty() && block_row_count_ > 0) {
      throw Error(ErrorCode::kInvalidArgument,
                  "{}:{}: the report is truncated: observer {} has no 'Number of events'", path.string(),
                  line_number_, observer_);
    }
  }

 private:
  void handle_line(std::string_view line, std::size_t line_number) {
    line_number_ = line_number;
    const std::size_t colon_index = line.find(':');
    const std::string label = colon_index == std::string_view::npos
                                  ? ""
                                  : to_lower_case(trim_report_line(line.substr(0, colon_index)));
    const std::string_view value = trim_report_line(line.substr(colon_index + 1));
    if (label == "target") {
      finish_sampled_passes();
      target_ = value;
    } else if (label == "observer") {
      observer_ = value;
      block_row_count_ = 0;
    } else if (label == "number of events") {
      finish_block(parse_number(value));
    } else if (const std::optional<VisibilityRow> row = table_.parse_line(line)) {
      add_row(*row);
    }
  }

  void add_row(const VisibilityRow& row) {
    const std::string& station = row.observer.empty() ? observer_ : row.observer;
    if (target_.empty() || station.empty()) {
      throw Error(ErrorCode::kInvalidArgument, "no '{}:' line precedes this row",
                  target_.empty() ? "Target" : "Observer");
    }
    if (!row.pass_number.empty()) return add_sample(station, row);
    builder_.add_pass(target_, station, row.start, row.end);
    ++block_row_count_;
  }

  // The azimuth and elevation layouts have many rows for each pass.
  void add_sample(const std::string& station, const VisibilityRow& sample) {
    const auto [entry, is_first] =
        sampled_passes_.try_emplace({station, parse_number(sample.pass_number)}, sample);
    entry->second.start = std::min(entry->second.start, sample.start);
    entry->second.end = std::max(entry->second.end, sample.end);
    if (is_first) ++block_row_count_;
  }

  void finish_sampled_passes() {
    for (const auto& [key, pass] : std::exchange(sampled_passes_, {})) {
      const auto& [station, pass_number] = key;
      if (pass.start == pass.end)
        builder_.add_warning(
            fmt::format("skipped pass {} over {}, which has only one sample", pass_number, station));
      builder_.add_pass(target_, station, pass.start, pass.end);
    }
  }

  void finish_block(double event_count) {
    if (event_count != static_cast<double>(block_row_count_)) {
      throw Error(ErrorCode::kInvalidArgument,
                  "'Number of events' is {}, but the block of observer {} has {} rows", event_count,
                  observer_, block_row_count_);
    }
    has_event_count_ = true;
    observer_.clear();
    block_row_count_ = 0;
  }

  PlanBuilder& builder_;
  VisibilityTable table_;
  std::string target_;
  std::string observer_;                                                    // Empty outside a block.
  std::map<std::pair<std::string, double>, VisibilityRow> sampled_passes_;  // By station and pass number.
  std::size_t block_row_count_ = 0;
  std::size_t line_number_ = 0;
  bool has_event_count_ = false;
};

}  // namespace

void read_gmat_report(const Path& path, PlanBuilder& builder) { GmatReader(builder).read_file(path); }

}  // namespace obt
