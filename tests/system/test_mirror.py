"""The mirror of the archive's store, between two directories and between two MinIO servers."""

import json
import os
import re
import signal

import pytest
from archive_cluster import ArchiveCluster, remove_path
from browser_support import get_text
from lab_support import wait_until
from s3_support import BUCKET, MinioServer

GATEWAYS = ("archive-1", "archive-2")
on_directory_stores = pytest.mark.parametrize("cluster", ["directory"], indirect=True)


class Store:
    """`root` is the store on disk. MinIO keeps each object there as a directory."""

    def __init__(self, directory, minio):
        self.minio = minio
        self.root = minio.directory / "data" / BUCKET / directory.name if minio else directory
        self.settings = f'store = "{directory}"\n'
        if minio:
            endpoint = f"http://127.0.0.1:{minio.port}"
            self.settings = f'store = "s3://{BUCKET}/{directory.name}"\nendpoint = "{endpoint}"\n'

    def stop_serving(self):
        self.minio.kill_process() if self.minio else self.root.rename(self.root.with_suffix(".unmounted"))

    def resume_serving(self):
        self.minio.start_process() if self.minio else self.root.with_suffix(".unmounted").rename(self.root)

    def list_file_names(self):
        return [path.name for path in sorted(self.root.glob("objects/sat-01/s/*/*"))]


class MirroredCluster(ArchiveCluster):
    def __init__(self, directory, servers):
        self.servers = servers
        super().__init__(directory, None)
        self.configure_nodes({"sat-01": 1, "gs-01": 11, "archive-1": 21, "archive-2": 22})
        self.primary = Store(directory / "primary", servers[0])
        self.mirror = Store(directory / "mirror", servers[1])
        self.remove_archive_id()

    def configure_stores(self, primary, mirror=None):
        settings, nodes = self.cluster_file.read_text().split("[[nodes]]", 1)
        text = "[archive]\n" + "".join(re.findall(r'id = "\w+"\n', settings)) + primary.settings
        if mirror:
            text += "[archive.mirror]\n" + mirror.settings
        self.cluster_file.write_text(f"{text}[[nodes]]{nodes}")

    def attach_mirror(self, primary, mirror):
        self.configure_stores(primary, mirror)
        self.run_tool("archive", "format")
        for name in set(GATEWAYS) & set(self.processes):
            self.processes[name].send_signal(signal.SIGHUP)

    def promote_store(self, store):
        """Stops the archive nodes, and starts them with empty disks."""
        for name in GATEWAYS:
            self.wipe_node(name)
        self.configure_stores(store)
        self.run_tool("archive", "promote")
        self.start_nodes(*GATEWAYS)

    def put_shard(self, name, content, **options):
        (self.directory / "shard").write_bytes(content)
        return self.run_command("archive-1", "put", self.directory / "shard", name, **options)

    def list_shard_names(self):
        return [shard["object"] for shard in self.run_json("archive-1", "ls", "shards/")["shards"]]

    def find_problem(self, kind):
        problems = [p for node in GATEWAYS for p in self.run_json(node, "status").get("problems", [])]
        return next((problem for problem in problems if problem["kind"] == kind), None)

    def wait_for_publication(self, *names):
        transfers = [self.submit_file(name) for name in names]
        wait_until(lambda: self.get_status(transfers[-1]).get("state") == "visible")
        return transfers


@pytest.fixture(params=["directory", "s3"])
def cluster(request, tmp_path, monkeypatch):
    """No store is formatted, and no node runs."""
    servers = [MinioServer(tmp_path / name, monkeypatch) if request.param == "s3" else None for name in "ab"]
    cluster = MirroredCluster(tmp_path, servers)
    yield cluster
    cluster.kill_nodes(*cluster.processes)
    for server in filter(None, servers):
        server.kill_process()


def start_with_mirror(cluster):
    cluster.attach_mirror(cluster.primary, cluster.mirror)
    cluster.start_nodes(*cluster.nodes)


