"""The dashboard and the lab's HTML report, in headless Chromium."""

import datetime
import os

from browser_support import click_button, get_text
from command_support import FUTURE_CONTACT, list_transfers, push_path, write_random_file
from lab_support import Cluster, run_obt, wait_until, write_scenario, write_table
from selenium.webdriver import Keys
from selenium.webdriver.common.by import By
from selenium.webdriver.support.ui import Select


def test_shows_a_blocked_stream_until_it_is_unblocked(browser, cluster, tmp_path):
    push_path(cluster, write_random_file(tmp_path / "model.pt"), "--wait")
    failed = cluster.run_json("sat-01", "pull", "missing", "--stream", "s", "--wait", expected_status=5)
    browser.get(cluster.dashboard_url)
    wait_until(lambda: "blocked stream" in get_text(browser, "#problems"))
    wait_until(lambda: browser.find_elements(By.CSS_SELECTOR, "#passes rect.open"))
    assert "token" not in browser.current_url
    assert "gs-01" in get_text(browser, "#nodes")

    click_button(browser, "Details")
    wait_until(lambda: f"obt abandon {failed['id']}" in get_text(browser, "dialog"))
    click_button(browser, "Close")
    cluster.run_command("archive-1", "abandon", failed["id"])
    wait_until(lambda: "blocked stream" not in get_text(browser, "#problems"))
    Select(browser.find_element(By.CSS_SELECTOR, "#transfers select")).select_by_visible_text("Visible")
    wait_until(lambda: "model.pt" in get_text(browser, "#transfers"))

    push_path(cluster, tmp_path / "model.pt", "--deadline", 0, "--if-infeasible", "refuse", expected_status=3)
    wait_until(lambda: "transfer refused" in get_text(browser, "#problems"))

    cluster.kill_node("archive-1")
    wait_until(lambda: "Not updated" in get_text(browser, "#connection"))


def test_asks_for_the_token_and_shows_names_as_text_with_a_range_map(browser, start_cluster, tmp_path):
    cluster = start_cluster(contacts=FUTURE_CONTACT)
    name = "<img src=x>.pt"
    push_path(cluster, write_random_file(tmp_path / name))
    address, token = cluster.run_json("sat-01", "dashboard")["url"].split("#token=")
    browser.get(address)
    wait_until(lambda: get_text(browser, "#login"))
    browser.find_element(By.CSS_SELECTOR, "#login input").send_keys(token)
    click_button(browser, name)
    wait_until(lambda: browser.find_elements(By.CSS_SELECTOR, "dialog .bar rect[width='100%']"))
    assert name in get_text(browser, "dialog")
    assert browser.find_elements(By.TAG_NAME, "img") == []


def test_lab_run_leaves_an_html_report(browser, run_lab, tmp_path):
    report = run_lab(
        contacts=["sat-01,gs-01,0,5,50,5,2,10,1"],
        transfers=["0,sat-01,push,s,1000000"],
        events=["4,clock_skew,archive-1,,1"],
        duration_s=5,
    )
    browser.get((tmp_path / "output" / "report.html").as_uri())
    assert "every promise held" in get_text(browser, "#violations")
    assert f"{report['downlink_efficiency']:.1%}" in get_text(browser, ".tiles")
    assert len(browser.find_elements(By.CSS_SELECTOR, "#passes rect")) == 2
    assert "clock_skew archive-1" in get_text(browser, "#events")
    assert "1.0 MB" in get_text(browser, "#transfers")


