"""A renamed or replaced orbital node continues its pushes and pulls, and each file appears once."""

import subprocess

import pytest
from archive_cluster import archive_cluster, copy_path, remove_path  # noqa: F401
from command_support import hash_file, write_random_file
from lab_support import OLD_OBT, wait_until
from mixed_cluster import requires_old_release
from test_compression import write_checkpoint

GROUND_IDS = {"gs-01": 11, "archive-1": 21}
on_directory_store = pytest.mark.parametrize("archive_cluster", ["directory"], indirect=True)
with_gateway_disks = pytest.mark.parametrize("is_gateway_wiped", [False, True], ids=["same_disk", "new_disk"])


@pytest.fixture
def cluster(archive_cluster):  # noqa: F811
    return archive_cluster


def rename_nodes(cluster, new_names, orbital_ids, is_gateway_wiped=False):
    """Stops every node, and moves the keys and data of each name in new_names."""
    cluster.kill_nodes(*cluster.processes)
    for parent in (cluster.directory / "keys", cluster.directory / "data"):
        for name, new_name in new_names.items():
            (parent / name).rename(parent / f"{new_name}.new")
        for new_name in new_names.values():
            remove_path(parent / new_name)
            (parent / f"{new_name}.new").rename(parent / new_name)
    if is_gateway_wiped:
        remove_path(cluster.get_data_directory("archive-1"))
    cluster.configure_nodes(orbital_ids | GROUND_IDS)


def start_old_release(cluster, node):
    arguments = [OLD_OBT, "serve", "--cluster", cluster.cluster_file, "--node", node]
    cluster.processes[node] = subprocess.Popen(arguments)
    wait_until(lambda: cluster.is_serving(node))


def submit_push(cluster, node, name):
    (cluster.directory / name).write_text(name)
    return cluster.run_json(node, "push", cluster.directory / name, "--stream", "s")


def wait_for_transfer(cluster, node, transfer):
    status = cluster.run_json(node, "wait", transfer["id"], "--timeout", 60)
    cluster.run_command(node, "events")  # Waits until the outcome is durable.
    wait_until(lambda: cluster.get_status(transfer).get("state") == "visible")
    return status


def publish_file(cluster, node, name):
    return wait_for_transfer(cluster, node, submit_push(cluster, node, name))["sequence"]


def pull_shard(cluster, node):
    cluster.run_command("archive-1", "put", write_random_file(cluster.directory / "shard"), "shard")
    return wait_for_transfer(cluster, node, cluster.run_json(node, "pull", "shard", "--stream", "s"))[
        "sequence"
    ]


def request_shard(cluster, node):
    [request] = cluster.run_json("archive-1", "pull", "shard", "--stream", "s", "--to", node)["transfers"]
    return request


def list_objects(cluster):
    """Returns NODE/SEQUENCE/NAME of each file."""
    assert not list(cluster.store.glob("recovered/*/*/*"))
    assert "store_rolled_back" not in cluster.list_problem_kinds()
    paths = cluster.store.glob("objects/*/s/*/*")
    return {f"{path.parts[-4]}/{int(path.parts[-2])}/{path.name}" for path in paths}


@with_gateway_disks
def test_renamed_node_keeps_its_pulls(cluster, is_gateway_wiped):
    publish_file(cluster, "sat-01", "a")
    pull_shard(cluster, "sat-01")
    cluster.kill_nodes("sat-01")
    request = request_shard(cluster, "sat-01")
    rename_nodes(cluster, {"sat-01": "sat-09"}, {"sat-09": 1}, is_gateway_wiped)
    cluster.start_nodes("sat-09")
    push = submit_push(cluster, "sat-09", "b")
    cluster.start_nodes(*GROUND_IDS)
    assert wait_for_transfer(cluster, "archive-1", request)["sequence"] == 2
    assert pull_shard(cluster, "sat-09") == 3
    wait_for_transfer(cluster, "sat-09", push)
    assert list_objects(cluster) == {"sat-01/1/a", "sat-09/2/b"}