def test_promoted_mirror_has_everything_that_was_confirmed(cluster):
    start_with_mirror(cluster)
    large_content = os.urandom(41 << 20)  # It has two slices.
    (cluster.directory / "large").write_bytes(large_content)
    cluster.run_command("sat-01", "push", cluster.directory / "large", "--stream", "s", "--wait")
    deleted_file = cluster.publish_file("deleted")
    cluster.run_command("archive-2", "rm", deleted_file["id"])
    for name in ("kept", "removed"):
        cluster.put_shard(name, large_content[: 1 << 20] + name.encode())
    cluster.run_command("archive-1", "rm", "shards/removed")
    cluster.kill_nodes("sat-01")
    cluster.run_command("archive-1", "pull", "kept", "--to", "sat-01", "--stream", "p")
    cluster.primary.stop_serving()

    cluster.promote_store(cluster.mirror)
    assert cluster.list_files() == {1: "large"}
    assert cluster.list_shard_names() == ["kept"]
    cluster.run_command("archive-1", "get", "sat-01/s/1", "--output", cluster.directory / "download")
    assert (cluster.directory / "download").read_bytes() == large_content
    cluster.start_nodes("sat-01")
    wait_until(lambda: list(cluster.get_data_directory("sat-01").glob("inbox/p/*/kept")))
    assert cluster.publish_file("next")["sequence"] == 3


def test_pushes_that_the_mirror_lacks_are_published_again_in_order(cluster):
    start_with_mirror(cluster)
    cluster.publish_file("mirrored")
    cluster.mirror.stop_serving()
    transfers = cluster.wait_for_publication("second", "third", "fourth")
    problem = wait_until(lambda: cluster.find_problem("mirror_unavailable"))
    assert "obt archive detach" in json.dumps(problem)
    assert "mirror" in cluster.put_shard("refused", b"1", expected_status=1).stderr
    assert cluster.get_status(transfers[0], "sat-01")["state"] != "visible"

    cluster.primary.stop_serving()
    cluster.mirror.resume_serving()
    cluster.promote_store(cluster.mirror)
    assert [cluster.wait_for_file(transfer)["sequence"] for transfer in transfers] == [2, 3, 4]
    assert cluster.mirror.list_file_names() == ["mirrored", "second", "third", "fourth"]


@pytest.mark.parametrize("first_command", ["rm", "push"])
def test_former_primary_confirms_and_releases_nothing(cluster, first_command):
    """Only the first command after the promotion may use a role that its gateway has read before it."""
    start_with_mirror(cluster)
    first_file = cluster.publish_file("first")
    cluster.configure_stores(cluster.mirror)
    cluster.run_tool("archive", "promote")  # The archive nodes still run on the former primary.
    if first_command == "rm":
        cluster.run_command("archive-2", "rm", first_file["id"], expected_status=1)
        assert cluster.mirror.list_file_names() == ["first"]
    transfer = cluster.submit_file("second")
    cluster.put_shard("refused", b"1", expected_status=1)
    if first_command == "push":
        cluster.run_command("archive-2", "rm", first_file["id"], expected_status=1)
    for name in GATEWAYS:
        wait_until(lambda name=name: "promoted" in cluster.run_command(name, "status").stdout)
    assert cluster.get_status(transfer, "sat-01")["state"] != "visible"

    cluster.kill_nodes(*GATEWAYS)
    cluster.configure_stores(cluster.primary)  # Nor does a cluster file without the mirror revive it.
    cluster.start_nodes("archive-1")
    assert "promoted" in cluster.put_shard("refused", b"1", expected_status=1).stderr

    cluster.kill_nodes("archive-1")
    cluster.configure_stores(cluster.mirror)
    cluster.start_nodes(*GATEWAYS)
    assert cluster.wait_for_file(transfer)["sequence"] == 2
    assert cluster.list_files() == {1: "first", 2: "second"}
    assert cluster.list_shard_names() == []


