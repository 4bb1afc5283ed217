"""The fsspec file system obt://, with the frameworks that read through it."""

import subprocess
import sys
import textwrap

from job_support import FRAMEWORK_PYTHON, JOBS, requires_frameworks
from lab_support import find_free_port

pytestmark = requires_frameworks

PRELUDE = """
import os, pathlib, pickle, random, unittest, fsspec, obt, obt.filesystem

satellite = obt.Client("sat-01")
assert_raises = unittest.TestCase().assertRaises

def push_files(name, contents, **options):
    for member, content in contents.items():
        pathlib.Path(name, member).parent.mkdir(parents=True, exist_ok=True)
        pathlib.Path(name, member).write_bytes(content)
    satellite.run_command("push", name, stream="run", wait=True, **options)
"""


def run_on_ground(fleet, source):
    fleet.start_program(FRAMEWORK_PYTHON, "-c", PRELUDE + textwrap.dedent(source), node="archive-1").wait()


def test_paths_list_and_read_like_a_directory_tree(fleet):
    source = """
        content = os.urandom(20_000_000)
        push_files("step-1", {"a/b c%": b"one\\ntwo\\n", "empty": b"", "large": content})
        satellite.push("step-1/a/b c%", "logs", wait=True)
        obt.Client().run_command("put", "step-1/a/b c%", "corpus/part/0")
        files = fsspec.filesystem("obt")
        step = "sat-01/run/00000001/step-1"
        members = [f"{step}/{name}" for name in ("a/b c%", "empty", "large")]
        assert files.find("") == ["sat-01/logs/00000001/b c%", *members, "shards/corpus/part/0"]
        for path in (members[0], "sat-01/run/latest/a/b c%", "sat-01/logs/latest", "shards/corpus/part/0"):
            with fsspec.open(f"obt://{path}", "rt") as file:
                assert list(file) == ["one\\n", "two\\n"]
        assert files.cat(f"{step}/empty") == b"" and files.size(f"{step}/large") == len(content)
        assert pickle.loads(pickle.dumps(files)).cat_file(f"{step}/large", -10) == content[-10:]
        generator = random.Random(1)
        with files.open(f"{step}/large") as file:
            assert file.read() == content
            for _ in range(300):
                distance = generator.randrange(-1, 2) * int(10 ** generator.uniform(0, 7.3))
                offset = max(0, file.tell() + distance)
                offset = generator.choice([offset, offset, offset % len(content)])
                size_bytes = int(10 ** generator.uniform(0, 6.5))
                file.seek(offset)
                assert file.read(size_bytes) == content[offset : offset + size_bytes]
        for path in ("x", "sat-01/x", "sat-01/run/2", "sat-01/run/x", f"{step}/x", "groups/x/1", "shards/x"):
            assert_raises(FileNotFoundError, files.info, path)
        assert_raises(IsADirectoryError, files.open, step)
        assert_raises(OSError, files.open, f"{step}/new", "wb")
        assert_raises(OSError, files.rm, step)
    """
    run_on_ground(fleet, source)


def test_reads_of_a_damaged_file_fail_in_any_order(fleet):
    source = """
        content = os.urandom(10_000_000)
        push_files("step-1", {"large": content, "small": b"small"})
        directory = pathlib.Path(obt.Client().run_command("ls", "sat-01/run/1")["files"][0]["path"])
        file_path = obt.Client().wait(satellite.push("step-1/large", "file")["id"])["path"]
        files = fsspec.filesystem("obt")

        def read_blocks(url, offsets, size_bytes):
            with files.open(url) as file:
                return b"".join(file.read(size_bytes) for offset in offsets if file.seek(offset) == offset)

        for url, path in ("sat-01/run/1/large", directory / "large"), ("sat-01/file/1", file_path):
            patterns = [([0], len(content))]
            for size_bytes in 70_001, 1_500_001:
                offsets = range(0, len(content), size_bytes)
                shuffled_offsets = random.Random(1).sample(offsets, len(offsets))
                patterns += [(offsets, size_bytes), (shuffled_offsets, size_bytes)]
            for offsets, size_bytes in patterns:
                expected = b"".join(content[offset : offset + size_bytes] for offset in offsets)
                assert read_blocks(url, offsets, size_bytes) == expected
            damaged_content = bytearray(content)
            damaged_content[5_000_000] ^= 1
            pathlib.Path(path).write_bytes(damaged_content)
            for offsets, size_bytes in patterns:
                with unittest.TestCase().assertRaisesRegex(obt.ObtError, "is corrupt"):
                    read_blocks(url, offsets, size_bytes)
        assert files.cat("sat-01/run/1/small") == b"small"
        (directory / "small").write_bytes(b"smell")
        assert_raises(obt.ObtError, files.cat, "sat-01/run/1/small")
    """
    run_on_ground(fleet, source)