@on_directory_store
@pytest.mark.parametrize("keeps_first_node", [False, True])
def test_new_id_takes_a_name_that_has_pulled(cluster, keeps_first_node):
    publish_file(cluster, "sat-01", "a")
    pull_shard(cluster, "sat-01")
    rename_nodes(cluster, {"sat-01": "sat-09"}, {"sat-01": 2} | ({"sat-09": 1} if keeps_first_node else {}))
    cluster.start_nodes(*cluster.nodes)
    assert (pull_shard(cluster, "sat-01"), publish_file(cluster, "sat-01", "b")) == (1, 2)
    if keeps_first_node:
        assert (pull_shard(cluster, "sat-09"), publish_file(cluster, "sat-09", "c")) == (2, 2)
    assert list_objects(cluster) - {"sat-09/2/c"} == {"sat-01/1/a", "sat-01/2/b"}


def pull_data_set(cluster, new_shards, key="K"):
    """Puts new_shards, pulls the data set to every node, and returns the file names in each inbox."""
    for name in new_shards:
        cluster.run_command("archive-1", "put", write_random_file(cluster.directory / name), f"set/{name}")
    arguments = ("--stream", "s", "--to", "all", "--idempotency-key", key, "--timeout", 60)
    cluster.run_command("archive-1", "pull", "set/", *arguments)
    return {
        node: "".join(cluster.list_files(node=node).values()).replace("set/", "")
        for node in cluster.nodes
        if node not in GROUND_IDS
    }


@on_directory_store
@with_gateway_disks
@pytest.mark.parametrize(
    ("new_names", "orbital_ids"),
    [
        ({"sat-01": "sat-09"}, {"sat-09": 1, "sat-02": 5}),
        ({"sat-01": "sat-02", "sat-02": "sat-01"}, {"sat-02": 1, "sat-01": 5}),
        ({"sat-01": "sat-09"}, {"sat-01": 2, "sat-02": 5}),
        ({"sat-01": "sat-09"}, {"sat-09": 1, "sat-01": 2, "sat-02": 5}),
    ],
    ids=["rename", "swap", "replacement", "reused_name"],
)
def test_repeated_keyed_pull_delivers_each_shard_once(cluster, new_names, orbital_ids, is_gateway_wiped):
    cluster.configure_nodes({"sat-01": 1, "sat-02": 5} | GROUND_IDS)
    cluster.start_nodes(*cluster.nodes)
    pull_data_set(cluster, "ab")
    rename_nodes(cluster, new_names, orbital_ids, is_gateway_wiped)
    cluster.start_nodes(*cluster.nodes)
    assert pull_data_set(cluster, "c") == dict.fromkeys(orbital_ids, "abc")
    assert pull_data_set(cluster, "d") == dict.fromkeys(orbital_ids, "abcd")


def request_keyed_shard(cluster):
    arguments = ("--stream", "s", "--to", "sat-01", "--idempotency-key", "K")
    [request] = cluster.run_json("archive-1", "pull", "shard", *arguments)["transfers"]
    return request


def deliver_keyed_shard(cluster):
    request = request_keyed_shard(cluster)
    wait_for_transfer(cluster, "archive-1", request)
    return request


@on_directory_store
def test_new_gateway_disk_does_not_repeat_a_keyed_pull_of_a_replacement(cluster):
    cluster.run_command("archive-1", "put", write_random_file(cluster.directory / "shard"), "shard")
    former_request = deliver_keyed_shard(cluster)
    rename_nodes(cluster, {"sat-01": "sat-09"}, {"sat-01": 2})
    cluster.start_nodes(*cluster.nodes)
    request = deliver_keyed_shard(cluster)
    rename_nodes(cluster, {}, {"sat-01": 2}, is_gateway_wiped=True)
    cluster.start_nodes(*cluster.nodes)
    wait_until(lambda: cluster.get_status(request).get("state") == "visible")
    wait_until(lambda: cluster.get_status(former_request).get("reason_code") == "lost_with_disk")
    assert deliver_keyed_shard(cluster)["id"] == request["id"]
    assert cluster.list_files(node="sat-01") == {1: "shard"}


