"""The dashboard in headless Chromium. Set TWINBLOCK_SCREENSHOT_DIRECTORY to keep screenshots."""

import os

import pytest
from selenium import webdriver
from selenium.webdriver.common.by import By
from selenium.webdriver.common.keys import Keys

from dashboard_support import follow_link, open_browser, read_texts, wait_for_text
from harness.history import History
from harness.machine import scale_load, wait_until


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


def press_keys(browser, *keys):
    webdriver.ActionChains(browser).send_keys(*keys).perform()


def test_volumes_nodes_and_problems_are_linked_on_a_phone_with_a_keyboard(cluster):
    names = [cluster.create_volume(f"volume-{index:02}", size="1M") for index in range(60)]
    cluster.serve(*names[:55], node="dead-node").kill()
    cluster.serve(names[59], node="live-node")
    with open_browser(cluster) as browser:
        screen = {"width": 360, "height": 740, "deviceScaleFactor": 2, "mobile": True}
        browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", screen)

        def check_view(name, selector, expected_text):
            wait_for_text(browser, selector, expected_text)
            save_screenshot(browser, f"phone-{name}")
            assert browser.execute_script("return document.documentElement.scrollWidth") <= screen["width"]

        browser.get(cluster.run_json("cluster", "dashboard")["url"])
        check_view("overview", "#problem-count", "1 problem, worst: warning")
        follow_link(browser, "all 55")
        check_view("problem", "#list-range", "1 to 50 of 55")
        follow_link(browser, "Next")
        wait_for_text(browser, "#list-rows", "volume-54")

        follow_link(browser, "Volumes")
        wait_for_text(browser, "#list-range", "of 60")
        press_keys(browser, "/", "ME-59")
        wait_for_text(browser, "#list-range", "1 to 1 of 1")
        press_keys(browser, Keys.TAB)
        cluster.run("volume", "update", "volume-59", label="team=<b>")
        wait_for_text(browser, "#list-rows", "team=<b>")
        press_keys(browser, Keys.ENTER)
        check_view("volume", "#volume-fields", "live-node (exclusive)")
        assert read_texts(browser, "#problems li") == []
        target_id = cluster.get_replica_targets("volume-59")[0]
        follow_link(browser, target_id)
        wait_for_text(browser, "#list-title", f"on target {target_id}")

        follow_link(browser, "Nodes")
        check_view("nodes", "#list-rows .down", "down")
        follow_link(browser, "live-node")
        wait_for_text(browser, "#list-title", "attached by node live-node")
        assert read_texts(browser, "#list-rows td:first-child") == ["volume-59"]
        assert [
            entry for entry in browser.get_log("browser") if not entry["message"].startswith("chrome://")
        ] == []

        cluster.kill("manager-1")
        check_view("stale", "#error", "The manager cannot be reached.")
        wait_for_text(browser, "#data-age", " s old.")


def test_many_problems_leave_the_list_visible_on_a_phone(cluster):
    for index in range(12):
        cluster.serve(cluster.create_volume(f"volume-{index}", size="1M"), node=f"node-{index}").kill()
    with open_browser(cluster) as browser:
        screen = {"width": 360, "height": 740, "deviceScaleFactor": 1, "mobile": True}
        browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", screen)
        browser.get(cluster.run_json("cluster", "dashboard")["url"])
        follow_link(browser, "all 12 nodes")
        wait_for_text(browser, "#problems a", "node-9")
        cluster.kill(*(target["id"] for target in cluster.get_status()["targets"]))
        wait_for_text(browser, "#summary", "0 of 4 targets up")
        follow_link(browser, "Volumes")
        wait_for_text(browser, "#list-range", "of 12")
        save_screenshot(browser, "phone-many-problems")
        assert len(read_texts(browser, "#problems li")) > 4
        assert browser.find_element(By.ID, "list-rows").location["y"] < screen["height"]


def test_peak_search_pages_and_header_stay_correct(cluster):
    names = [
        cluster.create_volume(f"volume-{index:02}", size="1M", label="site=Москва") for index in range(51)
    ]
    with open_browser(cluster) as browser:
        browser.get(cluster.run_json("cluster", "dashboard")["url"])
        wait_for_text(browser, "#health", "ok")
        # Each navigation adds a sample.
        script = (
            "appendSample('iops', 7); return Array(200).fill(0).map((value) => appendSample('iops', value))"
        )
        assert set(browser.execute_script(script)) == {7}
        script = "const now = Date.now; Date.now = () => now() + 121000; return appendSample('iops', 0)"
        assert browser.execute_script(script) == 0

        follow_link(browser, "Volumes")
        wait_for_text(browser, "#list-range", "1 to 50 of 51")
        browser.execute_script("location.hash = formatLocation('volumes', {search: 'москва', offset: 50})")
        wait_for_text(browser, "#list-range", "51 to 51 of 51")
        cluster.run("volume", "delete", names[-1])
        wait_for_text(browser, "#list-range", "1 to 50 of 50")

        cluster.serve(names[0], node="dead-node").kill()
        wait_for_text(browser, "#summary", "1 attachment · 0 connected nodes")
        wait_until(lambda: "worst: warning" in browser.title, "the severity in the title")
        cluster.kill("manager-1")
        wait_for_text(browser, "#error", "twinblock cluster status")
        header_text = browser.find_element(By.TAG_NAME, "header").text
        assert "problem" not in header_text and "leader" not in header_text
        assert browser.title == "Twinblock: unknown"
