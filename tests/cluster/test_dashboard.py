"""The dashboard in headless Chromium. Set TWINBLOCK_SCREENSHOT_DIRECTORY to keep screenshots."""

import contextlib
import os

import pytest
from selenium import webdriver
from selenium.webdriver.chrome.service import Service

from harness.history import History
from harness.machine import scale_load, wait_until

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


def save_screenshot(browser, name):
    if directory := os.environ.get("TWINBLOCK_SCREENSHOT_DIRECTORY"):
        browser.save_screenshot(f"{directory}/{name}.png")


@pytest.mark.slow
def test_dashboard_shows_load_and_failures(start_cluster):
    target_count = scale_load(160, minimum=10)
    cluster = start_cluster(targets=target_count, drives=10, drive_size="256M", racks=10)
    history = History(cluster, *(cluster.create_volume(f"volume-{index}", size="64M") for index in range(4)))
    url = cluster.run_json("cluster", "dashboard")["url"]
    with open_browser(cluster) as browser:
        browser.get(url.partition("#")[0])
        wait_for_text(browser, "#error", "bearer token is required")
        assert read_texts(browser, ".target") == []
        browser.get_log("browser")

        browser.get(url)
        wait_for_text(browser, "#health", "ok")
        assert "#" not in browser.current_url
        assert len(read_texts(browser, "#map .drive.up")) == 10 * target_count
        assert browser.execute_script("return document.documentElement.scrollHeight <= innerHeight")
        history.start_recorder("node")
        wait_for_text(browser, "#p99", "s")
        wait_until(lambda: read_texts(browser, "#iops") != ["0"], "nonzero IOPS")
        save_screenshot(browser, "healthy")

        # A drive path is text, whatever it contains.
        cluster.run("cluster", "down", cluster.directory, only="target-2")
        config_path = cluster.directory / "target-2" / "config.toml"
        config_path.write_text(config_path.read_text().replace("drive-3.img", "<img src=x>"))
        cluster.start(only="target-2")
        wait_for_text(browser, "#problems", "<img src=x>")
        cluster.wait_until_healthy()
        cluster.kill(*cluster.get_replica_targets("volume-0"))
        wait_for_text(browser, "#health", "unavailable")
        wait_for_text(browser, "#problems", "volume-0")
        wait_until(lambda: len(read_texts(browser, ".target.failed")) == 2, "two failed targets")
        save_screenshot(browser, "failed")

        assert read_texts(browser, "img") == []
        assert [
            entry for entry in browser.get_log("browser") if "status of 401" not in entry["message"]
        ] == []
        resources = browser.execute_script(
            "return performance.getEntriesByType('resource').map((entry) => entry.name)"
        )
        assert all(resource.startswith(url.partition("#")[0]) for resource in resources)

        cluster.kill("manager-1")
        wait_for_text(browser, "#health", "unknown")
        save_screenshot(browser, "disconnected")
