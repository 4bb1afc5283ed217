"""The dashboard and the lab's HTML report, in headless Chromium."""

import os
import shutil

import pytest
from command_support import FUTURE_CONTACT, push_path, write_random_file
from lab_support import wait_until
from selenium import webdriver
from selenium.common.exceptions import StaleElementReferenceException
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.by import By
from selenium.webdriver.support.ui import Select, WebDriverWait


@pytest.fixture(scope="module")
def browser():
    options = webdriver.ChromeOptions()
    for switch in (
        "headless",
        "disable-gpu",
        "disable-dev-shm-usage",
        "disable-component-update",
        "window-size=1440,1200",
    ):
        options.add_argument(f"--{switch}")
    options.add_argument("--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.*")  # The pages work offline.
    if os.geteuid() == 0:
        options.add_argument("--no-sandbox")
    with webdriver.Chrome(service=Service(shutil.which("chromedriver")), options=options) as driver:
        yield driver


def get_text(browser, selector):
    return browser.find_element(By.CSS_SELECTOR, selector).text


def click_button(browser, text):
    """Retries if a refresh replaces the button."""
    WebDriverWait(browser, 60, ignored_exceptions=[StaleElementReferenceException]).until(
        lambda _: browser.find_element(By.XPATH, f"//button[text()='{text}']").click() is None
    )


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
        contacts=["sat-01,gs-01,0,5,50,5,2,10,1"], transfers=["0,sat-01,push,s,1000000"], duration_s=5
    )
    browser.get((tmp_path / "output" / "report.html").as_uri())
    assert "every promise held" in get_text(browser, "#violations")
    assert f"{report['downlink_efficiency']:.1%}" in get_text(browser, ".tiles")
    assert len(browser.find_elements(By.CSS_SELECTOR, "#passes rect")) == 2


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

    browser.execute_script("getSelection().selectAllChildren(document.querySelector('main'))")
    wait_until(lambda: "text is selected" in get_text(browser, "#connection"))
