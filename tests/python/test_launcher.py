"""The launcher, commits and restores, with jobs that need no framework."""

import re
import signal
import sys
from pathlib import Path

import pytest
from job_support import hash_files
from lab_support import wait_until
from obt.history import create_next_label

# Defines save(), which writes a directory through obt.checkpoint().
SAVE = """
        LARGE = "x" * 5_000_000  # Smaller files are always copied.
        def save(name, text=None):
            with obt.checkpoint(name):
                os.makedirs(name, exist_ok=True)
                pathlib.Path(name, "weights").write_text(text or name)
"""
PRINT_RESTORED = """
        path = obt.restore()
        print("RESTORED", path and pathlib.Path(path, "weights").read_text())
"""


def read_archived_weights(fleet, node="sat-01"):
    return [(path / "weights").read_text().rstrip() for path in fleet.list_archive(node)]


def restore_weights(fleet, *options, **arguments):
    return re.search("RESTORED (.*)", fleet.start_script(PRINT_RESTORED, *options, **arguments).wait())[1]


def save_checkpoints(fleet, *names, options=(), **arguments):
    fleet.start_script(f"{SAVE}\n        for name in {names}: save(name)", *options, **arguments).wait()


def test_job_keeps_its_arguments_path_and_exit_status(fleet):
    directory = fleet.get_job_directory()
    (directory / "source").mkdir()
    source = "import sys\nprint(__name__, sys.argv[1:], sys.path[0], sys.flags.optimize)\nsys.exit(7)"
    (directory / "source" / "train.py").write_text(source)
    launcher = [sys.executable, "-O", "-m", "obt", "--stream", "run"]
    arguments = ["--stream", "a b", "--", "-m", "--help"]

    output = fleet.start_program(*launcher, "source/train.py", *arguments).wait(expected_status=7)
    assert f"__main__ {arguments} {directory / 'source'} 1" in output
    assert "the job has committed no checkpoint" in output
    output = fleet.start_program(*launcher, "-m", "source.train", *arguments).wait(expected_status=7)
    assert f"__main__ {arguments} {directory} 1" in output


def test_installed_sitecustomize_still_runs(fleet, tmp_path):
    (tmp_path / "sitecustomize.py").write_text("import builtins\nbuiltins.site_value = 'customized'")
    search_path = f"{Path(__file__).parents[2] / 'python'}:{tmp_path}"
    assert "customized" in fleet.start_script("print(site_value)", PYTHONPATH=search_path).wait()


@pytest.mark.parametrize(
    ("options", "variables", "expected_message"),
    [
        (["--stream", "a/b"], {}, "a/b"),
        (["--node", "sat-99"], {}, "sat-99"),
        (["--node", "archive-1"], {}, "archive-1"),
        (["--cluster", "missing.toml"], {}, "missing.toml"),
        (["--keep-latest", "many"], {}, "--keep-latest"),
        (["--limit", "large"], {}, "large"),
        (["--timeout", "soon"], {}, "soon"),
        (["--restore-from", "sat-02"], {}, "expected none, outbox, or a path"),
        (["--outbox", ".."], {}, "is no outbox"),
        ([], {"OBT_NODE": ""}, "--node"),
        ([], {"OBT_BINARY": "missing-program"}, "put obt on PATH"),
    ],
)
def test_wrong_option_fails_before_the_job_starts(fleet, options, variables, expected_message):
    output = fleet.start_script("print('STARTED')", *options, **variables).wait(expected_status=None)
    assert expected_message in output
    assert "STARTED" not in output and "Traceback" not in output


@pytest.mark.parametrize(
    ("module", "source", "expected_message"),
    [
        (
            "transformers.trainer",
            "class Trainer:\n def _get_output_dir(self, trial): pass",
            "_save_checkpoint",
        ),
        ("pytorch_lightning.trainer.trainer", "class Trainer:\n def save_checkpoint(self): pass", "filepath"),
        ("torch.distributed.checkpoint.state_dict_saver", "", "_save_state_dict"),
    ],
    ids=["trainer", "lightning", "dcp"],
)
def test_framework_without_the_hook_fails_at_import(fleet, tmp_path, module, source, expected_message):
    path = tmp_path / (module.replace(".", "/") + ".py")
    path.parent.mkdir(parents=True)
    path.write_text(source)
    package = module.partition(".")[0]
    (tmp_path / package / "__init__.py").write_text("__version__ = '99.0'")

    job = fleet.start_script(f"assert {package!r} not in sys.modules\nimport {module}")

    assert re.search(f"{package} 99.0 is not supported.*{expected_message}", job.wait(expected_status=1))


