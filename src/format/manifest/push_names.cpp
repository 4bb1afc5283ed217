#include "format/manifest/push_names.h"

#include <boost/locale/encoding_utf.hpp>

#include "format/manifest/manifest.h"

namespace obt {

void validate_key_component(std::string_view name) {
  // Unicode's White_Space, without the control characters.
  constexpr std::u32string_view kWhitespace =
      U" \u00a0\u1680\u2000\u2001\u2002\u2003\u2004\u2005\u2006\u2007\u2008\u2009\u200a"
      U"\u2028\u2029\u202f\u205f\u3000";
  std::u32string text = boost::locale::conv::utf_to_utf<char32_t>(std::string(name));
  text.erase(0, text.find_first_not_of(kWhitespace));
  text.erase(text.find_last_not_of(kWhitespace) + 1);
  if (text != U"." && text != U"..") return;
  throw Error(ErrorCode::kInvalidArgument,
              "name \"{}\" must not be '.' or '..' with whitespace around it: MinIO cannot store it",
              escape_text(name));
}

}  // namespace obt