@on_directory_store
@with_gateway_disks
def test_keyed_pull_is_requested_for_a_replacement_before_its_first_contact(cluster, is_gateway_wiped):
    cluster.run_command("archive-1", "put", write_random_file(cluster.directory / "shard"), "shard")
    former_request = deliver_keyed_shard(cluster)
    rename_nodes(cluster, {"sat-01": "sat-09"}, {"sat-01": 2}, is_gateway_wiped)
    cluster.start_nodes(*GROUND_IDS)
    wait_until(lambda: cluster.get_status(former_request).get("state") == "visible")
    assert request_keyed_shard(cluster)["id"] != former_request["id"]


@on_directory_store
def test_long_key_matches_after_a_rename_to_a_longer_name(cluster):
    key = "k" * 184  # With /sat-01 and a shard's digest, it has the maximum of 256 bytes.
    pull_data_set(cluster, "a", key)
    rename_nodes(cluster, {"sat-01": "sat-001"}, {"sat-001": 1})
    cluster.start_nodes(*cluster.nodes)
    assert pull_data_set(cluster, "b", key) == {"sat-001": "ab"}


@on_directory_store
@pytest.mark.parametrize("first_node", ["sat-01", "archive-1"])
def test_path_in_orbit_has_the_node_name_of_the_publishing_gateway(cluster, first_node):
    cluster.publish_file("a")
    old_text = cluster.cluster_file.read_text()
    new_text = old_text.replace('name = "sat-01"', 'name = "sat-09"')
    copy_path(cluster.directory / "keys/sat-01", cluster.directory / "keys/sat-09")
    orbital_name, archive_name = ("sat-09", "sat-01") if first_node == "sat-01" else ("sat-01", "sat-09")
    cluster.kill_nodes(first_node)
    cluster.cluster_file.write_text(new_text)
    cluster.start_nodes(orbital_name if first_node == "sat-01" else first_node)
    cluster.cluster_file.write_text(new_text if first_node == "sat-01" else old_text)
    push = wait_for_transfer(cluster, orbital_name, submit_push(cluster, orbital_name, "b"))
    assert push["path"] == str(cluster.store / f"objects/{archive_name}/s/00000002/b")
    cluster.kill_nodes(*cluster.processes)
    cluster.cluster_file.write_text(new_text)
    cluster.start_nodes("sat-09", *GROUND_IDS)
    assert cluster.get_status(push, "sat-09")["path"] == push["path"]


@on_directory_store
def test_outcome_that_arrives_after_a_rename_has_the_former_name(cluster):
    cluster.kill_nodes("archive-1")
    push = submit_push(cluster, "sat-01", "a")
    wait_until(lambda: cluster.get_status(push, "sat-01")["custody_bytes"] > 0)
    cluster.kill_nodes("sat-01")
    cluster.start_nodes("archive-1")
    wait_until(lambda: cluster.get_status(push).get("state") == "visible")
    rename_nodes(cluster, {"sat-01": "sat-09"}, {"sat-09": 1})
    cluster.start_nodes(*cluster.nodes)
    path = wait_for_transfer(cluster, "sat-09", push)["path"]
    assert path == str(cluster.store / "objects/sat-01/s/00000001/a")


@on_directory_store
@with_gateway_disks
def test_two_nodes_swap_their_names(cluster, is_gateway_wiped):
    cluster.configure_nodes({"sat-01": 1, "sat-02": 2} | GROUND_IDS)
    cluster.start_nodes(*cluster.nodes)
    for node, name in (("sat-01", "a"), ("sat-01", "b"), ("sat-02", "c")):
        publish_file(cluster, node, name)
    pull_shard(cluster, "sat-02")
    cluster.kill_nodes("sat-01")
    request = request_shard(cluster, "sat-01")
    new_names = {"sat-01": "sat-02", "sat-02": "sat-01"}
    rename_nodes(cluster, new_names, {"sat-02": 1, "sat-01": 2}, is_gateway_wiped)
    cluster.start_nodes(*GROUND_IDS, "sat-01")
    publish_file(cluster, "sat-01", "d")
    assert pull_shard(cluster, "sat-01") == 2
    cluster.start_nodes("sat-02")
    publish_file(cluster, "sat-02", "e")
    wait_until(lambda: cluster.get_status(request, "sat-02").get("state") == "visible")
    assert list_objects(cluster) == {"sat-01/1/a", "sat-01/2/b", "sat-02/1/c", "sat-01/3/d", "sat-02/3/e"}


