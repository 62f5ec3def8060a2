"""Runs Redis clients, a feed consumer and backups beside the benchmark's Java clients, and checks their results."""

import collections
import functools
import json
import random
import re
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import redis

from plan import DURATION_SECONDS, FEED_KEYSPACE, LAST_HEAL_SECOND, LAUNCHER, SITES

USERS_PER_SITE_AND_KIND = 2
KEYS_PER_USER = 64
THINK_SECONDS = 0.1
BACKUP_PAUSE_SECONDS = 5
# Shorter than the outage, so that a backup which cannot finish reports the cause.
BACKUP_RETRY_SECONDS = 15
EXPORT_THREAD_COUNT = 4
# The feed consumer and the final reads are at a site that does not fail.
STABLE_SITE = "eu3"
FEED_TIMEOUT_SECONDS = 30
# After this time every session sees an acknowledged write.
VISIBILITY_SECONDS = 3


@functools.cache
def get_client(host, port):
    return redis.Redis(host, port, socket_timeout=7, decode_responses=True)


class RedisUser:
    """Writes increasing numbers to its own keys, reads each back at another node, and increments its counter."""

    def __init__(self, run, site, has_token, index):
        self.run = run
        self.site = site
        self.kind = "token" if has_token else "site_session"
        self.token = "" if has_token else None
        self.key_prefix = f"{FEED_KEYSPACE}/{run.start_time}-{site}-{self.kind}-{index}-"
        self.random = random.Random(self.key_prefix)
        self.writes = []
        self.errors = []
        self.violations = []
        self.increment_count = 0
        self.last_count = 0

    def run_user(self):
        number = 0
        while self.run.get_second() < DURATION_SECONDS:
            time.sleep(THINK_SECONDS)
            number += 1
            try:
                if self.token is not None or self.run.list_live_nodes(self.site):
                    self.write_and_read(f"{self.key_prefix}{number % KEYS_PER_USER}", number)
                    self.increment_counter()
            except redis.RedisError as error:
                code = re.match(r"[A-Z_]{4,}\b", str(error))
                self.errors.append((round(self.run.get_second(), 1), code[0] if code else type(error).__name__, str(error)))

    def write_and_read(self, key, number):
        self.execute_command(self.site, "SET", key, number)
        self.writes.append((self.run.get_second(), key, number))
        value = self.execute_command(self.site if self.token is None else self.random.choice(SITES), "GET", key)
        if int(value or 0) != number:
            self.violations.append(f"GET {key} returned value={value} after the write of number={number}")

    def increment_counter(self):
        self.increment_count += 1
        count = self.execute_command(self.site, "INCR", self.key_prefix + "counter")
        if not self.last_count < count <= self.increment_count:
            self.violations.append(
                f"INCR {self.key_prefix}counter returned count={count} with last_count={self.last_count} in call {self.increment_count}")
        self.last_count = count
        self.writes.append((self.run.get_second(), self.key_prefix + "counter", count))

    def execute_command(self, site, *command):
        """Uses a random node of `site` that has power, or one of another site if there is none."""
        nodes = self.run.list_live_nodes(site)
        if not nodes and self.token is None:
            raise redis.ConnectionError(f"site={site} is down")
        node = self.random.choice(nodes or self.run.list_live_nodes(STABLE_SITE))
        client = get_client(node["host"], node["resp_port"])
        if self.token is None:
            return client.execute_command(*command)
        self.token, (reply,) = client.execute_command("SESSION", "RUN", self.token, len(command), *command)
        if isinstance(reply, redis.RedisError):
            raise reply
        return reply


