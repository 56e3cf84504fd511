"""Tests the status page of a local cluster in Chromium.

Usage: check_page.py BINARY CLUSTER_DIRECTORY URL_OF_NODE_0 healthy|failures
"""

import os
import re
import shutil
import signal
import subprocess
import sys
from pathlib import Path

from playwright.sync_api import Page, expect, sync_playwright

BINARY, CLUSTER, URL = sys.argv[1], Path(sys.argv[2]), sys.argv[3]
NODE_COUNT, DRIVES_PER_NODE, ZONE_COUNT = 80, 23, 74_508


def send_signal(node: int, number: signal.Signals) -> None:
    os.kill(int((CLUSTER / f"pids/node-{node}.pid").read_text()), number)


def set_drive_fault(node: int, drive: str, fault: str) -> None:
    arguments = [f"--config={CLUSTER}/admin.toml", f"--node={node}", f"--drive={drive}"]
    subprocess.run([BINARY, "drive-fault", *arguments, fault], check=True)


def wait_for_refresh(page: Page) -> None:
    # The second request follows the rendering of the first.
    for pattern in ["**/zones/*", "**/status.json", "**/status.json"]:
        with page.expect_response(pattern):
            pass


def check_healthy_cluster(page: Page) -> None:
    page.goto(f"{URL}/#node-1")
    expect(page.locator("#health")).to_have_text("healthy")
    expect(page.locator("#zones")).to_contain_text("<img src=x>.drive")
    expect(page.locator("#zones")).to_contain_text(re.compile(r"12\d empty"))
    expect(page.locator("#nodes")).to_contain_text("<img src=y>")
    expect(page.locator("#bursts")).to_contain_text('/<img src="z">8.0 MiB')
    expect(page.locator("img")).to_have_count(0)
    expect(page.locator("#repair-value")).to_have_text("Nothing pending")
    expect(page.locator("#capacity-detail")).to_contain_text("0 B in the trash")
    expect(page.locator("progress:visible")).to_have_id("capacity-bar")
    expect(page.locator("svg")).to_contain_text(re.compile("iB/s02 min agonow"))

    for node in range(5):
        drives = page.request.get(f"{URL}/zones/{node}").json()
        marks = page.locator("#nodes tr").nth(node).locator("i:not(.metadata)")
        for index, drive in enumerate(drives):
            expect(marks.nth(index)).to_have_attribute("title", re.compile(drive["drive"]))

    selected = page.locator("#zones figcaption").nth(1)
    page.get_by_role("link", name="node 3").focus()
    selected.evaluate("(node) => getSelection().selectAllChildren(node)")
    wait_for_refresh(page)
    expect(page.get_by_role("link", name="node 3")).to_be_focused()
    assert "<img src=x>.drive" in page.evaluate("getSelection().toString()")


def check_deployment_on_phone(page: Page) -> None:
    status = page.request.get(f"{URL}/status.json").json()
    node, drive = status["nodes"][0], status["drives"][0] | {"zone_count": ZONE_COUNT}
    status["nodes"] = [node | {"node": index} for index in range(NODE_COUNT)]
    status["drives"] = [
        drive | {"drive": f"{index:016x}", "node": index // DRIVES_PER_NODE}
        for index in range(NODE_COUNT * DRIVES_PER_NODE)
    ]
    status["pending_repair_bytes"] = 1 << 40
    status["last_rebuild"] = {"rebuilt_bytes": 3 << 40}
    zones = [
        drive | {"path": f"/dev/{drive['drive']}", "zones": "##o." * (ZONE_COUNT // 4)}
        for drive in status["drives"][:DRIVES_PER_NODE]
    ]
    page.route("**/status.json", lambda route: route.fulfill(json=status))
    page.route("**/zones/*", lambda route: route.fulfill(json=zones))
    page.set_viewport_size({"width": 390, "height": 800})
    page.goto(URL)
    expect(page.locator("#nodes tr")).to_have_count(NODE_COUNT)
    expect(page.locator("#repair-bar")).to_have_js_property("value", 0.75)
    assert page.evaluate("document.documentElement.scrollWidth") == 390
    assert page.locator("#nodes tr").first.evaluate("(row) => row.offsetHeight") < 35
    page.get_by_role("link", name="node 2", exact=True).click()
    expect(page.get_by_text("Drives of node 2")).to_be_in_viewport()
    expect(page.locator("#zones canvas")).to_have_count(DRIVES_PER_NODE)
    expect(page.locator("#zones")).to_contain_text(f"{ZONE_COUNT // 2} finished")


def check_waiting_states(page: Page) -> None:
    status = page.request.get(f"{URL}/status.json").json()
    status |= {"degraded_segment_count": 214, "pending_repair_bytes": 0}
    page.route("**/status.json", lambda route: route.fulfill(json=status))
    page.route("**/zones/2", lambda route: None)
    page.goto(URL)
    expect(page.locator("#repair-value")).to_have_text("Waiting")
    expect(page.locator("#zones canvas")).to_have_count(2)
    page.get_by_role("link", name="node 2").click()
    expect(page.locator("#zones")).to_have_text("Loading…")
    page.route("**/status.json", lambda route: None)
    expect(page.locator("#problems")).to_contain_text("The status is late")


def check_failures(page: Page) -> None:
    page.goto(f"{URL}/#node-1")
    expect(page.locator("#actions")).to_contain_text("Start node 1 at")
    expect(page.locator("#zones")).to_contain_text("is unreachable")

    for drive in ["0", "1", "metadata"]:
        set_drive_fault(4, drive, "dead")
    page.goto(f"{URL}/#node-4")
    expect(page.locator("#nodes i.failed")).to_have_count(3)
    expect(page.locator("#zones figure.failed")).to_have_count(3)
    expect(page.locator("#zones canvas")).to_have_count(0)

    send_signal(0, signal.SIGSTOP)
    try:
        expect(page.locator("#health")).to_have_text("unknown", timeout=10_000)
    finally:
        send_signal(0, signal.SIGCONT)
    expect(page.locator("#age")).to_be_empty()

    for node in [2, 3]:
        send_signal(node, signal.SIGKILL)
    expect(page.locator("#problems")).to_contain_text("nodes are unreachable: 127.")
    expect(page.locator("#actions")).to_contain_text("Start the stopped nodes")

    send_signal(0, signal.SIGKILL)
    expect(page.locator("#actions")).to_contain_text(re.compile(r"Those on [\d., ]+ were up"))
    expect(page.locator("#age")).to_have_text(re.compile(r"is \d+ (s|min) old"))
    expect(page.locator("#nodes tr:visible")).to_have_count(5)


def main() -> None:
    expect.set_options(timeout=60_000)
    errors: list[Exception] = []
    checks = {
        "healthy": [check_healthy_cluster, check_deployment_on_phone, check_waiting_states],
        "failures": [check_failures],
    }
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(
            executable_path=shutil.which("chromium"), args=["--no-proxy-server"]
        )
        for check in checks[sys.argv[4]]:
            page = browser.new_page()
            page.on("pageerror", lambda error: errors.append(error))
            check(page)
            page.close()
            assert not errors, errors


if __name__ == "__main__":
    main()