def test_override_that_replaces_the_trainers_save_is_committed(fleet, tmp_path):
    (tmp_path / "transformers").mkdir()
    (tmp_path / "transformers" / "trainer.py").write_text(
        "class Trainer:\n"
        " def _get_output_dir(self, trial): return '.'\n"
        " def _save_checkpoint(self, model, trial): pass\n"
        " def _maybe_log_save_evaluate(self): self._save_checkpoint(None, None)\n"
        " def save_model(self, output_dir, _internal_call): pass\n"
    )
    source = """
        from types import SimpleNamespace
        from transformers.trainer import Trainer
        class AdapterTrainer(Trainer):
            args, state = SimpleNamespace(world_size=1), SimpleNamespace(global_step=5)
            def _save_checkpoint(self, model, trial, metrics=None):
                os.mkdir("checkpoint-5"); pathlib.Path("checkpoint-5/weights").write_text("adapter")
        AdapterTrainer()._maybe_log_save_evaluate()
    """
    fleet.start_script(source).wait()
    assert read_archived_weights(fleet) == ["adapter"]


def test_final_model_omits_the_logs_that_are_written_during_its_save(fleet, tmp_path):
    (tmp_path / "transformers").mkdir()
    (tmp_path / "transformers" / "trainer.py").write_text(
        "class Trainer:\n"
        " def _get_output_dir(self, trial): pass\n"
        " def _save_checkpoint(self, model, trial): pass\n"
        " def _maybe_log_save_evaluate(self): pass\n"
        " def save_model(self, output_dir, _internal_call=False): self.write_files()\n"
    )
    source = """
        from types import SimpleNamespace
        from transformers.trainer import Trainer
        os.makedirs("output/wandb"); os.mkdir("output/adapter")
        logs = [open(f"output/{name}", "w") for name in ("train.log", "wandb/debug.log")]
        def write_files():
            for name in "weights", "adapter/weights", ".obt-watch-s":
                pathlib.Path("output", name).write_text(name)
            for log in logs:
                print("saving", file=log, flush=True)
        trainer = Trainer()
        trainer.args, trainer.write_files = SimpleNamespace(process_index=0), write_files
        trainer.save_model("output")
    """
    fleet.start_script(source).wait()
    assert [sorted(hash_files(path)) for path in fleet.list_archive()] == [["adapter/weights", "weights"]]


def test_reused_and_deleted_checkpoints_survive_a_stopped_node(fleet):
    fleet.kill_node("sat-01")
    job = fleet.start_script(
        SAVE
        + """
        for step in range(3):
            save("slot0", f"slot {step}".ljust(len(LARGE)))
            save(f"step-{step}", f"step-{step}".ljust(len(LARGE)))
            shutil.rmtree(f"step-{step}")
        print("FINISHED")
        """
    )
    job.wait_for_output("FINISHED")
    fleet.restart_node("sat-01")
    job.wait()
    assert read_archived_weights(fleet) == ["slot 0", "step-0", "slot 1", "step-1", "slot 2", "step-2"]


@pytest.mark.parametrize(
    ("link", "target"), [("last/weights", "../scratch/weights"), ("last/shards", "../scratch")]
)
def test_checkpoint_that_is_overwritten_through_a_symbolic_link_survives_a_stopped_node(fleet, link, target):
    fleet.kill_node("sat-01")
    source = f"""
        os.mkdir("last"); os.mkdir("scratch"); os.symlink({target!r}, {link!r})
        for step in "12":
            with obt.checkpoint("last"):
                pathlib.Path("last/step").write_text(step)
                pathlib.Path("scratch/weights").write_text(step * 5_000_000)
    """
    fleet.start_script(source, "--timeout=0").wait(expected_status=1)
    fleet.restart_node("sat-01")
    fleet.drain_outbox()
    assert [{*next(path.rglob("weights")).read_text()} for path in fleet.list_archive()] == [{"1"}, {"2"}]


def test_parent_of_a_symbolic_link_is_that_of_its_target(fleet):
    source = "\n        os.makedirs('a/b'); os.symlink('a/b', 'link'); save('link/../step-1', 'weights')"
    fleet.start_script(SAVE + source).wait()
    assert read_archived_weights(fleet) == ["weights"]


