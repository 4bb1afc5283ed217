"""Drives headless Chromium."""

import os
import shutil

from selenium import webdriver
from selenium.common.exceptions import ElementNotInteractableException, StaleElementReferenceException
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.by import By
from selenium.webdriver.support.ui import WebDriverWait


def start_browser():
    options = webdriver.ChromeOptions()
    options.accept_insecure_certs = True  # Each test fleet has its own CA.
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
    return webdriver.Chrome(service=Service(shutil.which("chromedriver")), options=options)


def get_text(browser, selector):
    return browser.find_element(By.CSS_SELECTOR, selector).text


def click_button(browser, text):
    """Waits for the button to appear."""
    WebDriverWait(
        browser, 60, ignored_exceptions=[ElementNotInteractableException, StaleElementReferenceException]
    ).until(lambda _: browser.find_element(By.XPATH, f"//button[text()='{text}']").click() is None)