def test_address_restores_the_view_and_refreshes_keep_the_focus(browser, start_cluster, tmp_path):
    cluster = start_cluster(contacts=FUTURE_CONTACT)
    name = "n" * 90
    transfer = push_path(cluster, write_random_file(tmp_path / name))
    url = cluster.run_json("sat-01", "dashboard")["url"]
    browser.get(url + "\u20ac")
    wait_until(lambda: get_text(browser, "#login"))
    browser.get(url)
    click_button(browser, name)
    browser.refresh()
    wait_until(lambda: transfer["id"] in get_text(browser, "dialog"))
    click_button(browser, "Close")

    browser.execute_script("document.querySelector('#transfers td button').focus()")
    connection_text = get_text(browser, "#connection")
    wait_until(lambda: get_text(browser, "#connection") != connection_text)
    assert browser.execute_script("return document.activeElement.textContent") == name
    for width in (390, 1440):
        browser.set_window_size(width, 1200)
        section = browser.find_element(By.ID, "transfers")
        assert section.get_property("scrollWidth") <= section.get_property("clientWidth")

    browser.execute_script("getSelection().selectAllChildren(document.querySelector('#transfers td button'))")
    push_path(cluster, write_random_file(tmp_path / "second"))
    wait_until(lambda: "second" in get_text(browser, "#transfers"))
    assert browser.execute_script("return getSelection().toString()") == name
    assert browser.switch_to.active_element.text == name


def test_unblock_command_of_a_station_works_and_the_page_follows(browser, cluster):
    failed = cluster.run_json("sat-01", "pull", "missing", "--stream", "s", "--wait", expected_status=5)
    browser.get(cluster.run_json("gs-01", "dashboard")["url"])
    [command] = wait_until(
        lambda: [code.text for code in browser.find_elements(By.CSS_SELECTOR, "#problems code")]
    )
    browser.get(f"{cluster.dashboard_url}&transfer={failed['id']}")
    wait_until(lambda: command in get_text(browser, "dialog"))
    browser.find_element(By.CSS_SELECTOR, "dialog code").click()
    assert browser.execute_script("return getSelection().toString()") == command
    run_obt(*command.split()[1:], env={**os.environ, "OBT_CLUSTER": str(cluster.cluster_file)})
    wait_until(lambda: "abandoned on request" in get_text(browser, "dialog"))


def test_link_opens_its_transfer_after_the_token_and_shows_compression_and_deletion(
    browser, cluster, tmp_path
):
    (tmp_path / "log.txt").write_text("loss 0.25\n" * 200_000)
    transfer = push_path(cluster, tmp_path / "log.txt", "--wait")
    address, token = cluster.dashboard_url.split("#token=")
    browser.get(f"{address}#transfer={transfer['id']}&zoom=3")
    wait_until(lambda: get_text(browser, "#login"))
    assert "rejects" not in get_text(browser, "#login")
    browser.find_element(By.CSS_SELECTOR, "#login input").send_keys(token[:-1])
    wait_until(lambda: "rejects this token" in get_text(browser, "#login"))
    browser.find_element(By.CSS_SELECTOR, "#login input").send_keys(token[-1])
    wait_until(lambda: "(ratio " in get_text(browser, "dialog"))
    wait_until(
        lambda: (
            "log.txt" in get_text(browser, "#checkpoints") and "2.0 MB (99%)" in get_text(browser, ".tiles")
        )
    )
    assert "NaN" not in browser.find_element(By.TAG_NAME, "main").get_property("innerHTML")
    cluster.run_command("archive-1", "rm", "sat-01/checkpoints/1")
    wait_until(lambda: "deleted" in get_text(browser, "dialog"))
    for text in (
        get_text(browser, "dialog"),
        cluster.run_command("archive-1", "status", transfer["id"]).stdout,
    ):
        assert "deleted" in text
        assert transfer["path"] not in text


def test_filter_selects_transfers_and_hides_no_problem(browser, cluster, tmp_path):
    for name in ("Alpha.pt", "beta.pt"):
        push_path(cluster, write_random_file(tmp_path / name), "--wait")
    cluster.run_command("sat-01", "pull", "missing", "--stream", "s", "--wait", expected_status=5)
    for text, expected_names in {
        "alph": ["Alpha.pt"],
        "SAT-": ["beta.pt", "Alpha.pt"],
        "gs-01": [],
        "beta": ["beta.pt"],
        "%25": [],
    }.items():
        browser.get(f"{cluster.dashboard_url}&state=visible&filter={text}")
        script = "return [...document.querySelectorAll('#transfers td button')].map((link) => link.innerText)"
        wait_until(lambda names=expected_names, script=script: browser.execute_script(script) == names)
        assert "blocked stream" in get_text(browser, "#problems")


