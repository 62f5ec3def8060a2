"""An export holds a hash that expires later. Its user then starts a new, permanent hash. An import of the export deletes that hash.

--control leaves out the import's reserved rows, so that the file has only the field.
"""

import time

from process_cluster import HarnessError, list_independent_sites, print_step, run_reproduction, wait_until

KEY = "carts/alice"


def detect_violation(cluster, arguments):
    path = cluster.root / "carts.jsonl"
    _, token = cluster.require_redis("s1", "", "HSET", KEY, "old", 1)
    _, token = cluster.require_redis("s1", token, "EXPIRE", KEY, 20)
    cluster.run_command("export", path)
    if f"{KEY}/old" not in path.read_text():
        raise HarnessError("the hash expired before the export")
    if arguments.control:
        path.write_text("".join(line for line in path.read_text().splitlines(keepends=True) if "%FF" not in line))
    wait_until(lambda: cluster.require_redis("s1", token, "EXISTS", KEY)[0] == 0, 30)
    time.sleep(2)
    _, token = cluster.require_redis("s1", token, "HSET", KEY, "new", 1)
    time.sleep(3)
    print_step(f"before the import: {[cluster.require_redis('s1', token, name, KEY)[0] for name in ('HKEYS', 'TTL')]}")
    print_step(cluster.run_command("import", path, "--progress-directory", cluster.root / "progress").stdout.strip())
    fields, _ = cluster.require_redis("s1", token, "HKEYS", KEY)
    print_step(f"after the import: {fields}; the file does not name the field 'new'")
    return "new" not in fields


run_reproduction(detect_violation, list_independent_sites(3))
