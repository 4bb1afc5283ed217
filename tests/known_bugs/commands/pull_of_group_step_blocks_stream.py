"""A restore that names a group's step without a rank, as `obt get` takes it, is `failed` for ever and blocks
its stream.

Steps: push a complete step. In orbit, pull `groups/run7/latest`, and then the correct `groups/run7/latest/0`
into the same stream.
Expected: the first pull is refused, and the second arrives.
Control: the first pull names a rank that the step lacks.
"""

from harness import IS_CONTROL, Fleet, run_test


def test_restore():
    with Fleet() as fleet:
        fleet.push_rank("sat-01", fleet.write_file("model.pt", "weights"), "run7", 500, 0, 1)
        results = [
            fleet.run_command("sat-01", "pull", name, "--stream", "restore", "--timeout", "10s")
            for name in (
                "groups/run7/latest/5" if IS_CONTROL else "groups/run7/latest",
                "groups/run7/latest/0",
            )
        ]
        print(fleet.run_command("sat-01", "status").stdout, end="")
        if results[1].returncode != 0:
            return f"the first pull exited with {results[0].returncode}, and the correct one behind it with {results[1].returncode}"


run_test(test_restore)
