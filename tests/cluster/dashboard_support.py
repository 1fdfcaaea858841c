"""Operates the dashboard in headless Chromium."""

import contextlib

from selenium import webdriver
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.by import By
from selenium.webdriver.common.keys import Keys

from harness.machine import wait_until

BROWSER_ARGUMENTS = [
    "--headless=new",
    "--no-sandbox",
    "--no-proxy-server",
    "--disable-background-networking",
    "--disable-component-update",
    "--ignore-certificate-errors",
    "--window-size=1920,1200",
]


@contextlib.contextmanager
def open_browser(cluster):
    options = webdriver.ChromeOptions()
    for argument in [*BROWSER_ARGUMENTS, f"--user-data-dir={cluster.work_directory}/browser"]:
        options.add_argument(argument)
    options.set_capability("goog:loggingPrefs", {"browser": "ALL"})
    with webdriver.Chrome(service=Service("/usr/bin/chromedriver"), options=options) as browser:
        yield browser


def read_texts(browser, selector):
    script = "return [...document.querySelectorAll(arguments[0])].map((element) => element.textContent)"
    return browser.execute_script(script, selector)


def wait_for_text(browser, selector, expected_text):
    wait_until(
        lambda: expected_text in " ".join(read_texts(browser, selector)), f"{expected_text!r} in {selector}"
    )


def follow_link(browser, text):
    wait_until(lambda: browser.find_elements(By.LINK_TEXT, text), f"the link {text!r}")[0].send_keys(
        Keys.ENTER
    )