def test_lost_mirror_is_detached_and_replaced_while_the_fleet_runs(cluster):
    start_with_mirror(cluster)
    cluster.put_shard("shard", b"1")
    cluster.publish_file("first")
    cluster.mirror.stop_serving()
    (transfer,) = cluster.wait_for_publication("second")
    assert "do not promote" in cluster.run_tool("archive", "detach").stderr
    cluster.wait_for_file(transfer)
    wait_until(lambda: cluster.find_problem("mirror_detached"))

    replacement = Store(cluster.directory / "replacement", cluster.servers[0])
    cluster.attach_mirror(cluster.primary, replacement)
    cluster.publish_file("third")
    wait_until(lambda: (replacement.root / "mirror/states/2").exists())  # The first copy has ended.
    cluster.publish_file("fourth")
    remove_path(cluster.primary.root)
    cluster.promote_store(replacement)
    assert cluster.list_files() == {1: "first", 2: "second", 3: "third", 4: "fourth"}
    assert cluster.list_shard_names() == ["shard"]


@pytest.mark.parametrize("cluster", ["directory"], indirect=True)
def test_dashboard_of_each_gateway_shows_the_lag_of_the_mirror(browser, cluster):
    start_with_mirror(cluster)
    cluster.publish_file("first")
    cluster.mirror.stop_serving()
    cluster.wait_for_publication("second")
    for gateway in GATEWAYS:
        browser.get(cluster.run_json(gateway, "dashboard")["url"])
        wait_until(
            lambda: re.search(r"Its lag is \d+ s: 1 pushes of 6 bytes", get_text(browser, "#problems"))
        )


def test_only_a_complete_mirror_is_promoted_and_no_node_serves_one(cluster):
    cluster.configure_stores(cluster.primary)
    cluster.run_tool("archive", "format")
    assert "is no mirror" in cluster.run_tool("archive", "promote", expected_status=1).stderr
    cluster.attach_mirror(cluster.primary, cluster.mirror)
    cluster.configure_stores(cluster.mirror)
    assert "first copy" in cluster.run_tool("archive", "promote", expected_status=1).stderr
    cluster.start_nodes("archive-1")
    assert "it is a mirror" in cluster.put_shard("refused", b"1", expected_status=1).stderr


def test_prune_deletes_from_both_stores(cluster):
    start_with_mirror(cluster)
    for name in ("first", "second", "third"):
        cluster.publish_file(name)
    cluster.run_command("archive-2", "prune", "sat-01/s", "--keep", 1)
    assert cluster.primary.list_file_names() == cluster.mirror.list_file_names() == ["third"]


def test_mirror_follows_an_epoch_of_the_primary(cluster):
    start_with_mirror(cluster)
    cluster.publish_file("first")
    cluster.run_command("archive-2", "archive", "accept")
    cluster.publish_file("second")
    cluster.primary.stop_serving()
    cluster.promote_store(cluster.mirror)
    assert cluster.publish_file("third")["sequence"] == 3
    assert cluster.list_files() == {1: "first", 2: "second", 3: "third"}


def promote_with_kept_disks(cluster, *options):
    for name in set(GATEWAYS) & set(cluster.processes):
        cluster.run_command(name, "events")  # Waits until its outcomes are durable.
    cluster.kill_nodes(*set(GATEWAYS) & set(cluster.processes))
    cluster.primary.stop_serving()
    cluster.mirror.resume_serving()
    cluster.configure_stores(cluster.mirror)
    cluster.run_tool("archive", "promote", *options)
    cluster.start_nodes(*GATEWAYS)


def wait_for_state_on_gateways(cluster, transfer, state):
    wait_until(lambda: all(cluster.get_status(transfer, name).get("state") == state for name in GATEWAYS))