def test_no_read_returns_a_damaged_byte(fleet):
    source = """
        import io, json, tarfile, obt.connection, obt.remote_file

        obt.remote_file._MAXIMUM_RETAINED_BYTES = 1_000_000  # The files count as large.
        generator, files = random.Random(1), fsspec.filesystem("obt")

        def publish_content(kind, stream, content):
            if kind == "member":
                push_files(stream, {"a": b"a", "weights": content})
                return f"sat-01/run/{files.ls('sat-01/run', detail=False)[-1][-8:]}/weights"
            pathlib.Path("weights").write_bytes(content)
            if kind == "file":
                satellite.push("weights", stream, wait=True)
            else:  # Its padding leaves the archive without checksums of its members.
                archive = io.BytesIO()
                with tarfile.open(fileobj=archive, mode="w") as tar:
                    tar.add("weights")
                connection = obt.connection.Connection(obt.connection.load_endpoint(satellite))
                query = {"stream": stream, "name": "step", "directory": "true"}
                body = archive.getvalue() + bytes(2 << 20)
                response = connection.open_response("POST", "/v1/pushes", query, body)
                obt.Client().wait(json.load(response)["id"])
            return f"sat-01/{stream}/1/weights"

        for kind in "member", "file", "foreign":
            for size_bytes in 300_000, 10_000_000:
                for is_read_before in False, True:
                    content = os.urandom(size_bytes)
                    url = publish_content(kind, f"{kind}-{size_bytes}-{is_read_before}", content)
                    if is_read_before:
                        assert files.cat_file(url, 0, 1) == content[:1]
                    push = obt.Client().run_command("ls", url.rpartition("/")[0])["files"][0]
                    offset = generator.randrange(size_bytes)
                    with open(push["path"] + "/weights" * push["is_directory"], "r+b") as file:
                        file.seek(offset)
                        file.write(bytes([content[offset] ^ 1]))
                    for distance in 0, 1000, 2_000_000, size_bytes:
                        with unittest.TestCase().assertRaisesRegex(obt.ObtError, "is corrupt"):
                            files.cat_file(url, max(offset - distance, 0), offset + distance + 1)
                    pathlib.Path("copy").write_bytes(b"earlier copy")
                    assert_raises(obt.ObtError, files.get, url, "copy")
                    assert pathlib.Path("copy").read_bytes() == b"earlier copy"
        assert not list(pathlib.Path().glob(".obt-get-*"))
    """
    run_on_ground(fleet, source)


def test_large_file_is_read_in_any_order_and_a_shard_in_one_request(fleet):
    source = """
        import obt.remote_content, obt.remote_file

        obt.remote_file._MAXIMUM_RETAINED_BYTES = 1_000_000
        content = os.urandom(10_000_000).hex().encode()
        push_files("step-1", {"a": b"a", "large": content})
        obt.Client().run_command("put", "step-1/large", "large")
        content_class = obt.remote_content.RemoteContent
        request_range, requests = content_class._request_range, []
        content_class._request_range = lambda *values: requests.append(1) or request_range(*values)
        files, generator = fsspec.filesystem("obt"), random.Random(1)
        for url in "sat-01/run/1/large", "shards/large":
            requests.clear()
            files.get(url, "copy")
            assert pathlib.Path("copy").read_bytes() == content and len(requests) == 1
            obt.range_checksums._block_crcs.clear()
            assert files.cat(url) == content and len(requests) == 2
            obt.range_checksums._block_crcs.clear()
            with files.open(url) as file:
                for _ in range(100):
                    offset = generator.randrange(len(content))
                    size_bytes = int(10 ** generator.uniform(0, 7.2))
                    file.seek(offset)
                    assert file.read(size_bytes) == content[offset : offset + size_bytes]
        assert len(requests) == 3
    """
    run_on_ground(fleet, source)


