"""A ShardDataset yields each sample once in each epoch, over all loaders, ranks, workers and resumes."""

import json

import pytest
from job_support import FRAMEWORK_PYTHON, JOBS, Fleet, requires_frameworks
from lab_support import find_free_port, wait_until
from test_dataset import SHARD_BYTES, put_corpus, read_result, start_reader

pytestmark = requires_frameworks
SHARDS = [list(range(100 * index, 100 * index + 6)) for index in range(4)]


def put_shards(fleet, prefix, shards):
    (directory := fleet.root / prefix).mkdir()
    for index, samples in enumerate(shards):
        (directory / f"shard-{index}").write_text(" ".join(map(str, samples)))
    fleet.run_command("archive-1", "put", directory, prefix, "--each")


@pytest.mark.parametrize("rank_count", [1, 2])
@pytest.mark.parametrize("workers", ["none", "two", "persistent"])
@pytest.mark.parametrize("framework", ["plain", "loader", "trainer", "lightning", "lightning_loader"])
def test_each_sample_is_read_once_in_each_epoch(fleet, framework, workers, rank_count):
    shards = (
        [samples[:5] for samples in SHARDS] if framework != "trainer" else SHARDS
    )  # Partial last batches.
    for prefix in ("corpus", "validation"):
        put_shards(fleet, prefix, shards)
    command = [FRAMEWORK_PYTHON]
    if rank_count > 1 and not framework.startswith("lightning"):  # Lightning's own launcher sets no RANK.
        command += ["-m", "torch.distributed.run", "--nproc-per-node=2", "--master-addr=127.0.0.1"]
        command += ["--local-addr=127.0.0.1", f"--master-port={find_free_port()}"]
    samples = json.dumps([sample for samples in shards for sample in samples])
    fleet.start_program(
        *command, JOBS / "loader_job.py", framework, workers, SAMPLES=samples, WORLD_SIZE=rank_count
    ).wait()


def test_unknown_rank_and_unknown_position_are_errors(fleet):
    put_corpus(fleet, 4)
    source = """
        import accelerate, os

        def get_error(function):
            try:
                function()
            except obt.ObtError as error:
                return str(error)

        def prepare_loader(dataset):
            return accelerate.Accelerator(cpu=True).prepare(torch.utils.data.DataLoader(dataset))

        errors = [get_error(lambda: list(prepare_loader(create_dataset(rank=0, rank_count=2))))]
        dataset = create_dataset()
        state = dataset.state_dict()
        next(iter(prepare_loader(dataset)))
        errors.append(get_error(dataset.state_dict))
        dataset.close()
        dataset = create_dataset()
        loader = torch.utils.data.DataLoader(dataset, num_workers=1, persistent_workers=True)
        list(loader)
        dataset.load_state_dict(state)
        errors.append(get_error(lambda: list(loader)))
        os.environ["WORLD_SIZE"] = "2"
        errors.append(get_error(lambda: list(create_dataset())))
        print(json.dumps(errors))
    """
    causes = ["omit rank", "Accelerate reads ahead", "persistent workers cannot", "the rank is unknown"]
    for cause, error in zip(causes, read_result(start_reader(fleet, source)), strict=True):
        assert cause in error


def test_position_of_release_0_5_0_resumes(fleet):
    samples = put_corpus(fleet, 3)
    source = """
        dataset = create_dataset(seed=None)
        state = dict(prefix="corpus/", seed=None, shards=None, positions=[[0, 1, 2]], next_reader_index=0)
        dataset.load_state_dict({"rank_0_of_1": json.dumps(state)})
        print(json.dumps(list(dataset)))
    """
    assert read_result(start_reader(fleet, source)) == samples[3:]


def test_new_job_reads_a_shard_that_was_replaced_before_its_launch(fleet):
    samples = put_corpus(fleet, 8)
    start_reader(fleet, f"next(iter(create_dataset(seed=None, prefetch={3 * SHARD_BYTES})))").wait()
    pull = fleet.run_json("sat-01", "status", "--state", "queued,active")["transfers"][-1]
    # The archive fixes the content when it learns of the pull.
    wait_until(lambda: fleet.run_json("sat-01", "status", pull["id"])["sha256"])
    old_samples = list(map(int, (fleet.root / pull["name"]).read_text().split()))
    fleet.run_command("archive-1", "put", "-", pull["name"], input="9999".ljust(SHARD_BYTES))
    source = f"print(json.dumps(list(create_dataset(seed=None, prefetch={3 * SHARD_BYTES}))))"
    assert sorted(read_result(start_reader(fleet, source))) == sorted({*samples, 9999} - set(old_samples))


def test_default_limits_of_many_data_sets_leave_room_for_another(tmp_path):
    fleet = Fleet(tmp_path, ("sat-01",), 'storage_bytes = "64MB"')
    try:
        for index in range(6):
            put_shards(fleet, f"set-{index}", SHARDS)
        source = """
            for index in range(6):
                assert len(list(obt.ShardDataset(f"set-{index}", read_shard))) == 24
        """
        start_reader(fleet, source).wait()
        limits = {
            pull["stream"]: pull["prefetch_bytes"] for pull in fleet.run_json("sat-01", "status")["transfers"]
        }
        assert len(limits) == 6 and sum(limits.values()) < 32_000_000
    finally:
        fleet.stop_processes()


def test_data_set_in_a_prefetching_thread_is_whole_under_accelerate(fleet):
    samples = put_corpus(fleet, 4)
    source = """
        import accelerate, os
        from concurrent.futures import ThreadPoolExecutor

        class Prefetcher(torch.utils.data.IterableDataset):
            def __iter__(self):
                yield from ThreadPoolExecutor().submit(list, create_dataset()).result()

        loader = accelerate.Accelerator(cpu=True).prepare(torch.utils.data.DataLoader(Prefetcher()))
        os.environ.update(RANK="0", WORLD_SIZE="2")
        print(json.dumps(sorted(map(int, loader))))
    """
    assert read_result(start_reader(fleet, source)) == samples
