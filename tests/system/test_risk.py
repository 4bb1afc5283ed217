"""The data at risk, in the dashboard, the CLI and the metrics."""

import re

from browser_support import get_text
from command_support import get_token_header, open_connection, push_path, send_request, write_random_file
from lab_support import wait_until
from selenium.webdriver.common.by import By
from selenium.webdriver.support.ui import Select

SATELLITES = ("sat-01", "sat-02")
GATEWAYS = ("archive-1", "archive-2")
LARGE_FILE_BYTES = 30_000_000  # It takes 4 minutes.


def start_slow_fleet(start_cluster):
    return start_cluster(
        nodes=(*SATELLITES, "sat-03", "gs-01", *GATEWAYS),
        contacts=[f"{node},gs-01,0,3600,1,1,0,10,1" for node in SATELLITES],
    )


def list_rows(cluster, node, *arguments):
    rows = cluster.run_json(node, "risk", *arguments)["rows"]
    return {(row["node"], row["stream"] or row["group"]): row for row in rows}


def list_page_rows(browser):
    script = "return [...document.querySelectorAll('#checkpoints tr[data-key]')].map((row) => row.innerText)"
    return browser.execute_script(script)


def test_each_view_shows_checkpoints_and_single_copies_worst_first(browser, start_cluster, tmp_path):
    cluster = start_slow_fleet(start_cluster)
    push_path(cluster, write_random_file(tmp_path / "old.pt", 20_000), "--wait", stream="model")
    push_path(cluster, write_random_file(tmp_path / "log.txt", 3), "--wait", stream="logs")
    for step, rank in ((1, 0), (1, 1), (2, 0)):
        label = ("--group=job", f"--step={step}", "--run-id=a", f"--rank={rank}", "--rank-count=2")
        path = write_random_file(tmp_path / "rank.pt", 1000)
        cluster.run_command(SATELLITES[rank], "push", path, "--stream=ranks", *label, "--wait")
    path = write_random_file(tmp_path / "new.pt", LARGE_FILE_BYTES)
    for node in SATELLITES:
        cluster.run_command(node, "push", path, "--stream=model")

    def list_settled_rows(gateway):
        rows = list_rows(cluster, gateway)
        is_settled = all(
            (rows.get((node, "model"), {}).get("single_copy_bytes") or 0) > LARGE_FILE_BYTES / 2
            and rows.get((node, "job"), {}).get("checkpoint")
            for node in SATELLITES
        )
        expected_order = [("sat-02", "model"), ("sat-03", None), ("sat-01", "model"), ("sat-01", "job")]
        return is_settled and list(rows)[:4] == expected_order and rows

    for gateway in GATEWAYS:
        rows = wait_until(lambda gateway=gateway: list_settled_rows(gateway))
        assert rows["sat-02", "model"]["lacks_checkpoint"]
        assert rows["sat-01", "model"]["checkpoint"]["name"] == "old.pt"
        assert rows["sat-01", "model"]["report_age_s"] < rows["sat-01", "model"]["checkpoint"]["age_s"] + 2
        assert rows["sat-01", "job"]["checkpoint"]["size_bytes"] == 2000
        assert rows["sat-03", None]["single_copy_bytes"] is None
    assert list(list_rows(cluster, "archive-1", "--offset=2", "--limit=1")) == [("sat-01", "model")]
    assert list(list_rows(cluster, "archive-1", "--search=LOGS")) == [("sat-01", "logs")]
    assert {node for node, _ in list_rows(cluster, "archive-1", "--orbital-node=sat-02")} == {"sat-02"}
    assert re.search(
        r"^sat-02 +model +none +- +1 +\S+ MB", cluster.run_command("archive-1", "risk").stdout, re.M
    )
    own_rows = list_rows(cluster, "sat-01")
    assert own_rows["sat-01", "model"]["checkpoint"]["name"] == "old.pt"
    assert not own_rows["sat-01", "job"]["is_checkpoint_known"]
    assert "ask an archive node" in cluster.run_command("gs-01", "risk").stdout
    headers = get_token_header(cluster, "archive-1")
    metrics = send_request(open_connection(cluster, "archive-1"), "GET", "/metrics", headers=headers)[
        1
    ].decode()
    assert 'obt_checkpoint_age_seconds{group="",node="sat-02",stream="model"} +Inf' in metrics
    assert not re.search(r'obt_at_risk_bytes.*"sat-03"', metrics)

    browser.get(cluster.dashboard_url)
    page_rows = wait_until(lambda: list_page_rows(browser))
    assert re.match(r"sat-02\smodel\snothing on the ground.* MB", page_rows[0])
    assert "unknown" in page_rows[1]
    assert "old.pt" in page_rows[2]

    # A paused owner does not answer, and its successor has only what was passed on to it.
    for paused_gateway, gateway in (GATEWAYS, GATEWAYS[::-1]):
        with cluster.pause_node(paused_gateway):
            rows = list_rows(cluster, gateway)
        for node in SATELLITES:
            totals = [
                (row["single_copy_bytes"], row["unknown_bytes"])
                for key, row in rows.items()
                if key[0] == node
            ]
            assert (None, None) in totals or sum(map(sum, totals)) > LARGE_FILE_BYTES / 2


def test_restarted_gateway_does_not_report_pending_bytes_as_safe(start_cluster, tmp_path):
    cluster = start_cluster(contacts=["sat-01,gs-01,0,3600,1,1,0,10,1"])
    push_path(cluster, write_random_file(tmp_path / "model.pt", LARGE_FILE_BYTES))

    def get_row():
        return list_rows(cluster, "archive-1").get(("sat-01", "checkpoints"), {})

    wait_until(lambda: (get_row().get("single_copy_bytes") or 0) > LARGE_FILE_BYTES / 2)
    cluster.kill_node("sat-01")
    cluster.kill_node("archive-1")
    cluster.restart_node("archive-1")
    wait_until(lambda: (get_row().get("unknown_bytes") or 0) > LARGE_FILE_BYTES / 2)
    wait_until(lambda: get_row()["lacks_checkpoint"])
    assert get_row()["single_copy_bytes"] < LARGE_FILE_BYTES / 2
    metrics = send_request(open_connection(cluster, "archive-1"), "GET", "/metrics")[1].decode()
    assert float(re.findall(r"^obt_single_copy_bytes (\S+)", metrics, re.M)[0]) > LARGE_FILE_BYTES / 2


def test_dashboard_pages_and_filters_on_the_server(browser, cluster, tmp_path):
    for index in range(10):
        push_path(cluster, write_random_file(tmp_path / "file", 10), "--wait", stream=f"s{index}")
    browser.get(cluster.dashboard_url)
    wait_until(lambda: "1 to 8 of 10" in get_text(browser, "#checkpoints"))
    browser.find_element(By.CSS_SELECTOR, "#checkpoints .pager button:last-child").click()
    wait_until(lambda: "9 to 10 of 10" in get_text(browser, "#checkpoints"))
    Select(browser.find_element(By.CSS_SELECTOR, "[aria-label=Worst]")).select_by_value("age")
    wait_until(lambda: "1 to 8 of 10" in get_text(browser, "#checkpoints"))
    assert "s0" in list_page_rows(browser)[0]
    assert "worst=age" in browser.current_url
    browser.find_element(By.CSS_SELECTOR, "[aria-label=Filter]").send_keys("s9")
    wait_until(lambda: ["s9" in row for row in list_page_rows(browser)] == [True])