@on_directory_store
@pytest.mark.parametrize("is_batch_open", [False, True])
def test_push_whose_outcome_only_the_store_knows_appears_once(cluster, is_batch_open):
    publish_file(cluster, "sat-01", "a")
    cluster.kill_nodes(*GROUND_IDS)
    push = submit_push(cluster, "sat-01", "b")
    cluster.kill_nodes("sat-01")
    copy_path(cluster.directory / "data", cluster.directory / "old_data")
    cluster.start_nodes(*cluster.nodes)
    wait_for_transfer(cluster, "sat-01", push)
    cluster.kill_nodes(*cluster.nodes)
    remove_path(cluster.directory / "data")
    (cluster.directory / "old_data").rename(cluster.directory / "data")
    if is_batch_open:
        max(cluster.store.glob("records/sat-01/*.commit")).unlink()
    rename_nodes(cluster, {"sat-01": "sat-09"}, {"sat-09": 1})
    cluster.start_nodes(*cluster.nodes)
    publish_file(cluster, "sat-09", "c")
    wait_for_transfer(cluster, "sat-09", push)
    assert list_objects(cluster) == {"sat-01/1/a", "sat-01/2/b", "sat-09/3/c"}


@on_directory_store
def test_stream_continues_after_an_abandoned_push_of_the_former_name(cluster):
    first = cluster.publish_file("a")
    cluster.kill_nodes("gs-01")
    push = submit_push(cluster, "sat-01", "b")
    cluster.run_command("sat-01", "abandon", push["id"])
    cluster.start_nodes("gs-01")
    wait_until(lambda: cluster.get_status(push).get("state") == "abandoned")
    rename_nodes(cluster, {"sat-01": "sat-09"}, {"sat-09": 1})
    cluster.start_nodes(*cluster.nodes)
    assert publish_file(cluster, "sat-09", "c") == 3
    cluster.run_command("archive-1", "rm", "sat-01/s/1")
    wait_until(lambda: cluster.get_status(first, "sat-09").get("is_deleted"))


@on_directory_store
def test_pending_delta_uses_the_base_of_the_former_name(cluster, tmp_path):
    cluster.run_command("sat-01", "push", write_checkpoint(tmp_path, 1), "--stream", "s", "--wait")
    wait_until(lambda: list(cluster.get_data_directory("sat-01").glob("bases/pushes/*.index")))
    cluster.kill_nodes("gs-01")
    path = write_checkpoint(tmp_path, 2)
    delta = cluster.run_json("sat-01", "push", path, "--stream", "s")
    assert delta["base_sequence"] == 1
    rename_nodes(cluster, {"sat-01": "sat-09"}, {"sat-09": 1})
    remove_path(cluster.get_data_directory("sat-09") / "bases")
    cluster.start_nodes(*cluster.nodes)
    wait_for_transfer(cluster, "sat-09", delta)
    assert hash_file(cluster.store / "objects/sat-09/s/00000002" / path.name) == hash_file(path)


@on_directory_store
def test_renamed_node_does_not_start_without_its_default_data_directory(cluster):
    cluster.kill_nodes("gs-01")
    transfer = submit_push(cluster, "sat-01", "a")
    rename_nodes(cluster, {"sat-01": "sat-09"}, {"sat-09": 1})
    old_directory, new_directory = map(cluster.get_data_directory, ("sat-01", "sat-09"))
    new_directory.rename(old_directory)
    result = cluster.run_command("sat-09", "serve", expected_status=1)
    assert f"{old_directory} belongs to its id 1" in result.stderr
    old_directory.rename(new_directory)
    cluster.start_nodes(*cluster.nodes)
    assert wait_for_transfer(cluster, "sat-09", transfer)["sequence"] == 1


@on_directory_store
def test_node_starts_on_an_empty_data_directory_beside_its_old_one(cluster):
    cluster.kill_nodes("sat-01")
    cluster.get_data_directory("sat-01").rename(cluster.get_data_directory("sat-01-old"))
    cluster.get_data_directory("sat-01").mkdir()
    cluster.start_nodes("sat-01")
    assert publish_file(cluster, "sat-01", "a") == 1