def test_abstract_tests_of_fsspec(fleet, tmp_path):
    """Only this Python has pytest, and only the frameworks' has fsspec."""
    command = [FRAMEWORK_PYTHON, "-c", "import fsspec; print(fsspec.__path__[0])"]
    (fleet.get_job_directory("archive-1") / "fsspec").symlink_to(
        subprocess.check_output(command, text=True).strip()
    )
    options = ("-q", "--noconftest", "-p", "no:cacheprovider", "--basetemp", tmp_path / "suite")
    fleet.start_program(
        sys.executable, "-m", "pytest", *options, JOBS / "fsspec_suite.py", node="archive-1"
    ).wait()


def test_every_spelling_of_a_path_matches_patterns_and_downloads(fleet):
    source = """
        push_files("step-1", {"a.pt": b"a", "state": b"", "sub/b.pt": b"b"}, group="tree", step=1)
        satellite.push("step-1/a.pt", "single", group="file", step=1, wait=True)
        files = fsspec.filesystem("obt")
        for root in "sat-01/run/latest", "groups/tree/latest", "groups/tree/1/0", "groups/tree/1/step-1":
            assert files.glob(f"{root}/*.pt") == [f"{root}/a.pt"]
            assert f"{root}/state" in files.glob(f"{root}/st*")
            assert sorted(files.cat(f"{root}/**/*.pt").values()) == [b"a", b"b"]
        assert files.glob("sat-01/run/latest/*") == ["sat-01/run/latest/step-1"]
        roots = "sat-01/single/latest", "groups/file/latest/0", "groups/file/1", "sat-01/single"
        for index, root in enumerate(roots):
            files.get(f"{root}/", f"copy-{index}", recursive=True)
            assert [path.read_bytes() for path in pathlib.Path(f"copy-{index}").rglob("a.pt")] == [b"a"]
            assert len(files.glob(f"{root}/**/*.pt")) == 1
        for is_recursive in False, True:
            files.get("sat-01/single/latest", f"file-{is_recursive}", recursive=is_recursive)
            assert pathlib.Path(f"file-{is_recursive}").read_bytes() == b"a"
        for name in "corpus/part", "corpus/part/0":
            obt.Client().run_command("put", "step-1/a.pt", name)
        assert_raises(obt.ObtError, files.get, "shards/corpus", "corpus", recursive=True)
    """
    run_on_ground(fleet, source)


def test_only_absence_makes_a_path_not_exist(fleet):
    source = """
        import shutil

        push_files("step-1", {"a": b"a"}, group="job", step=1)
        satellite.push("step-1", "other", group="half", step=1, run_id="a", rank=0, rank_count=2, wait=True)

        def list_calls():
            files = fsspec.filesystem("obt")
            return files.exists, files.lexists, files.isfile, files.isdir, files.glob, files.find

        steps = [f"groups/{step}" for step in ("x/latest", "job/x", "half/latest", "half/1")]
        for path in "x/run/latest", "sat-01/x/latest", "sat-01/run/2", *steps:
            assert not any(call(path) for call in list_calls()), path
        shutil.rmtree(obt.Client().run_command("ls", "sat-01/run/1")["files"][0]["path"])
        for path in "sat-01/run/latest", "groups/job/latest", "groups/job/latest/a":
            for call in list_calls():
                assert_raises(obt.ObtError, call, path)
    """
    run_on_ground(fleet, source)


def test_latest_never_mixes_two_checkpoints(fleet):
    source = """
        def push_step(step):
            push_files(f"step-{step}", dict.fromkeys("ab", bytes([step]) * 1_000_000))

        push_step(1)
        files = fsspec.filesystem("obt")
        first_file, second_file = (files.open("obt://sat-01/run/latest/a") for _ in range(2))
        assert first_file.read(1) == b"\\1"
        push_step(2)
        assert set(first_file.read()) == set(files.cat("sat-01/run/latest/b")) == {1}
        assert set(pickle.loads(pickle.dumps(files)).cat("sat-01/run/latest/b")) == {1}
        assert files.ukey("sat-01/run/latest/b") != fsspec.filesystem("obt").ukey("sat-01/run/latest/b")
        assert files.resolve_url("sat-01/run/latest/b") == "obt://sat-01/run/00000001/b"
        assert set(fsspec.filesystem("obt").cat("sat-01/run/latest/b")) == {2}
        files.invalidate_cache()
        assert set(files.cat("sat-01/run/latest/b")) == {2}
        obt.Client().run_command("rm", "sat-01/run/1")
        assert_raises(FileNotFoundError, second_file.read)
    """
    run_on_ground(fleet, source)


