"""The dashboard shows the volume that an address means, and states only what the manager knows."""

import re
import time

import pytest

from dashboard_support import follow_link, open_browser, read_texts, wait_for_text
from harness.machine import wait_until
from operations_support import wait_for_problem
from recovery_support import open_volume


@pytest.fixture
def browser(cluster):
    with open_browser(cluster) as browser:
        browser.get(cluster.run_json("cluster", "dashboard")["url"])
        wait_for_text(browser, "#health", "ok")
        yield browser


def open_location(browser, fragment):
    browser.execute_script("location.hash = arguments[0]", fragment)


def test_page_of_a_volume_follows_it_through_a_rename_and_a_deletion(cluster, browser):
    cluster.create_volume("orders", "4M")
    cluster.create_volume("restored", "8M")
    open_location(browser, "#/volume?name=orders")
    wait_for_text(browser, "#volume-fields", "of 4 MiB")
    cluster.run("volume", "rename", "orders", "old")
    cluster.run("volume", "rename", "restored", "orders")
    wait_for_text(browser, "#volume-title", "Volume old (renamed from orders)")
    wait_for_text(browser, "#volume-fields", "of 4 MiB")

    cluster.run("volume", "delete", "old", retain="1d")
    cluster.create_volume("old", "16M")
    wait_for_text(browser, "#volume-fields", "retained for another")
    wait_for_text(browser, "#volume-fields", "of 4 MiB")
    cluster.run("volume", "purge", "old")
    wait_for_text(browser, "#view-error:not([hidden])", "has been deleted")


def test_retained_volume_is_counted_apart_and_its_links_work(cluster, browser):
    for name in ("first", "second", "orders"):
        cluster.create_volume(name, "4M")
    volume_id = cluster.show_volume("orders")["volume_id"]
    target_ids = cluster.get_replica_targets("orders")
    cluster.run("volume", "delete", "orders", retain="1d")
    wait_for_text(browser, "#summary", "2 volumes · 1 deleted but retained")
    follow_link(browser, "1 deleted but retained")
    wait_for_text(browser, "#list-title", "Deleted volumes")
    assert read_texts(browser, "#list-rows td:first-child") == ["orders"]

    cluster.pause(*target_ids)
    cluster.kill(*target_ids)
    wait_for_text(browser, "#summary", "2 of 4 targets up")
    wait_for_text(browser, "#health", "unavailable")
    follow_link(browser, f"orders~deleted-{volume_id}")
    wait_for_text(browser, "#volume-fields", "retained for another")


def test_page_of_a_dead_target_lists_the_volumes_that_lost_a_copy(start_cluster):
    cluster = start_cluster(targets=3)
    cluster.create_volume("data", "4M", copies=3)
    cluster.kill("target-1")
    cluster.wait_until_removed("target-1", "data")
    assert wait_for_problem(cluster, "target_down")["volumes"] == ["data"]
    with open_browser(cluster) as browser:
        browser.get(cluster.run_json("cluster", "dashboard")["url"])
        wait_for_text(browser, "#health", "degraded")
        open_location(browser, "#/volumes?target=target-1")
        wait_for_text(browser, "#list-title", "on target target-1")
        assert read_texts(browser, "#list-rows td:first-child") == ["data"]


def test_peak_names_the_time_that_it_covers(browser):
    start_time = time.monotonic()
    browser.refresh()
    for selector in ("#iops-detail", "#p99-detail"):
        wait_for_text(browser, selector, "peak")
        match = re.search(r"seen by this page in (\d+) s", read_texts(browser, selector)[0])
        assert match and int(match[1]) <= time.monotonic() - start_time + 1


def test_slow_request_follows_its_volume(cluster, browser):
    cluster.create_volume("orders", "4M", iops_limit=2)
    with open_volume(cluster, "orders") as handle:
        for index in range(5):
            handle.pread(4096, index * 4096)
        wait_until(lambda: cluster.run_json("slow-requests")["slow_requests"], "a slow request")
    cluster.run("volume", "rename", "orders", "old")
    cluster.create_volume("orders", "8M")
    assert cluster.run_json("slow-requests", volume="orders")["slow_requests"] == []
    assert {row["volume"] for row in cluster.run_json("slow-requests", volume="old")["slow_requests"]} == {
        "old"
    }
    follow_link(browser, "Slow IO")
    follow_link(browser, "old")
    wait_for_text(browser, "#volume-fields", "of 4 MiB")


def test_mistyped_address_keeps_the_token(browser):
    for fragment, expected_text in (("#volumes", "not a page"), ("#/volume", "names no volume")):
        open_location(browser, fragment)
        wait_for_text(browser, "#view-error:not([hidden])", expected_text)
    follow_link(browser, "Nodes")
    wait_for_text(browser, "#list-title", "Nodes")


def test_rebuild_card_names_the_missing_majority(start_cluster):
    cluster = start_cluster(targets=3)
    cluster.create_volume("data", "4M", copies=3)
    cluster.pause("target-1", "target-2")
    cluster.kill("target-1", "target-2")
    wait_for_problem(cluster, "no_quorum")
    with open_browser(cluster) as browser:
        browser.get(cluster.run_json("cluster", "dashboard")["url"])
        wait_for_text(browser, "#rebuild", "blocked")
        wait_for_text(browser, "#rebuild-detail", "majority")
        assert "being rebuilt" not in read_texts(browser, "#problems")[0]
