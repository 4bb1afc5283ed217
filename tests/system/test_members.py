"""`obt get --member` and `obt ls --members`."""

import io
import os
import tarfile
import textwrap
from pathlib import Path

import pytest
from command_support import get_token_header, open_connection, push_path, send_request, write_random_file
from s3_support import FaultyProxy, format_archive_settings

LONG_NAME = "nested/" + "n" * 150


def write_checkpoint(directory):
    sizes = {"config.json": 100, "empty": 0, LONG_NAME: 1000, "nested-file": 513, "run.sh": 10}
    sizes |= {f"model-{index}.bin": 100_000 + index for index in range(40)}
    for name, size_bytes in sizes.items():
        write_random_file(directory / name, size_bytes)
    (directory / "run.sh").chmod(0o755)
    return sizes


def read_member(cluster, name, selector="sat-01/checkpoints/latest", **options):
    return cluster.run_command("archive-1", "get", selector, "-", "--member", name, text=False, **options)


def test_member_is_fetched_and_damage_affects_only_its_own_member(cluster, tmp_path):
    source = tmp_path / "step-1"
    sizes = write_checkpoint(source)
    stored_path = Path(push_path(cluster, source, "--wait")["path"])
    members = cluster.run_json("archive-1", "ls", "sat-01/checkpoints/1", "--members")["members"]
    assert {member["name"]: member["size_bytes"] for member in members if not member["is_directory"]} == sizes
    for name in ("config.json", "empty", LONG_NAME, "nested-file", "model-0.bin", "./run.sh"):
        result = cluster.run_json(
            "archive-1", "get", "sat-01/checkpoints/1", f"{tmp_path}/copy/", "--member", name
        )
        assert Path(result["destination"]).read_bytes() == (source / name).read_bytes()
    assert os.access(tmp_path / "copy/run.sh", os.X_OK) and not os.access(tmp_path / "copy/empty", os.X_OK)
    assert b"has no member '../x'" in read_member(cluster, "../x", expected_status=1).stderr
    assert b"is a directory" in read_member(cluster, "nested", expected_status=2).stderr

    write_random_file(stored_path / "model-7.bin", sizes["model-7.bin"])
    arguments = ("get", "sat-01/checkpoints/1", tmp_path / "copy", "--member", "model-7.bin")
    assert "is corrupt" in cluster.run_command("archive-1", *arguments, expected_status=1).stderr
    assert len(list((tmp_path / "copy").iterdir())) == 6
    assert read_member(cluster, "model-8.bin").stdout == (source / "model-8.bin").read_bytes()
    push_path(cluster, source / "empty", "--wait")
    assert b"is no directory" in read_member(cluster, "empty", expected_status=1).stderr


def test_member_reads_at_most_a_tenth_more_than_its_size_from_s3(start_cluster, minio, tmp_path):
    read_sizes = []

    def record_read(request, body):
        if request.command == "GET" and "/objects/sat-01/" in request.path:
            response = request.forward_request(body)
            read_sizes.append(len(response[2]))
            return response
        return None

    with FaultyProxy(minio.port, [None]) as proxy:
        cluster = start_cluster(settings=format_archive_settings(proxy.server_port))
        sizes = write_checkpoint(tmp_path / "step-1")
        push_path(cluster, tmp_path / "step-1", "--wait")
        proxy.intercept_request = record_read
        for name in ("model-0.bin", "model-23.bin", "model-9.bin"):
            read_sizes.clear()
            assert read_member(cluster, name).stdout == (tmp_path / "step-1" / name).read_bytes()
            assert sizes[name] < sum(read_sizes) <= 1.1 * sizes[name]