def test_only_an_absent_path_does_not_exist(fleet):
    source = """
        import shutil

        push_files("step-1", {"a": b"1"}, group="run", step=1)
        files = fsspec.filesystem("obt")
        assert files.isfile("sat-01/run/1/a") and not files.isfile("sat-01/run/1")
        assert not any(map(files.exists, ("sat-01/x/latest", "groups/x/latest", "shards/x", "x/y/latest")))
        [file] = files._list_files(node="sat-01", stream="run")
        shutil.rmtree(file["path"])
        for method in (files.exists, files.isfile, files.isdir, files.glob):
            for path in ("sat-01/run/latest/a", "groups/run/latest/a"):
                assert_raises(obt.ObtError, method, path)
        os.environ["OBT_TOKEN"] = "0" * 64
        assert_raises(obt.ObtError, fsspec.filesystem("obt").exists, "shards/x")
    """
    run_on_ground(fleet, source)


def test_frameworks_load_a_push_and_a_step_in_place(fleet):
    source = """
        import safetensors.torch, torch, torch.distributed.checkpoint as dcp

        def assert_equal(result):
            assert all(result[name].equal(tensor) for name, tensor in tensors.items())

        tensors = {str(index): torch.randn(10 ** (index % 7)) for index in range(20)}
        dcp.save(tensors, storage_writer=dcp.FileSystemWriter("step", thread_count=2))
        torch.save(tensors, "step/model.pt")
        safetensors.torch.save_file(tensors, "step/model.safetensors")
        satellite.push("step", "whole", wait=True)
        for rank, names in enumerate([(".metadata", "__0_0.distcp"), ("__0_1.distcp",)]):
            contents = {name: pathlib.Path("step", name).read_bytes() for name in names}
            contents |= {"state": bytes([rank]), f"loader/{rank}": b""}
            push_files(f"rank-{rank}", contents, group="job", step=5, run_id="a", rank=rank, rank_count=2)

        with fsspec.open("obt://sat-01/whole/latest/model.pt") as file:
            assert_equal(torch.load(file))
        with fsspec.open("obt://sat-01/whole/latest/model.safetensors") as file:
            assert_equal(safetensors.torch.load(file.read()))
        for url in ("obt://sat-01/whole/latest", "obt://groups/job/latest"):
            result = {name: torch.zeros_like(tensor) for name, tensor in tensors.items()}
            dcp.load(result, checkpoint_id=url)
            assert_equal(result)
        files = fsspec.filesystem("obt")
        expected_paths = [f"groups/job/5@a/{rank}/rank-{rank}/state" for rank in (0, 1)]
        assert files.glob("groups/*/*/*/*/state") == expected_paths
        assert files.find("groups/job/5/loader") == [f"groups/job/5/loader/{rank}" for rank in (0, 1)]
        assert files.cat("groups/job/latest/1/state") == b"\\1"
        assert_raises(obt.ObtError, files.open, "groups/job/latest/state")
    """
    run_on_ground(fleet, source)


def test_ranks_that_resolve_latest_differently_fail_to_load(fleet):
    source = """
        import torch, torch.distributed.checkpoint as dcp
        from torch.distributed.checkpoint._fsspec_filesystem import FsspecReader

        torch.distributed.init_process_group("gloo")
        url = "obt://sat-01/run/latest"
        for step in range(2):
            if step == torch.distributed.get_rank():
                dcp.save({"step": torch.tensor(step)}, checkpoint_id=f"step-{step}", no_dist=True)
                satellite.push(f"step-{step}", "run", wait=True)
                reader = FsspecReader(url)
                reader.read_metadata()
            torch.distributed.barrier()
        state = {"step": torch.tensor(-1)}
        with assert_raises(dcp.CheckpointException) as context:
            dcp.load(state, storage_reader=reader)
        assert "load it again" in str(context.exception)
        dcp.load(state, checkpoint_id=url)
        assert state["step"] == 1
        torch.distributed.destroy_process_group()
    """
    command = (FRAMEWORK_PYTHON, "-c", PRELUDE + textwrap.dedent(source))
    variables = {"MASTER_PORT": find_free_port(), "WORLD_SIZE": 2}
    for job in [fleet.start_program(*command, node="archive-1", RANK=rank, **variables) for rank in range(2)]:
        job.wait()