@on_directory_stores
@pytest.mark.parametrize("gateway", GATEWAYS)
def test_unmirrored_push_is_abandoned_only_by_id_and_its_stream_continues(cluster, gateway):
    start_with_mirror(cluster)
    cluster.publish_file("first")
    cluster.mirror.stop_serving()
    transfers = cluster.wait_for_publication("second", "third", "fourth", "fifth", "sixth")
    wait_for_state_on_gateways(cluster, transfers[-1], "visible")
    cluster.kill_nodes("sat-01")
    promote_with_kept_disks(cluster)
    for transfer in transfers:
        wait_for_state_on_gateways(cluster, transfer, "queued")
    status = cluster.get_status(transfers[1], gateway)
    assert status["reason_code"] == "waiting_for_republication"
    assert "path" not in status
    cluster.run_command(gateway, "wait", transfers[1]["id"], "--timeout", "1s", expected_status=4)
    assert cluster.run_json(gateway, "status", "--state", "failed")["transfers"] == []
    assert cluster.find_problem("file_missing") is None
    assert "is queued" in cluster.run_command(gateway, "rm", transfers[1]["id"], expected_status=1).stderr
    assert cluster.run_json(gateway, "abandon", "--lost")["file_count"] == 0
    for index in (1, 3, 4):  # No manifest names the first of two consecutive ones.
        cluster.run_command(gateway, "abandon", transfers[index]["id"])
    cluster.start_nodes("sat-01")
    cluster.publish_file("seventh")
    wait_for_state_on_gateways(cluster, transfers[1], "abandoned")
    wait_until(lambda: cluster.get_status(transfers[1], "sat-01")["state"] == "abandoned")
    wait_until(lambda: cluster.list_files() == {1: "first", 2: "second", 4: "fourth", 7: "seventh"})


def lose_unmirrored_push(cluster):
    """Returns that push, of which no copy remains, and its successor."""
    start_with_mirror(cluster)
    cluster.publish_file("first")
    cluster.mirror.stop_serving()
    cluster.run_tool("archive", "detach")
    lost_file = cluster.publish_file("second")
    wait_for_state_on_gateways(cluster, lost_file, "visible")
    cluster.wait_for_releases()
    cluster.kill_nodes(*GATEWAYS)
    successor = cluster.submit_file("third")
    wait_until(lambda: cluster.get_status(successor, "sat-01")["custody_bytes"] > 0)
    cluster.wipe_node("sat-01")
    promote_with_kept_disks(cluster, "--force")
    cluster.start_nodes("sat-01")
    return lost_file, successor


@on_directory_stores
@pytest.mark.parametrize("gateway", GATEWAYS)
def test_stream_continues_once_an_unmirrored_push_without_copies_is_abandoned(cluster, gateway):
    lost_file, successor = lose_unmirrored_push(cluster)
    wait_until(lambda: cluster.get_status(successor, gateway).get("blocked_by") == lost_file["id"])
    wait_until(lambda: cluster.find_problem("file_missing"))
    cluster.run_command(gateway, "abandon", lost_file["id"])
    wait_until(lambda: cluster.list_files() == {1: "first", 3: "third"})


@pytest.mark.xfail(strict=True, reason="only the satellite's owner searches for copies")
@on_directory_stores
def test_unmirrored_push_without_copies_is_failed_on_every_gateway(cluster):
    lost_file, _ = lose_unmirrored_push(cluster)
    wait_until(lambda: cluster.find_problem("file_missing"))
    assert [cluster.get_status(lost_file, name)["state"] for name in GATEWAYS] == ["failed", "failed"]


# It is not strict, because the gateway's next query may correct the state before `wait` reads it.
@pytest.mark.xfail(strict=False, reason="the final notice has the former primary's outcome")
@on_directory_stores
def test_wait_on_the_satellite_fails_for_an_abandoned_unmirrored_push(cluster):
    start_with_mirror(cluster)
    cluster.publish_file("first")
    cluster.mirror.stop_serving()
    (transfer,) = cluster.wait_for_publication("second")
    wait_for_state_on_gateways(cluster, transfer, "visible")
    cluster.kill_nodes("sat-01")
    promote_with_kept_disks(cluster)
    wait_for_state_on_gateways(cluster, transfer, "queued")
    cluster.run_command("archive-1", "abandon", transfer["id"])
    cluster.start_nodes("sat-01")
    status = cluster.run_json("sat-01", "wait", transfer["id"], "--timeout", 60, expected_status=None)
    assert status["state"] == "abandoned"


