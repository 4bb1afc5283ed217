"""Two definitions of one name link without an error, and then share each other's template instances."""

import collections
import re

from lab_support import REPOSITORY

DEFINITION = re.compile(
    r"^(?:(?:struct|class|enum class) (\w+) [{:f]|inline constexpr [^=({\n]* (k\w+)[ {])", re.MULTILINE
)


def test_no_two_headers_define_the_same_name():
    headers = collections.defaultdict(set)
    for path in (REPOSITORY / "src").rglob("*.h"):
        for type_name, constant_name in DEFINITION.findall(path.read_text()):
            headers[type_name or constant_name].add(path)
    assert "Manifest" in headers
    assert {name: paths for name, paths in headers.items() if len(paths) > 1} == {}