@on_directory_store
@pytest.mark.parametrize("phase", ["status_during_rename", "listing_during_rename", "after_rename"])
def test_gateway_that_restarts_first_lists_later_files_of_the_former_name(cluster, phase):
    cluster.configure_nodes({"sat-01": 1, "archive-2": 22} | GROUND_IDS)
    cluster.start_nodes(*cluster.nodes)
    publish_file(cluster, "sat-01", "a")
    owner, standby = "archive-2", "archive-1"  # The gateway ranking of orbital node 1.
    old_text = cluster.cluster_file.read_text()
    new_text = old_text.replace('name = "sat-01"', 'name = "sat-09"')
    copy_path(cluster.directory / "keys/sat-01", cluster.directory / "keys/sat-09")
    cluster.kill_nodes(standby)
    cluster.cluster_file.write_text(new_text)
    cluster.start_nodes(standby)
    cluster.cluster_file.write_text(old_text)  # For the commands that address sat-01.
    wait_until(lambda: cluster.list_files(node=standby) == {1: "a"})
    second = cluster.publish_file("b")
    if phase == "status_during_rename":
        wait_until(lambda: cluster.get_status(second, standby).get("state") == "visible")
    if phase == "listing_during_rename":
        assert cluster.list_files("sat-01/s/latest", node=standby) == {2: "b"}
        assert cluster.list_files(node=standby) == {1: "a", 2: "b"}
    cluster.kill_nodes("sat-01", "gs-01", owner)
    cluster.cluster_file.write_text(new_text)
    cluster.start_nodes(owner, "gs-01")
    cluster.start_nodes("sat-09")
    publish_file(cluster, "sat-09", "c")
    assert list_objects(cluster) == {"sat-01/1/a", "sat-01/2/b", "sat-09/3/c"}
    wait_until(lambda: cluster.get_status(second, standby).get("state") == "visible")
    assert cluster.list_files(node=standby) == {1: "a", 2: "b", 3: "c"}


@requires_old_release
@on_directory_store
def test_renamed_node_of_the_old_release_continues_its_pull_sequence(cluster):
    cluster.wipe_node("sat-01")
    start_old_release(cluster, "sat-01")
    assert pull_shard(cluster, "sat-01") == 1
    remove_path(cluster.get_data_directory("sat-01") / "inbox/s/00000001")
    rename_nodes(cluster, {"sat-01": "sat-09"}, {"sat-09": 1})
    cluster.start_nodes(*GROUND_IDS)
    start_old_release(cluster, "sat-09")
    assert pull_shard(cluster, "sat-09") == 2


@on_directory_store
def test_restore_waits_for_the_first_push_after_a_rename(cluster):
    publish_file(cluster, "sat-01", "a")
    rename_nodes(cluster, {"sat-01": "sat-09"}, {"sat-09": 1})
    plan = cluster.directory / "plan.csv"
    plan.write_text(plan.read_text().replace(",400,100", ",1,1"))  # The push stays pending for 320 s.
    cluster.start_nodes(*cluster.nodes)
    path = write_random_file(cluster.directory / "b", 40_000_000)
    push = cluster.run_json("sat-09", "push", path, "--stream", "s")
    wait_until(lambda: cluster.get_status(push).get("stream"))
    result = cluster.run_command(
        "archive-1", "pull", "objects/sat-09/s/2", "--to", "sat-09", "--stream", "r", expected_status=None
    )
    assert cluster.get_status(push)["state"] != "visible"
    assert result.returncode == 0, result.stderr
    cluster.run_command(
        "archive-1", "pull", "objects/sat-09/s/3", "--to", "sat-09", "--stream", "r", expected_status=1
    )


def publish_file_after_backup(cluster):
    cluster.publish_file("a")
    cluster.run_tool("archive", "copy", cluster.directory / "backup")
    push = wait_for_transfer(cluster, "sat-01", cluster.submit_file("b"))
    cluster.wait_for_releases()
    return push


def restore_backup(cluster, lost_push, is_gateway_wiped=False):
    (cluster.wipe_node if is_gateway_wiped else cluster.kill_nodes)("archive-1")
    remove_path(cluster.store)
    cluster.run_tool("archive", "copy", cluster.store, "--from", cluster.directory / "backup")
    cluster.start_nodes("archive-1")
    cluster.accept_rollback()
    wait_until(lambda: cluster.get_status(lost_push).get("state") == "failed")