@pytest.mark.xfail(strict=True, reason="the lookup of a group's rank ignores closed logs")
@on_directory_stores
def test_restore_of_an_unmirrored_step_waits_for_its_republication(cluster):
    start_with_mirror(cluster)
    cluster.publish_file("first")
    cluster.mirror.stop_serving()
    options = ["--stream=s", "--group=g", "--step=1", "--run-id=a", "--rank=0", "--rank-count=1"]
    (cluster.directory / "member").write_text("member")
    transfer = cluster.run_json("sat-01", "push", cluster.directory / "member", *options)
    wait_for_state_on_gateways(cluster, transfer, "visible")
    cluster.kill_nodes("sat-01")
    cluster.primary.stop_serving()
    cluster.mirror.resume_serving()
    cluster.promote_store(cluster.mirror)
    assert cluster.list_files() == {1: "first"}
    cluster.run_command("archive-1", "pull", "groups/g/1/0", "--stream=r", "--to=sat-01")


@on_directory_stores
def test_released_file_that_a_promoted_mirror_lacks_blocks_no_stream(cluster):
    start_with_mirror(cluster)
    cluster.publish_file("first")
    cluster.mirror.stop_serving()
    cluster.run_tool("archive", "detach")
    lost_file = cluster.publish_file("second")
    wait_for_state_on_gateways(cluster, lost_file, "visible")
    cluster.wait_for_releases()
    promote_with_kept_disks(cluster, "--force")
    assert cluster.publish_file("third")["sequence"] == 3
    wait_for_state_on_gateways(cluster, lost_file, "failed")
    assert [file["id"] for file in cluster.run_json("archive-1", "abandon", "--lost")["files"]] == [
        lost_file["id"]
    ]


@on_directory_stores
def test_mirror_is_not_attached_to_an_older_restored_primary(cluster):
    start_with_mirror(cluster)
    cluster.publish_file("first")
    cluster.run_tool("archive", "copy", cluster.directory / "backup")
    cluster.publish_file("second")
    cluster.kill_nodes(*GATEWAYS)
    remove_path(cluster.primary.root)
    cluster.run_tool("archive", "copy", cluster.primary.root, "--from", cluster.directory / "backup")
    assert "newer" in cluster.run_tool("archive", "format", expected_status=1).stderr
    cluster.configure_stores(cluster.mirror)
    cluster.run_tool("archive", "promote")
    cluster.start_nodes(*GATEWAYS)
    assert cluster.list_files() == {1: "first", 2: "second"}


@on_directory_stores
def test_deletion_behind_a_damaged_unmirrored_file_fails_on_every_gateway(cluster):
    start_with_mirror(cluster)
    files = [cluster.publish_file(name) for name in ("first", "second")]
    cluster.mirror.stop_serving()
    cluster.wait_for_publication("third")
    (cluster.primary.root / "objects/sat-01/s/00000003/third").write_text("other")
    cluster.mirror.resume_serving()

    def list_mirror_errors():
        problem = cluster.find_problem("mirror_unavailable") or {"examples": []}
        return ["is corrupt" in example["message"] for example in problem["examples"]]

    wait_until(lambda: list_mirror_errors() == [True])
    for gateway, file in zip(GATEWAYS, files, strict=True):
        assert "is corrupt" in cluster.run_command(gateway, "rm", file["id"], expected_status=1).stderr


@on_directory_stores
def test_push_with_a_damaged_slice_is_not_mirrored_until_it_is_repaired(cluster):
    start_with_mirror(cluster)
    cluster.publish_file("first")
    cluster.mirror.stop_serving()
    content = os.urandom(41 << 20)  # It has two slices.
    (cluster.directory / "large").write_bytes(content)
    transfer = cluster.run_json("sat-01", "push", cluster.directory / "large", "--stream", "s")
    wait_for_state_on_gateways(cluster, transfer, "visible")
    key = "objects/sat-01/s/00000002/large"
    (cluster.primary.root / key).write_bytes(bytes([content[0] ^ 1]) + content[1:])
    cluster.mirror.resume_serving()
    wait_until(lambda: "is corrupt" in json.dumps(cluster.find_problem("mirror_unavailable")))
    assert cluster.mirror.list_file_names() == ["first"]
    assert cluster.get_status(transfer, "sat-01")["state"] != "visible"
    (cluster.primary.root / key).write_bytes(content)
    cluster.wait_for_file(transfer)
    assert (cluster.mirror.root / key).read_bytes() == content


