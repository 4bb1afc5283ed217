"""ShardDataset, and the stream of shards below it."""

import contextlib
import json
import random
import shutil
import textwrap
import threading

import obt
import pytest
from job_support import FRAMEWORK_PYTHON, requires_frameworks
from lab_support import OBT, wait_until
from obt.connection import Connection, load_endpoint
from obt.shard_stream import ReadingPlan, Shard, ShardStream, list_shards, select_kept_shards
from s3_support import create_certificate
from test_access import create_token, tls_cluster  # noqa: F401

SHARD_BYTES = 10_000
PRELUDE = """
import itertools, json, obt, pathlib, torch

def read_shard(path):
    return map(int, path.read_text().split())

def create_dataset(**options):
    return obt.ShardDataset("corpus/", read_shard, **{"prefetch": "60kB", "seed": 1, **options})
"""


def put_corpus(fleet, shard_count):
    """Returns all samples. Each shard has from 1 to 7."""
    directory = fleet.root / "corpus"
    directory.mkdir()
    shards = [range(100 * index, 100 * index + 1 + index * 3 % 7) for index in range(shard_count)]
    for index, samples in enumerate(shards):
        (directory / f"shard-{index}").write_text(" ".join(map(str, samples)).ljust(SHARD_BYTES))
    fleet.run_command("archive-1", "put", directory, "corpus", "--each")
    return [sample for samples in shards for sample in samples]


def start_reader(fleet, source, **arguments):
    return fleet.start_program(FRAMEWORK_PYTHON, "-c", PRELUDE + textwrap.dedent(source), **arguments)


def read_result(job):
    return json.loads(job.wait().splitlines()[-1])


def count_inbox_bytes(fleet, node="sat-01"):
    return sum(file["size_bytes"] for file in fleet.run_json(node, "ls")["files"])


def test_kept_shards_leave_room_for_two_others():
    generator = random.Random(1)
    for _ in range(300):
        shards = [
            Shard(str(index), generator.randrange(100), "") for index in range(generator.randrange(1, 40))
        ]
        prefetch_bytes = generator.randrange(100, 2000)
        kept_shards = select_kept_shards(shards, prefetch_bytes, generator.choice([None, 0, 300, 5000]))
        kept_bytes = sum(shard.size_bytes for shard in kept_shards)
        if len(kept_shards) == len(shards):
            assert kept_bytes <= prefetch_bytes
        elif kept_bytes > 0:
            assert kept_bytes + 2 * max(shard.size_bytes for shard in shards) <= prefetch_bytes


def test_stream_follows_any_position_within_its_limit(fleet, monkeypatch):
    """Each reader finds the files and pulls of one with another position, order or limit."""
    put_corpus(fleet, 12)
    monkeypatch.setenv("OBT_BINARY", str(OBT))
    generator = random.Random(2)
    with contextlib.closing(
        Connection(load_endpoint(obt.Client("sat-01", fleet.cluster_file)))
    ) as connection:
        shards = list_shards(connection, "corpus/")
        for _ in range(10):
            prefetch_bytes = generator.choice([1, 3, 6, 12]) * SHARD_BYTES
            plan = ReadingPlan(shards, generator.choice([None, 1]), None, prefetch_bytes, None)
            start = generator.randrange(24)
            with contextlib.closing(ShardStream(connection, "data")) as stream:
                stream.begin_reading(plan, *divmod(start, 12))
                expected_shards = plan.generate_shards(*divmod(start, 12))
                for index in range(start, start + generator.randrange(1, 8)):
                    with stream.open_shard(*divmod(index, 12)) as path:
                        assert path.read_bytes() == (fleet.root / next(expected_shards).name).read_bytes()
                        assert count_inbox_bytes(fleet) <= prefetch_bytes


def test_listing_may_exceed_the_timeout_of_other_requests(fleet, monkeypatch):
    put_corpus(fleet, 2)
    monkeypatch.setenv("OBT_BINARY", str(OBT))
    monkeypatch.setattr("obt.connection._SOCKET_TIMEOUT_S", 0.1)
    monkeypatch.setattr("obt.connection.RESTART_TIMEOUT_S", 0)
    fleet.run_command("sat-01", "inhibit")
    timer = threading.Timer(2, fleet.run_command, ("sat-01", "inhibit", "--cancel"))
    timer.start()
    connection = Connection(load_endpoint(obt.Client("sat-01", fleet.cluster_file)))
    assert len(list_shards(connection, "corpus/")) == 2
    timer.join()


