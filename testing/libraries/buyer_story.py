"""A buyer posts messages and edits a listing through each shop, while the buyer's site fails.

Arguments: the directory of a cluster with topology.yaml, and that of the built shops.
"""

import contextlib
import http.client
import json
import subprocess
import sys
import threading
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

CLUSTER_DIRECTORY, SHOP_DIRECTORY = sys.argv[1:]
TIMEOUT_SECONDS = 60


class Browser:
    """Thread-safe, like the cookie store of a real one."""

    def __init__(self):
        self.cookies = {}
        self.lock = threading.Lock()
        self.max_request_seconds = 0

    def send_request(self, port, method, path):
        """Returns the body, or None if the shop reports an error."""
        with self.lock:
            header = "; ".join(f"{name}={value}" for name, value in self.cookies.items())
        with contextlib.closing(http.client.HTTPConnection("127.0.0.1", port, timeout=TIMEOUT_SECONDS)) as connection:
            connection.request(method, path, headers={"Cookie": header})
            response = connection.getresponse()
            body = response.read().decode()
        with self.lock:
            for cookie in response.headers.get_all("Set-Cookie", []):
                name, value = cookie.split(";")[0].split("=")
                self.cookies[name] = value
                if "Max-Age=0;" in cookie:
                    del self.cookies[name]
        return body if response.status == 200 else None

    def send_until_success(self, port, method, path):
        start_time = time.monotonic()
        while (body := self.send_request(port, method, path)) is None:
            assert time.monotonic() < start_time + TIMEOUT_SECONDS, f"{method} {path} has failed for {TIMEOUT_SECONDS} s"
            time.sleep(0.1)
        self.max_request_seconds = max(self.max_request_seconds, time.monotonic() - start_time)
        return body


class Story:
    """The buyer uses the shop at site1, and a reader that at site3."""

    def __init__(self, name, buyer_port, reader_port):
        self.name, self.buyer_port, self.reader_port = name, buyer_port, reader_port
        self.message, self.listing = (f"/{keyspace}@site1/{uuid.uuid4()}" for keyspace in ("messages", "listings"))
        self.edit_count = self.seen_count = 0
        self.buyer = Browser()
        self.is_finished = False

    def run_buyer(self):
        browser = self.buyer
        while not self.is_finished:
            number = self.edit_count + 1
            for path in (self.message, self.listing):
                browser.send_until_success(self.buyer_port, "PUT", f"{path}?{number}")
            for port in (self.reader_port, self.buyer_port):
                values = [browser.send_until_success(port, "GET", path) for path in (self.listing, self.message)]
                assert values == [str(number)] * 2, f"{self.name}: the buyer wrote {number} and read {values}"
            self.edit_count = number

    def run_reader(self):
        browser = Browser()
        while not self.is_finished:
            listing = int(browser.send_until_success(self.reader_port, "GET", self.listing) or 0)
            message = int(browser.send_until_success(self.reader_port, "GET", self.message) or 0)
            assert message >= listing >= self.seen_count, f"{self.name}: {listing=} {message=} after {self.seen_count}"
            self.seen_count = listing
            time.sleep(0.02)


def run_cluster_command(*arguments):
    command = ["bin/causalkv", "cluster", *arguments, "--directory", CLUSTER_DIRECTORY]
    return subprocess.run(command, check=True, stdout=subprocess.PIPE).stdout


def list_shop_commands(nodes):
    """The first of nodes is at the shops' site."""
    urls = [f"redis://127.0.0.1:{node['resp_port']}" for node in nodes]
    return {
        "wsgi": [sys.executable, "shop.py", *urls],
        "express": ["node", "shop.js", *urls],
        "spring": [
            "java", "-Xmx256m", "-XX:TieredStopAtLevel=1", "-cp", "classes:lib/*", "shop.Shop", f"--seed=127.0.0.1:{nodes[0]['port']}",
            f"--site={nodes[0]['site']}", "--server.port=0", "--server.address=127.0.0.1", "--spring.main.banner-mode=off",
            "--logging.pattern.console=", "--logging.file.name=spring.log"],
    }


def start_shops(stack, nodes):
    log_file = stack.enter_context(open(f"{SHOP_DIRECTORY}/shops.log", "a"))
    processes = {}
    for name, command in list_shop_commands(nodes).items():
        processes[name] = stack.enter_context(subprocess.Popen(command, cwd=SHOP_DIRECTORY, stdout=subprocess.PIPE, stderr=log_file))
        stack.callback(processes[name].kill)
    return processes


def check_parallel_requests(near_ports, far_ports):
    """One browser writes through all shops at once. Each distant shop then merges the cookies of the three languages."""
    browser = Browser()
    browser.cookies = {"ckv.corrupt": "corrupt", "ckv.junk": "_" * 40}
    for far_port in far_ports:
        paths = [f"/carts@site1/{uuid.uuid4()}" for _ in range(12)]
        with ThreadPoolExecutor(len(paths)) as executor:
            list(executor.map(lambda port, path: browser.send_until_success(port, "PUT", f"{path}?1"), near_ports * 4, paths))
        assert [browser.send_until_success(far_port, "GET", path) for path in paths] == ["1"] * len(paths)
        assert len(browser.cookies) == 1, browser.cookies


def wait_for_edits(stories, tasks):
    """Returns once each reader has seen two edits that began after this call."""
    deadline = time.monotonic() + TIMEOUT_SECONDS
    for story, expected_count in [(story, story.edit_count + 3) for story in stories]:
        while story.seen_count < expected_count:
            for task in tasks:
                if task.done():
                    task.result()
            assert time.monotonic() < deadline, f"{story.name}: {story.seen_count=} {story.edit_count=} {expected_count=}"
            time.sleep(0.05)


def run_stories(stories):
    with ThreadPoolExecutor(2 * len(stories)) as executor:
        tasks = [executor.submit(run) for story in stories for run in (story.run_buyer, story.run_reader)]
        try:
            wait_for_edits(stories, tasks)
            for fault in ("power_loss", "partition"):
                for story in stories:
                    story.buyer.max_request_seconds = 0
                run_cluster_command("fault", fault, "site:site1")
                wait_for_edits(stories, tasks)
                print(f"slowest request in the {fault}:", *(f"{story.name}={story.buyer.max_request_seconds:.2f}s" for story in stories))
                run_cluster_command("heal")
                # The clients return to site1 within 6 s.
                end_time = time.monotonic() + 6
                while fault == "power_loss" and time.monotonic() < end_time:
                    wait_for_edits(stories, tasks)
        finally:
            for story in stories:
                story.is_finished = True
        for task in tasks:
            task.result()


def main():
    nodes = json.loads(run_cluster_command("status", "--json"))["nodes"]
    with contextlib.ExitStack() as stack:
        near_ports, far_ports = (
            {name: int(process.stdout.readline()) for name, process in processes.items()}
            for processes in [start_shops(stack, nodes), start_shops(stack, nodes[::-1])])
        check_parallel_requests(list(near_ports.values()), list(far_ports.values()))
        run_stories([Story(name, near_ports[name], far_ports[name]) for name in near_ports])


if __name__ == "__main__":
    main()