def refuse_promotion(cluster):
    """Returns the error message."""
    cluster.configure_stores(cluster.mirror)
    return cluster.run_tool("archive", "promote", expected_status=1).stderr


def test_replaced_mirror_is_not_promoted(cluster):
    cluster.attach_mirror(cluster.primary, cluster.mirror)
    cluster.attach_mirror(cluster.primary, Store(cluster.directory / "replacement", None))
    cluster.primary.stop_serving()
    assert "was detached" in refuse_promotion(cluster)


@on_directory_stores
def test_detach_finds_a_mirror_that_the_cluster_file_omits(cluster):
    cluster.attach_mirror(cluster.primary, cluster.mirror)
    cluster.configure_stores(cluster.primary)
    assert cluster.run_tool("archive", "detach").stderr == ""
    cluster.primary.stop_serving()
    assert "was detached" in refuse_promotion(cluster)


@on_directory_stores
@pytest.mark.parametrize("command", ["detach", "format"])
def test_mirror_that_missed_its_detachment_is_not_promoted(cluster, command):
    cluster.attach_mirror(cluster.primary, cluster.mirror)
    cluster.mirror.stop_serving()
    if command == "format":
        cluster.configure_stores(cluster.primary, Store(cluster.directory / "replacement", None))
    assert "do not promote" in cluster.run_tool("archive", command).stderr
    cluster.mirror.resume_serving()
    assert "has continued without" in refuse_promotion(cluster)


@on_directory_stores
def test_moved_primary_confirms_nothing_until_it_has_the_mirror_and_is_fenced(cluster):
    start_with_mirror(cluster)
    cluster.publish_file("first")
    cluster.kill_nodes(*GATEWAYS)
    moved_store = Store(cluster.directory / "moved", None)
    cluster.run_tool("archive", "copy", moved_store.root)
    cluster.configure_stores(moved_store, cluster.mirror)
    cluster.start_nodes(*GATEWAYS)
    assert "is a copy" in cluster.put_shard("refused", b"1", expected_status=1).stderr
    assert "is the mirror of" in cluster.run_tool("archive", "format", expected_status=1).stderr
    remove_path(cluster.primary.root)
    assert "--force" in cluster.run_tool("archive", "format", expected_status=1).stderr
    cluster.run_tool("archive", "format", "--force")
    wait_until(lambda: (cluster.mirror.root / "mirror/states/3").exists())  # The first copy has ended.
    cluster.publish_file("second")
    assert cluster.mirror.list_file_names() == ["first", "second"]
    cluster.configure_stores(cluster.mirror)
    cluster.run_tool("archive", "promote")
    assert "promoted" in cluster.put_shard("refused", b"1", expected_status=1).stderr


@on_directory_stores
def test_copy_follows_the_detachment_of_its_source(cluster):
    cluster.attach_mirror(cluster.primary, cluster.mirror)
    backup = Store(cluster.directory / "backup", None)
    cluster.run_tool("archive", "copy", backup.root)
    cluster.run_tool("archive", "detach")
    cluster.run_tool("archive", "copy", backup.root)
    cluster.configure_stores(backup)
    cluster.start_nodes(*cluster.nodes)
    assert cluster.publish_file("first")["sequence"] == 1


@on_directory_stores
def test_primary_from_before_the_attachment_detaches_the_mirror(cluster):
    start_with_mirror(cluster)
    cluster.publish_file("first")
    cluster.kill_nodes(*GATEWAYS)
    remove_path(cluster.primary.root / "mirror")
    cluster.start_nodes(*GATEWAYS)
    wait_until(lambda: (cluster.mirror.root / "mirror/states/2").exists())
    cluster.primary.stop_serving()
    assert "was detached" in refuse_promotion(cluster)