def test_keyboard_opens_a_pass_with_its_plots_and_keeps_the_focus(browser, cluster, tmp_path):
    for index in range(16):
        push_path(cluster, write_random_file(tmp_path / f"file-{index}"))
    browser.get(cluster.dashboard_url + "&state=")
    [bar] = wait_until(lambda: browser.find_elements(By.CSS_SELECTOR, "#passes [data-key][tabindex='0']"))
    browser.execute_script("arguments[0].focus()", bar)
    browser.switch_to.active_element.send_keys(Keys.ENTER)
    wait_until(lambda: len(browser.find_elements(By.CSS_SELECTOR, "dialog .plot")) == 3)
    browser.switch_to.active_element.send_keys(Keys.ESCAPE)
    wait_until(lambda: browser.switch_to.active_element == bar)
    click_button(browser, "Next")
    wait_until(lambda: "Page 2" in get_text(browser, "#transfers"))
    assert browser.switch_to.active_element.text == "Next"


def test_visible_tile_omits_deleted_files(browser, cluster, tmp_path):
    for name in "abc":
        push_path(cluster, write_random_file(tmp_path / name), "--wait")
    cluster.run_command("archive-1", "rm", "sat-01/checkpoints/1")
    browser.get(cluster.dashboard_url)
    script = "return [...document.querySelectorAll('.tiles > *')].map((tile) => tile.textContent)"
    wait_until(lambda: {"Visible2", "2Visible"} & set(browser.execute_script(script)))


def test_dialog_of_a_planned_pass_follows_it_when_it_begins(browser, start_cluster):
    contacts = ("sat-01,gs-01,0,3600,200,50,0,10,1", "sat-01,gs-02,10,3600,200,50,0,10,1")
    cluster = start_cluster(nodes=("sat-01", "gs-01", "gs-02", "archive-1"), contacts=contacts)
    browser.get(cluster.dashboard_url)
    script = """return [...document.querySelectorAll('#passes g[role=button]')]
        .find((bar) => bar.textContent.includes('over gs-02'))?.dispatchEvent(new Event('click'))"""
    wait_until(lambda: browser.execute_script(script))
    wait_until(lambda: "in progress" in get_text(browser, "dialog"))


def test_name_of_a_node_selects_no_longer_name(browser, start_cluster, tmp_path):
    cluster = start_cluster(
        nodes=("sat-1", "sat-10", "gs-01", "archive-1"),
        contacts=[f"{node},gs-01,0,3600,200,50,2,10,1" for node in ("sat-1", "sat-10")],
    )
    for node in ("sat-1", "sat-10"):
        cluster.run_command(node, "push", write_random_file(tmp_path / "file"), "--stream", "s", "--wait")
    browser.get(f"{cluster.dashboard_url}&state=")
    sections = ("#nodes", "#checkpoints", "#transfers", "#passes", "#pass-history")
    wait_until(lambda: all("sat-10" in get_text(browser, section) for section in sections))
    click_button(browser, "sat-1")
    wait_until(lambda: not any("sat-10" in get_text(browser, section) for section in sections))
    assert all("sat-1" in get_text(browser, section) for section in sections)


