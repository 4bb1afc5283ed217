"""Checkpoints through a running cluster: compression, deltas, and the loss of their bases."""

import glob
import json
import random
import struct
import zipfile
from pathlib import Path

import pytest
from archive_cluster import archive_cluster, copy_path, remove_path  # noqa: F401
from command_support import FUTURE_CONTACT, hash_file, push_path, read_tree
from lab_support import REPOSITORY, run_obt, run_scenario, wait_until, write_scenario, write_table
from s3_support import FaultyHandler, FaultyProxy

FIXTURES = REPOSITORY / "tests/format/content/fixtures"
STANDALONE_RATIO = pytest.approx(16 / 11, rel=0.02)
DELTA_RATIO = pytest.approx(16 / 4, rel=0.03)


def draw_bits(seed, count, mask):
    return int.from_bytes(random.Random(seed).randbytes(2 * count)) & int.from_bytes(
        struct.pack("<H", mask) * count
    )


def write_checkpoint(directory, step, weight_count=1_000_000):
    """Writes bf16 weights with 11 random bits, of which the lowest 3 depend on the step."""
    tensor = {"dtype": "BF16", "shape": [weight_count // 1000, 1000], "data_offsets": [0, 2 * weight_count]}
    header = json.dumps({"weight": tensor}).encode()
    weights = int.from_bytes(b"\x00\x3c" * weight_count)
    weights |= draw_bits(0, weight_count, 0x83F8) | draw_bits(step, weight_count, 7)
    path = directory / f"step-{step}.safetensors"
    path.write_bytes(struct.pack("<Q", len(header)) + header + weights.to_bytes(2 * weight_count))
    return path


def assert_archive_has(cluster, transfer, path):
    cluster.run_command("archive-1", "wait", transfer["id"], "--timeout", 60)
    download = path.with_suffix(".download")
    cluster.run_command("archive-1", "get", transfer["id"], download)
    assert hash_file(download) == hash_file(path)


@pytest.fixture
def fleet(archive_cluster):  # noqa: F811
    return archive_cluster


def list_retained_sequences(fleet):
    return sorted(int(base.name[:8]) for base in fleet.store.glob("bases/sat-01/checkpoints/*"))


def submit_pending_delta(fleet, directory):
    """Publishes step 1, stops the ground nodes, and submits step 2."""
    push_path(fleet, write_checkpoint(directory, 1), "--wait")
    wait_until(lambda: list(fleet.get_data_directory("sat-01").glob("bases/pushes/*.index")))
    fleet.kill_nodes(*(fleet.nodes.keys() - {"sat-01"}))
    path = write_checkpoint(directory, 2)
    transfer = push_path(fleet, path)
    assert transfer["base_sequence"] == 1
    return transfer, path


def move_to_ground(fleet, transfer):
    fleet.start_nodes("gs-01")
    wait_until(
        lambda: (
            fleet.get_status(transfer, "sat-01")["reason_code"]
            in ("in_ground_custody", "archive_unreachable")
        )
    )


def move_to_ground_and_wipe_node(fleet, transfer):
    move_to_ground(fleet, transfer)
    fleet.wipe_node("sat-01")
    fleet.start_nodes("sat-01", "archive-1")
    wait_until(lambda: fleet.get_status(transfer))


def test_series_travels_as_deltas_and_old_bases_are_released(fleet, tmp_path):
    copy_directory = fleet.get_data_directory("sat-01") / "bases" / "pushes"
    for step in range(1, 5):
        path = write_checkpoint(tmp_path, step, 7_000_000)
        if step % 2:
            transfer = push_path(fleet, path, "--wait")
        else:
            transfer = push_path(fleet, "-", "--wait", input=path.read_bytes(), text=False)
        assert transfer["compression_ratio"] == (STANDALONE_RATIO if step == 1 else DELTA_RATIO)
        assert transfer.get("base_sequence", 0) == step - 1
        assert_archive_has(fleet, transfer, path)
        wait_until((copy_directory / f"{transfer['id']}.index").exists)
    wait_until(lambda: list_retained_sequences(fleet) == [4])
    wait_until(lambda: {copy.stem for copy in copy_directory.iterdir()} == {transfer["id"]})
    fleet.run_command("archive-1", "prune", "--stream", "checkpoints", "--older-than", "0s", "--keep", 0)
    wait_until(lambda: not list_retained_sequences(fleet) and not list(copy_directory.iterdir()))
    assert "base_sequence" not in push_path(fleet, write_checkpoint(tmp_path, 5, 7_000_000), "--wait")


def test_base_that_saves_little_is_dropped_at_both_ends(fleet, tmp_path):
    copy_directory = fleet.get_data_directory("sat-01") / "bases" / "pushes"
    for step in (1, 2, 3):
        path = write_checkpoint(tmp_path, step, 100_000)
        path.write_bytes(path.read_bytes() + random.Random(step).randbytes(5_000_000))
        transfer = push_path(fleet, path, "--wait")
        assert transfer.get("base_sequence") == (1 if step == 2 else None)
        assert_archive_has(fleet, transfer, path)
        if step == 1:
            wait_until((copy_directory / f"{transfer['id']}.index").exists)
        else:
            wait_until(lambda: not list_retained_sequences(fleet) and not list(copy_directory.iterdir()))
    push_path(fleet, write_checkpoint(tmp_path, 4), "--wait")
    wait_until(lambda: list(copy_directory.glob("*.index")))
    assert push_path(fleet, write_checkpoint(tmp_path, 5))["compression_ratio"] == DELTA_RATIO


def test_floats_in_an_unknown_container_after_an_incompressible_file_travel_as_deltas(cluster, tmp_path):
    source = tmp_path / "checkpoint"
    source.mkdir()
    (source / "code.tar.gz").write_bytes(random.Random(1).randbytes(7_500_000))
    for step in (1, 2):
        weights = write_checkpoint(tmp_path, step).read_bytes()[-2_000_000:]
        (source / "weights").write_bytes(b"header." * step + weights)
        transfer = push_path(cluster, source, "--wait")
        assert read_tree(transfer["path"]) == read_tree(source)
        wait_until((cluster.directory / f"data/sat-01/bases/pushes/{transfer['id']}.index").exists)
        assert (
            hash_file(cluster.directory / "data/sat-01/bases/pushes" / transfer["id"]) == transfer["sha256"]
        )
    assert transfer["base_sequence"] == 1
    assert transfer["payload_bytes"] < 700_000


def test_push_reports_tensors_that_their_format_has_compressed(cluster, tmp_path):
    for method, expects_notice in ((zipfile.ZIP_DEFLATED, True), (zipfile.ZIP_STORED, False)):
        with zipfile.ZipFile(tmp_path / "model.npz", "w", method) as archive:
            archive.write(write_checkpoint(tmp_path, 1, 100_000), "weight.npy")
        result = cluster.run_command("sat-01", "push", tmp_path / "model.npz", "--stream", "checkpoints")
        assert ("model.npz is already compressed" in result.stderr) == expects_notice


def test_delta_survives_removal_of_its_base_and_the_loss_of_the_nodes_disk(fleet, tmp_path):
    transfer, path = submit_pending_delta(fleet, tmp_path)
    fleet.start_nodes("archive-1")
    fleet.run_command("archive-1", "rm", "sat-01/checkpoints/1")
    fleet.kill_nodes("archive-1")
    move_to_ground_and_wipe_node(fleet, transfer)
    assert_archive_has(fleet, transfer, path)


def test_node_resends_a_corrupt_base(fleet, tmp_path):
    transfer, path = submit_pending_delta(fleet, tmp_path)
    if fleet.minio:  # MinIO reports damage to its own files as an outage.
        remove_path(fleet.store / "bases")
        remove_path(fleet.store / "objects")
    else:
        for copy in (*fleet.store.glob("bases/**/file"), *fleet.store.glob("objects/**/*.safetensors")):
            copy.write_bytes(copy.read_bytes()[:-4] + b"junk")
    fleet.start_nodes("gs-01", "archive-1")
    assert fleet.wait_for_file(transfer)["sequence"] == 2
    assert_archive_has(fleet, transfer, path)
    assert [stream.name for stream in (fleet.store / "objects" / "sat-01").iterdir()] == ["checkpoints"]
    assert {file["stream"] for file in fleet.run_json("archive-1", "ls")["files"]} == {"checkpoints"}

    wait_until(lambda: list_retained_sequences(fleet) == [2])
    vanished_count = 1 if fleet.minio else 0  # The removal of the resent base does not count.
    assert fleet.run_json("archive-1", "verify", expected_status=1)["absent_count"] == vanished_count
    assert fleet.run_json("archive-1", "prune", "--vanished")["file_count"] == vanished_count


def test_node_resends_a_base_that_a_restored_store_lacks(fleet, tmp_path):
    fleet.publish_file("first", stream="other")
    copy_path(fleet.store, tmp_path / "backup")
    transfer, path = submit_pending_delta(fleet, tmp_path)
    remove_path(fleet.store)
    copy_path(tmp_path / "backup", fleet.store)
    fleet.start_nodes("gs-01", "archive-1")
    fleet.accept_rollback()
    assert fleet.wait_for_file(transfer)["sequence"] == 2
    assert_archive_has(fleet, transfer, path)


def test_nodes_base_restores_the_newest_checkpoint_that_a_restored_store_lacks(fleet, tmp_path):
    push_path(fleet, write_checkpoint(tmp_path, 1), "--wait")
    fleet.kill_nodes("archive-1")
    copy_path(fleet.store, tmp_path / "backup")
    fleet.start_nodes("archive-1")
    path = write_checkpoint(tmp_path, 2)
    transfer = push_path(fleet, path, "--wait")
    fleet.kill_nodes("archive-1")
    remove_path(fleet.store)
    copy_path(tmp_path / "backup", fleet.store)
    fleet.start_nodes("archive-1")
    fleet.accept_rollback()
    wait_until((fleet.store / "objects/sat-01/checkpoints/00000002" / path.name).exists)
    for node in ("archive-1", "sat-01"):
        wait_until(lambda node=node: fleet.get_status(transfer, node).get("state") == "visible")
    for step in (3, 4):
        push_path(fleet, write_checkpoint(tmp_path, step), "--wait")
    assert_archive_has(fleet, transfer, path)
    wait_until(lambda: list_retained_sequences(fleet) == [4])


@pytest.mark.parametrize("archive_cluster", ["directory"], indirect=True)
def test_delta_without_any_base_fails_until_its_file_is_pushed_again(fleet, tmp_path):
    transfer, path = submit_pending_delta(fleet, tmp_path)
    remove_path(fleet.store / "bases")
    remove_path(fleet.store / "objects")
    move_to_ground_and_wipe_node(fleet, transfer)
    wait_until(lambda: fleet.get_status(transfer)["state"] == "failed")
    assert fleet.get_status(transfer)["reason_code"] == "base_lost"
    assert "base_missing" in fleet.list_problem_kinds()
    assert push_path(fleet, path, "--wait")["sequence"] == 3
    assert_archive_has(fleet, transfer, path)


@pytest.mark.parametrize("archive_cluster", ["directory"], indirect=True)
def test_visible_file_replaces_a_truncated_pin(fleet, tmp_path):
    transfer, path = submit_pending_delta(fleet, tmp_path)
    (pin,) = fleet.store.glob("bases/**/file")
    pin.write_bytes(pin.read_bytes()[:1000])
    move_to_ground_and_wipe_node(fleet, transfer)
    assert_archive_has(fleet, transfer, path)


class ArchivingHandler(FaultyHandler):
    """Answers reads of the keys that contain one of the server's archived_keys as Glacier does."""

    def do_GET(self):
        if any(key in self.path.partition("?")[0] for key in self.server.archived_keys):
            return self.send_error_document(403, "InvalidObjectState")
        return self.relay_request()

    def do_DELETE(self):
        if "uploadId" not in self.path:  # Aborting an upload leaves the object archived.
            self.server.archived_keys = [key for key in self.server.archived_keys if key not in self.path]
        self.relay_request()


@pytest.mark.parametrize("archive_cluster", ["s3"], indirect=True)
@pytest.mark.parametrize("archived_prefixes", [["bases"], ["bases", "objects"]])
def test_archived_base_does_not_block_its_stream(fleet, tmp_path, archived_prefixes):
    transfer, path = submit_pending_delta(fleet, tmp_path)
    with FaultyProxy(fleet.minio.port, [None]) as proxy:
        proxy.RequestHandlerClass = ArchivingHandler
        proxy.archived_keys = [f"/{prefix}/sat-01/checkpoints/00000001" for prefix in archived_prefixes]
        text = fleet.cluster_file.read_text()
        fleet.cluster_file.write_text(text.replace(f':{fleet.minio.port}"', f':{proxy.server_port}"'))
        fleet.start_nodes("gs-01", "archive-1")
        fleet.wait_for_file(transfer)
        assert_archive_has(fleet, transfer, path)
    streams = {status["stream"] for status in fleet.run_json("sat-01", "status")["transfers"]}
    assert any(stream.startswith(".obt-base-") for stream in streams) == ("objects" in archived_prefixes)


@pytest.mark.parametrize("archive_cluster", ["s3"], indirect=True)
def test_checkpoint_that_is_abandoned_during_its_restoration_leaves_no_object(fleet, tmp_path):
    transfer = push_path(fleet, write_checkpoint(tmp_path, 1), "--wait")
    fleet.kill_nodes("archive-1")
    remove_path(fleet.store / "objects")
    methods = []

    def abandon_at_first_write(request):
        if "/objects/sat-01/" in request.path:
            if request.command == "POST" and "POST" not in methods:
                fleet.run_command("archive-1", "abandon", transfer["id"])
            methods.append(request.command)
        return False

    with FaultyProxy(fleet.minio.port, [None], is_denied=abandon_at_first_write) as proxy:
        text = fleet.cluster_file.read_text()
        fleet.cluster_file.write_text(text.replace(f":{fleet.minio.port}", f":{proxy.server_port}"))
        fleet.start_nodes("archive-1")
        fleet.run_command("archive-1", "archive", "accept")
        wait_until(
            lambda: (
                "DELETE" in methods
                and not glob.glob(f"{fleet.store}/objects/**/*.safetensors", recursive=True)
            )
        )
        assert fleet.get_status(transfer)["state"] == "abandoned"
        fleet.kill_nodes("archive-1")


class CopyCountingHandler(FaultyHandler):
    """Counts the bytes of uploaded parts and of reads of the second base. May refuse UploadPartCopy."""

    def do_PUT(self):
        if "x-amz-copy-source" in self.headers and self.server.refuses_copies:
            return self.send_error_document(501, "NotImplemented")
        if "partNumber" in self.path:
            self.server.uploaded_sizes.append(int(self.headers["content-length"]))
        return self.relay_request()

    def do_GET(self):
        if "/bases/sat-01/checkpoints/00000002" in self.path and "range" in self.headers:
            first, last = self.headers["range"].removeprefix("bytes=").split("-")
            self.server.downloaded_sizes.append(int(last) + 1 - int(first))
        self.relay_request()


@pytest.mark.parametrize("archive_cluster", ["s3"], indirect=True)
@pytest.mark.parametrize("refuses_copies", [False, True])
def test_checkpoint_is_uploaded_once_and_its_base_is_cached(fleet, tmp_path, refuses_copies):
    fleet.kill_nodes("archive-1")
    with FaultyProxy(fleet.minio.port, [None]) as proxy:
        proxy.RequestHandlerClass = CopyCountingHandler
        proxy.refuses_copies = refuses_copies
        proxy.uploaded_sizes = []
        text = fleet.cluster_file.read_text()
        fleet.cluster_file.write_text(text.replace(f':{fleet.minio.port}"', f':{proxy.server_port}"'))
        fleet.start_nodes("archive-1")
        for step in (1, 2, 3):
            proxy.uploaded_sizes, proxy.downloaded_sizes = [], []
            path = write_checkpoint(tmp_path, step)
            transfer = push_path(fleet, path, "--wait")
            wait_until((fleet.get_data_directory("sat-01") / f"bases/pushes/{transfer['id']}.index").exists)
        assert transfer["base_sequence"] == 2
        assert sum(proxy.uploaded_sizes) == path.stat().st_size * (2 if refuses_copies else 1)
        assert sum(proxy.downloaded_sizes) < 100
        assert_archive_has(fleet, transfer, path)


def test_delta_on_a_decommissioned_station_is_recovered_after_its_base_was_removed(fleet, tmp_path):
    fleet.configure_nodes({"sat-01": 1, "gs-01": 11, "gs-02": 12, "archive-1": 21})
    plan = (tmp_path / "plan.csv").read_text()
    (tmp_path / "plan.csv").write_text(plan + plan.splitlines()[1].replace("gs-01", "gs-02"))
    fleet.start_nodes(*fleet.nodes)
    transfer, path = submit_pending_delta(fleet, tmp_path)
    move_to_ground(fleet, transfer)
    fleet.kill_nodes("gs-01")
    fleet.wipe_node("sat-01")
    fleet.start_nodes("sat-01", "gs-02", "archive-1")
    fleet.run_command("archive-1", "decommission", "gs-01")
    for step in (3, 4, 5):
        push_path(fleet, write_checkpoint(tmp_path, step), "--wait")
    fleet.run_command("archive-1", "rm", "sat-01/checkpoints/1")
    fleet.start_nodes("gs-01")
    wait_until(lambda: fleet.get_status(transfer).get("state") == "recovered")
    fleet.run_command("archive-1", "get", transfer["id"], tmp_path / "download")
    assert hash_file(tmp_path / "download") == hash_file(path)


def test_directories_of_pytorch_files_travel_as_deltas_both_ways(cluster):
    for step in (1, 2):
        source = FIXTURES / f"step-{step}"
        push = push_path(cluster, source, "--wait")
        wait_until(lambda: list(cluster.directory.glob("data/sat-01/bases/pushes/*.index")))
        cluster.run_command("archive-1", "put", source, "model")
        pull = cluster.run_json("sat-01", "pull", "model", "--stream", "models", "--wait")
        for transfer in (push, pull):
            assert transfer.get("base_sequence", 0) == step - 1
            assert transfer["compression_ratio"] > 1.4
            assert read_tree(transfer["path"]) == read_tree(source)
    data_directory = Path(pull["path"]).parents[3]
    wait_until(lambda: not list((data_directory / "bases" / "inbox" / "models").iterdir()))


@pytest.mark.parametrize("archive_cluster", ["directory"], indirect=True)
@pytest.mark.parametrize("change", ["delete", "overwrite"])
def test_pull_fetches_its_base_again_only_if_the_user_overwrites_it(fleet, change, tmp_path):
    # The files of FIXTURES repeat each other, so their recompressed payload is smaller than a delta.
    for step in (1, 2):
        (tmp_path / f"step-{step}/adapter").mkdir(parents=True)
        for directory, weight_count in ((".", 200_000), ("adapter", 100_000)):
            write_checkpoint(tmp_path / f"step-{step}" / directory, step, weight_count)
        fleet.run_command("archive-1", "put", tmp_path / f"step-{step}", f"model-{step}")
    base_directory = Path(fleet.run_json("sat-01", "pull", "model-1", "--stream", "models", "--wait")["path"])
    fleet.kill_nodes("gs-01")
    pull = fleet.run_json("sat-01", "pull", "model-2", "--stream", "models")
    files = [path for path in base_directory.rglob("*") if path.is_file()]
    assert {path.stat().st_nlink for path in files} == {2}
    if change == "delete":
        remove_path(base_directory)
    else:
        for path in files:
            path.write_bytes(bytes(path.stat().st_size))
    fleet.kill_nodes("sat-01")
    fleet.start_nodes("sat-01", "gs-01")
    pull = fleet.wait_for_file(pull)
    assert pull["base_sequence"] == 1
    assert read_tree(pull["path"]) == read_tree(tmp_path / "step-2")
    streams = {status["stream"] for status in fleet.run_json("sat-01", "status")["transfers"]}
    assert (streams == {"models"}) == (change == "delete")
    wait_until(lambda: not list(fleet.get_data_directory("sat-01").glob("bases/inbox/models/*")))


@pytest.mark.parametrize("archive_cluster", ["directory"], indirect=True)
def test_overwritten_base_takes_no_storage_beside_its_fetched_copy(fleet, tmp_path):
    fleet.kill_nodes("sat-01")
    text = fleet.cluster_file.read_text()
    fleet.cluster_file.write_text(
        text.replace('role = "orbital"', 'role = "orbital"\nstorage_bytes = "20MB"')
    )
    fleet.start_nodes("sat-01")
    for step, directory, weight_count in ((1, "1", 2_400_000), (2, "2", 2_400_000), (3, "2/vision", 800_000)):
        (tmp_path / directory).mkdir()
        write_checkpoint(tmp_path / directory, step, weight_count).rename(
            tmp_path / directory / "model.safetensors"
        )
    for step in "12":
        fleet.run_command("archive-1", "put", tmp_path / step, f"model-{step}")
    base_directory = Path(fleet.run_json("sat-01", "pull", "model-1", "--stream", "models", "--wait")["path"])
    fleet.kill_nodes("gs-01")
    pull = fleet.run_json("sat-01", "pull", "model-2", "--stream", "models")
    base_file = base_directory / "model.safetensors"
    base_file.write_bytes(bytes(base_file.stat().st_size))
    remove_path(base_directory)
    fleet.start_nodes("gs-01")
    pull = fleet.wait_for_file(pull)
    assert pull["base_sequence"] == 1
    assert read_tree(pull["path"]) == read_tree(tmp_path / "2")


def test_admission_counts_compressed_bytes(start_cluster, tmp_path):
    cluster = start_cluster(contacts=FUTURE_CONTACT, node_settings={"sat-01": "storage_bytes = 1900000"})
    path = write_checkpoint(tmp_path, 1)
    assert push_path(cluster, path)["state"] == "queued"
    assert push_path(cluster, path, expected_status=3)["reason_code"] == "storage_exhausted"


def test_deadline_counts_compressed_bytes(start_cluster, tmp_path):
    cluster = start_cluster(contacts=("sat-01,gs-01,3000,3100,0.1,0.1,0,10,1",))
    deadline = ("--deadline", "2h", "--if-infeasible", "refuse")
    assert (
        push_path(cluster, write_checkpoint(tmp_path, 1), *deadline, expected_status=3)["reason_code"]
        == "deadline_infeasible"
    )
    (tmp_path / "log").write_text("".join(f"step={step} loss=3.1\n" for step in range(200_000)))
    assert push_path(cluster, tmp_path / "log", *deadline)["deadline_status"] == "on_track"


@pytest.mark.parametrize("archive_cluster", ["directory"], indirect=True)
def test_setting_turns_compression_off(fleet, tmp_path):
    fleet.kill_nodes("sat-01")
    text = fleet.cluster_file.read_text()
    fleet.cluster_file.write_text(text.replace('"orbital"', '"orbital"\ncompression = "no"'))
    assert "true or false" in run_obt("keygen", "--cluster", fleet.cluster_file, expected_status=1).stderr
    fleet.cluster_file.write_text(text.replace('"orbital"', '"orbital"\ncompression = false'))
    fleet.start_nodes("sat-01")
    assert push_path(fleet, write_checkpoint(tmp_path, 1), "--wait")["compression_ratio"] == 1
    assert not (fleet.store / "bases").exists()


def test_lab_pushes_real_files_and_reports_their_ratio(tmp_path):
    scenario = write_scenario(tmp_path / "scenario", duration_s=1)
    rows = [f"0,sat-01,push,model,,{write_checkpoint(scenario, 1).name}"]
    write_table(scenario / "transfers.csv", "time,node,direction,stream,size_bytes,file", rows)
    report = run_scenario(scenario, tmp_path / "output")
    assert report["downlink_compression_ratio"] == STANDALONE_RATIO
    assert report["downlink_file_efficiency"] / report["downlink_efficiency"] == STANDALONE_RATIO