@on_directory_store
@pytest.mark.parametrize("other_ids", [{"sat-09": 1}, {"sat-02": 2}], ids=["renamed", "removed"])
def test_replacement_reuses_no_number_that_a_restore_has_lost(cluster, other_ids):
    lost_push = publish_file_after_backup(cluster)
    rename_nodes(cluster, {"sat-01": "sat-09"}, other_ids)
    cluster.start_nodes(*cluster.nodes)
    restore_backup(cluster, lost_push)
    publish_file(cluster, *other_ids, "other")
    cluster.run_command("archive-1", "events")  # The end of the gateway's recovery is then durable.
    rename_nodes(cluster, {}, other_ids | {"sat-01": 3})
    cluster.start_nodes(*cluster.nodes)
    assert publish_file(cluster, "sat-01", "c") == 3


@pytest.mark.parametrize("node_id", [2, 3], ids=["renamed", "replacement"])
def test_name_in_another_letter_case_continues_the_sequence_numbers(cluster, node_id):
    rename_nodes(cluster, {"sat-01": "sat-a"}, {"sat-a": 1, "sat-b": 2})
    cluster.start_nodes(*cluster.nodes)
    assert [publish_file(cluster, node, "old") for node in ("sat-a", "sat-a", "sat-b")] == [1, 2, 1]
    rename_nodes(cluster, {"sat-b": "sat-A"} if node_id == 2 else {}, {"sat-A": node_id})
    cluster.start_nodes(*cluster.nodes)
    assert publish_file(cluster, "sat-A", "new") == 3
    cluster.run_command("archive-1", "prune", "sat-A/s", "--keep", 1)
    assert cluster.run_command("archive-1", "get", "sat-A/s/latest", "-").stdout == "new"
    cluster.run_command("archive-1", "prune", "--keep", 1)
    assert cluster.list_files("sat-a/s") == cluster.list_files("sat-a/s/latest") == {2: "old"}
    cluster.run_command("archive-1", "prune", "sat-a/s", "--keep", 0)
    assert cluster.list_files("SAT-A/s") == {3: "new"}


@on_directory_store
def test_both_gateways_list_a_lost_file_of_a_former_name(cluster):
    gateways = ("archive-1", "archive-2")
    cluster.configure_nodes({"sat-01": 1, "archive-2": 22} | GROUND_IDS)
    cluster.start_nodes(*cluster.nodes)
    lost_push = publish_file_after_backup(cluster)
    rename_nodes(cluster, {"sat-01": "sat-09"}, {"sat-09": 1, "archive-2": 22})
    remove_path(cluster.store)
    cluster.run_tool("archive", "copy", cluster.store, "--from", cluster.directory / "backup")
    for gateway in gateways:
        remove_path(cluster.get_data_directory(gateway))
    cluster.start_nodes(*cluster.nodes)
    cluster.accept_rollback()
    for gateway in gateways:
        wait_until(lambda gateway=gateway: cluster.get_status(lost_push, gateway).get("state") == "failed")


@on_directory_store
@with_gateway_disks
def test_file_that_a_restore_has_lost_keeps_its_former_name(cluster, is_gateway_wiped):
    lost_push = publish_file_after_backup(cluster)
    rename_nodes(cluster, {"sat-01": "sat-09"}, {"sat-09": 1})
    cluster.start_nodes(*cluster.nodes)
    restore_backup(cluster, lost_push, is_gateway_wiped)
    wait_until(lambda: "file_missing" in cluster.list_problem_kinds())
    cluster.run_command("archive-1", "ls", "sat-01/s/latest", expected_status=1)
    assert publish_file(cluster, "sat-09", "c") == 3
    copy_path(cluster.directory / "b", cluster.store / "objects/sat-01/s/00000002/b")
    for _ in range(2):
        wait_until(lambda: cluster.get_status(lost_push).get("state") == "visible")
        assert cluster.list_files("sat-01/s/latest") == {2: "b"}
        cluster.wipe_node("archive-1")
        cluster.start_nodes("archive-1")
