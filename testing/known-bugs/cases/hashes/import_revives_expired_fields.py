"""An import brings a hash's header, which replaces the stored one. Fields that have expired, and that the file does not have, return.

--control leaves out the import's reserved rows, so that the file has only the field.
"""

import time

from process_cluster import list_independent_sites, print_step, run_reproduction, wait_until

KEY = "sessions/alice"


def detect_violation(cluster, arguments):
    path = cluster.root / "sessions.jsonl"
    _, token = cluster.require_redis("s1", "", "HSET", KEY, "name", "alice")
    _, token = cluster.require_redis("s1", token, "EXPIRE", KEY, 86400)
    cluster.run_command("export", path)
    if arguments.control:
        path.write_text("".join(line for line in path.read_text().splitlines(keepends=True) if "%FF" not in line))
    _, token = cluster.require_redis("s1", token, "HSET", KEY, "one_time_code", 1234)
    _, token = cluster.require_redis("s1", token, "EXPIRE", KEY, 1)
    wait_until(lambda: cluster.require_redis("s1", token, "EXISTS", KEY)[0] == 0, 30)
    time.sleep(3)
    fields, token = cluster.require_redis("s1", token, "HKEYS", KEY)
    print_step(f"after the expiry: {fields}")
    print_step(cluster.run_command("import", path, "--progress-directory", cluster.root / "progress").stdout.strip())
    fields, _ = cluster.require_redis("s1", token, "HKEYS", KEY)
    print_step(f"after the import: {fields}; the file has only the field 'name'")
    return "one_time_code" in fields


run_reproduction(detect_violation, list_independent_sites(3))
