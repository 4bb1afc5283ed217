"""Seeded histories of backups beside pushes, puts and deletions, with interruptions and damage."""

import random
import subprocess
import time

import pytest
from archive_cluster import ArchiveCluster, remove_path
from backup_support import copy_archive, flip_bit, read_files
from lab_support import start_obt

NODE = "sat-Björk 2"
STREAMS = ["run", "run-2.b"]
NAMES = ["model.pt", "a b%20", "größe+1"]
ROUND_COUNT = 6


class History:
    """`contents` has the confirmed bytes of each file and shard, by selector."""

    def __init__(self, cluster, seed):
        self.cluster = cluster
        self.random = random.Random(seed)
        self.backup = cluster.directory / "backup"
        self.contents = {}
        self.versions = set()  # Each selector and content that has ever existed.
        self.damaged_selectors = set()
        self.copy_options = []  # Only a scrub finds damage in the backup.
        self.undeleted_files = {}  # The bytes of each push that no `rm` or retention rule has selected.

    def write_source(self):
        path = self.cluster.directory / self.random.choice(NAMES)
        path.write_bytes(self.random.randbytes(self.random.randint(1, 300_000)))
        return path

    def list_stream(self, stream):
        return [selector for selector in self.contents if selector.startswith(f"{NODE}/{stream}/")]

    def push_file(self, stream=None):
        path, stream = self.write_source(), stream or self.random.choice(STREAMS)
        transfer = self.cluster.run_json(NODE, "push", path, "--stream", stream, "--wait")
        selector = f"{NODE}/{stream}/{transfer['sequence']}"
        self.contents[selector] = self.undeleted_files[selector] = path.read_bytes()

    def put_shard(self):
        path = self.write_source()
        self.cluster.run_command("archive-1", "put", path, f"set/{path.name}")
        self.contents[f"shards/set/{path.name}"] = path.read_bytes()

    def prune_stream(self):
        stream = self.random.choice(STREAMS)
        self.push_file(stream)
        for file in self.cluster.run_json("archive-1", "prune", f"{NODE}/{stream}", "--keep", 1)["files"]:
            selector = f"{NODE}/{stream}/{file['sequence']}"
            assert selector in self.list_stream(stream)[:-1]
            del self.undeleted_files[selector]
        for selector in self.list_stream(stream)[:-1]:
            del self.contents[selector]

    def remove_shard(self):
        if selectors := [selector for selector in self.contents if selector.startswith("shards/")]:
            selector = self.random.choice(selectors)
            self.cluster.run_command("archive-1", "rm", selector)
            del self.contents[selector]

    def run_operations(self, count):
        for _ in range(count):
            self.random.choice(
                [self.push_file, self.put_shard, self.put_shard, self.prune_stream, self.remove_shard]
            )()
            self.versions |= self.contents.items()

    def damage_file(self, stores, faults):
        """Call it when both sides are complete, so that one of them keeps an intact copy."""
        selectors = [
            selector
            for selector in self.contents
            if selector.startswith(NODE) and selector not in self.damaged_selectors
        ]
        if not selectors:
            return
        selector = self.random.choice(selectors)
        self.damaged_selectors.add(selector)
        stream, sequence = selector.rsplit("/", 1)
        store = self.random.choice(stores)
        if store == self.backup:
            self.copy_options = ["--scrub"]
        (path,) = (store / "objects" / stream / sequence.zfill(8)).iterdir()
        self.random.choice(faults)(path)

    def record_vanished_files(self):
        for file in self.cluster.run_json("archive-1", "prune", "--vanished")["files"]:
            self.contents.pop(f"{NODE}/{file['stream']}/{file['sequence']}", None)

    def list_destroyed_files(self):
        stored_contents = {*read_files(self.cluster.store).values(), *read_files(self.backup).values()}
        return [
            selector for selector, content in self.undeleted_files.items() if content not in stored_contents
        ]

    def start_copy(self):
        options = ("--cluster", self.cluster.cluster_file, *self.copy_options)
        return start_obt("archive", "copy", self.backup, *options, stdout=subprocess.DEVNULL)


def read_restored_contents(history, directory):
    """Restores the backup into a new fleet, and fetches everything that it lists."""
    directory.mkdir()
    fleet = ArchiveCluster(directory, None)
    fleet.configure_nodes({NODE: 2, "gs-01": 11, "archive-1": 21})
    remove_path(fleet.store)
    fleet.run_tool("archive", "copy", fleet.store, "--from", history.backup)
    fleet.format_store()
    try:
        fleet.start_nodes("archive-1")
        selectors = [
            f"{NODE}/{file['stream']}/{file['sequence']}"
            for file in fleet.run_json("archive-1", "ls")["files"]
        ]
        selectors += [
            f"shards/{shard['object']}" for shard in fleet.run_json("archive-1", "ls", "shards/")["shards"]
        ]
        for index, selector in enumerate(selectors):
            fleet.run_command("archive-1", "get", selector, directory / f"fetched-{index}")
        return {
            selector: (directory / f"fetched-{index}").read_bytes()
            for index, selector in enumerate(selectors)
        }
    finally:
        fleet.kill_nodes(*fleet.processes)


@pytest.mark.parametrize("seed", range(3))
def test_each_successful_backup_restores(tmp_path, seed):
    cluster = ArchiveCluster(tmp_path, None)
    cluster.configure_nodes({NODE: 2, "gs-01": 11, "archive-1": 21})
    history = History(cluster, seed)
    try:
        cluster.start_nodes(*cluster.nodes)
        for round_index in range(ROUND_COUNT):
            history.run_operations(4)
            interrupted_copy = history.start_copy()
            time.sleep(history.random.uniform(0, 0.1))
            interrupted_copy.kill()
            interrupted_copy.wait()

            lasting_selectors = set(history.contents)
            current_versions = set(history.contents.items())
            streams = [stream for stream in STREAMS if history.list_stream(stream)]
            copy = history.start_copy()
            for _ in range(3):
                history.run_operations(1)
                lasting_selectors &= history.contents.keys()
                current_versions |= history.contents.items()
            assert copy.wait() == 0
            history.copy_options = []
            restored = read_restored_contents(history, tmp_path / f"restore-{round_index}")
            assert lasting_selectors <= restored.keys()
            for selector, content in restored.items():
                # `prune` skips a file that the source has lost, so the backup keeps it.
                is_damaged = selector in history.damaged_selectors
                assert (selector, content) in (history.versions if is_damaged else current_versions), selector
            for stream in streams:
                assert any(selector.startswith(f"{NODE}/{stream}/") for selector in restored)
            assert history.start_copy().wait() == 0
            assert history.list_destroyed_files() == []
            if round_index % 3 == 2:  # The incremental copies have left nothing for a scrub to do.
                result = copy_archive(cluster, history.backup, "--scrub")
                assert result["removed_count"] == 0
            history.damage_file([cluster.store, history.backup], [flip_bit, remove_path])
            if round_index % 2:
                history.damage_file([cluster.store], [remove_path])
                history.record_vanished_files()
    finally:
        cluster.kill_nodes(*cluster.processes)