def test_stream_works_over_tls_with_a_restricted_token(tls_cluster, tmp_path, monkeypatch):  # noqa: F811
    tls_cluster.start_nodes(*tls_cluster.nodes)
    tls_cluster.run_command("archive-1", "put", "-", "run-corpus/0", input="samples")
    token = create_token(tls_cluster, "sat-01", "job", "--role", "submit", "--stream-prefix", "run-")
    monkeypatch.setenv("OBT_TOKEN", token["env"]["OBT_TOKEN"])
    monkeypatch.setenv("OBT_BINARY", str(OBT))
    client = obt.Client("sat-01", tls_cluster.cluster_file)
    with contextlib.closing(Connection(load_endpoint(client))) as connection:
        with pytest.raises(obt.ObtError, match="limited to the prefixes"):
            list_shards(connection, "other/")
        with contextlib.closing(ShardStream(connection, "run-data")) as stream:
            stream.begin_reading(
                ReadingPlan(list_shards(connection, "run-corpus/"), None, 1, 100, None), 0, 0
            )
            with stream.open_shard(0, 0) as path:
                assert path.read_text() == "samples"
            assert not path.exists()
    monkeypatch.setenv("OBT_CA_BUNDLE", str(create_certificate(tmp_path / "other.pem", "IP:127.0.0.1")))
    with pytest.raises(obt.ObtError, match="CERTIFICATE_VERIFY_FAILED"):
        list_shards(Connection(load_endpoint(client)), "run-corpus/")


def test_stream_continues_behind_the_pulls_of_a_lost_disk(fleet, monkeypatch):
    put_corpus(fleet, 12)
    monkeypatch.setenv("OBT_BINARY", str(OBT))
    with contextlib.closing(
        Connection(load_endpoint(obt.Client("sat-01", fleet.cluster_file)))
    ) as connection:
        plan = ReadingPlan(list_shards(connection, "corpus/"), None, None, 3 * SHARD_BYTES, 0)
        with contextlib.closing(ShardStream(connection, "data")) as stream:
            stream.begin_reading(plan, 0, 6)
            with stream.open_shard(0, 6):
                wait_until(lambda: len(fleet.run_json("archive-1", "status")["transfers"]) == 6)
            fleet.kill_node("sat-01")
            shutil.rmtree(fleet.directory / "data/sat-01")
            with fleet.pause_node("gs-01"):
                fleet.restart_node("sat-01")
                stream.begin_reading(plan, 0, 0)
            for index in range(12):
                with stream.open_shard(0, index) as path:
                    assert path.read_bytes() == (fleet.root / f"corpus/shard-{index}").read_bytes()


@requires_frameworks
def test_launch_removes_the_shards_of_a_rank_that_has_left_the_node(fleet):
    put_corpus(fleet, 12)
    for rank in range(2):
        variables = {"RANK": rank, "WORLD_SIZE": 2, "LOCAL_RANK": 0, "LOCAL_WORLD_SIZE": 1}
        start_reader(fleet, "next(iter(create_dataset()))", **variables).wait()
        assert {file["stream"] for file in fleet.run_json("sat-01", "ls")["files"]} == {
            f"corpus.rank-{rank}.0"
        }


@requires_frameworks
def test_ranks_read_each_sample_once_and_keep_shards_for_the_next_epoch(fleet):
    samples = put_corpus(fleet, 24)
    source = """
        dataset = create_dataset(epoch_count=2, prefetch="80kB")
        print(json.dumps([list(dataset) for _ in range(3)]))
    """
    jobs = [
        start_reader(fleet, source, node=f"sat-0{rank + 1}", RANK=rank, WORLD_SIZE=2) for rank in range(2)
    ]
    first_rank, second_rank = map(read_result, jobs)
    for epoch in range(2):
        assert sorted(first_rank[epoch] + second_rank[epoch]) == samples
    assert first_rank[0] != first_rank[1] and first_rank[2] == []
    pulls = fleet.run_json("sat-01", "status", "--state", "visible")["transfers"]
    assert len(pulls) == 12 + 8  # Half of the prefetch limit is kept.
    assert count_inbox_bytes(fleet) == 0