def test_job_fails_if_a_signal_handler_exits_during_a_save_to_the_same_path(fleet):
    source = """
        import signal
        signal.signal(signal.SIGTERM, lambda *_: (save("last"), sys.exit(0)))
        with obt.checkpoint("last"):
            signal.raise_signal(signal.SIGTERM)
    """
    assert "last is not committed" in fleet.start_script(SAVE + source).wait(expected_status=1)
    assert fleet.list_archive() == []


@pytest.mark.parametrize("location", ["outbox", "node"])
def test_weights_do_not_supersede_the_newest_resumable_checkpoint(fleet, location):
    if location == "outbox":
        fleet.kill_node("sat-01")
    else:
        fleet.run_command("sat-01", "inhibit")
    source = """
        for step in 1, 2:
            save(f"step-{step}")
            obt.commit(f"step-{step}", weights_only=True)
    """
    fleet.start_script(SAVE + source, "--keep-latest=1", "--timeout=0").wait(int(location == "outbox"))
    if location == "outbox":
        fleet.restart_node("sat-01")
        fleet.drain_outbox()
    else:
        fleet.run_command("sat-01", "inhibit", "--cancel")
    pushes = fleet.run_json("sat-01", "status", "--stream", "run", "--direction", "push")["transfers"]
    kept_names = sorted(push["name"] for push in pushes if push["state"] != "abandoned")
    assert kept_names == ["step-2", "weights-only-step-2"]


def test_hook_links_a_reused_name_instead_of_copying_it(fleet):
    with fleet.pause_node("sat-01"):
        job = fleet.start_script(SAVE + "\n        save('last', '1'); save('last', LARGE); print('SAVED')")
        job.wait_for_output("SAVED")
        assert (fleet.get_job_directory() / "last" / "weights").stat().st_nlink == 2
    job.wait()


def test_drainer_copies_a_reused_name_while_the_node_is_down(fleet):
    """The next save then has nothing to copy."""
    fleet.kill_node("sat-01")
    source = """
        import time
        save("step-1", LARGE); save("last", LARGE)
        inode = os.stat("last/weights").st_ino
        while os.stat("last/weights").st_nlink > 1:
            time.sleep(0.05)
        save("last", "2")
        assert os.stat("last/weights").st_ino == inode and os.stat("step-1/weights").st_nlink == 2
        print("FINISHED")
    """
    job = fleet.start_script(SAVE + source)
    job.wait_for_output("FINISHED")
    fleet.restart_node("sat-01")
    job.wait()
    assert read_archived_weights(fleet) == ["x" * 5_000_000] * 2 + ["2"]


def test_keep_latest_supersedes_and_limit_holds_the_job(fleet):
    fleet.kill_node("sat-01")
    source = SAVE + "\n        for step in 1, 2, 3: save(f'step-{step}')"
    fleet.start_script(source, "--keep-latest=1", "--timeout=0").wait(expected_status=1)
    job = fleet.start_script(SAVE + "\n        save('step-4'); print('SAVED')", "--limit=1")
    job.wait_for_output("is full; waiting")
    assert "SAVED" not in job.read_output()
    fleet.restart_node("sat-01")
    job.wait()
    assert fleet.list_archived_names() == ["step-3", "step-4"]


def test_undrained_outbox_fails_the_job_and_the_next_launch_drains_it(fleet):
    fleet.kill_node("sat-01")
    source = SAVE + "\n        save('step-1')\n        log = open('log', 'w'); log.write('buffered')"
    output = fleet.start_script(source, "--timeout=0").wait(expected_status=1)
    assert "is not drained" in output
    assert (fleet.get_job_directory() / "log").read_text() == "buffered"
    fleet.start_script(SAVE + "\n        save('step-2')", "--timeout=0").wait(expected_status=1)

    fleet.restart_node("sat-01")
    fleet.start_script("").wait()
    assert read_archived_weights(fleet) == ["step-1", "step-2"]


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGTERM], ids=lambda number: number.name)
def test_signal_to_the_process_group_ends_neither_commit_nor_drainer(fleet, signal_number):
    source = SAVE + f"\n        save('step-1', 'x' * 20_000_000); os.killpg(0, {int(signal_number)})"
    fleet.start_script(source).wait(expected_status=-signal_number)
    assert wait_until(lambda: fleet.list_archived_names()) == ["step-1"]