@pytest.mark.parametrize("padding_bytes", [0, 2 << 20], ids=["with_checksums", "without_checksums"])
def test_member_of_an_unsorted_archive_of_many_files(cluster, padding_bytes):
    contents = {f"{index * 7 % 500}-{'n' * (index % 2 * 120)}": os.urandom(index) for index in range(500)}
    archive = io.BytesIO()
    with tarfile.open(fileobj=archive, mode="w", format=tarfile.PAX_FORMAT) as tar:
        for name, content in contents.items():
            header = tarfile.TarInfo(name)
            header.size = len(content)
            tar.addfile(header, io.BytesIO(content))
    body = archive.getvalue() + bytes(padding_bytes)
    target = "/v1/pushes?stream=checkpoints&name=step&directory=true"
    send_request(
        open_connection(cluster, "sat-01"), "POST", target, body, get_token_header(cluster, "sat-01")
    )
    [push] = cluster.run_json("sat-01", "status")["transfers"]
    stored_path = Path(cluster.run_json("archive-1", "wait", push["id"])["path"])
    for name in list(contents)[::83]:
        result = read_member(cluster, name)
        assert (result.stdout, b"all of its" in result.stderr) == (contents[name], padding_bytes > 0)
    write_random_file(stored_path / name, len(contents[name]))
    assert b"is corrupt" in read_member(cluster, name, expected_status=1).stderr


@pytest.mark.parametrize("padding_bytes", [0, 2 << 20], ids=["with_checksums", "without_checksums"])
def test_listing_fails_if_any_header_is_zeroed(start_cluster, minio, padding_bytes):
    archive, header_offsets, zeroed_offset = io.BytesIO(), [], None
    with tarfile.open(fileobj=archive, mode="w", format=tarfile.GNU_FORMAT) as tar:
        for name in ("a", "b/", "b/c", "d" * 512 + "/", "e", "f/"):
            header = tarfile.TarInfo("/".join(textwrap.wrap(name, 170)))
            header.type, header.size = (tarfile.DIRTYPE, 0) if name.endswith("/") else (tarfile.REGTYPE, 700)
            header_offsets.append(archive.tell())
            tar.addfile(header, io.BytesIO(os.urandom(header.size)))

    def zero_header(request, body):
        if zeroed_offset is None or request.command != "GET" or "/objects/sat-01/" not in request.path:
            return None
        status, headers, content = request.forward_request(body)
        offset = zeroed_offset - int(request.headers.get("Range", "bytes=0-")[6:].split("-")[0])
        begin, end = (min(max(value, 0), len(content)) for value in (offset, offset + 512))
        return status, headers, content[:begin] + bytes(end - begin) + content[end:]

    with FaultyProxy(minio.port, [None]) as proxy:
        cluster = start_cluster(settings=format_archive_settings(proxy.server_port))
        target, body = (
            "/v1/pushes?stream=checkpoints&name=step&directory=true",
            archive.getvalue() + bytes(padding_bytes),
        )
        send_request(
            open_connection(cluster, "sat-01"), "POST", target, body, get_token_header(cluster, "sat-01")
        )
        [push] = cluster.run_json("sat-01", "status")["transfers"]
        cluster.run_json("archive-1", "wait", push["id"])
        proxy.intercept_request = zero_header
        assert len(cluster.run_command("archive-1", "ls", push["id"], "--members").stdout.splitlines()) == 4
        # Without checksums, a zeroed last block cannot be told from the trailer.
        for zeroed_offset in header_offsets[: -1 if padding_bytes else None]:  # noqa: B007
            result = cluster.run_command("archive-1", "ls", push["id"], "--members", expected_status=1)
            assert "is corrupt" in result.stderr


def test_member_of_a_step_is_found_in_its_rank(cluster, tmp_path):
    for rank in range(2):
        for name in (f"weights-{rank}", "state"):
            write_random_file(tmp_path / f"rank-{rank}" / name, 100)
        group = ("--group", "job", "--step", 1, "--run-id", "a", "--rank", rank, "--rank-count", 2)
        push_path(cluster, tmp_path / f"rank-{rank}", *group, "--wait")
    assert (
        read_member(cluster, "weights-1", "groups/job/latest").stdout
        == (tmp_path / "rank-1/weights-1").read_bytes()
    )
    assert read_member(cluster, "state", "groups/job/1/0").stdout == (tmp_path / "rank-0/state").read_bytes()
    assert b"2 ranks" in read_member(cluster, "state", "groups/job/latest", expected_status=1).stderr


def test_push_of_standard_input_advances_its_offset(cluster, tmp_path):
    with write_random_file(tmp_path / "input", 3_000_000).open("rb", buffering=0) as file:
        file.seek(1000)
        assert push_path(cluster, "-", stdin=file)["size_bytes"] == 2_999_000
        assert file.tell() == 3_000_000
