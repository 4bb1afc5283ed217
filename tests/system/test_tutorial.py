"""The part of the tutorial that needs no PyTorch, on both back ends. tests/python runs all of it."""

import re

from tutorial_support import TUTORIAL, check_script_output, extract_script


def test_tutorial_prints_what_it_shows(archive_settings, tmp_path):
    script = extract_script(re.sub(r"## Train\n.*(?=## Stop the fleet)", "", TUTORIAL, flags=re.DOTALL))
    if archive_settings:
        (tmp_path / "archive.toml").write_text(archive_settings)
        replace_store = (
            r"""sed -i -e '/^store =/d' -e '/^\[archive]/{r archive.toml' -e 'd}' "$OBT_CLUSTER" """
        )
        script = script.replace("obt keygen", f"{replace_store}; obt keygen; obt archive format")
        script += "test ! -e fleet/archive"
    check_script_output(script, tmp_path)