def test_workers_commit_and_do_not_block_the_exit(fleet):
    source = (
        SAVE
        + """
        import multiprocessing, time
        if __name__ == "__main__":
            for method in "spawn", "fork":
                worker = multiprocessing.get_context(method).Process(target=save, args=[f"{method}-1"])
                worker.start()
                worker.join()
            if os.fork() == 0:  # It outlives the job.
                while not os.path.exists("stop"):
                    time.sleep(0.05)
        """
    )
    try:
        assert "committed no checkpoint" not in fleet.start_script(source).wait()
    finally:
        (fleet.get_job_directory() / "stop").touch()
    assert fleet.list_archived_names() == ["spawn-1", "fork-1"]


def test_exit_waits_for_a_runnable_gloo_thread(fleet):
    source = """
        import hashlib, threading
        sys.setswitchinterval(60)  # The thread keeps the GIL until its work begins.
        def finish_work():
            pathlib.Path("/proc/thread-self/comm").write_text("pt_gloo_runloop")
            has_name.set()
            hashlib.pbkdf2_hmac("sha256", b"", b"", 300_000)  # It runs without the GIL.
            os._exit(7)
        has_name = threading.Event()
        threading.Thread(target=finish_work, daemon=True).start()
        has_name.wait()
    """
    fleet.start_script(source, RANK=1).wait(expected_status=7)


def test_killed_drainer_is_restarted(fleet):
    source = (
        SAVE
        + """
        import time
        def list_children():
            paths = pathlib.Path("/proc/self/task").glob("*/children")
            return "".join(path.read_text() for path in paths).split()
        while not list_children():
            time.sleep(0.05)
        os.kill(int(list_children()[0]), 9)
        save("step-1")
        while not os.path.exists("stop"):
            time.sleep(0.05)
        """
    )
    job = fleet.start_script(source)
    assert wait_until(lambda: fleet.list_archived_names()) == ["step-1"]
    (job.directory / "stop").touch()
    job.wait()


def test_failed_or_empty_save_commits_nothing(fleet):
    source = """
        try:
            with obt.checkpoint("step-1"):
                pathlib.Path("step-1").write_text("partial")
                raise OSError("disk full")
        except OSError:
            pass
        with obt.checkpoint("step-1"):
            pass
    """
    assert "without leaving a file there" in fleet.start_script(source).wait(expected_status=1)
    assert fleet.list_archive() == []


def test_failed_commit_fails_a_job_that_ignores_the_error(fleet):
    source = """
        try:
            obt.commit("missing-1")
        except obt.ObtError as error:
            print("CAUGHT", error)
    """
    output = fleet.start_script(source).wait(expected_status=1)
    assert "CAUGHT cannot commit" in output and "1 of the job's 1 commits have failed" in output


@pytest.mark.parametrize(
    ("source", "variables", "expected_message"),
    [
        ("obt.commit('s3://bucket/step-1')", {}, "is a URL"),
        ("obt.commit('step-1')", {"RANK": 1}, "was called on rank 1"),
        ("with obt.checkpoint('step-1'): pass", {"RANK": 1}, "without rank 0"),
        ("obt.checkpoint('step-1')", {"WORLD_SIZE": 2}, "without torch.distributed"),
    ],
)
def test_unsafe_commit_is_refused(fleet, source, variables, expected_message):
    assert expected_message in fleet.start_script(source, **variables).wait(expected_status=1)


def test_file_added_after_the_commit_is_named(fleet):
    source = SAVE + "\n        save('step-1'); pathlib.Path('step-1/late.json').touch()"
    assert "the archive lacks late.json" in fleet.start_script(source).wait()


def test_intact_checkpoint_is_not_pulled_and_with_the_outbox_option_needs_no_node(fleet):
    save_checkpoints(fleet, "step-1", "step-2")
    assert f"resuming from {fleet.get_job_directory()}/step-2" in fleet.start_script("obt.restore()").wait()
    assert fleet.run_json("sat-01", "ls")["files"] == []
    fleet.kill_node("sat-01")
    assert restore_weights(fleet, "--restore-from=outbox") == "step-2"


@pytest.mark.parametrize("options", [(), ("--restore-from=none",)])
def test_job_that_returns_to_an_older_history_gets_the_newest_attempt(fleet, options):
    def run_job(name, node, *options):
        output = fleet.start_script(
            f"{SAVE}{PRINT_RESTORED}        save({name!r})", *options, node=node
        ).wait()
        fleet.list_archive(node)
        return re.search("RESTORED (.*)", output)[1]

    assert run_job("step-9", "sat-01", *options) == "None"
    assert run_job("step-5", "sat-02") == "step-9"
    assert run_job("last", "sat-01", *options) == "step-5"
    steps = fleet.run_json("archive-1", "ls", "groups/run")["steps"]
    assert [(step["attempt"], step["step"]) for step in steps] == [(0, 9), (1, 5), (2, 6)]
    assert len({step["run_id"] for step in steps}) == 3


