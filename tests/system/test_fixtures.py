"""The fixtures that other tests rely on."""

import os


def test_glob_tolerates_a_directory_that_vanishes(tmp_path, monkeypatch):
    for name in ("kept", "removed"):
        (tmp_path / "store" / name).mkdir(parents=True)
    (tmp_path / "store/kept/record").touch()
    scan_directory = os.scandir

    def remove_and_scan_directory(path):
        if os.path.basename(path) == "removed":
            os.rmdir(path)
        return scan_directory(path)

    with monkeypatch.context() as patch:
        patch.setattr(os, "scandir", remove_and_scan_directory)
        assert list((tmp_path / "store").glob("*/*")) == [tmp_path / "store/kept/record"]
    assert not (tmp_path / "store/removed").exists()
