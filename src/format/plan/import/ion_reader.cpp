// Reads the contact commands of an ionrc file (ionrc(5)).
#include <cmath>
#include <iterator>
#include <sstream>

#include "base/config/text_file.h"
#include "base/config/text_values.h"
#include "format/plan/import/one_way_contacts.h"

namespace obt {
namespace {

using Words = std::vector<std::string>;

BitRate parse_bytes_per_second(std::string_view text) { return parse_rate(text, {"bytes/s", 8}); }

void check_word_count(const Words& words, std::size_t minimum, std::string_view syntax) {
  if (words.size() < minimum) throw Error(ErrorCode::kInvalidArgument, "expected `{}`", syntax);
}

class IonReader {
 public:
  IonReader(const Path& path, PlanBuilder& builder) : path_(path), builder_(builder) {}

  void read_file() {
    read_text_lines(path_, std::bind_front(&IonReader::handle_line, this));
    if (!has_contact_command_)
      throw Error(ErrorCode::kInvalidArgument, "{}: the file has no `a contact` command", path_.string());
    add_one_way_contacts(builder_, contacts_);
  }

 private:
  void handle_line(std::string_view line, std::size_t line_number) {
    std::istringstream stream(to_lower_case(line.substr(0, line.find('#'))));
    const Words words(std::istream_iterator<std::string>(stream), {});
    position_ = fmt::format("{}:{}", path_.string(), line_number);
    if (!words.empty() && words[0].starts_with('@')) {
      check_word_count(words, 2, "@ TIME");
      reference_time_ = words[1] == "0" ? builder_.get_epoch() : parse_ion_time(words[1]);
    }
    if (words.size() < 2 || words[1] != "contact") return;
    if (words[0].starts_with('a')) add_contact(words);
    if (words[0].starts_with('c')) change_contact(words);
    if (words[0].starts_with('d')) delete_contacts(words);
  }

  WallTime parse_ion_time(const std::string& text) const {
    if (!text.starts_with('+')) return parse_time(text);
    return parse_time_offset(reference_time_ ? *reference_time_ : builder_.get_epoch(), text);
  }

  void add_contact(const Words& words) {
    check_word_count(words, 7, "a contact START STOP FROM TO RATE [CONFIDENCE]");
    has_contact_command_ = true;
    const double confidence = words.size() > 7 ? parse_number(words[7]) : 1;
    if (words[2] == "-1" || words[2] == "0" || words[3] == "0" || confidence <= 0) {
      return builder_.add_warning(position_ + ": skipped a registration or hypothetical contact");
    }
    warn_of_low_confidence(confidence);
    contacts_.push_back({words[4], words[5], parse_ion_time(words[2]), parse_ion_time(words[3]),
                         parse_bytes_per_second(words[6]), position_});
  }

  void warn_of_low_confidence(double confidence) {
    if (confidence < 1)
      builder_.add_warning(
          fmt::format("{}: imported at its full rate, although its confidence is {}", position_, confidence));
  }

  // Matches the contacts that the words START FROM TO of a `c` or `d` command select.
  std::function<bool(const OneWayContact&)> create_selector(const Words& words) const {
    const bool matches_any_start = words[2] == "*";
    const WallTime start = matches_any_start ? WallTime() : parse_ion_time(words[2]);
    return [=](const OneWayContact& contact) {
      return contact.from == words[3] && contact.to == words[4] &&
             (matches_any_start || contact.start == start);
    };
  }

  void change_contact(const Words& words) {
    check_word_count(words, 6, "c contact START FROM TO RATE [CONFIDENCE]");
    const auto is_selected = create_selector(words);
    if (std::ranges::none_of(contacts_, is_selected))
      return builder_.add_warning(position_ + ": skipped a change that matches no contact");
    const double confidence = words.size() > 6 ? parse_number(words[6]) : 1;
    if (confidence <= 0) {
      std::erase_if(contacts_, is_selected);
      return builder_.add_warning(position_ + ": skipped a contact that this line makes hypothetical");
    }
    warn_of_low_confidence(confidence);
    for (OneWayContact& contact : contacts_) {
      if (is_selected(contact)) contact.rate = parse_bytes_per_second(words[5]);
    }
  }

  void delete_contacts(const Words& words) {
    check_word_count(words, 5, "d contact START FROM TO");
    if (std::erase_if(contacts_, create_selector(words)) == 0)
      builder_.add_warning(position_ + ": skipped a deletion that matches no contact");
  }

  const Path& path_;
  PlanBuilder& builder_;
  std::string position_;
  std::optional<WallTime> reference_time_;  // nullopt: the epoch.
  std::vector<OneWayContact> contacts_;
  bool has_contact_command_ = false;
};

}  // namespace

void read_ion_plan(const Path& path, PlanBuilder& builder) { IonReader(path, builder).read_file(); }

}  // namespace obt