def test_new_order_or_filter_shows_the_first_page_of_passes(browser, start_cluster):
    stations = [f"gs-{index}" for index in range(6)]
    cluster = start_cluster(
        nodes=("sat-01", *stations, "archive-1"),
        contacts=[f"sat-01,{station},0,3600,20,5,2,10,1" for station in stations],
    )
    browser.get(cluster.dashboard_url)
    for change_selection in (
        lambda: Select(browser.find_element(By.CSS_SELECTOR, "[aria-label=Order]")).select_by_value("newest"),
        lambda: browser.find_element(By.CSS_SELECTOR, "[aria-label=Filter]").send_keys("sat"),
    ):
        wait_until(lambda: "1 to 5 of" in get_text(browser, "#pass-history"))
        browser.find_element(By.CSS_SELECTOR, "#pass-history .pager button:last-child").click()
        assert "6 to " in get_text(browser, "#pass-history")
        change_selection()
    wait_until(lambda: "1 to 5 of" in get_text(browser, "#pass-history"))


def test_address_keeps_the_position_of_the_timeline(browser, cluster):
    browser.get(f"{cluster.dashboard_url}&zoom=4&position=0.25")
    wait_until(lambda: browser.find_elements(By.CSS_SELECTOR, "#passes svg"))
    assert "position=0.25" in browser.current_url


def test_token_field_survives_a_long_paste(browser, cluster):
    address, token = cluster.dashboard_url.split("#token=")
    browser.get(f"{address}#token={'x' * 100_000}")
    wait_until(lambda: "rejects this token" in get_text(browser, "#login"))
    browser.find_element(By.CSS_SELECTOR, "#login input").send_keys(token)
    wait_until(lambda: "gs-01" in get_text(browser, "#nodes"))


def test_eta_stays_known_while_a_pass_starts_late(browser, start_cluster, tmp_path):
    cluster = start_cluster(
        contacts=["sat-01,gs-01,0,6,1,1,0,10,1", "sat-01,gs-01,60,3600,1,1,0,10,1"],
        plan=["sat-01,gs-01,0,6,1,1", "sat-01,gs-01,12,3600,1,1"],
    )
    push_path(cluster, write_random_file(tmp_path / "model.pt", 5_000_000))
    browser.get(cluster.dashboard_url)
    wait_until(lambda: "model.pt" in get_text(browser, "#transfers"))

    def is_pass_overdue():
        page = cluster.run_json("archive-1", "status")
        start, now = map(
            datetime.datetime.fromisoformat, (page["transfers"][0]["next_pass"]["start"], page["time"])
        )
        is_waiting = page["transfers"][0]["reason_code"] == "waiting_for_contact"
        return is_waiting and datetime.timedelta(seconds=2) < now - start

    wait_until(lambda: list_transfers(cluster, "archive-1")[0]["eta"])
    wait_until(is_pass_overdue)
    browser.refresh()
    wait_until(lambda: "waiting for a contact" in get_text(browser, "#transfers"))
    assert get_text(browser, "#transfers td[data-column=ETA]").startswith("in ")


def test_shows_a_route_over_crosslinks_and_the_bytes_that_a_pass_relayed(browser, tmp_path):
    scenario = write_scenario(
        tmp_path / "scenario",
        nodes=("sat-01", "sat-02", "sat-03", "gs-01", "archive-1"),
        contacts=("sat-01,gs-01,0,3600,2,2,0,10,1",),
    )
    links = ["sat-01,sat-02,0,3600,50", "sat-02,sat-03,0,3600,50"]
    write_table(scenario / "crosslink_plan.csv", "node,peer,start,end,mbps", links)
    write_table(
        scenario / "crosslinks.csv",
        "node,peer,start,end,mbps,loss_percent,delay_ms",
        [f"{link},0,5" for link in links],
    )
    cluster = Cluster(scenario, tmp_path / "output")
    try:
        cluster.run_command("sat-03", "push", write_random_file(tmp_path / "model", 30_000_000), "--stream=s")
        browser.get(cluster.dashboard_url)
        wait_until(
            lambda: "in the pass of sat-01, 2 hops away through sat-02" in get_text(browser, "#transfers")
        )
        wait_until(lambda: browser.find_elements(By.CSS_SELECTOR, "#pass-history td button"))[0].click()
        wait_until(lambda: "sat-03: " in get_text(browser, "dialog"))
    finally:
        cluster.stop_processes()