class ClientRun:
    def __init__(self, plan, start_time, repository):
        self.plan = plan
        self.start_time = start_time
        self.repository = repository
        self.directory = plan.directory / f"clients-{start_time}"
        self.seed_options = ["--seed", plan.format_seeds()]
        self.users = [RedisUser(self, site, has_token, index)
                      for site in SITES for has_token in (True, False) for index in range(USERS_PER_SITE_AND_KIND)]

    def get_second(self):
        return time.time() - self.start_time

    def list_live_nodes(self, site):
        return self.list_live_nodes_at(site, int(self.get_second()))

    @functools.cache
    def list_live_nodes_at(self, site, second):
        down_ids = self.plan.find_node_ids("power_loss", second)
        return [node for node in self.plan.nodes if node["site"] == site and node["id"] not in down_ids]

    def run_clients(self):
        """Returns the summary."""
        self.directory.mkdir()
        cursor_file = self.directory / "cursor"
        feed_options = [*self.seed_options, "--site", STABLE_SITE]
        subprocess.run([LAUNCHER, "feed", "open", FEED_KEYSPACE, cursor_file, *feed_options], check=True, stdout=subprocess.DEVNULL)
        time.sleep(max(0, -self.get_second()))
        with (open(self.directory / "feed.jsonl", "w") as output, open(self.directory / "feed.log", "w") as log,
              subprocess.Popen([LAUNCHER, "feed", "read", cursor_file, "--follow", *feed_options], stdout=output, stderr=log) as consumer):
            try:
                with ThreadPoolExecutor(len(self.users)) as executor:
                    threads = [executor.submit(user.run_user) for user in self.users]
                    backups = self.create_backups()
                    for thread in threads:
                        thread.result()
                time.sleep(VISIBILITY_SECONDS)
                values_by_key = self.read_final_values()
                feed_violations = self.check_mirror(values_by_key)
            finally:
                consumer.terminate()
        (self.directory / "redis-errors.json").write_text(json.dumps({user.key_prefix: user.errors for user in self.users}))
        violations = [violation for user in self.users for violation in user.violations]
        violations += self.list_missing_writes("the cluster", values_by_key, float("inf")) + feed_violations
        with ThreadPoolExecutor(EXPORT_THREAD_COUNT) as executor:
            for missing_writes in executor.map(self.check_backup, [backup for backup in backups if backup["number"] is not None]):
                violations += missing_writes
        return {
            "violations": violations,
            "redis": {kind: self.summarize_users([user for user in self.users if user.kind == kind]) for kind in ("token", "site_session")},
            "mirrored_key_count": len(values_by_key),
            "backups": backups,
            "has_backup_during_faults": any(backup["number"] is not None and backup["end_s"] < LAST_HEAL_SECOND for backup in backups),
        }

    def create_backups(self):
        backups = []
        while (start_second := self.get_second()) < DURATION_SECONDS - BACKUP_PAUSE_SECONDS:
            with open(self.directory / "backup.log", "a") as log:
                output = subprocess.run([LAUNCHER, "backup", "create", self.repository, "--retry-seconds", str(BACKUP_RETRY_SECONDS),
                                         "--json", *self.seed_options], stdout=subprocess.PIPE, stderr=log).stdout
            result = json.loads(output)
            backups.append({"start_s": round(start_second, 1), "end_s": round(self.get_second(), 1),
                            "number": result.get("number"), "result": result})
            time.sleep(BACKUP_PAUSE_SECONDS)
        return backups

    def read_final_values(self):
        node = self.list_live_nodes(STABLE_SITE)[0]
        keys = sorted({key for user in self.users for _, key, _ in user.writes})
        values = get_client(node["host"], node["resp_port"]).mget(keys)
        return {key: int(value or 0) for key, value in zip(keys, values)}

    def list_missing_writes(self, source, values_by_key, end_second):
        return [f"{source} has value={values_by_key.get(key)} for key={key}, but number={number} was acknowledged at second={second:.1f}"
                for user in self.users for second, key, number in user.writes if second < end_second and values_by_key.get(key, 0) < number]

    def check_mirror(self, values_by_key):
        deadline = time.monotonic() + FEED_TIMEOUT_SECONDS
        while True:
            mirror = read_values(self.directory / "feed.jsonl")
            violations = [f"the mirror has value={mirror.get(key)} for key={key}, but the cluster has value={value}"
                          for key, value in values_by_key.items() if mirror.get(key) != value]
            if not violations or time.monotonic() > deadline:
                return violations
            time.sleep(1)

    def check_backup(self, backup):
        export_file = self.directory / f"backup-{backup['number']}.jsonl"
        subprocess.run([LAUNCHER, "export", export_file, "--backup", self.repository, "--number", str(backup["number"]),
                        "--keyspace", FEED_KEYSPACE], check=True, stdout=subprocess.DEVNULL)
        return self.list_missing_writes(f"backup {backup['number']}", read_values(export_file), backup["start_s"] - 0.1)

    def summarize_users(self, users):
        gaps_by_site = {}
        for site in SITES:
            seconds = [0, *sorted(second for user in users if user.site == site for second, _, _ in user.writes), DURATION_SECONDS]
            start, end = max(zip(seconds, seconds[1:]), key=lambda pair: pair[1] - pair[0])
            gaps_by_site[site] = f"{start:.1f} to {end:.1f}"
        return {
            "write_count": sum(len(user.writes) for user in users),
            "error_counts": collections.Counter(code for user in users for _, code, _ in user.errors),
            "longest_write_gap_s": gaps_by_site,
        }


def read_values(json_lines_file):
    """Returns the last value of each key. Ignores a line that is still being written."""
    items = map(json.loads, json_lines_file.read_text().split("\n")[:-1])
    return {item["key"]: int(item.get("value") or 0) for item in items}
