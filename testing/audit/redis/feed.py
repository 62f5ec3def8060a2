"""Checks the change feed and listings under random faults. Arguments: a seed, and the seconds of faults."""

import itertools
import random
import sys
import time

import redis

from harness import HOME, Cluster, Session, check_condition, counts, retry_call, run_in_parallel

WRITER_COUNT = 12
FIELDS = (None, "f1", "f2")
TOPOLOGY = (HOME / "testing/audit/five-sites.yaml").read_text().replace(
    "keyspaces:\n", "keyspaces:\n  catalog: {replicas: 3, change_feed_hours: 1}\n")

values = {}
"""The final value of each (key, field). A writer repeats a plain write until it is acknowledged, and its values increase."""
counters = set()
finished_tasks = set()


def write_items(cluster, index):
    session, generator = Session(cluster, index), random.Random(index)
    own_values = {}
    for sequence in itertools.count(1):
        if "faults" in finished_tasks:
            break
        key = f"catalog/w{index}-{generator.randrange(sequence // 3 + 1)}"
        field, choice = generator.choice(FIELDS), generator.random()
        if choice < 0.01:
            check_listing(session, index, own_values, generator)
        elif choice < 0.2:
            counter = f"catalog/counter{index}-{generator.randrange(sequence // 20 + 1)}"
            counters.add(counter)
            try:
                session.run_command("INCR", counter)
            except redis.RedisError:
                time.sleep(0.1)
        elif choice < 0.35:
            session.retry_command("DEL", key)
            own_values.update({(key, each): None for each in FIELDS})
        else:
            session.retry_command(*(("SET", key, sequence) if field is None else ("HSET", key, field, sequence)))
            own_values[key, field] = str(sequence)
        counts["writes"] += 1
    values.update(own_values)
    finished_tasks.add(index)


def check_listing(session, index, own_values, generator):
    keys, cursor = [], 0
    while True:
        session.move_to_node(generator.randrange(100))
        cursor, page = session.retry_command("SCAN", cursor, "MATCH", "catalog/*", "COUNT", generator.choice([200, 1000]))
        keys += page
        if int(cursor) == 0:
            break
    listed = sorted(key for key in keys if key.startswith(f"catalog/w{index}-"))
    expected = sorted({key for (key, _), value in own_values.items() if value is not None})
    check_condition(listed == expected, "a listing has each own key once",
                    f"{len(listed)} keys, differing in {set(listed) ^ set(expected)}")


class Consumer:
    def __init__(self, cluster, name, start, limit):
        self.name, self.limit, self.mirror, self.highest_values = name, limit, {}, {}
        self.session = Session(cluster)
        self.cursors = self.session.retry_command("FEED", "CURSORS", "catalog", start)

    def read_pages(self):
        """Returns whether all cursors have caught up."""
        if random.random() < 0.05:
            self.session.move_to_node(random.randrange(100))
            self.cursors = retry_call(self.divide_cursors)
        has_caught_up = True
        for index, cursor in enumerate(self.cursors):
            self.cursors[index], changes, is_caught_up, errors = self.session.retry_command("FEED", "READ", cursor, "COUNT", self.limit)
            check_condition(all("(retryable" in error for error in errors), "no permanent feed error", f"{self.name}: {errors}")
            has_caught_up &= is_caught_up and not errors
            for key, field, value, _ in changes:
                check_condition(field in FIELDS, "a change has a written field", f"{self.name}: {key} {field!r}")
                self.mirror[key, field] = value
                if value is not None:
                    highest = self.highest_values.get((key, field), 0)
                    check_condition(int(value) >= highest, "a key never goes back", f"{self.name}: {key} {field} {value} < {highest}")
                    self.highest_values[key, field] = int(value)
        return has_caught_up

    def divide_cursors(self):
        connection = self.session.cluster.connect_redis(random.choice(self.session.cluster.nodes), timeout=1)
        return connection.execute_command("FEED", "DIVIDE", random.randint(1, 3), *self.cursors)

    def follow_feed(self, interval):
        while not finished_tasks.issuperset(range(WRITER_COUNT)):
            if self.read_pages():
                time.sleep(interval)

    def check_mirror(self):
        deadline = time.monotonic() + 600
        while not self.read_pages():
            if time.monotonic() > deadline:
                raise TimeoutError(f"{self.name} has not caught up")
        for item in values.keys() | self.mirror.keys():
            check_condition(self.mirror.get(item) == values.get(item), "a mirror has the final value",
                            f"{self.name}: {item} is {self.mirror.get(item)}, not {values.get(item)}")


def inject_faults(cluster, generator, seconds, consumers):
    deadline = time.monotonic() + seconds
    try:
        while time.monotonic() < deadline:
            action = generator.choice(["kill", "pause", "power_loss", "wipe", "disk_rollback", "partition", "move", "split"])
            site, other_site = generator.sample(cluster.list_sites(), 2)
            if action in ("move", "split"):
                change = ["set-keyspace", "catalog", f"--replicas={generator.choice([3, 4])}", "--allow-lower-protection"]
                cluster.run_command("topology", *(change if action == "move" else ["add-node", site]), check=False)
                cluster.refresh_nodes()
            else:
                cluster.run_command("cluster", "fault", action, f"site:{site}")
                if generator.random() < 0.4:
                    cluster.run_command("cluster", "fault", generator.choice(["kill", "pause"]), f"site:{other_site}")
                time.sleep(generator.uniform(1, 8))
                cluster.run_command("cluster", "heal")
            consumers.append(Consumer(cluster, f"copy-{len(consumers)}", "COPY", 20))
            consumers[-1].read_pages()
    finally:
        finished_tasks.add("faults")


def main():
    with Cluster(TOPOLOGY) as cluster:
        consumers = [Consumer(cluster, name, "NOW", limit) for name, limit in [("fast", 1000), ("small", 8), ("slow", 50), ("last", 100)]]
        tasks = [lambda index=index: write_items(cluster, index) for index in range(WRITER_COUNT)]
        tasks += [lambda consumer=consumer, interval=interval: consumer.follow_feed(interval)
                  for consumer, interval in zip(consumers, [0.02, 0.02, 7])]
        tasks.append(lambda: inject_faults(cluster, random.Random(int(sys.argv[1])), int(sys.argv[2]), consumers))
        run_in_parallel(lambda task: task(), tasks)
        time.sleep(10)
        reader = Session(cluster)
        values.update({(counter, None): reader.retry_command("GET", counter) for counter in counters})
        run_in_parallel(Consumer.check_mirror, consumers)


main()
