"""The stored forms of a shard, on both back ends."""

import random
from pathlib import Path

from archive_cluster import archive_cluster  # noqa: F401
from command_support import get_token_header, open_connection, send_request
from lab_support import wait_until


def test_inline_and_recompressed_shards_are_pulled(archive_cluster, tmp_path):  # noqa: F811
    cluster = archive_cluster
    cluster.publish_file("first")
    generator = random.Random(1)
    text = "".join(f'{{"token": {generator.randrange(50_000)}}}\n' for _ in range(20_000))
    payload_sizes = {}
    for name, content in {"small": text[:2000], "large": text}.items():
        (tmp_path / name).write_text(content)
        payload_sizes[name] = cluster.run_json("archive-1", "put", tmp_path / name, name)["payload_bytes"]
    cluster.kill_nodes("archive-1")
    cluster.start_nodes("archive-1")

    def get_payload_bytes():
        [shard] = cluster.run_json("archive-1", "shards", "large")["shards"]
        return shard["payload_bytes"]

    wait_until(lambda: get_payload_bytes() < 0.9 * payload_sizes["large"])
    for name in payload_sizes:
        transfer = cluster.run_json("sat-01", "pull", name, "--stream", "s", "--wait")
        assert Path(transfer["path"]).read_text() == (tmp_path / name).read_text()
    assert transfer["payload_bytes"] == get_payload_bytes()

    headers = get_token_header(cluster, "archive-1") | {"Content-Length": str(5 * 10**12)}
    status, body = send_request(
        open_connection(cluster, "archive-1"), "POST", "/v1/shards?name=x", None, headers
    )
    assert (status, b"exceeds the limit" in body) == (400, True)
