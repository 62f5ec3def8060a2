"""Sessions that each write their own keys in one causal chain. A cut must equal a prefix of every chain."""

import bisect
import collections
import contextlib
import datetime
import hashlib
import json
import math
import random
import threading
import time

from harness import Session, check_condition, counts, retry_call, run_in_parallel

KEYSPACES = ("listings", "orders")
FIELDS = ("a", "b", "c")
CLOCK_ERROR_SECONDS = 2
RETRY_TIMEOUT_SECONDS = 240

Value = collections.namedtuple("Value", "text expiry_millis")


class Chain:
    """Repeats each step until it is acknowledged. A value names its step, which is an index into steps."""

    def __init__(self, cluster, index):
        self.session, self.index, self.generator = Session(cluster, index), index, random.Random(index)
        self.steps, self.start_times, self.end_times = [], [], []
        self.items, self.string_keys = {}, []
        self.dependencies = []
        """(own step count, other chain, its step count): every later own step depends on that prefix of the other chain."""

    def run_step(self, chains):
        key = f"{self.generator.choice(KEYSPACES)}/w{self.index}-{self.generator.randrange(len(self.steps) // 4 + 1)}"
        size = self.generator.choices([20, 300, 5000, 70_000], [60, 30, 9.5, 0.5])[0]
        text = f"{len(self.steps)}:" + hashlib.shake_128(f"{key} {len(self.steps)}".encode()).hexdigest(size // 2)
        match self.generator.choices(["set", "expiry", "transaction", "delete", "batch", "read"], [6, 3, 1, 3, 3, 4])[0]:
            case "set":
                self.write_items({key: Value(text, None)}, ("SET", key, text))
                self.string_keys.append(key)
            case "expiry":
                expiry_millis = int(1000 * (time.time() + self.generator.choice([1, 20, 10**6])))
                self.write_items({key: Value(text, expiry_millis)}, ("SET", key, text, "PXAT", expiry_millis))
            case "transaction":
                self.write_items({key: Value(text, None)}, ("GETSET", key, text))
            case "delete":
                self.write_items({key: None}, ("DEL", key))
            case "batch":
                key += "h"
                deleted, first, second = self.generator.sample(FIELDS, 3)
                items = {f"{key}/{deleted}": None, f"{key}/{first}": Value(text, None), f"{key}/{second}": Value(text, None)}
                self.write_items(items, ("MULTI",), ("HDEL", key, deleted), ("HSET", key, first, text, second, text), ("EXEC",))
            case "read":
                self.read_key(self.generator.choice([self, self.generator.choice(chains)]))

    def write_items(self, items, *commands):
        self.start_times.append(time.time())
        self.steps.append(items)
        retry_call(lambda: self.session.run_commands(*commands), RETRY_TIMEOUT_SECONDS)
        self.end_times.append(time.time())
        self.items.update(items)
        counts["acknowledged writes"] += 1

    def read_key(self, chain):
        if not chain.string_keys:
            return
        key = self.generator.choice(chain.string_keys[-5:])
        text = retry_call(lambda: self.session.run_command("GET", key), RETRY_TIMEOUT_SECONDS)
        if chain is self:
            expected = self.items[key]
            check_condition(text == (expected and expected.text) or text is None and may_have_expired(expected, time.time()),
                            "a session reads its own write", f"{key} is {text!r:.30}, expected {expected!r:.50}")
        elif text is not None:
            self.dependencies.append((len(self.steps), chain, int(text.split(":")[0]) + 1))

    def find_prefixes(self, items, end_time):
        """Returns the step counts after which the chain's keys equal items, and the differing keys of the closest prefix."""
        differing_keys = set(items)
        prefixes, closest = [] if differing_keys else [0], (0, set(differing_keys))
        for step_index, step in enumerate(self.steps[:bisect.bisect(self.start_times, end_time)]):
            for key, expected in step.items():
                if items.get(key) == expected or key not in items and may_have_expired(expected, end_time):
                    differing_keys.discard(key)
                else:
                    differing_keys.add(key)
            if not differing_keys:
                prefixes.append(step_index + 1)
            if len(differing_keys) <= min(len(closest[1]), 20):
                closest = (step_index + 1, set(differing_keys))
        return prefixes, closest


def may_have_expired(value, wall_time):
    return value is not None and (value.expiry_millis or math.inf) / 1000 < wall_time + CLOCK_ERROR_SECONDS


@contextlib.contextmanager
def run_chains(cluster, chain_count):
    chains = [Chain(cluster, index) for index in range(chain_count)]
    stop_event = threading.Event()

    def run_steps(chain):
        while not stop_event.is_set():
            chain.run_step(chains)

    thread = threading.Thread(target=run_in_parallel, args=(run_steps, chains), daemon=True)
    thread.start()
    try:
        yield chains
    finally:
        stop_event.set()
    thread.join()


def export_items(cluster, *arguments, is_offline=False):
    """Runs `causalkv export`, and returns the values of the chains by chain index and key."""
    path = cluster.directory / "export.jsonl"
    cluster.run_command("export", str(path), *(f"--keyspace={name}" for name in KEYSPACES), *arguments, is_offline=is_offline)
    items_by_chain = collections.defaultdict(dict)
    for line in path.read_text().splitlines():
        item = json.loads(line)
        # Skips the reserved sort keys, which are not UTF-8.
        if "%FF" not in item["key"]:
            expiry = item.get("expires_at")
            expiry_millis = expiry and round(1000 * datetime.datetime.fromisoformat(expiry).timestamp())
            items_by_chain[int(item["key"].split("/w")[1].split("-")[0])][item["key"]] = Value(item["value"], expiry_millis)
    path.unlink()
    return items_by_chain


def check_cut(name, chains, items_by_chain, start_time, end_time):
    """Checks a cut that must have the writes acknowledged before start_time, and may omit values that expired before end_time."""
    prefixes_by_chain = {}
    for chain in chains:
        prefixes, (closest_count, differing_keys) = chain.find_prefixes(items_by_chain[chain.index], end_time)
        counts["items in checked cuts"] += len(items_by_chain[chain.index])
        check_condition(prefixes, "a cut is a prefix of a chain",
                        f"{name}, chain {chain.index}: after {closest_count} steps it differs in {sorted(differing_keys)[:5]}")
        if prefixes:
            prefixes_by_chain[chain] = prefixes
            acknowledged_count = bisect.bisect(chain.end_times, start_time)
            check_condition(prefixes[-1] >= acknowledged_count, "a cut has the acknowledged writes",
                            f"{name}, chain {chain.index}: {prefixes[-1]} of {acknowledged_count} steps")
    for chain, prefixes in prefixes_by_chain.items():
        for step_count, other_chain, other_count in list(chain.dependencies):
            if prefixes[0] > step_count and other_chain in prefixes_by_chain:
                check_condition(prefixes_by_chain[other_chain][-1] >= other_count, "a cut has the dependencies of its writes",
                                f"{name}: step {step_count} of chain {chain.index} needs {other_count} steps of chain {other_chain.index}")


def check_cluster(name, cluster, chains):
    start_time = time.time()
    check_cut(name, chains, export_items(cluster), start_time, time.time())