@requires_frameworks
@pytest.mark.parametrize(("worker_count", "repeat"), [(0, False), (3, False), (2, True)])
def test_saved_position_resumes_on_another_satellite_in_the_same_order(fleet, worker_count, repeat):
    samples = put_corpus(fleet, 7)
    source = f"""
        def read_batches(dataset):
            loader = dataset.create_loader(batch_size=4, num_workers={worker_count})
            for _ in range(1 if {repeat} else 2 - dataset.epoch):
                for batch in loader:
                    yield batch.tolist(), dataset.state_dict()

        options = dict(epoch_count=2, repeat={repeat})
        batches, states = zip(*read_batches(create_dataset(**options)))
        sample_counts = itertools.accumulate(map(len, batches))
        first_epoch_end = 1 + sum(count < {len(samples)} for count in sample_counts)
        for count in (1, first_epoch_end - 1, first_epoch_end, len(batches) - 2):
            dataset = create_dataset(client=obt.Client("sat-02"), **options)
            dataset.load_state_dict(states[count - 1])
            assert tuple(batch for batch, _ in read_batches(dataset)) == batches[count:], count
        print(json.dumps(batches))
    """
    batches = read_result(start_reader(fleet, source))
    assert sorted(sample for batch in batches for sample in batch) == sorted(samples * 2)


@requires_frameworks
def test_epoch_is_not_repeated_after_a_save_at_its_last_partial_batch(fleet):
    assert len(put_corpus(fleet, 2)) == 5
    source = """
        dataset = create_dataset()
        *_, last_state = (dataset.state_dict() for _ in dataset.create_loader(batch_size=3))
        dataset.load_state_dict(last_state)
        batch_counts = []
        for epoch in 0, 1:
            dataset.set_epoch(epoch)
            batch_counts.append(len(list(dataset.create_loader(batch_size=3))))
        print(json.dumps(batch_counts))
    """
    assert read_result(start_reader(fleet, source)) == [0, 2]


@requires_frameworks
def test_misuse_is_an_error_that_names_its_cause(fleet):
    put_corpus(fleet, 4)
    source = """
        def get_error(function):
            try:
                function()
            except (obt.ObtError, ValueError) as error:
                return str(error)

        dataset = create_dataset()
        iterator = iter(dataset)
        next(iterator)
        state = dataset.state_dict()
        dataset.load_state_dict(state)
        errors = [get_error(lambda: list(dataset.create_loader(num_workers=2)))]
        errors.append(get_error(lambda: create_dataset(seed=2).load_state_dict(state)))
        errors.append(get_error(lambda: create_dataset(rank=0, rank_count=2).load_state_dict(state)))
        errors.append(get_error(lambda: list(create_dataset(prefetch=9999))))
        errors.append(get_error(lambda: list(create_dataset(rank=0, rank_count=5))))
        errors.append(get_error(lambda: create_dataset(prefetch="much")))
        dataset.close()
        pathlib.Path("new").write_text("1")
        obt.Client("archive-1").run_command("put", "new", "corpus/shard-2")
        errors.append(get_error(lambda: list(dataset)))
        dataset.close()
        plain_dataset = create_dataset(prefetch=None)
        assert len(list(torch.utils.data.DataLoader(plain_dataset, num_workers=2))) == 9
        errors.append(get_error(plain_dataset.state_dict))
        plain_dataset.close()
        print(json.dumps(errors))
    """
    causes = ["cannot have 2", "seed=1", "not rank_0_of_2", "size_bytes=10000", "has 4 shards", "no size"]
    causes += ["corpus/shard-2 was replaced", "use create_loader()"]
    for cause, error in zip(causes, read_result(start_reader(fleet, source)), strict=True):
        assert cause in error
    assert count_inbox_bytes(fleet) == 0
    assert fleet.run_json("sat-01", "status", "--state", "queued,active")["transfers"] == []