def test_attempts_that_arrive_after_the_job_has_moved_do_not_displace_its_steps(fleet):
    def run_job(name, *options, node="sat-01"):
        fleet.start_script(f"{SAVE}{PRINT_RESTORED}        save({name!r})", *options, node=node).wait()

    run_job("step-1")
    fleet.list_archive()
    fleet.run_command("sat-01", "inhibit")
    for name in "step-2", "step-3":
        run_job(name, "--restore-from=outbox")
    run_job("step-50", node="sat-02")
    fleet.list_archive("sat-02")
    fleet.run_command("sat-01", "inhibit", "--cancel")
    fleet.list_archive()

    files = fleet.run_json("archive-1", "prune", "--keep", 1)["files"]
    assert sorted(file["name"] for file in files) == ["step-1", "step-2"]
    fleet.run_command("archive-1", "rm", "groups/run/3")
    assert restore_weights(fleet, node="sat-03") == "step-50"


def test_lineage_keeps_the_newest_run_ids_that_fit():
    label = None
    run_ids = [f"{index:012}" for index in range(20)]
    for run_id in run_ids:
        label = create_next_label(create_next_label(label, run_id, None), run_id, None)
    assert label.lineage.split(",") == run_ids[:-10:-1]


def test_each_save_of_a_run_has_a_higher_step(fleet):
    save_checkpoints(fleet, "epoch=1-step=20", "best", "step-21", "checkpoint-30", "40", "resnet50")
    fleet.list_archive()
    steps = fleet.run_json("archive-1", "ls", "groups/run")["steps"]
    assert [step["step"] for step in steps] == [20, 21, 22, 30, 40, 41]


@pytest.mark.parametrize("damage", ["overwritten", "deleted", "truncated_record"])
def test_restore_pulls_a_checkpoint_that_is_gone(fleet, damage):
    save_checkpoints(fleet, "step-1")
    fleet.list_archive()
    fleet.kill_node("sat-01")
    fleet.start_script(SAVE + "\n        save('step-2')", "--timeout=0").wait(expected_status=1)
    directory = fleet.get_job_directory()
    if damage == "overwritten":
        source = "with obt.checkpoint('step-2'): open('step-2/weights', 'w').write('step-3'); os._exit(9)"
        fleet.start_script(source, "--timeout=0").wait(expected_status=9)
    elif damage == "deleted":
        (directory / "step-2" / "weights").unlink()
    else:
        for name in "checkpoints.json", "label.json":
            (directory / ".obt/sat-01/run/.job" / name).write_text("")
    fleet.restart_node("sat-01")
    assert restore_weights(fleet) == "step-2"


def test_restore_waits_until_the_newest_push_is_visible(fleet):
    save_checkpoints(fleet, "step-1")
    fleet.list_archive()
    fleet.run_command("sat-01", "inhibit")
    source = "\n        save('step-2', os.urandom(20_000_000).hex()); shutil.rmtree('step-2')"
    fleet.start_script(SAVE + source).wait()
    job = fleet.start_script("obt.restore()")
    job.wait_for_output("needs a contact")
    fleet.run_command("sat-01", "inhibit", "--cancel")
    assert re.search("resuming from .*/step-2", job.wait())


def test_restore_of_a_new_job_returns_none_but_a_later_launch_asks_again(fleet):
    assert restore_weights(fleet, node="sat-02") == "None"
    save_checkpoints(fleet, "step-1")
    fleet.list_archive()
    assert restore_weights(fleet, node="sat-02") == "step-1"


def test_ranks_agree_that_there_is_no_checkpoint(fleet):
    source = PRINT_RESTORED + "        import signal; signal.pause()"
    fleet.start_script(source, node="sat-02").wait_for_output("RESTORED None")
    save_checkpoints(fleet, "step-1")
    fleet.list_archive()
    assert restore_weights(fleet, node="sat-02", RANK=1) == "None"


def test_restore_skips_weights_and_deleted_files(fleet):
    source = """
        save("step-1"); save("step-2")
        os.mkdir("final"); pathlib.Path("final/weights").write_text("final")
        obt.commit("final", weights_only=True)
    """
    fleet.start_script(SAVE + source).wait()
    assert fleet.list_archived_names() == ["step-1", "step-2", "weights-only-final"]
    assert restore_weights(fleet) == "step-2"
    fleet.run_command("archive-1", "rm", "sat-01/run/2")
    assert restore_weights(fleet, node="sat-02") == "step-1"
    assert [file["name"][-6:] for file in fleet.run_json("sat-02", "ls")["files"]] == ["step-1"]


def test_restore_never_guesses_between_launches_that_have_not_restored(fleet):
    save_checkpoints(fleet, "step-9")
    save_checkpoints(fleet, "step-2", node="sat-02")
    fleet.list_archive(), fleet.list_archive("sat-02")
    assert fleet.run_json("archive-1", "prune", "--keep", 1)["files"] == []

    for node in "sat-01", "sat-03":
        output = fleet.start_script(PRINT_RESTORED, node=node).wait(expected_status=1)
        assert "cannot tell or deliver groups/run/latest" in output
    fleet.run_command("archive-1", "rm", "groups/run/9")
    assert [restore_weights(fleet, node=node) for node in ("sat-01", "sat-03")] == ["step-2"] * 2


@pytest.mark.parametrize("source", ["objects/sat-01/other/latest", "groups/other/7", "none"])
def test_restart_with_the_same_source_keeps_the_progress(fleet, tmp_path, source):
    (tmp_path / "step-7").mkdir()
    (tmp_path / "step-7" / "weights").write_text("step-7")
    option = f"--restore-from={source}"
    if source != "none":
        job = fleet.start_script(PRINT_RESTORED, option, node="sat-02")
        assert "has no such checkpoint" in job.wait(expected_status=1)
    member = ["--group=other", "--step=7", "--attempt=3"]
    fleet.run_command("sat-01", "push", tmp_path / "step-7", "--stream=other", *member, "--wait")
    assert restore_weights(fleet, option, node="sat-02") == ("None" if source == "none" else "step-7")
    save_checkpoints(fleet, "step-2", node="sat-02")
    assert restore_weights(fleet, option, node="sat-02") == "step-2"


def test_new_job_ignores_and_keeps_the_steps_of_its_group(fleet):
    save_checkpoints(fleet, "step-1")
    fleet.list_archive()
    assert restore_weights(fleet, "--restore-from=none", node="sat-02") == "None"
    save_checkpoints(fleet, "step-2", node="sat-02")
    fleet.list_archive("sat-02")
    assert fleet.run_json("archive-1", "prune", "--keep", 1)["files"] == []
    assert restore_weights(fleet, "--restore-from=outbox", node="sat-02") == "step-2"


def test_job_without_a_checkpoint_follows_a_changed_source(fleet):
    save_checkpoints(fleet, "step-1", "step-2")
    fleet.list_archive()
    for step in 1, 1, 2:
        options = ("--stream=fork", f"--restore-from=groups/run/{step}")
        assert restore_weights(fleet, *options, node="sat-02") == f"step-{step}"


def test_restore_continues_the_pull_of_a_killed_launch(fleet):
    source = "with obt.checkpoint('step-1'): pathlib.Path('step-1').write_bytes(os.urandom(60_000_000))"
    fleet.start_script(source).wait()
    (archived_path,) = fleet.list_archive()
    first_job = fleet.start_script("obt.restore()", node="sat-02")
    first_job.wait_for_output("shows its progress")
    first_job.process.kill()

    output = fleet.start_script("obt.restore()", node="sat-02").wait()

    pull_id = re.search(r"obt status (\w+)", first_job.read_output())[1]
    assert fleet.run_json("sat-02", "status", pull_id)["state"] == "visible"
    assert hash_files(Path(re.search(r"resuming from (\S+)", output)[1])) == hash_files(archived_path)


def test_job_works_with_a_restricted_token(fleet):
    tokens = {
        node: fleet.run_command(
            node, "token", "create", "job", "--role", "submit", "--stream-prefix", "run"
        ).stdout.strip()
        for node in ("sat-01", "sat-02")
    }
    save_checkpoints(fleet, "step-1", OBT_TOKEN=tokens["sat-01"])
    fleet.list_archive()
    assert restore_weights(fleet, node="sat-02", OBT_TOKEN=tokens["sat-02"]) == "step-1"
